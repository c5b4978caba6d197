#!/usr/bin/env python3
"""200 HTTP/2 phones each ask for 60 tiles of 30 KB, and read them at 30 KB/s. The edge buffers all the tiles, and
charges for none.

With `--many`, 60 phones ask for 250 each. The control's phones read at once.
"""

from rig import *

BUDGET, RATE = 64 * MIB, 30_000


def test():
    edge = Edge(backend(), f'memory_budget = "{BUDGET // MIB}MiB"')
    count, tiles = (60, 250) if "--many" in sys.argv else (200, 60)
    phones, due = [], {}
    for _ in range(count):
        phone = Http2(edge.port, rcvbuf=65536, mss=1400)
        phones.append(phone)
        for _ in range(tiles // 10):
            phone.peer.sendall(b"".join(phone.head("GET", "/bytes/30000") for _ in range(10)))
            time.sleep(0.01)
            while CONTROL and len(phone.ended) < phone.next // 2:
                phone.read()
        for phone in phones:
            if len(phone.ended) < tiles and due.get(phone, 0) < time.monotonic():
                due[phone] = time.monotonic() + phone.read() / RATE
    time.sleep(1)
    counted = {name: round(value / MIB) for name, value in edge.metrics().items() if "memory" in name}
    print(
        f"budget {BUDGET // MIB} MiB; the edge grew by {(edge.peak - edge.base) // MIB} MiB; its gauges, in MiB: {counted}"
    )
    return edge.peak - edge.base > 1.5 * BUDGET


main(test)
