"""Prints results as the rows of Markdown tables."""

from rig import Report


def lost(report: Report) -> int:
    return int(report["failed"] + report["unfinished"])


def wait(ms: float) -> str:
    return "never" if ms >= 1e9 else f"{ms:.0f}"


def waits(report: Report, kind: str) -> str:
    return "/".join(wait(report[f"{kind}_ms"][at]) for at in ("p50", "p99"))


def row(*cells: object) -> None:
    print("", *cells, "", sep="|", flush=True)
