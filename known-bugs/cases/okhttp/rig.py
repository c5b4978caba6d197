"""rig.py APP.java [--control]: a backend, real edges, and one OkHttp app. Needs $LARKWIRE and $BINDINGS (known-bugs/build.sh bindings)."""

import base64
import json
import os
import random
import signal
import socket
import subprocess
import sys
import tempfile
import threading
import time
import traceback
from collections import defaultdict
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path
from urllib.parse import parse_qsl, urlsplit

HERE = Path(__file__).resolve().parent
CONFIG = """
listen = "127.0.0.1:{edge}"
admin = "127.0.0.1:0"
cert = "cert{n}.pem"
key = "key{n}.pem"
ledger = "ledger.db"
workers = 1
pool.app.backends = ["http://127.0.0.1:{backend}"]
route = [{{ path = "/", pool = "app", require_key = true }}, {{ path = "/open", pool = "app" }},
    {{ path = "/users", pool = "app", require_key = true, user = {{ jwks = "keys.json" }} }},
    {{ path = "/old", pool = "app", require_key = true, refused_statuses = [307] }}]
"""
NEW = "openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -days 30"


def free_port(taken=None):
    if taken is None:
        taken = set()
    for port in random.sample(range(22000, 23000), 1000):
        try:
            with socket.socket() as tcp, socket.socket(type=socket.SOCK_DGRAM) as udp:
                tcp.bind(("127.0.0.1", port)), udp.bind(("127.0.0.1", port))
        except OSError:
            continue
        if port not in taken:
            taken.add(port)
            return port


def sh(command, cwd):
    subprocess.run(
        command.split() if isinstance(command, str) else command,
        cwd=cwd,
        check=True,
        stdout=subprocess.DEVNULL,
        stderr=subprocess.DEVNULL if isinstance(command, str) else None,
    )


def leaf(work):
    sh(
        f"{NEW} -subj /CN=localhost -CA ca.pem -CAkey ca.key -addext subjectAltName=DNS:localhost,IP:127.0.0.1"
        " -addext basicConstraints=CA:FALSE -keyout key.pem -out cert.pem",
        work,
    )


def tokens(work):
    """Writes the keys of the route /users, and returns a valid token and an expired one."""

    def encoded(data):
        return (
            base64.urlsafe_b64encode(data if isinstance(data, bytes) else json.dumps(data).encode())
            .decode()
            .rstrip("=")
        )

    def token(life):
        text = encoded({"alg": "RS256", "kid": "1"}) + "." + encoded({"sub": "ann", "exp": int(time.time()) + life})
        signature = subprocess.check_output(
            ["openssl", "dgst", "-sha256", "-sign", work / "jwt.pem"], input=text.encode()
        )
        return f"{text}.{encoded(signature)}"

    sh("openssl genrsa -out jwt.pem 2048", work)
    modulus = (
        subprocess.check_output(["openssl", "rsa", "-in", work / "jwt.pem", "-noout", "-modulus"], text=True)
        .strip()
        .split("=")[1]
    )
    key = {"kty": "RSA", "kid": "1", "alg": "RS256", "n": encoded(bytes.fromhex(modulus)), "e": "AQAB"}
    (work / "keys.json").write_text(json.dumps({"keys": [key]}))
    return {"VALID_TOKEN": token(3600), "EXPIRED_TOKEN": token(-3600)}


class Edge:
    def __init__(self, work, n, backend, extra=""):
        self.work, self.n, self.port, self.process = work, n, free_port(), None
        if os.environ.get("SECRET_FILE"):
            (work / "secret").write_bytes(b"0123456789abcdef" * 3)
            extra += 'secret_file = "secret"\n'
        (work / f"edge{n}.toml").write_text(extra + CONFIG.format(edge=self.port, n=n, backend=backend))
        self.copy()

    def copy(self):
        for name in ("cert", "key"):
            (self.work / f"{name}{self.n}.pem").write_bytes((self.work / f"{name}.pem").read_bytes())

    def start(self):
        self.process = subprocess.Popen(
            [os.environ["LARKWIRE"], "edge", "--config", f"edge{self.n}.toml"],
            cwd=self.work,
            stdout=subprocess.PIPE,
            stderr=None if os.environ.get("VERBOSE") else subprocess.DEVNULL,
        )
        if not self.process.stdout.readline():
            raise OSError("the edge did not start")

    def kill(self):
        if self.process:
            self.process.kill(), self.process.wait()

    def drain(self):
        self.process.terminate(), self.process.wait()

    def newcert(self):
        leaf(self.work)

    def renew(self):
        self.copy(), self.process.send_signal(signal.SIGHUP), time.sleep(0.5)


class Backend(BaseHTTPRequestHandler):
    """Paths end in /ACTION/NAME. GET /log/NAME gives what ran under NAME."""

    protocol_version = "HTTP/1.1"
    ran, edges = defaultdict(list), []

    def parts(self):
        url = urlsplit(self.path)
        return *url.path.split("/")[-2:], url.query, dict(parse_qsl(url.query))

    def do_POST(self):
        action, name, raw, query = self.parts()
        size = int(self.headers["content-length"] or 0)
        if action == "early":  # begins its answer, reads the body a second later, and then ends the answer
            time.sleep(0.2)
            self.wfile.write(
                f"HTTP/1.1 {query['status']} X\r\nlocation: /open/hello/x\r\ntransfer-encoding: chunked\r\n\r\n".encode()
            )
            got = b""
            try:
                for _ in range(int(query.get("ticks", 5))):
                    self.wfile.write(b"1\r\n.\r\n"), time.sleep(0.2)
                got = self.rfile.read(size)
                self.wfile.write(b"0\r\n\r\n")
            except OSError:
                self.close_connection = True
            return self.ran[name].append(str(len(got)))
        if action == "accept":  # answers 202 at once, and reads the body a second later
            self.wfile.write(b"HTTP/1.1 202 X\r\ntransfer-encoding: chunked\r\n\r\n9\r\naccepted\n\r\n")
            got = 0
            try:
                time.sleep(0.5), self.wfile.write(b"8\r\nworking\n\r\n"), time.sleep(0.5)
                while got < size and (part := self.rfile.read(min(65536, size - got))):
                    got += len(part)
                self.wfile.write(b"0\r\n\r\n")
            except OSError:
                self.close_connection = True
            return self.ran[name].append(str(got))
        body = b""
        if self.headers["transfer-encoding"]:
            while part := int(self.rfile.readline(), 16):
                body += self.rfile.read(part + 2)[:-2]
            self.rfile.readline()
        elif len(body := self.rfile.read(size)) < size:
            self.close_connection = True
            return
        if not os.environ.get("QUIET"):
            print(
                f"      backend got {self.path} key={self.headers['idempotency-key']} auth={self.headers['authorization']} {body[:40]}",
                flush=True,
            )
        if action == "moved":  # never acts, and keeps the query, as FastAPI's and nginx's redirects do
            return self.answer(b"", 307, location=f"../pay/{name}?{raw}")
        if action == "moved-to":
            return self.answer(b"", 307, location=query["to"])
        if action == "token":
            return self.answer(b"new-token")
        if self.headers["authorization"] == "Bearer expired" or query.get("access_token") == "expired":
            return self.answer(b"token expired", 401)
        if query.get("card") == "personal" and not self.ran["tried " + name]:
            self.ran["tried " + name].append("")
            return self.answer(b"declined for now", 402)
        self.ran[name].append(raw or body.decode("latin-1")[:60])
        receipt = f"receipt {len(self.ran[name])}".encode()
        time.sleep(float(query.get("delay", 0)))
        if action == "see":
            return self.answer(b"", 303, location=query["to"])
        self.answer(receipt, int(query.get("status", 200)))

    do_PUT = do_DELETE = do_POST

    def do_GET(self):
        action, name, _raw, query = self.parts()
        if action == "count":
            self.answer(str(len(self.ran[name])).encode())
        elif action == "log":
            self.answer(";".join(self.ran[name]).encode())
        elif action == "edge":
            getattr(self.edges[int(query.get("n", 0))], name)()
            self.answer(b"done")
        else:
            self.answer(b"hello", int(query.get("status", 200)))

    def do_OPTIONS(self):
        self.answer(b"")

    def answer(self, body, status=200, **headers):
        self.send_response(status)
        for field in {"content-length": str(len(body)), **headers}.items():
            self.send_header(*field)
        self.end_headers()
        self.wfile.write(body)

    def log_message(self, *_):
        pass


class Server(ThreadingHTTPServer):
    request_queue_size = 1024

    def handle_error(self, *_):
        pass


def with_edges(count, body, extra=""):
    """Runs body(work, edges, backend port), and exits with what it returns."""
    edges = Backend.edges
    try:
        with tempfile.TemporaryDirectory() as name:
            work = Path(name)
            sh(f"{NEW} -subj /CN=authority -keyout ca.key -out ca.pem", work), leaf(work)
            os.environ.update(tokens(work))
            backend = Server(("127.0.0.1", free_port()), Backend)
            threading.Thread(target=backend.serve_forever, daemon=True).start()
            try:
                for n in range(count):
                    edges.append(Edge(work, n, backend.server_port, extra)), edges[-1].start()
                result = body(work, edges, backend.server_port)
            finally:
                for edge in edges:
                    edge.kill()
    except Exception:  # noqa: BLE001
        traceback.print_exc()
        result = 2
    print(["The bug does not show.", "THE BUG SHOWS.", "Could not run."][result], flush=True)
    os._exit(result)


def java(app, count=1):
    def body(work, edges, backend):
        built = Path(os.environ["BINDINGS"])
        path = ":".join(
            [str(work), *((built / f"{it}.classpath").read_text().strip() for it in ("larkwire", "okhttp"))]
        )
        sh(["javac", "-nowarn", "-XDsuppressNotes", "-cp", path, "-d", work, HERE / "Kit.java", HERE / app], work)
        env = {
            **os.environ,
            "EDGE_PORT": str(edges[0].port),
            "EDGE_PORTS": ",".join(str(it.port) for it in edges),
            "BACKEND_PORT": str(backend),
            "ROOT_PEM": (work / "ca.pem").read_text(),
        }
        if "OTHER_PORT" in (HERE / app).read_text():
            env["OTHER_PORT"] = str(free_port())
            other = Edge(work, 9, backend)  # only so that it is ended with the edges
            other.process = subprocess.Popen(
                ["node", HERE / "h2.js", env["OTHER_PORT"]], cwd=work, stdout=subprocess.PIPE
            )
            edges.append(other), other.process.stdout.readline()
        command = [
            "java",
            "-Xmx512m",
            f"-Djava.io.tmpdir={work}",
            f"-Djna.library.path={built}/kotlin",
            "-cp",
            path,
            Path(app).stem,
        ]
        return {41: 1, 40: 0}.get(
            subprocess.run([*command, *sys.argv[2:]], env=env, timeout=200, check=False).returncode, 2
        )

    with_edges(count, body)


if __name__ == "__main__":
    java(sys.argv[1], int(os.environ.get("EDGES", "1")))
