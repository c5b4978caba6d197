#!/usr/bin/env python3
"""A phone of 0.3.0 is reading a cached tile when its edge restarts. The new edge's is a miss, and the download fails.

--control has no cache.
"""

import os
import subprocess

from common import CA, CONTROL, Backend, Edge, UdpRelay, curl, main, need, reply, start

TILE = bytes(200_000)


def shows():
    backend = Backend(lambda _: reply(200, TILE, "cache-control: public, max-age=3600"))
    edge = Edge(backend, "[[route]]" if CONTROL else "[[route]]\ncache = true")
    passed, is_cut = 0, True

    def loses(data, _client, is_up):
        nonlocal passed
        passed += 0 if is_up else len(data)
        return is_cut and passed > len(TILE) // 2

    relay = UdpRelay(edge, loses)
    curl(edge.url + "/tile", "-H", f"host: localhost:{relay.port}")
    command = [os.environ["LARKWIRE_0_3_0"], "request", relay.url + "/tile", "--ca", CA]
    phone = start(*command, stdout=subprocess.PIPE, stderr=subprocess.PIPE, bufsize=0)
    need(first := phone.stdout.read(1), "the download did not begin")
    edge.process.kill()
    edge.process.wait()
    edge.start()
    is_cut = False
    rest, complaint = phone.communicate(timeout=120)
    if phone.returncode == 0 and first + rest == TILE:
        return False
    need(b"was different" in complaint, f"it failed for another cause: {complaint}")
    return True


main(shows)
