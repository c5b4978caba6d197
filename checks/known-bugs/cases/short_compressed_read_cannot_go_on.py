#!/usr/bin/env python3
"""An edge dies while a tile of 120 kB, which it compresses to about half, is on its way to the phone. The tile has not changed,
has a strong ETag, and is far below 256 KiB. The client must get the rest from the other edge, which has it in its cache.

The control's route has no `compress`.
"""

import gzip
import random
import time

import rig
from kits.record import doomed_pair

TILE = random.Random(1).randbytes(60_000).hex().encode()


def shows():
    def origin(request):
        """Its body takes a tenth of a second, as over a long way."""
        whole = rig.reply(
            200, TILE, "content-type: application/json", "cache-control: public, max-age=600", 'etag: "1"'
        )
        request.peer.sendall(whole[:20_000])
        time.sleep(0.1)
        return whole[20_000:]

    routes = f"[[route]]\ncache = true\ncompress = {str(not rig.CONTROL).lower()}"
    dying, other, flags = doomed_pair(rig.Backend(origin), routes, 30_000)
    accepts = ["-H", "accept-encoding: gzip"]
    rig.need(
        rig.curl(f"{other.url}/tile", *accepts, "-H", "host: localhost").status == 200, "the other edge has no tile"
    )
    read = rig.request("https://localhost/tile", *flags, *accepts)
    print(f"exit {read.code}, {read.status}, {len(read.body)} bytes. {read.error}")
    rig.need(read.status and dying.process.poll() is not None, "the edge did not die in the middle of the tile")
    return read.code != 0 or TILE != (read.body if read.body.isascii() else gzip.decompress(read.body))


rig.main(shows)
