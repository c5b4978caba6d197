#!/usr/bin/env python3
"""1,000 TCP clients make one request each and keep their connections, as HTTP clients do. The connections fill 70% of
a 256 MiB budget and never make way, so new phones are refused.

With `--reverse`, silent HTTP/3 connections fill it, and new TCP clients are refused. The control has half as many.
"""

from rig import *

GET = b"GET /ride HTTP/1.1\r\nhost: localhost\r\n\r\n"


def connect(edge, quic, kept):
    try:
        kept.append(Http3(edge.port) if quic else tls(edge.port))
        return kept[-1].fetch("GET", "/ride") if quic else http1(edge.port, GET, kept[-1])
    except OSError as error:
        return None, type(error).__name__


def test():
    reverse, kept = "--reverse" in sys.argv, []
    edge = Edge(backend(), f'memory_budget = "{6 if reverse else 256}MiB"')
    idle = [connect(edge, reverse, kept) for _ in range((90 if reverse else 1000) // (1 + CONTROL))]
    time.sleep(15)
    print(
        f"{sum(it[0] == 200 for it in idle)} connections have been silent for 15 s; the edge has grown by {(edge.rss() - edge.base) // MIB} MiB"
    )
    new = [connect(edge, not reverse, kept) for _ in range(8 if reverse else 20)]
    print("new clients:", {it: new.count(it) for it in new}, f"; evicted: {edge.metric('evicted'):.0f}")
    return any(status != 200 for status, _ in new)


main(test)
