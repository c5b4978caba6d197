#!/usr/bin/env python3
"""One HTTP/2 connection that does not read sends requests that the edge refuses by itself, and resets each once it
has been answered. None counts as a cancellation, and h2 keeps every one. The script stops at 300 MiB or 50 s.

The control reads its answers.
"""

from rig import *

BUDGET, BATCH = 64 * MIB, 100


def test():
    edge = Edge(backend(), f'memory_budget = "{BUDGET // MIB}MiB"')
    client = Http2(edge.port, rcvbuf=1 << 20 if CONTROL else 4096, mss=1400)
    client.peer.sendall(client.head("GET", "/../") + frame(8, 0, 0, struct.pack(">I", 1 << 29)))
    block, stream, began, resets = client.head("GET", "/../")[9:], 3, time.monotonic(), b""
    pacer = tls(edge.port)
    try:
        while edge.peak < 300 * MIB and time.monotonic() - began < (15 if CONTROL else 50):
            streams, stream = range(stream, stream + 2 * BATCH, 2), stream + 2 * BATCH
            client.peer.sendall(resets + b"".join(frame(1, 5, it, block) for it in streams))
            resets = b"".join(frame(3, 0, it, struct.pack(">I", 8)) for it in streams)
            # The one worker has answered the batch once it has answered these.
            for _ in range(3):
                http1(edge.port, b"GET /../ HTTP/1.1\r\nhost: localhost\r\n\r\n", pacer)
            while CONTROL and select.select([client.peer], [], [], 0)[0] and client.peer.recv(65536):
                pass
    except OSError as error:
        print(f"the connection ended: {error!r}")
    counted = {name: round(value / MIB) for name, value in edge.metrics().items() if "memory" in name}
    print(
        f"{stream // 2} requests in {time.monotonic() - began:.0f} s; budget {BUDGET // MIB} MiB;"
        f" the edge grew by {(edge.peak - edge.base) // MIB} MiB; its gauges, in MiB: {counted}"
    )
    return edge.peak - edge.base > 2 * BUDGET


main(test)
