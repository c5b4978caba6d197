#!/usr/bin/env python3
"""`ledger spread` never finishes once copying to one shard takes over 30 s: PostgreSQL closes its idle session on another.

Nothing is recorded before that, so every further run starts from the beginning and ends the same way. The ledger gets
KEYS settled keys (copies of a real one under random addresses). The control has a hundredth of that. Takes some minutes.
"""

from common import *

KEYS = int(os.environ.get("KEYS", "3_000_000")) // (100 if CONTROL else 1)


def case():
    server = Postgres("shared_buffers = 512MB\nmax_wal_size = 4GB")
    for name in ("second", "third"):
        server.sql(f"CREATE DATABASE {name} OWNER larkwire")
    shards = [server.url.rsplit("/", 1)[0] + "/" + name for name in ("larkwire", "second", "third")]
    flags = [word for shard in shards for word in ("--ledger", shard)]
    backend = Backend()
    edge = Edge(backend.url, shards[0])
    need(edge.pay(key()).status == 201, "no payment ran")
    server.sql(
        f"INSERT INTO larkwire.settled SELECT md5(n::text)::uuid AS id, settled_at, record "
        f"FROM larkwire.settled, generate_series(1, {KEYS}) AS n ORDER BY id"
    )

    need(larkwire("ledger", "join", *flags).returncode == 0, "join failed")
    edge.process.terminate()
    edge.process.wait()
    edge = Edge(backend.url, shards)
    need(until(lambda: edge.pay(key()).status == 201, 10), "no payment ran after the join")
    for run in range(1, int(os.environ.get("RUNS", "1")) + 1):
        began = time.monotonic()
        done = larkwire("ledger", "spread", *flags, timeout=1800)
        took = time.monotonic() - began
        print(f"run {run}: exit {done.returncode} after {took:.0f} s: {done.stderr.decode().strip()}")
        print("   ", larkwire("ledger", "shards", *flags).stdout.decode().strip().replace("\n", "; "), flush=True)
        if done.returncode == 0:
            need(CONTROL or run > 1 or took > 70, "this machine copies too fast to tell: raise KEYS")
            return run > 1
    print(
        "PostgreSQL's log:",
        (server.data / "server.log").read_text().count("idle-session timeout"),
        "idle-session timeouts",
    )
    return True


main(case)
