#!/usr/bin/env python3
"""A write's success means that its server got all of the body or declined the rest, which over HTTP/3 it does with H3_NO_ERROR.

aioquic answers 202 and reads on. After 300 kB of 5 MB it fails, and stops the stream with H3_INTERNAL_ERROR.
In the control it does not fail.
"""

import asyncio

from aioquic.asyncio import QuicConnectionProtocol, serve
from aioquic.h3.connection import H3Connection
from aioquic.h3.events import DataReceived, HeadersReceived
from aioquic.quic.configuration import QuicConfiguration
from aioquic.quic.events import ProtocolNegotiated
from rig import CONTROL, FOLDER, free_port, main, need, request

SIZE, H3_INTERNAL_ERROR = 5_000_000, 0x102


class Server(QuicConnectionProtocol):
    http, got = None, 0

    def quic_event_received(self, event):
        if isinstance(event, ProtocolNegotiated):
            self.http = H3Connection(self._quic)
        for part in self.http.handle_event(event) if self.http else []:
            if isinstance(part, HeadersReceived):
                self.http.send_headers(part.stream_id, [(b":status", b"202")])
                self.http.send_data(part.stream_id, b"accepted", True)
            elif isinstance(part, DataReceived):
                before, Server.got = Server.got, Server.got + len(part.data)
                if before <= 300_000 < Server.got and not CONTROL:
                    self._quic.stop_stream(part.stream_id, H3_INTERNAL_ERROR)


async def play():
    settings, port = QuicConfiguration(is_client=False, alpn_protocols=["h3"]), free_port()
    settings.load_cert_chain(FOLDER / "cert.pem", FOLDER / "key.pem")
    await serve("127.0.0.1", port, configuration=settings, create_protocol=Server)
    done = await asyncio.to_thread(request, f"https://127.0.0.1:{port}/", "-d", "@-", input=bytes(SIZE))
    await asyncio.sleep(1)
    print(f"the server got {Server.got} of {SIZE} bytes; exit {done.returncode}, {done.stdout + done.stderr}")
    need(Server.got, "the upload must begin")
    return done.returncode == 0 and Server.got < SIZE


main(lambda: asyncio.run(play()))
