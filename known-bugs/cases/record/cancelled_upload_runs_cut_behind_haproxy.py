#!/usr/bin/env python3
"""E29, G35 and P4: the edge takes a payment's whole body before it calls a backend, and a stored handle can always resume.

The edge is behind HAProxy as an HTTP/2 proxy. The app cancels payments whose streamed bodies are half sent, and resumes them.
The control has HAProxy pass TLS through. `--http1` has it speak HTTP/1.1 to the edge, and $HAPROXY names another.
"""

import asyncio
import collections
import os
import random
import subprocess
import sys
import time
from pathlib import Path

from common import CONTROL, Backend, Edge, main


async def play():
    sys.path.insert(0, os.environ["BINDINGS"] + "/python")
    from larkwire import Client, Config, Header, Request

    lengths, handler, body = [], Backend.do_POST, b"ride=7&cents=1250"
    Backend.do_POST = lambda self: (lengths.append(int(self.headers["content-length"])), handler(self))
    Edge(4433)
    Path("both.pem").write_text(Path("cert.pem").read_text() + Path("key.pem").read_text())
    alpn = "http/1.1" if "--http1" in sys.argv else "h2"
    mode, front, back = (
        ("tcp", "", "") if CONTROL else ("http", "ssl crt both.pem alpn h2", f"ssl verify none alpn {alpn}")
    )
    Path("haproxy.cfg").write_text(
        f"listen all\n mode {mode}\n timeout connect 2s\n timeout client 60s\n timeout server 60s\n"
        f" bind 127.0.0.1:8443 {front}\n server edge 127.0.0.1:4433 {back}\n"
    )
    subprocess.Popen([os.environ.get("HAPROXY", "haproxy"), "-f", "haproxy.cfg"])  # noqa: ASYNC220
    await asyncio.sleep(1)
    client = Client(Config(edges=["127.0.0.1:8443"], server_name="api.test", root_pem=Path("cert.pem").read_text()))

    async def pay():
        payment = Request(
            url="https://api.test/pay", method="POST", headers=[Header(name="authorization", value="Bearer 5f1c")]
        )
        payment.handle = await client.prepare(payment)
        call = client.upload(payment)
        await call.write(body[:-2])
        await asyncio.sleep(random.uniform(0.01, 0.1))
        call.cancel()
        await asyncio.sleep(0.05)
        payment.body = body
        try:
            await client.send(payment)
        except Exception as error:  # noqa: BLE001
            print("a resume failed:", str(error)[:160])

    end = time.monotonic() + 100
    while time.monotonic() < end and set(lengths) <= {len(body)}:
        await asyncio.gather(*(pay() for _ in range(10)))
    print("the backend got", collections.Counter(body[:it] for it in lengths))
    assert lengths
    return set(lengths) != {len(body)}


main(lambda: asyncio.run(play()))
