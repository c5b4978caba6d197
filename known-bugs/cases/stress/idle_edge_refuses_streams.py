#!/usr/bin/env python3
"""One Node client opens 200 gRPC streams on one HTTP/2 connection to an idle edge with default settings and an h2c backend.
--control: 100 streams.  COUNT overrides it."""

from rig import *

BACKEND = """require('http2').createServer().on('stream', s => { s.on('error', () => {}).resume();
  setTimeout(() => s.closed || (s.respond({ ':status': 200, 'content-type': 'application/grpc' }), s.end()), 3000) }).listen(+process.argv[1], '127.0.0.1', 4096)"""
CLIENT = """const s = require('http2').connect(process.argv[1]), seen = {}; s.once('remoteSettings', async () => { const all = [];
  for (let i = 0; i < +process.argv[2]; i++) { all.push(new Promise(r => { let k, text = '';
    s.request({ ':method': 'POST', ':path': '/Ride/Watch', 'content-type': 'application/grpc', te: 'trailers' })
      .on('response', h => k = h[':status'] + (h['grpc-message'] ?? '')).on('data', d => text += d).on('close', () => r(seen[k + text] = (seen[k + text] ?? 0) + 1)).end(Buffer.alloc(5)) }));
    await new Promise(r => setTimeout(r, 3)) }
  await Promise.all(all); console.log(JSON.stringify(seen)); process.exit() })"""


def test():
    number = port()
    start("node", "-e", BACKEND, number)
    await_port(number)
    edge, count = Edge(f"h2c://127.0.0.1:{number}"), os.environ.get("COUNT", "100" if CONTROL else "200")
    seen = subprocess.check_output(
        ["node", "-e", CLIENT, edge.url, count], env={**os.environ, "NODE_EXTRA_CA_CERTS": CA}, text=True, timeout=40
    ).strip()
    print(seen)
    return seen != f'{{"200":{count}}}'


main(test)
