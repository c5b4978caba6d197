"""What docs/runbooks/doubts.md tells an operator to do."""

import asyncio
import csv
import json

from record import Json, load_runs
from system import System


async def listed(system: System) -> list[Json]:
    return [json.loads(line) for line in (await system.operate("list", "--json")).splitlines()]


async def reconcile(system: System) -> list[Json]:
    """Returns the doubts that were listed."""
    # No tool infers that an edge is dead. The operator names those that had ended before the listing.
    living = {edge.child.pid for edge in system.edges if edge.child and not edge.has_died()}
    if doubts := await listed(system):
        silent = [doubt for doubt in doubts if doubt["state"] == "edge-silent"]
        dead = {f"--dead-edge={doubt['edge']}" for doubt in silent if doubt["pid"] not in living}
        await asyncio.sleep(2)  # For requests that are still on their way to a backend.
        ran = {run["key"].strip('"') for run in load_runs(system.folder) if run["key"] and not run["refused"]}
        # The backend closes each attempt that it has not run. A living edge may yet send its own.
        rows = [
            {"attempt": doubt["attempt"], "key": doubt["key"], "ran": doubt["key"] in ran}
            for doubt in doubts
            if doubt["key"] in ran or doubt not in silent or doubt["pid"] not in living
        ]
        records = system.folder / "ran.txt"
        with records.open("w", newline="") as file:
            if system.setup.csv:
                table = csv.DictWriter(file, ["attempt", "key", "ran"])
                table.writeheader()
                table.writerows(rows)
            else:
                json.dump(rows, file)
        await system.operate("reconcile", records, *dead)
    return doubts
