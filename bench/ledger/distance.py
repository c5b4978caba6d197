#!/usr/bin/env python3
"""Measures what one replicated shard adds to a payment from another region, at several rates.

    crates/ledger/cluster/install.sh
    cargo build --release --bins --examples -p larkwire-cli -p larkwire-ledger

Each payer does only an edge's ledger work, through a relay that delays its bytes, and checks every replay afterwards.
"""

import argparse
import re
import socket
import time
from contextlib import ExitStack, suppress
from queue import SimpleQueue
from threading import Thread

from failover import add_arguments, pay, start_shard
from programs import end_cleanly_when_terminated


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    add_arguments(parser)
    parser.add_argument("--rtt-ms", type=float, default=100)
    parser.add_argument("--rates", type=int, nargs="+", default=[40, 1000, 5000], help="payments a second")
    parser.add_argument("--seconds", type=int, default=10)
    args = parser.parse_args()
    end_cleanly_when_terminated()
    with ExitStack() as stack:
        _, load, url = start_shard(args, stack)
        url = re.sub(r"([\d.]+):(\d+)(?=[,/])", lambda host: relay(host[1], int(host[2]), args.rtt_ms / 2000), url)
        for rate in args.rates:
            waits = sorted(end - due for due, end in pay(load, url, args.edges, rate, args.seconds))
            p50, p99 = (1000 * waits[len(waits) * share // 100] for share in (50, 99))
            print(f"At {rate} a second and {args.rtt_ms:g} ms away, it added {p50:.1f} / {p99:.1f} ms at p50 / p99")


def relay(host: str, port: int, delay: float) -> str:
    """An address that leads to that server, `delay` seconds later each way."""
    listener = socket.create_server(("127.0.0.1", 0))

    def serve() -> None:
        while True:
            client, _ = listener.accept()
            server = socket.create_connection((host, port))
            carry(client, server, delay)
            carry(server, client, delay)

    Thread(target=serve, daemon=True).start()
    return f"127.0.0.1:{listener.getsockname()[1]}"


def carry(source: socket.socket, sink: socket.socket, delay: float) -> None:
    """It uses threads, since asyncio's timers would add up to a millisecond each way."""
    on_the_way: SimpleQueue[tuple[float, bytes] | None] = SimpleQueue()
    sink.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)

    def read() -> None:
        with suppress(OSError):
            while data := source.recv(1 << 16):
                on_the_way.put((time.monotonic() + delay, data))
        on_the_way.put(None)

    def write() -> None:
        with suppress(OSError):
            for due, data in iter(on_the_way.get, None):
                time.sleep(max(due - time.monotonic(), 0))
                sink.sendall(data)
            sink.shutdown(socket.SHUT_WR)

    for work in (read, write):
        Thread(target=work, daemon=True).start()


if __name__ == "__main__":
    main()
