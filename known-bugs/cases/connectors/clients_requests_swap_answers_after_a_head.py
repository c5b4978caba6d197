#!/usr/bin/env python3
"""Each request of a client gets its own answer, and a HEAD fails no other.

This is F918 in the client's own pool, with no edge. The server is gunicorn 20 to 23 with TLS, which sends a body even for HEAD.
Six tasks read and write their accounts. A seventh sends HEADs for a page, and then for the saved output of `curl -i`.
In the control it sends GETs.
"""

import asyncio
import collections
import os
import subprocess
import time

from rig import CONTROL, FOLDER, binding, client, free_port, main, need, start

APP = r"""
FILES = {"/page": b"<p>hello</p>" * 50, "/attachment": b"HTTP/1.1 200 OK\r\ncontent-length: 10\r\n\r\nattachment"}
def application(request, respond):
    body = FILES.get(request["PATH_INFO"], request["PATH_INFO"].encode())
    respond("200 OK", [("content-length", str(len(body)))])
    return [body]
"""


async def app(origin, target):
    larkwire, phone, counts, end = binding(), client(), collections.Counter(), time.monotonic() + 6

    async def account(path, method):
        while time.monotonic() < end:
            try:
                body = (await phone.send(larkwire.Request(url=origin + path, method=method))).body.decode()
                counts[
                    "right" if body == path else "the attachment" if body == "attachment" else "another's answer"
                ] += 1
            except larkwire.RequestError as error:
                counts[f"{method} failed: {error.reason}"] += 1

    async def heads():
        while time.monotonic() < end:
            request = larkwire.Request(url=origin + target, method="GET" if CONTROL else "HEAD")
            await asyncio.gather(phone.send(request), asyncio.sleep(0.01), return_exceptions=True)

    await asyncio.gather(heads(), *(account(f"/account/{n}", "POST" if n % 2 else "GET") for n in range(6)))
    print(target, dict(counts))
    need(counts["right"] > 50, "too few requests were served")
    return len(counts) > 1


def shows():
    (FOLDER / "app.py").write_text(APP)
    found = [path for folder in os.get_exec_path() if os.access(path := f"{folder}/gunicorn", os.X_OK)]
    versions = [(subprocess.run([path, "--version"], capture_output=True, check=False).stdout, path) for path in found]
    gunicorn, port = min(it for it in versions if it[0])[1], free_port()
    tls = ["--certfile", "cert.pem", "--keyfile", "key.pem", "--log-level", "critical"]
    start(port, gunicorn, "--threads", 8, "--bind", f"127.0.0.1:{port}", *tls, "app")
    time.sleep(1)
    return any(asyncio.run(app(f"https://127.0.0.1:{port}", target)) for target in ("/page", "/attachment"))


main(shows)
