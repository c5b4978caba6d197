"""The open bugs, as bugs.toml lists them."""

import tomllib
from dataclasses import dataclass, field
from pathlib import Path

HERE = Path(__file__).resolve().parent
ROOT = HERE.parents[1]
LIST = HERE / "bugs.toml"
CASES = HERE / "cases"


@dataclass(frozen=True)
class Bug:
    """A `steady` case always shows its bug. An `unsteady` one races, or depends on timing or load."""

    name: str
    rank: int
    part: str
    what: str
    meanwhile: str
    steady: list[str] = field(default_factory=list)
    unsteady: list[str] = field(default_factory=list)
    # Expected failures in the Rust suites, as FILE::TEST.
    should_panic: list[str] = field(default_factory=list)
    # It has no test yet. Most such bugs are known only from reasoning about the code.
    reasoned: bool = False
    # About how long its slowest case takes. The slowest start first.
    seconds: int = 0

    @property
    def cases(self) -> list[str]:
        return self.steady + self.unsteady


def load() -> list[Bug]:
    """Worst first, and within a rank in the file's order."""
    bugs = [Bug(name, **table) for name, table in tomllib.loads(LIST.read_text()).get("bug", {}).items()]
    return sorted(bugs, key=lambda bug: bug.rank)
