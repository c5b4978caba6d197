#!/usr/bin/env python3
"""Trailer blocks that are partial, or wait for an insert, are held with no regard to the decoder's memory bound.

One aioquic connection sends 150 requests whose trailers (30 KB each) lack their last byte. The edge's own gauge must stay
under `Config::decoder_memory_bound`, which is under 1.5 MiB by default. With --control the same blocks are heads.
"""

import http.server
import re
import select
import socket
import sys
import threading
import time
import urllib.request

import common

try:
    from aioquic.buffer import encode_uint_var
    from aioquic.quic.configuration import QuicConfiguration
    from aioquic.quic.connection import QuicConnection
except ImportError:
    common.cannot_run("needs aioquic")

BOUND = 1536 * 1024


class Backend(http.server.BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"

    def do_POST(self):
        self.rfile.read()

    def do_OPTIONS(self):
        self.wfile.write(b"HTTP/1.1 200 OK\r\ncontent-length: 0\r\n\r\n")


http.server.ThreadingHTTPServer.request_queue_size = 512
backend = http.server.ThreadingHTTPServer(("127.0.0.1", common.port()), Backend)
backend.handle_error = lambda *_: None
threading.Thread(target=backend.serve_forever, daemon=True).start()
edge = ("127.0.0.1", common.edge(f"http://127.0.0.1:{backend.server_port}"))
admin = re.search(r"admin (\S+)", (common.TMP / "edge.log").read_text())[1]

quic = QuicConnection(
    configuration=QuicConfiguration(alpn_protocols=["h3"], server_name="localhost", cafile=str(common.CA))
)
udp = socket.socket(type=socket.SOCK_DGRAM)
udp.connect(edge)


def pump(seconds):
    until = time.monotonic() + seconds
    while time.monotonic() < until:
        for datagram, _ in quic.datagrams_to_send(time.monotonic()):
            udp.send(datagram)
        if select.select([udp], [], [], 0.002)[0]:
            quic.receive_datagram(udp.recv(65536), edge, time.monotonic())
        if (quic.get_timer() or float("inf")) <= time.monotonic():
            quic.handle_timer(time.monotonic())


def integer(value, bits, first=0):
    limit = (1 << bits) - 1
    if value < limit:
        return bytes([first | value])
    out, value = [first | limit], value - limit
    while value >= 128:
        out, value = out + [value & 127 | 128], value >> 7
    return bytes(out + [value])


def headers(*fields):
    block = b"\0\0" + b"".join(
        integer(len(name), 3, 0x20) + name + integer(len(value), 7) + value for name, value in fields
    )
    return b"\1" + encode_uint_var(len(block)) + block


quic.connect(edge, time.monotonic())
pump(0.5)
quic.send_stream_data(quic.get_next_available_stream_id(True), b"\0\4\0")
head = headers((b":method", b"POST"), (b":scheme", b"https"), (b":authority", b"localhost"), (b":path", b"/upload"))
partial = headers((b"x-note", b"a" * 30_000))[:-1]
for _ in range(150):
    quic.send_stream_data(
        quic.get_next_available_stream_id(), partial if common.CONTROL else head + b"\0\2hi" + partial
    )
    pump(0.05)
pump(3)
metrics = urllib.request.build_opener(urllib.request.ProxyHandler({})).open(f"http://{admin}/metrics").read().decode()
peak = int(float(re.search(r"^larkwire_decoder_peak_bytes\S* (\S+)", metrics, re.MULTILINE)[1]))
if peak < 30_000:
    common.cannot_run("no block reached the edge")
print(f"larkwire_decoder_peak_bytes {peak:,}, against a bound of under {BOUND:,}")
sys.exit(1 if peak > BOUND else 0)
