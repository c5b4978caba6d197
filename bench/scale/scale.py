#!/usr/bin/env python3
"""Measures one edge on this machine: CPU, memory, crowds, scaling, a reconnect storm, overload and churn.

Every answer is checked. It keeps to the CPUs that it is started on. bench/scale/run.sh builds what this needs.
"""

import argparse
import tempfile
from collections.abc import Callable
from pathlib import Path

from costs import TRAFFIC, cpu, memory
from crowds import churn, cold, crowd, storm
from peaks import overload, scaling
from rig import Rig

SCENARIOS: dict[str, Callable[[Rig, argparse.Namespace], None]] = {
    scenario.__name__: scenario for scenario in (cpu, memory, crowd, scaling, overload, storm, cold, churn)
}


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
    parser.add_argument("--times", type=float, default=2, help="the overload, as a multiple of the peak")
    for flag, choices in {
        "--requests": list(TRAFFIC),
        "--clients": ["larkwire", "stock"],
        "--proxies": ["edge", "nginx", "haproxy"],
        "--crowds": ["few", "most", "busy", "many"],
    }.items():
        parser.add_argument(flag, nargs="+", choices=choices, default=choices)
    parser.add_argument("--links", nargs="+", help="presets, or none for bare loopback")
    args = parser.parse_args()
    with tempfile.TemporaryDirectory() as scratch:
        programs = args.larkwire.absolute(), args.lab.absolute(), args.compare.absolute(), args.peers.absolute()
        rig = Rig(*programs, Path(scratch), args.perf)
        for name in args.scenarios:
            SCENARIOS[name](rig, args)


if __name__ == "__main__":
    main()
