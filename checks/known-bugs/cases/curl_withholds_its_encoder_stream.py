#!/usr/bin/env python3
"""curl 8.14 asks for two URLs over HTTP/3, and its handshake loses a datagram, each in turn. The second request then hangs.

--control sets `blocked_streams = 0`.
"""

import os

from rig import CA, CONTROL, Edge, command, main, need, till
from rig.relays import UdpRelay


def shows():
    edge = Edge(till(), "[[route]]\n[http3]\nblocked_streams = 0" if CONTROL else "[[route]]")
    for lost in [(is_up, number) for number in range(1, 5) for is_up in (True, False)]:
        counts = {True: 0, False: 0}

        def loses(data, client, is_up, lost=lost, counts=counts):
            counts[is_up] += 1
            return (is_up, counts[is_up]) == lost

        url = f"https://127.0.0.1:{UdpRelay(edge, loses).port}/[1-2]"
        done = command(os.environ["PEERS"] + "/curl", "-sS", "--http3-only", "--cacert", CA, "-m", 10, url)
        print(lost, done.text)
        need(done.code in (0, 28), done.error)
        if done.code == 28:
            return True
    return False


main(shows)
