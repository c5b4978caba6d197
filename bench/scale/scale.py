#!/usr/bin/env python3
"""Measures one edge on this machine: CPU with and without a cache, memory, crowds, scaling, a reconnect storm, overload and churn.

Every answer is checked. It keeps to the CPUs that it is started on. bench/scale/run.sh builds what this needs.
"""

import argparse
import random
import tempfile
from collections.abc import Callable
from pathlib import Path

from costs import TRAFFIC, cpu, memory, newcomers
from crowds import churn, cold, crowd, storm
from peaks import overload, scaling
from rig import CACHING, Rig
from trips import cache, trips

Scenario = Callable[[Rig, argparse.Namespace], None]


def targets(rig: Rig, args: argparse.Namespace) -> None:
    """Each figure that the edge has a target for, on `city`: cache, cpu of small requests, trips, memory, overload."""
    ours: dict[str, object] = {"links": ["city"], "clients": ["larkwire"]}
    steps: list[tuple[Scenario, dict[str, object]]] = [
        (cache, {}),
        (cpu, {**ours, "requests": ["small"]}),
        (trips, {}),
        (memory, {**ours, "proxies": ["edge", *rig.builds]}),
        (overload, {**ours, "times": [2]}),
        (overload, {**ours, "times": [4], "peak": None}),
    ]
    for scenario, settings in steps:
        print(f"\n{scenario.__doc__}\n")
        scenario(rig, argparse.Namespace(**{**vars(args), **settings}))


SCENARIOS: dict[str, Scenario] = {
    scenario.__name__: scenario
    for scenario in (targets, cache, trips, cpu, newcomers, memory, crowd, scaling, overload, storm, cold, churn)
}


def build(text: str) -> tuple[str, Path]:
    name, _, program = text.partition("=")
    if not name or not Path(program).is_file():
        raise argparse.ArgumentTypeError("expected NAME=PROGRAM, with a program that exists")
    return name, Path(program).absolute()


def main() -> None:
    root = Path(__file__).resolve().parents[2]
    scenarios = "\n".join(f"  {name:9} {scenario.__doc__}" for name, scenario in SCENARIOS.items())
    parser = argparse.ArgumentParser(
        description=__doc__, epilog=scenarios, formatter_class=argparse.RawTextHelpFormatter
    )
    parser.add_argument("scenarios", nargs="+", choices=SCENARIOS)
    built = root / "target/release/larkwire"
    parser.add_argument("--larkwire", type=Path, default=built, help="the edge and the phones, such as another release")
    parser.add_argument("--lab", type=Path, default=built, help="the backend and the relays")
    parser.add_argument("--compare", type=Path, default=root / "bench/target/release/compare")
    parser.add_argument("--peers", type=Path, default=root / "bench/target/peers")
    parser.add_argument("--perf", type=Path, help="profile the edge into this file (for a single trial)")
    for flag in ("--phones", "--seconds", "--workers", "--threads"):
        parser.add_argument(flag, type=int, help="in place of the scenario's own")
    parser.add_argument("--capacity", type=int, default=17_000, help="a worker's requests a second, within a third")
    parser.add_argument("--times", type=float, nargs="+", default=[2], help="the overload, in multiples of the peak")
    parser.add_argument("--peak", type=float, help="answers a second, such as another release's, to take as the peak")
    parser.add_argument(
        "--build", type=build, action="append", default=[], metavar="NAME=PROGRAM", help="one more edge, for --proxies"
    )
    parser.add_argument("--proxies", nargs="+", help=f"edge, nginx, haproxy or a build; all but haproxy take {CACHING}")
    parser.add_argument("--cache-mib", type=int, default=256, help="the size of each proxy's cache")
    parser.add_argument("--seed", type=int, default=random.randrange(1_000_000), help="of whole trips")
    parser.add_argument("--apps", default="rides", help="those of cache, as in fleet. Only rides has its tiles cached")
    parser.add_argument("--tile-percent", type=int, default=100, help="scales their tiles")
    for flag, choices in {
        "--requests": list(TRAFFIC),
        "--clients": ["larkwire", "stock"],
        "--crowds": ["few", "most", "busy", "many"],
    }.items():
        parser.add_argument(flag, nargs="+", choices=choices, default=choices)
    parser.add_argument("--links", nargs="+", help="presets, or none for bare loopback")
    args = parser.parse_args()
    known = ["haproxy", *(name + end for name in ("edge", "nginx", *dict(args.build)) for end in ("", CACHING))]
    if unknown := set(args.proxies or []) - set(known):
        parser.error(f"there is no proxy {min(unknown)}: choose from {', '.join(known)}")
    with tempfile.TemporaryDirectory() as scratch:
        rig = Rig(args, Path(scratch))
        for name in args.scenarios:
            SCENARIOS[name](rig, args)


if __name__ == "__main__":
    main()
