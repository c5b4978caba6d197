#!/usr/bin/env python3
"""docs/concepts/guarantees.md: a write that may have run gets its response's headers or a 502 before any reset or close.

A client has an order open over HTTP/3, and breaks the protocol with a DATA frame on its control stream. The edge closes
the connection with the order unanswered. --control sends a frame of a reserved type, which is allowed.
"""

import asyncio
import time

from aioquic.asyncio import QuicConnectionProtocol, connect
from aioquic.h3.connection import H3Connection, encode_frame
from aioquic.h3.events import HeadersReceived
from aioquic.quic.configuration import QuicConfiguration
from aioquic.quic.events import ConnectionTerminated
from rig import CA, CONTROL, Backend, Edge, main, reply, wait_until

HEAD = [(b":method", b"POST"), (b":scheme", b"https"), (b":authority", b"localhost"), (b":path", b"/order")]


class Client(QuicConnectionProtocol):
    def __init__(self, *arguments, **options):
        super().__init__(*arguments, **options)
        self.http, self.news = H3Connection(self._quic), asyncio.Queue()

    def quic_event_received(self, event):
        for it in [event, *self.http.handle_event(event)]:
            if isinstance(it, HeadersReceived | ConnectionTerminated):
                self.news.put_nowait(it)

    async def order(self, backend):
        stream = self._quic.get_next_available_stream_id()
        self.http.send_headers(stream, HEAD)
        self.http.send_data(stream, b"one ride", end_stream=True)
        self.transmit()
        await asyncio.to_thread(wait_until, lambda: backend.seen, "the order at the backend", 20)
        self._quic.send_stream_data(self.http._local_control_stream_id, encode_frame(0x21 if CONTROL else 0, b"x"))
        self.transmit()
        return await asyncio.wait_for(self.news.get(), 20)


async def first_news(edge, backend):
    settings = QuicConfiguration(alpn_protocols=["h3"])
    settings.load_verify_locations(str(CA))
    async with connect("127.0.0.1", edge.port, configuration=settings, create_protocol=Client) as client:
        return await client.order(backend)


def shows():
    backend = Backend(lambda _: time.sleep(5) or reply(201))
    print("the order ran, and its client first heard", news := asyncio.run(first_news(Edge(backend), backend)))
    return not isinstance(news, HeadersReceived)


main(shows)
