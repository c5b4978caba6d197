"""What the phones do, and how an app follows up on each payment."""

import asyncio
import hashlib
import itertools
import json
import random
import time
from collections.abc import Awaitable, Callable, Coroutine
from dataclasses import asdict, dataclass, replace
from typing import Any

import doubts
import guards
from commands import Commands
from phones import Phones
from record import DEADLINE, Fields, Json, Order, Plan, Send
from system import PATIENCE, System

# After one of these reasons, asking again changes nothing.
FINAL = ("in_doubt", "completed", "forgotten", "wrong_ledger", "too_old", "may_be_lost", "taken", "mismatch")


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
    # No payment has a key or a handle from its app, and most go to a path that their phone has not used.
    unmarked: bool = False
    # Phones call endpoints that take from 20 ms to 3 s, too.
    slow_endpoints: bool = False
    # Handlers of payments and posts act, and then answer with a status that asks for another attempt.
    redirects: bool = False
    # Answers to payments are event streams, large, or end with their connection, and many break off or are left.
    cuts: bool = False
    # Handlers of payments and posts answer with a success, and read a large body later.
    early: bool = False
    # Requests have a `host` header that differs from their URI.
    hosts: bool = False
    # Callers share credentials, and other headers say who pays and what for.
    tenants: bool = False
    # Phones do nothing but write one version after another, with PUT and DELETE.
    edits: bool = False
    # Phones load the same few maps, of which backends let most be shared.
    maps: bool = False
    # Phones send their positions as latest values, and listen to event streams.
    live: bool = False
    # Apps that are killed and launched again follow a subscription, keep an outbox, or start from saved tickets.
    subscriptions: bool = False
    outboxes: bool = False
    launches: bool = False
    # Phones download files that take seconds. Some change meanwhile, and some backends serve no ranges.
    downloads: bool = False
    # Phones load so many times as many tiles.
    pans: float = 1
    deadline: float = DEADLINE


@dataclass
class Payment:
    order: Order
    last: Send | None = None
    handle: str | None = None
    key: str | None = None


class Workload:
    def __init__(self, system: System, habits: Habits, processes: list[Phones]) -> None:
        self.system, self.habits, self.processes = system, habits, processes
        self.random = random.Random(system.seed)
        self.numbers = itertools.count()
        self.payments: list[Payment] = []
        self.tasks = asyncio.TaskGroup()
        self.going = True
        self.phase = "load"
        self.commands = Commands(system, lambda: self.going)

    def sends(self) -> list[Send]:
        sends = [send for process in self.processes for send, _ in process.waiting.values()]
        return sorted(sends + self.commands.sends, key=lambda send: send.began)

    async def during(self, faults: Awaitable[None]) -> None:
        habits = [(self.tiles, 5.0 / self.habits.pans), (self.ride, 0.6), (self.post, 1.0), (self.pay, 0.5)]
        if self.habits.floods:
            habits += [(self.flood, 8.0), (self.hoard, 15.0)]
        if self.habits.slow_endpoints:
            habits += [(self.search, 0.5)]
        if self.habits.maps:
            habits += [(self.load_map, 0.1)]
        if self.habits.live:
            habits += [(self.position, 0.15), (self.listen, 4.0)]
        if self.habits.launches:
            habits += [(self.launch, 1.0)]
        if self.habits.downloads:
            habits += [(self.download, 3.0)]
        if self.system.guards:
            habits += [(self.visit, 0.2), (self.trespass, 0.2)]
        async with self.tasks:
            for phone in range(self.habits.phones):
                if self.habits.subscriptions:
                    self.tasks.create_task(self.commands.subscribe(phone))
                if self.habits.outboxes:
                    self.tasks.create_task(self.commands.keep_outbox(phone, self.entry))
            if self.habits.edits:
                habits = []
                for phone in range(self.habits.phones):
                    self.tasks.create_task(self.edit(phone))
            for phone, (habit, gap) in itertools.product(range(self.habits.phones), habits):
                self.tasks.create_task(self.repeat(habit, phone, gap * self.habits.rest))
            await faults
            self.going = False

    async def repeat(self, habit: Callable[[int], Coroutine[Any, Any, None]], phone: int, gap: float) -> None:
        while await asyncio.sleep(self.random.uniform(0, 2 * gap), True) and self.going:
            self.tasks.create_task(habit(phone))

    def named(self, order: Order) -> Order:
        name = f"s{next(self.numbers)}"
        return replace(order, send=name, phase=self.phase, headers=[*order.headers, ["x-attempt", name]])

    async def send(self, order: Order) -> Send:
        return await self.processes[order.phone % len(self.processes)].send(self.named(order))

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
        if self.habits.hosts:
            headers.append(["host", "api.example.com"])
        if self.habits.tenants:
            headers.append(["x-tenant-slug", f"fleet{phone}"])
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

    async def load_map(self, phone: int) -> None:
        """One URL is shareable for one caller and not for the next, so that both kinds of fetch meet."""
        draw = self.random
        shareable = ["public, max-age=2", "public, max-age=600", "s-maxage=1, stale-while-revalidate=3"]
        control = draw.choice(shareable if self.chance(50) else ["private, max-age=600", "max-age=600", "no-store"])
        plan = Plan(draw.randint(500, 30000), chunked=int(self.chance(40)), wait=draw.choice([0, 50, 400]))
        plan = replace(plan, gap=draw.choice([0, 0, 100]), broken=int(self.mishap(10)))
        extra = ["x-cache-control", control], ["accept-language", draw.choice(["en", "en", "fr"])]
        order = self.order("map", phone, "GET", f"maps/{int(draw.paretovariate(0.5))}", plan, *extra)
        if self.system.setup.gateway and self.chance(60):
            order = with_header(order, "accept-encoding", "gzip")
        await self.send(replace(order, target=order.target.partition("?")[0]))

    def at_a_guard(self, kind: str, phone: int, method: str, path: str, credentials: Fields) -> Order:
        """Whatever a backend gives, the cache may keep."""
        extra = [["x-cache-control", "public, max-age=2"], ["accept-language", "en"], *credentials]
        if self.chance(30):
            extra.append([self.random.choice(sorted(guards.CLAIMS)), "boss"])
        order = self.order(kind, phone, method, path, Plan(900, wait=self.random.choice([0, 200])), *extra)
        return replace(order, headers=order.headers[1:], target=order.target.partition("?")[0])

    async def visit(self, phone: int) -> None:
        assert self.system.guards
        area, credentials = self.system.guards.right(self.random)
        await self.send(self.at_a_guard("map", phone, "GET", f"maps/{area}/{self.random.randrange(3)}", credentials))

    async def trespass(self, phone: int) -> None:
        """Asks for the maps that visitors have just loaded, or writes to them."""
        assert self.system.guards
        area, credentials = self.system.guards.wrong(self.random)
        method = self.random.choice(["GET", "GET", "GET", "POST"])
        await self.send(self.at_a_guard("stranger", phone, method, guards.spell(area, self.random), credentials))

    async def download(self, phone: int) -> None:
        draw = self.random
        size = draw.randint(300_000, 800_000)
        plan = Plan(size, same=size, named=0, chunked=int(self.chance(30)), gap=30)
        file = json.dumps({"seconds": draw.choice([0, 0, 8]), "serves_ranges": self.chance(75)})
        await self.send(self.order("download", phone, "GET", f"files/{phone}", plan, ["x-file", file]))

    async def position(self, phone: int) -> None:
        plan = Plan(20, wait=self.random.choice([0, 0, 50, 400]))
        order = self.order("position", phone, "PUT", f"positions/{phone}", plan)
        await self.send(replace(order, body=self.text(40), verb="latest"))

    async def listen(self, phone: int) -> None:
        """An event stream of up to 12 s, which a drain lets finish."""
        plan = Plan(4000 * self.random.randint(2, 12), chunked=1, gap=1000, events=1, broken=int(self.mishap(10)))
        await self.send(self.order("events", phone, "GET", f"events/{phone}", plan, ["accept", "text/event-stream"]))

    def command(self, kind: str, phone: int, method: str, path: str, plan: Plan) -> Order:
        """An order that a command line can carry, with no credential."""
        order = self.named(self.order(kind, phone, method, path, plan))
        headers = [field for field in order.headers[2:] if field[0] != "x-odd" and field[1]]
        headers.append(["content-type", "text/plain"])
        body = "" if method == "GET" else self.text(self.random.choice([40, 40, 5000]))
        return replace(order, headers=headers, body=body, deadline=DEADLINE, cancel_after=None)

    async def launch(self, phone: int) -> None:
        """Only the read may go early."""
        method, verb = self.random.choice([*[("GET", "send")] * 3, ("POST", "send"), ("POST", "keyed")])
        order = self.command("launch", phone, method, f"rides/{phone}", Plan(self.random.randint(0, 9000)))
        await self.commands.launch(replace(order, verb=verb))

    def entry(self, phone: int) -> Order:
        plan = Plan(200, self.random.choice([201, 201, 402, 500]), wait=self.random.randrange(300))
        return replace(self.command("entry", phone, "POST", "pay", plan), verb="outbox")

    def handler(self, plan: Plan) -> Plan:
        """How this scene's handlers of payments and posts behave."""
        draw = self.random
        if self.habits.eager:
            # One success with the body unread would teach the edge, for good, to trust the endpoint no more.
            return replace(plan, eager=draw.choice([0, 1 if plan.status >= 400 else 2]))
        if self.habits.redirects and self.chance(30):
            return replace(plan, status=draw.choice([303, 307, 308, 408, 417]))
        if self.habits.early and self.chance(40):
            return replace(plan, status=202, eager=3)
        if self.habits.cuts and self.chance(40):
            plan = replace(plan, size=12000, gap=200, broken=int(self.chance(30)))
            large = replace(plan, size=150_000, gap=10)
            return draw.choice([replace(plan, events=1, chunked=1), replace(plan, unframed=1), large])
        return plan

    async def post(self, phone: int) -> None:
        """With no key, a POST must never be repeated, however late it is or whatever its status."""
        status = self.random.choice([200, 200, 201, 502, 503])
        plan = self.handler(Plan(200, status, wait=self.random.randrange(300), straggle=700))
        plan = replace(plan, unframed=0)  # Only a payment is promised that the cut of such a response shows.
        order = self.order("post", phone, self.random.choice(["POST", "POST", "PATCH", "PUT"]), "notes", plan)
        size = self.random.choice([0, 100, 100, 100, 3000, 5000, 40000])
        verb = "stream" if self.chance(15) else "send"
        # With a key, a backend's 502 has to leave a doubt, at the edges of both releases.
        if self.system.setup.released and order.method != "PUT" and self.chance(50):
            verb = "keyed"
        await self.send(replace(order, body=self.text(size), verb=verb))

    async def edit(self, phone: int) -> None:
        """Each write begins only once the one before it has ended."""
        while await asyncio.sleep(self.random.uniform(0, 0.8), True) and self.going:
            plan = Plan(8000, same=8000, named=0, gap=50, broken=1) if self.mishap(2) else Plan(20)
            order = self.order("edit", phone, self.random.choice(["PUT", "PUT", "DELETE"]), f"home/{phone}", plan)
            await self.send(replace(order, body=self.text(40)))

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
        style = draw.choice(["keyed", "keyed", "prepare", *["own", "own"] * self.habits.own_keys])
        path = "pay"
        if self.habits.unmarked:
            style, path = "keyed", "pay/" + "".join(draw.choices("abcdefgh", k=2))
        key = self.text(32) if style == "own" else None
        status = draw.choice([201, 201, 201, 402, 500, 503])
        plan = Plan(draw.randint(20, 3000), status, chunked=int(self.chance(30)), wait=draw.randrange(400))
        plan = self.handler(replace(plan, broken=int(self.mishap(1))))
        order = self.order("payment", phone, "POST", path, plan, *([["idempotency-key", key]] if key else []))
        receipt = {"receipt": self.text(40000)} if plan.eager == 3 else {}
        body = json.dumps({"ride": draw.randrange(1000), "cents": draw.randrange(9999), **receipt})
        if plan.gap and self.chance(30):
            order = replace(order, cancel_after=draw.uniform(0.3, 1))
        order = replace(order, body=body, verb=style if style in ("keyed", "prepare") else "send")
        patient = replace(order, cancel_after=None, deadline=self.habits.deadline)
        payment = Payment(patient, key=key)
        self.payments.append(payment)

        if self.chance(5):
            order = with_header(order, "authorization", "Bearer expired")
        elif key and self.chance(25):
            self.tasks.create_task(self.send(replace(order, phone=phone + 1)))
        if key and self.chance(25):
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
        if self.chance(50):
            order = replace(order, body=json.dumps(json.loads(order.body), sort_keys=True, indent=1))
            order = with_header(order, "cookie", f"lang=en; AWSALB={self.text(40)}")
        if payment.key and (not payment.handle or self.chance(50)):
            if self.chance(30):
                order = with_header(order, "idempotency-key", f'"{payment.key}"')
            await self.try_payment(payment, order)
        elif payment.handle:
            # The twin of a payment with the app's key has another secret, so there the token must stay.
            order = order if payment.key else with_header(order, *credential(payment.order.phone))
            order = replace(order, handle=payment.handle)
            if not payment.handle.startswith("v1:"):  # An earlier client cannot read it.
                order = replace(order, phone=phone - phone % len(self.processes))
            if self.chance(20):
                await self.send(replace(order, verb="status"))
            await self.try_payment(payment, replace(order, verb="resume"))

    async def steal(self, payment: Payment, after: float) -> None:
        """Another user sends the same request with the same key, or its owner pays another sum with it."""
        await asyncio.sleep(after)
        order, call = payment.order, f"c{next(self.numbers)}"
        order = with_header(replace(order, call=call, kind="thief"), "x-call", call)
        answered = payment.last and payment.last.answered
        if answered and self.habits.tenants:
            other = self.random.choice([("x-tenant-slug", "another"), ("x-http-method-override", "DELETE")])
            await self.send(with_header(order, *other))
        elif answered and self.chance(25):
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

    async def settle_doubts(self, facts: Json) -> None:
        await asyncio.sleep(8)  # A claim is in doubt once its edge has been silent for 6 s.
        facts["doubts"] = await doubts.reconcile(self.system)
        facts["doubts_left"] = len(await doubts.listed(self.system))
        if facts["doubts"]:
            await self.sweep("settled", [p for p in self.payments if p.last and not p.last.answered])


def is_open(payment: Payment) -> bool:
    """Whether the app can ask again, and could learn more."""
    last = payment.last
    if not last or last.answered or not (payment.key or payment.handle):
        return False
    return not any(reason in f"{last.ending.get('error')} {last.verdict}" for reason in FINAL)


def credential(phone: int) -> list[str]:
    """A token changes every 20 s."""
    token = hashlib.shake_128(f"{phone} {time.time() // 20}".encode()).hexdigest(300)
    return ["x-api-key", f"SECRET{token}"] if phone % 2 else ["authorization", f"Bearer SECRET{token}"]


def with_header(order: Order, name: str, value: str) -> Order:
    headers: Fields = [[old, value if old == name else kept] for old, kept in order.headers]
    return replace(order, headers=headers if [name, value] in headers else [*headers, [name, value]])
