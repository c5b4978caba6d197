"""What docs/doubts.md tells an operator to do."""

import asyncio
import json
from pathlib import Path

from record import Json, load_runs
from system import System


async def listed(system: System) -> list[Json]:
    return [json.loads(line) for line in (await system.operate("list", "--json")).splitlines()]


async def reconcile(system: System) -> list[Json]:
    """Returns the doubts that were listed."""
    if doubts := await listed(system):
        listing, records = system.folder / "doubts.json", system.folder / "ran.txt"
        listing.write_text("".join(json.dumps(doubt) + "\n" for doubt in doubts))
        await asyncio.sleep(2)  # For requests that are still on their way to a backend.
        ran = {run["key"].strip('"') for run in load_runs(system.folder) if run["key"] and not run["refused"]}
        # The ledger may have expired or lost the other keys.
        rows = [{"key": doubt["key"], "host": doubt["host"]} for doubt in doubts if doubt["key"] in ran]
        records.write_text(as_psql(rows) if system.setup.psql else json.dumps(rows) + "\n")
        # An edge of 0.1.0 leaves no proof that it has exited, so the operator has to say so.
        silent = [doubt for doubt in doubts if system.setup.released and doubt["state"] == "edge-silent"]
        dead = {f"--destroyed-edge={doubt['edge']}" for doubt in silent if not Path(f"/proc/{doubt['pid']}").exists()}
        await system.operate("reconcile", records, "--rest-did-not-run", listing, *dead, *["--count=0"] * (not rows))
    return doubts


def as_psql(rows: list[Json]) -> str:
    table = "".join(f" {row['key']:36} | {row['host']}\n" for row in rows)
    return f" {'key':^36} | host \n{'-' * 38}+------\n{table}({len(rows)} row{'s' * (len(rows) != 1)})\n\n"
