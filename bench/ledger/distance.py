#!/usr/bin/env python3
"""Measures what one replicated shard adds to a payment from another region, at several rates.

    crates/ledger/cluster/install.sh
    cargo build --release --bins --examples -p larkwire-cli -p larkwire-ledger

Each payer does only an edge's ledger work, through `larkwire wire`, and checks every replay afterwards.
"""

import argparse
import re
from contextlib import ExitStack
from pathlib import Path

from failover import add_arguments, pay, start_shard
from programs import address, end_cleanly_when_terminated, read_line, spawn

# Seconds in which the payers find the gatherer.
WARM_UP = 2


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    add_arguments(parser)
    parser.add_argument("--rtt-ms", type=int, default=100)
    parser.add_argument("--rates", type=int, nargs="+", default=[80, 1000, 10_000], help="payments a second")
    parser.add_argument("--seconds", type=int, default=10)
    parser.add_argument("--gatherer", action="store_true")
    args = parser.parse_args()
    end_cleanly_when_terminated()
    larkwire = Path(__file__).resolve().parents[2] / "target" / args.profile / "larkwire"
    with ExitStack() as stack:
        _, load, url = start_shard(args, stack)
        servers = re.findall(r"[\d.]+:\d+(?=[,/])", url)
        if args.gatherer:
            listen = servers[0].split(":")[0] + ":0"
            servers.append(address(spawn(stack, larkwire, "ledger", "gather", "--ledger", url, "--listen", listen)))
        # The cluster has a /24 of loopback to itself, and its nodes' addresses end in 10 to 12.
        fronts = {server: server.replace(":", "0:") for server in servers}
        read_line(spawn(stack, larkwire, "wire", *(f"{fronts[server]},{server},{args.rtt_ms}" for server in servers)))
        for server, front in fronts.items():
            url = url.replace(server, front)
        for rate in args.rates:
            times = pay(load, url, args.edges, rate, WARM_UP + args.seconds)
            waits = sorted(end - due for due, end in times if due > WARM_UP)
            p50, p99 = (1000 * waits[len(waits) * share // 100] for share in (50, 99))
            print(f"At {rate} a second and {args.rtt_ms} ms away, it added {p50:.1f} / {p99:.1f} ms at p50 / p99")


if __name__ == "__main__":
    main()
