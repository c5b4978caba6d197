"""Plays the audit's scenes side by side, and holds their records to the promises."""

import argparse
import asyncio
import os
import random
import shutil
import sys
import tempfile
import time
from collections import Counter
from concurrent.futures import ProcessPoolExecutor, as_completed
from dataclasses import dataclass
from pathlib import Path

import rules
from record import Record
from scenes import play, scenes
from seeded import seeded_violations
from system import Programs, die_with_parent

# So many that no process of a scene should wait long for one, which would break the rules of time.
CORES_A_SCENE = 4


@dataclass(frozen=True)
class Result:
    summary: str
    # For each rule, how many cases it judged, and those that were wrong.
    cases: dict[str, tuple[int, list[str]]]


def parser() -> argparse.ArgumentParser:
    top = argparse.ArgumentParser(prog="checks/audit/run.sh", description=__doc__)
    top.add_argument("scenes", nargs="*", metavar="SCENE", help=f"default: all of {', '.join(scenes(None))}")
    top.add_argument("--traces", type=Path, metavar="FOLDER", help="recorded links; default: generated ones")
    top.add_argument("--seed", type=int, default=random.randrange(10**6), help="for requests, faults and links")
    jobs = max(1, len(os.sched_getaffinity(0)) // CORES_A_SCENE)
    top.add_argument("--jobs", type=int, default=jobs, help=f"scenes at once; default: {jobs}")
    top.add_argument("--keep", action="store_true", help="keep the records of scenes that pass, too")
    top.add_argument("--judge", type=Path, metavar="FOLDER", help="only check the records of an earlier run")
    top.add_argument("--programs", nargs=5, required=True, help=argparse.SUPPRESS)
    return top


def set_up_player() -> None:
    die_with_parent()
    # Linux shares CPUs out by session. In one session, all scenes' relays and faults would get one server's share.
    os.setsid()


def audit(name: str, folder: Path, args: argparse.Namespace) -> Result:
    start = time.monotonic()
    if not args.judge:
        folder.mkdir()
        *programs, cluster = args.programs
        new, released = (Programs(larkwire, actors, cluster) for larkwire, actors in (programs[:2], programs[2:]))
        scene = scenes(args.traces and args.traces.resolve())[name]
        asyncio.run(play(scene, folder, new, released, args.seed + 10 * list(scenes(None)).index(name)))
    record, cases = Record.load(folder), {}
    seeded: list[rules.Rule] = [seeded_violations] if name == "steady" and not record.facts["stopped_by"] else []
    for rule in [*rules.CORRECTNESS, *seeded, *rules.TIMING]:
        judged = list(rule(record))
        cases[rule.__name__] = len(judged), [case for case in judged if case]
    if not (args.keep or args.judge or any(wrong for _, wrong in cases.values())):
        shutil.rmtree(folder)
    return Result(f"{time.monotonic() - start:.0f} s, {summary(record)}", cases)


def summary(record: Record) -> str:
    """How hard the scene was."""
    facts, outcomes = record.facts, Counter(send.outcome for send in record.sends)
    peaks, totals = Counter[str](facts["peaks"]), Counter[str](facts["totals"])
    return (
        f"{len(facts['faults'])} faults, {len(record.sends)} requests "
        f"({outcomes['NotProcessed']} not processed, {outcomes['OutcomeUnknown']} unknown), "
        f"{len(record.payments)} payments ({len(facts['doubts'])} in doubt), {totals['backend_hedges_total']} hedges, "
        f"headers {rules.median_compression(record):.1%}, {peaks['blocked_streams_peak']:.0f} blocked, "
        f"{peaks['charged'] / rules.MIB:.0f} MiB charged, {peaks['resident'] / rules.MIB:.0f} resident"
    )


def report(title: str, chosen: list[rules.Rule], results: dict[str, Result], whole: bool) -> bool:
    """In a run of all scenes, a rule that had nothing to judge has not held."""
    print(f"\n{title}")
    held = True
    for rule in chosen:
        found = {name: result.cases.get(rule.__name__, (0, [])) for name, result in results.items()}
        judged, wrong = sum(count for count, _ in found.values()), sum(len(cases) for _, cases in found.values())
        held &= not wrong and bool(judged or not whole)
        print(f"  {'BROKEN' if wrong else 'held' if judged else 'unused':6} {rule.__name__:22} {wrong} of {judged}")
        for name, (_, cases) in found.items():
            for case in cases[:3]:
                print(f"           {name} ({len(cases)}): {case}")
    return held


def main() -> int:
    args, start = (top := parser()).parse_args(), time.monotonic()
    if unknown := set(args.scenes) - set(scenes(None)):
        top.error(f"no such scene: {', '.join(unknown)}")
    folder = args.judge or Path(tempfile.mkdtemp(prefix="larkwire-audit-"))
    folder.chmod(0o711)  # PostgreSQL runs as another user.
    names = args.scenes or [name for name in scenes(None) if not args.judge or (folder / name).exists()]
    print(f"Seed {args.seed}. Records and logs go to {folder}.", flush=True)
    results = {}
    with ProcessPoolExecutor(args.jobs, initializer=set_up_player) as pool:
        playing = {pool.submit(audit, name, folder / name, args): name for name in names}
        for done in as_completed(playing):
            results[playing[done]] = done.result()
            print(f"{playing[done]}: {done.result().summary}", flush=True)
    whole = not (args.scenes or args.judge)
    right = report("Correctness", [*rules.CORRECTNESS, seeded_violations], results, whole)
    right &= report("Time and availability", rules.TIMING, results, whole)
    print(f"\n{'Passed' if right else 'FAILED'} in {time.monotonic() - start:.0f} s.")
    return 0 if right else 1


if __name__ == "__main__":
    sys.exit(main())
