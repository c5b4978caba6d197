#!/usr/bin/env python3
"""A standby is made from a backup that is soon consistent, so it takes connections while it replays the WAL archive, which needs 2 s for a file.
`Standby.catch_up` discards the disk once replay has stood still for 1 s. Patroni restores the same backup again, and so on.

--control: the archive needs 0.3 s for a file. HOOKS=c16994b runs the guard of 0.2.0."""

from pat import *

ARCHIVE, BACKUP = DIR / "archive", DIR / "backup"


def case():
    ARCHIVE.mkdir(), ARCHIVE.chmod(0o777)
    url = up(
        "wal_keep_size=32MB",
        "max_slot_wal_keep_size=64MB",
        "min_wal_size=32MB",
        "archive_mode=on",
        f"archive_command=gzip -1 <%p >{ARCHIVE}/%f.part && mv {ARCHIVE}/%f.part {ARCHIVE}/%f",
    )
    edge = Edge(Backend(), [url])
    until(lambda: edge.pay(key()).status == 201, 60, "a payment")
    need(cluster("primary") == "0", "node 0 does not lead")
    backup = start(["pg_basebackup", "-d", admin(0), "-D", BACKUP, "-Xnone", "-cfast", "-N"], DIR / "backup.log")
    need(backup.wait(90) == 0, "no backup")
    subprocess.run(["chown", "-R", "postgres:", BACKUP], check=False)
    # Files that are not empty, since PostgreSQL reads ahead.
    sql(
        0,
        "SET synchronous_commit = off",
        *[
            "SELECT pg_logical_emit_message(true, 'x', repeat('x', 4000)) FROM generate_series(1, 300)",
            "SELECT pg_switch_wal()",
        ]
        * 10,
    )
    drop_wal(0), drop_wal(0)
    cluster("kill", 1), cluster("wipe", 1)
    restore = DIR / "restore-backup"
    (
        restore.write_text(
            f"#!/bin/sh\nmkdir -p -m700 {FOLDER}/node1/disk/data && cp -a {BACKUP}/. {FOLDER}/node1/disk/data\n"
        ),
        restore.chmod(0o755),
    )
    (FOLDER / "node1/conf/3.yml").write_text(
        json.dumps(
            {
                "postgresql": {
                    "create_replica_methods": ["backup", "basebackup"],
                    "backup": {"command": str(restore), "no_params": True},
                    # An object store's delay.
                    "recovery_conf": {
                        "restore_command": f"test -e {ARCHIVE}/%f && sleep {0.3 if CONTROL else 2} && gzip -d <{ARCHIVE}/%f >%p"
                    },
                }
            }
        )
    )
    cluster("start", 1)
    has_joined = healthy(90)
    guard_log(1)
    say(f"joined: {has_joined}; restored {log(1).count('replica has been created using backup')} times")
    return not has_joined


main(case)
