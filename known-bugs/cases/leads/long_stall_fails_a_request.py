#!/usr/bin/env python3
"""A link that has never stalled carries nothing for 13 s. A POST that was open fails, though its edge lives and its deadline is far.

--control stalls for 5 s.
"""

from common import *


def shows():
    ends = []

    def loses(data, client, is_up):
        if not ends and is_up and data[0] < 0x80 and is_asked.is_set():
            ends.append(time.monotonic() + (5 if CONTROL else 13))
        return bool(ends) and time.monotonic() < ends[0]

    def answer(_):
        is_asked.set()
        wait_until(lambda: ends, "no stall")
        return reply(201)

    is_asked = threading.Event()
    relay = UdpRelay(Edge(Backend(answer)), loses)
    print((done := ask(relay.url + "/rides", "-d", "to=airport", "--http3-only")).text)
    need(ends, "no stall")
    return done.status != 201


main(shows)
