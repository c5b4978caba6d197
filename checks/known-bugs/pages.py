"""The two lists that users read: a section of the README, and a page of the manual."""

from pathlib import Path

from catalogue import ROOT, Bug

RANKS = {
    1: "Loses data, runs something twice, answers wrongly, opens a hole, or breaks a main promise",
    2: "Crashes, hangs, stops service, or errs on the safe side",
    3: "Breaks another promise",
}
PAGE = """\
# Known issues

These bugs are open, worst first. A row's [test](../../checks/known-bugs/README.md) shows its bug, or one form of it, and is expected to fail.
Where another page promises otherwise, this one is right. The advice follows from each bug's trigger, and is not itself tested.
What no system can fix is under [limits](../concepts/limits.md).
"""


def by_rank(bugs: list[Bug]) -> dict[str, list[Bug]]:
    ranks = sorted({bug.rank for bug in bugs})
    return {RANKS[rank]: [bug for bug in bugs if bug.rank == rank] for rank in ranks}


def readme_section(bugs: list[Bug]) -> str:
    """It has a line for each bug. Those of every rank but the worst are folded away."""
    text = f"{len(bugs)} bugs are open. [Known issues](docs/reference/known-issues.md) has advice and their tests.\n"
    for title, members in by_rank(bugs).items():
        lines = "".join(f"- {bug.what} ({bug.name})\n" for bug in members)
        if title == RANKS[1]:
            text += (
                f"\n**{len(members)} can lose data, run something twice, answer wrongly or open a hole:**\n\n{lines}"
            )
        else:
            text += f"\n<details>\n<summary>{title} ({len(members)})</summary>\n\n{lines}\n</details>\n"
    return text


def full_list(bugs: list[Bug]) -> str:
    text = PAGE
    for title, members in by_rank(bugs).items():
        text += f"\n## {title}\n\n| Bug | Part | What goes wrong | Meanwhile | Test |\n{'| --- ' * 5}|\n"
        for bug in members:
            links = [f"[case](../../checks/known-bugs/cases/{case})" for case in bug.cases]
            links += [f"[test](../../{file})" for file in sorted({test.split("::")[0] for test in bug.should_panic})]
            text += f"| {bug.name} | {bug.part} | {bug.what} | {bug.meanwhile} | {', '.join(links) or 'None yet'} |\n"
    return text


def render(bugs: list[Bug]) -> dict[Path, str]:
    """What each of the two files should hold. The section is the README's last."""
    readme = ROOT / "README.md"
    before, heading, _ = readme.read_text().partition("\n## Known issues\n")
    return {
        readme: f"{before}{heading}\n{readme_section(bugs)}",
        ROOT / "docs/reference/known-issues.md": full_list(bugs),
    }
