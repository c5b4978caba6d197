"""Gives orders to a process of phones, and writes down how each ends."""

import asyncio
import contextlib
import gzip
import hashlib
import json
import time
import zlib
from dataclasses import replace
from pathlib import Path

from record import Order, Send
from system import CELLULAR, PATIENCE, Programs, System, set_up_child


class Phones:
    def __init__(self, child: asyncio.subprocess.Process, log: Path) -> None:
        self.child, self.log = child, log
        self.waiting: dict[str, tuple[Send, asyncio.Event]] = {}
        self.listener = asyncio.create_task(self.listen())

    @staticmethod
    async def start(system: System, programs: Programs, is_patient: bool) -> "Phones":
        pipe = asyncio.subprocess.PIPE
        role = "patient-phones" if is_patient else "phones"
        command = [programs.actors, role, str(system.folder / "cert.pem"), system.addresses()]
        command += [str(CELLULAR)] * system.setup.two_networks
        with (path := system.folder / "phones.log").open("ab") as log:
            child = await asyncio.create_subprocess_exec(
                *command, stdin=pipe, stdout=pipe, stderr=log, limit=1 << 22, preexec_fn=set_up_child
            )
        return Phones(child, path)

    def has_crashed(self) -> bool:
        return self.child.returncode is not None or "panicked" in self.log.read_text()

    async def listen(self) -> None:
        assert self.child.stdout
        async for line in self.child.stdout:
            ending = json.loads(line)
            if coded := ending.pop("coded", None):
                with contextlib.suppress(OSError, EOFError, zlib.error):  # The digest then matches no backend's.
                    ending["body"] = hashlib.sha256(gzip.decompress(bytes.fromhex(coded))).hexdigest()
            send, ended = self.waiting[ending["send"]]
            send.endings.append(ending)
            send.ended = time.time()
            ended.set()

    async def send(self, order: Order) -> Send:
        assert self.child.stdin
        digest = hashlib.sha256(order.body.encode("latin-1")).hexdigest()
        send = Send(replace(order, body=digest, size=len(order.body)), time.time())
        self.waiting[order.send] = send, (ended := asyncio.Event())
        self.child.stdin.write(json.dumps(vars(order)).encode() + b"\n")
        with contextlib.suppress(TimeoutError):
            await asyncio.wait_for(ended.wait(), PATIENCE)
        return send
