"""The stages of CI. Builds and linters share all cores. The suites follow, each on cores of its own."""

from pathlib import Path

from schedule import Stage

TARGET = Path(__file__).resolve().parent.parent / "target"
RELEASED = "23a23d1e"
LAST_RELEASED = "5fba7e78"

# Every use of the workspace's one build gives these flags, or cargo would build it again.
WORKSPACE = "--locked --workspace --features larkwire/opentelemetry"
# A cluster under Patroni keeps most of a core busy, and takes several in a failover, which is timed.
SERVICES = f"NEXTEST_TEST_THREADS=$(nproc) crates/ledger/cluster/test.sh {WORKSPACE}"
# The feature slows every packet, so its one test has a build apart.
QLOG = (
    f"cargo nextest run --locked --package larkwire-cli --features qlog --test it --target-dir {TARGET}/ci/qlog"
    """ --config profile.dev.opt-level=0 --config 'profile.dev.package."*".opt-level=0'"""
    " --config profile.dev.debug=false traces_are_written"
)


def building_in(folder: str, command: str) -> str:
    """Cargo locks the folder that it builds in, so builds that run side by side need one each."""
    return f"export CARGO_TARGET_DIR={TARGET}/ci/{folder}\n{command}"


def campaign(part: int, own_cores: int) -> Stage:
    command = f"LARKWIRE={TARGET}/release/larkwire scripts/faults.sh small 1 {part}"
    return Stage(f"faults-{part}", command, ("install", "build-release"), own_cores)


def environment() -> dict[str, str]:
    """Defaults for every stage."""
    return {"CARGO_INCREMENTAL": "0", "LARKWIRE_0_5_0": f"{TARGET}/interop/released/{RELEASED}/larkwire"}


# The gate of a few minutes, for use while working.
QUICK = ["lint-rust", "lint-python", "test", "simulation"]

STAGES = [
    Stage("install", ".ci/install"),
    Stage("build", f"cargo build {WORKSPACE} --all-targets"),
    Stage("build-release", "cargo build --locked --release --package larkwire-cli --features saved-tickets"),
    Stage("build-released", f"checks/interop/build-released.sh {TARGET}/interop/released {RELEASED}"),
    Stage("build-0.6.0", f"checks/interop/build-released.sh {TARGET}/interop/released {LAST_RELEASED}"),
    Stage("build-qlog", f"{QLOG} --no-run", ("install",)),
    Stage("build-bindings", building_in("bindings", "crates/mobile/generate.sh target/ci/generated dev"), ("install",)),
    Stage("build-peers", "cargo build --release --manifest-path bench/Cargo.toml --workspace", ("install",)),
    Stage("lint-rust", building_in("clippy", ".ci/lint workspace manual")),
    Stage("lint-tools", building_in("clippy-tools", ".ci/lint tools"), ("install",)),
    Stage("lint-peers", ".ci/lint peers", ("build-peers",)),
    Stage("lint-python", ".ci/lint python", ("install",)),
    Stage("doctests", f"cargo test {WORKSPACE} --doc", ("build",)),
    # The longest come first, since they get their cores in this order.
    Stage(
        "services",
        SERVICES,
        ("install", "build", "build-released"),
        own_cores=11,
    ),
    Stage(
        "known-bugs",
        "checks/known-bugs/run.py",
        ("install", "build", "build-release", "build-released", "build-0.6.0", "build-bindings"),
        own_cores=6,
    ),
    Stage(
        "mobile",
        building_in("bindings", f"LARKWIRE={TARGET}/debug/larkwire crates/mobile/test.sh"),
        ("build", "build-bindings"),
        own_cores=6,
    ),
    Stage(
        "swift",
        building_in("bindings", f"LARKWIRE={TARGET}/debug/larkwire crates/mobile/test.sh swift"),
        ("build", "build-bindings"),
        own_cores=3,
    ),
    campaign(3, own_cores=4),
    campaign(4, own_cores=4),
    campaign(1, own_cores=2),
    campaign(2, own_cores=4),
    Stage(
        "interop", "checks/interop/run.sh", ("install", "build-release", "build-released", "build-peers"), own_cores=4
    ),
    Stage(
        "whole-edge",
        f"cargo nextest run {WORKSPACE} --run-ignored only --no-capture whole_edge_of_7500",
        ("install", "build"),
        own_cores=4,
    ),
    Stage("test", f"cargo nextest run {WORKSPACE}", ("install", "build"), own_cores=8),
    Stage("simulation", f"{TARGET}/debug/larkwire-simulation 0..1120", ("build",), own_cores=8),
    Stage("settling", f"LARKWIRE={TARGET}/debug/larkwire examples/settling/test.sh", ("install", "build"), own_cores=3),
    Stage("examples", f"crates/larkwire/examples/run.sh {WORKSPACE}", ("build",), own_cores=1),
    Stage("qlog", QLOG, ("build-qlog",), own_cores=1),
]
