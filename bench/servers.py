"""Starts servers on loopback, for the scripts in this folder."""

import re
import subprocess
import sys
from contextlib import ExitStack
from pathlib import Path


def make_certificate(folder: Path, name: str) -> None:
    """Writes a self-signed cert.pem for the host `name`, and its key.pem."""
    key = "-newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -keyout key.pem"
    names = f"-subj /CN={name} -addext subjectAltName=DNS:{name} -addext basicConstraints=CA:FALSE"
    command = f"openssl req -x509 {key} {names} -out cert.pem"
    subprocess.run(command.split(), cwd=folder, check=True, capture_output=True)


def serve(stack: ExitStack, folder: Path, command: list[str]) -> int:
    """Starts a server that lasts as long as `stack`, and returns its port."""
    server = stack.enter_context(
        subprocess.Popen(command, cwd=folder, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL, text=True)
    )
    stack.callback(server.kill)
    address = server.stdout and re.search(r"127\.0\.0\.1:(\d+)", server.stdout.readline())
    if not address:
        sys.exit(f"{' '.join(command)} did not start")
    return int(address[1])
