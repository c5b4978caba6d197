#!/usr/bin/env python3
"""An edge that is lost between a batch's Execute and its Sync leaves the transaction open, and one retry then stops another edge.

A relay stands for the network. It goes silent for good five bytes before the end of a batch that claims a key, and the edge's machine
is gone. PostgreSQL waits for the rest with the key locked, and no limit applies. The client retries that key at a healthy edge.
Every other payment there waits behind it, or gets 503. The window is small, and the relay aims at it.

--control goes silent just after the whole batch.
"""

from kit import *

SYNC = b"S\0\0\0\4"


def case():
    backend, server = Backend(), Postgres("pg")
    listener, armed, silent, kept = (
        socket.create_server(("127.0.0.1", port())),
        threading.Event(),
        threading.Event(),
        [],
    )

    def pump(source, sink):
        try:
            while (data := source.recv(1 << 16)) and not silent.is_set():
                if armed.is_set() and b"\0\0\0\5claim" in data and data.endswith(SYNC):
                    silent.set()
                    data = data if CONTROL else data[: -len(SYNC)]
                sink.sendall(data)
        except OSError:
            pass

    def serve():
        while not silent.is_set():
            near, far = listener.accept()[0], socket.create_connection(("127.0.0.1", server.port))
            kept.append((near, far))
            for ends in ((near, far), (far, near)):
                threading.Thread(target=pump, args=ends, daemon=True).start()

    threading.Thread(target=serve, daemon=True).start()
    healthy = Edge(backend, [server.url])
    doomed = Edge(backend, [f"postgres://postgres@127.0.0.1:{listener.getsockname()[1]}/postgres"])
    need(doomed.pay(key()).status == 201, "a payment failed")
    k = key()
    armed.set()
    threading.Thread(target=doomed.pay, args=(k,), daemon=True).start()
    need(silent.wait(5), "the relay saw no claim")
    doomed.stop(signal.SIGKILL)
    say("the first edge is lost; waiting 60 s, past every limit that it sets")
    time.sleep(60)
    say("open transactions:", server.sql("SELECT count(*) FROM pg_stat_activity WHERE now() - xact_start > '50 s'"))

    done, retries, others = threading.Event(), [], []

    def retry():
        while not done.is_set():
            retries.append(healthy.pay(k).text)
            time.sleep(0.5)

    def pay():
        began = time.monotonic()
        others.append((healthy.pay(key()).text, time.monotonic() - began))

    threading.Thread(target=retry, daemon=True).start()
    threads = [threading.Thread(target=pay) for _ in range(100)]
    for thread in threads:
        thread.start(), time.sleep(0.2)
    for thread in threads:
        thread.join()
    done.set()
    say("the retries:", dict(collections.Counter(retries)))
    say(
        "100 other payments:",
        dict(collections.Counter(text for text, _ in others)),
        f"median {sorted(t for _, t in others)[50]:.2f} s",
    )
    return any(text != "201" for text, _ in others)


main(case)
