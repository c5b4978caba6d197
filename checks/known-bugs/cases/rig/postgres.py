"""A lone PostgreSQL server."""

from pathlib import Path

from rig import FOLDER, port, run


def database():
    """Starts a server, and gives its URL."""
    programs, number = max(Path("/usr/lib/postgresql").glob("*/bin")), port()
    data = FOLDER / f"postgresql-{number}"
    run(programs / "initdb", "--no-sync", "--auth=trust", data, user="postgres")
    flags = f"-h 127.0.0.1 -p {number} -k ''"
    run(programs / "pg_ctl", "start", "-D", data, "-l", f"{data}.log", "-o", flags, user="postgres")
    return f"postgres://postgres@127.0.0.1:{number}/postgres"
