"""What these cases share: commands that may fail, reloads, and the runbook's backup and restore for SQLite."""

import re
import subprocess
from pathlib import Path
from types import SimpleNamespace

import rig
from rig import LARKWIRE, Edge, command


def printed(words: str) -> str:
    """The command for SQLite in docs/runbooks/backups.md that has these words."""
    page = (rig.CHECKOUT / "docs/runbooks/backups.md").read_text().split("### SQLite")[1].split("\n### ")[0]
    return next(block for block in re.findall(r"(?:^    .*\n)+", page, re.MULTILINE) if words in block)


BACK_UP, RESTORE = printed("VACUUM INTO"), printed(".restore")


def put(name: str | Path, text: str) -> None:
    Path(name).write_text(text)


def operate(*words: object, store: str = "ledger.db") -> SimpleNamespace:
    """A `larkwire ledger` command that may fail."""
    done = command(LARKWIRE, "ledger", *words, "--ledger", store)
    print(f"$ ledger {' '.join(map(str, words))}: exit {done.code}, {done.body.decode()[:300]!r} {done.error[-300:]!r}")
    return done


def reload(edge: Edge) -> int:
    """`edge --reload`. Gives its exit status."""
    with edge.log.open("a") as log:
        words = [LARKWIRE, "edge", "--config", str(edge.config), "--reload"]
        return subprocess.run(words, stdout=log, stderr=log, check=False).returncode


def change(edge: Edge, old: str, new: str) -> None:
    """Edits the edge's settings."""
    text = edge.config.read_text()
    rig.need(old in text, f"the settings have {old}")
    put(edge.config, text.replace(old, new))
