"""Steps that the cases about dumps share. Rig: twice/common.py, unchanged."""

from common import *


def copy(source: str, target: str) -> None:
    """The dump and the restore of docs/ledger.md, as printed."""
    run("pg_dump", "--schema=larkwire", "--exclude-table-data=larkwire.gatherers", "--file=backup.sql", source)
    drop = "--command=DROP TABLE IF EXISTS larkwire.runs; DROP SCHEMA IF EXISTS larkwire CASCADE"
    run("psql", target, "--single-transaction", "--set=ON_ERROR_STOP=1", drop, "--file=backup.sql")


def resume(edge: Edge, name: str, *more: str, token: str = "demo") -> Call:
    return phone(edge, name, "--handle", f"{name}.handle", *more, token=token)


def unpaid(backend: Backend, edge: Edge, name: str, *more: str, token: str = "demo") -> None:
    """Stores a handle that has not run: the backend refuses its login."""
    backend.before = lambda _: (401,)
    call = resume(edge, name, *more, token=token)
    backend.before = lambda _: None
    need(pathlib.Path(f"{name}.handle").exists() and not backend.charges[name], call)
