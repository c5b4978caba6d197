"""aioquic as a program: a client that checks a workload's answers, or a server that gives them."""

import argparse
import asyncio
import json
from pathlib import Path

from aioquic.asyncio.protocol import QuicConnectionProtocol
from aioquic.asyncio.server import QuicServer
from aioquic.h3.connection import H3_ALPN, ErrorCode, H3Connection
from aioquic.h3.events import DataReceived, HeadersReceived
from aioquic.quic.configuration import QuicConfiguration
from aioquic.quic.connection import QuicConnection
from aioquic.quic.events import ConnectionTerminated, QuicEvent, StopSendingReceived, StreamDataReceived, StreamReset
from aioquic.quic.packet import QuicProtocolVersion
from aioquic.tls import CipherSuite, SessionTicket

UPDATE_EVERY_PACKETS = 50
CHALLENGE_EVERY_S = 0.5


def right_body(path: str, size: int) -> bytes:
    return (path.encode() * (size // len(path) + 1))[:size]


class Peer(QuicConnectionProtocol):
    """Gathers whole messages. A server answers them, with as many bytes as the path ends in."""

    updates_keys = False
    challenges_once = False

    def __init__(self, quic: QuicConnection, stream_handler: None = None) -> None:
        super().__init__(quic)
        self.http = H3Connection(quic) if quic.configuration.is_client else None
        self.messages: dict[int, tuple[dict[bytes, bytes], bytearray]] = {}
        self.waiting: dict[int, asyncio.Future[tuple[dict[bytes, bytes], bytearray]]] = {}
        self.updated_at = 0
        self.challenged_at = 0.0
        self.ended: set[int] = set()

    async def get(self, path: str, size: int, at_ms: int) -> None:
        await asyncio.sleep(at_ms / 1000)
        assert self.http
        stream = self._quic.get_next_available_stream_id()
        self.waiting[stream] = asyncio.Future()
        head = [(b":method", b"GET"), (b":scheme", b"https"), (b":authority", b"localhost"), (b":path", path.encode())]
        self.http.send_headers(stream, head, end_stream=True)
        self._transmit_soon()
        headers, body = await self.waiting[stream]
        assert headers[b":status"] == b"200" and body == right_body(path, size), (path, headers, len(body))

    def fail_after_accepting(self, part: HeadersReceived | DataReceived, read: int) -> None:
        assert self.http
        if isinstance(part, HeadersReceived):
            self.http.send_headers(part.stream_id, [(b":status", b"202")], end_stream=True)
        elif read > 100_000:
            self.ended.add(part.stream_id)
            self._quic.stop_stream(part.stream_id, ErrorCode.H3_INTERNAL_ERROR)

    def transmit(self) -> None:
        # It does not check by itself that its last update was acknowledged (RFC 9001 section 6.1).
        acknowledged = max((space.largest_acked_packet for space in self._quic._spaces.values()), default=0)
        due = self._quic._packet_number > self.updated_at + UPDATE_EVERY_PACKETS
        if self.updates_keys and due and acknowledged >= self.updated_at:
            self.updated_at = self._quic._packet_number
            self._quic.request_key_update()
            # It also drops its old keys at once, against that section. If the update went in a lone ACK and that
            # were lost, it could read nothing more and would have no reason to send again.
            self._quic.send_ping(0)
        # It challenges a new address only once, against RFC 9000 section 13.3. One loss would limit it for good.
        for path in self._quic._network_paths[:1]:
            is_due = not self.challenges_once and self._loop.time() > self.challenged_at + CHALLENGE_EVERY_S
            if not path.local_challenge_sent or is_due:
                path.local_challenge_sent = False
                self.challenged_at = self._loop.time()
        super().transmit()

    def quic_event_received(self, event: QuicEvent) -> None:
        if isinstance(event, ConnectionTerminated | StreamReset):
            for future in (future for future in self.waiting.values() if not future.done()):
                future.set_exception(ConnectionError(event))
        if isinstance(event, StopSendingReceived):
            self.ended.add(event.stream_id)
        if not isinstance(event, StreamDataReceived):
            return
        self.http = self.http or H3Connection(self._quic)
        for part in self.http.handle_event(event):
            assert isinstance(part, HeadersReceived | DataReceived)
            # aioquic reports a stream's end again for each copy of its last frame.
            if part.stream_id in self.ended:
                continue
            if part.stream_ended:
                self.ended.add(part.stream_id)
            headers, body = message = self.messages.setdefault(part.stream_id, ({}, bytearray()))
            if isinstance(part, HeadersReceived):
                headers.update(part.headers)
            else:
                body += part.data
            if headers.get(b":path") == b"/disk-full":
                self.fail_after_accepting(part, len(body))
            elif part.stream_ended and self._quic.configuration.is_client:
                self.waiting[part.stream_id].set_result(message)
            elif part.stream_ended and headers[b":path"] == b"/rejected":
                print("ran", headers[b":method"].decode(), flush=True)
                self._quic.reset_stream(part.stream_id, ErrorCode.H3_REQUEST_REJECTED)
            elif part.stream_ended:
                path, whole = headers[b":path"].decode(), len(body) == int(headers.get(b"content-length", len(body)))
                self.http.send_headers(part.stream_id, [(b":status", b"200" if whole else b"400")])
                self.http.send_data(part.stream_id, right_body(path, int(path.rpartition("-")[2])), end_stream=True)


def configuration(args: argparse.Namespace) -> QuicConfiguration:
    suites = [CipherSuite.CHACHA20_POLY1305_SHA256] if args.chacha20 else None
    client = args.role == "replay"
    return QuicConfiguration(is_client=client, alpn_protocols=H3_ALPN, cipher_suites=suites, idle_timeout=300)


async def replay(args: argparse.Namespace) -> None:
    requests = [json.loads(line) for line in Path(args.workload).read_text().splitlines()]
    ticket: asyncio.Future[SessionTicket] = asyncio.Future()

    def keep(new: SessionTicket) -> None:
        if not ticket.done() and bool(new.max_early_data_size) == (args.early_data and not args.forged_invitation):
            ticket.set_result(new)

    async def connect(phone: int) -> None:
        settings = configuration(args)
        settings.server_name, settings.cafile = "localhost", args.ca
        if args.other_version:
            settings.supported_versions = [QuicProtocolVersion.VERSION_2, QuicProtocolVersion.VERSION_1]
        if phone > 0 and (args.resume or args.early_data):
            settings.session_ticket = await ticket
            if args.forged_invitation:
                # As if the ticket came from a server that took it.
                settings.session_ticket.max_early_data_size = 0xFFFFFFFF
        quic = QuicConnection(configuration=settings, session_ticket_handler=keep)
        _, peer = await asyncio.get_running_loop().create_datagram_endpoint(lambda: Peer(quic), (args.host, 0))
        peer.connect((args.host, args.port, 0, 0) if ":" in args.host else (args.host, args.port))
        own = [request for request in requests if request["phone"] == phone]
        start = own[0]["at_ms"]
        if not args.early_data:
            await peer.wait_connected()
        await asyncio.gather(*(peer.get(each["path"], each["response_bytes"], each["at_ms"] - start) for each in own))

    await asyncio.gather(*map(connect, {request["phone"] for request in requests}))


async def serve(args: argparse.Namespace) -> None:
    settings, tickets = configuration(args), dict[bytes, SessionTicket]()
    settings.load_cert_chain(args.cert, args.key)
    if args.resume:
        settings.idle_timeout = 1
    server = QuicServer(
        configuration=settings,
        create_protocol=Peer,
        retry=args.retry,
        session_ticket_fetcher=lambda name: None if args.forgetful else tickets.get(name),
        session_ticket_handler=lambda ticket: tickets.update({ticket.ticket: ticket}),
    )
    await asyncio.get_running_loop().create_datagram_endpoint(lambda: server, (args.host, args.port))
    await asyncio.Future()


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("role", choices=["replay", "serve"])
    parser.add_argument("host")
    parser.add_argument("port", type=int)
    for option in ["workload", "ca", "cert", "key"]:
        parser.add_argument(f"--{option}")
    early = ["early-data", "forged-invitation", "forgetful"]
    for switch in ["chacha20", "retry", "resume", *early, "key-update", "other-version", "challenge-once"]:
        parser.add_argument(f"--{switch}", action="store_true")
    arguments = parser.parse_args()
    Peer.updates_keys = arguments.key_update
    Peer.challenges_once = arguments.challenge_once
    asyncio.run(replay(arguments) if arguments.role == "replay" else serve(arguments))
