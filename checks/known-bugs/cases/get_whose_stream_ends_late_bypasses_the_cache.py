#!/usr/bin/env python3
"""A GET with no body bypasses the cache if its HTTP/3 stream ends in the packet after its head, or with an empty DATA frame.

It then gets the origin's error in place of a fresh tile. The control ends the stream with the head.
"""

import asyncio

import rig
from aioquic.asyncio import QuicConnectionProtocol, connect
from aioquic.h3.connection import H3Connection
from aioquic.h3.events import HeadersReceived
from aioquic.quic.configuration import QuicConfiguration
from kits.cache import PUBLIC, TILES, Node

HEAD = [(b":method", b"GET"), (b":scheme", b"https"), (b":authority", b"localhost"), (b":path", b"/tiles/1")]


class Client(QuicConnectionProtocol):
    def __init__(self, *arguments, **options):
        super().__init__(*arguments, **options)
        self.http, self.heads = H3Connection(self._quic), asyncio.Queue()

    def quic_event_received(self, event):
        for it in self.http.handle_event(event):
            if isinstance(it, HeadersReceived):
                self.heads.put_nowait(dict(it.headers))

    async def get(self, ending):
        stream = self._quic.get_next_available_stream_id()
        self.http.send_headers(stream, HEAD, end_stream=rig.CONTROL)
        if not rig.CONTROL and ending == "an empty DATA frame":
            self.http.send_data(stream, b"", end_stream=True)
        elif not rig.CONTROL:
            self.transmit()
            await asyncio.sleep(0.002)
            self._quic.send_stream_data(stream, b"", end_stream=True)
        self.transmit()
        head = await asyncio.wait_for(self.heads.get(), 10)
        print(f"{'with the head' if rig.CONTROL else ending}: {head[b':status']} {head.get(b'cache-status')}")
        return b"hit" in head.get(b"cache-status", b"")


async def hits(edge):
    settings = QuicConfiguration(alpn_protocols=["h3"])
    settings.load_verify_locations(str(rig.CA))
    async with connect("127.0.0.1", edge.port, configuration=settings, create_protocol=Client) as client:
        await asyncio.sleep(0.3)
        return [await client.get(ending) for ending in ("the next packet", "an empty DATA frame")]


def shows():
    origin = rig.Backend(
        lambda _: rig.reply(200, b"tile", PUBLIC) if len(origin.seen) == 1 else rig.reply(503, b"down")
    )
    edge = Node(origin, TILES + "cache_ignores_client = true\n")
    edge.ask("/tiles/1")
    rig.need(edge.ask("/tiles/1").is_hit, "the tile was not stored")
    return not all(asyncio.run(hits(edge)))


rig.main(shows)
