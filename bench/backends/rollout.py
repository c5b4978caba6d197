#!/usr/bin/env python3
"""Replaces every backend of a pool through DNS, and takes a canary from 1% to 100%, under whole trips.

Each seed has a quiet run and one with the rollout, and each run prints a line of JSON. It exits with 1 if a rollout
fails a request, leaves a payment in doubt or runs one twice, or if small requests' p99 passes 1.1 of the quiet runs'.

The backends are nginx, Node on HTTP/2 and aiohttp, on addresses of 127.0.0.0/8. All get their answers from one demo
backend, which counts each key's runs. It needs openssl, dnsmasq, nginx and node, and a Python with aiohttp.
"""

import argparse
import json
import random
import re
import signal
import socket
import statistics
import sys
import time
import urllib.request
from collections import Counter
from contextlib import ExitStack, suppress
from dataclasses import dataclass

from run import HERE, WARM_UP_S, Json, Process, Site, ports_of

SCHEMES = {"nginx": "http", "node": "h2c", "aiohttp": "http"}
PERCENTS = [1, 5, 25, 50, 100]
NGINX = """
daemon off; master_process off; pid {address}.pid; error_log stderr; events {{}}
http {{
  access_log off; client_body_temp_path .; proxy_temp_path .; fastcgi_temp_path .; uwsgi_temp_path .; scgi_temp_path .;
  upstream demo {{ server 127.0.0.1:{demo}; keepalive 64; }}
  server {{
    listen {address}:{port}; underscores_in_headers on; proxy_buffering off; proxy_http_version 1.1;
    location / {{ proxy_pass http://demo; proxy_set_header host $http_host; proxy_set_header connection ""; }}
  }}
}}
"""


@dataclass
class Server:
    kind: str
    pool: str
    address: str
    process: Process


class Centre:
    """A DNS server, an edge and two pools. `stable` is found by A records, and `next` by SRV records."""

    def __init__(self, site: Site) -> None:
        self.site = site
        demo = site.spawn(site.program, "backend", "--plain", "--listen=127.0.0.1:0", "--payment-ms=50")
        self.demo = ports_of(demo)[0]
        self.port = free_port()
        self.dns_port = free_port()
        self.started = 0
        self.listed = [self.start(kind, pool) for pool in ["stable", "stable", "next"] for kind in SCHEMES]
        self.write_zone()
        self.dns = site.spawn(
            *["dnsmasq", "--no-daemon", "--conf-file=/dev/null", "--no-resolv", "--no-hosts", "--bind-interfaces"],
            *f"--listen-address=127.0.0.1 --port={self.dns_port} --local=/test/ --local-ttl=2".split(),
            f"--addn-hosts={site.folder}/zone",
            *[f"--srv-host=_{scheme}._tcp.test,{kind}.next.test,{self.port}" for kind, scheme in SCHEMES.items()],
        )
        wait_for(self.dns, "127.0.0.1", self.dns_port)
        self.write_config(0)
        self.edge = site.spawn(site.program, "edge", "--config", site.folder / "edge.toml")
        self.edge_port, self.admin = ports_of(self.edge)

    def start(self, kind: str, pool: str) -> Server:
        self.started += 1
        address = f"127.0.46.{self.started}"
        if kind == "nginx":
            config = self.site.folder / f"{address}.conf"
            config.write_text(NGINX.format(address=address, port=self.port, demo=self.demo))
            process = self.site.spawn("nginx", "-e", "stderr", "-p", self.site.folder, "-c", config)
        else:
            program = ["node", HERE / "front.js"] if kind == "node" else [sys.executable, HERE / "front.py"]
            process = self.site.spawn(*program, address, self.port, self.demo)
        wait_for(process, address, self.port)
        return Server(kind, pool, address, process)

    def write_zone(self) -> None:
        (self.site.folder / "zone").write_text(
            "".join(f"{it.address} {it.kind}.{it.pool}.test\n" for it in self.listed)
        )

    def write_config(self, percent: int) -> None:
        stable = [f"{scheme}://{kind}.stable.test:{self.port}" for kind, scheme in SCHEMES.items()]
        resolvers = f"resolvers = ['127.0.0.1:{self.dns_port}']"
        (self.site.folder / "edge.toml").write_text(
            f"listen = '127.0.0.1:0'\ncert = 'cert.pem'\nkey = 'key.pem'\nledger = 'ledger.db'\n"
            f"workers = {self.site.workers}\n[pool.stable]\nbackends = {stable}\n{resolvers}\n"
            f"[pool.next]\nbackends = ['http+srv://_http._tcp.test', 'h2c+srv://_h2c._tcp.test']\n{resolvers}\n"
            f"[[route]]\npool = 'stable'\nhedge = true\n[[route.canary]]\npool = 'next'\npercent = {percent}\n"
        )

    def replace(self, old: Server) -> None:
        """The old one is killed as soon as the edge says that it has drained."""
        self.listed[self.listed.index(old)] = self.start(old.kind, old.pool)
        self.write_zone()
        self.dns.send_signal(signal.SIGHUP)
        labels = rf'{{backend="\w+://{old.address}:'
        while self.values(f"backend_up{labels}") or any(self.values(f"backend_open{labels}")):
            time.sleep(0.05)
        old.process.kill()

    def series(self, start: str) -> Counter[str]:
        metrics = urllib.request.urlopen(f"http://127.0.0.1:{self.admin}/metrics").read().decode()
        found = re.findall(rf"^larkwire_({start}\S*) (\d+)$", metrics, re.MULTILINE)
        return Counter({name: int(value) for name, value in found})

    def values(self, start: str) -> list[int]:
        return list(self.series(start).values())

    def roll_out(self, seconds: int) -> list[float]:
        """Returns the percentage that the canary answered at each step."""
        old = [server for server in self.listed if server.pool == "stable"]
        step = seconds / (len(old) + len(PERCENTS) + 1)
        for server in old:
            due = time.monotonic() + step
            self.replace(server)
            time.sleep(max(0, due - time.monotonic()))
        shares = []
        for percent in PERCENTS:
            self.write_config(percent)
            self.edge.send_signal(signal.SIGHUP)
            time.sleep(0.5)
            before = self.series("backend_responses_total")
            time.sleep(step - 0.5)
            answered = self.series("backend_responses_total") - before
            canary = sum(count for name, count in answered.items() if 'pool="next"' in name)
            shares.append(round(100 * canary / answered.total(), 1))
        return shares


def free_port() -> int:
    """One for TCP and UDP, below those that the kernel hands out meanwhile."""
    while True:
        address = ("127.0.0.1", random.randrange(20_000, 27_000))
        with suppress(OSError), socket.create_server(address), socket.socket(type=socket.SOCK_DGRAM) as udp:
            udp.bind(address)
            return address[1]


def wait_for(process: Process, address: str, port: int) -> None:
    while process.poll() is None:
        with socket.socket() as probe:
            if probe.connect_ex((address, port)) == 0:
                return
        time.sleep(0.02)
    raise SystemExit(f"{process.args!r} did not start")


def measure(options: argparse.Namespace, seed: int, rolls_out: bool) -> Json:
    with ExitStack() as stack:
        site = Site(stack, options.program, options.workers, "")
        centre = Centre(site)
        target = [f"--edge=127.0.0.1:{centre.edge_port}", f"--ca={site.cert}", "--server-name=api.test"]
        load = ["--kind=trips", f"--phones={options.phones}", f"--seconds={options.seconds}", f"--seed={seed}"]
        fleet = site.spawn(site.program, "fleet", *target, *load, *options.link.split(), "--json")
        time.sleep(WARM_UP_S)
        shares = centre.roll_out(options.seconds) if rolls_out else None
        report = json.loads(fleet.communicate()[0])
        runs = json.load(urllib.request.urlopen(f"http://127.0.0.1:{centre.demo}/_backend/executions"))
        result = {name: report[name] for name in ["requests", "failed", "wrong", "unfinished"]} | {
            "refused": sum(centre.values("refusals_total")),
            "payments": len(runs),
            "ran_twice": sum(count > 1 for count in runs.values()),
            "in_doubt": sum(centre.values("payments_left_in_doubt_total")),
            "p99": round(report["interactive_ms"]["p99"]),
            "canary_percent": shares,
        }
    print(json.dumps({"seed": seed} | result), flush=True)
    return result


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("program", help="the larkwire program")
    parser.add_argument("--phones", type=int, default=300)
    parser.add_argument("--seconds", type=int, default=72)
    parser.add_argument("--workers", type=int, default=2)
    parser.add_argument("--link", default="--link=city", help="the fleet's flags for its links, as one word")
    parser.add_argument("--seeds", type=int, nargs="+", default=[1, 2, 3])
    options = parser.parse_args()
    pairs = [(measure(options, seed, False), measure(options, seed, True)) for seed in options.seeds]
    ratio = statistics.geometric_mean(rollout["p99"] / quiet["p99"] for quiet, rollout in pairs)
    print(json.dumps({"p99_ratio": round(ratio, 3)}))
    faults = ["failed", "wrong", "unfinished", "refused", "ran_twice", "in_doubt"]
    sys.exit(ratio > 1.1 or any(rollout[fault] for _, rollout in pairs for fault in faults))


if __name__ == "__main__":
    main()
