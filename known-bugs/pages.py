"""The two lists that users read: a section of the README, and a page of the manual."""

import re
from pathlib import Path

from catalogue import ROOT, Bug, Group

RANKS = {
    1: "Loses data, runs something twice, answers wrongly, opens a hole, or breaks a main promise",
    2: "Crashes, hangs, stops service, or errs on the safe side",
    3: "Breaks another promise",
}
# Up to this many bugs, the README has a line for each.
SHORT = 15
PAGE = """\
# Known issues

These bugs are open, worst first. A row's [test](../known-bugs/README.md) shows its bug, or one form of it, and is expected to fail.
Where another page promises otherwise, this one is right. The advice follows from each bug's trigger, and is not itself tested.
"""


def readme_section(groups: dict[str, Group], bugs: list[Bug]) -> str:
    if not bugs:
        return "No bug is known to be open."
    lines = ["Worst first. [The full list](docs/known-issues.md) has each open bug, with advice.", ""]
    ranks = {name: [bug.rank for bug in bugs if bug.group == name] for name in groups}
    for name in sorted((name for name in groups if ranks[name]), key=lambda name: min(ranks[name])):
        group, members = groups[name], [bug for bug in bugs if bug.group == name]
        if len(members) == 1:
            lines.append(f"- **{group.title}.** {members[0].what} {members[0].meanwhile}")
        else:
            lines.append(f"- **{group.title}** ({len(members)} bugs). {group.summary} {group.meanwhile}")
    if len(bugs) <= SHORT:
        lines[2:] = [f"- {bug.what} {bug.meanwhile}" for bug in bugs]
    return "\n".join(lines)


def full_list(groups: dict[str, Group], bugs: list[Bug]) -> str:
    text, order = PAGE, list(groups)
    for rank in sorted({bug.rank for bug in bugs}):
        text += f"\n## {RANKS[rank]}\n\n| Kind | What goes wrong | Meanwhile | Test |\n| --- | --- | --- | --- |\n"
        for bug in sorted((bug for bug in bugs if bug.rank == rank), key=lambda bug: order.index(bug.group)):
            links = [f"[case](../known-bugs/cases/{case})" for case in bug.cases]
            links += [f"[test](../{file})" for file in sorted({test.split("::")[0] for test in bug.should_panic})]
            tests = ", ".join(links)
            text += f"| {groups[bug.group].title} | {bug.what} | {bug.meanwhile} | {tests or 'None yet'} |\n"
    return text


def render(groups: dict[str, Group], bugs: list[Bug]) -> dict[Path, str]:
    """What each of the two files should hold."""
    readme = ROOT / "README.md"
    before, after = re.split(r"(?<=\n## Known issues\n).*?(?=\n## )", readme.read_text(), flags=re.DOTALL)
    return {
        readme: f"{before}\n{readme_section(groups, bugs)}\n{after}",
        ROOT / "docs/known-issues.md": full_list(groups, bugs),
    }
