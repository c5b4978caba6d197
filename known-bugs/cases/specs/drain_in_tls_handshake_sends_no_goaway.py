#!/usr/bin/env python3
"""An edge that starts to drain during a TCP client's TLS handshake may close with no GOAWAY. The client has sent its POST
by then, so it ends as "outcome unknown" although it never ran. The link has a round trip of 300 ms and blocks UDP.
The control starts the drain once the backend has the request."""

from common import *

TRIES, ONE_WAY = 12, 0.15


def slow_link(to, on_hello):
    listener = socket.create_server(("127.0.0.1", at := port()))

    def carry(source, sink, on_first):
        with_delay = []
        try:
            while data := source.recv(65536):
                on_first, _ = (lambda: None), on_first()
                with_delay.append(threading.Timer(ONE_WAY, deliver, (sink, data, with_delay[-1:])))
                with_delay[-1].start()
        except OSError:
            pass
        threading.Timer(ONE_WAY, deliver, (sink, None, with_delay[-1:])).start()

    def deliver(sink, data, earlier):
        for timer in earlier:
            timer.join()
        try:
            sink.sendall(data) if data else sink.shutdown(socket.SHUT_WR)
        except OSError:
            pass

    def accept():
        near, far = listener.accept()[0], socket.create_connection(("127.0.0.1", to))
        listener.close()
        threading.Thread(target=carry, args=(near, far, lambda: None), daemon=True).start()
        carry(far, near, on_hello)

    threading.Thread(target=accept, daemon=True).start()
    return at


def case():
    endings = []
    for _ in range(TRIES):
        backend = Backend(
            lambda request: (CONTROL and edge.process.terminate(), time.sleep(0.2)) and (201, {}, b"done")  # noqa: B023
        )
        edge = Edge(backend.url)
        at = slow_link(edge.port, lambda: CONTROL or edge.process.terminate())  # noqa: B023
        done = larkwire(
            "request", f"https://127.0.0.1:{at}/rides", "--ca", "cert.pem", "-d", "to=home", "--no-key", "--timeout", 5
        )
        need(edge.process.wait(40) == 0, "the edge did not drain")
        endings.append((done.returncode, len(backend.runs), done.stderr.decode().strip()))
    for ending in sorted(set(endings)):
        print(f"{endings.count(ending)} of {TRIES}: exit %d, ran %d times %s" % ending)
    return any(code == 4 for code, *_ in endings)


main(case)
