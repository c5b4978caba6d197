"""A Patroni shard from $CHECKOUT, or with the hooks of the commit $HOOKS."""

from kit import *

CHECKOUT = pathlib.Path(os.environ["CHECKOUT"])
TOOLS, FOLDER = CHECKOUT / "crates/ledger/cluster", DIR / "c"


def run_cluster(*words):
    return subprocess.run(
        [TOOLS / "cluster", FOLDER, *map(str, words)], text=True, capture_output=True, env=ENV, timeout=300, check=False
    )


def cluster(*words):
    return run_cluster(*words).stdout.strip()


def healthy(seconds):
    return run_cluster("healthy", "--wait", seconds).returncode == 0


def up(*settings):
    DIR.chmod(0o755)
    flags = [f"--set={it}" for it in settings]
    if hooks := os.environ.get("HOOKS"):
        (DIR / "release").mkdir()
        tar = subprocess.check_output(["git", "-C", CHECKOUT, "archive", f"{hooks}:crates/ledger/cluster"])
        subprocess.run(["tar", "-xC", DIR / "release"], input=tar, check=True)
        flags += ["--release", DIR / "release"]
    done = run_cluster("up", "--shards=1", "--direct", f"--owner={os.getpid()}", *flags)
    atexit.register(cluster, "down")
    need(done.returncode == 0, done.stderr)
    return done.stdout.strip()


def log(node):
    return (FOLDER / f"node{node}/patroni.log").read_text()


def admin(node):
    it = json.loads((FOLDER / "cluster.json").read_text())
    return f"postgres://postgres:{it['password']}@{it['hosts'][int(node)]}:15432/postgres"


def sql(node, *texts):
    words = [word for it in texts for word in ("-c", it)]
    return subprocess.run(
        ["psql", "-XAtq", *words, admin(node)], text=True, capture_output=True, env=ENV, timeout=60, check=False
    ).stdout.strip()


def switch(node, times=1):
    sql(
        node,
        "SET synchronous_commit = off",
        *["SELECT pg_logical_emit_message(true, 'x', '')", "SELECT pg_switch_wal()"] * times,
    )


def drop_wal(node):
    """Until the WAL so far has left the primary."""
    current = sql(node, "SELECT pg_walfile_name(pg_current_wal_lsn())")

    def is_gone():
        switch(node), sql(node, "CHECKPOINT")
        return not sql(node, f"SELECT 1 FROM pg_ls_waldir() WHERE name = '{current}'")

    until(is_gone, 60, "the WAL to go")


def guard_log(node, count=10):
    print(
        f"node {node}:", *[it[:200] for it in log(node).splitlines() if "larkwire-guard:" in it][-count:], sep="\n    "
    )
