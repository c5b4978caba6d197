#!/usr/bin/env python3
"""Each of 100 HTTP/2 connections sends 11 KB once: 250 requests whose heads expand to 60 KB from the header table.
The script kills the edge at 1,500 MiB.

With `--plain`, 230 connections send 60 requests with 1.5 KB of headers each. The control sends one request on each.
"""

from rig import *

BUDGET = 64 * MIB


def test():
    edge = Edge(backend(), f'memory_budget = "{BUDGET // MIB}MiB"')
    plain = "--plain" in sys.argv
    clients = [Http2(edge.port) for _ in range(230 if plain else 100)]
    fields = [(f"x-tag-{number}", "x" * 65) for number in range(20)] if plain else [("x-tag", "x" * 3800)] * 16
    count = 1 if CONTROL else 60 if plain else 250
    bursts = [b"".join(client.head("GET", "/wait/5", fields) for _ in range(count)) for client in clients]
    for client, burst in zip(clients, bursts):
        client.peer.sendall(burst)
    for _ in range(60):
        time.sleep(0.1)
    print(
        f"{sum(map(len, bursts)) / MIB:.1f} MiB sent; budget {BUDGET // MIB} MiB; the edge grew by {(edge.peak - edge.base) // MIB} MiB at its peak"
    )
    return edge.peak - edge.base > 2 * BUDGET


main(test)
