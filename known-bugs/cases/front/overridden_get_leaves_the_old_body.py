#!/usr/bin/env python3
"""A write removes its URL from the cache, and the edge takes a GET with a method override for a write elsewhere.

The backend obeys `x-http-method-override`. The control sends a plain PUT.
"""

from common import CONTROL, PUBLIC, Backend, Edge, main, need, reply


def shows():
    saved = [b"old"]

    def answer(request):
        if request.headers.get("x-http-method-override", request.method) == "PUT":
            saved[0] = request.body
            return reply()
        return reply(200, saved[0], PUBLIC)

    edge = Edge(Backend(answer), "[[route]]\ncache = true")
    edge.ask("GET", "/t")
    write = edge.ask("PUT" if CONTROL else "GET", "/t", b"new", {"x-http-method-override": "PUT"})
    need(write.status == 200 and saved == [b"new"], "the write failed")
    print((after := edge.ask("GET", "/t")).text)
    return after.body != b"new"


main(shows)
