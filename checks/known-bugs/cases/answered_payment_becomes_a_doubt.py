#!/usr/bin/env python3
"""Hypercorn serves h2c. The handler needs no body: it charges and answers 200.
The payment has a body of 250 kB. --control sends 10 bytes. body_timeout is 5 s, only to shorten the wait."""

import subprocess
import sys

from rig import CONTROL, FOLDER, Edge, await_port, main, need, port, start

APP = """
async def app(scope, receive, send):
    if scope["type"] == "http":
        if scope["method"] == "POST":
            open("charges", "a").write("x")
        await send({"type": "http.response.start", "status": 200, "headers": [(b"content-length", b"4")]})
        await send({"type": "http.response.body", "body": b"paid"})
"""


def shows():
    (FOLDER / "app.py").write_text(APP)
    (FOLDER / "body").write_text("x" * (10 if CONTROL else 250_000))
    number = port()
    words = ["-m", "hypercorn", "app:app", "-w", 0, "-b", f"127.0.0.1:{number}"]
    await_port(number, start(sys.executable, *words, stderr=subprocess.DEVNULL))
    edge = Edge(f"h2c://127.0.0.1:{number}", '[[route]]\nbody_timeout = "5s"')
    got = [edge.pay(None, "--http1.1", body="@body") for _ in range(8)]
    need((FOLDER / "charges").exists(), got[0].text)
    print(
        [(it.status, it.verdict) for it in got],
        f"charges: {len((FOLDER / 'charges').read_text())}, doubts: {len(edge.doubts())}",
    )
    return bool(edge.doubts())


main(shows)
