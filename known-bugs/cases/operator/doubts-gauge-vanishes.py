#!/usr/bin/env python3
"""`larkwire_payments_in_doubt` is left out of /metrics when a commit takes over 1 s, though payments work and the ledger counts as up.

So no alert fires at all. A relay delays PostgreSQL's answers by 1.2 s. --control has no delay.
"""

from kit import *


def case():
    backend, server, delay, listener = Backend(), Postgres("pg"), [0], socket.create_server(("127.0.0.1", port()))

    def pump(source, sink, slow):
        try:
            while data := source.recv(1 << 16):
                time.sleep(delay[0] * slow), sink.sendall(data)
        except OSError:
            pass
        sink.close()

    def relay():
        while True:
            near, far = listener.accept()[0], socket.create_connection(("127.0.0.1", server.port))
            for ends in (near, far, 0), (far, near, 1):
                threading.Thread(target=pump, args=ends, daemon=True).start()

    threading.Thread(target=relay, daemon=True).start()
    edge, k = Edge(backend, [f"postgres://postgres@127.0.0.1:{listener.getsockname()[1]}/postgres"]), key()
    backend.drops.add(k)
    need(edge.pay(k).verdict == "unknown", "no doubt arose")
    until(lambda: edge.metric("larkwire_payments_in_doubt") == 1, 5, "the gauge")
    delay[0] = 0 if CONTROL else 1.2
    looks = [(edge.metric("larkwire_payments_in_doubt"), edge.metric("larkwire_ledger_up")) for _ in range(8)]
    say("(doubts, up):", looks, "| a new payment:", edge.pay(key()).text, "| the doubt:", edge.pay(k).text)
    return all(look == (0, 1) for look in looks)


main(case)
