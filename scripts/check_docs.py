#!/usr/bin/env python3
"""Checks that the links of every Markdown file lead somewhere, and that the tests it names exist."""

import re
import sys
from collections.abc import Iterator
from pathlib import Path

from repository import ROOT, tracked

# The journal is history, so it may name tests that are gone.
TEST_LISTS = ["docs/concepts/guarantees.md", "docs/concepts/limits.md", "crates/qpack/known-faults.md"]
# A table's last column, or a line that is labelled so.
NAMES_TESTS = r"(?:\||\*\*Tests?:\*\*)([^|\n]*)\|?$"


def prose(page: Path) -> str:
    return re.sub(r"```.*?```", "", page.read_text(), flags=re.DOTALL)


def anchors(page: Path) -> set[str]:
    headings = re.findall(r"^#+ (.*)", prose(page), flags=re.MULTILINE)
    return {re.sub(r"[^\w -]", "", heading.lower()).replace(" ", "-") for heading in headings}


def broken_links(page: Path) -> Iterator[str]:
    for link in re.findall(r"\]\((?!https?:)([^)\s]+)\)", prose(page)):
        name, _, anchor = link.partition("#")
        target = page.parent / name if name else page
        if not target.exists() or (anchor and anchor not in anchors(target)):
            yield f"{page.relative_to(ROOT)}: the link {link} leads nowhere"


def missing_tests() -> Iterator[str]:
    code = "".join(path.read_text() for kind in ("rs", "py") for path in tracked(f"crates/*.{kind}"))
    defined = set(re.findall(r"\b(?:fn|mod|def) (\w+)", code))
    for page in TEST_LISTS:
        for cell in re.findall(NAMES_TESTS, (ROOT / page).read_text(), flags=re.MULTILINE):
            for name in re.findall(r"`(\w+)(?:::\*)?`", cell):
                if name not in defined:
                    yield f"{page}: there is no test {name}"


if __name__ == "__main__":
    faults = [fault for page in tracked("*.md") for fault in broken_links(page)] + list(missing_tests())
    sys.exit("\n".join(faults) or None)
