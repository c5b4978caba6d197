"""nginx as an HTTP proxy before the edge. Phones are kept from it, and other clients come through it."""

import os
import subprocess
import time
from collections.abc import Iterator
from contextlib import suppress
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from threading import Thread

import pytest
from proxies import free_port, is_listening
from rig import HOST, PATIENCE_S, Rig

NOT_PROCESSED, OUTCOME_UNKNOWN = 3, 4
RELEASED = os.environ.get("RELEASED", "")

# It speaks HTTP/1.0 to the edge, as it does by default. Its backup is the backend itself, which has no ledger.
NGINX = """
daemon off; master_process off; {user} pid {folder}/nginx.pid; error_log stderr;
events {{}}
http {{
  access_log {folder}/access.log;
  client_body_temp_path {folder}/body; proxy_temp_path {folder}/proxy;
  fastcgi_temp_path {folder}/f; uwsgi_temp_path {folder}/u; scgi_temp_path {folder}/s;
  ssl_certificate {cert}; ssl_certificate_key {key}; proxy_set_header Host localhost;
  upstream edges {{ server {host}:{edge} max_fails=0; server {host}:{backup} backup; }}
  server {{ listen {host}:{port} ssl; http2 on; location / {{ proxy_pass https://edges; }} }}
  server {{ listen {host}:{backup} ssl; access_log off; location / {{ proxy_pass http://{host}:{backend}; }} }}
}}
"""


class Backend(ThreadingHTTPServer):
    writes = 0


class Handler(BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"
    server: Backend

    def do_POST(self) -> None:
        self.rfile.read(int(self.headers["content-length"]))
        self.server.writes += 1
        self.wfile.write(b"HTTP/1.1 201 Created\r\ncontent-length: 4\r\n\r\npaid")

    def do_GET(self) -> None:
        """A body with no length, which breaks off under /cut."""
        with suppress(OSError):
            self.wfile.write(b"HTTP/1.1 200 OK\r\ntransfer-encoding: chunked\r\n\r\n186a0\r\n%s\r\n" % bytes(100_000))
            time.sleep(0.3)
            self.wfile.write(b"" if self.path == "/cut" else b"0\r\n\r\n")
        self.close_connection = True


@pytest.fixture
def backend() -> Iterator[Backend]:
    with Backend((HOST, 0), Handler) as server:
        Thread(target=server.serve_forever).start()
        yield server
        server.shutdown()


def nginx(rig: Rig, edge: int, backend: Backend) -> int:
    port, user = free_port(), "user root;" if os.geteuid() == 0 else ""
    ports = {"port": port, "backup": free_port(), "edge": edge, "backend": backend.server_port}
    settings = NGINX.format(user=user, folder=rig.folder, host=HOST, cert=rig.cert, key=rig.key, **ports)
    (rig.folder / "nginx.conf").write_text(settings)
    process = rig.start("nginx", "nginx", "-e", "stderr", "-c", rig.folder / "nginx.conf")
    rig.wait_until("nginx", process, lambda: is_listening(port))
    return port


def ask(*command: object) -> subprocess.CompletedProcess[str]:
    words = list(map(str, command))
    return subprocess.run(words, capture_output=True, text=True, timeout=PATIENCE_S, check=False)


def phone(rig: Rig, port: int, *flags: str, program: str = "larkwire") -> subprocess.CompletedProcess[str]:
    trust = [f"--edge={HOST}:{port}", f"--ca={rig.cert}", "--server-name=localhost"]
    return ask(program, "request", *trust, *flags, "https://localhost/")


def curl(rig: Rig, port: int, path: str, *flags: str) -> subprocess.CompletedProcess[str]:
    return ask("curl", "--silent", "--cacert", rig.cert, *flags, f"https://{HOST}:{port}{path}")


@pytest.mark.parametrize("is_edge_up", [True, False])
def test_nginx_gets_nothing_from_a_phone_to_give_to_its_backup(rig: Rig, backend: Backend, is_edge_up: bool) -> None:
    port = nginx(rig, rig.edge(backend.server_port) if is_edge_up else free_port(), backend)
    for flags in [], ["--data=1"], ["--data=1", "--keyed"]:
        done = phone(rig, port, *flags)
        assert (done.returncode, "pass TLS through" in done.stderr) == (NOT_PROCESSED, True), done
    assert (backend.writes, rig.log("access")) == (0, "")


def test_a_third_party_pays_once_through_nginx(rig: Rig, backend: Backend) -> None:
    port = nginx(rig, rig.edge(backend.server_port), backend)
    payment = ["--data", "1", "-H", "idempotency-key: order-0123456789abcdef", "-H", "authorization: ann"]
    assert ([curl(rig, port, "/", *payment).stdout for _ in range(2)], backend.writes) == (["paid"] * 2, 1)


@pytest.mark.skipif(not RELEASED, reason="RELEASED names no build of 0.5.0")
def test_a_phone_of_0_5_0_is_refused_through_nginx_and_served_directly(rig: Rig, backend: Backend) -> None:
    edge = rig.edge(backend.server_port)
    port = nginx(rig, edge, backend)
    for flags, code in ([], 0), (["--data=1"], OUTCOME_UNKNOWN), (["--data=1", "--keyed"], NOT_PROCESSED):
        done = phone(rig, port, *flags, program=RELEASED)
        assert (done.returncode, "through_proxy" in done.stdout + done.stderr) == (code, True), done
    assert backend.writes == 0
    assert phone(rig, edge, "--data=1", "--keyed", program=RELEASED).stdout == "paid"


def test_a_cut_response_with_no_length_is_not_whole_through_nginx(rig: Rig, backend: Backend) -> None:
    port = nginx(rig, rig.edge(backend.server_port), backend)
    for version in "--http1.1", "--http2":
        whole, cut = (curl(rig, port, path, version, "--fail") for path in ("/whole", "/cut"))
        assert (whole.returncode, len(whole.stdout)) == (0, 100_000)
        assert cut.returncode != 0, version
