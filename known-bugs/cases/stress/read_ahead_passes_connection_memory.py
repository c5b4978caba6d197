#!/usr/bin/env python3
"""`connection_memory` is 2 MiB. One phone starts 300 downloads from an HTTP/2 backend, and stops reading. By the
edge's own gauge it then holds over four times its limit.

The control's backend speaks HTTP/1.1. Needs node.
"""

from rig import *

NODE = """require('http2').createServer({maxSessionMemory: 1000}).on('stream', stream => {
  stream.on('error', () => {})
  setTimeout(() => stream.destroyed || (stream.respond({':status': 200}), stream.end(Buffer.alloc(200000))), 1000)
}).listen(+process.argv[1], '127.0.0.1')"""


def test():
    number = port()
    start("node", "-e", NODE, number), await_port(number)
    edge = Edge(
        backend() if CONTROL else f"h2c://127.0.0.1:{number}", rest='[[route]]\n[http3]\nconnection_memory = "2MiB"'
    )
    phone = Http3(edge.port)
    # It grants no more credit than the first, as a client does whose app is not reading.
    phone.quic._write_connection_limits = phone.quic._write_stream_limits = lambda *_, **__: None
    for _ in range(300):
        phone.send("GET", "/wait/1/bytes/200000")
    phone.wait(seconds=5)
    held = edge.metric("memory_lent") + edge.metric("memory_reserved")
    print(f"the connection is charged {held / MIB:.1f} MiB; the edge grew by {(edge.peak - edge.base) / MIB:.1f} MiB")
    return held > 3 * MIB


main(test)
