#!/usr/bin/env python3
"""Hypercorn, with no edge before it, answers a keyed upload of 1 MB without reading it. `Call.head()` ends as unknown.

--control has it read the upload.
"""

import asyncio

from common import *

APP = """
async def app(scope, receive, send):
    if scope["type"] == "http":
        while READS and (await receive()).get("more_body"):
            pass
        await send({"type": "http.response.start", "status": 200, "headers": [(b"content-length", b"6")]})
        await send({"type": "http.response.body", "body": b"stored"})
"""


async def scene():
    lark, address = bindings(), f"127.0.0.1:{port()}"
    (FOLDER / "replaying.py").write_text(f"READS = {CONTROL}{APP}")
    flags = ["-w", 0, "--certfile", "cert.pem", "--keyfile", "key.pem", "-b", address]
    start(sys.executable, "-m", "hypercorn", *flags, "replaying:app", cwd=FOLDER, stderr=subprocess.DEVNULL)
    wait_until(lambda: curl(f"https://{address}").status, "Hypercorn did not start")
    client, keyed = (
        lark.Client(lark.Config(root_pem=CA.read_text())),
        [lark.Header(name="idempotency-key", value=key())],
    )
    upload = lark.Request(url=f"https://{address}/", method="POST", headers=keyed, body=bytes(10**6), timeout_ms=8000)
    try:
        await client.start(upload).head()
    except lark.RequestError.OutcomeUnknown as unknown:
        print(repr(unknown))
        return True
    return False


def shows():
    return asyncio.run(scene())


main(shows)
