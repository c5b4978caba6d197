"""Starts servers and lossy links on loopback, and stops them afterwards."""

import datetime
import ipaddress
import os
import subprocess
import time
from collections.abc import Callable
from contextlib import ExitStack
from pathlib import Path

from cryptography import x509
from cryptography.hazmat.primitives import hashes, serialization
from cryptography.hazmat.primitives.asymmetric import ec

HOST = "127.0.0.1"
# A guard against hanging, far beyond what a slow and busy machine needs.
PATIENCE_S = 300
# Losses are independent: in runs counted in packets, a peer's doubling timeouts can outlast any patience.
LOSSY = ["--rtt-ms=40", "--loss-percent=8", "--reorder-percent=2", "--duplicate-percent=1", "--up-kbit=8000"]
EDGE = """
listen = "{listen}"
cert = "cert.pem"
key = "key.pem"
ledger = "ledger.sqlite"
workers = 2
{settings}
[pool.all]
backends = ["{backend}"]
[[route]]
hedge = true
"""


class Rig:
    """The processes of one test, with a self-signed certificate. They log to `folder`."""

    def __init__(self, folder: Path, cleanup: ExitStack) -> None:
        self.folder = folder
        self.cleanup = cleanup
        self.cert, self.key = folder / "cert.pem", folder / "key.pem"
        self.write_certificate()

    def start(self, name: str, *command: object) -> subprocess.Popen[bytes]:
        """Starts a process whose output goes to `log(name)`."""
        words = list(map(str, command))
        env = os.environ | {"LARKWIRE_WITNESS": str(self.folder / "witnesses")}
        with (self.folder / f"{name}.log").open("wb") as log:
            process = subprocess.Popen(words, stdin=subprocess.DEVNULL, stdout=log, stderr=log, env=env)
        self.cleanup.callback(process.wait)
        self.cleanup.callback(process.kill)
        return process

    def log(self, name: str) -> str:
        return (self.folder / f"{name}.log").read_text(errors="replace")

    def wait_until(self, name: str, process: subprocess.Popen[bytes], done: Callable[[], object]) -> None:
        deadline = time.monotonic() + PATIENCE_S
        while not done():
            assert process.poll() is None and time.monotonic() < deadline, self.log(name)[-4000:]
            time.sleep(0.05)

    def serve(self, role: str, *flags: object) -> int:
        """Starts one of larkwire's servers, and gives its port."""
        return self.listen(role, f"--listen={HOST}:0", *flags)

    def listen(self, role: str, *flags: object) -> int:
        process = self.start(role, "larkwire", role, *flags)
        prefix = f"listening on {HOST}:"
        self.wait_until(role, process, lambda: "\n" in self.log(role).partition(prefix)[2])
        return int(self.log(role).partition(prefix)[2].split()[0])

    def link(self, port: int, flags: list[str] = LOSSY) -> int:
        """Puts a link in front of a UDP port. Nothing relays TCP, so whatever gets through used QUIC."""
        return self.serve("link", f"--to={HOST}:{port}", *flags)

    def edge(self, backend_port: int, scheme: str = "http", settings: str = "") -> int:
        config = self.edge_config(f"{HOST}:0", f"{scheme}://{HOST}:{backend_port}", settings)
        return self.listen("edge", f"--config={config}")

    def edge_config(self, listen: str, backend: str, settings: str) -> Path:
        config = self.folder / "edge.toml"
        config.write_text(EDGE.format(listen=listen, backend=backend, settings=settings))
        return config

    def write_certificate(self) -> None:
        key = ec.generate_private_key(ec.SECP256R1())
        name = x509.Name.from_rfc4514_string("CN=localhost")
        names = [x509.DNSName("localhost"), x509.IPAddress(ipaddress.ip_address(HOST))]
        now, day = datetime.datetime.now(datetime.UTC), datetime.timedelta(days=1)
        builder = x509.CertificateBuilder(name, name, key.public_key(), 1, now - day, now + day)
        issuer = x509.AuthorityKeyIdentifier.from_issuer_public_key(key.public_key())
        builder = builder.add_extension(issuer, critical=False)
        cert = builder.add_extension(x509.SubjectAlternativeName(names), critical=False).sign(key, hashes.SHA256())
        pem = serialization.Encoding.PEM
        self.cert.write_bytes(cert.public_bytes(pem))
        self.key.write_bytes(key.private_bytes(pem, serialization.PrivateFormat.PKCS8, serialization.NoEncryption()))


def run(*command: object) -> subprocess.CompletedProcess[str]:
    """Runs a command that must succeed."""
    words = list(map(str, command))
    done = subprocess.run(words, capture_output=True, text=True, errors="replace", timeout=PATIENCE_S, check=False)
    assert done.returncode == 0, done.stdout[-4000:] + done.stderr[-4000:]
    return done
