"""The same as app.js, for gunicorn and uvicorn. KEYS names the log."""

import os
from collections.abc import Awaitable, Callable
from typing import Any

LOG = os.open(os.environ["KEYS"], os.O_WRONLY | os.O_APPEND | os.O_CREAT)
Message = dict[str, Any]


def wsgi(request: Message, start: Callable[[str, list[tuple[str, str]]], object]) -> list[bytes]:
    if request["wsgi.input"].read() and (key := request.get("HTTP_IDEMPOTENCY_KEY")):
        os.write(LOG, key.encode() + b"\n")
    start("200 OK", [("content-length", "0")])
    return []


async def asgi(scope: Message, receive: Callable[[], Awaitable[Message]], send: Callable[[Message], Any]) -> None:
    if (await receive()).get("body") and (key := dict(scope["headers"]).get(b"idempotency-key")):
        os.write(LOG, key + b"\n")
    await send({"type": "http.response.start", "status": 200, "headers": [(b"content-length", b"0")]})
    await send({"type": "http.response.body"})
