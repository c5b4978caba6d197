#!/usr/bin/env python3
"""A real aiohttp backend answers a POST with 202, and reads its body 0.3 s later. The edge has closed the connection by then.

Default settings and no fault. A client that talks to the backend itself, and keeps its connection, loses nothing.
--control sends PUTs with no key, whose connection the edge keeps.
"""

import http.client
import sys

from common import *

BACKEND = """
import asyncio, pathlib, sys
from aiohttp import web
async def accept(request):
    response = web.Response(status=202, text="accepted")
    await response.prepare(request), await response.write_eof(), await asyncio.sleep(0.3)
    try:
        got = len(await request.read())
    except OSError as error:
        got = repr(error)
    pathlib.Path(request.path[1:]).write_text(str(got))
    return response
app = web.Application()
app.add_routes([web.post("/{name}", accept), web.put("/{name}", accept)])
web.run_app(app, host="127.0.0.1", port=int(sys.argv[1]), print=None)
"""


def received(name):
    time.sleep(1.5)
    return (FOLDER / name).read_text()


def shows():
    start(sys.executable, script("backend.py", BACKEND), number := port(), cwd=FOLDER, stderr=subprocess.DEVNULL)
    listening(number)
    direct = http.client.HTTPConnection("127.0.0.1", number)
    direct.request("POST", "/direct", b"x" * 1000), direct.getresponse().read()
    need(received("direct") == "1000", "the backend loses bodies with no edge")
    edge, lost = Edge(f"http://127.0.0.1:{number}"), 0
    for size in (1000, 30000):
        for kind, flags in [("PUT", ["-X", "PUT"])] if CONTROL else [("POST", []), ("payment", ["--keyed"])]:
            got = ask(f"{edge.url}/{kind}{size}", "-H", "authorization: Bearer ann", "-d", "x" * size, *flags)
            need((got.code, got.status) == (0, 202), got.text)
            print(
                f"{kind} of {size} bytes: the client got 202, and the backend read {(read := received(f'{kind}{size}'))}"
            )
            lost += read != str(size)
    return lost > 0


main(shows)
