#!/usr/bin/env python3
"""`Call.progress`: "Leaving this one early cancels nothing."

An app shows an upload's progress in a task, which it stops once all is written. The backend takes 1 s to save.
Control: the task is left to end by itself.
"""

import asyncio
import time

from rig import CONTROL, Backend, Edge, binding, main, need, reply


async def run():
    larkwire = binding()
    backend = Backend(lambda request: time.sleep(1) or reply())
    edge = Edge(backend)
    call = edge.client().upload(larkwire.Request(url=f"{edge.url}/photos", method="POST"))

    async def show():
        async for _ in call.progress():
            pass

    bar = asyncio.create_task(show())
    await call.write_all([bytes(100_000)] * 10)
    await asyncio.sleep(0.3)
    if not CONTROL:
        bar.cancel()
        await asyncio.wait([bar])
    try:
        need((await call.response()).head.status == 200, "the upload was refused")
    except larkwire.RequestError.Cancelled:
        print(f"the upload ended as Cancelled, and the backend has run {len(backend.seen)}")
        return True
    return False


main(lambda: asyncio.run(run()))
