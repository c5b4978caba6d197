"""Chooses the hook."""

import logging
import os
import signal
import sys
from pathlib import Path

from . import copies, folder, shape
from .election import win
from .follow import follow
from .launch import Launch
from .node import Node, Settings, refuse
from .trust import Trust

CAN_REWIND_SECONDS = 4


def main(usage: str) -> None:
    logging.basicConfig(format="%(asctime)s %(name)s: %(message)s")
    match sys.argv[1:]:
        case ["bootstrap", _]:
            folder.prepare(Settings().data)
        case ["promote"]:
            # Threads may be waiting for a silent node, and must not hold the promotion up.
            os._exit(0 if win(Node()) else 1)
        case ["follow", event, _, _]:
            follow(event)
        case ["launch", patroni, postmaster]:
            node = Node(int(patroni))
            node.repeat(Launch(node, int(postmaster)).step)
        case ["stop"]:
            Trust(Settings()).hand_on()
        case ["can-rewind"]:
            # Patroni's loop waits for this.
            signal.alarm(CAN_REWIND_SECONDS)
            sys.exit(not copies.can_rewind(Node()))
        case ["rewind", *arguments]:
            # So that it ends what it has started.
            signal.signal(signal.SIGTERM, lambda *_: sys.exit(1))
            sys.exit(copies.rewind(Node(), arguments))
        case ["copy", *arguments]:
            node = Node()
            refuse(shape.faults_of_members(node.members, node.register.read().record.members))
            refuse(shape.faults_of_tags(node.name, node.config.get("tags", {})))
            sys.exit(copies.copy(node, arguments))
        case ["discard", data]:
            sys.exit(folder.discard(Path(data)))
        case ["adopt", data]:
            folder.replace(Path(data), Path(data) / folder.READY)
            sys.exit("larkwire-guard: the data has been replaced by a copy, which Patroni will now start")
        case ["finish", data]:
            folder.finish(Path(data))
        case _:
            sys.exit(usage)
