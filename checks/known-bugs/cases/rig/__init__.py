"""What every case needs: a folder with certificates, processes, a scripted backend, edges and clients.

The other modules add relays, radios, PostgreSQL, Patroni, and apps on the JVM and in Swift.
"""

import json
import os
import shutil
import socket
import ssl
import subprocess
import sys
import tempfile
import threading
import time
import traceback
import uuid
from pathlib import Path
from types import SimpleNamespace

CONTROL = "--control" in sys.argv
LARKWIRE = os.environ.get("LARKWIRE", "")
CHECKOUT = Path(__file__).resolve().parents[4]
FOLDER = Path(tempfile.mkdtemp(prefix="larkwire-"))
CA = FOLDER / "ca.pem"
HOSTS = ["localhost", "api.test", "shared.test", "users.test"]
_processes = []


def main(shows):
    """`shows()` says whether the bug showed. run.py ends whatever a case has left running."""
    try:
        need(os.access(LARKWIRE, os.X_OK), "set $LARKWIRE to the program")
        FOLDER.chmod(0o1777)
        os.chdir(FOLDER)
        openssl("-keyout ca.key -out ca.pem -subj /CN=test-ca")
        certify(HOSTS)
        code = int(bool(shows()))
        print("BUG SHOWS" if code else "the bug does not show")
    except BaseException:  # noqa: BLE001
        traceback.print_exc()
        code = 2
    for process in _processes:
        process.kill()
    sys.stdout.flush()
    os._exit(code)


def need(holds, what):
    if not holds:
        raise RuntimeError(f"could not run: {what}")
    return holds


def until(test, seconds, pause=0.02):
    """The test's first true result, or its last."""
    deadline = time.monotonic() + seconds
    while not (result := test()) and time.monotonic() < deadline:
        time.sleep(pause)
    return result


def wait_until(holds, what, seconds=60):
    need(until(holds, seconds), what)


def in_background(work, *arguments):
    threading.Thread(target=work, args=arguments, daemon=True).start()


def run(*words, **options):
    """Runs a program that has to succeed, and gives its output."""
    done = subprocess.run([str(word) for word in words], capture_output=True, check=False, **options)
    need(done.returncode == 0, f"{words[:3]}: {done.stderr[-400:]}")
    return done.stdout


def start(*words, **options):
    _processes.append(subprocess.Popen([str(word) for word in words], **options))
    return _processes[-1]


def openssl(words, kind="ec -pkeyopt ec_paramgen_curve:prime256v1"):
    run(*f"openssl req -x509 -newkey {kind} -nodes -days 2 {words}".split())


def certify(hosts, addresses=("127.0.0.1",), issuer="ca"):
    """Writes cert.pem and key.pem, which edges use."""
    names = ",".join([*(f"DNS:{host}" for host in hosts), *(f"IP:{address}" for address in addresses)])
    openssl(
        f"-keyout key.pem -out cert.pem -subj /CN=localhost -CA {issuer}.pem -CAkey {issuer}.key"
        f" -addext basicConstraints=CA:FALSE -addext subjectAltName={names}"
    )


def port(_numbers=iter(range(25000, 26000))):  # noqa: B008
    """A case has a network of its own, so every port is free."""
    return next(_numbers)


def await_port(number, process, host="127.0.0.1"):
    def listens():
        need(process.poll() is None, f"{process.args} has ended")
        with socket.socket() as probe:
            return probe.connect_ex((host, number)) == 0

    wait_until(listens, f"{process.args} does not listen", 30)


def key():
    return str(uuid.uuid4())


def reply(status=200, body=b"ok", *fields):
    lines = [f"HTTP/1.1 {status} X", *fields, f"content-length: {len(body)}", "", ""]
    return "\r\n".join(lines).encode("latin1") + body


class Backend:
    """HTTP/1.1. `answer(request)` gives the bytes to send, or None to close. It may also write to `request.peer`.

    `seen` has each request that arrived whole, but for the edge's probes.
    """

    def __init__(self, answer=lambda request: reply(), tls=False):
        self.answer, self.seen, self.tls, self.port = answer, [], None, port()
        if tls:
            self.tls = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
            self.tls.load_cert_chain("cert.pem", "key.pem")
        self.url = f"http://127.0.0.1:{self.port}"
        in_background(self.accept, socket.create_server(("127.0.0.1", self.port), backlog=1024))

    def accept(self, listener):
        while True:
            in_background(self.serve, listener.accept()[0])

    def serve(self, peer):
        try:
            peer.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            peer = self.tls.wrap_socket(peer, server_side=True) if self.tls else peer
            with peer, peer.makefile("rb") as stream:
                while line := stream.readline():
                    method, target, _ = line.decode("latin1").split(" ")
                    headers = {}
                    while (line := stream.readline().decode("latin1")) not in ("\r\n", ""):
                        name, value = line.split(":", 1)
                        headers[name.lower()] = value.strip()
                    if (method, target) == ("OPTIONS", "/"):
                        peer.sendall(reply())
                        continue
                    body = self.read_body(stream, headers)
                    request = SimpleNamespace(method=method, target=target, headers=headers, body=body, peer=peer)
                    self.seen.append(request)
                    if (answer := self.answer(request)) is None:
                        return
                    peer.sendall(answer)
        except (OSError, ValueError):
            pass

    @staticmethod
    def read_body(stream, headers):
        if "transfer-encoding" in headers:
            body = bytearray()
            while size := int(stream.readline(), 16):
                body += stream.read(size + 2)[:-2]
            stream.readline()
            return bytes(body)
        length = int(headers.get("content-length", 0))
        if len(body := stream.read(length)) < length:
            raise ValueError("the body was cut")
        return body


def till():
    """A backend that charges for every request."""
    return Backend(lambda _: reply(201, f"receipt {key()}".encode()))


def fast_backend():
    """`larkwire backend`, which answers /bytes/N."""
    number = port()
    await_port(number, start(LARKWIRE, "backend", "--listen", f"127.0.0.1:{number}", "--threads", 1))
    return f"http://127.0.0.1:{number}"


class Edge:
    """`backend` is one, or its URL. `routes` is the TOML after the pool. By default edges share one SQLite ledger."""

    def __init__(self, backend, routes="[[route]]", top="", ledger="ledger.db", host="127.0.0.1"):
        self.host, self.port, self.ledger = host, port(), ledger
        self.address = f"{host}:{self.port}"
        self.url = f"https://{self.address}"
        self.config, self.log = FOLDER / f"edge-{self.port}.toml", FOLDER / f"edge-{self.port}.log"
        self.config.write_text(
            f'listen = "{self.address}"\nadmin = "127.0.0.1:{port()}"\ncert = "cert.pem"\nkey = "key.pem"\n'
            f'ledger = "{ledger}"\nworkers = 1\n{top}\n'
            f'[pool.main]\nbackends = ["{getattr(backend, "url", backend)}"]\n{routes}\n'
        )
        with self.log.open("a") as log:
            self.process = start(LARKWIRE, "edge", "--config", self.config, stdout=subprocess.PIPE, stderr=log)
        need(self.process.stdout.readline(), f"the edge did not start: {self.log.read_text()[-400:]}")
        time.sleep(0.2)

    def stop(self):
        self.process.terminate()
        self.process.wait(40)

    def kill(self):
        self.process.kill()
        self.process.wait()

    def doubts(self):
        return ledger("list", "--json", store=self.ledger).splitlines()

    def pay(self, name=None, *flags, login="Bearer ann", host="localhost", path="/pay", body="cents=1250"):
        """As a third party's client, with `name` for its key."""
        headers = ["-H", f"idempotency-key: {name or key()}", "-H", f"authorization: {login}", "-H", f"host: {host}"]
        return curl(self.url + path, *headers, "--data-binary", body, *flags)


def ledger(*words, store="ledger.db"):
    return run(LARKWIRE, "ledger", *words, "--ledger", store).decode()


def stored_by(release):
    """Puts a release's frozen ledger and keys.json in place, and gives the logins of its payer and of another user."""
    folder = CHECKOUT / "crates/cli/tests/stored" / release
    shutil.copyfile(folder / "sqlite.db", "ledger.db")
    shutil.copyfile(folder / "keys.json", "keys.json")
    tokens = json.loads((folder / "tokens.json").read_text())
    return f"Bearer {tokens['payer']}", f"Bearer {tokens['other']}"


def command(*words, timeout=120, **options):
    """Runs a client, and reads what it has printed as a response if that begins with a head."""
    done = subprocess.run([str(word) for word in words], check=False, capture_output=True, timeout=timeout, **options)
    body, status, headers = done.stdout, None, {}
    while body.startswith(b"HTTP/"):
        head, _, body = body.partition(b"\r\n\r\n")
        first, *lines = head.decode("latin1").split("\r\n")
        status, headers = int(first.split()[1]), {n.lower(): v for n, _, v in (line.partition(": ") for line in lines)}
    verdict, error = headers.get("larkwire-verdict"), done.stderr.decode().strip()
    text = f"exit {done.returncode}, status {status}, verdict {verdict}, body {body[:70]!r} {error[:170]}".strip()
    return SimpleNamespace(code=done.returncode, status=status, verdict=verdict, body=body, error=error, text=text)


def curl(url, *flags):
    return command("curl", "-sSi", "--cacert", CA, url, *flags)


def request(url, *flags):
    """One call of Larkwire's client."""
    return command(LARKWIRE, "request", "--ca", CA, url, *flags)


def binding():
    """The Python binding."""
    sys.path.insert(0, os.environ["BINDINGS"] + "/python")
    import larkwire

    return larkwire
