"""What the phones do, and how an app and an operator follow up on each payment."""

import asyncio
import contextlib
import hashlib
import itertools
import json
import random
import time
from collections.abc import Awaitable, Callable, Coroutine
from dataclasses import asdict, dataclass, replace
from pathlib import Path
from typing import Any

from record import DEADLINE, Fields, Order, Send, load_runs
from system import PATIENCE, Programs, System, die_with_parent

# After one of these reasons, asking again changes nothing.
FINAL = ("in_doubt", "completed", "wrong_ledger", "too_old", "may_be_lost", "taken", "mismatch")
# Past this many open requests no more begin, so that a busy machine lowers the load and piles up no orders.
MOST_OPEN = 3000


@dataclass(frozen=True)
class Plan:
    """What a request tells the backend to do. Times are in ms."""

    size: int
    status: int = 200
    # This much of the body is the same each time that the call runs, so that a splice of two runs shows.
    same: int = 0
    # Whether a header tells the runs apart.
    named: int = 1
    chunked: int = 0
    wait: int = 0
    # One run in four waits this much longer, which draws a hedge.
    straggle: int = 0
    # Between the pieces of the body.
    gap: int = 0
    # The body breaks off halfway.
    broken: int = 0
    # The handler acts on the head alone. With 1 it never reads the request's body, and with 2 only after its wait.
    eager: int = 0


@dataclass(frozen=True)
class Habits:
    phones: int = 10
    # Scales the time between requests.
    rest: float = 1
    # Some responses break off, and some requests are cancelled.
    mishaps: bool = True
    # Apps choose keys too. Unlike handles, those do not protect against a ledger that forgets.
    own_keys: bool = True
    floods: bool = False
    # Some handlers of payments and posts act before they read the body.
    eager: bool = False
    # No payment is marked as one, and most go to a path that their phone has not used.
    unmarked: bool = False
    # Phones call endpoints that take from 20 ms to 3 s, too.
    slow_endpoints: bool = False
    deadline: float = DEADLINE


@dataclass
class Payment:
    order: Order
    last: Send | None = None
    handle: str | None = None
    key: str | None = None
    # It was made when no edge of 0.1.0 was left.
    modern: bool = True
    # The ledger knows its owner's credentials.
    provable: bool = True


class Phones:
    """One process of phones."""

    def __init__(self, child: asyncio.subprocess.Process) -> None:
        self.child = child
        self.waiting: dict[str, tuple[Send, asyncio.Event]] = {}
        self.open = 0
        self.listener = asyncio.create_task(self.listen())
        # The time, and the seconds that the runtime's threads have run and have waited for a CPU until then.
        self.schedule: list[tuple[float, float, float]] = []
        self.witness = asyncio.create_task(self.watch())

    @staticmethod
    async def start(system: System, programs: Programs) -> "Phones":
        pipe = asyncio.subprocess.PIPE
        command = [programs.actors, "phones", str(system.folder / "cert.pem"), system.addresses()]
        with (system.folder / "phones.log").open("ab") as log:
            child = await asyncio.create_subprocess_exec(
                *command, stdin=pipe, stdout=pipe, stderr=log, limit=1 << 22, preexec_fn=die_with_parent
            )
        return Phones(child)

    async def watch(self) -> None:
        """The kernel's account tells a client that was late from one that was given no CPU."""
        threads: dict[Path, list[str]] = {}
        while await asyncio.sleep(0.25, True):
            for thread in Path(f"/proc/{self.child.pid}/task").glob("*"):
                with contextlib.suppress(OSError):
                    if (thread / "comm").read_text().startswith("tokio"):
                        threads[thread] = (thread / "schedstat").read_text().split()
            ran, waited = (sum(int(times[column]) for times in threads.values()) / 1e9 for column in (0, 1))
            self.schedule.append((round(time.time(), 2), round(ran, 3), round(waited, 3)))

    async def listen(self) -> None:
        assert self.child.stdout
        async for line in self.child.stdout:
            ending = json.loads(line)
            send, ended = self.waiting[ending["send"]]
            send.endings.append(ending)
            send.ended = time.time()
            ended.set()

    async def send(self, order: Order) -> Send:
        assert self.child.stdin
        send = Send(replace(order, body=hashlib.sha256(order.body.encode("latin-1")).hexdigest()), time.time())
        self.waiting[order.send] = send, (ended := asyncio.Event())
        self.child.stdin.write(json.dumps(vars(order)).encode() + b"\n")
        self.open += 1
        with contextlib.suppress(TimeoutError):
            await asyncio.wait_for(ended.wait(), PATIENCE)
        self.open -= 1
        return send


class Workload:
    def __init__(self, system: System, habits: Habits, processes: list[Phones]) -> None:
        self.system, self.habits, self.processes = system, habits, processes
        self.random = random.Random(system.seed)
        self.numbers = itertools.count()
        self.payments: list[Payment] = []
        self.tasks = asyncio.TaskGroup()
        self.modern = not system.setup.released
        self.going = True
        self.phase = "load"

    def sends(self) -> list[Send]:
        return sorted((send for p in self.processes for send, _ in p.waiting.values()), key=lambda send: send.began)

    async def during(self, faults: Awaitable[None]) -> None:
        habits = [(self.tiles, 5.0), (self.ride, 0.6), (self.post, 1.0), (self.pay, 0.5)]
        if self.habits.floods:
            habits += [(self.flood, 8.0), (self.hoard, 15.0)]
        if self.habits.slow_endpoints:
            habits += [(self.search, 0.5)]
        async with self.tasks:
            for phone, (habit, gap) in itertools.product(range(self.habits.phones), habits):
                self.tasks.create_task(self.repeat(habit, phone, gap * self.habits.rest))
            await faults
            self.going = False

    async def repeat(self, habit: Callable[[int], Coroutine[Any, Any, None]], phone: int, gap: float) -> None:
        while await asyncio.sleep(self.random.uniform(0, 2 * gap), True) and self.going:
            if sum(process.open for process in self.processes) < MOST_OPEN:
                self.tasks.create_task(habit(phone))

    async def send(self, order: Order) -> Send:
        name = f"s{next(self.numbers)}"
        order = replace(order, send=name, phase=self.phase, headers=[*order.headers, ["x-attempt", name]])
        return await self.processes[order.phone % len(self.processes)].send(order)

    def chance(self, percent: float) -> bool:
        return self.random.random() * 100 < percent

    def mishap(self, percent: float) -> bool:
        return self.habits.mishaps and self.chance(percent)

    def text(self, length: int) -> str:
        return self.random.randbytes(length // 2).hex()

    def order(self, kind: str, phone: int, method: str, path: str, plan: Plan, *extra: list[str]) -> Order:
        call, draw = f"c{next(self.numbers)}", self.random
        headers = [
            credential(phone),
            ["cookie", "lang=en"],
            ["user-agent", f"Larkspur/7.{phone}.0 (Android 15; Pixel {phone})" + " build/x" * 20],
            ["x-flags", ",".join(f"flag{number}={(number + phone) % 3}" for number in range(45))],
            ["x-tag", "one"],
            ["x-tag", draw.choice(["one", "two", "", "One", "one,two"])],
            ["traceparent", f"00-{self.text(32)}-{self.text(16)}-01"],
            ["x-position", f"{52 + draw.random() / 100:.5f},{draw.choice(['-', '', '0', '+'])}0.{draw.randrange(999)}"],
            ["x-plan", json.dumps(asdict(plan), separators=(",", ":"))],
            ["x-call", call],
            *extra,
        ]
        if self.chance(10):
            headers.insert(draw.randrange(2, 5), ["x-odd", self.odd_value()])
        if self.chance(2):
            headers.append(["x-real-ip", "192.0.2.1"])
        target = f"/{draw.choice(['http', 'h2c'])}/{path}?q=SECRET%2f{draw.randrange(100):03}"
        # A short deadline can fall at any step of an attempt, where the outcome is hardest to tell.
        deadline = draw.uniform(0.05, 2.5) if self.chance(15) else self.habits.deadline
        order = Order(call, kind, phone, method, target, headers, deadline=deadline)
        return replace(order, cancel_after=draw.uniform(0, 0.6)) if self.mishap(3) else order

    def odd_value(self) -> str:
        """Values that a codec which knows numbers and IDs could get nearly right."""
        draw = self.random
        return draw.choice(
            [
                f"id={draw.randrange(10 ** draw.randrange(1, 25)):0{draw.randrange(1, 22)}}",
                f"id={2**64 + draw.randrange(-2, 3)}",
                "id=" + "".join(draw.choice([digit, digit.upper()]) for digit in self.text(32)),
                "<" + "".join(chr(draw.choice([9, *range(32, 127), *range(128, 256)])) for _ in range(40)) + ">",
                self.text(draw.choice([2, 126, 128, 254, 256, 5000])),
            ]
        )

    async def tiles(self, phone: int) -> None:
        for _ in range(self.random.randint(10, 30)):
            size, slow = self.random.randint(500, 14000), self.chance(15)
            plan = Plan(
                size + 16000 * slow,
                same=self.random.choice([size + 16000, 4000]),
                named=int(self.chance(20)),
                chunked=int(self.chance(40)),
                gap=300 * slow,
                broken=int(self.mishap(2)),
            )
            path = f"tiles/14/{self.random.randrange(8000, 8100)}/{self.random.randrange(5400, 5500)}.pbf"
            self.tasks.create_task(self.send(self.order("tile", phone, "GET", path, plan, ["priority", "u=5"])))

    async def ride(self, phone: int) -> None:
        plan = Plan(self.random.randint(0, 900), straggle=700 * self.chance(12))
        await self.send(self.order("ride", phone, "GET", f"rides/{phone}", plan, ["priority", "u=1"]))

    async def search(self, phone: int) -> None:
        """Each endpoint is as slow on every backend. A phone may call one several times at once."""
        name, wait = self.random.choice([("places", 20), ("places", 20), ("quotes", 200), ("routes", 1000)])
        for _ in range(self.random.choice([1] * 8 + [6, 25])):
            plan = Plan(500, wait=min(3000, int(wait * self.random.lognormvariate(0, 0.6))))
            self.tasks.create_task(self.send(self.order("ride", phone, "GET", name, plan)))

    def eagerness(self, status: int) -> int:
        """One success with the body unread would teach the edge, for good, to trust the endpoint no more."""
        return self.random.choice([0, 1 if status >= 400 else 2]) if self.habits.eager else 0

    async def post(self, phone: int) -> None:
        """With no key, a POST must never be repeated, however late it is or whatever its status."""
        status = self.random.choice([200, 200, 201, 502, 503])
        plan = Plan(200, status, wait=self.random.randrange(300), straggle=700, eager=self.eagerness(status))
        order = self.order("post", phone, self.random.choice(["POST", "POST", "PATCH", "PUT"]), "notes", plan)
        size = self.random.choice([0, 100, 100, 100, 3000, 5000, 40000])
        await self.send(replace(order, body=self.text(size), verb="stream" if self.chance(15) else "send"))

    async def flood(self, phone: int) -> None:
        """Long values that repeat for a while pin the table, and their lost inserts block streams."""
        for _ in range(5):
            value = ["x-batch", self.text(600)]
            for _ in range(40):
                self.tasks.create_task(self.send(self.order("flood", phone, "GET", "poll", Plan(40), value)))
            await asyncio.sleep(0.1)

    async def hoard(self, phone: int) -> None:
        """Large responses that are read late, and large uploads."""
        for _ in range(12):
            download = self.order("hoard", phone, "GET", "maps/1", Plan(400_000))
            self.tasks.create_task(self.send(replace(download, read_after=8)))
        upload = self.order("post", phone, "POST", "photos", Plan(10))
        await self.send(replace(upload, body=self.text(400_000)))

    async def pay(self, phone: int) -> None:
        draw = self.random
        style = draw.choice(["route", "keyed", "prepare", *["own", "own"] * self.habits.own_keys])
        path = "pay"
        if self.habits.unmarked:
            style, path = "route", "pay/" + "".join(draw.choices("abcdefgh", k=2))
        key = self.text(32) if style == "own" else None
        status = draw.choice([201, 201, 201, 402, 500, 503])
        plan = Plan(draw.randint(20, 3000), status, chunked=int(self.chance(30)), wait=draw.randrange(400))
        plan = replace(plan, broken=int(self.mishap(1)), eager=self.eagerness(status))
        order = self.order("payment", phone, "POST", path, plan, *([["idempotency-key", key]] if key else []))
        body = json.dumps({"ride": draw.randrange(1000), "cents": draw.randrange(9999)})
        order = replace(order, body=body, verb=style if style in ("keyed", "prepare") else "send")
        # An edge of 0.1.0 does not record an `x-api-key`, so there only a handle can prove its owner.
        provable = self.modern or "authorization" in dict(order.headers)
        order = order if provable or not key else replace(order, verb="prepare")
        patient = replace(order, cancel_after=None, deadline=self.habits.deadline)
        payment = Payment(patient, key=key, modern=self.modern, provable=provable)
        self.payments.append(payment)

        if self.modern and self.chance(5):
            order = with_header(order, "authorization", "Bearer expired")
        elif key and provable and self.chance(25):
            self.tasks.create_task(self.send(replace(order, phone=phone + 1)))
        if key and self.modern and self.chance(25):
            self.tasks.create_task(self.steal(payment, draw.uniform(0, 1)))
        await self.try_payment(payment, order)
        await self.follow_up(payment, lambda: self.going)
        if self.chance(20):
            await asyncio.sleep(draw.uniform(0, 10))
            await self.ask_again(payment, draw.randrange(self.habits.phones))

    async def try_payment(self, payment: Payment, order: Order) -> None:
        payment.last = await self.send(order)
        payment.handle = payment.handle or payment.last.ending.get("handle")

    async def follow_up(self, payment: Payment, patient: Callable[[], bool]) -> None:
        while is_open(payment) and patient():
            await asyncio.sleep(1)
            await self.ask_again(payment, payment.order.phone)

    async def ask_again(self, payment: Payment, phone: int) -> None:
        """With the handle and a new token, or with the app's key, written as another library would."""
        order = replace(payment.order, phone=phone)
        if payment.modern and self.chance(50):
            order = replace(order, body=json.dumps(json.loads(order.body), sort_keys=True, indent=1))
            order = with_header(order, "cookie", f"lang=en; AWSALB={self.text(40)}")
        if payment.key and payment.provable and (not payment.handle or self.chance(50)):
            if self.modern and self.chance(30):
                order = with_header(order, "idempotency-key", f'"{payment.key}"')
            await self.try_payment(payment, order)
        elif payment.handle:
            # The twin of a payment with the app's key has another secret, so there the token must stay.
            order = order if payment.key else with_header(order, *credential(payment.order.phone))
            order = replace(order, handle=payment.handle)
            if self.chance(20):
                await self.send(replace(order, verb="status"))
            await self.try_payment(payment, replace(order, verb="resume"))

    async def steal(self, payment: Payment, after: float) -> None:
        """Another user sends the same request with the same key, or its owner pays another sum with it."""
        await asyncio.sleep(after)
        order, call = payment.order, f"c{next(self.numbers)}"
        order = with_header(replace(order, call=call, kind="thief"), "x-call", call)
        if payment.last and payment.last.answered and self.chance(25):
            await self.send(replace(order, body=order.body.replace('"cents": ', '"cents": 1')))
        else:
            await self.send(with_header(replace(order, phone=order.phone + 2), *credential(order.phone + 2)))

    async def sweep(self, phase: str, payments: list[Payment]) -> None:
        """Asks for each payment until the answer is final, on another phone, as after a reinstall."""
        self.phase, limit, end = phase, asyncio.Semaphore(100), time.monotonic() + PATIENCE

        async def ask(payment: Payment) -> None:
            async with limit:
                await self.ask_again(payment, payment.order.phone + 1)
                await self.follow_up(payment, lambda: time.monotonic() < end)
                if payment.key and payment.last and payment.last.answered and self.chance(30):
                    await self.steal(payment, 0)

        await asyncio.gather(*map(ask, payments))

    async def settle_doubts(self) -> tuple[int, int]:
        """Returns the doubts before and after."""
        await asyncio.sleep(8)  # A claim is in doubt once its edge has been silent for 6 s.
        if not (doubts := await self.reconcile()):
            return 0, 0
        left = len((await self.system.operate("list", "--json")).splitlines())
        await self.sweep("settled", [p for p in self.payments if p.last and not p.last.answered])
        return doubts, left

    async def reconcile(self) -> int:
        """Does what docs/doubts.md tells an operator to do. Returns how many doubts were listed."""
        system = self.system
        listed, records = system.folder / "doubts.json", system.folder / "ran.json"
        listed.write_text(await system.operate("list", "--json"))
        doubts = [json.loads(line) for line in listed.read_text().splitlines()]
        keys = {doubt["key"]: doubt["host"] for doubt in doubts}
        # An edge of the released version leaves no proof that it has exited, so the operator has to say so.
        dead = {it["edge"] for it in doubts if system.setup.released and not Path(f"/proc/{it['pid']}").exists()}
        if not keys:
            return 0
        await asyncio.sleep(2)  # For requests that are still on their way to a backend.
        ran = {run["key"].strip('"') for run in load_runs(system.folder) if run["key"] and not run["refused"]}
        ran &= keys.keys()  # The ledger may have expired or lost the others.
        records.write_text("".join(json.dumps({"key": key, "host": keys[key]}) + "\n" for key in ran))
        flags = [f"--count={len(ran)}", *(f"--destroyed-edge={edge}" for edge in dead)]
        await system.operate("reconcile", records, "--rest-did-not-run", listed, *flags)
        return len(keys)


def is_open(payment: Payment) -> bool:
    """Whether the app can ask again, and could learn more."""
    last = payment.last
    if not last or last.answered or not ((payment.key and payment.provable) or payment.handle):
        return False
    return not any(reason in f"{last.ending.get('error')} {last.verdict}" for reason in FINAL)


def credential(phone: int) -> list[str]:
    """A token changes every 20 s."""
    token = hashlib.shake_128(f"{phone} {time.time() // 20}".encode()).hexdigest(300)
    return ["x-api-key", f"SECRET{token}"] if phone % 2 else ["authorization", f"Bearer SECRET{token}"]


def with_header(order: Order, name: str, value: str) -> Order:
    headers: Fields = [[old, value if old == name else kept] for old, kept in order.headers]
    return replace(order, headers=headers if [name, value] in headers else [*headers, [name, value]])
