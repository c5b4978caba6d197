#!/usr/bin/env python3
"""Times `larkwire outbox`, from empty to full and with long bodies. Each entry must run once.

Usage: bench/outbox.py LARKWIRE [--folder FOLDER]
"""

import argparse
import json
import os
import statistics
import subprocess
import tempfile
import time
import urllib.request
from contextlib import ExitStack
from pathlib import Path

from servers import make_certificate, serve


def timed(folder: Path, *command: str) -> tuple[float, str]:
    began = time.perf_counter()
    output = subprocess.check_output(command, cwd=folder, text=True)
    return time.perf_counter() - began, output


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("larkwire", type=lambda path: str(Path(path).resolve()))
    parser.add_argument("--folder", help="on the disk to measure")
    args = parser.parse_args()
    with tempfile.TemporaryDirectory(dir=args.folder) as name, ExitStack() as stack:
        folder = Path(name)
        make_certificate(folder, "localhost")
        backend = serve(stack, folder, [args.larkwire, "backend", "--listen", "127.0.0.1:0"])
        flags = f"--backend http://127.0.0.1:{backend} --cert cert.pem --key key.pem --ledger ledger.db --workers 1"
        edge = serve(stack, folder, [args.larkwire, "edge", "--listen", "127.0.0.1:0", *flags.split()])
        outbox = (args.larkwire, "outbox")
        total = 0
        for count, size in ((10_000, 300), (5, 8 << 20)):
            (folder / "body").write_bytes(os.urandom(size))
            add = (*outbox, "add", "outbox", f"https://localhost:{edge}/pay", "-d", "@body")
            times, ids = zip(*(timed(folder, *add) for _ in range(count)), strict=True)
            took, output = timed(folder, *outbox, "send", "outbox", "--ca", "cert.pem")
            reports = [json.loads(line) for line in output.splitlines()]
            assert [report["id"] for report in reports] == [each.strip() for each in ids]
            assert all(report["status"] in (200, 201) for report in reports)
            total += count
            first, last = (1000 * statistics.median(part) for part in (times[:100], times[-100:]))
            print(f"{count} entries of {size} bytes: add {first:.1f} ms at first and {last:.1f} at last", end="")
            print(f", send {1000 * took / count:.1f} ms each")
        with urllib.request.urlopen(f"http://127.0.0.1:{backend}/_backend/executions") as executions:
            assert list(json.load(executions).values()) == [1] * total


if __name__ == "__main__":
    main()
