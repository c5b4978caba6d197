"""What can be done to a running system. Each fault ends before it returns."""

import asyncio
import contextlib
import itertools
import os
import random
import resource
import shutil
import signal
import sqlite3
import time
from collections.abc import Awaitable, Callable, Iterable
from contextlib import closing

from record import load_runs
from relay import Relay
from system import BACKENDS, EDGES, PATIENCE, Process, System, run, split_url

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
        with self.system.fault(f"{name} {process.name}", process.child.pid if process.child else None):
            if name == "pause":
                process.send(signal.SIGSTOP)
                await self.a_while()
                process.send(signal.SIGCONT)
            elif name == "reload":
                process.send(signal.SIGHUP)
            elif name == "take-over":
                await self.take_over(process, process.child)
            else:
                await process.stop(signal.SIGTERM if name == "restart" else signal.SIGKILL)
                if name == "kill":
                    await self.a_while()
                await process.start()

    async def take_over(self, edge: Process, old: asyncio.subprocess.Process | None) -> None:
        edge.child = await edge.spawn("--take-over")
        assert old
        async with asyncio.timeout(PATIENCE):
            while old.returncode is None and not edge.has_died():
                await asyncio.sleep(0.1)
        if old.returncode != 0:
            raise RuntimeError(f"a take-over of {edge.name} failed: {edge.log.read_text()[-600:]}")

    async def spoil_take_over(self) -> None:
        """The old edge or the new one crashes at some step, and then the operator tries again."""
        edge = self.random.choice(self.system.edges)
        assert edge.child
        old = edge.child
        with self.system.fault(f"spoilt-take-over {edge.name}"):
            victim, survivor = self.random.sample([old, await edge.spawn("--take-over")], 2)
        await asyncio.sleep(self.random.choice([0.02, 0.1, 0.5, 3]) * self.random.random())
        with self.system.fault(f"crash {edge.name}", victim.pid):
            with contextlib.suppress(ProcessLookupError):  # An old edge with no phones leaves at once.
                victim.kill()
            await victim.wait()
            # An old edge that has yielded exits, with 0, once it has finished its work.
            edge.child = None if survivor is old else survivor
            await asyncio.sleep(3)
        with self.system.fault(f"take-over {edge.name}", survivor.pid):
            await self.take_over(edge, survivor)

    async def purge(self) -> None:
        with self.system.fault("purge"):
            for index, pool in itertools.product(range(EDGES), ("http", "h2c")):
                answer = await self.system.ask_admin(index, f"POST /purge?prefix=/{pool}/maps")
                if "purged" not in answer:
                    raise RuntimeError(f"edge{index} answered a purge with {answer!r}")

    async def list_a_purge(self) -> None:
        """Edges read the list twice a second. One that is paused or down has to catch up before its next hit."""
        purges = self.system.folder / "purges.txt"
        with self.system.fault("purge"):
            last = len(purges.read_text().splitlines())
            with purges.open("a") as file:
                file.write(f"{last + 1} /http/maps\n{last + 2} /h2c/maps\n")
            await asyncio.sleep(2)

    async def revoke_a_key(self) -> None:
        guards = self.system.guards
        assert guards
        with self.system.fault("revoke"):
            guards.list_keys(guards.revoked + 1)
            for edge in self.system.edges:
                await self.strike(edge, "reload")
            await asyncio.sleep(2)
            guards.revoked += 1

    async def change_pools(self) -> None:
        """Backends leave and join, and a canary grows or shrinks."""
        self.system.members = self.random.sample(range(BACKENDS), self.random.randint(1, BACKENDS))
        self.system.canary_percent = self.random.choice([0, 10, 50, 90])
        await self.reload(self.random.randrange(EDGES))

    async def reload(self, index: int) -> None:
        await self.system.configure(index)
        await self.strike(self.system.edges[index], "reload")

    async def replace_edge(self) -> None:
        """As docs/reference/directory.md says to remove an edge, and to add one."""
        system, index = self.system, self.random.randrange(EDGES)
        with system.fault(f"replace edge{index}"):
            system.list_edges(set(range(EDGES)) - {index})
            await system.edges[index].stop(signal.SIGTERM)
            await self.a_while()
            system.list_edges(range(EDGES))
            await system.edges[index].start()

    async def cut(self, relay: Relay, name: str) -> None:
        with self.system.fault(name):
            relay.open.clear()
            await self.a_while()
            relay.open.set()

    async def cut_from_phones(self) -> None:
        if self.system.links:
            await self.strike(self.random.choice(self.system.links), "pause")
        else:
            await self.cut(self.random.choice(self.system.fronts), "cut an edge from phones")

    async def cut_from_behind(self) -> None:
        await self.cut(self.system.behind, "middlebox holds")

    async def drop_connections(self) -> None:
        """For 5 s a middlebox keeps ending connections to backends, most of them with a reset."""
        with self.system.fault("middlebox drops"):
            for _ in range(25):
                await asyncio.sleep(self.random.uniform(0, 0.4))
                self.system.behind.drop(0.3, self.random.random() < 0.8, self.random)

    async def reject_connections(self) -> None:
        with self.system.fault("middlebox rejects"):
            async with self.system.behind.rejecting():
                await asyncio.sleep(self.random.choice([0.05, 0.3, 1]))

    async def slow_down_backend(self, seconds: float) -> None:
        with self.system.fault("slow backend0"):
            self.system.backends[0].send(signal.SIGUSR1)
            await asyncio.sleep(seconds)

    async def pause_all(self, processes: list[Process], seconds: float, name: str) -> None:
        for process in processes:
            process.send(signal.SIGSTOP)
        with self.system.fault(name):
            await asyncio.sleep(seconds)
            for process in processes:
                process.send(signal.SIGCONT)

    async def starve(self, edges: list[Process], seconds: float, share: float) -> None:
        """The edges run for only that share of every 50 ms, as under a container's quota of CPU."""
        pids = [edge.child.pid for edge in edges if edge.child]

        def throttle() -> None:
            end = time.monotonic() + seconds
            while time.monotonic() < end:
                for number, part in ((signal.SIGSTOP, 1 - share), (signal.SIGCONT, share)):
                    for pid in pids:
                        os.kill(pid, number)
                    time.sleep(0.05 * part)

        with self.system.fault("starve"):
            await asyncio.to_thread(throttle)

    async def block_udp(self) -> None:
        """Long enough for phones to move to TCP."""
        await self.pause_all(self.system.links, 12, "block UDP")

    async def tunnel(self) -> None:
        """Shorter than the client's silence limit of 10 s."""
        await self.pause_all(self.system.links, self.random.choice([0.5, 1.5, 3, 5, 7]), "tunnel")

    async def long_tunnel(self) -> None:
        await self.pause_all(self.system.links, self.random.choice([12, 25, 40]), "tunnel")

    async def lose_wifi(self) -> None:
        await self.pause_all(self.system.links, self.random.choice([1, 3, 12, 40]), "lose Wi-Fi")

    async def lose_cellular(self) -> None:
        await self.pause_all(self.system.cellular_links, self.random.choice([1, 3, 12]), "lose cellular")

    async def fill_disk(self) -> None:
        """No edge can write to its ledger or its log."""

        def limit(size: int) -> None:
            for edge in self.system.edges:
                assert edge.child
                resource.prlimit(edge.child.pid, resource.RLIMIT_FSIZE, (size, resource.RLIM_INFINITY))

        with self.system.fault("full disk"):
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
        first, last = {"pause": ("pause", "resume"), "cut": ("cut", "heal")}.get(
            name.removesuffix("-briefly"), ("kill", "start")
        )
        with self.system.fault(f"{name} node{node}"):
            await cluster(first, node)
            if "disk" in name:
                await cluster("restore" if name.startswith("old-disk") else "wipe", node)
            if name.endswith("briefly"):
                await asyncio.sleep(self.random.uniform(2, 7))  # While its standbys are giving it up.
            elif not name.endswith("disk"):
                await asyncio.sleep(30)  # Past Patroni's lease.
            await cluster(last, node)
            await self.recovery()

    async def recovery(self) -> None:
        await asyncio.sleep(3)
        await self.system.cluster("healthy", "--wait", PATIENCE)

    async def leave_a_laggard(self) -> None:
        """One standby lags, the other dies, and then the primary. Only the laggard is up, and it must not lead."""
        cluster = self.system.cluster
        primary = int(await cluster("primary"))
        behind, ahead = self.random.sample([node for node in range(3) if node != primary], 2)
        with self.system.fault(f"laggard node{behind}"):
            await cluster("cut", behind)
            await asyncio.sleep(1)
            await cluster("kill", ahead)
            await asyncio.sleep(1.2)  # For Patroni to drop it from the voters.
            await cluster("kill", primary)
            # An edge that stayed up would notice a loss, and refuse the retries that show it.
            await asyncio.gather(asyncio.sleep(7), *(self.strike(edge, "crash") for edge in self.system.edges))
            await cluster("heal", behind)
            await asyncio.sleep(30)
            await asyncio.gather(cluster("start", ahead), cluster("start", primary))
            await self.recovery()

    async def stop_all_nodes(self) -> None:
        """The standbys stop at some step of a failover. The former primary is first back, with an old disk."""
        cluster = self.system.cluster
        primary = int(await cluster("primary"))
        standbys = self.random.sample([node for node in range(3) if node != primary], 2)
        await cluster("save", primary)
        await asyncio.sleep(4)
        with self.system.fault("stop all nodes"):
            for node in [primary, *standbys]:
                await cluster("kill", node)
                await asyncio.sleep(self.random.choice([0, 0.3, 1.5]) * self.random.random())
            await cluster("restore", primary)
            for node in [primary, *standbys]:
                await cluster("start", node)
                await asyncio.sleep(self.random.uniform(0, 4))
            await self.recovery()

    async def cut_region(self) -> None:
        with self.system.fault("region is cut off"):
            self.system.names.open.clear()
            await asyncio.sleep(15)
            self.system.names.open.set()

    async def replace_region(self) -> None:
        """By the steps of docs/runbooks/regions.md."""
        system = self.system
        home, _, spare = system.ledger
        with system.fault("region is lost"):
            async with system.names.rejecting():
                await asyncio.sleep(15)
                await run(system.new.larkwire, "ledger", "join", "--replace=1", f"--ledger={home} {spare}")
                system.names.targets = dict(zip(system.names.targets, split_url(spare)[1], strict=True))
        with system.fault("replace the region"):
            async with asyncio.timeout(PATIENCE):
                for index in range(EDGES):
                    while await system.shards_up(index) < system.shards_in_use:
                        await asyncio.sleep(1)
            runs = await asyncio.to_thread(load_runs, system.folder)  # The relays have to go on meanwhile.
            paid = {run["key"].strip('"') for run in runs if run["key"] and not run["refused"]}
            (system.folder / "paid.csv").write_text("".join(f"{key}\n" for key in paid))
            await system.operate("import", system.folder / "paid.csv", "--host=localhost")
            await system.operate("identity", "--accept-loss", "--no-import=*")

    async def restore_shard(self) -> None:
        """As docs/runbooks/backups.md says to restore a dump, while the edges stay up."""
        system = self.system
        url, dump = self.random.choice(system.ledger), system.folder / "backup.sql"
        url += "&target_session_attrs=read-write"
        await run("pg_dump", "--schema=larkwire", f"--file={dump}", url)
        await asyncio.sleep(12)
        with system.fault("restore a shard"):
            drop = "--command=DROP TABLE IF EXISTS larkwire.runs; DROP SCHEMA IF EXISTS larkwire CASCADE"
            await run("psql", url, "--single-transaction", "--set=ON_ERROR_STOP=1", drop, f"--file={dump}")
            await system.operate("identity", "--change")

    async def lose_sqlite(self, restore: bool) -> None:
        """The edges' machine dies, and returns with an old disk or an empty one."""
        system, backup, ledger = self.system, self.system.folder / "backup.db", self.system.folder / "ledger.db"

        def copy() -> None:
            with closing(sqlite3.connect(ledger)) as source, closing(sqlite3.connect(backup)) as target:
                source.backup(target)

        await asyncio.to_thread(copy)
        await asyncio.sleep(12)
        with system.fault("old-disk sqlite" if restore else "empty-disk sqlite"):
            await asyncio.gather(*(edge.stop() for edge in system.edges))
            for path in system.folder.glob("ledger.db*"):
                path.unlink()
            if restore:
                shutil.copy(backup, ledger)
                await system.operate("identity", "--change")
            else:
                for edge in system.edges:
                    shutil.rmtree(edge.witnesses, ignore_errors=True)
            await asyncio.gather(*(edge.start() for edge in system.edges))

    async def roll(self, indices: Iterable[int] = range(EDGES), pause: float = 6) -> None:
        """Restarts one edge at a time, with today's program and today's list of shards."""
        for index in indices:
            await self.system.configure(index)
            self.system.edges[index].command[0] = self.system.new.larkwire
            await self.strike(self.system.edges[index], "restart")
            await asyncio.sleep(pause)

    async def upgrade(self, at_once: bool) -> None:
        """By the manual's steps. With `at_once`, all edges but the first restart in one wave."""
        with self.system.fault("migration"):
            await self.roll([0], pause=0)
            if at_once:
                await asyncio.gather(*(self.roll([index], pause=0) for index in range(1, EDGES)))
            else:
                await self.roll(range(1, EDGES), pause=0)
            await self.system.operate("migrate")

    async def grow(self) -> None:
        system = self.system
        system.shards_in_use = system.setup.shards
        with system.fault("join"):
            await system.operate("join")
        await self.roll()
        with system.fault("spread"):
            await system.operate("spread")
