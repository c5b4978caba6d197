# generate.sh appends this to the generated module. It keeps Rust from ever calling Python: see src/python.rs.
import contextlib
import ctypes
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

    start()
    if hasattr(os, "register_at_fork"):
        os.register_at_fork(after_in_child=start)


_relay_wake_ups(globals())
