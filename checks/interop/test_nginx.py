"""Sends the same traffic through nginx and the edge over each HTTP version. Both ends must see the same."""

import hashlib
import os
import subprocess
import time
from collections.abc import Iterator
from concurrent.futures import Future, ThreadPoolExecutor
from contextlib import ExitStack, suppress
from socketserver import StreamRequestHandler, ThreadingTCPServer
from threading import Thread

import pytest
from proxies import start_both
from rig import HOST, PATIENCE_S, Rig
from traffic import CASES, Case

Seen = dict[str, object]

# Each hop sets these for itself.
HOP = {"connection", "keep-alive", "transfer-encoding", "content-length"}
REQUEST_OWN = HOP | {"host", "via", "expect", "x-forwarded-for", "x-forwarded-host", "x-forwarded-proto", "x-run"}
REQUEST_OWN |= {"larkwire-payment", "larkwire-attempt"}
RESPONSE_OWN = HOP | {"date", "server", "alt-svc", "larkwire-upload"}
# pytest changes the process's own while other threads start programs, which can make an exec fail.
ENVIRONMENT = dict(os.environ)
RUNS = [(number, version) for number, case in enumerate(CASES) for version in case.versions]


class Backend(ThreadingTCPServer):
    request_queue_size = 1024
    daemon_threads = True

    def __init__(self) -> None:
        super().__init__((HOST, 0), Player)
        self.seen: dict[str, Seen] = {}


class Player(StreamRequestHandler):
    """Records a request, and plays its case's script."""

    server: Backend

    def handle(self) -> None:
        line = self.rfile.readline()
        fields = parse_fields(list(iter(lambda: self.rfile.readline().rstrip(b"\r\n"), b"")))
        named = dict(fields)
        if "x-run" not in named:
            self.wfile.write(b"HTTP/1.1 204 Alive\r\n\r\n")
            return
        case = CASES[int(named["x-run"].split("-")[0])]
        self.server.seen[named["x-run"]] = {
            "request": line.split(b" ")[:2],
            "request fields": [
                (name, value.replace(named["x-run"], "")) for name, value in fields if name not in REQUEST_OWN
            ],
            "request body": digest(self.read_body(named)) if case.reads_body else None,
        }
        with suppress(OSError):
            for step in case.script:
                if isinstance(step, bytes):
                    # The connection is not used again.
                    self.wfile.write(step.replace(b" Status\r\n", b" Status\r\nconnection: close\r\n", 1))
                else:
                    time.sleep(step)
            if not case.reads_body:
                self.rfile.read()

    def read_body(self, fields: dict[str, str]) -> bytes:
        if "transfer-encoding" not in fields:
            return self.rfile.read(int(fields.get("content-length", 0)))
        chunks = iter(lambda: self.rfile.read(int(self.rfile.readline(), 16) + 2)[:-2], b"")
        return b"".join(chunks)


def parse_fields(lines: list[bytes]) -> list[tuple[str, str]]:
    """Sorted by name alone, as only the order among repeats has a meaning."""
    pairs = [line.decode("latin-1").partition(":") for line in lines]
    return sorted([(name.lower(), value.strip()) for name, _, value in pairs], key=lambda pair: pair[0])


def digest(data: bytes) -> bytes:
    return data if len(data) < 100 else hashlib.sha256(data).digest()


def send(rig: Rig, backend: Backend, port: int, number: int, version: str) -> Seen:
    case, run = CASES[number], f"{number}-{version}-{port}"
    heads, body = rig.folder / f"{run}.head", rig.folder / f"{run}.body"
    command: list[str | bytes] = ["curl", "--silent", "--cacert", str(rig.cert), "--max-time", str(PATIENCE_S)]
    command += [{"1.1": "--http1.1", "2": "--http2", "3": "--http3-only"}[version], f"https://{HOST}:{port}/"]
    command += ["--request-target", case.target, "--dump-header", str(heads), "--output", str(body), *case.curl]
    command += ["--head"] if case.method == "HEAD" else ["--request", case.method]
    for field in ["user-agent:", "accept:", "expect:", f"x-run: {run}", *case.fields]:
        command += ["--header", field.replace("{run}", run)]
    if case.body is not None and "--upload-file" not in case.curl:
        command += ["--data-binary", "@-"]
    done = subprocess.run(command, input=case.body or b"", capture_output=True, env=ENVIRONMENT, check=False)
    assert heads.exists(), done
    blocks = [block.split(b"\r\n") for block in heads.read_bytes().split(b"\r\n\r\n") if block.startswith(b"HTTP/")]
    statuses = [int(block[0].split()[1]) for block in blocks]
    seen: Seen = {"whole": done.returncode == 0, "interim": statuses[:-1], "status": statuses[-1:] and statuses[-1]}
    # A proxy's own error page is its own affair.
    if blocks and statuses[-1] != 502:
        seen["fields"] = [pair for pair in parse_fields(blocks[-1][1:]) if pair[0] not in RESPONSE_OWN]
        seen["trailers"] = heads.read_bytes().rpartition(b"\r\n\r\n")[2]
        seen["body"] = digest(body.read_bytes()) if body.exists() and case.method != "HEAD" else b""
    body.unlink(missing_ok=True)
    return seen | backend.seen.get(run, {"request": None})


def is_slow(case: Case) -> bool:
    return "--limit-rate" in case.curl or any(isinstance(step, float) and step > 1 for step in case.script)


@pytest.fixture(scope="module")
def runs(tmp_path_factory: pytest.TempPathFactory) -> Iterator[dict[tuple[int, str], list[Future[Seen]]]]:
    """What nginx's and the edge's run of each case showed. The slow ones all wait at once."""
    with ExitStack() as cleanup:
        rig, backend = Rig(tmp_path_factory.mktemp("nginx"), cleanup), cleanup.enter_context(Backend())
        Thread(target=backend.serve_forever).start()
        cleanup.callback(backend.shutdown)
        proxies = start_both(rig, backend.server_address[1])
        slow, quick = (cleanup.enter_context(ThreadPoolExecutor(threads)) for threads in (64, 4))
        yield {
            (number, version): [
                (slow if is_slow(CASES[number]) else quick).submit(send, rig, backend, port, number, version)
                for port in (proxies.nginx, proxies.edge)
            ]
            for number, version in RUNS
        }


@pytest.mark.parametrize("run", RUNS, ids=[f"{CASES[number].name}, HTTP/{version}" for number, version in RUNS])
def test_the_edge_does_what_nginx_does(run: tuple[int, str], runs: dict[tuple[int, str], list[Future[Seen]]]) -> None:
    (nginx, edge), case = (future.result() for future in runs[run]), CASES[run[0]]
    if case.rule and run[1] in case.rule.versions:
        assert {aspect: edge[aspect] for aspect in case.rule.expected} == case.rule.expected, case.rule.reason
        assert edge != nginx, "the rule is no longer a difference"
    else:
        assert nginx["request"] is not None, "two refusals would compare nothing"
        assert edge == nginx
