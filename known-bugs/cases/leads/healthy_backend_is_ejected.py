#!/usr/bin/env python3
"""Three backends are alike: each answers 503 to 30% of requests, at random. One is ejected for failing more than its peers.

That is likeliest in an edge's first requests, so the edge is started many times.
--control has none fail.
"""

import http.client

from common import *


def shows():
    def answer(_):
        return reply(503 if not CONTROL and random.random() < 0.3 else 200)

    edge = Edge([Backend(answer) for _ in range(3)])
    for starts in range(1, 151):
        connection = http.client.HTTPSConnection("localhost", edge.port, context=ssl.create_default_context(cafile=CA))
        for _ in range(75):
            connection.request("POST", "/notes", b"note")
            connection.getresponse().read()
            time.sleep(0.008)
        if "fails far more requests" in edge.log.read_text():
            print(f"after {starts} starts:", edge.log.read_text().splitlines()[-1])
            return True
        edge.process.kill(), edge.process.wait(), edge.start()
    return False


main(shows)
