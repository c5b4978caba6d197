#!/usr/bin/env python3
"""A backend answers with a head of 47 KB in 760 fields, within the documented 64 KiB and 1,000 fields.  --control: 500 fields."""

from lib import *


def test():
    node(
        "b",
        "http.createServer((q, s) => { for (let i = 0; i < COUNT; i++) s.setHeader('x-h' + i, 'v'.repeat(50)); s.end('ok'); }).listen(PORT, '127.0.0.1');".replace(
            "COUNT", "500" if CONTROL else "760"
        ),
        PORT + 2,
    )
    edge("e", PORT, f'[pool.p]\nbackends=["http://127.0.0.1:{PORT + 2}"]\n[[route]]\npath="/"')
    if curl(PORT, "/", "--http1.1")[0] != 200:
        raise RuntimeError("curl got no response")
    got = [request([PORT], "/", *flags) for flags in ([], ["-d", "x", "--keyed", "--timeout", "10"])]
    print(got)
    return any(code and "502" not in text for code, text in got)


main(test)
