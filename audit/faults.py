"""What can be done to a running system. Each fault ends before it returns."""

import asyncio
import random
import resource
import shutil
import signal
import sqlite3
import time
from collections.abc import Awaitable, Callable
from contextlib import closing

from relay import Relay
from system import EDGES, PATIENCE, Process, System

Fault = Callable[[], Awaitable[None]]


class Faults:
    def __init__(self, system: System) -> None:
        self.system, self.random = system, random.Random(system.seed)

    async def deal(self, seconds: float, *faults: Fault) -> None:
        """Each fault once, in a random order, and then more until the time is up."""
        end, hand = time.monotonic() + seconds, self.random.sample(faults, len(faults))
        while hand or time.monotonic() < end:
            await asyncio.sleep(self.random.uniform(1, 4))
            await (hand.pop() if hand else self.random.choice(faults))()

    async def a_while(self) -> None:
        """On either side of each limit: an ejection, a move, a silent claimant and a silent connection."""
        await asyncio.sleep(self.random.choice([0.3, 1, 3, 7, 12]))

    def of(self, processes: list[Process], *names: str) -> list[Fault]:
        def fault(name: str) -> Fault:
            return lambda: self.strike(self.random.choice(processes), name)

        return [fault(name) for name in names]

    async def strike(self, process: Process, name: str) -> None:
        self.system.note(f"{name} {process.name}")
        if name == "pause":
            process.send(signal.SIGSTOP)
            await self.a_while()
            process.send(signal.SIGCONT)
        elif name == "reload":
            process.send(signal.SIGHUP)
        else:
            await process.stop(signal.SIGTERM if name == "restart" else signal.SIGKILL)
            if name == "kill":
                await self.a_while()
            await process.start()

    async def cut(self, relay: Relay) -> None:
        relay.open.clear()
        await self.a_while()
        relay.open.set()

    async def cut_from_phones(self) -> None:
        if self.system.links:
            await self.strike(self.random.choice(self.system.links), "pause")
        else:
            self.system.note("cut an edge from phones")
            await self.cut(self.random.choice(self.system.fronts))

    async def cut_from_behind(self) -> None:
        self.system.note("cut edge0 from backends and PostgreSQL")
        await self.cut(self.system.behind)

    async def drop_connections(self) -> None:
        """For 5 s a middlebox keeps ending connections to backends, most of them with a reset."""
        self.system.note("drop connections to backends")
        for _ in range(25):
            await asyncio.sleep(self.random.uniform(0, 0.4))
            self.system.behind.drop(0.3, self.random.random() < 0.8, self.random)

    async def reject_connections(self) -> None:
        self.system.note("reject connections to backends")
        await self.system.behind.reject(self.random.choice([0.05, 0.3, 1]))

    async def slow_down_backend(self, seconds: float) -> None:
        self.system.note("slow backend0")
        self.system.backends[0].send(signal.SIGUSR1)
        await asyncio.sleep(seconds)

    async def pause_all(self, processes: list[Process], seconds: float, name: str) -> None:
        for process in processes:
            process.send(signal.SIGSTOP)
        self.system.note(name)
        await asyncio.sleep(seconds)
        for process in processes:
            process.send(signal.SIGCONT)
        self.system.note("healthy")

    async def tunnel(self) -> None:
        """Shorter than the client's silence limit of 10 s."""
        await self.pause_all(self.system.links, self.random.choice([0.5, 1.5, 3, 5, 7]), "tunnel")

    async def fill_disk(self) -> None:
        """No edge can write to its ledger or its log."""

        def limit(size: int) -> None:
            for edge in self.system.edges:
                assert edge.child
                resource.prlimit(edge.child.pid, resource.RLIMIT_FSIZE, (size, resource.RLIM_INFINITY))

        self.system.note("full disk")
        limit(0)
        await self.a_while()
        limit(resource.RLIM_INFINITY)

    async def kill_all_edges(self) -> None:
        await asyncio.gather(*(self.strike(edge, "kill") for edge in self.system.edges))

    def of_edges(self) -> list[Fault]:
        # A new link has new ports, so its phones seem to have changed address.
        moves = self.of(self.system.links, "crash") if self.system.links else []
        return [*self.of(self.system.edges, "kill", "crash", "pause", "restart"), self.cut_from_phones, *moves]

    def of_backends(self) -> list[Fault]:
        return self.of(self.system.backends, "kill", "crash", "pause", "restart")

    def of_nodes(self, *names: str) -> list[Fault]:
        def fault(name: str) -> Fault:
            return lambda: self.strike_node(name)

        return [fault(name) for name in names]

    async def strike_node(self, name: str) -> None:
        """Strikes a shard's primary. With three shards, that node is a standby of the other two."""
        cluster = self.system.cluster
        node = await cluster("primary", "--shard", self.random.randrange(self.system.setup.shards))
        if name.startswith("old-disk"):
            await cluster("save", node)
            await asyncio.sleep(6)
        self.system.note(f"{name} node{node}")
        first, last = {"pause": ("pause", "resume"), "cut": ("cut", "heal")}.get(
            name.removesuffix("-briefly"), ("kill", "start")
        )
        await cluster(first, node)
        if "disk" in name:
            await cluster("restore" if name.startswith("old-disk") else "wipe", node)
        if name.endswith("briefly"):
            await asyncio.sleep(self.random.uniform(2, 7))  # While its standbys are giving it up.
        elif not name.endswith("disk"):
            await asyncio.sleep(30)  # Past Patroni's lease.
        await cluster(last, node)
        await asyncio.sleep(3)
        await cluster("healthy", "--wait", PATIENCE)
        self.system.note("healthy")

    async def lose_sqlite(self, restore: bool) -> None:
        """The edges' machine dies, and returns with an old disk or an empty one."""
        system, backup, ledger = self.system, self.system.folder / "backup.db", self.system.folder / "ledger.db"

        def copy() -> None:
            with closing(sqlite3.connect(ledger)) as source, closing(sqlite3.connect(backup)) as target:
                source.backup(target)

        await asyncio.to_thread(copy)
        await asyncio.sleep(12)
        system.note("old-disk sqlite" if restore else "empty-disk sqlite")
        await asyncio.gather(*(edge.stop() for edge in system.edges))
        for path in system.folder.glob("ledger.db*"):
            path.unlink()
        if restore:
            shutil.copy(backup, ledger)
            await system.operate("identity", "--change")
        await asyncio.gather(*(edge.start() for edge in system.edges))

    async def roll(self) -> None:
        """Restarts one edge at a time, with today's program and today's list of shards."""
        for index in range(EDGES):
            await self.system.configure(index)
            self.system.edges[index].command[0] = self.system.new.larkwire
            await self.strike(self.system.edges[index], "restart")
            await asyncio.sleep(6)

    async def grow(self) -> None:
        system = self.system
        system.shards_in_use = system.setup.shards
        system.note("join")
        await system.operate("join")
        await self.roll()
        system.note("spread")
        await system.operate("spread")
