"""Writes one app's request traffic to standard output, one JSON request a line.

`fresh_bytes` is the entropy of the random values (IDs, signatures, tokens, etags) in a
request that its phone has not sent before. It leaves out times, counters, positions and
the choice among values already sent, so it understates what a request must cost.

Each module in apps/ is a workload: its `App(phone)` follows `traffic.App`.
"""

import argparse
import importlib
import json
import pkgutil
from pathlib import Path

from phone import Phone
from traffic import run


def main() -> None:
    apps = pkgutil.iter_modules([str(Path(__file__).parent / "apps")])
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("name", choices=[app.name for app in apps])
    parser.add_argument("--phones", type=positive, default=20)
    parser.add_argument("--seconds", type=positive, default=120)
    parser.add_argument("--seed", type=int, default=1)
    args = parser.parse_args()

    app = importlib.import_module(f"apps.{args.name}").App
    phones = (Phone(n, f"{args.name}/{args.seed}") for n in range(args.phones))
    lines = [line for p in phones for line in run(p, app(p), args.seconds * 1000)]
    for line in sorted(lines, key=lambda line: line["at_ms"]):
        print(json.dumps(line))


def positive(text: str) -> int:
    number = int(text)
    if number < 1:
        raise argparse.ArgumentTypeError("must be at least 1")
    return number


if __name__ == "__main__":
    main()
