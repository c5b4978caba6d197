#!/usr/bin/env python3
"""A PUT that the client has repeated at another edge and confirmed is run again, seconds later, by the edge that it
left.  That undoes a later PUT which was confirmed too.  The app sees only successes, and waits for each before the next.

200 phones each PUT version 1 and then version 2 of an item of their own, while one of two edges is paused for 3 s.
--control leaves out the pause."""

from lib import *


def test():
    backend("0", PORT + 4)
    rules = f'[pool.api]\nbackends=["http://127.0.0.1:{PORT + 4}"]\n[[route]]\npath="/"'
    a = edge("a", PORT, rules)
    edge("b", PORT + 2, rules)
    send, everyone = phones([PORT, PORT + 2]), range(int(os.environ.get("PHONES", "200")))

    def put(version):
        ends = [f.result() for f in [send(n, "PUT", f"/items/{n}", version, op=version) for n in everyone]]
        if any(e.get("status") != 200 or e["outcome"] != "Response" for e in ends):
            raise RuntimeError("a PUT failed")

    put("v0")
    time.sleep(0.5)
    if not CONTROL:
        a.send_signal(signal.SIGSTOP)
    began = time.time()
    put("v1")
    put("v2")
    confirmed = time.time()
    time.sleep(max(0.5, began + 3 - time.time()))
    a.send_signal(signal.SIGCONT)
    time.sleep(2)
    last = {r["url"]: r for r in runs()}
    undone = [r for r in last.values() if r["op"] != "v2"]
    print(
        f"all {len(everyone)} phones had v2 confirmed; the backend ends with an older version for {len(undone)}",
        *[f"({r['url']}: {r['op']}, {r['t'] - confirmed:.1f} s later)" for r in undone[:2]],
    )
    return undone


main(test)
