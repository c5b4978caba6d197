#!/usr/bin/env python3
"""A backend ends an HTTP/2 connection at its fourth reset, much as Tomcat does. One phone cancels ten gRPC calls, and
another's call on the pool's first such connection gets 502.

--control cancels nothing. Needs Node.
"""

import subprocess

from rig import CA, CONTROL, Edge, command, main, need, port, start

SERVER = """
require('http2').createServer().on('session', session => {
  let resets = 0
  session.on('error', () => {}).on('stream', (stream, head) => {
    stream.resume().on('error', () => {}).on('close', () => stream.rstCode && ++resets == 4 && session.destroy(11))
    const answer = () => stream.closed || stream.destroyed || (stream.respond(), stream.end())
    setTimeout(answer, head[':path'] == '/' ? 0 : 6000)
  })
}).listen(process.argv[1], '127.0.0.1', () => console.log('ready'))
"""
PHONES = """
const [, url, ca, cancels] = process.argv
const phone = () => require('http2').connect(url, {ca: require('fs').readFileSync(ca)})
const call = (from, path) =>
  from.request({':method': 'POST', ':path': path, 'content-type': 'application/grpc', 'content-length': 1})
    .on('error', () => {}).resume().end('7')
const [one, other] = [phone(), phone()]
call(one, '/').on('end', () => call(other, '/').on('end', () => {
  call(other, '/Ride/Book').on('response', head => (console.log(head[':status']), process.exit()))
  const tiles = Array.from({length: 10}, () => call(one, '/Map/Tile'))
  if (cancels == 'True') setTimeout(() => tiles.forEach(tile => tile.close(8)), 2000)
}))
"""


def shows():
    start("node", "-e", SERVER, number := port(), stdout=subprocess.PIPE).stdout.readline()
    edge = Edge(f"h2c://127.0.0.1:{number}")
    phones = command("node", "-e", PHONES, edge.url, CA, not CONTROL)
    need(phones.body, phones.text)
    return int(phones.body) != 200


main(shows)
