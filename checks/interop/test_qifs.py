"""Our QPACK against the header lists and the six encoders of github.com/qpackers/qifs, and against ls-qpack."""

import os
import struct
from collections.abc import Iterator
from pathlib import Path

import pylsqpack
import pytest
from rig import run

HeaderList = list[tuple[bytes, bytes]]

LISTS = ["fb-req", "fb-resp", "netbsd"]


@pytest.fixture
def qifs() -> Path:
    assert "QIFS_DIR" in os.environ, "set QIFS_DIR to a checkout of github.com/qpackers/qifs"
    return Path(os.environ["QIFS_DIR"])


def read_qif(path: Path) -> list[HeaderList]:
    lists: list[HeaderList] = [[]]
    for line in path.read_bytes().split(b"\n"):
        if not line:
            lists.append([])
        elif not line.startswith(b"#"):
            name, _, value = line.partition(b"\t")
            lists[-1].append((name, value))
    return [fields for fields in lists if fields]


def records(path: Path) -> Iterator[tuple[int, bytes]]:
    with path.open("rb") as file:
        while head := file.read(12):
            stream, length = struct.unpack(">QI", head)
            yield stream, file.read(length)


def qpack(direction: str, table: object, blocked: object, ack: bool, source: Path, target: Path) -> Path:
    limits = [f"--table-bytes={table}", f"--blocked-streams={blocked}", *(["--ack"] if ack else [])]
    run("larkwire", "qpack", direction, *limits, source, target)
    return target


def test_every_other_encoder_is_decoded_exactly(qifs: Path, tmp_path: Path) -> None:
    encoded = sorted(qifs.glob("encoded/qpack-05/*/*.out.*"))
    assert len({path.parent for path in encoded}) >= 6
    expected = {path.stem: read_qif(path) for path in qifs.glob("qifs/*.qif")}
    for path in encoded:
        name, _, table, blocked, _ = path.name.split(".")
        assert read_qif(qpack("decode", table, blocked, False, path, tmp_path / "out")) == expected[name], path


@pytest.mark.parametrize("ack", [False, True])
@pytest.mark.parametrize("blocked", [0, 100])
@pytest.mark.parametrize("table", [0, 256, 4096])
def test_ls_qpack_decodes_our_output(qifs: Path, tmp_path: Path, table: int, blocked: int, ack: bool) -> None:
    for source in (qifs / f"qifs/{name}.qif" for name in LISTS):
        decoder = pylsqpack.Decoder(table, blocked)
        decoded: dict[int, HeaderList] = {}
        for stream, data in records(qpack("encode", table, blocked, ack, source, tmp_path / "out")):
            if stream == 0:
                decoded |= {ready: decoder.resume_header(ready)[1] for ready in decoder.feed_encoder(data)}
                continue
            try:
                decoded[stream] = decoder.feed_header(stream, data)[1]
            except pylsqpack.StreamBlocked:
                assert blocked > 0
        assert [decoded[stream] for stream in sorted(decoded)] == read_qif(source), source


@pytest.mark.parametrize("blocked", [0, 100])
@pytest.mark.parametrize("name", LISTS)
def test_no_other_encoder_is_smaller(qifs: Path, tmp_path: Path, name: str, blocked: int) -> None:
    def size(path: Path) -> int:
        return sum(len(data) for _, data in records(path))

    ours = qpack("encode", 4096, blocked, True, qifs / f"qifs/{name}.qif", tmp_path / "out")
    assert size(ours) <= min(map(size, qifs.glob(f"encoded/qpack-05/*/{name}.out.4096.{blocked}.1")))
