"""0-RTT with ngtcp2 and aioquic in both roles, and with earlier releases. Each case reads from the wire that it happened."""

import os
import socket
import time
from collections.abc import Iterator
from contextlib import suppress
from dataclasses import dataclass
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from threading import Thread

import pytest
from dissect import Kind, Packet, Type, hellos
from peers import Request, Stage
from rig import HOST, PATIENCE_S, Rig, run
from test_quic import DOWN, EARLY_DATA, PRE_SHARED_KEY, UP, between, stage
from wire import Wire

__all__ = ["stage"]


def requests_in(packet: Packet) -> set[tuple[str | None, int]]:
    return {(packet.connection, each.numbers[0]) for each in packet.all(Type.STREAM) if each.numbers[0] % 4 == 0}


def early_requests(stage: Stage) -> tuple[int, int]:
    """How many requests went in 0-RTT packets, and how many of them were answered without going in any other."""
    by_kind = {
        kind: {each for packet in stage.sent(UP) if packet.header.packet_type == kind for each in requests_in(packet)}
        for kind in (Kind.ZERO_RTT, Kind.ONE_RTT)
    }
    answered = {each for packet in stage.sent(DOWN) for each in requests_in(packet)}
    return len(by_kind[Kind.ZERO_RTT]), len((by_kind[Kind.ZERO_RTT] - by_kind[Kind.ONE_RTT]) & answered)


@dataclass
class Return(Request):
    start: str = "return"


def returns(request_bytes: int = 0) -> list[Request]:
    """Four stays of five requests."""
    token = [("authorization", "token" * 60)]
    return [kind(1000, request_bytes, 0, 5000 * stay, token) for stay in range(4) for kind in [Return] + [Request] * 4]


@between(["ngtcp2", "aioquic"], [])
def test_the_edge_answers_early_reads(stage: Stage) -> None:
    if stage.client == "aioquic":
        stage.serve([Request(1000), Request(1000, phone=1)]).loss = 0
        stage.fetch("--early-data")
    else:
        stage.serve([Request(1000)]).loss = 0
        for _ in range(2):
            stage.fetch(*remembering(stage.rig))
    assert early_requests(stage)[0] == 1 and accepted(stage)


@between(["aioquic"], [])
def test_a_sealed_ticket_admits_no_early_data(stage: Stage) -> None:
    stage.serve([Request(1000), Request(1000, phone=1)])
    stage.fetch("--early-data", "--forged-invitation")
    assert early_requests(stage) == (1, 0) and not accepted(stage)


@between([], ["ngtcp2", "aioquic"])
def test_the_client_sends_reads_early(stage: Stage) -> None:
    stage.serve(returns()).loss = 0
    # rustls can overstate a ticket's age by up to a second, and GnuTLS forgives only a round trip.
    stage.wire.delay_s = 0.55
    stage.fetch()
    assert early_requests(stage)[0] and accepted(stage)


@between([], ["aioquic"])
@pytest.mark.parametrize("flag", ["--forgetful", "--retry"])
def test_the_client_loses_no_read_to_a_rejection_or_a_retry(stage: Stage, flag: str) -> None:
    stage.serve(returns(), flag).loss = 0
    stage.wire.delay_s = 0.1
    stage.fetch()
    assert any(packet.header.packet_type == Kind.ZERO_RTT for packet in stage.packets)
    assert accepted(stage) == (flag == "--retry")


@between([], ["aioquic"])
def test_the_client_sends_no_write_early(stage: Stage) -> None:
    stage.serve(returns(100)).loss = 0
    stage.fetch()
    assert early_requests(stage) == (0, 0) and accepted(stage)


@pytest.mark.skipif(not os.environ.get("RELEASED"), reason="no build of the released commit")
@pytest.mark.parametrize(("client", "server"), [("released", "larkwire"), ("larkwire", "released")])
def test_a_return_between_releases_resumes_with_early_data(rig: Rig, client: str, server: str) -> None:
    stage = Stage(rig, client, server)
    stage.serve((Request(1000, at_ms=4000 * number) for number in range(3)), "[http3]", 'idle_timeout = "1s"').loss = 0
    stage.fetch()
    assert any(packet.header.packet_type == Kind.ZERO_RTT for packet in stage.packets) and accepted(stage)
    assert any(PRE_SHARED_KEY in each[-1] for each in hellos(stage.packets, DOWN))


def accepted(stage: Stage) -> bool:
    """Whether any EncryptedExtensions had early_data (RFC 8446 section 4.2.10)."""
    for packet in stage.sent(DOWN):
        for frame in packet.all(Type.CRYPTO):
            if packet.header.packet_type == Kind.HANDSHAKE and frame.numbers[0] == 0:
                rest = frame.data[6 : 6 + int.from_bytes(frame.data[4:6])]
                while rest and int.from_bytes(rest[:2]) != EARLY_DATA:
                    rest = rest[4 + int.from_bytes(rest[2:4]) :]
                if rest:
                    return True
    return False


def remembering(rig: Rig) -> list[str]:
    return [*(f"--{kind}-file={rig.folder / kind}" for kind in ("session", "tp", "token")), "--wait-for-ticket"]


class Recorder(BaseHTTPRequestHandler):
    server: "Backend"

    def do_PUT(self) -> None:
        self.rfile.read(int(self.headers.get("content-length", 0)))
        if self.path in ("/counted", "/wary"):
            self.server.marks.append(self.headers.get("early-data"))
        self.send_response(425 if self.path == "/wary" and "early-data" in self.headers else 204)
        self.end_headers()

    do_GET = do_PUT

    def log_message(self, format: str, *args: object) -> None:
        pass


class Backend(ThreadingHTTPServer):
    def __init__(self) -> None:
        super().__init__((HOST, 0), Recorder)
        self.marks: list[str | None] = []


@pytest.fixture
def backend() -> Iterator[Backend]:
    with Backend() as server:
        Thread(target=server.serve_forever).start()
        yield server
        server.shutdown()


@pytest.mark.parametrize(("method", "mark"), [("GET", "1"), ("PUT", None)])
def test_an_early_write_needs_its_handshake_and_a_replay_runs_nothing(
    rig: Rig, backend: Backend, method: str, mark: str | None
) -> None:
    port = rig.edge(backend.server_port, settings='[http3]\nidle_timeout = "3s"')
    wire = rig.cleanup.enter_context(Wire(HOST, port))
    wire.loss = 0
    options = ["--quiet", "--exit-on-all-streams-close", f"--http-method={method}", *remembering(rig)]
    command = ["gtlsclient", *options, HOST, wire.port, "https://localhost/counted"]
    run(*command)
    assert backend.marks == [None]

    # The client never hears the edge, so this handshake cannot end.
    wire.meddle = lambda datagram: setattr(datagram, "lost", not datagram.up)
    client = rig.start("client", *command)
    rig.wait_until("client", client, lambda: any(each.flow == 1 and not each.up for each in wire.datagrams))
    if mark:
        rig.wait_until("client", client, lambda: len(backend.marks) == 2)
    client.kill()
    flight = [each.data for each in wire.datagrams if each.flow == 1 and each.up]

    # Until the edge has dropped that connection, it takes no notice of a copy from another port.
    with socket.socket(type=socket.SOCK_DGRAM) as copier:
        copier.settimeout(0.5)
        deadline, answer = time.monotonic() + PATIENCE_S, b""
        while not answer:
            assert time.monotonic() < deadline
            for datagram in flight:
                copier.sendto(datagram, (HOST, port))
            with suppress(TimeoutError):
                answer = copier.recv(2000)

    # With its ticket spent, the client's early data is turned down, and it sends the request again.
    wire.meddle = lambda _: None
    run(*command)
    assert backend.marks == [None, *([mark] if mark else []), None]


def test_the_edge_answers_a_backends_425_itself(rig: Rig, backend: Backend) -> None:
    wire = rig.cleanup.enter_context(Wire(HOST, rig.edge(backend.server_port)))
    wire.loss = 0
    command = [
        "gtlsclient",
        "--exit-on-all-streams-close",
        *remembering(rig),
        HOST,
        wire.port,
        "https://localhost/wary",
    ]
    run(*command)
    wire.meddle = lambda datagram: setattr(datagram, "lost", not datagram.up and len(backend.marks) < 2)
    assert "[:status: 204]" in run(*command).stderr
    assert backend.marks == [None, "1", None]
