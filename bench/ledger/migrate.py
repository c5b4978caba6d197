#!/usr/bin/env python3
"""Times how long `larkwire ledger migrate` stops payments on a large ledger of format 1.

    bench/ledger/migrate.py OLD_PROGRAM NEW_PROGRAM --store postgres --shards 3 --rows 10000000

An edge of each release runs throughout, and a client keeps paying at both. The pause is from the old edge's last
confirmed payment to the new edge's first. Every confirmed key is then retried at the new edge, and must be replayed.
It needs root for PostgreSQL, and prints its figures as a line of JSON.
"""

import argparse
import http.client
import itertools
import json
import secrets
import shutil
import sqlite3
import ssl
import threading
import time
from contextlib import ExitStack, closing
from pathlib import Path

from programs import ON_DISK, address, end_cleanly_when_terminated, output, spawn, temporary_folder

# That of a short response.
RECORD_BYTES = 160
SETTINGS = """
listen = "127.0.0.1:0"
cert = "cert.pem"
key = "key.pem"
workers = 1
[pool.api]
backends = ["http://{backend}"]
[[route]]
pool = "api"
refused_statuses = [401]
"""


class Payer(threading.Thread):
    """Pays at one edge, one payment after another."""

    def __init__(self, edge: str, certificate: Path) -> None:
        super().__init__(daemon=True)
        self.edge = edge
        self.tls = ssl.create_default_context(cafile=certificate)
        self.confirmed: list[tuple[float, str]] = []
        self.is_done = False

    def connect(self) -> http.client.HTTPSConnection:
        return http.client.HTTPSConnection(self.edge, context=self.tls, timeout=60)

    def run(self) -> None:
        connection = self.connect()
        while not self.is_done:
            key = secrets.token_hex(16)
            if pay(connection, key).status == 200:
                self.confirmed.append((time.monotonic(), key))
            time.sleep(0.01)


def pay(connection: http.client.HTTPSConnection, key: str) -> http.client.HTTPResponse:
    connection.request("POST", "/pay", "x", {"idempotency-key": key, "authorization": "Bearer a"})
    response = connection.getresponse()
    response.read()
    return response


def start_postgres(stack: ExitStack, folder: Path, shards: int) -> list[str]:
    programs = max(Path("/usr/lib/postgresql").glob("*/bin"))
    user = ["setpriv", "--reuid=postgres", "--regid=postgres", "--clear-groups"]
    data = folder / "postgres"
    data.mkdir()
    shutil.chown(data, "postgres")
    host = f"127.{secrets.randbelow(200) + 20}.{secrets.randbelow(200) + 20}.1"
    output(*user, programs / "initdb", "--no-sync", "--auth=trust", data)
    control: list[str | Path] = [*user, programs / "pg_ctl", "-D", data]
    output(*control, "start", "-l", data / "log", "-o", f"-h {host} -p 15432 -k '' -c shared_buffers=1GB")
    stack.callback(output, *control, "stop", "-m", "immediate")
    server = f"postgres://postgres@{host}:15432"
    output("psql", f"{server}/postgres", *(f"-cCREATE DATABASE s{shard}" for shard in range(shards)))
    return [f"{server}/s{shard}" for shard in range(shards)]


def fill(store: str, rows: int) -> None:
    """Adds results at random addresses. Only their number and size matter."""
    if store.startswith("postgres://"):
        record = f"decode(repeat('01', {RECORD_BYTES}), 'hex')"
        source = f"(SELECT gen_random_uuid() AS id FROM generate_series(1, {rows})) AS ids, larkwire.ledger"
        output("psql", store, f"-cINSERT INTO larkwire.settled SELECT id, now, {record} FROM {source} ORDER BY id")
        return
    with closing(sqlite3.connect(store, isolation_level=None)) as db:
        db.execute("PRAGMA cache_size = -1000000")
        for done in range(0, rows, 500_000):
            db.execute(
                """WITH RECURSIVE counter (n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM counter WHERE n < ?)
                INSERT INTO settled SELECT NULL, randomblob(16), now, randomblob(?) FROM counter, ledger""",
                (min(500_000, rows - done), RECORD_BYTES),
            )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("old", type=Path, help="larkwire 0.3.0")
    parser.add_argument("new", type=Path)
    parser.add_argument("--store", choices=["sqlite", "postgres"], default="sqlite")
    parser.add_argument("--shards", type=int, default=1)
    parser.add_argument("--rows", type=int, default=10_000_000, help="over all shards")
    args = parser.parse_args()
    end_cleanly_when_terminated()
    with ExitStack() as stack:
        folder = temporary_folder(stack, ON_DISK)
        folder.chmod(0o755)
        stores = [str(folder / f"{shard}.db") for shard in range(args.shards)]
        if args.store == "postgres":
            stores = start_postgres(stack, folder, args.shards)
        listed = [f"--ledger={store}" for store in stores]
        certificate, key, settings = folder / "cert.pem", folder / "key.pem", folder / "edge.toml"
        request = "openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -subj /CN=localhost"
        output(*request.split(), "-addext", "subjectAltName=IP:127.0.0.1", "-keyout", key, "-out", certificate)
        backend = address(spawn(stack, args.new, "backend", "--listen", "127.0.0.1:0", "--threads", "1"))
        settings.write_text(SETTINGS.format(backend=backend))

        def start_edge(stack: ExitStack, program: Path, ledger: list[str]) -> Payer:
            edge = spawn(stack, program, "edge", "--config", settings, *ledger)
            return Payer(address(edge), certificate)

        # The first edge makes the ledger.
        with ExitStack() as first:
            creator = start_edge(first, args.old, listed)
            while pay(creator.connect(), secrets.token_hex(16)).status != 200:
                time.sleep(0.1)
        for store in stores:
            fill(store, args.rows // args.shards)

        old = start_edge(stack, args.old, listed)
        new = start_edge(stack, args.new, listed if args.store == "postgres" else listed[:1])
        old.start()
        new.start()
        time.sleep(3)
        began = time.monotonic()
        output(args.new, "ledger", *listed, "migrate")
        took = time.monotonic() - began
        while not new.confirmed:
            time.sleep(0.1)
        old.is_done = new.is_done = True
        old.join()
        new.join()

        connection = new.connect()
        replays = [pay(connection, key).getheader("larkwire-verdict") for _, key in old.confirmed]
        times = [at for at, _ in old.confirmed]
        figures = {
            "command_s": round(took, 2),
            "pause_s": round(new.confirmed[0][0] - times[-1], 2),
            "longest_wait_before_s": round(max(b - a for a, b in itertools.pairwise(times)), 2),
            "confirmed": len(replays),
            "replayed": replays.count("replayed"),
        }
        print(json.dumps({"store": args.store, "shards": args.shards, "rows": args.rows} | figures))
        if figures["replayed"] != figures["confirmed"]:
            raise SystemExit("a confirmed payment was not replayed")


if __name__ == "__main__":
    main()
