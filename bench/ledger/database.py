"""Fills a shard with keys, and measures its primary."""

import os
import time
import uuid
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from typing import Any

from programs import Process, cpu_seconds, family, machine_seconds, output

PRELOAD_SESSIONS = 8
# This bounds the WAL that filling leaves on the disk.
KEYS_PER_CHECKPOINT = 2_000_000
RETENTION_MS = 86_400_000
CHECKPOINTER = "SELECT pid FROM pg_stat_activity WHERE backend_type = 'checkpointer'"


@dataclass
class Database:
    """One shard of a cluster made by crates/ledger/cluster/cluster, whose superuser has the ledger's password."""

    url: str

    def top_up(self, keys: int, due: int, rate: int) -> None:
        """Copies one real record under random keys, until there are `keys` and `due` of them will expire at `rate`."""
        # Earlier copies are far older than any real payment.
        now, horizon = map(int, self.sql("SELECT now, horizon FROM larkwire.ledger").split("|"))
        copies = f"larkwire.results WHERE settled_at < {now - RETENTION_MS // 2}"
        missing = max(keys - self.count_keys(), due - self.number(f"SELECT count(*) FROM {copies}"))
        start = self.number(f"SELECT coalesce(max(settled_at), {horizon}) FROM {copies}")
        statement = f"""
            WITH sample AS MATERIALIZED (SELECT record FROM larkwire.results LIMIT 1)
            INSERT INTO larkwire.results
            SELECT md5('{uuid.uuid4()}' || n)::uuid, {start} + n::bigint * 1000 / {rate}, false, record
            FROM sample, generate_series({{}}, {{}}, {PRELOAD_SESSIONS}) AS n"""
        # Random insertions leave an index about 70% full, so building it afterwards gives the same in far less time.
        if is_new := missing > keys // 2:
            self.sql("ALTER TABLE larkwire.results DROP CONSTRAINT results_pkey")
        for done in range(0, missing, KEYS_PER_CHECKPOINT):
            last = min(done + KEYS_PER_CHECKPOINT, missing)
            shares = [statement.format(done + 1 + session, last) for session in range(PRELOAD_SESSIONS)]
            with ThreadPoolExecutor(PRELOAD_SESSIONS) as pool:
                list(pool.map(self.sql, shares))
            self.checkpoint()
        if is_new:
            self.sql("ALTER TABLE larkwire.results ADD PRIMARY KEY (id) WITH (fillfactor = 70)")
            self.sql("ALTER INDEX larkwire.results_pkey RESET (fillfactor)")
            # Otherwise autovacuum would read all of a new table during the run.
            self.sql("VACUUM larkwire.results")

    def is_in_use(self) -> bool:
        """Whether it has a record to copy, and has begun to expire keys."""
        return self.sql("SELECT horizon > 0 AND EXISTS (SELECT FROM larkwire.results) FROM larkwire.ledger") == "t"

    def count_keys(self) -> int:
        return self.number("SELECT count(*) FROM larkwire.results")

    def bytes_per_key(self) -> dict[str, float]:
        sizes = {
            "table": "pg_table_size('larkwire.results')",
            "key_index": "pg_relation_size('larkwire.results_pkey')",
            "time_index": "pg_relation_size('larkwire.results_settled_at_idx')",
        }
        keys = self.count_keys()
        per_key = {name: round(self.number(f"SELECT {size}") / keys, 1) for name, size in sizes.items()}
        return per_key | {"record": self.number("SELECT length(record) FROM larkwire.results LIMIT 1")}

    def standbys(self) -> list[str]:
        """The state of each standby. It ends the benchmark if the URL has several hosts and none is synchronous."""
        states = self.sql("SELECT sync_state FROM pg_stat_replication WHERE state = 'streaming'").split()
        if "," in self.url and "quorum" not in states:
            raise SystemExit("the primary has no synchronous standby")
        return states

    def recycle_wal(self, run_bytes: int) -> None:
        """Leaves every node with old WAL files to reuse, as a server that has run for a while has.

        It ends with a checkpoint, so the next run starts at the worst time: each first change of a page
        copies it into the WAL.
        """
        enough = f"pg_size_bytes(current_setting('wal_keep_size')) + {run_bytes}"
        self.sql(f"""DO $$ BEGIN FOR file IN 1..({enough}) / pg_size_bytes(current_setting('wal_segment_size')) LOOP
            EXIT WHEN (SELECT sum(size) FROM pg_ls_waldir()) >= {enough};
            PERFORM pg_logical_emit_message(false, '', ''), pg_switch_wal(); END LOOP; END $$""")
        self.checkpoint()

    def checkpoint(self) -> None:
        self.sql("CHECKPOINT")
        end = self.sql("SELECT pg_current_wal_lsn()")
        while self.number(f"SELECT count(*) FROM pg_stat_replication WHERE replay_lsn < '{end}'"):
            time.sleep(0.5)
        self.on_each_node("CHECKPOINT")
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
            "standbys": self.standbys(),
            "connections": self.number("SELECT count(*) FROM pg_stat_activity WHERE application_name = 'larkwire'"),
        }

    def counters(self, gatherer: Process | None) -> dict[str, float]:
        cpu = {"postgres": cpu_seconds(family(self.number(CHECKPOINTER))), **machine_seconds()}
        if gatherer:
            cpu["gatherer"] = cpu_seconds([gatherer.pid])
        query = """SELECT (pg_current_wal_lsn() - '0/0') / 1e6, pg_snapshot_xmax(pg_current_snapshot()),
            n_tup_ins, n_tup_del, autovacuum_count FROM pg_stat_user_tables WHERE relname = 'results'"""
        names = ["wal_mb", "commits", "settled", "expired", "vacuums"]
        counts = dict(zip(names, map(float, self.sql(query).split("|")), strict=True))
        return {f"{name}_cpu_s": value for name, value in cpu.items()} | counts

    def processes(self) -> list[int]:
        """Those of every node, which must all be on this machine."""
        return [pid for checkpointer in self.on_each_node(CHECKPOINTER) for pid in family(int(checkpointer))]

    def on_each_node(self, statement: str) -> list[str]:
        login, hosts = self.superuser().rpartition("/")[0].split("@")
        return [output("psql", "-XAtqc", statement, f"{login}@{host}/larkwire") for host in hosts.split(",")]

    def superuser(self) -> str:
        return self.url.replace("//larkwire:", "//postgres:")

    def sql(self, statement: str) -> str:
        return output("psql", "-XAtqc", statement, f"{self.superuser()}&target_session_attrs=read-write")

    def number(self, query: str) -> int:
        return int(self.sql(query))
