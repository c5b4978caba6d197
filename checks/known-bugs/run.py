#!/usr/bin/env python3
"""Runs the case of each open bug, which is expected to fail. It needs root, and build.sh to have run.

A steady case that passes, or cannot run, fails the run. An unsteady case is only reported, whatever it does.
$LARKWIRE, $LARKWIRE_0_5_0, $LARKWIRE_0_6_0, $PROGRAMS and $BINDINGS name other builds.
"""

import argparse
import os
import re
import shutil
import signal
import subprocess
import sys
import tempfile
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor, as_completed
from dataclasses import dataclass
from pathlib import Path

from catalogue import CASES, ROOT, Bug, load

SHOWS, PASSES, BROKEN, LATE = "shows its bug", "passes", "could not run", "timed out"
# A case has its own loopback, shared memory and process IDs. When it ends, the kernel ends all that it started.
ISOLATED = ["unshare", "--net", "--ipc", "--pid", "--fork", "--kill-child", "--mount-proc", "bash", "-c"]
INSIDE = 'ip link set lo up && mount -t tmpfs tmpfs /dev/shm || exit 2; timeout --signal=KILL "$@"; exit $?'


@dataclass(frozen=True)
class Outcome:
    bug: Bug
    case: str
    result: str
    seconds: float
    output: str

    @property
    def fails_the_run(self) -> bool:
        return self.case in self.bug.steady and self.result != SHOWS

    def __str__(self) -> str:
        kind = "steady" if self.case in self.bug.steady else "unsteady"
        return f"{self.result:14}{self.seconds:4.0f} s  {kind:9}{self.bug.name:5} {self.case}"


def environment() -> dict[str, str]:
    return {
        "LARKWIRE": str(ROOT / "target/release/larkwire"),
        "PROGRAMS": str(ROOT / "target/debug"),
        "BINDINGS": str(ROOT / "target/ci/generated"),
        "LARKWIRE_0_5_0": str(ROOT / "target/interop/released/23a23d1e/larkwire"),
        "LARKWIRE_0_6_0": str(ROOT / "target/interop/released/5fba7e78/larkwire"),
        **{name: value for name, value in os.environ.items() if not name.lower().endswith("_proxy")},
        # Its Python has gRPC and Hypercorn.
        "PATH": f"{ROOT}/target/interop/venv/bin:{os.environ['PATH']}",
        "PEERS": str(ROOT / "target/known-bugs/peers/bin"),
        "PYTHONPATH": str(CASES),
        "PYTHONDONTWRITEBYTECODE": "1",
        "PYTHONUNBUFFERED": "1",
    }


def has_crashed(output: str) -> bool:
    """Python also exits with 1 for an uncaught error, such as a missing import, but not for one in another thread."""
    before, _, last = output.rpartition("Traceback (most recent call last):")
    is_of_a_thread = re.search(r"Exception in thread .*\n\Z", before)
    return not is_of_a_thread and bool(re.search(r"^\w+Error: .*\s*\Z", last, re.MULTILINE))


class Player:
    """Plays cases, each in a temporary folder of its own."""

    def __init__(self, limit: int, flags: list[str]) -> None:
        self.limit = limit
        self.flags = flags
        self.is_stopped = False

    def play(self, bug: Bug, case: str) -> Outcome:
        folder, began = Path(tempfile.mkdtemp(prefix="bug-")), time.monotonic()
        try:
            folder.chmod(0o1777)  # PostgreSQL runs as another user.
            with tempfile.TemporaryFile() as log:
                process = subprocess.Popen(
                    [*ISOLATED, INSIDE, "case", str(self.limit), str(CASES / case), *self.flags],
                    cwd=folder,
                    env={**environment(), "TMPDIR": str(folder), "XDG_STATE_HOME": str(folder / "state")},
                    stdin=subprocess.DEVNULL,
                    stdout=log,
                    stderr=log,
                )
                while (code := process.poll()) is None:
                    if self.is_stopped:
                        process.kill()
                    time.sleep(0.2)
                log.seek(0)
                output = log.read().decode(errors="replace")
        finally:
            shutil.rmtree(folder, ignore_errors=True)
        seconds = time.monotonic() - began
        result = {0: PASSES, 1: SHOWS}.get(code, LATE if seconds >= self.limit else BROKEN)
        if result == SHOWS and has_crashed(output):
            result = BROKEN
        return Outcome(bug, case, result, seconds, output)


def summarise(outcomes: list[Outcome], seconds: float) -> None:
    for outcome in outcomes:
        if outcome.result != SHOWS:
            print(f"\n{outcome}", *(f"    {line[:200]}" for line in outcome.output.splitlines()[-8:]), sep="\n")
    counts = Counter(outcome.result for outcome in outcomes)
    print(
        f"\n{len(outcomes)} cases in {seconds:.0f} s: {counts[SHOWS]} showed their bug, {counts[PASSES]} passed,",
        f"{counts[BROKEN]} could not run and {counts[LATE]} timed out.",
    )
    for outcome in outcomes:
        if outcome.fails_the_run:
            advice = f"If the bug is fixed, run: checks/known-bugs/edit.py drop {outcome.bug.name}"
            print(f"FAILED: the steady case {outcome.case} {outcome.result}. {advice}")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("bugs", nargs="*", help="only these bugs")
    parser.add_argument("--rank", type=int, action="append", help="only bugs of this rank (may be repeated)")
    parser.add_argument("--steady", action="store_true", help="only the cases that can fail the run")
    parser.add_argument("--jobs", type=int, default=len(os.sched_getaffinity(0)), help="cases at once")
    parser.add_argument("--limit", type=int, default=300, help="seconds for each case")
    parser.add_argument("--verbose", action="store_true", help="print all that each case printed")
    parser.add_argument("--control", action="store_true", help="leave out the triggers, so that every case must pass")
    options = parser.parse_args()
    bugs = load()
    if unknown := set(options.bugs) - {bug.name for bug in bugs}:
        parser.error(f"bugs.toml does not list {', '.join(sorted(unknown))}")
    bugs = [
        bug for bug in bugs if bug.name in (options.bugs or [bug.name]) and bug.rank in (options.rank or [bug.rank])
    ]

    signal.signal(signal.SIGTERM, signal.default_int_handler)
    player = Player(options.limit, ["--control"] * options.control)
    pool, began = ThreadPoolExecutor(options.jobs), time.monotonic()
    outcomes = []
    try:
        slowest_first = sorted(bugs, key=lambda bug: -bug.seconds)
        steady = [(bug, case) for bug in slowest_first for case in bug.steady]
        unsteady = [(bug, case) for bug in slowest_first for case in bug.unsteady if not options.steady]
        # Many unsteady cases load the machine, so they follow those that can fail the run.
        for cases in (steady, unsteady):
            for played in as_completed([pool.submit(player.play, bug, case) for bug, case in cases]):
                outcomes.append(outcome := played.result())
                print(f"{outcome}\n{outcome.output}" if options.verbose else outcome, flush=True)
    finally:
        player.is_stopped = True
        pool.shutdown(cancel_futures=True)
    if options.control:
        sys.exit(any(outcome.result != PASSES for outcome in outcomes))
    summarise(outcomes, time.monotonic() - began)
    sys.exit(any(outcome.fails_the_run for outcome in outcomes))


if __name__ == "__main__":
    main()
