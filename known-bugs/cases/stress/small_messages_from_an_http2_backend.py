#!/usr/bin/env python3
"""An HTTP/2 backend streams messages of 24 bytes, as gRPC and event streams do, to six phones that have stopped reading.
Each stream is charged 32 KiB for what is read ahead, and holds over ten times that.

The control's messages have 8,000 bytes. Needs node.
"""

from rig import *

BUDGET, STREAMS = 64 * MIB, 100
NODE = """require('http2').createServer().on('sessionError', () => {}).on('stream', (stream, head) => {
  stream.on('error', () => {}).respond({':status': 200, 'content-type': 'text/event-stream'})
  if (head[':method'] != 'GET') return stream.end()
  const message = 'data: ' + 'x'.repeat(process.argv[2] - 8) + '\\n\\n'
  const next = error => error || stream.destroyed || setImmediate(() => stream.destroyed || stream.write(message, next))
  setTimeout(next, 1000)
}).listen(+process.argv[1], '127.0.0.1')"""


def test():
    number = port()
    start("node", "-e", NODE, number, 8000 if CONTROL else 24), await_port(number)
    edge = Edge(f"h2c://127.0.0.1:{number}", f'memory_budget = "{BUDGET // MIB}MiB"')
    phones = [Http3(edge.port) for _ in range(6)]
    for phone in phones:
        # It grants no more credit than the first, as a client does whose app is not reading.
        phone.quic._write_connection_limits = phone.quic._write_stream_limits = lambda *_, **__: None
        for _ in range(STREAMS):
            phone.send("GET", "/events")
        phone.wait(seconds=0.05)
    began = time.monotonic()
    while time.monotonic() - began < 45 and edge.peak - edge.base < 3 * BUDGET:
        for phone in phones:
            phone.wait(seconds=0.02), phone.closed or phone.quic.send_ping(0)
    counted = {name: round(value / MIB) for name, value in edge.metrics().items() if "memory" in name}
    print(
        f"{edge.metric('backend_open'):.0f} streams are open; budget {BUDGET // MIB} MiB;"
        f" the edge grew by {(edge.peak - edge.base) // MIB} MiB; its gauges, in MiB: {counted}"
    )
    return edge.peak - edge.base > 1.5 * BUDGET


main(test)
