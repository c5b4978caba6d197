#!/usr/bin/env python3
"""A POST, a payment and a GET are running when the app reports CHANGES (4) new networks in an outage of TUNNEL (3) s.
(TUNNEL=0: no outage, and the calls come 20 ms apart.)  Each must get its answer, or at least end.
--control: three changes.
It exits with 1 if a request hangs for WAIT (45) s or fails.  With ONLY_HANGS=1 a failure is let pass."""

import asyncio

from lib import *

env = os.environ.get
CHANGES, TUNNEL, WAIT = 3 if CONTROL else int(env("CHANGES", 4)), float(env("TUNNEL", 3)), float(env("WAIT", 45))


def test():
    sys.path.insert(0, os.environ["BINDINGS"] + "/python")
    import larkwire as L

    node(
        "b",
        "http.createServer((q,r)=>{q.resume();const slow=q.url.startsWith('/slow');if(slow)note({url:q.url});setTimeout(()=>r.end('done'),slow?1500:0)}).listen(PORT,'127.0.0.1')",
        PORT + 2,
    )
    edge("e", PORT, f'[pool.p]\nbackends=["http://127.0.0.1:{PORT + 2}"]\n[[route]]')
    change = path(PORT + 3, PORT, delay=60)

    async def go():
        c = L.Client(L.Config(edges=[f"127.0.0.1:{PORT + 3}"], root_pem=(D / "cert.pem").read_text()))
        for _ in range(2):
            await c.send(L.Request(url="https://localhost/warm"))
        await asyncio.sleep(1)
        t0, ends = time.time(), {}

        async def one(name, path, **more):
            ends[name] = "HANGS"
            try:
                end = (await c.send(L.Request(url=f"https://localhost{path}", **more))).head.status
            except Exception as e:  # noqa: BLE001
                end = f"FAILED {e!r}"[:200]
            ends[name] = f"{end} at {time.time() - t0:.1f} s"

        go = lambda *a, **k: asyncio.ensure_future(one(*a, **k))
        calls = [
            go("POST", "/slow/post", method="POST", body=b"x"),
            go("GET", "/slow/get"),
            go("payment", "/slow/pay", method="POST", body=b"x", add_key=True),
            go("POST with timeout_ms=20000", "/slow/timed", method="POST", body=b"x", timeout_ms=20000),
        ]
        await asyncio.sleep(0.5)
        if TUNNEL:
            change(deadUp=True, deadDown=True)
        for _ in range(CHANGES):
            c.network_changed()
            await asyncio.sleep(TUNNEL / CHANGES or 0.02)
        change(deadUp=False, deadDown=False)
        await asyncio.sleep(3)
        calls += [go("a later GET", "/later"), go("a later POST", "/later", method="POST", body=b"x")]
        await asyncio.wait(calls, timeout=WAIT)
        print(
            f"{CHANGES} changes, outage {TUNNEL} s, looked at {time.time() - t0:.0f} s; ran:",
            [r["url"] for r in runs()],
        )
        for name, end in ends.items():
            print(f"  {name}: {end}")
        return any("HANGS" in end or "FAILED" in end and not env("ONLY_HANGS") for end in ends.values())

    return asyncio.run(go())


main(test)
