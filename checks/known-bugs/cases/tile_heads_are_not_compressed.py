#!/usr/bin/env python3
"""At 5% loss, the median header block of a response with a tile is under 10% of its raw size.

Every response has the same ordinary headers. aioquic is the client, since it shows each block as it came.
The control has bodies of 1,000 bytes in place of 30,000. `--old` plays the edge of 0.5.0.
"""

import asyncio
import os
import statistics
import sys

import rig
from aioquic.asyncio import QuicConnectionProtocol, connect
from aioquic.h3.connection import H3Connection
from aioquic.h3.events import HeadersReceived
from aioquic.quic.configuration import QuicConfiguration
from kits.core import Link

FIELDS = [
    "content-type: application/vnd.mapbox-vector-tile",
    "cache-control: public, max-age=86400, stale-while-revalidate=604800",
    "last-modified: Tue, 05 Jan 2027 08:00:00 GMT",
    "date: Sun, 10 Jan 2027 16:00:00 GMT",
    "strict-transport-security: max-age=63072000; includeSubDomains; preload",
    "access-control-expose-headers: etag, content-range, x-tileset-version",
    "content-security-policy: default-src 'none'; frame-ancestors 'none'; sandbox",
    "x-tileset-version: streets-v12-2027.01.05",
    "server: tileserver/4.13.3",
]


class Counting(H3Connection):
    def _decode_headers(self, stream_id, frame_data):
        if frame_data is not None:
            self.blocks[stream_id] = len(frame_data)
        return super()._decode_headers(stream_id, frame_data)


class Client(QuicConnectionProtocol):
    def __init__(self, *arguments, **options):
        super().__init__(*arguments, **options)
        self.http, self.ends, self.raw = Counting(self._quic), {}, {}
        self.http.blocks = {}

    def quic_event_received(self, event):
        for news in self.http.handle_event(event):
            if isinstance(news, HeadersReceived):
                self.raw[news.stream_id] = sum(len(name) + len(value) for name, value in news.headers)
            if news.stream_ended:
                self.ends[news.stream_id].set()

    async def get(self, path):
        stream = self._quic.get_next_available_stream_id()
        self.ends[stream] = asyncio.Event()
        head = [(b":method", b"GET"), (b":scheme", b"https"), (b":authority", b"api.test"), (b":path", path.encode())]
        self.http.send_headers(stream, head, True)
        self.transmit()
        await asyncio.wait_for(self.ends[stream].wait(), 30)
        return self.http.blocks[stream], self.raw[stream]


async def sizes(link):
    settings = QuicConfiguration(alpn_protocols=["h3"], server_name="api.test")
    settings.load_verify_locations(str(rig.CA))
    async with connect("127.0.0.1", link.port, configuration=settings, create_protocol=Client) as client:
        pans = [await asyncio.gather(*(client.get(f"/tiles/15/{x}/{y}") for y in range(20))) for x in range(6)]
    return [size for pan in pans for size in pan]


def shows():
    if "--old" in sys.argv:
        rig.LARKWIRE = os.environ["LARKWIRE_0_5_0"]
    edge = rig.Edge(rig.Backend(lambda _: rig.reply(200, bytes(1000 if rig.CONTROL else 30000), *FIELDS)))
    block, raw = map(statistics.median, zip(*asyncio.run(sizes(Link(edge.port, loss=0.05))), strict=True))
    print(f"the median block has {block:.0f} of {raw:.0f} bytes: {block / raw:.1%}")
    return block >= raw / 10


rig.main(shows)
