#!/usr/bin/env python3
"""A payment that the backend answered early loses the rest of its body to a graceful drain.

The h2c backend answers at once, and reads on after 2 s.  The client has its 200, and then the edge gets one SIGTERM.
--control leaves out the SIGTERM."""

from lib import *


def test():
    backend("0", PORT + 4)
    e = edge("edge", PORT, f'[pool.api]\nbackends=["h2c://127.0.0.1:{PORT + 6}"]\n[[route]]\npath="/"')
    (D / "body").write_text("x" * 200_000)
    code, text = request([PORT], "/pay", "--keyed", "-i", "-d", f"@{D / 'body'}", early=True, slow=2000)
    if code or "200" not in text.splitlines()[0]:
        raise RuntimeError(text)
    if not CONTROL:
        e.terminate()
    time.sleep(4)
    got = [r["got"] for r in runs("body")]
    print(
        "the client got 200; of 200000 bytes the backend received", got or "no end", "; the edge's exit code:", e.poll()
    )
    return got != [200_000]


main(test)
