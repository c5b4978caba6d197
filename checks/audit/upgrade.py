"""Follows docs/runbooks/upgrading.md under load, and holds the record to the audit's rules. It needs root.

Three machines each run a systemd of their own, with the Debian package of 0.5.0. Half the phones are of 0.5.0.
"""

import argparse
import asyncio
import contextlib
import json
import os
import random
import re
import shutil
import signal
import sys
import tempfile
import time
from collections.abc import Awaitable, Callable, Iterator
from dataclasses import asdict, dataclass, replace
from pathlib import Path

import record
import rules
from faults import Faults
from main import Result, report, summary
from phones import Phones
from scenes import GENTLE, STEADY
from system import EDGES, PATIENCE, Programs, Setup, System, run, set_up_child
from workload import Workload

HERE = Path(__file__).resolve().parent
ROOT = HERE.parents[1]
UNIT = "larkwire-edge"
SETTINGS = "/etc/larkwire/edge.toml"
SQLITE = "/var/lib/larkwire/ledger.db"
# 0.5.0 takes this, and the runbook has it removed.
OLD_SETTING = "balancers_send_writes_once = false\n"
# The load that each state of the fleet meets before the next step.
DWELL_SECONDS = 6


@dataclass(frozen=True)
class Release:
    name: str
    package: Path
    source: Path
    programs: Programs


class Machine:
    def __init__(self, folder: Path, index: int) -> None:
        self.folder, self.index = folder, index
        self.keeper: asyncio.subprocess.Process | None = None
        self.systemd = 0

    async def boot(self) -> None:
        (overlay := self.folder / f"machine{self.index}").mkdir()
        with (self.folder / f"machine{self.index}.log").open("ab") as log:
            self.keeper = await asyncio.create_subprocess_exec(
                HERE / "machine.sh", overlay, self.folder / "state", stdout=log, stderr=log, preexec_fn=set_up_child
            )
        async with asyncio.timeout(PATIENCE):
            while not self.systemd or await self.shell("systemctl is-active default.target || true") != "active":
                await asyncio.sleep(0.1)
                first = [pid for child in children(self.keeper.pid) for pid in children(child)]
                self.systemd = next((pid for pid in first if Path(f"/proc/{pid}/comm").read_text() == "systemd\n"), 0)

    async def shell(self, line: str) -> str:
        enter = ["nsenter", f"--target={self.systemd}", "--mount", "--pid"]
        return await run(*enter, "env", "-i", "PATH=/usr/sbin:/usr/bin", "sh", "-ec", line)

    async def restarts(self) -> int:
        return int(await self.shell(f"systemctl show --value --property NRestarts {UNIT}"))

    async def halt(self) -> None:
        if self.systemd:
            os.kill(self.systemd, signal.SIGKILL)
        if self.keeper:
            await self.keeper.wait()


class Fleet(System):
    """Its edges are units of its machines. Of the processes in `edges`, only the logs are used."""

    def __init__(self, folder: Path, setup: Setup, new: Release, old: Release, seed: int) -> None:
        super().__init__(folder, setup, new.programs, old.programs, seed)
        self.today, self.old = new, old
        self.shards_in_use = max(setup.shards, 1)
        self.machines = [Machine(folder, index) for index in range(EDGES)]
        self.operator = self.machines[0]

    async def cluster(self, *words: str | int) -> str:
        if words[0] != "up":
            return await super().cluster(*words)
        urls = await run(self.old.programs.cluster, self.folder / "cluster", *map(str, words), "--direct")
        # Today's program for clusters knows no such field.
        file = self.folder / "cluster/cluster.json"
        settings = json.loads(file.read_text())
        del settings["release"]
        file.write_text(json.dumps(settings))
        return urls

    async def operate(self, *words: str | Path, check: bool = True) -> str:
        command = f"larkwire ledger {' '.join(map(str, words))}"
        return await self.operator.shell(f"LARKWIRE_LEDGER='{' '.join(self.ledger)}' {command}")

    async def start(self) -> None:
        await super().start()
        for process in [*self.edges, *self.gatherers]:
            await process.stop()
            process.log.write_text("")
        for gatherer in self.gatherers:
            gatherer.command[0] = self.released.larkwire
            await gatherer.start()
        if not self.setup.shards:
            self.ledger = [SQLITE]
        (self.folder / "state").mkdir()
        for machine in self.machines:
            await machine.boot()
            await machine.shell(f"""
                dpkg --install {self.old.package}
                mkdir /etc/systemd/system/{UNIT}.service.d
                printf '[Service]\\nStandardOutput=append:{self.edges[machine.index].log}\\n' \\
                    >/etc/systemd/system/{UNIT}.service.d/log.conf
                install -m 640 -g larkwire {self.folder}/cert.pem {self.folder}/key.pem /etc/larkwire/
            """)
            await self.put_settings(machine, OLD_SETTING)
            await machine.shell(f"systemctl daemon-reload; systemctl enable --now {UNIT}")
            await self.until_serving(machine, self.old)
        # An edge that has taken over from another is not its unit's main process.
        await self.put_settings(self.machines[1], f"{OLD_SETTING}drain_timeout = '31s'\n")
        await self.machines[1].shell(f"sed -i 's/workers = 2/workers = 1/' {SETTINGS}; systemctl reload {UNIT}")

    async def put_settings(self, machine: Machine, more: str = "") -> None:
        await self.configure(machine.index)
        file = self.folder / f"edge{machine.index}.toml"
        file.write_text(more + file.read_text())
        await machine.shell(f"install -m 640 -g larkwire {file} {SETTINGS}")

    async def until_serving(self, machine: Machine, release: Release) -> None:
        async with asyncio.timeout(PATIENCE):
            while True:
                with contextlib.suppress(OSError):
                    is_ready = " 200 " in await self.ask_admin(machine.index, "GET /ready")
                    if is_ready and f'version="{release.name}"' in await self.build_of(machine):
                        return
                await asyncio.sleep(0.1)

    async def build_of(self, machine: Machine) -> str:
        metrics = await self.ask_admin(machine.index, "GET /metrics")
        return "".join(re.findall(r"^larkwire_build_info.*", metrics, re.MULTILINE))

    @contextlib.contextmanager
    def step(self, name: str) -> Iterator[None]:
        began = time.monotonic()
        with self.fault(name):
            yield
        print(f"{self.folder.name}: {name} took {time.monotonic() - began:.1f} s", flush=True)

    async def stop(self) -> None:
        for machine in self.machines:
            await machine.halt()
        await super().stop()


def children(pid: int) -> list[int]:
    try:
        return [int(child) for child in Path(f"/proc/{pid}/task/{pid}/children").read_text().split()]
    except FileNotFoundError:
        return []


async def upgrade_guard(fleet: Fleet, index: int) -> None:
    node = fleet.folder / f"cluster/node{index}"
    deploy = fleet.today.source / "deploy/patroni"
    await run("sh", "-c", f"cp -r {deploy}/bin/* {node}/bin/")
    for shard in range(fleet.setup.shards):
        suffix = f"-{shard}" if shard else ""
        shutil.copyfile(deploy / "patroni.yml", node / f"conf{suffix}/1-ledger.yml")
        file = node / f"conf{suffix}/2-node.yml"
        settings = json.loads(file.read_text())
        hosts = [f"http://{host}" for host in settings["etcd3"]["hosts"]]
        file.write_text(json.dumps(settings | {"etcd3": {"url": hosts[index], "hosts": hosts}}))
        with fleet.step(f"restart patroni{shard} of node{index}"):
            keeper = int((node / f"patroni{suffix}.pid").read_text().split()[0])
            os.kill(children(keeper)[0], signal.SIGTERM)
            async with asyncio.timeout(PATIENCE):
                while children(keeper):
                    await asyncio.sleep(0.1)
            await fleet.cluster("start", index)
            await Faults(fleet).recovery()


async def install(fleet: Fleet, machine: Machine, release: Release) -> None:
    with fleet.step(f"install {release.name} on machine{machine.index}"):
        await machine.shell(f"dpkg --install {release.package}")


async def upgrade_edge(fleet: Fleet, machine: Machine) -> None:
    earlier_restarts = await machine.restarts()
    await fleet.put_settings(machine)
    await install(fleet, machine, fleet.today)
    await asyncio.sleep(DWELL_SECONDS)
    with fleet.step(f"restart edge{machine.index}"):
        await machine.shell(f"systemctl kill {UNIT}")
        await fleet.until_serving(machine, fleet.today)
    await asyncio.sleep(DWELL_SECONDS)
    if (restarts := await machine.restarts() - earlier_restarts) != 1:
        raise RuntimeError(f"systemd restarted edge{machine.index} {restarts} times")


async def take_edge_back(fleet: Fleet, machine: Machine) -> None:
    with fleet.step(f"restart edge{machine.index}"):
        await machine.shell(f"systemctl stop {UNIT}")
        await fleet.put_settings(machine, OLD_SETTING)
        await install(fleet, machine, fleet.old)
        await machine.shell(f"systemctl start {UNIT}")
        await fleet.until_serving(machine, fleet.old)
    await asyncio.sleep(DWELL_SECONDS)


async def migrate(fleet: Fleet) -> None:
    with fleet.step("migration"):
        print(f"    {await fleet.operate('migrate')}")
    await asyncio.sleep(DWELL_SECONDS)


async def in_order(fleet: Fleet) -> None:
    if fleet.setup.shards:
        for index in range(3):
            await upgrade_guard(fleet, index)
    for machine in fleet.machines:
        await upgrade_edge(fleet, machine)
        if machine.index == 1:
            for gatherer in fleet.gatherers:
                gatherer.command[0] = fleet.new.larkwire
                await Faults(fleet).strike(gatherer, "restart")
    await migrate(fleet)
    # From now on a release is a take-over.
    await install(fleet, fleet.machines[1], fleet.today)
    if fleet.setup.shards:
        await Faults(fleet).strike_node("kill-briefly")


async def there_and_back(fleet: Fleet) -> None:
    """The guard and the gatherers stay those of 0.5.0."""
    for machine in fleet.machines:
        await upgrade_edge(fleet, machine)
    for machine in fleet.machines:
        await take_edge_back(fleet, machine)
    for machine in fleet.machines:
        await upgrade_edge(fleet, machine)
    await migrate(fleet)


async def migration_first(fleet: Fleet) -> None:
    first, *others = fleet.machines
    await upgrade_edge(fleet, first)
    await migrate(fleet)
    for machine in others:
        await upgrade_edge(fleet, machine)


Script = Callable[[Fleet], Awaitable[None]]
ON_SQLITE = Setup(STEADY, released=True)
ON_PATRONI = replace(ON_SQLITE, shards=3, gatherers=True)
# In a `calm` drill no request may fail.
DRILLS: dict[str, tuple[Setup, Script, list[str]]] = {
    "sqlite": (ON_SQLITE, in_order, ["calm"]),
    "patroni": (ON_PATRONI, in_order, ["calm"]),
    "sqlite-and-back": (ON_SQLITE, there_and_back, ["calm"]),
    "patroni-and-back": (ON_PATRONI, there_and_back, ["calm"]),
    "sqlite-migration-first": (ON_SQLITE, migration_first, []),
    "patroni-migration-first": (ON_PATRONI, migration_first, []),
}


async def play(fleet: Fleet, script: Script, marks: list[str]) -> None:
    workload = Workload(fleet, replace(GENTLE, phones=30), [])
    facts: record.Json = {"setup": asdict(fleet.setup), "marks": marks, "stopped_by": None, "doubts": [], "waits": []}

    async def steps() -> None:
        await asyncio.sleep(2 * DWELL_SECONDS)
        await script(fleet)
        await asyncio.sleep(2 * DWELL_SECONDS)

    try:
        await fleet.start()
        for programs in (fleet.new, fleet.released):
            workload.processes.append(await Phones.start(fleet, programs, is_patient=False))
        await workload.during(steps())
        await workload.sweep("sweep", workload.payments)
        await workload.settle_doubts(facts)
    except (RuntimeError, OSError, ExceptionGroup) as error:
        facts["stopped_by"] = repr(error)
    finally:
        facts |= fleet.facts() | {"subscriptions": []}
        facts["crashed"]["phones"] = any(phones.has_crashed() for phones in workload.processes)
        await fleet.stop()
        for phones in workload.processes:
            if phones.child.returncode is None:
                phones.child.kill()
            await phones.child.wait()
        record.save(fleet.folder, workload.sends(), facts)


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("drill", choices=DRILLS)
    parser.add_argument("--seed", type=int, default=random.randrange(10**6))
    for name in ("old", "new"):
        words = "its Debian package, its source, and the audit's actors built on its client"
        parser.add_argument(f"--{name}", nargs=3, type=Path, required=True, metavar="PATH", help=words)
    args = parser.parse_args()
    work = Path(tempfile.mkdtemp(prefix="larkwire-upgrade-"))
    work.chmod(0o711)
    (folder := work / args.drill).mkdir()
    print(f"Seed {args.seed}. Records and logs go to {folder}.", flush=True)

    async def unpack(package: Path, source: Path, actors: Path) -> Release:
        version = (await run("dpkg-deb", "--field", package, "Version")).partition("-")[0]
        await run("dpkg-deb", "--extract", package, work / version)
        cluster = source.resolve() / "crates/ledger/cluster/cluster"
        programs = Programs(f"{work}/{version}/usr/bin/larkwire", str(actors.resolve()), str(cluster))
        return Release(version, package.resolve(), source.resolve(), programs)

    setup, script, marks = DRILLS[args.drill]
    new, old = (asyncio.run(unpack(*paths)) for paths in (args.new, args.old))
    asyncio.run(play(Fleet(folder, setup, new, old, args.seed), script, marks))

    recorded = record.Record.load(folder)
    # The edges' memory is not watched here.
    chosen = [rule for rule in [*rules.CORRECTNESS, *rules.TIMING] if rule is not rules.bounds]
    if script is migration_first:
        # The runbook says that the payments of an overlooked edge fall into doubt, if they are open at the migration.
        [fence] = recorded.faults("migration")
        caught = [it for it in recorded.facts["doubts"] if fence["start"] - 2 < it["claimed_at"] < fence["end"]]
        recorded.facts["faults"] += [
            {**fence, "name": "crash edge", "pid": pid} for pid in {it["pid"] for it in caught}
        ]
    judged = {rule.__name__: list(rule(recorded)) for rule in chosen}
    result = Result(summary(recorded), {name: (len(it), list(filter(None, it))) for name, it in judged.items()})
    print(result.summary)
    return 0 if report("Rules", chosen, {args.drill: result}, whole=False) else 1


if __name__ == "__main__":
    sys.exit(main())
