"""The released client against today's edge, and today's client against the released edge, with all that they add."""

import os

import pytest
from dissect import Type
from mirror import headers_for
from peers import Request, Stage
from rig import Rig

PHONES, REQUESTS = 4, 200

pytestmark = pytest.mark.skipif(
    not os.environ.get("RELEASED"), reason="no build of the released commit: this checkout lacks its history"
)


def requests() -> list[Request]:
    """Lone small ones, and now and then a burst of larger ones. Each has 1 kB of headers."""
    return [
        Request(9000 if number % 20 > 14 else 400, 2000 * (number % 7 == 0), phone, at_ms, headers_for(number))
        for phone in range(PHONES)
        for number in range(REQUESTS)
        for at_ms in [number // 20 * 1500 + min(number % 20, 15) * 100]
    ]


@pytest.mark.parametrize(("client", "server"), [("released", "larkwire"), ("larkwire", "released")])
def test_repair_and_compact_blocks_work_between_releases(rig: Rig, client: str, server: str) -> None:
    stage = Stage(rig, client, server)
    wire = stage.serve(requests())
    wire.delay_s, wire.loss = 0.06, 0.08
    stage.fetch()

    compact_blocks = (0xC0 << 56 | 0x4C570001).to_bytes(8) + b"\x01"
    for up in True, False:
        frames = [frame for packet in stage.sent(up) for frame in packet.all(Type.STREAM)]
        assert any(compact_blocks in frame.data for frame in frames if frame.numbers[0] & 2)
    assert stage.report["header_bytes"]["median"] < 20
    assert stage.sent(False, Type.PARITY)
    # A copy that leaves within a round trip of the first cannot be a retransmission.
    for up in True, False:
        first_sent: dict[object, float] = {}
        waits = [
            packet.datagram.at - first_sent.setdefault((packet.connection, *frame.numbers), packet.datagram.at)
            for packet in stage.sent(up)
            for frame in packet.all(Type.STREAM)
            if not frame.numbers[0] & 2
        ]
        assert sum(0 < wait < 2 * wire.delay_s for wait in waits) > 20
