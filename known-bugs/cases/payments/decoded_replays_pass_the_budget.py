#!/usr/bin/env python3
"""Replays that the edge decodes are held outside its memory budget.

One payment gets a gzip response of 40 KB, which is 1.5 MB of JSON. Its caller then asks for it again on 100 HTTP/2 streams of each
of 3 connections, with no `accept-encoding`, and reads nothing. The control accepts gzip. Needs the Python package h2.
"""

import gzip
import json
import socket
import ssl
import time

from common import *

BUDGET = 64


def shows():
    import h2.connection
    import h2.settings

    rows = [
        {"line": n, "state": "accepted", "currency": "EUR", "note": "paid out to the account on file"}
        for n in range(15000)
    ]
    plain = json.dumps(rows).encode()
    packed = gzip.compress(plain)
    edge = Edge(Backend(lambda _: reply(201, packed, "content-encoding: gzip")), top=f'memory_budget = "{BUDGET}MiB"')
    resident = lambda: int(open(f"/proc/{edge.process.pid}/statm").read().split()[1]) * 4096 >> 20  # noqa: SIM115
    who = [("idempotency-key", key()), ("authorization", "Bearer ann")]
    first = curl(
        edge.url + "/payouts", "--compressed", "-d", "{}", *[word for it in who for word in ("-H", ": ".join(it))]
    )
    need(first.status == 201, first.text)
    before, peers = resident(), []
    context = ssl.create_default_context(cafile=CA)
    context.set_alpn_protocols(["h2"])
    head = [(":method", "POST"), (":scheme", "https"), (":authority", "localhost"), (":path", "/payouts"), *who]
    head += [("content-length", "2")] + [("accept-encoding", "gzip")] * CONTROL
    for _ in range(3):
        peers.append(
            peer := context.wrap_socket(socket.create_connection(("127.0.0.1", edge.port)), server_hostname="localhost")
        )
        connection = h2.connection.H2Connection()
        connection.initiate_connection()
        connection.update_settings({h2.settings.SettingCodes.INITIAL_WINDOW_SIZE: 1})
        for stream in range(1, 200, 2):
            connection.send_headers(stream, head)
            connection.send_data(stream, b"{}", end_stream=True)
        peer.sendall(connection.data_to_send())
    time.sleep(6)
    grown = resident() - before
    print(f"stored {len(packed)} bytes, decoded {len(plain)}; budget {BUDGET} MiB; the edge grew by {grown} MiB")
    print(*[line for line in edge.metrics().splitlines() if line.startswith("larkwire_memory")], sep="\n")
    return grown > 2 * BUDGET


main(shows)
