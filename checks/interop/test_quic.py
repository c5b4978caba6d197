"""The cases of the public QUIC interop runner, with Larkwire at one end and each peer that can show them at the other.

All use HTTP/3, and lose 3% of 1-RTT packets unless they say otherwise. Each reads from the wire that its event happened.
"""

from collections import Counter
from collections.abc import Callable, Iterable

import pytest
from aioquic.tls import CipherSuite
from dissect import Kind, Packet, Type, hellos
from peers import Request, Stage
from rig import Rig
from wire import CE, ECT0, Datagram

CLIENTS = ["quinn", "quiche", "s2n", "ngtcp2", "aioquic", "chromium"]
SERVERS = ["quinn", "quiche", "s2n", "ngtcp2", "aioquic", "nginx"]
UP, DOWN = True, False
SMALL = [Request(1000)]
KEEPS_ASKING = [Request(1_000_000), *(Request(100, at_ms=at_ms) for at_ms in range(100, 3000, 100))]
LARGE = [Request(1_000_000, 200_000)]
PRE_SHARED_KEY, EARLY_DATA, KEY_SHARE = 41, 42, 51
X25519_MLKEM768 = b"\x11\xec"
GNUTLS_CHACHA20 = "--ciphers=NORMAL:-VERS-ALL:+VERS-TLS1.3:-CIPHER-ALL:+CHACHA20-POLY1305"


def between(clients: Iterable[str] = CLIENTS, servers: Iterable[str] = SERVERS) -> pytest.MarkDecorator:
    pairs = [f"{client}-larkwire" for client in clients] + [f"larkwire-{server}" for server in servers]
    return pytest.mark.parametrize("stage", pairs, indirect=True)


@pytest.fixture
def stage(rig: Rig, request: pytest.FixtureRequest) -> Stage:
    return Stage(rig, *request.param.split("-"))


def of_kind(stage: Stage, up: bool, kind: Kind) -> list[Packet]:
    return [packet for packet in stage.sent(up) if packet.header.packet_type == kind]


def connections(packets: Iterable[Packet]) -> set[str | None]:
    return {packet.connection for packet in packets}


def after(count: int, event: Callable[[], None]) -> Callable[[Datagram], None]:
    """Runs `event` once a flow's server has sent `count` datagrams."""
    return lambda datagram: event() if not datagram.up and datagram.index == count else None


def assert_moved(stage: Stage, addresses: int) -> None:
    """One connection carried answers to this many addresses, and proved each new one (RFC 9000 section 9.3)."""
    answers = [packet for packet in stage.sent(DOWN, Type.STREAM) if packet.connection == connection_of_most(stage)]
    used = list(dict.fromkeys(packet.datagram.seen_as for packet in answers))
    assert len(used) == addresses
    echoed = {frame.data for packet in stage.sent(UP) for frame in packet.all(Type.PATH_RESPONSE)}
    challenges = stage.sent(DOWN, Type.PATH_CHALLENGE)
    proven = {each.datagram.seen_as for each in challenges if each.all(Type.PATH_CHALLENGE)[0].data in echoed}
    # Servers may skip the proof when only the port has changed. Ours does not.
    assert proven >= {each for each in used[1:] if not stage.ours_is_up or each[0] != used[0][0]}


def connection_of_most(stage: Stage) -> str | None:
    return Counter(packet.connection for packet in stage.sent(DOWN, Type.STREAM)).most_common(1)[0][0]


@between()
def test_handshake(stage: Stage) -> None:
    stage.serve(SMALL)
    stage.fetch()
    assert {packet.header.version for packet in stage.packets} == {1, None}
    assert not of_kind(stage, DOWN, Kind.RETRY)
    assert all(len(packet.datagram.data) >= 1200 for packet in of_kind(stage, UP, Kind.INITIAL))


@between()
def test_ipv6(stage: Stage) -> None:
    stage.host = "::1"
    stage.serve(LARGE)
    stage.fetch()
    assert {packet.datagram.seen_as[0] for packet in stage.sent(DOWN, Type.STREAM)} == {"::1"}


@between()
def test_transfer_beyond_the_first_windows(stage: Stage) -> None:
    """Its loss is lighter, since stock controllers would take minutes."""
    stage.serve([Request(size, 400_000) for size in (1_000_000, 2_000_000, 5_000_000)]).loss = 0.002
    stage.fetch()
    # These clients send no body here, so the edge has no credit to give.
    if stage.client not in ("ngtcp2", "aioquic", "chromium"):
        assert stage.sent(stage.ours_is_up, Type.MAX_DATA)
    assert sum(len(frame.data) for each in stage.sent(DOWN) for frame in each.all(Type.STREAM)) > 8_000_000


@between()
def test_multiplexing_beyond_the_first_stream_limit(stage: Stage) -> None:
    stage.serve([Request(32)] * 1200)
    stage.fetch()
    used = [frame.numbers[0] // 4 for packet in stage.sent(UP) for frame in packet.all(Type.STREAM)]
    first_limits = {
        "larkwire": 512,
        "quinn": 1024,
        "quiche": 1024,
        "s2n": 100,
        "ngtcp2": 100,
        "aioquic": 128,
        "nginx": 128,
    }
    assert max(used) > first_limits[stage.server] and stage.sent(DOWN, Type.MAX_STREAMS)


@between()
def test_long_round_trip(stage: Stage) -> None:
    wire = stage.serve(SMALL)
    wire.delay_s, wire.loss = 0.75, 0
    stage.fetch()
    assert stage.sent(DOWN, Type.STREAM)[-1].datagram.at - wire.datagrams[0].at > 2.25


@between()
@pytest.mark.parametrize("fate", ["lost", "damaged"])
def test_handshake_loss_and_corruption(stage: Stage, fate: str) -> None:
    """Each connection loses one or two of its first datagrams: a fixed choice, so that timeouts stay bounded."""
    pairs = [((UP, 1), (DOWN, 1)), ((UP, 0), (DOWN, 0)), ((UP, 2), (DOWN, 2))]
    pairs += [((up, index), (up, index + 1)) for up in (UP, DOWN) for index in range(3)]
    choices = [*pairs, *(((up, index),) for up in (UP, DOWN) for index in range(4))]
    phones = 1 if stage.client == "chromium" else len(choices)

    def meddle(datagram: Datagram) -> None:
        if datagram.flow < phones and (datagram.up, datagram.index) in choices[datagram.flow]:
            setattr(datagram, fate, True)

    wire = stage.serve(Request(1000, phone=phone) for phone in range(phones))
    wire.meddle, wire.loss = meddle, 0
    stage.fetch()
    hit = [packet for packet in stage.packets if getattr(packet.datagram, fate) and packet.all(Type.CRYPTO)]
    assert len({packet.datagram.flow for packet in hit}) >= phones / 3


@between()
@pytest.mark.parametrize("fate", ["lost", "damaged"])
def test_transfer_loss_and_corruption(stage: Stage, fate: str) -> None:
    def meddle(datagram: Datagram) -> None:
        if datagram.index > 4 and wire.random.random() < 0.06:
            setattr(datagram, fate, True)
        datagram.late_s = 0.008 * (wire.random.random() < 0.02)

    wire = stage.serve(LARGE)
    wire.meddle, wire.loss = meddle, 0
    stage.fetch()
    assert sum(getattr(packet.datagram, fate) for packet in stage.sent(DOWN, Type.STREAM)) > 15


@between()
def test_blackhole(stage: Stage) -> None:
    began: list[float] = []

    def meddle(datagram: Datagram) -> None:
        if not datagram.up and datagram.index == 300:
            began.append(datagram.at)
        datagram.lost |= bool(began) and datagram.at < began[0] + 2

    stage.serve(LARGE).meddle = meddle
    stage.fetch()
    answers = stage.sent(DOWN, Type.STREAM)
    before = connections(packet for packet in answers if packet.datagram.at < began[0])
    assert before & connections(packet for packet in answers if packet.datagram.at > began[0] + 2)


@between()
def test_amplification_limit_with_a_long_chain(stage: Stage) -> None:
    """The client's first two replies are lost, so the server is stuck until the client tries again."""
    replies: list[Datagram] = []

    def meddle(datagram: Datagram) -> None:
        if datagram.up and len(replies) < 2 and any(not each.up and len(each.data) > 1000 for each in wire.datagrams):
            replies.append(datagram)
            datagram.lost = True

    chain = stage.lengthen_chain()
    wire = stage.serve(SMALL)
    wire.meddle = meddle
    stage.fetch()
    proof = next(packet.datagram for packet in of_kind(stage, UP, Kind.HANDSHAKE) if packet.datagram.arrived)
    credit = 0
    for datagram in wire.datagrams[: wire.datagrams.index(proof)]:
        credit += 3 * len(datagram.data) * datagram.arrived if datagram.up else -len(datagram.data)
        assert credit >= 0 or stage.ours_is_up
    sent = sum(len(frame.data) for each in of_kind(stage, DOWN, Kind.HANDSHAKE) for frame in each.all(Type.CRYPTO))
    assert sent > chain > 3 * 2 * 1250 and len(replies) == 2


@between(["ngtcp2", "aioquic"], ["ngtcp2", "aioquic", "nginx"])
def test_chacha20(stage: Stage) -> None:
    nginx = "ssl_conf_command Ciphersuites TLS_CHACHA20_POLY1305_SHA256;"
    flags = {"ngtcp2": [GNUTLS_CHACHA20], "aioquic": ["--chacha20"], "nginx": [nginx], "larkwire": []}
    stage.serve(LARGE, *flags[stage.server])
    stage.fetch(*flags[stage.client])
    suites = {packet.keys.context.cipher_suite for packet in stage.sent(DOWN, Type.STREAM) if packet.keys}
    assert suites == {CipherSuite.CHACHA20_POLY1305_SHA256}


@between(servers=["s2n", "ngtcp2", "aioquic", "nginx"])
def test_retry(stage: Stage) -> None:
    flags = {"s2n": "--retry", "ngtcp2": "--validate-addr", "aioquic": "--retry", "nginx": "quic_retry on;"}
    # With so little memory the edge has none to spare for unproven addresses.
    stage.serve(SMALL, flags.get(stage.server, 'memory_budget = "7MiB"'))
    stage.fetch()
    tokens = {packet.header.token for packet in of_kind(stage, DOWN, Kind.RETRY)}
    assert tokens & {packet.header.token for packet in of_kind(stage, UP, Kind.INITIAL)}


@between(["ngtcp2", "aioquic"], [])
def test_version_negotiation(stage: Stage) -> None:
    flags = {"ngtcp2": ["--version=v2", "--preferred-versions=v2,v1"], "aioquic": ["--other-version"]}
    stage.serve(SMALL)
    stage.fetch(*flags[stage.client])
    assert stage.packets[0].header.version != 1
    assert 1 in of_kind(stage, DOWN, Kind.VERSION_NEGOTIATION)[0].header.supported_versions


@between(["ngtcp2", "aioquic"], ["ngtcp2", "aioquic", "nginx"])
def test_resumption(stage: Stage) -> None:
    if stage.client == "ngtcp2":
        stage.serve(SMALL)
        for _ in range(2):
            stage.fetch(f"--session-file={stage.rig.folder / 'session'}", "--wait-for-ticket")
    elif stage.client == "aioquic":
        stage.serve([Request(1000), Request(1000, phone=1)])
        stage.fetch("--resume")
    else:
        # The server ends each connection before the next request.
        flags = {"ngtcp2": "--timeout=1s", "aioquic": "--resume", "nginx": "keepalive_timeout 1s;"}
        stage.serve((Request(1000, at_ms=3000 * number) for number in range(4)), flags[stage.server])
        stage.fetch()
    assert any(PRE_SHARED_KEY in each[-1] for each in hellos(stage.packets, DOWN))


@between(["chromium", "s2n"], [])
@pytest.mark.parametrize("late_s", [0, 0.05], ids=["in order", "reordered"])
def test_post_quantum_client_hello(stage: Stage, late_s: float) -> None:
    """The edge has no such group, but must put the packets together to find one that it has."""
    stage.serve(SMALL).meddle = lambda each: setattr(each, "late_s", late_s * (each.up and each.index == 0))
    stage.fetch()
    shares = hellos(stage.packets, UP)[0][0][KEY_SHARE]
    assert X25519_MLKEM768 + (1216).to_bytes(2) in shares
    assert all(packet.all(Type.CRYPTO) for packet in of_kind(stage, UP, Kind.INITIAL)[:2])


@between(["ngtcp2"], ["ngtcp2"])
def test_hello_retry_request(stage: Stage) -> None:
    groups = {"client": "+GROUP-FFDHE2048:+GROUP-SECP521R1:+GROUP-SECP256R1", "server": "+GROUP-SECP256R1"}
    stage.serve(SMALL, *[f"--groups=-GROUP-ALL:{groups['server']}"] * stage.ours_is_up)
    stage.fetch(*[f"--groups=-GROUP-ALL:{groups['client']}"] * (not stage.ours_is_up))
    assert max(map(len, hellos(stage.packets, DOWN))) == 2


@between(["quinn", "ngtcp2", "aioquic"], ["quinn", "aioquic"])
def test_key_update(stage: Stage) -> None:
    """quinn makes its first update unasked, within 1,000 packets."""
    flags = {"ngtcp2": ["--key-update=2s", "--delay-stream=3s"], "aioquic": ["--key-update"]}
    stage.serve([Request(3_000_000, 1_500_000)], *flags.get(stage.server, [])).loss = 0.01
    stage.fetch(*flags.get(stage.client, []))
    for up in UP, DOWN:
        assert sum(bool(packet.keys and packet.keys.generation) for packet in stage.sent(up)) > 5


@between(["quinn", "s2n", "ngtcp2"], ["quinn", "s2n", "ngtcp2"])
def test_ecn(stage: Stage) -> None:
    def meddle(datagram: Datagram) -> None:
        datagram.marked = datagram.ecn == ECT0 and datagram.index % 40 == 39

    wire = stage.serve(LARGE)
    wire.meddle, wire.loss = meddle, 0.01
    stage.fetch()
    # s2n-quic sets some marks itself, to see whether they are reported.
    for up in UP, DOWN:
        _, _, marks = max(frame.numbers for packet in stage.sent(up) for frame in packet.all(Type.ACK_ECN))
        assert 0 < marks <= sum(each.marked or each.ecn == CE for each in wire.datagrams if each.up != up)
    assert stage.sent(stage.ours_is_up, Type.STREAM)[-1].datagram.ecn == ECT0


@between(["aioquic"], ["aioquic", "nginx"])
def test_ecn_stops_with_a_peer_that_reports_none(stage: Stage) -> None:
    stage.serve(LARGE)
    stage.fetch()
    ours = [each.datagram.ecn for each in stage.sent(stage.ours_is_up) if each.connection == connection_of_most(stage)]
    assert ECT0 in ours and ECT0 not in ours[-10:]


# The proxy on quiche tells connections apart by their address.
@between(servers=[server for server in SERVERS if server != "quiche"])
@pytest.mark.parametrize("host", ["127.0.0.1", "127.0.0.2"], ids=["port", "address"])
def test_rebinding(stage: Stage, host: str) -> None:
    """The client cannot know, so it keeps asking: a server learns of the new address only from a packet."""
    wire = stage.serve(KEEPS_ASKING)
    wire.meddle = after(200, lambda: wire.rebind(host))
    # Chromium takes a new port of its own whenever the path stalls, which would leave the rebinding untested.
    wire.lets_clients_move = stage.client != "chromium"
    stage.fetch()
    assert_moved(stage, 2)


@between([], ["aioquic"])
def test_rebinding_with_a_server_that_challenges_once(stage: Stage) -> None:
    """Stock aioquic does. Nothing is lost at random here, since no client can answer a challenge that it never got."""
    wire = stage.serve(KEEPS_ASKING, "--challenge-once")
    wire.loss = 0
    wire.meddle = after(200, lambda: wire.rebind("127.0.0.2"))
    stage.fetch()
    assert_moved(stage, 2)


@between([], ["aioquic"])
@pytest.mark.xfail(reason="known bug F1291")
def test_rebinding_when_a_servers_only_challenge_is_lost_F1291(stage: Stage) -> None:
    """The address is never proven, so a download would crawl at the amplification limit."""
    wire = stage.serve(KEEPS_ASKING[1:], "--challenge-once")
    rebind = after(20, lambda: wire.rebind("127.0.0.2"))
    lost: list[Datagram] = []

    def meddle(datagram: Datagram) -> None:
        rebind(datagram)
        if not lost and not datagram.up and datagram.seen_as[0] == "127.0.0.2":
            datagram.lost = True
            lost.append(datagram)

    wire.meddle, wire.loss = meddle, 0
    stage.fetch()
    assert_moved(stage, 2)


@between(["chromium"], [])
def test_rebinding_with_a_client_that_may_move_too(stage: Stage) -> None:
    wire = stage.serve(KEEPS_ASKING)
    wire.meddle = after(200, lambda: wire.rebind("127.0.0.2"))
    stage.fetch()
    answers = [packet for packet in stage.sent(DOWN, Type.STREAM) if packet.connection == connection_of_most(stage)]
    assert len({packet.datagram.seen_as for packet in answers}) >= 2


@between(["ngtcp2"], [])
def test_connection_migration(stage: Stage) -> None:
    """The narrow window makes the transfer last at least 6 s, on any machine."""
    stage.serve([Request(1_000_000)]).delay_s = 0.05
    stage.fetch("--change-local-addr=3s", "--max-data=16K", "--max-window=16K")
    assert_moved(stage, 2)
    for up in UP, DOWN:
        old, new = ({each.header.destination_cid for each in stage.sent(up) if each.datagram.flow == n} for n in (0, 1))
        assert new and not old & new, "an observer could link the two addresses"


@between()
def test_goodput(stage: Stage, record_property: Callable[[str, object], None]) -> None:
    """10 Mbit/s, 30 ms and a queue of 25 packets. A busy machine would change the rate, so only waste is judged."""
    size, free_at = 3_000_000, {UP: 0.0, DOWN: 0.0}

    def meddle(datagram: Datagram) -> None:
        datagram.late_s = max(free_at[datagram.up] - datagram.at, 0)
        datagram.lost |= datagram.late_s > 25 * 1500 * 8 / 10e6
        if not datagram.lost:
            free_at[datagram.up] = datagram.at + datagram.late_s + len(datagram.data) * 8 / 10e6

    wire = stage.serve([Request(size)])
    wire.meddle, wire.delay_s, wire.loss = meddle, 0.015, 0
    stage.fetch()
    answers = [packet.datagram for packet in stage.sent(DOWN, Type.STREAM)]
    record_property("mbit_s", round(size * 8e-6 / (answers[-1].at - answers[0].at), 1))
    assert sum(len(each.data) for each in wire.datagrams if not each.up and each.arrived) < 1.25 * size
