"""The files of this repository."""

import subprocess
from pathlib import Path

ROOT = Path(__file__).resolve().parent.parent


def tracked(pattern: str) -> list[Path]:
    command = ["git", "ls-files", "--cached", "--others", "--exclude-standard", pattern]
    return [ROOT / name for name in subprocess.check_output(command, cwd=ROOT, text=True).splitlines()]
