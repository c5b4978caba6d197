# generate.sh appends this to the generated module. It keeps Rust from ever calling Python: see src/python.rs.
import asyncio
import contextlib
import ctypes
import inspect
import os
import threading
from collections.abc import Callable
from typing import Any


def _relay_wake_ups(module: dict[str, Any]) -> None:
    library = module["_UniffiLib"]
    library.larkwire_next_wake_up.restype = ctypes.c_uint64
    waiters = module["_UniffiContinuationHandleMap"]
    resume: Callable[..., None] = module["_uniffi_set_future_result"]
    callback_type = module["_UNIFFI_RUST_FUTURE_CONTINUATION_CALLBACK"]
    module["_uniffi_continuation_callback"] = ctypes.cast(library.larkwire_post_wake_up, callback_type)

    def relay() -> None:
        while True:
            waiter, poll = divmod(library.larkwire_next_wake_up(), 2)
            loop, future = waiters.remove(waiter)
            with contextlib.suppress(RuntimeError):  # its loop has closed
                loop.call_soon_threadsafe(resume, future, poll)

    def start() -> None:
        threading.Thread(target=relay, name="larkwire", daemon=True).start()

    def start_after_fork() -> None:
        waiters._lock = threading.Lock()  # one of the parent's threads may have held it
        start()

    start()
    if hasattr(os, "register_at_fork"):
        os.register_at_fork(after_in_child=start_after_fork)


def _free_abandoned_results(module: dict[str, Any]) -> None:
    """UniFFI frees a result's memory only when it is read, and a cancelled caller never reads it."""
    call, checked = module["_uniffi_rust_call_async"], module["_uniffi_rust_call_with_error"]
    Step = Callable[..., Any]

    async def call_and_free(future: int, poll: Step, complete: Step, free: Step, lift: Step, errors: object) -> Any:
        try:
            return await call(future, poll, complete, lambda _: None, lift, errors)
        except (asyncio.CancelledError, GeneratorExit):
            with contextlib.suppress(Exception):  # the result is an error, or there is none yet
                lift(checked(errors, complete, future))
            raise
        finally:
            free(future)

    module["_uniffi_rust_call_async"] = call_and_free


def _never_copy_pointers(module: dict[str, Any]) -> None:
    """Each object owns a pointer into Rust. Python's own copy of that would outlive it, and then name another."""

    def refuse(self: object) -> None:
        raise TypeError(f"cannot pickle a larkwire.{type(self).__name__}")

    for each in module.values():
        if "_uniffi_clone_handle" in getattr(each, "__dict__", ()):
            each.__copy__ = lambda self: self
            each.__deepcopy__ = lambda self, _memo: self
            each.__reduce__ = refuse
    module["Handle"].__reduce__ = lambda self: (type(self).parse, (self.stored(),))


def _pickle_errors(module: dict[str, Any]) -> None:
    """Python rebuilds an exception from its message, but the generated ones take their fields."""

    def reduce(self: Exception) -> tuple[object, ...]:
        fields = inspect.signature(type(self)).parameters
        return type(self), tuple(getattr(self, field) for field in fields), vars(self)

    for family in ("RequestError", "InvalidInput"):
        for variant in module[family].__subclasses__():
            variant.__reduce__ = reduce


_relay_wake_ups(globals())
_pickle_errors(globals())
_never_copy_pointers(globals())
_free_abandoned_results(globals())
