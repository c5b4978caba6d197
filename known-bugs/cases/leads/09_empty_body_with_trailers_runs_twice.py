#!/usr/bin/env python3
"""With `backend_reads_body_first`, a payment with `content-length: 0` and trailers runs twice if its backend dies after acting.

The handler does read the whole body first. Like Go's net/http, the server sends no 100 when there is no body to wait for.
It needs Python's h2. --control leaves out the trailers.
"""

import h2.connection
import h2.events
from common import *


class Server(Backend):
    def serve(self, peer):
        with contextlib.suppress(OSError), peer, peer.makefile("rb") as stream:
            while line := stream.readline():
                headers = {}
                while (field := stream.readline().decode()).strip():
                    headers[field.split(":")[0].lower()] = field.split(":", 1)[1].strip()
                length = int(headers.get("content-length", 0))
                if length and "expect" in headers:
                    peer.sendall(b"HTTP/1.1 100 Continue\r\n\r\n")
                if len(stream.read(length)) < length or not (
                    answer := self.answer(headers) if b"POST" in line else reply()
                ):
                    return
                peer.sendall(answer)


def pay(edge, value, trailers):
    tls = ssl.create_default_context(cafile=CA)
    tls.set_alpn_protocols(["h2"])
    with tls.wrap_socket(socket.create_connection(("127.0.0.1", edge.port), 30), server_hostname="localhost") as peer:
        client = h2.connection.H2Connection()
        client.initiate_connection()
        head = {
            ":method": "POST",
            ":scheme": "https",
            ":authority": "localhost",
            ":path": "/pay",
            "content-length": "0",
        }
        client.send_headers(1, [*head.items(), ("idempotency-key", value)], end_stream=not trailers)
        if trailers:
            client.send_headers(1, trailers, end_stream=True)
        while True:
            peer.sendall(client.data_to_send())
            need(data := peer.recv(65536), "the edge closed the connection")
            for event in client.receive_data(data):
                if isinstance(event, h2.events.ResponseReceived):
                    return [dict(event.headers).get(name) for name in (b":status", b"larkwire-verdict")]


def shows():
    charges, value = [], key()

    def answer(headers):
        charges.append(headers["idempotency-key"])
        dies = charges[-1] == value and charges.count(value) == 1
        return None if dies else reply(201)

    edge = Edge([Server(answer)], "[[route]]\nbackend_reads_body_first = true")
    for _ in range(2):
        need(ask(edge.url + "/pay", "--keyed", "-d", "cents=1250").status == 201, "an ordinary payment failed")
    print("status and verdict:", pay(edge, value, [] if CONTROL else [("x-checksum", "0")]))
    need(value in charges, "the payment did not run")
    print(f"{charges.count(value)} charge(s)")
    return charges.count(value) > 1


main(shows)
