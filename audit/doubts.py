"""What docs/doubts.md tells an operator to do."""

import asyncio
import json
import time
from pathlib import Path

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
        listing, records = system.folder / "doubts.json", system.folder / "ran.txt"
        listing.write_text("".join(json.dumps(doubt) + "\n" for doubt in doubts))
        await asyncio.sleep(2)  # For requests that are still on their way to a backend.
        ran = {run["key"].strip('"') for run in load_runs(system.folder) if run["key"] and not run["refused"]}
        rows = [{"key": doubt["key"], "host": doubt["host"], "ran": doubt["key"] in ran} for doubt in doubts]
        # The backend closes each payment that it has not run.
        rows = [row | {"failed_at": "" if row["ran"] else time.time()} for row in rows]
        # A living edge may yet send its payment.
        may_be_sent = {doubt["key"] for doubt in silent if doubt["pid"] in living}
        rows = [row for row in rows if row["ran"] or row["key"] not in may_be_sent]
        # No record frees a key that was forwarded before, so those are looked up by hand.
        records.write_text(json.dumps(rows) + "\n")
        # Each row sums up all of its key's attempts.
        command: tuple[str | Path, ...] = ("reconcile", records, "--list", listing, *dead, "--has-every-attempt")
        trial = await system.operate(*command, "--dry-run", "--json", check=False)
        by_hand = [line for line in map(json.loads, trial.splitlines()) if "forwarded before" in (line["error"] or "")]
        for doubt in by_hand:
            its_edge = dead & {f"--dead-edge={doubt['edge']}"}
            await system.operate("resolve", "--did-not-run", "--claim", doubt["claim"], *its_edge, "--", doubt["key"])
            rows = [row for row in rows if row["key"] != doubt["key"]]
        records.write_text(as_psql(rows) if system.setup.psql else json.dumps(rows) + "\n")
        await system.operate(*command)
    return doubts


def as_psql(rows: list[Json]) -> str:
    table = "".join(
        f" {row['key']:36} | {row['host']} | {'t' if row['ran'] else 'f'} | {row['failed_at']}\n" for row in rows
    )
    heading = f" {'key':^36} | host | ran | failed_at \n{'-' * 38}+------+-----+-----------\n"
    return f"{heading}{table}({len(rows)} row{'s' * (len(rows) != 1)})\n\n"
