#!/usr/bin/env python3
"""Keeps the README's known issues, docs/reference/known-issues.md and the cases in step with bugs.toml.

edit.py drop F12 F13    forgets fixed bugs, deletes their cases, and renders
edit.py render          writes both lists from bugs.toml
edit.py check           fails if a list is out of date, a test is missing, or a case is unused
"""

import argparse
import os
import re
import sys
from collections.abc import Iterator
from pathlib import Path

from catalogue import CASES, LIST, ROOT, Bug, load
from pages import render


def unused(bugs: list[Bug]) -> list[Path]:
    return sorted(set(CASES.glob("*.py")) - {CASES / case for bug in bugs for case in bug.cases})


def is_expected_failure(test: str, bug: Bug) -> bool:
    file, _, name = test.partition("::")
    if not file.endswith(".rs"):
        return (ROOT / file).is_file() and bug.name in name and name in (ROOT / file).read_text()
    head = rf'#\[(tokio::)?test\b.*\n *#\[should_panic\(expected = "known bug {bug.name}"\)\]\n *(async )?fn {name}\('
    return (ROOT / file).is_file() and bool(re.search(head, (ROOT / file).read_text()))


def faults() -> Iterator[str]:
    bugs = load()
    for bug in bugs:
        if bool(bug.cases or bug.should_panic) == bug.reasoned:
            yield f"{bug.name} needs either a test or `reasoned = true`"
        for test in bug.should_panic:
            if not is_expected_failure(test, bug):
                yield f'{bug.name}: {test} is no #[test] with #[should_panic(expected = "known bug {bug.name}")]'
        for case in bug.cases:
            if not os.access(CASES / case, os.X_OK):
                yield f"{bug.name}: cases/{case} is missing, or has no run bit"
    for file in unused(bugs):
        yield f"no open bug uses {file.relative_to(ROOT)}"
    for page, text in render(bugs).items():
        if not page.exists() or page.read_text() != text:
            yield f"{page.relative_to(ROOT)} is out of date: run checks/known-bugs/edit.py render"


def remove_table(name: str) -> None:
    table = rf"^\[{re.escape(name)}\]\n(?:(?!\[).*\n?)*"
    LIST.write_text(re.sub(table, "", LIST.read_text(), flags=re.MULTILINE).rstrip() + "\n")


def drop(fixed: set[str]) -> None:
    bugs = load()
    if unknown := fixed - {bug.name for bug in bugs}:
        sys.exit(f"bugs.toml does not list {', '.join(sorted(unknown))}")
    left = [bug for bug in bugs if bug.name not in fixed]
    for name in fixed:
        remove_table(f"bug.{name}")
    for test in (test for bug in bugs if bug.name in fixed for test in bug.should_panic):
        print(f"Take #[should_panic] off {test}")
    # What was unused already may be a case that someone is adding.
    for file in sorted(set(unused(left)) - set(unused(bugs))):
        file.unlink()
        print("deleted", file.relative_to(ROOT))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("action", choices=["drop", "render", "check"])
    parser.add_argument("bugs", nargs="*")
    options = parser.parse_args()
    if (options.action == "drop") != bool(options.bugs):
        parser.error("drop takes the names of bugs, and the other actions take none")
    if options.action == "check":
        sys.exit("\n".join(faults()) or None)
    drop(set(options.bugs))
    for page, text in render(load()).items():
        page.write_text(text)


if __name__ == "__main__":
    main()
