#!/usr/bin/env python3
"""A Node h2c backend answers a plain POST of 1,000 bytes at once, and reads it 2 s later. The edge is drained in between.

--control leaves out the SIGTERM. Needs node.
"""

from common import *

BACKEND = """
const [port, log] = process.argv.slice(2);
require('http2').createServer().on('stream', (stream, headers) => {
  let got = 0, failure = '';
  stream.on('error', error => failure = error.code);
  if (headers[':method'] == 'POST') {
    stream.on('data', data => got += data.length).pause();
    setTimeout(() => stream.resume(), 2000);
    setTimeout(() => require('fs').writeFileSync(log, `${got} ${failure}`), 3000);
  }
  stream.respond({':status': 202}); stream.end('accepted');
}).listen(port, '127.0.0.1');
"""


def shows():
    start("node", script("backend.js", BACKEND), number := port(), log := FOLDER / "got")
    listening(number)
    edge = Edge(f"h2c://127.0.0.1:{number}")
    got = ask(edge.url + "/events", "-d", "x" * 1000)
    need((got.code, got.status) == (0, 202), got.text)
    CONTROL or edge.process.terminate()
    time.sleep(4)
    print(
        f"the client got 202; of 1000 bytes the backend read {log.read_text()}; the edge's exit code: {edge.process.poll()}"
    )
    return log.read_text().split()[0] != "1000"


main(shows)
