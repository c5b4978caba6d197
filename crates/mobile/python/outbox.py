# generate.sh appends this to the generated module.
from collections.abc import AsyncGenerator, AsyncIterator, Callable, Iterable
from typing import Any


def _send_outbox(self: Any, client: Any, headers: Iterable[Any] = ()) -> AsyncIterator[Any]:
    """Sends the account's entries in order, with `headers` added, and ends once none is left.

    It raises an `OutboxError` if one has to stay. An entry is deleted only when the loop comes round for the next.
    """
    unbroken: Callable[..., AsyncIterator[Any]] = globals()["_Unbroken"]
    return unbroken(_reports(self, client, list(headers)), globals()["OutboxError"].Cancelled)


async def _reports(outbox: Any, client: Any, headers: list[Any]) -> AsyncGenerator[Any, None]:
    sender = await outbox.sender(client, headers)
    try:
        while report := await sender.next():
            yield report
    finally:
        sender.stop()


globals()["Outbox"].send = _send_outbox
