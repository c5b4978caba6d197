"""Each scene's system, phones and faults, and how one is played."""

import asyncio
import contextlib
import os
import signal
from collections.abc import Awaitable, Callable
from dataclasses import asdict, dataclass, field, replace
from pathlib import Path

import doubts
import record
from faults import Faults
from phones import Phones
from system import EDGES, Programs, Setup, System
from witness import Witness
from workload import Habits, Workload

SECONDS = 100
# Enough for a scene that aims at one kind of request.
AIMED_SECONDS = 50
CITY = "--link city --duplicate-percent 2"
STEADY = "--link city --loss-percent 5"
ROUGH = "--rtt-ms 10 --loss-percent 10 --reorder-percent 20 --duplicate-percent 10 --up-kbit 50000 --down-kbit 50000"
GENTLE = Habits(mishaps=False)

Script = Callable[[Faults, Workload], Awaitable[object]]


@dataclass(frozen=True)
class Scene:
    setup: Setup
    script: Script
    habits: Habits = field(default_factory=Habits)
    # What else is promised here. `calm`: nothing fails. `ledger-only`: only the ledger is struck.
    # `forgetful`: the ledger loses commits, so replays are not promised. `compression`: headers shrink to a tenth.
    # `failover`: an edge is always left, so no read fails. `healthy`: backends are, until one is slowed.
    # `hasty`: the operator settles doubts under load. `patient`: phones have no silence limit, as by default.
    # `one-shard-lost`: only a region's shard is struck, and the other keeps its commits.
    marks: tuple[str, ...] = ()


def edges(faults: Faults, _: Workload) -> Awaitable[object]:
    return faults.deal(SECONDS, *faults.of_edges(), faults.kill_all_edges)


def backends(faults: Faults, _: Workload) -> Awaitable[object]:
    return faults.deal(SECONDS, *faults.of_backends(), faults.cut_from_behind)


def storm(faults: Faults, workload: Workload) -> Awaitable[object]:
    nodes = faults.of_nodes("kill", "old-disk") if faults.system.setup.shards else []
    scripts = [edges(faults, workload), backends(faults, workload)]
    return asyncio.gather(*scripts, faults.deal(0, *nodes))


def nodes(*names: str) -> Script:
    return lambda faults, _: faults.deal(0, *faults.of_nodes(*names))


def blips(faults: Faults, _: Workload) -> Awaitable[object]:
    return faults.deal(SECONDS, *faults.of_nodes("pause-briefly", "cut-briefly", "kill-briefly", "old-disk-briefly"))


def gatherers(faults: Faults, _: Workload) -> Awaitable[object]:
    own = faults.deal(SECONDS, *faults.of(faults.system.gatherers, "kill", "crash", "pause"))
    return asyncio.gather(own, faults.deal(0, *faults.of_nodes("old-disk", "cut", "empty-disk")))


def restarts(faults: Faults, _: Workload) -> Awaitable[object]:
    system = faults.system
    return faults.deal(SECONDS, *faults.of(system.edges, "restart", "reload"), *faults.of(system.backends, "restart"))


async def suspensions(faults: Faults, workload: Workload) -> None:
    """Phones that are suspended acknowledge nothing, so the edges hold all that they have sent."""
    for _ in range(5):
        await asyncio.sleep(10)
        with faults.system.fault("suspend phones"):
            workload.processes[0].child.send_signal(signal.SIGSTOP)
            await faults.a_while()
            workload.processes[0].child.send_signal(signal.SIGCONT)


async def losses(faults: Faults, _: Workload) -> None:
    for restore in (True, False, True):
        await asyncio.sleep(8)
        await faults.lose_sqlite(restore)
    await asyncio.sleep(10)


def resets(faults: Faults, _: Workload) -> Awaitable[object]:
    return faults.deal(SECONDS, faults.drop_connections)


def rejections(faults: Faults, _: Workload) -> Awaitable[object]:
    return faults.deal(SECONDS, faults.reject_connections, *faults.of(faults.system.backends, "crash", "restart"))


def middlebox(faults: Faults, workload: Workload) -> Awaitable[object]:
    return asyncio.gather(resets(faults, workload), rejections(faults, workload))


def one_edge(faults: Faults, _: Workload) -> Awaitable[object]:
    return faults.deal(SECONDS, *faults.of_edges())


def tunnels(faults: Faults, _: Workload) -> Awaitable[object]:
    return faults.deal(SECONDS, faults.tunnel, *faults.of(faults.system.links, "crash"))


def long_tunnels(faults: Faults, _: Workload) -> Awaitable[object]:
    return faults.deal(SECONDS, faults.long_tunnel, *faults.of(faults.system.links, "crash"))


def full_disk(faults: Faults, _: Workload) -> Awaitable[object]:
    return faults.deal(SECONDS, faults.fill_disk)


async def blackouts(faults: Faults, _: Workload) -> None:
    for processes in (faults.system.edges, faults.system.links):
        await asyncio.sleep(10)
        await faults.pause_all(processes, 40, "blackout")
    await asyncio.sleep(10)


async def slow_backend(faults: Faults, _: Workload) -> None:
    await asyncio.sleep(80)
    await faults.slow_down_backend(30)


async def hasty_operator(faults: Faults, _: Workload) -> None:
    """The operator does not wait for the faults to end, so some doubts are those of an edge that will wake."""
    strikes = asyncio.create_task(faults.deal(SECONDS, *faults.of(faults.system.edges, "pause", "pause", "crash")))
    while not strikes.done():
        with contextlib.suppress(RuntimeError):  # The ledger may refuse, or be locked by a paused edge.
            await doubts.reconcile(faults.system)
        await asyncio.sleep(0.5)
    await strikes


def on_edges(*names: str) -> Script:
    return lambda faults, _: faults.deal(AIMED_SECONDS, *faults.of(faults.system.edges, *names))


def crashing_backends(faults: Faults, _: Workload) -> Awaitable[object]:
    return faults.deal(AIMED_SECONDS, *faults.of(faults.system.backends, "crash"))


def fickle_udp(faults: Faults, _: Workload) -> Awaitable[object]:
    return faults.deal(AIMED_SECONDS, faults.block_udp)


def laggards(faults: Faults, _: Workload) -> Awaitable[object]:
    return faults.deal(0, faults.leave_a_laggard, faults.leave_a_laggard)


async def restore(faults: Faults, _: Workload) -> None:
    await asyncio.sleep(8)
    await (faults.restore_shard() if faults.system.setup.shards else faults.lose_sqlite(True))
    await asyncio.sleep(20)


def take_overs(faults: Faults, _: Workload) -> Awaitable[object]:
    releases = faults.deal(AIMED_SECONDS, *faults.of(faults.system.edges, "take-over"))
    return asyncio.gather(releases, faults.deal(AIMED_SECONDS, faults.purge))


def spoilt_take_overs(faults: Faults, _: Workload) -> Awaitable[object]:
    return faults.deal(SECONDS, faults.spoil_take_over)


def cache_faults(faults: Faults, workload: Workload) -> Awaitable[object]:
    strikes = faults.deal(AIMED_SECONDS, *faults.of_backends())
    return asyncio.gather(strikes, take_overs(faults, workload))


def gateway_faults(faults: Faults, workload: Workload) -> Awaitable[object]:
    strikes = faults.deal(SECONDS, *faults.of_edges(), *faults.of(faults.system.edges, "take-over", "reload"))
    return asyncio.gather(strikes, backends(faults, workload), faults.deal(SECONDS, faults.list_a_purge))


def changing_pools(faults: Faults, _: Workload) -> Awaitable[object]:
    return faults.deal(AIMED_SECONDS, faults.change_pools)


async def limited_rates(faults: Faults, _: Workload) -> None:
    """No edge restarts, which would start its counts again."""
    system = faults.system
    await faults.deal(AIMED_SECONDS, *faults.of(system.edges, "reload"), *faults.of(system.backends, "crash"))
    with system.fault("lift the rate limit"):
        system.rate_limit = 0
        for index in range(EDGES):
            await faults.reload(index)


async def changing_directory(faults: Faults, _: Workload) -> None:
    await asyncio.sleep(5)  # Until then a phone may know only the first edge.
    await faults.deal(SECONDS, faults.replace_edge, faults.replace_edge, *faults.of_edges())


def dying_networks(faults: Faults, workload: Workload) -> Awaitable[object]:
    losses = faults.deal(AIMED_SECONDS, faults.lose_wifi, faults.lose_wifi, faults.lose_cellular)
    return asyncio.gather(losses, on_edges("take-over", "restart")(faults, workload))


def download_faults(faults: Faults, workload: Workload) -> Awaitable[object]:
    take_over = faults.of(faults.system.edges, "take-over")
    strikes = faults.deal(SECONDS, *faults.of_edges(), *take_over, faults.kill_all_edges)
    return asyncio.gather(strikes, backends(faults, workload))


def guard_faults(faults: Faults, _: Workload) -> Awaitable[object]:
    strikes = faults.of(faults.system.edges, "crash", "pause", "take-over", "restart")
    return faults.deal(AIMED_SECONDS, *strikes, faults.revoke_a_key, faults.revoke_a_key)


async def starvation(faults: Faults, _: Workload) -> None:
    edges = faults.system.edges
    for starved in (edges, edges[:2]):
        await asyncio.sleep(10)
        await faults.starve(starved, 20, 0.01)
    await asyncio.sleep(10)


async def crash_under_overload(faults: Faults, _: Workload) -> None:
    edges = faults.system.edges
    strikes = faults.deal(AIMED_SECONDS, *faults.of(edges[2:], "kill", "take-over"), *faults.of_backends())
    await asyncio.gather(strikes, faults.starve(edges[:2], AIMED_SECONDS, 0.01))


async def lost_region(faults: Faults, _: Workload) -> None:
    for fault in (faults.cut_region, faults.replace_region):
        await asyncio.sleep(15)
        await fault()
    await asyncio.sleep(15)


def outages(faults: Faults, _: Workload) -> Awaitable[object]:
    return faults.deal(0, *[faults.stop_all_nodes] * 3)


def all_at_once(faults: Faults, workload: Workload) -> Awaitable[object]:
    return asyncio.gather(gateway_faults(faults, workload), nodes("kill", "old-disk")(faults, workload))


def upgrade(crashes: bool, at_once: bool = False) -> Script:
    async def script(faults: Faults, workload: Workload) -> None:
        await asyncio.sleep(15)
        if crashes:  # So that the old ledger holds payments in doubt.
            await faults.kill_all_edges()
            await asyncio.sleep(5)
        await faults.upgrade(at_once)
        if faults.system.setup.shards:
            await faults.grow()
        await asyncio.sleep(10)

    return script


def scenes(traces: Path | None) -> dict[str, Scene]:
    def cellular(recording: str, radio: str) -> str:
        if not traces:
            return f"--link city --radio {radio}"
        return f"--link city --up-trace {traces}/{recording}.up.xz --down-trace {traces}/{recording}.down.xz"

    sparse = Habits(rest=2)
    riding = Habits(mishaps=False, rest=2, maps=True, live=True)
    driving = Habits(rest=2, subscriptions=True, outboxes=True)
    rushing = Habits(phones=100, rest=10, pans=8, mishaps=False)
    sharing = Setup(CITY, tcp=True, cache=True, directory=True, gateway=True, shares=True)
    tight = Setup(CITY, memory_mib=6, connection_mib=2, blocked_streams=4, table_bytes=4096)
    return {
        "steady": Scene(Setup(STEADY), restarts, GENTLE, ("calm", "compression")),
        "edges": Scene(Setup(CITY), edges),
        "backends": Scene(Setup("--link fading", relayed=1), backends),
        "tcp": Scene(Setup(None, relayed=1), storm),
        "driving": Scene(Setup(cellular("att-driving-2016", "driving"), relayed=1), storm, sparse),
        "subway": Scene(Setup(cellular("subway-a", "subway"), relayed=1), storm, sparse),
        "pressure": Scene(tight, suspensions, Habits(phones=40, rest=4, floods=True)),
        "losses": Scene(Setup(CITY), losses, Habits(own_keys=False), ("forgetful",)),
        "expiry": Scene(Setup(CITY, retention="10s"), edges, Habits(own_keys=False), ("forgetful",)),
        "crowd": Scene(Setup(ROUGH, relayed=1), storm, Habits(phones=300, rest=8)),
        "shard-nodes": Scene(Setup(CITY, 3), nodes("kill", "pause", "cut"), GENTLE, ("ledger-only",)),
        "shard-disks": Scene(
            Setup(CITY, 3), nodes("old-disk", "empty-disk", "old-disk-late"), GENTLE, ("ledger-only",)
        ),
        "shard-storm": Scene(Setup(cellular("verizon-lte", "walking"), 3, relayed=1), storm),
        "gatherers": Scene(Setup(CITY, 1, gatherers=True), gatherers, GENTLE, ("ledger-only",)),
        "upgrade-sqlite": Scene(Setup(STEADY, released=True), upgrade(False), GENTLE, ("calm",)),
        "upgrade-shards": Scene(Setup(CITY, 3, released=True), upgrade(True)),
        "resets": Scene(Setup(CITY, relayed=EDGES), resets, Habits(eager=True)),
        "unmarked": Scene(Setup(CITY), edges, Habits(unmarked=True)),
        "endpoints": Scene(Setup(CITY), slow_backend, Habits(mishaps=False, slow_endpoints=True), ("calm", "healthy")),
        "one-edge": Scene(Setup(CITY), one_edge, GENTLE, ("failover",)),
        "tunnels": Scene(Setup(CITY), tunnels, Habits(mishaps=False, rest=2), ("calm", "healthy")),
        "blackout": Scene(Setup(CITY), blackouts, Habits(rest=2, deadline=120)),
        "full-disk": Scene(Setup(CITY), full_disk, GENTLE, ("ledger-only", "healthy")),
        "operator": Scene(Setup(CITY), hasty_operator, marks=("hasty",)),
        "rejections": Scene(Setup(CITY, relayed=2), rejections, Habits(eager=True)),
        "unmarked-tcp": Scene(Setup(None), edges, Habits(unmarked=True)),
        "reads-first": Scene(Setup(CITY, relayed=2, reads_first=True), middlebox),
        "shard-blips": Scene(Setup(CITY, 3), blips, GENTLE, ("ledger-only",)),
        "steady-reads-first": Scene(Setup(STEADY, reads_first=True), restarts, GENTLE, ("calm", "compression")),
        "redirects": Scene(Setup(CITY), on_edges("crash", "pause"), Habits(redirects=True)),
        "edits": Scene(Setup(CITY), on_edges("pause"), Habits(phones=200, edits=True)),
        "hosts": Scene(Setup(CITY, tcp=True), fickle_udp, Habits(hosts=True)),
        "cuts": Scene(Setup(CITY), crashing_backends, Habits(rest=2, cuts=True)),
        "early": Scene(Setup(CITY, backend_window=8192), on_edges("restart"), Habits(rest=2, early=True)),
        "tenants": Scene(Setup(CITY), on_edges("reload"), Habits(tenants=True)),
        "exports": Scene(Setup(CITY, csv=True), on_edges("crash")),
        "own-keys-expire": Scene(Setup(CITY, retention="10s"), on_edges("restart"), marks=("forgetful",)),
        "restore": Scene(Setup(CITY), restore, marks=("forgetful",)),
        "shard-restore": Scene(Setup(CITY, 3), restore, marks=("forgetful",)),
        "shard-laggard": Scene(Setup(CITY, 1), laggards),
        "patient-storm": Scene(Setup(CITY, relayed=1), storm, marks=("patient",)),
        "patient-tcp": Scene(Setup(None, relayed=1), storm, marks=("patient",)),
        "patient-blackout": Scene(Setup(CITY), blackouts, Habits(rest=2), ("patient",)),
        "long-tunnels": Scene(
            Setup(CITY), long_tunnels, Habits(mishaps=False, rest=2, deadline=75), ("patient", "calm", "healthy")
        ),
        "take-overs": Scene(Setup(CITY, cache=True), take_overs, riding, ("patient", "calm")),
        "take-overs-tcp": Scene(Setup(None, cache=True), take_overs, riding, ("patient", "calm")),
        "spoilt-take-overs": Scene(Setup(CITY, cache=True), spoilt_take_overs, riding, ("patient",)),
        "cache": Scene(Setup(CITY, cache=True), cache_faults, Habits(maps=True), ("patient",)),
        "pools": Scene(Setup(CITY), changing_pools, GENTLE, ("patient", "calm")),
        "rate-limits": Scene(Setup(None, direct=True, rate_limit=2), limited_rates, marks=("patient",)),
        "directory": Scene(Setup(CITY, directory=True), changing_directory, GENTLE, ("patient", "failover")),
        "returns": Scene(
            Setup(None, direct=True, idle_timeout="2s"),
            on_edges("crash", "take-over"),
            Habits(phones=80, rest=8),
            ("patient",),
        ),
        "two-networks": Scene(Setup(CITY, two_networks=True), dying_networks, riding, ("patient", "calm")),
        "live": Scene(Setup(CITY, relayed=1, two_networks=True), storm, Habits(live=True), ("patient",)),
        "upgrade-at-once": Scene(Setup(STEADY, released=True), upgrade(False, at_once=True), GENTLE, ("calm",)),
        "settling": Scene(Setup(CITY, relayed=1, settles=True), storm, marks=("patient",)),
        "settling-shards": Scene(Setup(CITY, 3, relayed=1, settles=True), storm, marks=("patient",)),
        "drivers": Scene(Setup(CITY, relayed=1, settles=True), storm, driving, ("patient",)),
        "drivers-tcp": Scene(Setup(None, relayed=1, settles=True), storm, driving, ("patient",)),
        "drivers-take-overs": Scene(
            Setup(CITY, settles=True),
            lambda faults, _: faults.deal(SECONDS, *faults.of(faults.system.edges, "take-over", "restart")),
            replace(driving, mishaps=False),
            ("patient", "calm"),
        ),
        "launches": Scene(
            Setup(None, direct=True, settles=True),
            on_edges("crash", "pause", "take-over"),
            Habits(rest=2, launches=True),
            ("patient",),
        ),
        "gateway": Scene(
            Setup(CITY, cache=True, settles=True, gateway=True), gateway_faults, Habits(rest=2, maps=True), ("patient",)
        ),
        "city-cache": Scene(sharing, gateway_faults, Habits(rest=2, maps=True), ("patient",)),
        "downloads": Scene(Setup(CITY, relayed=1), download_faults, Habits(rest=3, downloads=True), ("patient",)),
        "downloads-tcp": Scene(Setup(None, relayed=1), download_faults, Habits(rest=3, downloads=True), ("patient",)),
        "guards": Scene(replace(sharing, guards=True), guard_faults, Habits(rest=2, maps=True), ("patient",)),
        # An edge that is stopped inside a SQLite commit would hold up the others (R39).
        "overload": Scene(Setup(CITY, 1, workers=1), starvation, rushing, ("patient",)),
        "overload-storm": Scene(Setup(CITY, workers=1, settles=True), crash_under_overload, rushing, ("patient",)),
        "region": Scene(Setup(CITY, 3, regions=True), lost_region, GENTLE, ("patient", "forgetful", "one-shard-lost")),
        "shard-outage": Scene(Setup(CITY, 1), outages, Habits(mishaps=False, rest=2), ("patient",)),
        "everything": Scene(
            replace(sharing, shards=3, settles=True, guards=True),
            all_at_once,
            replace(driving, maps=True, live=True, downloads=True),
            ("patient",),
        ),
    }


async def play(scene: Scene, folder: Path, new: Programs, released: Programs, seed: int) -> None:
    """Leaves the record in `folder`, even if the scene could not be played to its end."""
    system = System(folder, scene.setup, new, released, seed)
    workload = Workload(system, scene.habits, [])
    facts: record.Json = {"setup": asdict(scene.setup), "marks": scene.marks, "stopped_by": None, "doubts": []}

    async def script() -> None:
        await scene.script(Faults(system), workload)

    def pids() -> dict[str, int]:
        phones = {f"phones{index}": phones.child.pid for index, phones in enumerate(workload.processes)}
        servers = {process.name: child.pid for process in system.processes() if (child := process.child)}
        return {"audit": os.getpid(), **phones, **servers}

    witness = Witness(pids)
    try:
        await system.start()
        witness.start()
        for programs in [new, released] if scene.setup.released else [new]:
            workload.processes.append(await Phones.start(system, programs, "patient" in scene.marks))
        watch = asyncio.create_task(system.watch())
        await workload.during(script())
        await workload.sweep("sweep", workload.payments)
        await workload.settle_doubts(facts)
        watch.cancel()
    except (RuntimeError, OSError, ExceptionGroup) as error:
        facts["stopped_by"] = repr(error)
    finally:
        witness.done.set()
        facts |= system.facts() | {"waits": witness.waits, "subscriptions": workload.commands.subscriptions}
        facts["crashed"]["phones"] = any(phones.has_crashed() for phones in workload.processes)
        await system.stop()
        for phones in workload.processes:
            if phones.child.returncode is None:
                phones.child.kill()
            await phones.child.wait()
        record.save(folder, workload.sends(), facts)
