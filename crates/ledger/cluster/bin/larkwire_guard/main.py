"""Chooses the hook."""

import logging
import os
import signal
import sys
from pathlib import Path

from . import copies
from .election import win
from .node import Node, Settings
from .primary import Primary
from .standby import Standby
from .trust import Trust

CAN_REWIND_SECONDS = 4


def main(usage: str) -> None:
    logging.basicConfig(format="%(asctime)s %(name)s: %(message)s")
    match sys.argv[1:]:
        case ["promote"]:
            # Threads may be waiting for a silent node, and must not hold the promotion up.
            os._exit(0 if win(Node()) else 1)
        case ["follow", _, "primary", _]:
            node = Node()
            node.repeat(Primary(node).step)
        case ["follow", _, _, _]:
            node = Node()
            node.repeat(Standby(node).step)
        case ["stop"]:
            Trust(Settings()).hand_on()
        case ["can-rewind"]:
            # Patroni's loop waits for this.
            signal.alarm(CAN_REWIND_SECONDS)
            sys.exit(copies.proved_leader(Node()) is None)
        case ["rewind", *arguments]:
            sys.exit(copies.rewind(Node(), arguments))
        case ["copy", *arguments]:
            sys.exit(copies.copy(Settings().data, arguments))
        case ["discard", folder]:
            sys.exit(copies.discard(Path(folder)))
        case _:
            sys.exit(usage)
