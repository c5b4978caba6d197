#!/usr/bin/env python3
"""A body that is cut short is an error, unless its backend gave neither length nor chunks.

The backend sends half of a body with a length. HAProxy compresses it, and so drops the length. The control asks for no gzip.
"""

from common import CONTROL, Edge, main
from fronts import TEXT, ask, haproxy


def shows():
    Edge(4433)
    port = haproxy(8443, "compression algo gzip")
    path, flags = "/len", () if CONTROL else ("-H", "accept-encoding: gzip")
    assert ask(port, path)[2] == TEXT
    got = [ask(port, path + "/cut", *flags) for _ in range(3)]
    print([(f"exit {code}", len(body), body[-12:]) for code, _, body, _ in got])
    return any(code == 0 and "200" in head[:16] for code, head, _, _ in got)


main(shows)
