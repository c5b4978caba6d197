"""Runs everything that a change must pass. It installs what it needs, and so needs Debian and root."""

import argparse
import os
import signal
import sys
from collections import Counter
from collections.abc import Iterable
from pathlib import Path

from room import Room
from schedule import Result, Schedule, Stage, Verdict
from stages import QUICK, STAGES, environment

LOGS = Path("target/ci/logs")
LINES_OF_A_PASS = 6
LINES_OF_A_FAILURE = 300


def with_needs(names: Iterable[str]) -> set[str]:
    needs = {stage.name: stage.needs for stage in STAGES}
    return {found for name in names for found in {name} | with_needs(needs[name])}


def chosen_stages() -> list[Stage]:
    known = [stage.name for stage in STAGES]
    parser = argparse.ArgumentParser(prog=".ci/run", description=__doc__)
    parser.add_argument("stages", nargs="*", metavar="STAGE", help=f"any of {', '.join(known)}; all by default")
    parser.add_argument("--alone", action="store_true", help="without the installs and builds that they need")
    parser.add_argument("--quick", action="store_true", help=f"only {', '.join(QUICK)}")
    options = parser.parse_args()
    if unknown := [name for name in options.stages if name not in known]:
        parser.error(f"there is no stage {', '.join(unknown)}; choose from {', '.join(known)}")
    names = [*options.stages, *QUICK] if options.quick else options.stages or known
    chosen = set(names) if options.alone else with_needs(names)
    return [stage for stage in STAGES if stage.name in chosen]


def show(result: Result, log: Path, lines: int) -> None:
    print(f"\n== {result.stage.name} {result.verdict.value}, {result.began + result.seconds:.0f} s in ({log})")
    print(*log.read_text(errors="replace").splitlines()[-lines:], sep="\n", flush=True)


def show_times(results: list[Result]) -> None:
    print(f"\n{'stage':16}{'result':9}{'cores':>6}{'began':>7}{'seconds':>9}{'CPU':>7}")
    for each in sorted(results, key=lambda each: each.began):
        times = f"{each.cores:6}{each.began:7.0f}{each.seconds:9.0f}{each.cpu_seconds:7.0f}"
        print(f"{each.stage.name:16}{each.verdict.value:9}{times}")
    seconds = max(each.began + each.seconds for each in results)
    print(f"{'all':38}{seconds:9.0f}{sum(each.cpu_seconds for each in results):7.0f}")


def main() -> None:
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    schedule = Schedule(chosen_stages(), {**environment(), **os.environ}, LOGS)
    LOGS.mkdir(parents=True, exist_ok=True)
    room = Room()
    results = []
    for result in schedule.results():
        results.append(result)
        if result.verdict != Verdict.NOT_RUN:
            lines = LINES_OF_A_PASS if result.verdict == Verdict.PASSED else LINES_OF_A_FAILURE
            show(result, schedule.log(result.stage), lines)
    show_times(results)
    print(f"\n{room}")
    counts = Counter(result.verdict for result in results)
    print(f"\nstages: {counts[Verdict.PASSED]} passed, {len(results) - counts[Verdict.PASSED]} failed")
    sys.exit(counts[Verdict.PASSED] != len(results))


if __name__ == "__main__":
    main()
