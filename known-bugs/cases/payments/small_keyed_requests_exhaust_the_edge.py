#!/usr/bin/env python3
"""A stranger's 600 keyed requests of 8 KiB take the edge far past its memory budget, and stop others' requests.

Each body is gzip that inflates to 256 KiB of nested JSON. The edge puts it in canonical form before it asks the ledger or a backend,
so no login is needed. The edge has two cores, and its backend is given by name. Meanwhile another user sends a payment each second.
The control sends as many bytes of gzip that is not JSON. Needs the Python package h2.
"""

import gzip
import os
import socket
import ssl
import threading
import time

from common import *

BUDGET = 256


def shows():
    import h2.connection
    import h2.events

    backend = Backend(lambda request: reply(201 if "authorization" in request.headers else 401))
    edge = Edge(f"http://localhost:{backend.port}", top=f'memory_budget = "{BUDGET}MiB"')
    cores = set(sorted(os.sched_getaffinity(0))[-2:])
    for thread in os.listdir(f"/proc/{edge.process.pid}/task"):
        os.sched_setaffinity(int(thread), cores)
    packed = gzip.compress((b"x" if CONTROL else b"[") * 23 + b"0," * 131_000 + b"0" + b"]" * 23)
    # The edge inflates a body 32-fold at most, so a comment pads it (RFC 1952 section 2.3.1).
    body = packed[:3] + b"\x10" + packed[4:10] + b"c" * (8191 - len(packed)) + b"\0" + packed[10:]
    context, floods, answers = ssl.create_default_context(cafile=CA), [], []
    context.set_alpn_protocols(["h2"])
    for _ in range(12):
        peer = context.wrap_socket(socket.create_connection(("127.0.0.1", edge.port)), server_hostname="localhost")
        connection = h2.connection.H2Connection()
        connection.initiate_connection()
        peer.sendall(connection.data_to_send())
        while connection.outbound_flow_control_window < 1 << 20:
            connection.receive_data(peer.recv(65536))
        for stream in range(1, 100, 2):
            head = [(":method", "POST"), (":scheme", "https"), (":authority", "localhost"), (":path", "/")]
            connection.send_headers(
                stream, head + [("idempotency-key", key()), ("content-encoding", "gzip"), ("content-length", "8192")]
            )
            connection.send_data(stream, body, end_stream=True)
        floods.append((peer, connection.data_to_send()))

    def pay():
        began = time.monotonic()
        got = curl(
            edge.url + "/pay",
            "-m",
            "30",
            "-H",
            f"idempotency-key: {key()}",
            "-H",
            "authorization: Bearer ann",
            "-d",
            "{}",
        )
        answers.append((got.status, got.body.split(b":")[0].decode(), round(time.monotonic() - began, 1)))

    pay()
    need(answers.pop()[0] == 201, "the payment before the flood failed")
    for peer, data in floods:
        peer.sendall(data)
    payers = [threading.Timer(second, pay) for second in range(1, 11)]
    [payer.start() for payer in payers], [payer.join() for payer in payers]
    peak = next(
        int(line.split()[1]) >> 10
        for line in open(f"/proc/{edge.process.pid}/status")  # noqa: SIM115
        if line.startswith("VmHWM")
    )
    times = open(f"/proc/{edge.process.pid}/stat").read().split()[13:15]  # noqa: SIM115
    print(
        f"sent {sum(len(data) for _, data in floods) >> 20} MiB; budget {BUDGET} MiB; peak {peak} MiB; CPU {sum(map(int, times)) / 100} s"
    )
    print("the other user's payments (status, reason, seconds):", answers)
    return peak > 2 * BUDGET or any(status != 201 for status, *_ in answers)


main(shows)
