#!/usr/bin/env python3
"""CPU for an answer with a gateway's steps and without them: the edge, nginx, and an earlier edge, all at once.

Each has one worker and the same requests, and they swap cores three times a second. Phones check every answer, and
that their requests arrive unchanged. So a rewrite keeps its prefix, and a header is set to the value that it had. Neither
proxy has a short cut for that.
"""

import argparse
import contextlib
import json
import re
import socket
import subprocess
import tempfile
import time
from pathlib import Path
from types import SimpleNamespace
from typing import cast

from costs import swap_cores
from cpus import Cpus
from rig import WARM_UP_S, Rig, Server, Site, self_signed, udp_sockets
from table import lost, row

ORIGIN = "https://app.example.com"
SENT = [["origin", ORIGIN], ["x-address", "127.0.0.1"], ["x-tenant", "rides"]]
EDGE = """
listen = "127.0.0.1:0"
cert = "cert.pem"
key = "key.pem"
ledger = "ledger.db"
workers = 1
[pool.all]
backends = ["http://{backend}"]
[[route]]
{steps}
"""
EDGE_STEPS = f"""
allow_from = ["10.0.0.0/8", "127.0.0.0/8"]
methods = ["GET", "POST", "PUT"]
cors = {{ origins = ["{ORIGIN}"] }}
request_headers = {{ set = {{ x-address = "${{client_ip}}", x-tenant = "rides" }}, remove = ["x-debug"] }}
response_headers = {{ set = {{ strict-transport-security = "max-age=31536000", x-frame-options = "DENY" }}, remove = ["x-trace"] }}
"""
NGINX_STEPS = """
allow 10.0.0.0/8; allow 127.0.0.0/8; deny all;
limit_except GET POST PUT { deny all; }
proxy_set_header X-Address $remote_addr; proxy_set_header X-Tenant rides; proxy_set_header X-Debug "";
proxy_hide_header X-Trace; proxy_hide_header Access-Control-Allow-Origin;
add_header Strict-Transport-Security max-age=31536000 always; add_header X-Frame-Options DENY always;
add_header Access-Control-Allow-Origin $reader always; add_header Vary Origin always;
add_header Access-Control-Expose-Headers "larkwire-verdict, larkwire-reason, retry-after" always;
"""


class Gateway(Site):
    """Each of `prefixes` has a route that rewrites it. The route for `/` owns those paths, so its guards apply too."""

    def __init__(
        self, rig: Rig, running: contextlib.ExitStack, name: str, program: Path, prefixes: set[str], cpus: list[Cpus]
    ) -> None:
        own, self.rest = cpus
        self.rig, self.running, self.identity = rig, running, rig.self_signed
        self.backend = self.serve(
            self.rest, rig.larkwire, "backend", "--threads", 1, "--workload", rig.scratch / "workload"
        )
        config = rig.scratch / name / "config"
        config.parent.mkdir(exist_ok=True)
        with socket.socket(type=socket.SOCK_DGRAM) as probe:
            probe.bind(("127.0.0.1", 0))
            address = f"127.0.0.1:{probe.getsockname()[1]}"
        if name.startswith("nginx"):
            config.write_text(self.nginx_file(address, prefixes))
            command: list[object] = [program, "-e", "stderr", "-p", config.parent, "-c", config]
        else:
            routes = [f'[[route]]\npath = "{it}"\nrewrite_prefix = "{it}"{EDGE_STEPS}' for it in prefixes]
            steps = "".join([EDGE_STEPS, *routes]) if prefixes else ""
            text = EDGE.format(backend=self.backend.address, steps=steps).replace("127.0.0.1:0", address)
            config.write_text(re.sub(r'"(\w+\.pem)"', r'"../\1"', text))
            command = [program, "edge", "--config", config]
        process = self.start(own, command, subprocess.DEVNULL)
        if name.startswith("nginx"):
            running.callback(process.terminate)
        while not udp_sockets(address):
            if process.poll() is not None:
                raise RuntimeError(f"{name} did not start")
            time.sleep(0.05)
        self.proxy = Server(process.pid, address, address)
        self.proxies = [self.proxy]

    def nginx_file(self, address: str, prefixes: set[str]) -> str:
        values = {"WORKERS": 1, "LISTEN": address, "BACKEND": self.backend.address, "CACHE_MIB": 1, "CACHE": "off"}
        values |= {"CERT": self.identity.cert, "KEY": self.identity.key}
        template = (Path(__file__).parents[1] / "compare/nginx.conf").read_text().partition("\n")[2]
        text = re.sub(r"@([A-Z_]+)@", lambda name: str(values[name[1]]), template).replace(
            "stderr warn", "stderr emerg"
        )
        if not prefixes:
            return text
        (plain,) = re.findall(r"location / \{.*?\}", text, re.DOTALL)
        guarded = plain[:-1] + NGINX_STEPS + "}"
        rewriting = [
            guarded.replace("location /", f"location {it}/").replace("backend;", f"backend{it}/;") for it in prefixes
        ]
        origins = f'map $http_origin $reader {{ default ""; {ORIGIN} $http_origin; }}\n upstream'
        return text.replace(plain, "\n".join([guarded, *rewriting])).replace("upstream", origins, 1)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("workload", type=Path, help="in the form that `larkwire fleet` reads")
    parser.add_argument("--larkwire", type=Path, required=True)
    parser.add_argument("--nginx", type=Path, required=True, help="one with HTTP/3")
    parser.add_argument("--before", type=Path, help="an earlier build, which runs with no steps")
    parser.add_argument("--runs", type=int, default=3)
    args = parser.parse_args()
    programs = {"edge": args.larkwire, "edge+steps": args.larkwire, "nginx": args.nginx, "nginx+steps": args.nginx}
    programs |= {"before": args.before} if args.before else {}
    with tempfile.TemporaryDirectory() as folder:
        scratch = Path(folder)
        scratch.chmod(0o755)
        requests = [json.loads(line) for line in args.workload.read_text().splitlines()]
        # A payment costs the edge a commit, which would hide the steps.
        requests = [it for it in requests if it["class"] != "payment"]
        workload = scratch / "workload"
        workload.write_text("".join(json.dumps(it | {"headers": [*it["headers"], *SENT]}) + "\n" for it in requests))
        prefixes = {match[0] for it in requests if (match := re.match(r"/\w+(?=/)", it["path"]))}
        numbers = iter(range(1000))
        rig = SimpleNamespace(
            scratch=scratch, self_signed=self_signed(scratch), larkwire=args.larkwire, lab=args.larkwire
        )
        rig.edges, rig.new_file = {"before": args.before}, lambda suffix: scratch / f"{next(numbers)}.{suffix}"
        cpus = list(Cpus.ours().set_aside(len(programs)))
        row("µs an answer", *programs)
        for run in range(args.runs):
            with contextlib.ExitStack() as running:
                sites = [
                    Gateway(cast(Rig, rig), running, name, program, prefixes if "+" in name else set(), cpus)
                    for name, program in programs.items()
                ]
                groups = [site.fleet("--workload", workload) for site in sites]
                groups[0].wait_until(WARM_UP_S)
                used = swap_cores(list(sites), cpus[0], groups)
                reports = [group.report() for group in groups]
            cells = [f"{s * 1e6 / (it['requests'] - lost(it)):.1f}" for s, it in zip(used, reports, strict=True)]
            row(
                f"run {run + 1}",
                *(
                    cell + (f" ({lost(it)} failed)" if lost(it) else "")
                    for cell, it in zip(cells, reports, strict=True)
                ),
            )


if __name__ == "__main__":
    main()
