"""Apps that are runs of the `larkwire` command, so that they can be killed and launched again."""

import asyncio
import contextlib
import hashlib
import json
import random
import time
from collections.abc import AsyncIterator, Callable
from dataclasses import replace

from record import DEADLINE, Fields, Json, Order, Send
from system import PATIENCE, System, set_up_child

OUTCOMES = {0: "Response", 3: "NotProcessed", 4: "OutcomeUnknown"}


class Commands:
    def __init__(self, system: System, is_going: Callable[[], bool]) -> None:
        self.system, self.is_going = system, is_going
        self.random = random.Random(system.seed)
        self.sends: list[Send] = []
        self.subscriptions: list[Json] = []
        self.log = system.folder / "phones.log"

    @contextlib.asynccontextmanager
    async def running(self, *words: str, online: bool = True) -> AsyncIterator[asyncio.subprocess.Process]:
        if online:
            edges = (f"--edge={address}" for address in self.system.addresses().split(","))
            words += (f"--ca={self.system.folder}/cert.pem", "--server-name=localhost", *edges)
        with self.log.open("ab") as log:
            child = await asyncio.create_subprocess_exec(
                self.system.new.larkwire,
                *(word.encode("latin-1") for word in words),
                stdout=asyncio.subprocess.PIPE,
                stderr=log,
                preexec_fn=set_up_child,
            )
        try:
            yield child
        finally:
            kill(child)
            await child.wait()

    async def lines(self, seconds: float, *words: str) -> tuple[list[Json], int | None]:
        """What a command prints, and its exit code unless it had to be killed after so many seconds."""
        async with self.running(*words) as child:
            assert child.stdout
            timer = asyncio.get_running_loop().call_later(seconds, kill, child)
            lines = [json.loads(line) | {"at": time.time()} async for line in child.stdout if line.endswith(b"\n")]
            code = await child.wait()
            timer.cancel()
        return lines, code if code >= 0 else None

    def begin(self, order: Order) -> Send:
        digest = hashlib.sha256(order.body.encode()).hexdigest()
        self.sends.append(send := Send(replace(order, body=digest, size=len(order.body)), time.time()))
        return send

    async def launch(self, order: Order) -> None:
        """An app's first request, with the tickets that its last launch left."""
        send = self.begin(order)
        tickets = f"--tickets={self.system.folder}/tickets{order.phone}"
        flags = [tickets, "--include", f"--timeout={DEADLINE}", *["--keyed"] * (order.verb == "keyed")]
        async with self.running("request", *request(order), *flags) as child:
            output, _ = await asyncio.wait_for(child.communicate(), PATIENCE)
        ending: Json = {"outcome": OUTCOMES.get(child.returncode or 0, f"Exit{child.returncode}")}
        head, parted, body = output.partition(b"\r\n\r\n")
        if parted:
            first, *fields = head.decode("latin-1").split("\r\n")
            ending |= {"status": int(first.split()[1]), "headers": [field.split(": ", 1) for field in fields]}
            ending["body"] = hashlib.sha256(body).hexdigest()
        send.endings.append(ending)
        send.ended = time.time()

    async def subscribe(self, phone: int) -> None:
        """The app is killed now and then, and goes on from the last offer that it showed."""
        target = f"/{self.random.choice(['http', 'h2c'])}/offers/{phone}"
        events: list[Json] = []
        seen: Json = {"target": target, "events": events, "exits": [], "lives": []}
        self.subscriptions.append(seen)
        is_last = False
        while not is_last:
            is_last, began = not self.is_going(), time.time()
            seconds = 10 if is_last else self.random.choice([0.3, 2, 15, 40])
            resumed = [f"--header=last-event-id: {event['id']}" for event in events[-1:]]
            lines, code = await self.lines(seconds, "request", f"https://localhost{target}", "--subscribe", *resumed)
            events += lines
            seen["lives"].append([began, time.time()])
            seen["exits"] += [code] * (code is not None)

    async def keep_outbox(self, phone: int, entry: Callable[[int], Order]) -> None:
        """Two accounts share a folder. Their senders are killed at random, and the last ones empty it."""
        folder = f"{self.system.folder}/outbox{phone // 2}"
        account, token = f"--account=driver{phone}", ["authorization", f"Bearer SECRET-driver{phone}"]
        stored: dict[str, Send] = {}
        reports: list[Json] = []

        async def add() -> None:
            while await asyncio.sleep(self.random.uniform(0, 3), True) and self.is_going():
                order = entry(phone)
                send = self.begin(replace(order, headers=[*order.headers, token]))
                async with self.running("outbox", "add", folder, account, *request(order), online=False) as child:
                    stored[(await child.communicate())[0].decode().strip()] = send

        async def send_all(seconds: float, token: list[str]) -> bool:
            lines, code = await self.lines(seconds, "outbox", "send", folder, account, *header_flags([token]))
            reports.extend(lines)
            await asyncio.sleep(0.5)
            return code == 0

        adding = asyncio.create_task(add())
        while not adding.done():
            is_stale = self.random.random() < 0.1
            seconds = self.random.choice([0.5, 1.5, 4, 30]) * self.random.random()
            await send_all(seconds, ["authorization", "Bearer expired"] if is_stale else token)
        await adding
        end = time.monotonic() + PATIENCE
        while time.monotonic() < end and not await send_all(PATIENCE, token):
            pass
        for name, send in stored.items():
            own = [report for report in reports if report["id"] == name]
            send.endings.append({"outcome": "Stored", "reports": own})
            send.ended = own[0]["at"] if own else time.time()


def kill(child: asyncio.subprocess.Process) -> None:
    with contextlib.suppress(ProcessLookupError):
        child.kill()


def header_flags(headers: Fields) -> list[str]:
    return [f"--header={name}: {value}" for name, value in headers]


def request(order: Order) -> list[str]:
    body = [f"--data={order.body}"] * bool(order.body)
    return [f"https://localhost{order.target}", f"--request={order.method}", *header_flags(order.headers), *body]
