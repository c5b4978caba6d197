"""Other people's clients and our last release's, while one edge after another takes over."""

import json
import os
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from mirror import Mirror
from rig import HOST, PATIENCE_S, Rig
from test_chromium import browse

SETTINGS = 'drain_timeout = "5m"'
ITEMS = range(1, 101)


@pytest.fixture
def port(rig: Rig, mirror: Mirror) -> int:
    """A lossy link to an edge, whose file now names its port."""
    edge = rig.edge(mirror.server_port, settings=SETTINGS)
    rig.edge_config(f"{HOST}:{edge}", f"http://{HOST}:{mirror.server_port}", SETTINGS)
    return rig.link(edge)


def take_over(rig: Rig, name: str) -> None:
    edge = rig.start(name, "larkwire", "edge", "--take-over", f"--config={rig.folder / 'edge.toml'}")
    rig.wait_until(name, edge, lambda: "listening" in rig.log(name))


def outlast_take_overs(rig: Rig, client: subprocess.Popen[bytes]) -> None:
    for number in range(6):
        take_over(rig, f"new-{number}")
        time.sleep(1)
    assert client.wait(PATIENCE_S) == 0, rig.log("client")[-4000:]


def assert_echoes_through_take_overs(rig: Rig, client: subprocess.Popen[bytes], body: bytes) -> None:
    outlast_take_overs(rig, client)
    assert [number for number in ITEMS if (rig.folder / f"item-{number}").read_bytes() != body] == []


@pytest.mark.parametrize("events", [[], ["--change-local-addr=1500ms"]], ids=["steady", "migration"])
def test_ngtcp2_finishes_its_requests_at_the_edge_that_took_them(rig: Rig, port: int, events: list[str]) -> None:
    body = b"ride" * 5000
    (rig.folder / "body").write_bytes(body)
    flags = ["--exit-on-all-streams-close", "--quiet", "--handshake-timeout=60s", f"--download={rig.folder}"]
    upload = ["--http-method=PUT", f"--data={rig.folder / 'body'}"]
    urls = [f"https://localhost:{port}/item-{number}" for number in ITEMS]
    client = rig.start("client", "gtlsclient", *flags, *upload, *events, HOST, port, *urls)
    assert_echoes_through_take_overs(rig, client, body)


def test_curl_follows_from_edge_to_edge(rig: Rig, port: int) -> None:
    flags = ["--http3-only", "--silent", "--show-error", "--fail", "--fail-early", "--noproxy", "*"]
    upload = ["--request", "PUT", "--data", "ride"]
    files = ["--cacert", rig.cert, "--output", rig.folder / "item-#1"]
    client = rig.start("client", "curl", *flags, *upload, *files, f"https://{HOST}:{port}/item-[1-{len(ITEMS)}]")
    assert_echoes_through_take_overs(rig, client, b"ride")


def test_chromium_sends_a_post_once_that_outlasts_drain_timeout(rig: Rig, mirror: Mirror) -> None:
    settings = 'drain_timeout = "1s"'
    edge = rig.edge(mirror.server_port, settings=settings)
    rig.edge_config(f"{HOST}:{edge}", f"http://{HOST}:{mirror.server_port}", settings)
    with ThreadPoolExecutor() as pool:
        page = pool.submit(browse, rig, mirror, edge, "order.html")
        while not mirror.orders and not page.done():
            time.sleep(0.1)
        take_over(rig, "new")
        page.result()
    assert (mirror.verdict, mirror.orders) == ("200 order 1", 1)


@pytest.mark.skipif(not os.environ.get("RELEASED"), reason="no build of the released commit")
def test_released_phones_fail_nothing(rig: Rig) -> None:
    workload = rig.folder / "workload.jsonl"
    line = {"method": "POST", "path": "/r", "headers": [], "request_bytes": 9, "response_bytes": 20, "class": "ride"}
    writes = [{"phone": phone, "at_ms": at_ms, **line} for at_ms in range(0, 10_000, 250) for phone in range(10)]
    workload.write_text("".join(json.dumps(write) + "\n" for write in writes))
    backend = rig.serve("backend", f"--workload={workload}")
    edge = rig.edge(backend, settings=SETTINGS)
    rig.edge_config(f"{HOST}:{edge}", f"http://{HOST}:{backend}", SETTINGS)
    flags = [f"--edge={HOST}:{edge}", f"--ca={rig.cert}", "--server-name=localhost", "--link=clean", "--cold", "--json"]
    outlast_take_overs(rig, rig.start("client", os.environ["RELEASED"], "fleet", f"--workload={workload}", *flags))
    report = next(json.loads(text) for text in rig.log("client").splitlines() if text.startswith("{"))
    assert [report[name] for name in ("requests", "failed", "wrong", "unfinished")] == [len(writes), 0, 0, 0]
