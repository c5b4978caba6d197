"""ngtcp2's example programs, whose QPACK is nghttp3's, against the edge and against our client."""

import contextlib
import json
import random
import re
import socket
from collections import defaultdict
from pathlib import Path

import pytest
from mirror import POLICY, body_for, headers_for
from rig import HOST, Rig, run

REQUESTS = 300
ENCODER_STREAM, DECODER_STREAM = b"\x02", b"\x03"


def header_lists(log: str) -> list[dict[str, str]]:
    """What ngtcp2 decoded, for each stream."""
    streams: dict[str, dict[str, str]] = defaultdict(dict)
    for stream, name, value in re.findall(r"^http: stream (\w+) \[(:?[^:]+): (.*)\]", log, re.MULTILINE):
        streams[stream][name] = value
    return list(streams.values())


def assert_both_tables_were_used(log: str) -> None:
    """Reads our encoder and decoder streams out of ngtcp2's hex dumps."""
    streams: dict[int, bytes] = defaultdict(bytes)
    for stream, dump in re.findall(r"Ordered STREAM data stream_id=(\w+)\n((?:[0-9a-f]{8}  .*\n)+)", log):
        streams[int(stream, 16)] += bytes.fromhex("".join(line[10:58] for line in dump.splitlines()))
    one_way = {data[:1]: data[1:] for stream, data in streams.items() if stream & 2}
    assert len(one_way[ENCODER_STREAM]) > 200, "we inserted too little"
    # Only a block that used the table is acknowledged, and that instruction has its top bit set.
    # Its client encodes every request at once, so only as many as may block can use the table.
    assert sum(byte >= 0x80 for byte in one_way[DECODER_STREAM]) >= 16, "few of its blocks used the table"


@pytest.mark.parametrize(
    "events",
    [
        [],
        ["--key-update=700ms"],
        ["--change-local-addr=700ms"],
        ["--change-local-addr=700ms", "--nat-rebinding"],
    ],
    ids=["steady", "key update", "migration", "rebinding"],
)
def test_its_client_gets_every_answer_from_the_edge(rig: Rig, port: int, events: list[str]) -> None:
    paths = [f"/item-{number}" for number in range(REQUESTS)]
    downloads = rig.folder / "downloads"
    downloads.mkdir()
    flags = [
        "--exit-on-all-streams-close",
        "--no-http-dump",
        "--handshake-timeout=60s",
        f"--download={downloads}",
    ]
    # It may use the table only once it has our SETTINGS. The answers then take over a second of the link.
    flags.append("--delay-stream=500ms")
    urls = [f"https://localhost:{port}{path}" for path in paths]
    log = run("gtlsclient", *flags, *events, HOST, port, *urls).stderr

    heads = {head["x-path"]: (head[":status"], head["x-policy"]) for head in header_lists(log)}
    assert heads == dict.fromkeys(paths, ("200", POLICY))
    assert all((downloads / path[1:]).read_bytes() == body_for(path) for path in paths)
    assert_both_tables_were_used(log)


@pytest.mark.parametrize("mode", [[], ["--standard"]], ids=["default", "standard"])
def test_its_server_decodes_every_request_of_our_client(rig: Rig, mode: list[str]) -> None:
    files, workload = rig.folder / "files", rig.folder / "workload.jsonl"
    files.mkdir()
    sent = {f"/item-{number}": headers_for(number) for number in range(REQUESTS)}
    with workload.open("w") as lines:
        for number, (path, headers) in enumerate(sent.items()):
            size = (files / path[1:]).write_bytes(body_for(path)[:900])
            request = {"phone": 0, "at_ms": number * 20, "method": "GET", "path": path, "headers": headers}
            print(
                json.dumps(request | {"request_bytes": 0, "response_bytes": size, "class": "ride"}),
                file=lines,
            )

    port = rig.link(start_server(rig, files))
    flags = [f"--edge={HOST}:{port}", f"--ca={rig.cert}", "--server-name=localhost", f"--workload={workload}"]
    report = json.loads(run("larkwire", "fleet", *flags, *mode, "--cold", "--json").stdout)
    assert [report[key] for key in ("requests", "failed", "wrong", "unfinished")] == [REQUESTS, 0, 0, 0]
    assert report["header_bytes"]["median"] < report["header_bytes"]["raw_median"] / 5

    log = rig.log("gtlsserver")
    decoded = {head[":path"]: [h for h in head.items() if h[0].startswith("x-test-")] for head in header_lists(log)}
    assert decoded == sent
    assert_both_tables_were_used(log)


def free_port() -> int:
    """One below those that the kernel hands out, so that no other program gets it before the server starts."""
    first_ephemeral = int(Path("/proc/sys/net/ipv4/ip_local_port_range").read_text().split()[0])
    for port in random.sample(range(1024, first_ephemeral), 100):
        with socket.socket(type=socket.SOCK_DGRAM) as probe, contextlib.suppress(OSError):
            probe.bind((HOST, port))
            return port
    raise AssertionError("no UDP port is free")


def start_server(rig: Rig, files: Path) -> int:
    # It cannot listen on port 0 and say which port it got.
    port = free_port()
    flags = [f"--htdocs={files}", "--handshake-timeout=60s", "--cc=bbr"]
    server = rig.start("gtlsserver", "gtlsserver", *flags, HOST, port, rig.key, rig.cert)
    rig.wait_until("gtlsserver", server, lambda: f"0100007F:{port:04X}" in Path("/proc/net/udp").read_text())
    return port
