#!/usr/bin/env python3
"""On a path of 300 ms, one datagram of the handshake is lost, each in turn. It holds no request's data, yet delays the request.

--control loses nothing.
"""

from common import *


def shows():
    arrivals = []
    edge = Edge(Backend(lambda _: arrivals.append(time.monotonic()) or reply()))
    path = types.SimpleNamespace(port=link(edge, "--link", "clean", "--rtt-ms", 300, "--jitter-ms", 0))

    def seconds(lost):
        times = {True: [], False: []}

        def loses(data, client, is_up):
            times[is_up].append(time.monotonic())
            return (is_up, len(times[is_up])) == lost and data[0] >= 0x80 and not CONTROL

        need(ask(UdpRelay(path, loses).url, "--http3-only").status == 200, "no answer")
        return arrivals[-1] - times[True][0]

    clean = min(seconds(None) for _ in range(3))
    slips = [min(seconds((is_up, n)) for _ in range(2)) - clean for is_up in (True, False) for n in (1, 2, 3)]
    print("late by", [f"{it * 1000:.0f} ms" for it in slips])
    return max(slips) > 0.05


main(shows)
