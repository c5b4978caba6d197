"""Starts programs, and reads their output and CPU time."""

import os
import re
import signal
import subprocess
import tempfile
import time
from contextlib import ExitStack, suppress
from pathlib import Path

Process = subprocess.Popen[str]
TICKS = os.sysconf("SC_CLK_TCK")
ON_DISK, IN_MEMORY = "/var/tmp", "/dev/shm"


def end_cleanly_when_terminated() -> None:
    """Otherwise a time limit leaves the cluster's folder behind, with gigabytes of WAL."""
    signal.signal(signal.SIGTERM, signal.default_int_handler)


def temporary_folder(stack: ExitStack, parent: str) -> Path:
    return Path(stack.enter_context(tempfile.TemporaryDirectory(dir=parent)))


def spawn(stack: ExitStack, *command: str | Path) -> Process:
    """Starts a program that ends with `stack`."""
    env = os.environ | {"RUST_LOG": "error", "LARKWIRE_WITNESS": str(temporary_folder(stack, ON_DISK))}
    process = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True, env=env)
    stack.enter_context(process)
    stack.callback(process.kill)
    return process


def output(*command: str | Path) -> str:
    result = subprocess.run(command, capture_output=True, text=True, check=False)
    if result.returncode != 0:
        raise SystemExit(f"{command[0]} {command[1]} failed: {result.stderr}{result.stdout[:1000]}")
    return result.stdout.strip()


def make_certificate(folder: Path) -> tuple[Path, Path]:
    """One for the name localhost, and its key."""
    certificate, key = folder / "cert.pem", folder / "key.pem"
    output("openssl", "req", "-x509", "-newkey", "ec", "-pkeyopt", "ec_paramgen_curve:P-256", "-nodes",
           "-subj", "/CN=localhost", "-addext", "subjectAltName=DNS:localhost",
           "-addext", "basicConstraints=CA:FALSE", "-keyout", key, "-out", certificate)  # fmt: skip
    return certificate, key


def read_line(process: Process) -> str:
    assert process.stdout
    return process.stdout.readline()


def address(server: Process) -> str:
    found = re.search(r"[\d.]+:\d+", read_line(server))
    if not found:
        raise SystemExit("a server did not start")
    return found[0]


def sleep_until(unix_time: float) -> None:
    if unix_time < time.time():
        raise SystemExit("the start was missed; give a later --at")
    time.sleep(unix_time - time.time())


def stat(pid: int) -> list[str]:
    """The fields of /proc/PID/stat after the name, or none if the process has exited."""
    try:
        return Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
    except OSError:
        return []


def family(pid: int) -> list[int]:
    """The parent of a process, and all of that parent's children."""
    parent = stat(pid)[1]
    return list(map(int, [parent, *Path(f"/proc/{parent}/task/{parent}/children").read_text().split()]))


def threads(pid: int) -> list[int]:
    return list(map(int, os.listdir(f"/proc/{pid}/task")))


def confine(pid: int, cores: list[int]) -> None:
    with suppress(ProcessLookupError):
        os.sched_setaffinity(pid, cores)


def cpu_seconds(pids: list[int]) -> float:
    """The user and system time of some processes and of the children that they have reaped."""
    return sum(int(field) for pid in pids for field in stat(pid)[11:15]) / TICKS


def machine_seconds() -> dict[str, float]:
    """The time for which this machine's CPUs have worked, and for which its host has held them back."""
    user, nice, system, _, _, irq, softirq, steal = map(int, Path("/proc/stat").read_text().split()[1:9])
    return {"machine": (user + nice + system + irq + softirq) / TICKS, "stolen": steal / TICKS}
