"""Runs a command against a live edge: live_edge.py LARKWIRE FOLDER COMMAND...

The command finds the edge's address in $EDGE, its authority in $ROOT_PEM, its pin in $PIN, and a list that revokes
its certificate in $CRL_PEM. $NO_LEDGER is the backend itself, over TLS, and $STRANGER is the same under a certificate
that no authority has signed.
Paths under /bytes go to `larkwire backend`, which is fast enough to time against, and
the rest to the backend below. A POST needs an idempotency key, except under /open.
"""

import base64
import gzip
import hashlib
import os
import re
import signal
import ssl
import subprocess
import sys
import threading
import time
from collections import Counter, defaultdict
from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager, suppress
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path
from typing import Any, ClassVar

NEW = "req -x509 -newkey ed25519 -nodes"
NEW_LEAF = (
    f"{NEW} -keyout key.pem -out cert.pem -subj /CN=edge -CA ca.pem -CAkey ca.key"
    " -addext subjectAltName=IP:127.0.0.1,DNS:api.test,DNS:backup.test -addext basicConstraints=CA:FALSE"
)
LOGOUT = "session=; Expires=Thu, 01 Jan 1970 00:00:01 GMT; Path=/"
CONFIG = """
listen = "127.0.0.1:0"
admin = "127.0.0.1:0"
cert = "cert.pem"
key = "key.pem"
ledger = "ledger.db"
workers = 1
pool.test.backends = ["http://127.0.0.1:{test_port}"]
pool.test.reads_chunks = true
pool.fast.backends = ["http://{fast}"]
route = [
    {{ path = "/", pool = "test", require_key = true, refused_statuses = [401, 402] }},
    {{ path = "/open", pool = "test" }},
    {{ path = "/open/impatient", pool = "test", body_timeout = "2s" }},
    {{ path = "/open/limited", pool = "test", rate_limit = {{ requests = 1, per = "1h", by = "address" }} }},
    {{ path = "/open/final", pool = "test", refused_statuses = [] }},
    {{ path = "/cached", pool = "test", hedge = true }},
    {{ path = "/bytes", pool = "fast" }},
]
"""


class Backend(BaseHTTPRequestHandler):
    """Each path ends in a name that keeps one test's counts apart from another's."""

    counts: ClassVar[Counter[str]] = Counter()
    records: ClassVar[defaultdict[str, list[str]]] = defaultdict(list)
    edges: ClassVar[dict[str, subprocess.Popen[str]]] = {}
    renew: Callable[[], None]
    start_edge: Callable[[str], str]
    start_link: Callable[[], str]

    def do_POST(self) -> None:
        _, action, name = self.path.partition("?")[0].split("/")[-3:]
        if action in ("upload", "guarded-upload"):
            return self.take_upload(200 if action == "upload" or self.headers["authorization"] == "fresh" else 401)
        if action == "upload-and-strike":
            size = self.read_upload()
            self.strike_edge()
            return self.answer(str(size).encode())
        if action.startswith("echo"):
            return self.echo(action, name)
        if action.startswith("early"):
            return self.answer_early(action, name)
        if action == "moved-early":
            self.answer(b"", 307, location=f"../pay/{name}")
            self.counts[name] += 1
            self.read_upload()
            return None
        body = self.rfile.read(int(self.headers["content-length"] or 0))
        if asker := re.search(r"of=([\w-]+)", self.path):
            self.record(asker[1], "token", body)
        if action == "token":
            self.strike_edge()
            return self.answer(b"fresh", 200 if name == "valid" else 401)
        if action.startswith(("guarded", "detour-", "declining")) and self.headers["authorization"] != "fresh":
            return self.answer(b"", 401)
        if action == "challenged" and self.headers["authorization"] != "fresh":
            return self.answer(b"expired", 401, **{"www-authenticate": 'Bearer realm="pay"'})
        if action in ("declining", "declined"):
            return self.answer(b"declined", 402)
        if action == "moved":
            return self.answer(b"", 307, location=f"../pay/{name}")
        if action.startswith("detour-"):
            return self.answer(b"", int(action[-3:]), location=f"../guarded/{name}")
        if action == "moved-to":
            return self.answer(b"", 307, location=self.path.partition("?")[2])
        if action in ("quiet", "quiet-unsized", "cut-later", "events", "lines", "cached"):
            return self.do_GET()
        self.counts[name] += 1
        if action.startswith("guarded"):
            self.record(name, "charge", body)
        self.strike_edge()
        if action.startswith("held"):
            self.wait_for_release(name)
        if action in ("pay", "guarded", "challenged", "held"):
            self.answer(b"paid " + body)
        elif action == "guarded-json":
            self.answer(body)
        elif action.startswith("guarded-detour-"):
            self.answer(b"", int(action[-3:]), location=f"../guarded/{name}")
        elif action == "guarded-emigrant":
            self.answer(b"", 307, location=f"https://backup.test/v1/guarded/{name}")
        elif action == "held-refused":
            self.answer(b"", 401)
        elif action == "pay-and-move":
            self.answer(b"", 307, location=f"https://backup.test/open/pay/{name}")
        elif action == "pay-and-go":
            self.answer(b"", 307, location=self.path.partition("?")[2])
        elif action == "see-busy":
            self.answer(b"", 303, location=f"/busy/{name}")
        elif action == "cut":
            self.answer(b"half", **{"content-length": "8"})
        elif action in ("locked", "header"):
            self.do_GET()
        elif action == "offer":
            self.answer(b"", 401, **{"www-authenticate": body.decode()})
        elif action == "pay-and-refuse":
            self.answer(b"expired", 401)
        elif action == "long-refusal":
            self.answer(bytes(100_000), 401)
        elif action == "long-failure":
            self.answer(bytes(300_000), 500)
        elif action in ("cut-refusal", "cut-failure"):
            self.answer(b"half", 401 if action == "cut-refusal" else 500, **{"content-length": "8"})
            time.sleep(0.2)
        elif action == "pay-and-stall":
            self.answer(b"", 503, **{"retry-after": "0"})
        elif action == "pay-and-time-out":
            self.answer(b"", 408)
        elif action == "huge":
            with suppress(ConnectionError):
                self.answer(bytes(68_000_000))
        elif action == "fail":
            # Unless it names the attempt, a payment's 500 could be a proxy's.
            self.answer(b"failed", 500, **{"larkwire-result": self.headers["larkwire-attempt"] or "none"})
        elif action == "send-on":
            self.answer(b"", 303, location=body.decode())
        elif action == "login":
            self.answer(b"", 302, location=f"/account/{name}", **{"set-cookie": "session=1; Path=/"})
        elif action == "see-other":
            self.answer(b"", 303, location=f"/count/{name}")
        else:
            assert action.endswith("crash")

    def strike_edge(self) -> None:
        """Kills or pauses, once, the edge that the query names."""
        order = re.search(r"(kill|pause)=([0-9.:]+)", self.path)
        if not order or not (edge := self.edges.pop(order[2], None)):
            return
        self.counts[order[2]] += 1
        if order[1] == "kill":
            edge.kill()
            edge.wait()
        else:
            edge.send_signal(signal.SIGSTOP)
            threading.Timer(3, edge.send_signal, [signal.SIGCONT]).start()

    def record(self, name: str, kind: str, body: bytes) -> None:
        key = self.headers["idempotency-key"] or "none"
        self.records[name].append(f"{kind} {key} {self.path} {body.decode()}")

    def do_PUT(self) -> None:
        self.do_POST()

    def do_QUERY(self) -> None:
        self.do_POST()

    def do_DELETE(self) -> None:
        self.do_POST()

    def wait_for_release(self, name: str) -> None:
        while not self.counts[f"{name} is released"]:
            time.sleep(0.02)

    def take_upload(self, status: int) -> None:
        """Answers with its size."""
        if size := int(self.headers["content-length"] or 0):
            return self.answer(str(len(self.rfile.read(size))).encode(), status)
        while part := int(self.rfile.readline(), 16):
            size += len(self.rfile.read(part + 2)) - 2
        self.rfile.readline()
        return self.answer(str(size).encode(), status)

    def echo(self, action: str, name: str) -> None:
        """Sends each chunk back as it comes. It counts their bytes, or -1 if the request is cut short."""
        if action == "echo-unanswered":
            return self.wait_for_release(name)
        if action == "echo-nothing":
            return self.accept_stream(name)
        head = "HTTP/1.1 200 OK\r\ntransfer-encoding: chunked\r\ntrailer: grpc-status\r\nconnection: close\r\n\r\n"
        self.wfile.write(head.encode())
        if action == "echo-crash":
            for _ in range(3):
                self.wfile.write(b"3\r\nack\r\n")
                time.sleep(0.2)
            return None
        if action == "echo-later":
            self.wait_for_release(name)
        try:
            size = 0
            while part := int(self.rfile.readline(), 16):
                self.wfile.write(b"%x\r\n%b" % (part, self.rfile.read(part + 2)))
                size += part
            self.rfile.readline()
        except (ConnectionError, ValueError):
            self.counts[name] = -1
            return None
        self.counts[name] = size
        self.wfile.write(b"0\r\ngrpc-status: 0\r\n\r\n")
        return None

    def accept_stream(self, name: str) -> None:
        """Ends its response at once, and then counts as `echo` does."""
        self.wfile.write(b"HTTP/1.1 202 Accepted\r\ncontent-length: 0\r\n\r\n")
        size = 0
        try:
            while part := int(self.rfile.readline(), 16):
                size += len(self.rfile.read(part + 2)) - 2
        except (ConnectionError, ValueError):
            size = -1
        self.counts[name] = size

    def answer_early(self, action: str, name: str) -> None:
        """Reads the upload a second after its answer has begun, and counts its bytes."""
        answers: dict[str, Callable[[], None]] = {
            "early": lambda: self.answer(b"accepted", 202),
            "early-unsized": lambda: self.answer_in_chunks(202),
            "early-long": lambda: self.answer(bytes(20_000_000), 202),
            "early-events": lambda: self.stream_events(f"{name}-ended", "text/event-stream", 202),
            "early-lines": lambda: self.stream_events(f"{name}-ended", "text/plain", 202),
            "early-stalled": lambda: self.answer_in_chunks(202),
        }
        answering = threading.Thread(target=answers[action])
        answering.start()
        if action == "early-long":
            answering.join()
        if action == "early-stalled":
            answering.join()
            self.counts[f"{name} answered is released"] = 1
            return self.wait_for_release(name)
        time.sleep(1)
        self.counts[name] = self.read_upload() or -1
        return answering.join()

    def read_upload(self) -> int:
        try:
            return len(self.rfile.read(int(self.headers["content-length"])))
        except ConnectionError:
            return 0

    def answer_in_chunks(self, status: int) -> None:
        head = f"HTTP/1.1 {status} OK\r\ntransfer-encoding: chunked\r\ntrailer: x-sum\r\nconnection: close\r\n\r\n"
        self.wfile.write(f"{head}4\r\ndata\r\n0\r\nx-sum: 7\r\n\r\n".encode())

    def serve_ranges(self) -> None:
        """Strikes its edge halfway through 20 MB."""
        content = bytes(range(250)) * 80_000
        if asked := re.fullmatch(r"bytes=(\d+)-", self.headers["range"] or ""):
            part = f"bytes {asked[1]}-{len(content) - 1}/{len(content)}"
            return self.answer(content[int(asked[1]) :], 206, etag='"1"', **{"content-range": part})
        self.answer(content[: len(content) // 2], etag='"1"', **{"content-length": str(len(content))})
        time.sleep(1)
        return self.strike_edge()

    def do_GET(self) -> None:
        _, action, name = self.path.partition("?")[0].split("/")[-3:]
        if action in ("count", "struck"):
            self.answer(str(self.counts[name]).encode())
        elif action.startswith("pay") or action in ("crash", "guarded", "moved"):
            self.do_POST()
        elif action == "offers":
            self.send_offers()
        elif action == "records":
            self.answer("\n".join(self.records[name]).encode())
        elif action == "answered":
            self.wait_for_release(f"{name} answered")
            self.answer(b"")
        elif action == "release":
            self.counts[f"{name} is released"] = 1
            self.answer(b"")
        elif action == "start-edge":
            self.answer(self.start_edge(name).encode())
        elif action == "start-link":
            self.answer(self.start_link().encode())
        elif action == "renew":
            self.renew()
            self.answer(b"")
        elif action == "ranged":
            self.serve_ranges()
        elif action == "busy":
            self.answer(b"busy", 503)
        elif action == "trailers":
            self.answer_in_chunks(200)
        elif action == "quiet":
            self.answer(b"first\n", **{"content-length": "100"})
            with suppress(ConnectionError):
                self.rfile.read()
        elif action == "account":
            self.answer(b"", 200 if self.headers["cookie"] == "session=1" else 401)
        elif action == "locked":
            is_known = self.headers["authorization"] == "Basic " + base64.b64encode(b"rider:secret").decode()
            self.answer(b"", 200 if is_known else 401, **{"www-authenticate": 'Basic realm="rides"'})
        elif action == "locked-anew" and self.headers["authorization"]:
            self.answer("; ".join(sorted(self.headers["cookie"].split("; "))).encode())
        elif action == "locked-anew":
            self.answer(b"", 401, **{"www-authenticate": 'Basic realm="rides"', "set-cookie": "session=new; Path=/"})
        elif action == "locked-out" and not self.headers["authorization"]:
            self.answer(b"", 401, **{"www-authenticate": 'Basic realm="rides"', "set-cookie": LOGOUT})
        elif action == "locked-out":
            self.answer(self.headers.get("cookie", "").encode())
        elif action == "log-out":
            self.answer(b"", 302, location="/header/cookie", **{"set-cookie": LOGOUT})
        elif action == "go-later":
            self.counts[name] += 1
            self.wait_for_release(name)
            self.answer(b"", 302, location=self.path.partition("?")[2].replace("_", "/"))
        elif action == "go":
            self.answer(b"", 302, location=self.path.partition("?")[2].replace("_", "/"))
        elif action == "zeros":
            size, _, cut = name.partition("-")
            self.answer(gzip.compress(bytes(int(size)))[: -int(cut or 0) or None], **{"content-encoding": "gzip"})
        elif action == "cached":
            self.counts[name] += 1
            self.answer(str(self.counts[name]).encode(), **{"cache-control": "max-age=600"})
        elif action == "renamed":
            location = f"https://{self.headers['host']}/header/authorization"
            self.answer(b"", 301, location=location, **{"cache-control": "max-age=600"})
        elif action == "path-cookie":
            self.answer(b"", 200, **{"set-cookie": f"session=narrow; Path=/{name}"})
        elif action == "domain-cookie":
            self.answer(b"", 200, **{"set-cookie": f"session=7; Domain={name}; Path=/"})
        elif action == "host-cookie":
            host = self.headers["host"]
            self.answer(b"", 200, **{"set-cookie": f"session={host}; Domain={host.partition(':')[0]}; Path=/"})
        elif action == "tagged":
            is_current = self.headers["if-none-match"] == '"1"'
            self.answer(b"" if is_current else b"first", 304 if is_current else 200, etag='"1"')
        elif action == "tagged-move":
            status = 304 if self.headers["if-none-match"] else 301
            self.answer(b"", status, etag='"1"', location=f"/open/pay/{name}", **{"cache-control": "no-cache"})
        elif action == "loop":
            self.answer(b"", 302, location=self.path)
        elif action == "header":
            self.answer(",".join(self.headers.get_all(name, [])).encode("latin-1"))
        elif action == "zipped":
            self.answer(gzip.compress(name.encode()), **{"content-encoding": "gzip"})
        elif action == "cut":
            self.answer(b"half", **{"content-length": "8"})
        elif action == "cut-later":
            # An HTTP/3 reset discards a head that has yet to leave.
            self.answer(b"half", **{"content-length": "8"})
            self.wait_for_release(name)
        elif action == "paused":
            self.answer(b"first\n", **{"content-length": "10"})
            self.wait_for_release(name)
            self.wfile.write(b"last")
        elif action == "suspend":
            self.suspend_reader(int(name))
        elif action == "quiet-unsized":
            self.wfile.write(b"HTTP/1.1 200 OK\r\ntransfer-encoding: chunked\r\n\r\n6\r\nfirst\n\r\n")
            with suppress(ConnectionError):
                self.rfile.read()
            self.counts[name] += 1
        elif action == "latin1":
            self.answer(b"", location="/caf\xe9")
        elif action == "hang":
            self.rfile.read()
        else:
            self.stream_events(name, {"events": "text/event-stream", "lines": "text/plain"}[action])

    def send_offers(self) -> None:
        """Sends the last offer again and three more, of nine in all, and breaks off within the next."""
        last = int(self.headers["last-event-id"] or 0)
        if self.headers["authorization"] != "fresh" or last == 9:
            return self.answer(b"", 204 if last == 9 else 401)
        offers = (f"id: {it}\nevent: offer\ndata: café\ndata: {it}\n\n" for it in range(max(last, 1), last + 5))
        return self.answer("".join(offers).encode()[:-1], **{"content-type": "text/event-stream"})

    def suspend_reader(self, process: int) -> None:
        """Stops the test's own process for 4 s, during which its response ends."""
        self.answer(b"first\n", **{"content-length": "10"})
        time.sleep(0.4)
        os.kill(process, signal.SIGSTOP)
        threading.Timer(4, os.kill, [process, signal.SIGCONT]).start()
        time.sleep(0.3)
        self.wfile.write(b"last")

    def stream_events(self, name: str, content_type: str, status: int = 200) -> None:
        """Goes on until the edge hangs up, and counts that."""
        self.send_response(status)
        self.send_header("content-type", content_type)
        self.send_header("cache-control", "no-cache")
        self.end_headers()
        try:
            for _ in range(3000):
                self.wfile.write(b"data: tick\n\n")
                time.sleep(0.02)
        except (ConnectionError, ssl.SSLEOFError):
            self.counts[name] += 1

    def answer(self, body: bytes, status: int = 200, **headers: str) -> None:
        self.send_response(status)
        for name, value in {"content-length": str(len(body)), **headers}.items():
            self.send_header(name, value)
        self.end_headers()
        if body:
            self.wfile.write(body)

    def log_message(self, format: str, *args: object) -> None:
        pass


class Server(ThreadingHTTPServer):
    request_queue_size = 128

    def handle_error(self, request: Any, client_address: Any) -> None:
        """Tests cancel requests and kill edges."""
        if not isinstance(sys.exc_info()[1], ConnectionError):
            super().handle_error(request, client_address)


@contextmanager
def serving(*command: str) -> Iterator[tuple[str, subprocess.Popen[str]]]:
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True, env={"RUST_LOG": "error"}) as server:
        try:
            assert server.stdout
            yield server.stdout.readline().split()[2], server
        finally:
            server.kill()


def pin(key: Path) -> str:
    public = subprocess.check_output(["openssl", "pkey", "-in", key, "-pubout", "-outform", "der"])
    return "sha256/" + base64.b64encode(hashlib.sha256(public).digest()).decode()


def openssl(folder: Path, command: str) -> None:
    subprocess.run(["openssl", *command.split()], cwd=folder, check=True, capture_output=True)


def make_certificates(folder: Path) -> None:
    (folder / "index").touch()
    (folder / "ca.cnf").write_text(
        "[ca]\ndefault_ca=it\n[it]\ndatabase=index\ndefault_md=default\ndefault_crl_days=2\n"
    )
    authority = "ca -config ca.cnf -cert ca.pem -keyfile ca.key"
    openssl(folder, f"{NEW} -keyout ca.key -out ca.pem -subj /CN=authority")
    openssl(folder, NEW_LEAF)
    names = "-subj /CN=stranger -addext subjectAltName=DNS:api.test,DNS:other.test"
    openssl(folder, f"{NEW} -keyout stranger-key.pem -out stranger-cert.pem {names}")
    openssl(folder, f"{authority} -revoke cert.pem")
    openssl(folder, f"{authority} -gencrl -out crl.pem")


def renew(folder: Path, edge: subprocess.Popen[str]) -> None:
    openssl(folder, NEW_LEAF)
    edge.send_signal(signal.SIGHUP)


def no_ledger(folder: Path, prefix: str = "") -> int:
    """Serves the backend over TLS with no edge, and returns its port."""
    tls = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    tls.load_cert_chain(folder / f"{prefix}cert.pem", folder / f"{prefix}key.pem")
    server = ThreadingHTTPServer(("127.0.0.1", 0), Backend)
    server.socket = tls.wrap_socket(server.socket, server_side=True, do_handshake_on_connect=False)
    threading.Thread(target=server.serve_forever, daemon=True).start()
    return server.server_port


def main(larkwire: str, folder_name: str, *command: str) -> int:
    folder = Path(folder_name)
    make_certificates(folder)
    backend = Server(("127.0.0.1", 0), Backend)
    threading.Thread(target=backend.serve_forever, daemon=True).start()
    with serving(larkwire, "backend", "--listen", "127.0.0.1:0", "--threads", "1") as (fast, _):
        (folder / "edge.toml").write_text(CONFIG.format(test_port=backend.server_port, fast=fast))
        edge_command = (larkwire, "edge", "--config", str(folder / "edge.toml"))
        with serving(*edge_command) as (edge, process), ExitStack() as siblings:

            def start_edge(kind: str) -> str:
                config = folder / "edge.toml"
                if kind == "forgetful":
                    (folder / "forgetful.toml").write_text(config.read_text() + 'http3.idle_timeout = "5s"\n')
                    config = folder / "forgetful.toml"
                address, sibling = siblings.enter_context(serving(larkwire, "edge", "--config", str(config)))
                Backend.edges[address] = sibling
                return address

            Backend.start_edge = staticmethod(start_edge)
            link_command = (larkwire, "link", "--listen", "127.0.0.1:0", "--to", edge, "--link", "clean")
            Backend.start_link = staticmethod(lambda: siblings.enter_context(serving(*link_command))[0])
            Backend.renew = staticmethod(lambda: renew(folder, process))
            files = {"ROOT_PEM": (folder / "ca.pem").read_text(), "CRL_PEM": (folder / "crl.pem").read_text()}
            environment = {**os.environ, **files, "EDGE": edge, "PIN": pin(folder / "key.pem")}
            environment["NO_LEDGER"] = f"127.0.0.1:{no_ledger(folder)}"
            environment["STRANGER"] = f"127.0.0.1:{no_ledger(folder, 'stranger-')}"
            return subprocess.run(command, env=environment, timeout=600, check=False).returncode


if __name__ == "__main__":
    sys.exit(main(*sys.argv[1:]))
