#!/usr/bin/env python3
"""Measures payments on one replicated shard of many rows: when it is calm, while keys expire, and through the vacuum.

    crates/ledger/cluster/install.sh
    cargo build --release --bins --examples -p larkwire-cli -p larkwire-ledger
    bench/ledger/size.py /var/tmp/shard --rows 20000000

The first run fills FOLDER, and later ones use it again. The rows that are paid, expire and are vacuumed have their real
size. The rest have an empty record, since only their entries in the indexes are read, so a node needs 120 bytes a row.
Each payer does only an edge's ledger work, and checks every replay afterwards.
"""

import argparse
import json
import os
import socket
import time
import uuid
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from dataclasses import dataclass
from functools import partial
from itertools import groupby
from pathlib import Path

from database import KEYS_PER_CHECKPOINT, RETENTION_MS, Database
from programs import address, end_cleanly_when_terminated, output, read_line, spawn

ROOT = Path(__file__).resolve().parents[2]
RESPONSE_BYTES = 200
WARM_UP = 5
# A vacuum begins once this share of the rows is dead.
DEAD_SHARE = 0.05
# How many rows expire during a run.
EXPIRING = 250_000
# The restart has emptied the counts by which PostgreSQL would begin one.
START_A_VACUUM = "ALTER TABLE larkwire.results SET (autovacuum_enabled = on, autovacuum_vacuum_scale_factor = 0.001)"
WAITS = """SELECT coalesce(wait_event, 'CPU') FROM pg_stat_activity WHERE state = 'active' AND usename = 'larkwire';
    DO $$ BEGIN PERFORM pg_sleep(0.05), pg_stat_clear_snapshot(); END $$;"""
STATE = """SELECT (SELECT swept FROM larkwire.ledger), pg_current_wal_lsn() - '0/0',
    (SELECT phase FROM pg_stat_progress_vacuum WHERE relid = 'larkwire.results'::regclass)"""


@dataclass
class Sample:
    """The second before `at`."""

    at: float
    phase: str
    wal: int
    waits: list[str]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("folder", type=Path)
    parser.add_argument("--programs", type=Path, default=ROOT / "target/release")
    parser.add_argument("--standbys-in", type=Path, metavar="FOLDER", help="another disk, for a new shard's standbys")
    parser.add_argument("--rows", type=int, default=20_000_000)
    parser.add_argument("--rate", type=int, default=3333, help="payments a second")
    parser.add_argument("--edges", type=int, default=8)
    parser.add_argument("--calm", type=int, default=15, help="seconds until keys begin to expire")
    parser.add_argument("--seconds", type=int, default=120)
    parser.add_argument("--sql", default="", help="statements to run first, such as another setting of the table")
    parser.add_argument("--link-mbit", type=int, help="caps all traffic, as the primary's network card would")
    args = parser.parse_args()
    if args.link_mbit and [name for _, name in socket.if_nameindex() if name.startswith(("eth", "en", "wl"))]:
        parser.error("--link-mbit needs a network namespace of its own")
    end_cleanly_when_terminated()
    with ExitStack() as stack:
        shard = start(args, stack)
        shard.sql(f"ALTER TABLE larkwire.results SET (autovacuum_enabled = off); {args.sql}")
        fill(args, shard)
        add_due_rows(args, shard)
    with ExitStack() as stack:
        shard = start(args, stack)
        keep_only_the_index_in_memory(args, shard)
        if args.link_mbit:
            output("tc", *f"qdisc add dev lo root tbf rate {args.link_mbit}mbit burst 256k latency 200ms".split())
        measure(args, stack, shard)
        shard.sql("ALTER TABLE larkwire.results SET (autovacuum_enabled = off)")
        shard.checkpoint()


def start(args: argparse.Namespace, stack: ExitStack) -> Database:
    is_new = not args.folder.exists()
    for node in ("node1", "node2") if is_new and args.standbys_in else ():
        for folder in (args.folder / node, args.standbys_in / node):
            folder.mkdir(parents=True)
        (args.folder / node / "disk").symlink_to(args.standbys_in / node)
    cluster = partial(output, ROOT / "crates/ledger/cluster/cluster", args.folder)
    settings = ["--set=shared_buffers=2GB", "--set=wal_keep_size=64MB", "--set=min_wal_size=1GB"]
    shard = Database(cluster("up", "--direct", "--shards=1", f"--owner={os.getpid()}", *settings))
    stack.callback(cluster, "down")
    if is_new:
        output(args.programs / "larkwire", "ledger", "init", "--ledger", shard.url)
        pay(args, shard, 100, 2)
    # The first node's disk is the one to measure.
    while cluster("primary") != "0":
        cluster("switchover", "0")
        time.sleep(10)
        cluster("healthy", "--wait=120")
    return shard


def fill(args: argparse.Namespace, shard: Database) -> None:
    """These rows are half a retention old, so none expires."""
    missing = args.rows - shard.count_keys()
    if missing < args.rows * DEAD_SHARE:
        return
    first = shard.number("SELECT now FROM larkwire.ledger") - RETENTION_MS // 2
    # Random insertions leave an index about 70% full, so building it afterwards gives the same in far less time.
    shard.sql("ALTER TABLE larkwire.results DROP CONSTRAINT results_pkey")
    for done in range(0, missing, KEYS_PER_CHECKPOINT):
        insert(shard, min(KEYS_PER_CHECKPOINT, missing - done), f"{first + done} + n", "''")
        shard.checkpoint()
    shard.sql("ALTER TABLE larkwire.results ADD PRIMARY KEY (id) WITH (fillfactor = 70)")
    shard.sql("ALTER INDEX larkwire.results_pkey RESET (fillfactor)")
    shard.checkpoint()
    shard.sql("VACUUM larkwire.results")


def add_due_rows(args: argparse.Namespace, shard: Database) -> None:
    """They fall due at once, which is harder than a day's steady expiry, and are just enough to bring on a vacuum.

    Most are dead beforehand. So the vacuum follows soon after a checkpoint, and copies most pages into the WAL.
    """
    latest = "(SELECT {} FROM larkwire.results ORDER BY settled_at DESC LIMIT 1)"
    shard.sql(f"DELETE FROM larkwire.results WHERE length(record) > 0 AND id <> {latest.format('id')}")
    due = shard.number("SELECT horizon FROM larkwire.ledger") + 1000 * (WARM_UP + args.calm)
    count = int(args.rows * DEAD_SHARE * 1.07)
    insert(shard, count, f"{due} + n * 1000::bigint / {count}", latest.format("record"))
    shard.checkpoint()
    shard.sql("VACUUM (INDEX_CLEANUP on) larkwire.results")
    swept = due + 1000 - 1000 * EXPIRING // count
    shard.sql(f"DELETE FROM larkwire.results WHERE settled_at < {swept}; UPDATE larkwire.ledger SET swept = {swept}")
    shard.checkpoint()


def keep_only_the_index_in_memory(args: argparse.Namespace, shard: Database) -> None:
    """As on a real shard, rows that expire have to be read from the disk."""
    shard.sql("CREATE EXTENSION IF NOT EXISTS pg_prewarm")
    shard.checkpoint()
    shard.on_each_node("SELECT pg_prewarm('larkwire.results_pkey')")
    for path in (args.folder / "node0/disk/data/base").glob("*/*"):
        with path.open("rb") as file:
            os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)


def insert(shard: Database, count: int, settled_at: str, record: str) -> None:
    shard.sql(f"""INSERT INTO larkwire.results SELECT md5('{uuid.uuid4()}' || n)::uuid, {settled_at}, false, {record}
        FROM generate_series(1, {count}) AS n""")


def measure(args: argparse.Namespace, stack: ExitStack, shard: Database) -> None:
    gather = ["ledger", "gather", f"--ledger={shard.url}", "--listen=127.0.0.1:0"]
    address(spawn(stack, args.programs / "larkwire", *gather))
    samples: list[Sample] = []
    with ThreadPoolExecutor() as pool:
        paying = pool.submit(pay, args, shard, args.rate, WARM_UP + args.seconds)
        swept = shard.sql(STATE).split("|")[0]
        while not paying.done():
            waits = shard.sql(WAITS * 20).split()
            before, (swept, written, vacuum) = swept, shard.sql(STATE).split("|")
            phase = "vacuum" if vacuum else "expiry" if swept != before else "calm"
            if phase == "calm" and samples and samples[-1].phase == "expiry":
                shard.sql(START_A_VACUUM)
            samples.append(Sample(time.time(), phase, int(written), waits))
    began, payments = paying.result()
    last = [sample for sample in samples if sample.at < began + WARM_UP][-1]
    measured = [sample for sample in samples if last.at < sample.at < began + WARM_UP + args.seconds]
    for phase, group in groupby(measured, key=lambda sample: sample.phase):
        own = list(group)
        took = sorted(took for due, took in payments if last.at <= began + due < own[-1].at)
        seconds = own[-1].at - last.at
        figures = {
            "phase": phase,
            "s": round(seconds),
            "p50_p99_max_ms": [round(took[(len(took) - 1) * share // 100], 1) for share in (50, 99, 100)],
            "wal_mb_s": round((own[-1].wal - last.wal) / seconds / 1e6),
            "waits": dict(Counter(wait for sample in own for wait in sample.waits).most_common(4)),
        }
        print(json.dumps(figures))
        last = own[-1]


def pay(args: argparse.Namespace, shard: Database, rate: int, seconds: int) -> tuple[float, list[tuple[float, float]]]:
    """Gives the start, and for each payment the seconds from then until it was due, and the milliseconds it took."""
    with ExitStack() as stack:
        words = [shard.url, *map(str, (rate / args.edges, seconds, RESPONSE_BYTES))]
        payers = [spawn(stack, args.programs / "examples/load", *words) for _ in range(args.edges)]
        if any(read_line(payer) != "ready\n" for payer in payers):
            raise SystemExit("a payer did not start")
        began = time.time()
        for payer in payers:
            print(file=payer.stdin, flush=True)
        reports = [read_line(payer) for payer in payers]
        for payer in payers:
            payer.communicate("\n")
        if any(payer.returncode for payer in payers):
            raise SystemExit("a payment failed, or its replay was wrong")
    return began, [(due / 1e6, took / 1e3) for report in reports for due, took in json.loads(report)]


if __name__ == "__main__":
    main()
