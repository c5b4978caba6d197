#!/usr/bin/env python3
"""Over HTTP/3, a request whose body pauses for 65 s before the response begins is reset at 60 s: a gRPC client stream
with no key (`stream_timeout` is 1 h), and an upload on a route whose limits are 10 minutes.

The control makes the same pause over HTTP/2. It takes 70 s.
"""

from rig import *

REQUESTS = {"/rides.Track/Report": [("content-type", "application/grpc")], "/long": []}


def test():
    edge = Edge(backend(), rest='[[route]]\n[[route]]\npath = "/long"\nbody_timeout = "10m"\nhead_timeout = "10m"')
    if CONTROL:
        phone = Http2(edge.port)
        for path, fields in REQUESTS.items():
            phone.peer.sendall(phone.head("POST", path, fields, end=False) + frame(0, 0, phone.next - 2, b"first"))
        time.sleep(65)
        phone.peer.sendall(frame(0, 1, 1, b"last") + frame(0, 1, 3, b"last"))
        while len({*phone.status, *phone.resets}) < 2 and phone.read():
            pass
        print(phone.status, phone.resets)
        return list(phone.status.values()) != ["200"] * 2
    phone = Http3(edge.port)
    streams = [phone.send("POST", path, fields, b"first", end=False) for path, fields in REQUESTS.items()]
    phone.wait(seconds=65)
    for stream in set(streams) - phone.ended:
        phone.h3.send_data(stream, b"last", end_stream=True)
    results = [phone.result(stream) for stream in streams]
    print(dict(zip(REQUESTS, results)))
    return any(status != 200 for status, _ in results)


main(test)
