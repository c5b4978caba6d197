# generate.sh appends this to the generated module. It keeps Rust from ever calling Python: see src/python.rs.
import asyncio
import contextlib
import contextvars
import ctypes
import hashlib
import http.client
import inspect
import io
import itertools
import os
import stat
import threading
import weakref
from collections.abc import AsyncGenerator, AsyncIterable, AsyncIterator, Callable, Iterable, Iterator
from typing import Any


def _await_by_wake_ups(module: dict[str, Any]) -> None:
    library, checked = module["_UniffiLib"], module["_uniffi_rust_call_with_error"]
    library.larkwire_next_wake_up.restype = ctypes.c_uint64
    library.larkwire_poll.argtypes = (ctypes.c_void_p, ctypes.c_uint64, ctypes.c_uint64)
    library.larkwire_poll.restype = ctypes.c_bool
    waiters: dict[int, asyncio.Future[None]] = {}
    numbers = itertools.count()
    Step = Callable[..., Any]

    async def call(future: int, poll: Step, complete: Step, free: Step, lift: Step, errors: object) -> Any:
        waiter = next(numbers)
        try:
            while True:
                woken = waiters[waiter] = asyncio.get_running_loop().create_future()
                if library.larkwire_poll(poll, future, waiter):
                    return lift(checked(errors, complete, future))
                await woken
        except (asyncio.CancelledError, GeneratorExit):
            # UniFFI frees a result's memory only when it is read.
            with contextlib.suppress(Exception):  # the result is an error, or there is none yet
                lift(checked(errors, complete, future))
            raise
        finally:
            waiters.pop(waiter, None)
            free(future)

    def resume(woken: asyncio.Future[None]) -> None:
        if not woken.done():
            woken.set_result(None)

    def wake(waiter: int) -> None:
        if (woken := waiters.pop(waiter, None)) is not None:
            with contextlib.suppress(RuntimeError):  # its loop has closed
                woken.get_loop().call_soon_threadsafe(resume, woken)

    def relay() -> None:
        while True:
            wake(library.larkwire_next_wake_up())

    def start() -> None:
        threading.Thread(target=relay, name="larkwire", daemon=True).start()

    module["wake_directly"]()
    module["_uniffi_rust_call_async"] = call
    start()
    if hasattr(os, "register_at_fork"):
        os.register_at_fork(after_in_child=start)


def _never_copy_pointers(module: dict[str, Any]) -> None:
    """Each object owns a pointer into Rust. Python's own copy of that would outlive it, and then name another."""

    def refuse(self: object) -> None:
        raise TypeError(f"cannot pickle a larkwire.{type(self).__name__}")

    def hand_over(self: Any) -> tuple[object, ...]:
        return type(self).parse, (self.stored(),)

    for each in module.values():
        if "_uniffi_clone_handle" in getattr(each, "__dict__", ()):
            each.__copy__ = lambda self: self
            each.__deepcopy__ = lambda self, _memo: self
            each.__reduce__ = refuse
    module["Handle"].__reduce__ = hand_over


def _pickle_errors(module: dict[str, Any]) -> None:
    """Python rebuilds an exception from its message, but the generated ones take their fields."""

    def reduce(self: Exception) -> tuple[object, ...]:
        fields = inspect.signature(type(self)).parameters
        return type(self), tuple(getattr(self, field) for field in fields), vars(self)

    for family in ("RequestError", "InvalidInput", "OutboxError"):
        for variant in module[family].__subclasses__():
            variant.__reduce__ = reduce


class _Unbroken:
    """An async generator that has failed or been cancelled says from then on that it has ended. This goes on failing."""

    def __init__(self, items: AsyncGenerator[Any, None], cancelled: Callable[[], Exception]) -> None:
        self._items = items
        self._cancelled = cancelled
        self._failure: Exception | None = None
        self._has_ended = False

    def __aiter__(self) -> "_Unbroken":
        return self

    async def __anext__(self) -> Any:
        if self._failure:
            raise self._failure
        try:
            return await anext(self._items)
        except StopAsyncIteration:
            self._has_ended = True
            raise
        except BaseException as failure:
            self._failure = failure if isinstance(failure, Exception) else self._cancelled()
            raise

    async def aclose(self) -> None:
        if not self._has_ended:
            self._failure = self._failure or self._cancelled()
        await self._items.aclose()


class _UploadSteps:
    """A wait that is cancelled changes nothing."""

    def __init__(self, call: Any) -> None:
        self._call = call
        self._seen = 0

    def __aiter__(self) -> "_UploadSteps":
        return self

    async def __anext__(self) -> int:
        uploaded: int = await self._call.watch_uploaded(self._seen + 1)
        if uploaded <= self._seen:
            raise StopAsyncIteration
        self._seen = uploaded
        return uploaded

    async def aclose(self) -> None:
        """It holds nothing."""


async def _chunks(call: Any) -> AsyncGenerator[bytes, None]:
    with _cancelling_on_failure(call):
        offset = 0
        while chunk := await call.read(offset):
            offset += len(chunk)
            yield chunk


class _CallExtras:
    """Methods of `Call`. If one fails, is cancelled or is left early, so is the request."""

    async def response(self: Any) -> Any:
        """The whole response, of up to 64 MiB."""
        with _cancelling_on_failure(self):
            return await self.read_all()

    def body(self: Any) -> AsyncIterator[bytes]:
        """The response's body, as it comes."""
        return _Unbroken(_chunks(self), globals()["RequestError"].Cancelled)

    async def write_all(self: Any, pieces: Iterable[bytes] | AsyncIterable[bytes]) -> None:
        """Writes each of `pieces` and finishes, unless the server answers and takes no more. Read the response next."""
        with _cancelling_on_failure(self):
            if isinstance(pieces, bytes | bytearray | str):
                raise TypeError("write_all takes pieces of bytes: pass [data] for a single one")
            earlier = _cancellations()
            async for piece in pieces if isinstance(pieces, AsyncIterable) else _in_turn(pieces, self):
                if not await self.offer(piece if isinstance(piece, bytes) else bytes(memoryview(piece))):
                    return
            # A generator may catch the cancellation and end as if it were whole.
            if _cancellations() > earlier:
                raise asyncio.CancelledError
            self.finish()

    def progress(self: Any) -> AsyncIterator[int]:
        """`uploaded()`, each time that it has grown. Leaving this one early cancels nothing."""
        return _UploadSteps(self)


@contextlib.contextmanager
def _cancelling_on_failure(call: Any) -> Iterator[None]:
    try:
        yield
    except BaseException:
        call.cancel()
        raise


def _cancellations() -> int:
    task = asyncio.current_task()
    return task.cancelling() if task else 0


# Those that cannot be rewound, and that an upload has read from. Another would get only the rest.
_spent_files: weakref.WeakValueDictionary[int, io.IOBase] = weakref.WeakValueDictionary()


async def _read(file: io.RawIOBase | io.BufferedIOBase, call: Any, can_rewind: bool) -> bytes | None:
    """No cancel stops a read that has begun, and that must not take a piece of the next upload."""
    reading = asyncio.get_running_loop().run_in_executor(None, contextvars.copy_context().run, file.read, 256 * 1024)
    try:
        return await asyncio.shield(reading)
    except asyncio.CancelledError:
        call.cancel()
        # A pipe's read may never end.
        while can_rewind and not reading.done():
            with contextlib.suppress(asyncio.CancelledError, Exception):
                await asyncio.shield(reading)
        reading.cancel()
        raise


def _can_rewind(file: io.IOBase) -> bool:
    # A GzipFile claims to seek, whatever it reads from.
    source = getattr(file, "fileobj", None) or getattr(file, "raw", None)
    try:
        return file.seekable() and (not isinstance(source, io.IOBase) or _can_rewind(source))
    except AttributeError:  # a member of a tar file that is read as a stream
        return False


def _version(source: Any) -> tuple[int, int] | None:
    """The size and the time of the regular file that `source` reads from, if there is one."""
    try:
        status = os.fstat(source.fileno())
    except (AttributeError, OSError, ValueError):
        return None
    return (status.st_size, status.st_mtime_ns) if stat.S_ISREG(status.st_mode) else None


async def _digest(descriptor: int, start: int, end: int) -> bytes:
    """Of that part of a file. It leaves the file's position alone, so a cancel need not wait for it."""
    digest, step = hashlib.sha256(), 1 << 20

    def add(offset: int) -> None:
        digest.update(os.pread(descriptor, min(step, end - offset), offset))

    for offset in range(start, end, step):
        await asyncio.to_thread(add, offset)
    return digest.digest()


async def _in_turn(pieces: Iterable[bytes], call: Any) -> AsyncIterator[bytes]:
    if _version(pieces) and isinstance(file := getattr(pieces, "file", pieces), io.BufferedRandom):
        # What the app has just written must not pass for a change.
        file.flush()
    version = _version(pieces)
    # A write through a memory mapping may move none of the file's times.
    part = None
    file = getattr(pieces, "file", pieces)
    if version and isinstance(file, io.FileIO | io.BufferedReader | io.BufferedRandom) and file.seekable():
        part = (file.fileno(), file.tell(), version[0])
    digest = await _digest(*part) if part else None
    if isinstance(pieces, io.RawIOBase | io.BufferedIOBase):
        if id(pieces) in _spent_files:
            raise ValueError("an earlier upload has read from this file, which cannot be rewound")
        can_rewind = _can_rewind(pieces)
        if not can_rewind:
            _spent_files[id(pieces)] = pieces
        # A file would give its lines, which can have any length.
        while piece := await _read(pieces, call, can_rewind):
            yield piece
        if piece is None:
            raise BlockingIOError("the file has not ended, but does not wait for more: pass an async iterable instead")
        # One whose connection is cut just ends, but knows what it lacks.
        if isinstance(pieces, http.client.HTTPResponse) and pieces.length:
            raise http.client.IncompleteRead(b"", pieces.length)
    else:
        for piece in pieces:
            yield piece
    # A file that is truncated just ends.
    now = _version(pieces)
    if version and now and (now != version or (part and await _digest(*part) != digest)):
        raise OSError("the file has changed during its upload")


async def _next_record(records: Any) -> Any:
    if (record := await records.next_record()) is None:
        raise StopAsyncIteration
    return record


def _extend_call(module: dict[str, Any]) -> None:
    for name, method in inspect.getmembers(_CallExtras, inspect.isfunction):
        setattr(module["Call"], name, method)


_extend_call(globals())
globals()["Records"].__aiter__ = lambda records: records
globals()["Records"].__anext__ = _next_record
_await_by_wake_ups(globals())
_pickle_errors(globals())
_never_copy_pointers(globals())
