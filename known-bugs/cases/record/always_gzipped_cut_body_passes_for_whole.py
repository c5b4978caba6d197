#!/usr/bin/env python3
"""A cut chunked body is an error, also from a backend that stores it gzipped and always sends it so, as with tiles.

Behind HAProxy, or `--nginx`. The control's app asks for gzip.
"""

import sys

from common import CONTROL, Backend, Edge, main
from fronts import answer, ask, haproxy, nginx


def get(self):
    del self.headers["accept-encoding"]
    self.headers["accept-encoding"] = "gzip"
    answer(self)


def shows():
    Backend.do_GET = get
    Edge(4433)
    port = (nginx if "--nginx" in sys.argv else haproxy)(8443)
    flags = ("-H", "accept-encoding: gzip") * CONTROL
    whole = ask(port, "/gz", *flags)
    assert whole[0] == 0
    cuts = [ask(port, "/gz/cut", *flags) for _ in range(3)]
    print([f"exit {it[0]}, {len(it[2])} of {len(whole[2])} bytes" for it in cuts])
    return any(it[0] == 0 for it in cuts)


main(shows)
