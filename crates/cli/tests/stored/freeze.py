#!/usr/bin/env python3
"""Freezes what a release stores, as the fixtures that `tests/it/stored.rs` opens. It needs root and PostgreSQL.

    freeze.py PROGRAM      # writes the folder that is named after the program's version

The release's own edge, client and commands make a payment of each kind, on a shared host and on a per-user one, and
leave a claim at each stage of settling on a third.
"""

import base64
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
from collections.abc import Iterator
from contextlib import chdir, contextmanager
from http.client import HTTPSConnection
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path

HERE = Path(__file__).resolve().parent
EDGE, ADMIN, BACKEND, POSTGRES = 24433, 24434, 24435, 24436
SHARED, PER_USER, SETTLING = "shared.test", "users.test", "settling.test"
KINDS = ["paid", "own_key", "third_party", "declined", "large", "refused", "doubt", "freed", "resolved"]
# The backend answers at once, or only when it is asked, or only after the upgrade. Or it never inserts its row.
SETTLING_KINDS = ["named", "settled", "unsettled", "void"]
PURGES = f"# A comment\n41 /tiles/v3/14%204823 {SHARED}\n42 /fonts\n"
SETTINGS = f"""
listen = "127.0.0.1:{EDGE}"
admin = "127.0.0.1:{ADMIN}"
cert = "cert.pem"
key = "key.pem"
workers = 1
directory = "edges.txt"
purge_list = "purges.txt"
pool.main.backends = ["http://127.0.0.1:{BACKEND}"]
[[route]]
host = "{SHARED}"
refused_statuses = [401]
[[route]]
host = "{PER_USER}"
refused_statuses = [401]
user = {{ jwks = "keys.json", claim = "sub", any_audience = true }}
[[route]]
host = "{SETTLING}"
settle_path = "/settle"
[[route]]
host = "{SETTLING}"
path = "/pay/unnamed"
settle_path = "/settle"
"""


def run(*words: object, user: str | None = None) -> str:
    return subprocess.check_output([str(word) for word in words], text=True, user=user)


class Backend(BaseHTTPRequestHandler):
    """Answers /pay/KIND as that kind of payment needs, and keeps its key and its handle."""

    protocol_version = "HTTP/1.1"
    seen: dict[str, str | None] = {}  # noqa: RUF012
    settled: set[str] = set()  # noqa: RUF012

    def log_message(self, *_: object) -> None:
        pass

    def answer(self, status: int = 200, body: bytes = b"", attempt: str | None = None) -> None:
        mark = f"larkwire-result: {attempt}\r\n" if attempt else ""
        self.wfile.write(f"HTTP/1.1 {status} X\r\n{mark}content-length: {len(body)}\r\n\r\n".encode() + body)

    do_GET = do_OPTIONS = answer

    def do_POST(self) -> None:
        self.rfile.read(int(self.headers["content-length"]))
        if attempt := self.headers["larkwire-settle"]:
            if attempt in self.settled:
                return self.answer(201, b"first receipt of settled", attempt)
            return self.answer(503)
        handle = Path("handle")
        self.seen["payment"] = self.headers["larkwire-payment"]
        self.seen["attempt"] = attempt = self.headers["larkwire-attempt"]
        self.seen["key"] = self.headers["idempotency-key"]
        self.seen["handle"] = handle.read_text().strip() if handle.exists() else None
        match kind := self.path.removeprefix("/pay/"):
            case "doubt" | "freed" | "resolved" | "unsettled" | "void":
                self.close_connection = True
            case "settled":
                self.settled.add(attempt)
                self.close_connection = True
            case "named":
                self.answer(201, b"first receipt of named", attempt)
            case "large":
                self.answer(201, b"x" * 100_000)
            case _:
                self.answer({"declined": 402, "refused": 401}.get(kind, 201), f"first receipt of {kind}".encode())


def encoded(data: bytes) -> str:
    return base64.urlsafe_b64encode(data).decode().rstrip("=")


def issue_tokens(users: list[str]) -> dict[str, str]:
    """Writes keys.json. The tokens last until the year 2200, and the key that signs them is thrown away."""
    run("openssl", "genrsa", "-out", "issuer.pem", 2048)
    modulus = bytes.fromhex(run("openssl", "rsa", "-in", "issuer.pem", "-noout", "-modulus").split("=")[1])
    key = {"kty": "RSA", "kid": "1", "alg": "RS256", "n": encoded(modulus), "e": "AQAB"}
    Path("keys.json").write_text(json.dumps({"keys": [key]}) + "\n")
    tokens = {}
    for user in users:
        parts = [{"alg": "RS256", "kid": "1"}, {"sub": user, "exp": 7_258_118_400}]
        signed = ".".join(encoded(json.dumps(part).encode()) for part in parts)
        signature = subprocess.check_output(
            ["openssl", "dgst", "-sha256", "-sign", "issuer.pem"], input=signed.encode()
        )
        tokens[user] = f"{signed}.{encoded(signature)}"
    return tokens


def issue_certificate() -> None:
    new = ["openssl", "req", "-x509", "-newkey", "ec", "-pkeyopt", "ec_paramgen_curve:prime256v1", "-nodes"]
    run(*new, "-keyout", "ca.key", "-out", "ca.pem", "-subj", "/CN=ca")
    names = f"subjectAltName=DNS:localhost,DNS:{SHARED},DNS:{PER_USER},DNS:{SETTLING},IP:127.0.0.1"
    signer = ["-CA", "ca.pem", "-CAkey", "ca.key", "-addext", "basicConstraints=CA:FALSE", "-addext", names]
    run(*new, "-keyout", "key.pem", "-out", "cert.pem", "-subj", "/CN=localhost", *signer)


@contextmanager
def postgresql(databases: list[str]) -> Iterator[list[str]]:
    programs = max(Path("/usr/lib/postgresql").glob("*/bin"))
    run(programs / "initdb", "--no-sync", "--auth=trust", "data", user="postgres")
    flags = f"-h 127.0.0.1 -p {POSTGRES} -k ''"
    run(programs / "pg_ctl", "start", "-D", "data", "-l", "log", "-o", flags, user="postgres")
    try:
        server = f"postgres://postgres@127.0.0.1:{POSTGRES}"
        for name in databases:
            run("psql", server, "-c", f"CREATE DATABASE {name}")
        yield [f"{server}/{name}" for name in databases]
    finally:
        run(programs / "pg_ctl", "stop", "-D", "data", user="postgres")


class Release:
    """A release's program, and the one ledger that it is making."""

    def __init__(self, program: Path, stores: list[str], token: str) -> None:
        self.program = program
        self.stores = [f"--ledger={store}" for store in stores]
        self.token = token

    def ledger(self, *words: str) -> str:
        return run(self.program, "ledger", *words, *self.stores)

    def init(self) -> None:
        self.ledger("init", f"--per-user={PER_USER}=sub")

    @contextmanager
    def edge(self) -> Iterator[None]:
        Path("edge.toml").write_text(SETTINGS)
        Path("purges.txt").write_text(PURGES)
        Path("edges.txt").write_text(f"127.0.0.1:{EDGE} paris eu-a eu\n127.0.0.2:{EDGE} lyon eu-b eu\n")
        edge = subprocess.Popen([self.program, "edge", "--config", "edge.toml", *self.stores])
        try:
            while True:
                time.sleep(2)
                with socket.socket() as probe:
                    if edge.poll() is not None or probe.connect_ex(("127.0.0.1", EDGE)) == 0:
                        break
            yield
        finally:
            edge.terminate()
            edge.wait()

    def request(self, url: str, *words: str) -> None:
        command = [str(self.program), "request", url, f"--edge=127.0.0.1:{EDGE}", "--server-name=localhost"]
        subprocess.run([*command, "--ca=ca.pem", "--timeout=3", *words], stdout=subprocess.DEVNULL, check=False)

    def pay(self, host: str, kind: str) -> dict[str, str | None]:
        Backend.seen.clear()
        Path("handle").unlink(missing_ok=True)
        login = f"Bearer {self.token}"
        own_key = f"order-number-of-{kind}"
        if kind == "third_party":
            connection = HTTPSConnection("127.0.0.1", EDGE, context=ssl.create_default_context(cafile="ca.pem"))
            connection.request(
                "POST", f"/pay/{kind}", "10", {"host": host, "authorization": login, "idempotency-key": own_key}
            )
            connection.getresponse().read()
        else:
            key = ["-H", f"idempotency-key: {own_key}"] if kind == "own_key" else []
            self.request(f"https://{host}/pay/{kind}", "-d10", "-H", f"authorization: {login}", "--handle=handle", *key)
        if not Backend.seen:
            sys.exit(f"the payment {kind} at {host} did not reach the backend")
        if kind in ("freed", "resolved"):
            self.resolve(str(Backend.seen["key"]), has_run=kind == "resolved")
        return {"host": host, "kind": kind, **Backend.seen}

    def resolve(self, key: str, has_run: bool) -> None:
        Path("receipt").write_text("first receipt of resolved")
        [doubt] = [it for it in map(json.loads, self.ledger("list", "--json").splitlines()) if it["key"] == key]
        outcome = ["--ran", "--status=201", "--body=receipt"] if has_run else ["--did-not-run"]
        self.ledger("resolve", key, f"--claim={doubt['claim']}", *outcome)

    def import_key(self) -> dict[str, str | None]:
        key = "order-number-of-imported"
        Path("paid.txt").write_text(f"{key}\n")
        self.ledger("import", "paid.txt", f"--host={SHARED}")
        return {"host": SHARED, "kind": "imported", "key": key, "handle": None}

    def save_state(self) -> str:
        Path("state").unlink(missing_ok=True)
        self.request(f"https://{SHARED}/", "--state=state")
        return Path("state").read_text().strip()


def fill(release: Release, folder: Path, store: str) -> None:
    release.init()
    with release.edge():
        payments = [release.pay(host, kind) for host in (SHARED, PER_USER) for kind in KINDS]
        payments += [release.pay(SETTLING, kind) for kind in SETTLING_KINDS]
        # Its success names no attempt, which bars the voids of its route.
        payments += [release.pay(SETTLING, "unnamed"), release.import_key()]
        (folder / "saved-state.json").write_text(release.save_state() + "\n")
    (folder / f"{store}.jsonl").write_text("".join(json.dumps(payment) + "\n" for payment in payments))


def freeze(program: Path, shards: int = 2) -> None:
    """It works in the current folder."""
    folder = HERE / run(program, "--version").split()[-1]
    folder.mkdir()
    issue_certificate()
    tokens = issue_tokens(["payer", "other"])
    (folder / "tokens.json").write_text(json.dumps(tokens, indent=2) + "\n")
    shutil.copy("keys.json", folder)
    threading.Thread(target=ThreadingHTTPServer(("127.0.0.1", BACKEND), Backend).serve_forever, daemon=True).start()

    fill(Release(program, ["ledger.db"], tokens["payer"]), folder, "sqlite")
    # The fixture says nothing about the machine that made it.
    run("sqlite3", "ledger.db", "UPDATE last_home SET machine = '', boot = ''; VACUUM; PRAGMA wal_checkpoint(TRUNCATE)")
    shutil.copyfile("ledger.db", folder / "sqlite.db")
    shutil.copy("purges.txt", folder)
    # Its witness names a folder of this machine.
    shutil.rmtree("witness")

    with postgresql([f"shard{shard}" for shard in range(shards)]) as urls:
        fill(Release(program, urls, tokens["payer"]), folder, "postgresql")
        for shard, url in enumerate(urls):
            run("pg_dump", "--no-owner", f"--file={folder}/postgresql-{shard}.sql", url)
    shutil.copytree("witness", folder / "witnesses")


def main() -> None:
    if len(sys.argv) != 2:
        sys.exit(__doc__)
    program = Path(sys.argv[1]).resolve()
    with tempfile.TemporaryDirectory() as work, chdir(work):
        Path(work).chmod(0o1777)
        os.environ["LARKWIRE_WITNESS"] = f"{work}/witness"
        freeze(program)


if __name__ == "__main__":
    main()
