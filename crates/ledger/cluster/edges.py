"""A demo backend and edges on top of the cluster."""

import os
import re
import subprocess
from pathlib import Path

from nodes import Cluster, ClusterError, program, retry
from processes import Service


def start(cluster: Cluster, larkwire: Path, count: int) -> str:
    """Returns a command that sends phones to the edges."""
    if not larkwire.is_file():
        raise ClusterError(f"{larkwire} is missing; run `cargo build --release`, or give --larkwire")
    folder = cluster.folder / "edges"
    folder.mkdir(mode=0o700, exist_ok=True)
    stop(cluster)
    certificate, key = folder / "cert.pem", folder / "key.pem"
    request = "req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -subj /CN=localhost"
    extensions = "-addext subjectAltName=DNS:localhost,IP:127.0.0.1 -addext basicConstraints=CA:FALSE"
    command = [program("openssl"), *f"{request} {extensions}".split(), "-keyout", str(key), "-out", str(certificate)]
    subprocess.run(command, check=True, capture_output=True)

    def serve(name: str, *arguments: str) -> str:
        log = folder / f"{name}.log"
        log.unlink(missing_ok=True)
        command = [str(larkwire), *arguments, "--listen", "127.0.0.1:0"]
        environment = {"LARKWIRE_LEDGER": cluster.url(), "LARKWIRE_WITNESS": str(folder / "witnesses")}
        Service(folder / name).start(command, None, environment)
        return retry(lambda: announced_address(log), 30)

    create_ledger(cluster, larkwire)
    backend = serve("backend", "backend")
    flags = [f"--backend=http://{backend}", f"--cert={certificate}", f"--key={key}", "--workers=2"]
    edges = ",".join(serve(f"edge{index}", "edge", *flags) for index in range(count))
    return f"{larkwire} fleet --edge {edges} --ca {certificate} --server-name localhost --link city"


def create_ledger(cluster: Cluster, larkwire: Path) -> None:
    environment = {**os.environ, "LARKWIRE_LEDGER": cluster.url()}
    subprocess.run([str(larkwire), "ledger", "init"], env=environment, stdout=subprocess.DEVNULL, check=True)


def stop(cluster: Cluster) -> None:
    for path in cluster.folder.glob("edges/*.pid"):
        Service(path.with_suffix("")).kill()


def announced_address(log: Path) -> str:
    if found := re.search(r"^listening on (\S+)\s", log.read_text(), re.MULTILINE):
        return found[1]
    raise ClusterError(f"a server did not start; see {log}")
