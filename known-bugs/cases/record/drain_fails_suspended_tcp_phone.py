#!/usr/bin/env python3
"""An app that is suspended through a drain, with an idle HTTP/2 connection (UDP is blocked), gets outcome unknown for
the first plain POST after it wakes.  The POST never ran, and the edge has long been back.

--control leaves out the suspension.  --quic shows that HTTP/3 passes."""

import collections
import sys

from lib import *


def test():
    backend("0", PORT + 4)
    rules = f'[pool.api]\nbackends=["http://127.0.0.1:{PORT + 4}"]\n[[route]]\npath="/"'
    a = edge("a", PORT, rules)
    relay(PORT + 10, PORT)  # TCP only
    send = phones([PORT if "--quic" in sys.argv else PORT + 10])
    assert all(f.result()["outcome"] == "Response" for f in [send(n, "POST", "/rides", "{}") for n in range(20)])
    time.sleep(1)
    if not CONTROL:
        send.process.send_signal(signal.SIGSTOP)
    began = time.time()
    a.terminate()
    a.wait()
    print(f"the drain took {time.time() - began:.1f} s")
    edge("a", PORT, rules)
    time.sleep(1)
    sent = [send(n, "POST", "/rides", "{}") for n in range(20)]
    send.process.send_signal(signal.SIGCONT)
    ends = [f.result() for f in sent]
    ran = {r["send"] for r in runs()}
    print(
        dict(
            collections.Counter(
                f"{e.get('error', 'answered')} ({'ran' if e['send'] in ran else 'never ran'})" for e in ends
            )
        )
    )
    return any(e["outcome"] != "Response" for e in ends)


main(test)
