"""Fills a cluster's ledger with keys, and measures its primary."""

import os
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from programs import Process, cpu_seconds, machine_seconds, output, stat

PRELOAD_SESSIONS = 8
# Over wal_keep_size in patroni.yml by enough for a run.
WAL_BYTES = 8 << 30


@dataclass
class Database:
    """A cluster made by crates/ledger/cluster/cluster, whose superuser has the ledger's password."""

    url: str

    def preload(self, keys: int, rate: int) -> dict[str, float]:
        """Copies one real record under random keys, dated to expire at `rate`. Returns the bytes of a key."""
        statement = f"""
            WITH sample AS MATERIALIZED (SELECT now, record FROM larkwire.ledger, larkwire.settled LIMIT 1)
            INSERT INTO larkwire.settled
            SELECT md5(n::text)::uuid, now - 86400000 + n::bigint * 1000 / {rate}, record
            FROM sample, generate_series({{}}, {keys}, {PRELOAD_SESSIONS}) AS n"""
        with ThreadPoolExecutor(PRELOAD_SESSIONS) as pool:
            list(pool.map(self.sql, (statement.format(first) for first in range(PRELOAD_SESSIONS))))
        self.sql("VACUUM larkwire.settled")
        self.recycle_wal()
        sizes = {
            "table": "pg_table_size('larkwire.settled')",
            "key_index": "pg_relation_size('larkwire.settled_pkey')",
            "time_index": "pg_relation_size('larkwire.settled_settled_at_idx')",
        }
        per_key = {name: round(self.number(f"SELECT {size}") / keys, 1) for name, size in sizes.items()}
        return per_key | {"record": self.number("SELECT length(record) FROM larkwire.settled LIMIT 1")}

    def recycle_wal(self) -> None:
        """Leaves every node with old WAL files to reuse, as a server that has run for a while has.

        It ends with a checkpoint, so the next run starts at the worst time: each first change of a page
        copies it into the WAL.
        """
        self.sql(f"""DO $$ BEGIN WHILE pg_current_wal_lsn() - '0/0' < {WAL_BYTES} LOOP
            PERFORM pg_logical_emit_message(false, '', ''), pg_switch_wal(); END LOOP; END $$""")
        self.sql("CHECKPOINT")
        end = self.sql("SELECT pg_current_wal_lsn()")
        while self.number(f"SELECT count(*) FROM pg_stat_replication WHERE replay_lsn < '{end}'"):
            time.sleep(0.5)
        login, hosts = self.superuser().rpartition("/")[0].split("@")
        for host in hosts.split(","):
            output("psql", "-Xc", "CHECKPOINT", f"{login}@{host}/larkwire")
        os.sync()

    def watch(self, seconds: int, gatherer: Process | None) -> dict[str, Any]:
        """What the primary, which must be on this machine, does in the next `seconds`."""
        waits: Counter[str] = Counter()
        busy = "SELECT coalesce(wait_event, 'CPU') FROM pg_stat_activity WHERE state = 'active'"
        start, before = time.monotonic(), self.counters(gatherer)
        while time.monotonic() < start + seconds - 2:
            waits.update(self.sql(f"{busy} AND application_name = 'larkwire'").split())
            time.sleep(2)
        took, after = time.monotonic() - start, self.counters(gatherer)
        return {
            "per_second": {name: round((after[name] - before[name]) / took, 2) for name in after},
            "vacuums": round(after["vacuums"] - before["vacuums"]),
            "waits": dict(waits.most_common(6)),
        }

    def counters(self, gatherer: Process | None) -> dict[str, float]:
        checkpointer = self.number("SELECT pid FROM pg_stat_activity WHERE backend_type = 'checkpointer'")
        postmaster = stat(checkpointer)[1]
        family = [postmaster, *Path(f"/proc/{postmaster}/task/{postmaster}/children").read_text().split()]
        cpu = {"postgres": cpu_seconds(list(map(int, family))), **machine_seconds()}
        if gatherer:
            cpu["gatherer"] = cpu_seconds([gatherer.pid])
        query = """SELECT (pg_current_wal_lsn() - '0/0') / 1e6, pg_snapshot_xmax(pg_current_snapshot()),
            n_tup_ins, n_tup_del, autovacuum_count FROM pg_stat_user_tables WHERE relname = 'settled'"""
        names = ["wal_mb", "commits", "settled", "expired", "vacuums"]
        counts = dict(zip(names, map(float, self.sql(query).split("|")), strict=True))
        return {f"{name}_cpu_s": value for name, value in cpu.items()} | counts

    def superuser(self) -> str:
        return self.url.replace("//larkwire:", "//postgres:")

    def sql(self, statement: str) -> str:
        return output("psql", "-XAtqc", statement, f"{self.superuser()}&target_session_attrs=read-write")

    def number(self, query: str) -> int:
        return int(self.sql(query))
