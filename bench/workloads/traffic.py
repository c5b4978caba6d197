"""Turns an app's actions into timed requests, with bursts, pauses and quiet phones."""

import zlib
from collections.abc import Callable, Iterator
from dataclasses import dataclass
from typing import Literal, Protocol, TypedDict

from phone import Phone

Headers = list[tuple[str, str]]
Class = Literal["tile", "ride", "payment", "other"]
Line = TypedDict(
    "Line",
    {
        "phone": int,
        "at_ms": int,
        "method": str,
        "path": str,
        "headers": Headers,
        "request_bytes": int,
        "response_bytes": int,
        "class": Class,
        "fresh_bytes": float,
    },
)


@dataclass
class Request:
    kind: Class
    method: str
    path: str
    headers: Headers
    typical_response_bytes: int
    request_bytes: int = 0


Action = Callable[[], Iterator[Request]]
"""One thing that a user or a timer does. The clock moves between its requests."""


class App(Protocol):
    mean_pause_ms: int
    """The mean time between actions on a phone of ordinary activity."""

    def actions(self) -> dict[Action, int]:
        """Each action with its relative frequency."""


def run(phone: Phone, app: App, duration_ms: int) -> Iterator[Line]:
    rng = phone.rng
    actions = app.actions()
    activity = rng.choice([0.1, 0.5, 1, 1, 2])
    phone.at_ms = rng.randrange(min(3000, duration_ms))
    while True:
        [action] = rng.choices(list(actions), list(actions.values()))
        for request in action():
            if phone.at_ms >= duration_ms:
                return
            yield send(phone, request)
            phone.at_ms += rng.randrange(2, 40)
        # The floor keeps a run of bursts from outpacing the link.
        phone.at_ms += 250 + int(rng.expovariate(activity / app.mean_pause_ms))
        if rng.random() < 0.03:
            phone.at_ms += rng.randrange(5000, 30_000)


def send(phone: Phone, request: Request) -> Line:
    headers = list(request.headers)
    if request.method in ("POST", "PATCH"):
        headers.append(("idempotency-key", phone.uuid()))
    phone.sequence += 1
    text = "\n".join([request.path, *(value for _, value in headers)])
    # The format allows one response size for each path.
    percent = 50 + zlib.crc32(request.path.encode()) % 101
    return {
        "phone": phone.number,
        "at_ms": phone.at_ms,
        "method": request.method,
        "path": request.path,
        "headers": headers,
        "request_bytes": request.request_bytes,
        "response_bytes": request.typical_response_bytes * percent // 100,
        "class": request.kind,
        "fresh_bytes": phone.take_fresh_bytes(text),
    }
