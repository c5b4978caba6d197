#!/usr/bin/env python3
"""The client has given the app a 200 for a DELETE or PUT. The app writes the resource anew, and that is confirmed too.
Then the first response's body breaks off, and the client silently runs the first request again, over the later write.

The body is broken off by SIGKILL of its edge, or by the backend. --control lets it end.
"""

import re

from common import *


def case(method, fault):
    store, writes, later_is_done = {"/card": b"old"}, [], threading.Event()

    def answer(request):
        if request.method == "GET":
            return reply(200, store["/card"]) if store else reply(404, b"")
        writes.append(f"{request.method} {request.body.decode()}".strip())
        store.clear() if request.method == "DELETE" else store.update({"/card": request.body})
        whole = reply(200, b'{"done":true}')
        if len(writes) > 1:
            return whole
        request.peer.sendall(whole[:-13])
        later_is_done.wait(20)
        return whole[-13:] if CONTROL else time.sleep(1) if fault == "edge" else None

    backend = Backend(answer)
    edges = [Edge(backend), Edge(backend)]
    url, through = (
        "https://localhost/card",
        ["--edge", ",".join(f"127.0.0.1:{edge.port}" for edge in edges), "--server-name", "localhost"],
    )
    body = ["-d", "first"] if method == "PUT" else []
    first = start(LARKWIRE, "request", url, "--ca", CA, "-i", "-X", method, *body, *through, stdout=subprocess.PIPE)
    need(b" 200" in first.stdout.readline(), "the first request got no 200")
    is_busy = lambda edge: re.search(
        r"^larkwire_requests_total\{.*\} [1-9]|^larkwire_responses_total\{.*\} [1-9]", edge.metrics(), re.MULTILINE
    )
    serving, other = sorted(edges, key=lambda edge: not is_busy(edge))
    need(is_busy(serving) and not is_busy(other), "which edge serves it is not known")
    need(ask(f"{other.url}/card", "-X", "PUT", "-d", "later").status == 200, "the later write failed")
    need(ask(f"{other.url}/card").body == b"later", "the later write cannot be read")
    if fault == "edge" and not CONTROL:
        serving.process.kill()
    later_is_done.set()
    code, read = first.wait(60), ask(f"{other.url}/card")
    print(
        f"{method}, cut by the {fault}: it exits with {code}; writes {writes}; GET now gives {read.status} {read.body}"
    )
    return read.body != b"later"


main(lambda: sum(case(method, fault) for method in ("DELETE", "PUT") for fault in ("edge", "backend")) > 0)
