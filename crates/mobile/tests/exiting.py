"""Programs that end while the library is busy: exiting.py CASE. Each prints one status."""

import asyncio
import atexit
import os
import sys
import threading
import time
import warnings
from collections.abc import Callable
from typing import Any


def fetch() -> None:
    print(asyncio.run(get()), flush=True)


# Handlers run last first, so this one runs after any that the library registers.
if sys.argv[1] == "request_at_exit":
    atexit.register(fetch)

from larkwire import Client, Config, Request


async def get() -> int:
    client = Client(Config(edges=[os.environ["EDGE"]], root_pem=os.environ["ROOT_PEM"]))
    return int((await client.send(Request(url="https://api.test/bytes/10"))).head.status)


class SlowExit:
    """Keeps the interpreter in its shutdown until other threads have asked for its lock."""

    def __del__(self, sleep: Callable[[float], None] = time.sleep) -> None:
        sleep(1)


def slow_down_wake_ups() -> None:
    """A thread that has woken a loop needs the interpreter's lock again a little later than it usually does."""
    wake = asyncio.BaseEventLoop.call_soon_threadsafe

    def slowly(*arguments: Any) -> None:
        wake(*arguments)
        if threading.current_thread() is not threading.main_thread():
            time.sleep(0.3)

    asyncio.BaseEventLoop.call_soon_threadsafe = slowly  # type: ignore[assignment]


def busy() -> None:
    while True:
        asyncio.run(get())


# The threads keep this module alive, but not `sys`.
vars(sys)["slow_exit"] = SlowExit()
match sys.argv[1]:
    case "late_wake_up":
        slow_down_wake_ups()
        fetch()
    case "daemon_thread":
        slow_down_wake_ups()
        threading.Thread(target=busy, daemon=True).start()
        fetch()
    case "fork":
        warnings.simplefilter("ignore", DeprecationWarning)
        if os.fork():
            sys.exit(os.waitstatus_to_exitcode(os.wait()[1]))
        fetch()
