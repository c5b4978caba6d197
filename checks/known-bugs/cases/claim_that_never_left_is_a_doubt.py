#!/usr/bin/env python3
"""An edge is killed during its TLS handshake with a backend. No byte of the payment has left, and it is in doubt.

--control has the backend close that connection first.
"""

import socket
import threading

from rig import CONTROL, Edge, key, main, need, port, till, wait_until


def shows():
    listener, held = socket.create_server(("127.0.0.1", number := port())), []

    def accept():
        while True:
            held.append(peer := listener.accept()[0])
            if CONTROL:
                peer.close()

    threading.Thread(target=accept, daemon=True).start()
    edge = Edge(f"https://127.0.0.1:{number}")
    first = threading.Thread(target=edge.pay, args=(name := key(),))
    first.start()
    first.join(None if CONTROL else 0.7)
    need(held, "the edge did not dial")
    edge.kill()
    edge = Edge(backend := till())
    wait_until(lambda: edge.pay(name).verdict != "running", "the claim did not end")
    print("retry:", (retry := edge.pay(name)).text)
    return retry.verdict == "unknown" and not backend.seen


main(shows)
