"""aioquic, whose QPACK is ls-qpack, against the edge."""

import asyncio
from collections import Counter
from dataclasses import dataclass, field

from aioquic.asyncio.protocol import QuicConnectionProtocol
from aioquic.h3.connection import H3_ALPN, H3Connection
from aioquic.h3.events import DataReceived, Headers, HeadersReceived
from aioquic.quic.configuration import QuicConfiguration
from aioquic.quic.connection import QuicConnection
from aioquic.quic.events import ConnectionTerminated, QuicEvent, StreamReset
from mirror import POLICY, body_for, headers_for
from rig import HOST, PATIENCE_S, Rig

REQUESTS = 600
AT_ONCE = 30


class CountingConnection(H3Connection):
    """Counts the blocks that use the dynamic table: their first byte, the insert count, is not zero."""

    def __init__(self, quic: QuicConnection) -> None:
        super().__init__(quic)
        self.dynamic: Counter[str] = Counter()

    def _encode_headers(self, stream_id: int, headers: Headers) -> bytes:
        block = super()._encode_headers(stream_id, headers)
        self.dynamic["sent"] += block[0] != 0
        return block

    def _decode_headers(self, stream_id: int, frame_data: bytes | None) -> Headers:
        self.dynamic["received"] += frame_data is not None and frame_data[0] != 0
        return super()._decode_headers(stream_id, frame_data)


@dataclass
class Response:
    headers: dict[str, str] = field(default_factory=dict)
    body: bytes = b""
    ended: asyncio.Future[None] = field(default_factory=asyncio.Future)


class Client(QuicConnectionProtocol):
    def __init__(self, quic: QuicConnection) -> None:
        super().__init__(quic)
        self.http = CountingConnection(quic)
        self.responses: dict[int, Response] = {}

    async def exchange(self, number: int) -> None:
        path, sent = f"/item/{number}", headers_for(number)
        body = f"{number} ".encode() * 500 if number % 5 == 0 else b""
        head = [
            (":method", "PUT" if body else "GET"),
            (":scheme", "https"),
            (":authority", HOST),
            (":path", path),
        ]
        head += [("content-length", str(len(body))), *sent]

        stream = self._quic.get_next_available_stream_id()
        response = self.responses[stream] = Response()
        self.http.send_headers(stream, [(name.encode(), value.encode()) for name, value in head], not body)
        if body:
            self.http.send_data(stream, body, end_stream=True)
        self.transmit()
        await response.ended
        del self.responses[stream]
        assert response.headers.items() >= {(":status", "200"), ("x-policy", POLICY), ("x-path", path), *sent}
        assert response.body == (body or body_for(path))

    def quic_event_received(self, event: QuicEvent) -> None:
        if isinstance(event, ConnectionTerminated | StreamReset):
            for waiting in (response.ended for response in self.responses.values() if not response.ended.done()):
                waiting.set_exception(ConnectionError(event))
        for part in self.http.handle_event(event):
            assert isinstance(part, HeadersReceived | DataReceived)
            response = self.responses[part.stream_id]
            if isinstance(part, HeadersReceived):
                response.headers = {name.decode(): value.decode() for name, value in part.headers}
            else:
                response.body += part.data
            if part.stream_ended:
                response.ended.set_result(None)


def test_headers_and_bodies_survive_both_ways_with_both_tables_in_use(rig: Rig, port: int) -> None:
    async def send_all() -> Counter[str]:
        settings = QuicConfiguration(alpn_protocols=H3_ALPN, server_name="localhost", cafile=str(rig.cert))
        client = Client(QuicConnection(configuration=settings))
        socket, _ = await asyncio.get_running_loop().create_datagram_endpoint(lambda: client, (HOST, 0))
        client.connect((HOST, port))
        await client.wait_connected()
        numbers = iter(range(REQUESTS))

        async def send_some() -> None:
            for number in numbers:
                await client.exchange(number)

        await asyncio.gather(*(send_some() for _ in range(AT_ONCE)))
        socket.close()
        return client.http.dynamic

    dynamic = asyncio.run(asyncio.wait_for(send_all(), PATIENCE_S))
    assert min(dynamic["sent"], dynamic["received"]) > REQUESTS / 2, dynamic
