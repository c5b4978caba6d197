#!/usr/bin/env python3
"""Right: a body that is cut short is an error.

A Python app gives `write_all` one of AnyIO's async files. Another program truncates the file meanwhile, so a read ends
early with no error. --control gives `write_all` the plain file.
"""

import asyncio
import io
import os
from pathlib import Path

import anyio
from rig import CA, CONTROL, Backend, Edge, binding, main

TRACK = (b"x" * 9999 + b"\n") * 100


class Track(io.FileIO):
    """An ordinary file, which is truncated after the first read."""

    def readinto(self, buffer):
        length = super().readinto(buffer)
        os.truncate(self.name, 300_000)
        return length


async def upload(lark, edge):
    client = lark.Client(lark.Config(edges=[edge.address], root_pem=CA.read_text()))
    call = client.upload(lark.Request(url="https://api.test/tracks", method="POST"))
    try:
        with io.BufferedReader(Track("track.csv")) as track:
            await call.write_all(track if CONTROL else anyio.wrap_file(track))
        print("the app got", (await call.response()).head.status)
    except OSError as error:
        print("the app got", repr(error)[:200])


def shows():
    Path("track.csv").write_bytes(TRACK)
    asyncio.run(upload(binding(), Edge(backend := Backend())))
    print("the backend took as whole:", lengths := [len(request.body) for request in backend.seen], "of", len(TRACK))
    return any(length < len(TRACK) for length in lengths)


main(shows)
