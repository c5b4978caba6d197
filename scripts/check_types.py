#!/usr/bin/env python3
"""Runs `mypy --strict` on all Python source. Tests need no annotations.

The files of a folder import each other by their bare names, so each folder is checked by itself.
"""

import subprocess
import sys
from collections import defaultdict
from pathlib import Path

from repository import ROOT, tracked

TEST_FOLDERS = {"tests", "cases"}
# These import what only their own installs or builds provide.
IMPORT_THE_ABSENT = ["larkwire_guard", "crates/mobile/timing", "bench/plot"]


def is_python(file: Path) -> bool:
    if file.suffix or not file.is_file():
        return file.suffix == ".py"
    with file.open("rb") as content:
        return content.readline().startswith(b"#!/usr/bin/env python")


def programs() -> dict[Path, list[Path]]:
    """The source files, by the folder that their imports start from."""
    found = defaultdict(list)
    for file in tracked("*"):
        if is_python(file) and TEST_FOLDERS.isdisjoint(file.relative_to(ROOT).parts):
            found[next(folder for folder in file.parents if not (folder / "__init__.py").exists())].append(file)
    return found


def passes(files: list[Path]) -> bool:
    command = ["mypy", "--strict", "--scripts-are-modules", "--no-error-summary", "--cache-dir=target/mypy"]
    if any(name in str(file) for file in files for name in IMPORT_THE_ABSENT):
        command.append("--ignore-missing-imports")
    return subprocess.run([*command, *files], cwd=ROOT, check=False).returncode == 0


if __name__ == "__main__":
    failed = [str(folder.relative_to(ROOT)) for folder, files in programs().items() if not passes(files)]
    sys.exit(f"mypy found faults in {', '.join(failed)}" if failed else None)
