"""Real servers get each body whole, however its client sent it, and share connections only while their answers keep step."""

import hashlib
import http.client
import os
import ssl
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path
from threading import Thread

import pytest
from proxies import free_port, is_listening
from rig import HOST, PATIENCE_S, Rig

APPS = Path(__file__).with_name("apps")
VERSIONS = ["--http1.1", "--http2", "--http3-only"]
SIZES = [0, 1, 4097, 300_000, 2 << 20, 100_000_000]
GUNICORN = "gunicorn --chdir={apps} --bind={host}:{port}"
HYPERCORN = "hypercorn --workers=0 --bind={host}:{port} {apps}/digest_sites.py:"
UVICORN = "uvicorn --no-proxy-headers --app-dir={apps} --host={host} --port={port} digest_sites:"
SERVERS = {
    "Django under gunicorn": ("http", f"{GUNICORN} digest_sites:django_wsgi"),
    "Django under gunicorn with threads": ("http", f"{GUNICORN} --threads=4 digest_sites:django_wsgi"),
    "Django under uvicorn": ("http", f"{UVICORN}django_asgi"),
    "Django over h2c": ("h2c", f"{HYPERCORN}django_asgi"),
    "aiohttp": ("http", f"{sys.executable} {{apps}}/digest_sites.py {{host}} {{port}}"),
    "Node": ("http", "node {apps}/digest_site.js http {host} {port}"),
    "Node over h2c": ("h2c", "node {apps}/digest_site.js http2 {host} {port}"),
    "uvicorn": ("http", f"{UVICORN}asgi"),
    "Hypercorn": ("http", f"{HYPERCORN}asgi"),
    "Hypercorn over h2c": ("h2c", f"{HYPERCORN}asgi"),
}
NGINX = """
daemon off; master_process off; {user} pid {folder}/nginx.pid; error_log stderr;
events {{}}
http {{
  access_log off; client_max_body_size 0; client_body_temp_path {folder}/body; proxy_temp_path {folder}/proxy;
  fastcgi_temp_path {folder}/f; uwsgi_temp_path {folder}/u; scgi_temp_path {folder}/s;
  server {{ listen {host}:{port}; http2 on; root {folder}; dav_methods PUT; create_full_put_path on; }}
}}
"""


def start(rig: Rig, scheme: str, command: str, port: int) -> int:
    """Starts a server, and gives the port of an edge in front of it."""
    server = rig.start("server", *command.format(host=HOST, port=port, apps=APPS).split())
    rig.cleanup.callback(server.wait)
    rig.cleanup.callback(server.terminate)
    rig.wait_until("server", server, lambda: is_listening(port))
    return rig.edge(port, scheme)


def upload(rig: Rig, port: int, body: bytes, *flags: str) -> str:
    command = ["curl", "--silent", "--show-error", "--fail-with-body", "--cacert", str(rig.cert), *flags]
    url = f"https://{HOST}:{port}/uploads/photo"
    done = subprocess.run([*command, url], input=body, capture_output=True, timeout=PATIENCE_S, check=False)
    assert done.returncode == 0, (len(body), flags, done.stdout[:500], done.stderr)
    return done.stdout.decode()


def each_way() -> list[list[str]]:
    """curl states no length for an upload from a pipe."""
    framings = [["--request", "PUT", "--data-binary", "@-"], ["--upload-file", "-"]]
    return [[version, *framing] for version in VERSIONS for framing in framings]


def digest(body: bytes) -> str:
    return hashlib.sha256(body).hexdigest()


@pytest.mark.parametrize("name", SERVERS)
def test_a_server_gets_every_body_whole(rig: Rig, name: str) -> None:
    port = start(rig, *SERVERS[name], free_port())
    for body in map(os.urandom, SIZES):
        for flags in each_way():
            assert upload(rig, port, body, *flags).split()[0] == digest(body), (len(body), flags)


@pytest.mark.parametrize("scheme", ["http", "h2c"])
def test_nginx_gets_every_body_whole(rig: Rig, scheme: str) -> None:
    own_port, user = free_port(), "user root;" if os.geteuid() == 0 else ""
    (rig.folder / "nginx.conf").write_text(NGINX.format(user=user, folder=rig.folder, host=HOST, port=own_port))
    port = start(rig, scheme, f"nginx -e stderr -c {rig.folder}/nginx.conf", own_port)
    saved = rig.folder / "uploads" / "photo"
    for body in map(os.urandom, SIZES):
        for flags in each_way():
            upload(rig, port, body, *flags)
            assert digest(saved.read_bytes()) == digest(body), (len(body), flags)
            saved.unlink()


@pytest.mark.parametrize("name", [name for name in SERVERS if name.startswith("Django")])
def test_django_gets_a_form_of_no_stated_length(rig: Rig, name: str) -> None:
    port, photo = start(rig, *SERVERS[name], free_port()), os.urandom(2 << 20)
    form = b'--cut\r\ncontent-disposition: form-data; name="photo"; filename="a"\r\n\r\n%b\r\n--cut--\r\n' % photo
    flags = ["--request", "POST", "--upload-file", "-", "--header", "content-type: multipart/form-data; boundary=cut"]
    for version in VERSIONS:
        assert upload(rig, port, form, version, *flags).split()[0] == digest(photo), version


def write_in_turn(rig: Rig, port: int, writes: list[tuple[str, bytes]]) -> list[str]:
    phone = http.client.HTTPSConnection(HOST, port, context=ssl.create_default_context(cafile=rig.cert))
    answers = []
    for target, body in writes:
        phone.request("PUT", target, body)
        answers.append(phone.getresponse().read().decode())
    phone.close()
    return answers


@pytest.mark.parametrize("name", ["Django under gunicorn with threads", "aiohttp", "Node", "uvicorn", "Hypercorn"])
def test_writes_share_connections(rig: Rig, name: str) -> None:
    port, bodies = start(rig, *SERVERS[name], free_port()), [b'{"at":%d}' % n for n in range(200)]
    answers = [answer.split() for answer in write_in_turn(rig, port, [("/uploads/ride", body) for body in bodies])]
    assert [answer[0] for answer in answers] == list(map(digest, bodies))
    assert len({answer[1] for answer in answers}) < 50


class Careless(BaseHTTPRequestHandler):
    """Answers with the request's target. Under /refuse it leaves the body unread, and the server does not notice."""

    protocol_version = "HTTP/1.1"
    disable_nagle_algorithm = True
    reads_probes = True

    def do_PUT(self) -> None:
        is_refused = self.path.startswith("/refuse")
        if not is_refused and (self.command != "OPTIONS" or self.reads_probes):
            self.rfile.read(int(self.headers.get("content-length", 0)))
        self.send_response(401 if is_refused else 200)
        self.send_header("content-length", str(len(self.path)))
        self.end_headers()
        self.wfile.write(self.path.encode())

    do_OPTIONS = do_GET = do_PUT

    def log_message(self, *_: object) -> None:
        pass


@pytest.mark.parametrize("passes_the_check", [True, False])
def test_no_caller_gets_anothers_answer_from_a_server_that_skips_bodies(rig: Rig, passes_the_check: bool) -> None:
    server = rig.cleanup.enter_context(
        ThreadingHTTPServer((HOST, 0), type("Handler", (Careless,), {"reads_probes": passes_the_check}))
    )
    server.socket.listen(1024)
    Thread(target=server.serve_forever).start()
    rig.cleanup.callback(server.shutdown)
    port = rig.edge(server.server_port)
    bodies = [
        b"GET /smuggled HTTP/1.1\r\nhost: a\r\n\r\n",
        b"OPTIONS / HTTP/1.1\r\nhost: a\r\n\r\n" * 2,
        b"PUT /swallows HTTP/1.1\r\ncontent-length: 40\r\nx: ",
        b"GET /old\r\n",
        b'{"at":1}',
        b'{"at":1}\n',
        b"\r\n",
    ]

    def call(caller: int) -> None:
        kinds = ["ride", "ride", "refuse"]
        writes = [(f"/{kinds[n % 3]}/{caller}/{n}", bodies[n % 7] if n % 3 == 2 else b"here") for n in range(105)]
        assert write_in_turn(rig, port, writes) == [target for target, _ in writes]

    with ThreadPoolExecutor(4) as callers:
        list(callers.map(call, range(4)))
