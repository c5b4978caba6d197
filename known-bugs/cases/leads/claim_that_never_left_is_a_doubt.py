#!/usr/bin/env python3
"""An edge is killed during its TLS handshake with a backend. No byte of the payment has left, and it is in doubt.

--control has the backend close that connection first.
"""

from common import *


def shows():
    listener, held = socket.create_server(("127.0.0.1", number := port())), []

    def accept():
        while True:
            held.append(peer := listener.accept()[0])
            if CONTROL:
                peer.close()

    threading.Thread(target=accept, daemon=True).start()
    edge = Edge(f"https://127.0.0.1:{number}")
    payment = ["-H", f"idempotency-key: {key()}", "-H", "authorization: Bearer ann", "-d", "cents=1250"]
    first = threading.Thread(target=curl, args=(edge.url + "/pay", *payment))
    first.start()
    first.join(None if CONTROL else 0.7)
    need(held, "the edge did not dial")
    edge.process.kill()
    edge.process.wait()
    backend, charges = till()
    url = Edge(backend).url + "/pay"
    wait_until(lambda: curl(url, *payment).verdict != "running", "the claim did not end")
    print("retry:", (retry := curl(url, *payment)).text)
    return retry.verdict == "unknown" and not charges


main(shows)
