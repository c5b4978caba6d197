#!/usr/bin/env python3
"""F3082 by the manual's Python upload. Right: a file that changes during its upload is not stored as a mix, with a success.

Another thread keeps the file mapped, as SQLite or LMDB do, and rewrites it after the upload's first read.
--control rewrites it with write().
"""

import asyncio
import io
import mmap
import time
from pathlib import Path

from rig import CA, CONTROL, Backend, Edge, binding, main

SIZE = 4 << 20


async def upload(lark, edge, rewrite):
    class Track(io.FileIO):
        """An ordinary file. This only times the other writer."""

        def read(self, *size):
            data = super().read(*size)
            rewrite()
            return data

    client = lark.Client(lark.Config(edges=[edge.address], root_pem=CA.read_text()))
    try:
        call = client.upload(lark.Request(url="https://api.test/tracks", method="POST"))
        with Track("track.db") as track:
            await call.write_all(track)
        print("the app got", (await call.response()).head.status)
    except OSError as error:
        print("the app got", repr(error))


def shows():
    Path("track.db").write_bytes(bytes(SIZE))
    with open("track.db", "r+b", buffering=0) as file, mmap.mmap(file.fileno(), 0) as mapping:
        mapping[:] = b"a" * SIZE
        edge = Edge(backend := Backend())
        time.sleep(0.1)

        def rewrite():
            writer = file if CONTROL else mapping
            writer.seek(0)
            writer.write(b"b" * SIZE)

        asyncio.run(upload(binding(), edge, rewrite))
    print("the backend has", counts := [(it.body.count(b"a"), it.body.count(b"b")) for it in backend.seen])
    return any(all(pair) for pair in counts)


main(shows)
