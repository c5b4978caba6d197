"""What a scene writes down: what phones sent and got, what backends ran, and what was seen of the edges."""

import json
from collections import Counter, defaultdict
from dataclasses import asdict, dataclass, field
from functools import cached_property
from pathlib import Path
from typing import Any

Fields = list[list[str]]
Json = dict[str, Any]

DEADLINE = 30


@dataclass(frozen=True)
class Plan:
    """What a request tells the backend to do. Times are in ms."""

    size: int
    status: int = 200
    # This much of the body is the same each time that the call runs, so that a splice of two runs shows.
    same: int = 0
    # Whether a header tells the runs apart.
    named: int = 1
    chunked: int = 0
    wait: int = 0
    # One run in four waits this much longer, which draws a hedge.
    straggle: int = 0
    # Between the pieces of the body.
    gap: int = 0
    # The body breaks off halfway.
    broken: int = 0
    # The handler acts on the head alone. With 1 it never reads the request's body, and with 2 only after its wait.
    # With 3 it answers at once, and reads the body later.
    eager: int = 0
    # The response is an event stream.
    events: int = 0
    # Over HTTP/1.1 the response has neither a length nor chunks.
    unframed: int = 0


@dataclass
class Order:
    """One use of the client. A call, such as one payment, may take several."""

    call: str
    kind: str
    phone: int
    method: str
    target: str
    headers: Fields
    # The record holds its SHA-256 and its size.
    body: str = ""
    size: int = 0
    # send, stream (the body), keyed or latest (the extensions), prepare (and send), resume, status or outbox.
    verb: str = "send"
    handle: str | None = None
    deadline: float = DEADLINE
    cancel_after: float | None = None
    read_after: float = 0
    # load, sweep (once all faults have ended) or settled (once the operator has settled every doubt).
    phase: str = "load"
    send: str = ""

    @property
    def plan(self) -> Plan:
        return Plan(**json.loads(dict(self.headers)["x-plan"]))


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

    @property
    def replaced(self) -> bool:
        """It was a latest value that gave way to a newer one."""
        return self.outcome == "NotProcessed" and "has replaced it" in self.ending.get("error", "")

    @property
    def called_completed(self) -> bool:
        """It was told that the payment ran, and got no response."""
        return self.verdict == "completed" or "completed" in f"{self.outcome} {self.ending.get('error')}".lower()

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

    @cached_property
    def gateway_failures(self) -> dict[str, Json]:
        """By key, the last runs that answered 502 or 504, as a proxy would that had lost the backend's answer."""
        last = {run["key"].strip('"'): run for run in sorted(self.runs, key=lambda run: run["at"]) if run["key"]}
        return {key: run for key, run in last.items() if run.get("answer", {}).get("status") in (502, 504)}

    def effects(self, call: str) -> list[Json]:
        return [run for run in self.runs_of[call] if not run["refused"]]

    def faults(self, *names: str) -> list[Json]:
        """Those whose names begin with one of these."""
        return [fault for fault in self.facts["faults"] if fault["name"].startswith(names)]

    def cpu_between(self, start: float, end: float) -> str:
        """Tells a process that was late from one that was given no CPU."""
        waits = Counter[str]()
        for began, ended, waited in self.facts["waits"]:
            if began < end and ended > start:
                waits.update(waited)
        longest = ", ".join(f"{name} {seconds:.2f} s" for name, seconds in waits.most_common(4))
        return f"Waits for a CPU in those {end - start:.1f} s: {longest or 'none'}"

    @staticmethod
    def load(folder: Path) -> "Record":
        sends = [Send(**{**line, "order": Order(**line["order"])}) for line in lines(folder / "sends.jsonl")]
        facts = json.loads((folder / "facts.json").read_text())
        return Record(sends, load_runs(folder), facts)


def save(folder: Path, sends: list[Send], facts: Json) -> None:
    with (folder / "sends.jsonl").open("w") as file:
        file.writelines(json.dumps(asdict(send)) + "\n" for send in sends)
    (folder / "facts.json").write_text(json.dumps(facts, indent=1))


def load_runs(folder: Path) -> list[Json]:
    runs: dict[int, Json] = {}
    for path in [*sorted(folder.glob("runs-*.jsonl")), *folder.glob("attempts/*.jsonl")]:
        for line in lines(path):
            runs.setdefault(line["run"], {"backend": path.stem.replace("runs-", "backend")}).update(line)
    return list(runs.values())


def lines(path: Path) -> list[Json]:
    """A backend that was killed while it wrote a line had not yet acted on it."""
    return [json.loads(line) for line in path.read_bytes().splitlines(keepends=True) if line.endswith(b"\n")]
