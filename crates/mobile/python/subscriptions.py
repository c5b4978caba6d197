# generate.sh appends this to the generated module.
import asyncio
import collections
import inspect
from collections.abc import Awaitable, Callable
from typing import Any, Self

_HeaderSource = Callable[[bool], list[Any] | Awaitable[list[Any]]]


class Subscription:
    """The events of `Client.subscribe`. A wait that is cancelled loses none. Close it, or use it with `async with`."""

    def __init__(
        self, feed: Any, fresh_headers: _HeaderSource | None, on_trouble: Callable[[str], object] | None
    ) -> None:
        self._feed = feed
        self._fresh_headers = fresh_headers
        self._on_trouble = on_trouble
        self._unread: collections.deque[Any] = collections.deque()
        self._has_ended = False
        self._answering: asyncio.Task[None] | None = None

    def __del__(self) -> None:
        self._stop_answering()

    def close(self) -> None:
        """Closes its stream, and ends any loop over it."""
        self._has_ended = True
        self._unread.clear()
        self._feed.cancel()
        self._stop_answering()

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, *_: object) -> None:
        self.close()

    def __aiter__(self) -> Self:
        return self

    async def __anext__(self) -> Any:
        while not self._unread and not self._has_ended:
            await self._feed.until_news()
            if self._has_ended:
                break
            news = self._feed.take()
            self._unread.extend(news.events)
            self._has_ended = news.has_ended
            if self._has_ended or news.question:
                self._stop_answering()
            if news.question and self._fresh_headers:
                self._answering = asyncio.create_task(_answer(news.question, self._fresh_headers))
            if news.trouble is not None and self._on_trouble:
                self._on_trouble(news.trouble)
        if not self._unread:
            raise StopAsyncIteration
        return self._unread.popleft()

    def _stop_answering(self) -> None:
        task, self._answering = self._answering, None
        if task and not task.get_loop().is_closed():
            task.get_loop().call_soon_threadsafe(task.cancel)


async def _answer(question: Any, fresh_headers: _HeaderSource) -> None:
    try:
        headers = fresh_headers(question.was_unauthorized())
        headers = await headers if inspect.isawaitable(headers) else headers
    except BaseException as failure:
        question.lack(repr(failure))
        if not isinstance(failure, Exception):
            raise
        return
    try:
        question.give(headers)
    except (AttributeError, TypeError, ValueError) as failure:
        question.give_invalid(f"fresh_headers must give a list of Header: {failure}")


def _subscribe(
    self: Any,
    request: Any,
    fresh_headers: _HeaderSource | None = None,
    on_trouble: Callable[[str], object] | None = None,
) -> Subscription:
    """The server-sent events of a GET, each once and in order, through tunnels, new networks and lost edges.

    `fresh_headers` runs before each stream opens, and is told whether its last headers got 401. If it raises, it is
    asked again after a pause. `on_trouble` hears why there is no stream, while the client goes on trying.
    """
    return Subscription(self.event_feed(request, fresh_headers is not None), fresh_headers, on_trouble)


globals()["Client"].subscribe = _subscribe
globals()["__all__"].append("Subscription")
