#!/usr/bin/env python3
"""SIGTERM closes, with no answer, an HTTP/1.1 connection that was accepted but whose first request's head has not all arrived.

On a phone's link that is the two round trips of every new connection, and any head that loses a packet. The request is whole 0.2 s
after the signal, well within drain_timeout. --control sends no signal.
"""

from kit import *


def case():
    backend, failed = Backend(), 0
    for stage, sent in (
        ("before the TLS handshake", None),
        ("after the handshake", 0),
        ("in the middle of the head", 40),
    ):
        edge = Edge(backend, [DIR / "ledger.db"])
        request = f"POST /pay HTTP/1.1\r\nhost: localhost\r\nidempotency-key: {key()}\r\ncontent-length: 9\r\n\r\namount=10".encode()
        client = socket.create_connection(("127.0.0.1", edge.port), 5)
        if sent is not None:
            client = tls().wrap_socket(client, server_hostname="localhost")
            client.sendall(request[:sent])
        time.sleep(0.2)
        if not CONTROL:
            edge.process.send_signal(signal.SIGTERM)
        time.sleep(0.2)
        try:
            if sent is None:
                client = tls().wrap_socket(client, server_hostname="localhost")
            client.sendall(request[sent or 0 :])
            answer = client.recv(4096).split(b"\r\n")[0].decode() or "closed with no answer"
        except OSError as error:
            answer = repr(error)
        say(f"{stage}: {answer}")
        failed += "201" not in answer
        client.close()
        edge.stop(signal.SIGKILL)
    return failed > 0


main(case)
