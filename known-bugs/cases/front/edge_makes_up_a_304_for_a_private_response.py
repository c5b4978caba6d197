#!/usr/bin/env python3
"""A response that cannot be stored reaches its caller, unless its backend would have said 304.

The inbox is `private, no-store`, has no `last-modified`, and hands out each message once. A phone whose clock is 5 s
ahead sends `if-modified-since`, which such a resource ignores (RFC 9110 section 13.1.3). The control sends none.
"""

import time
from email.utils import formatdate

from common import CONTROL, Backend, Edge, main, reply


def shows():
    backend = Backend(lambda _: reply(200, b"a new message", "cache-control: private, no-store"))
    edge = Edge(backend, "[[route]]\ncache = true")
    headers = {} if CONTROL else {"if-modified-since": formatdate(time.time() + 5, usegmt=True)}
    answers = [edge.ask("GET", f"/inbox?after={number}", None, headers) for number in range(3)]
    print([answer.text for answer in answers], f"the backend gave out {len(backend.seen)} messages")
    return any(answer.status != 200 for answer in answers)


main(shows)
