#!/usr/bin/env python3
"""A standby is killed when it needs more WAL to take connections, and the primary then drops that WAL. It never joins again.

--control leaves out the transaction with 100 savepoints, so that the standby takes connections without more WAL.
"""

from kit import *

TOOLS, FOLDER = pathlib.Path(os.environ["CHECKOUT"]) / "crates/ledger/cluster", DIR / "cluster"
sys.path.insert(0, str(TOOLS))
import nodes


def cluster(*words):
    return subprocess.check_output([TOOLS / "cluster", FOLDER, *map(str, words)], text=True, env=ENV).strip()


def case():
    DIR.chmod(0o755)
    cluster("up", "--shards=1", "--direct", f"--owner={os.getpid()}")
    atexit.register(cluster, "down")
    members, leader = [node.members()[0] for node in nodes.Cluster.load(FOLDER).nodes()], int(cluster("primary"))
    primary, standby = members[leader], members[other := (leader + 1) % 3]

    savepoints = "SAVEPOINT a; INSERT INTO imported DEFAULT VALUES;" * (0 if CONTROL else 100)
    job = f"BEGIN; CREATE TEMP TABLE imported (); {savepoints} SELECT pg_sleep(200);"
    threading.Thread(target=primary.sql, args=(job,), daemon=True).start()
    sleeper = "FROM pg_stat_activity WHERE wait_event = 'PgSleep'"
    until(lambda: primary.sql(f"SELECT 1 {sleeper}"), 30, "the transaction")
    end = primary.sql("CHECKPOINT; SELECT pg_current_wal_flush_lsn()")
    until(lambda: standby.sql(f"SELECT pg_last_wal_replay_lsn() >= '{end}'") == "t", 30, "the checkpoint's replay")
    standby.sql("CHECKPOINT")
    cluster("kill", other)

    threading.excepthook = lambda _: None
    primary.sql(f"SELECT pg_terminate_backend(pid) {sleeper}")
    primary.sql(
        "ALTER SYSTEM SET wal_keep_size = 0; ALTER SYSTEM SET max_slot_wal_keep_size = '64MB'; SELECT pg_reload_conf()"
    )
    is_gone = f"SELECT NOT EXISTS (SELECT FROM pg_ls_waldir() WHERE name <= pg_walfile_name('{end}'::pg_lsn + 2e7) AND size > 1e6)"
    until(lambda: primary.sql(f"SELECT pg_switch_wal(); CHECKPOINT; {is_gone}").endswith("t"), 60, "that WAL to go")
    cluster("start", other)
    healthy = subprocess.run([TOOLS / "cluster", FOLDER, "healthy", "--wait", "90"], env=ENV, check=False)
    print(*(FOLDER / f"node{other}/patroni.log").read_text().splitlines()[-12:], sep="\n")
    return healthy.returncode != 0


main(case)
