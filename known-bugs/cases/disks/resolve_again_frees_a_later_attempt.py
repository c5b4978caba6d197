#!/usr/bin/env python3
"""`ledger resolve KEY --did-not-run` reports a failure although it has freed the key. Run again, it frees a later attempt that ran.

The first command's connection breaks after its commit, so it says "cannot settle" and exits 1. The client's retry is charged
and falls into doubt, as the backend is still flaky. The operator repeats the command that failed.

--control leaves the connection alone, so the command exits 0 and is not repeated.
"""

from kit import *


def breaking_relay(server):
    """Passes everything, but closes in place of the answer to a batch that releases a claim."""
    listener = socket.create_server(("127.0.0.1", port()))

    def carry(near):
        far, released = socket.create_connection(("127.0.0.1", server.port)), threading.Event()

        def pump(source, sink):
            try:
                while (data := source.recv(1 << 16)) and not (source is far and released.is_set()):
                    if source is near and b"release" in data and not CONTROL:
                        released.set()
                    sink.sendall(data)
                sink.shutdown(socket.SHUT_RDWR)
            except OSError:
                pass

        for ends in ((near, far), (far, near)):
            threading.Thread(target=pump, args=ends, daemon=True).start()

    def serve():
        while True:
            carry(listener.accept()[0])

    threading.Thread(target=serve, daemon=True).start()
    return f"postgres://postgres@127.0.0.1:{listener.getsockname()[1]}/postgres"


def case():
    backend, server, k = Backend(), Postgres("pg"), key()
    edge = Edge(backend, [server.url])
    backend.loses.add(k)
    need(edge.pay(k).verdict == "unknown" and backend.runs[k] == 0, "no doubt arose")
    time.sleep(0.3)
    first = ledger([breaking_relay(server)], "resolve", k, "--did-not-run", check=False)
    backend.drops.add(k)
    say("retry:", edge.pay(k).text, "charges:", backend.runs[k])
    need(backend.runs[k] == 1, "the retry did not run")
    time.sleep(0.3)
    if first.returncode:
        ledger([server.url], "resolve", k, "--did-not-run", check=False)
    say("retry:", edge.pay(k).text, "charges:", backend.runs[k])
    return backend.runs[k] > 1


main(case)
