#!/usr/bin/env python3
"""Measures what each order of an upgrade's steps costs the payments of a fleet.

    cargo build --release -p larkwire-cli
    bench/ledger/upgrade.py --old "$(interop/build-released.sh target/released 976cd9b)" --migrate-after 4 --lists across

Edges of the earlier release are replaced one at a time, and the ledger is migrated after so many of them. Phones of
that release (0.2.0 or later) pay and send ride updates throughout. All runs on this machine.
"""

import argparse
import json
import secrets
import time
from contextlib import ExitStack
from pathlib import Path

from programs import ON_DISK, Process, address, end_cleanly_when_terminated, output, spawn, temporary_folder

ROOT = Path(__file__).resolve().parents[2]
# The load runs for so many seconds before the first step and after the last.
MARGIN = 8
SLOW_MS = 5000


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--old", type=Path, required=True, help="the earlier release's larkwire")
    parser.add_argument("--new", type=Path, default=ROOT / "target/release/larkwire")
    parser.add_argument("--ledger", metavar="URL", help="empty PostgreSQL stores. The default is a SQLite file")
    parser.add_argument("--edges", type=int, default=8)
    parser.add_argument("--phones", type=int, default=5, help="for each edge. Each pays once a second")
    parser.add_argument("--pace", type=float, default=25, help="seconds from one edge's restart to the next one's")
    parser.add_argument("--migrate-after", type=int, required=True, metavar="EDGES")
    parser.add_argument(
        "--lists",
        choices=["one", "within", "across"],
        required=True,
        help="a phone knows one edge, two in the same half of the fleet, or one in each half",
    )
    args = parser.parse_args()
    end_cleanly_when_terminated()
    with ExitStack() as stack:
        print(json.dumps(Fleet(args, stack).upgrade()))


class Fleet:
    def __init__(self, args: argparse.Namespace, stack: ExitStack) -> None:
        self.args, self.stack = args, stack
        self.folder = temporary_folder(stack, ON_DISK)
        self.ledger = args.ledger or str(self.folder / "ledger.db")
        network = f"127.{1 + secrets.randbelow(254)}.{secrets.randbelow(256)}"
        self.addresses = [f"{network}.{1 + index}:14433" for index in range(args.edges)]
        request = "req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -subj /CN=localhost"
        extensions = "-addext subjectAltName=DNS:localhost -addext basicConstraints=CA:FALSE"
        files = ["-keyout", str(self.folder / "key.pem"), "-out", str(self.folder / "cert.pem")]
        output("openssl", *request.split(), *extensions.split(), *files)
        self.backend = address(spawn(stack, args.new, "backend", "--listen=127.0.0.1:0", "--threads=1"))
        self.edges = [self.start_edge(index, args.old) for index in range(args.edges)]

    def start_edge(self, index: int, program: Path) -> Process:
        settings = self.folder / f"edge{index}.toml"
        settings.write_text(
            f"listen = '{self.addresses[index]}'\ncert = 'cert.pem'\nkey = 'key.pem'\nworkers = 1\n"
            f"pool.api.backends = ['http://{self.backend}']\n[[route]]\nrefused_statuses = [401]\n"
        )
        edge = spawn(self.stack, program, "edge", "--config", settings, "--ledger", self.ledger)
        address(edge)
        return edge

    def restart(self, index: int) -> float:
        """Returns the seconds that it took."""
        start = time.monotonic()
        self.edges[index].terminate()
        self.edges[index].wait()
        self.edges[index] = self.start_edge(index, self.args.new)
        return round(time.monotonic() - start, 1)

    def start_phones(self, index: int, seconds: int) -> Process:
        half = self.args.edges // 2
        others = {"one": [], "within": [index ^ 1], "across": [(index + half) % self.args.edges]}[self.args.lists]
        workload = self.folder / f"workload{index}"
        with workload.open("w") as lines:
            for tick in range(seconds * self.args.phones):
                for kind, method in [("payment", "POST"), ("ride", "GET")]:
                    request = {"phone": tick % self.args.phones, "at_ms": tick * 1000 // self.args.phones}
                    sizes = {"request_bytes": 100 * (method == "POST"), "response_bytes": 20}
                    head = {"method": method, "path": "/bytes/20", "headers": [["authorization", "a-token"]]}
                    print(json.dumps(request | sizes | head | {"class": kind}), file=lines)
        edges = ",".join(self.addresses[edge] for edge in [index, *others])
        flags = [f"--edge={edges}", f"--ca={self.folder}/cert.pem", "--server-name=localhost", f"--workload={workload}"]
        flags += [f"--waits={self.folder}/waits{index}", "--cold", "--client-keys", "--threads=1", "--json"]
        return spawn(self.stack, self.args.old, "fleet", *flags)

    def upgrade(self) -> dict[str, object]:
        args = self.args
        seconds = round(2 * MARGIN + (args.edges - 1) * args.pace)
        phones = [self.start_phones(index, seconds) for index in range(args.edges)]
        start = time.monotonic() + MARGIN
        restarts = []
        time.sleep(MARGIN)
        for index in range(args.edges + 1):
            if index == args.migrate_after:
                migrated = json.loads(output(args.new, "ledger", "migrate", "--json", "--ledger", self.ledger))
            if index < args.edges:
                time.sleep(max(0, start + index * args.pace - time.monotonic()))
                restarts.append(self.restart(index))
        for process in phones:
            process.communicate()
        rows = [line.split(",") for path in self.folder.glob("waits*") for line in path.read_text().splitlines()]
        costs = {kind: cost([row for row in rows if row[2] == kind]) for kind in ("payment", "ride")}
        steps = {"migration": migrated, "restarts_s": restarts}
        return {"migrate_after": args.migrate_after, "lists": args.lists, **costs, **steps}


def cost(rows: list[list[str]]) -> dict[str, int]:
    waits = sorted(int(row[1]) for row in rows if row[3] == "true")
    slow = sum(wait > SLOW_MS for wait in waits)
    return {"sent": len(rows), "failed": len(rows) - len(waits), "slow": slow, "longest_ms": max(waits, default=0)}


if __name__ == "__main__":
    main()
