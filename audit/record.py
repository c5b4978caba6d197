"""What a scene writes down: what phones sent and got, what backends ran, and what was seen of the edges."""

import json
from collections import defaultdict
from dataclasses import asdict, dataclass, field
from functools import cached_property
from pathlib import Path
from typing import Any

Fields = list[list[str]]
Json = dict[str, Any]

DEADLINE = 30


@dataclass
class Order:
    """One use of the client. A call, such as one payment, may take several."""

    call: str
    kind: str
    phone: int
    method: str
    target: str
    headers: Fields
    # The record holds its SHA-256.
    body: str = ""
    # send, stream (the body), keyed (the extension), prepare (and send), resume or status.
    verb: str = "send"
    handle: str | None = None
    deadline: float = DEADLINE
    cancel_after: float | None = None
    read_after: float = 0
    # load, sweep (once all faults have ended) or settled (once the operator has settled every doubt).
    phase: str = "load"
    send: str = ""


@dataclass
class Send:
    order: Order
    began: float
    ended: float = 0
    endings: list[Json] = field(default_factory=list)

    @property
    def ending(self) -> Json:
        return self.endings[0] if self.endings else {}

    @property
    def outcome(self) -> str:
        return str(self.ending.get("outcome", "Hanging"))

    @property
    def verdict(self) -> str | None:
        return dict(self.ending.get("headers", [])).get("larkwire-verdict")

    @property
    def answered(self) -> bool:
        """It got a whole response that claims to be a backend's, and is no refusal."""
        return self.outcome == "Response" and self.verdict in (None, "replayed") and self.ending["status"] != 401

    def __str__(self) -> str:
        ending = f"{self.outcome} {self.ending.get('status', '')} {self.verdict or ''} {self.ending.get('error', '')}"
        return f"{self.order.send} ({self.order.kind}, {self.order.verb}, at {self.began:.1f}): {ending.strip()}"


@dataclass
class Record:
    sends: list[Send]
    runs: list[Json]
    # The scene's settings, the edges' peaks, the ledger's doubts and the processes that ended unasked.
    facts: Json

    @cached_property
    def runs_of(self) -> dict[str, list[Json]]:
        """By call."""
        found = defaultdict(list)
        for run in self.runs:
            found[run["call"]].append(run)
        return found

    @cached_property
    def payments(self) -> dict[str, list[Send]]:
        found = defaultdict(list)
        for send in self.sends:
            if send.order.kind == "payment":
                found[send.order.call].append(send)
        return found

    def effects(self, call: str) -> list[Json]:
        return [run for run in self.runs_of[call] if not run["refused"]]

    def cpu_during(self, send: Send) -> str:
        schedules = self.facts["schedules"]
        samples = schedules[send.order.phone % len(schedules)]
        first = max((sample for sample in samples if sample[0] <= send.began), default=samples[0])
        last = min((sample for sample in samples if sample[0] >= send.ended), default=samples[-1])
        seconds, ran, waited = (after - before for before, after in zip(first, last, strict=True))
        return f"In those {seconds:.1f} s the phones' two threads ran {ran:.1f} s, and waited {waited:.1f} s for a CPU"

    @staticmethod
    def load(folder: Path) -> "Record":
        sends = [Send(**{**line, "order": Order(**line["order"])}) for line in lines(folder / "sends.jsonl")]
        return Record(sends, load_runs(folder), json.loads((folder / "facts.json").read_text()))


def save(folder: Path, sends: list[Send], facts: Json) -> None:
    with (folder / "sends.jsonl").open("w") as file:
        file.writelines(json.dumps(asdict(send)) + "\n" for send in sends)
    (folder / "facts.json").write_text(json.dumps(facts, indent=1))


def load_runs(folder: Path) -> list[Json]:
    return [run for path in sorted(folder.glob("runs-*.jsonl")) for run in lines(path)]


def lines(path: Path) -> list[Json]:
    """A backend that was killed while it wrote a line had not yet acted on it."""
    return [json.loads(line) for line in path.read_bytes().splitlines(keepends=True) if line.endswith(b"\n")]
