#!/usr/bin/env python3
"""One HTTP/2 connection that does not read gives its streams credit a byte at a time. Each byte costs the edge some
300 bytes that it does not count. The script stops at 600 MiB.

The control gives the same credit in one step.
"""

from rig import *

BUDGET, STREAMS, ROUNDS = 64 * MIB, 120, 30000


def test():
    edge = Edge(backend(), f'memory_budget = "{BUDGET // MIB}MiB"')
    client = Http2(edge.port, window=0, rcvbuf=4096, mss=1400)
    client.peer.sendall(b"".join(client.head("GET", "/bytes/100000") for _ in range(STREAMS)))
    while len(client.status) < STREAMS:
        client.read()
    streams = [stream for stream, status in client.status.items() if status == "200"]
    credit = lambda bytes: b"".join(frame(8, 0, stream, struct.pack(">I", bytes)) for stream in streams)
    began, sent, round_ = time.monotonic(), 0, credit(ROUNDS if CONTROL else 1)
    for _ in range(1 if CONTROL else ROUNDS):
        client.peer.sendall(round_)
        sent += len(round_)
        if edge.peak > 600 * MIB or time.monotonic() - began > 45:
            break
    time.sleep(2)
    counted = {name: round(value / MIB) for name, value in edge.metrics().items() if "memory" in name}
    print(
        f"{len(streams)} streams, {sent / MIB:.1f} MiB sent in {time.monotonic() - began:.0f} s; budget {BUDGET // MIB} MiB;"
        f" the edge grew by {(edge.peak - edge.base) // MIB} MiB; its gauges, in MiB: {counted}"
    )
    return edge.peak - edge.base > 2 * BUDGET


main(test)
