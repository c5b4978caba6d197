#!/usr/bin/env python3
"""An event stream that is quiet for 85 s is cut at 75 s, not an hour, unless the request had `accept: text/event-stream`.

--control sends that header.
"""

from common import *


def shows():
    def events(request):
        request.peer.sendall(chunked(200, "content-type: text/event-stream") + chunk(b"data:1\n\n"))
        time.sleep(85)
        return chunk(b"data:2\n\n") + chunk(b"")

    result = ask(Edge(Backend(events)).url + "/events", *(["-H", "accept: text/event-stream"] if CONTROL else []))
    print(result.text)
    need(result.body, "no event came")
    return result.code != 0


main(shows)
