#!/usr/bin/env python3
"""An HTTP/2 request has 76 KB of trailers. The backend gets the first 17 of 21 as if they were all, and the client 200.

The control has 4 trailers. Needs node.
"""

from rig import *

NODE = """require('http').createServer({maxHeaderSize: 1e6}, (request, response) =>
  request.resume().on('end', () => response.end('x'.repeat(Object.keys(request.trailers).length)))
).listen(+process.argv[1], '127.0.0.1')"""


def test():
    number = port()
    start("node", "-e", NODE, number), await_port(number)
    client = Http2(Edge(f"http://127.0.0.1:{number}").port)
    client.peer.sendall(client.head("POST", "/", end=False) + frame(0, 0, 1, b"hello"))
    trailers = [(f"x-part-{at}", "x" * 3800) for at in range(3 if CONTROL else 20)] + [("x-checksum", "1")]
    block = client.encoder.encode(trailers, huffman=False)
    pieces = [block[at : at + 16384] for at in range(0, len(block), 16384)]
    client.peer.sendall(
        b"".join(frame(9 if at else 1, (not at) | 4 * (at == len(pieces) - 1), 1, it) for at, it in enumerate(pieces))
    )
    while not (client.ended or client.resets or client.goaway) and client.read():
        pass
    print(f"status {client.status.get(1)}; the backend got {client.got.get(1)} of {len(trailers)} trailers")
    return client.status.get(1) == "200" and client.got.get(1) != len(trailers)


main(test)
