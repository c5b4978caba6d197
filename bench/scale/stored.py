#!/usr/bin/env python3
"""What compression and purges cost one worker, beside nginx. It needs wrk and nginx, and a network namespace of its own.

    compress  CPU for a body of JSON, with a cache and without
    stall     small requests' waits while other clients take a compressed body of 8 MB, with the proxy on one core and on two
    purge     the time to purge one tile among --entries

Clients speak HTTP/1.1 over TLS. One body is checked before each load and one after it, and every status is.
"""

import argparse
import gzip
import json
import os
import random
import re
import ssl
import subprocess
import tempfile
import time
import urllib.request
from contextlib import ExitStack
from pathlib import Path

from city import BUILT, PORT, Programs, await_port
from rig import Server, self_signed
from table import row

ORIGIN = "127.0.0.1:8080"
SIZES = {"small": 200, "2k": 2_000, "50k": 50_000, "8m": 8_000_000}
SECONDS = 3
CPUS = sorted(os.sched_getaffinity(0))
OPENER = urllib.request.build_opener(
    urllib.request.ProxyHandler({}), urllib.request.HTTPSHandler(context=ssl._create_unverified_context())
)
NGINX_ORIGIN = f"""server {{ listen {ORIGIN}; root .; default_type application/json; expires 1h;
    add_header cache-control public; location /tiles/ {{ return 200 tile; }} }}"""
NGINX_PROXY = f"""proxy_cache_path cache keys_zone=all:1m; upstream origin {{ server {ORIGIN}; keepalive 32; }}
    server {{ listen 127.0.0.3:{PORT} ssl; ssl_certificate cert.pem; ssl_certificate_key key.pem;
    gzip on; gzip_types application/json; proxy_http_version 1.1; proxy_set_header connection "";
    location /cached/ {{ proxy_pass http://origin; proxy_cache all; }} location / {{ proxy_pass http://origin; }} }}"""


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("parts", nargs="+", choices=["compress", "stall", "purge"])
    parser.add_argument("--larkwire", type=Path, default=BUILT)
    parser.add_argument("--entries", type=int, default=300_000)
    args = parser.parse_args()
    with tempfile.TemporaryDirectory() as scratch, ExitStack() as running:
        programs = Programs(args.larkwire.absolute(), Path(scratch), running)
        self_signed(programs.folder)
        write_bodies(programs.folder)
        nginx(programs, ORIGIN, NGINX_ORIGIN).move_to(tuple(CPUS[2:]))
        pool = f"cache_budget = '2GiB'\n[pool.main]\nbackends = ['http://{ORIGIN}']\n"
        if "purge" in args.parts:
            purge(programs.edge("127.0.0.4", f"{pool}[[route]]\ncache = true"), programs.folder, args.entries)
        if args.parts == ["purge"]:
            return
        routes = "[[route]]\ncompress = true\n[[route]]\npath = '/cached'\ncompress = true\ncache = true"
        proxies = {"edge": programs.edge("127.0.0.2", pool + routes)}
        proxies["nginx"] = nginx(programs, f"127.0.0.3:{PORT}", NGINX_PROXY)
        await_port(proxies["edge"].admin)
        if "compress" in args.parts:
            compress(proxies, programs.folder)
        if "stall" in args.parts:
            stall(proxies)


def write_bodies(folder: Path) -> None:
    draw = random.Random(1)
    stops = [{"id": draw.getrandbits(32), "at": [draw.random(), draw.random()], "open": True} for _ in range(120_000)]
    text = json.dumps(stops).encode()
    (folder / "cached").mkdir()
    for name, size in SIZES.items():
        for path in (folder / name, folder / "cached" / name):
            path.write_bytes(text[:size])


def nginx(programs: Programs, address: str, servers: str) -> Server:
    file = programs.folder / f"{address}.conf"
    user = "user root;" if os.geteuid() == 0 else ""
    top = f"daemon off; {user} pid {address}.pid; error_log stderr; events {{}}"
    file.write_text(f"{top} http {{ access_log off; keepalive_requests 1000000; proxy_temp_path temp; {servers} }}")
    process = programs.running.enter_context(subprocess.Popen(["nginx", "-p", programs.folder, "-c", file]))
    programs.running.callback(process.terminate)
    await_port(address)
    time.sleep(0.5)
    return Server(process.pid, address, address)


def wrk(proxy: Server, path: str, coding: str, connections: int, *flags: str) -> subprocess.Popen[str]:
    words = ["taskset", "-c", ",".join(map(str, CPUS[2:])), "wrk", "-t1", f"-c{connections}", f"-d{SECONDS}"]
    words += ["--latency", "--timeout", "60", "-H", f"accept-encoding: {coding}", f"https://{proxy.address}{path}"]
    return subprocess.Popen([*words, *flags], stdout=subprocess.PIPE, text=True)


def figure(load: subprocess.Popen[str], pattern: str) -> str:
    output = load.communicate()[0]
    found = re.search(pattern, output)
    if not found or "Non-2xx" in output:
        raise RuntimeError(output)
    return found[1]


def packed_share(proxy: Server, path: str, folder: Path) -> float:
    request = urllib.request.Request(f"https://{proxy.address}{path}", headers={"accept-encoding": "gzip"})
    packed, plain = OPENER.open(request).read(), (folder / path[1:]).read_bytes()
    if gzip.decompress(packed) != plain:
        raise RuntimeError(f"{path} is wrong")
    return len(packed) / len(plain)


def compress(proxies: dict[str, Server], folder: Path) -> None:
    row("µs a request", "edge, plain", "edge, zstd", "edge, gzip", "nginx, gzip", "gzip's size, edge/nginx")
    loads = [("edge", "identity"), ("edge", "zstd"), ("edge", "gzip"), ("nginx", "gzip")]
    for path in ["/cached/2k", "/cached/50k", "/2k", "/50k"]:
        micros = []
        for name, coding in loads:
            proxy = proxies[name]
            proxy.move_to(tuple(CPUS[:1]))
            packed_share(proxy, path, folder)
            before = proxy.sample().cpu_s
            count = int(figure(wrk(proxy, path, coding, 16), r"(\d+) requests in"))
            micros.append(f"{(proxy.sample().cpu_s - before) * 1e6 / count:.0f}")
        row(path, *micros, "/".join(f"{packed_share(proxy, path, folder):.2f}" for proxy in proxies.values()))


def stall(proxies: dict[str, Server]) -> None:
    row("small requests' p99", "alone", "beside 8 MB, one core", "two cores")
    for name, proxy in proxies.items():
        waits = []
        for cores, long_bodies in [(1, 0), (1, 4), (2, 4)]:
            proxy.move_to(tuple(CPUS[:cores]))
            others = [wrk(proxy, "/8m", "gzip", long_bodies)] if long_bodies else []
            waits.append(figure(wrk(proxy, "/small", "gzip", 2), r"\s99%\s+(\S+)"))
            for load in others:
                figure(load, r"(\d+) requests in")
        row(name, *waits)


def purge(edge: Server, folder: Path, entries: int) -> None:
    await_port(edge.admin)
    script = folder / "fill.lua"
    while (stored := int(edge.metric(r'larkwire_cache_requests_total.outcome="miss'))) < entries:
        script.write_text(f"n = {stored}; request = function() n = n + 1; return wrk.format(nil, '/tiles/' .. n) end")
        figure(wrk(edge, "/", "identity", 64, "-s", str(script)), r"(\d+) requests in")
    waits = []
    for tile in range(1000, 1011):
        began = time.monotonic()
        answer = OPENER.open(f"http://{edge.admin}/purge?prefix=/tiles/{tile}", b"").read()
        waits.append((time.monotonic() - began) * 1000)
        if answer != b"purged 1\n":
            raise RuntimeError(answer)
    row("entries", stored, "ms to purge one, median and most", f"{sorted(waits)[5]:.1f}", f"{max(waits):.1f}")


if __name__ == "__main__":
    main()
