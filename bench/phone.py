#!/usr/bin/env python3
"""Measures what a request costs a phone on `city`: the CPU time of `larkwire fleet`, or its instructions.

Each program runs in turn against its own edge, behind the first program's link, and gets one JSON line a run.
"""

import argparse
import json
import os
import re
import subprocess
import tempfile
from collections import Counter
from contextlib import ExitStack
from pathlib import Path

from servers import make_certificate, serve

# Instructions go to the part of the innermost function that has one. So the standard library, the allocator and the
# ciphers count for their callers, whether or not the compiler inlined them. Early releases had noq for QUIC.
PARTS = {
    "qpack": re.compile("larkwire_qpack::"),
    "quic_and_http3": re.compile("larkwire_quic::|larkwire_h3::|noq_proto::"),
    "fleet": re.compile("larkwire_lab::"),
    "client": re.compile("larkwire::"),
}
CALLGRIND = ["valgrind", "--quiet", "--tool=callgrind", "--separate-callers=12", "--callgrind-out-file=profile"]


def instructions(profile: Path) -> Counter[str]:
    table = subprocess.check_output(["callgrind_annotate", "--threshold=100", "--auto=no", profile], text=True)
    parts: Counter[str] = Counter()
    for digits, stack in re.findall(r"^ *([\d,]+) \(.*?%\) +\S*?:(.*)$", table, re.MULTILINE):
        owners = (part for function in stack.split("'") for part, names in PARTS.items() if names.search(function))
        count = int(digits.replace(",", ""))
        parts[next(owners, "rest")] += count
        parts["all"] += count
    return parts


def run(program: str, args: argparse.Namespace, seed: int) -> dict[str, float]:
    with ExitStack() as stack:
        folder = Path(stack.enter_context(tempfile.TemporaryDirectory()))
        make_certificate(folder, "api.test")

        def start(program: str, role: str, *flags: str) -> str:
            return f"127.0.0.1:{serve(stack, folder, [program, role, '--listen=127.0.0.1:0', *flags])}"

        backend = start(args.programs[0], "backend", "--threads=1", f"--workload={args.workload}")
        files = ["--cert=cert.pem", "--key=key.pem", "--ledger=ledger.db"]
        edge = start(program, "edge", "--workers=1", f"--backend=http://{backend}", *files)
        link = start(args.programs[0], "link", "--workers=1", f"--to={edge}", "--link=city", f"--seed={seed}")
        command = [program, "fleet", "--threads=1", f"--edge={link}", "--ca=cert.pem", "--server-name=api.test"]
        command += [f"--workload={args.workload}", "--json"]
        if args.instructions:
            command[:0] = CALLGRIND
        before = os.times()
        report = json.loads(subprocess.check_output(command, cwd=folder))
        after = os.times()
        if args.instructions:
            costs = {f"{part}_thousands": count / 1000 for part, count in instructions(folder / "profile").items()}
        else:
            user, system = after.children_user - before.children_user, after.children_system - before.children_system
            costs = {"cpu_us": (user + system) * 1e6, "system_us": system * 1e6}
        counts = {name: report[name] for name in ["requests", "failed", "wrong"]}
        return counts | {name: round(cost / report["requests"], 1) for name, cost in sorted(costs.items())}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("workload", type=os.path.abspath, help="of about 40 phones, or 4 with --instructions")
    parser.add_argument("programs", type=os.path.abspath, nargs="+", help="builds of the larkwire command")
    parser.add_argument("--instructions", action="store_true", help="count with callgrind, which needs symbols")
    parser.add_argument("--runs", type=int, default=3)
    parser.add_argument("--seed", type=int, default=1, help="the first run's, for the link")
    args = parser.parse_args()
    for seed in range(args.seed, args.seed + args.runs):
        for program in args.programs:
            print(json.dumps({"program": Path(program).name, "seed": seed} | run(program, args, seed)), flush=True)


if __name__ == "__main__":
    main()
