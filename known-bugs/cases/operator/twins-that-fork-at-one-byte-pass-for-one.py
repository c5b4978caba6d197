#!/usr/bin/env python3
"""It tests the guard's logic alone, since we could not make two real timelines fork at the same byte.

Node a has the timeline 2 of its own trial, which a switch of WAL files has taken far. Nodes b and c have the live timeline 2, with
confirmed payments. The election must not take a to hold them. --control: a's timeline forks earlier.
"""

from kit import *

PATRONI = pathlib.Path(os.environ.get("LARKWIRE_PATRONI", "/opt/larkwire-patroni"))
ELECTION = f"""
from types import SimpleNamespace
from larkwire_guard.election import Record, Report, Tally
twin, live = {{1: {90 if CONTROL else 100}, 2: 900}}, {{1: 100, 2: 200}}
reports = {{"a": Report(twin, False), "b": Report(live, True, False), "c": Report(live, False, False)}}
print(Tally(SimpleNamespace(record=Record(1, 1), size=3), reports).proves("a"))
"""


def case():
    hooks = pathlib.Path(os.environ["CHECKOUT"]) / "crates/ledger/cluster/bin"
    verdict = subprocess.check_output([PATRONI / "bin/python", "-Bc", ELECTION], cwd=hooks, text=True).strip()
    say("node a is proved to hold every commit:", verdict)
    return verdict == "True"


main(case)
