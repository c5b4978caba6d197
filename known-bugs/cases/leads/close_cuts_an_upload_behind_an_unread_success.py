#!/usr/bin/env python3
"""Through an edge, a backend answers 6 MB with an early 201 that has a body. The Rust app keeps the response unread, and calls
`close()`.

--control reads the response to its end.
"""

from common import *

SIZE = 6 << 20
SERVER = """
require('http').createServer((request, response) => {
  let bytes = 0, report = () => (console.log(bytes), report = () => {});
  if (request.method == 'OPTIONS') return response.end();
  request.on('error', () => {}).on('data', part => { bytes += part.length; request.pause(); setTimeout(() => request.resume(), 2); });
  request.on('end', () => report()), request.socket.on('close', () => setTimeout(() => report(), 1000));
  response.writeHead(201, {'content-length': 2}), response.end('ok');
}).listen(+process.argv[1], '127.0.0.1', () => console.log('up'));
"""


def shows():
    server = start("node", "-e", SERVER, number := port(), stdout=subprocess.PIPE)
    need(server.stdout.readline(), "node did not start")
    edge, program = Edge(f"http://127.0.0.1:{number}"), pathlib.Path(os.environ["APPS"], "drive")
    app = start(program, CA, f"127.0.0.1:{edge.port}", stdin=subprocess.PIPE, stdout=subprocess.PIPE, bufsize=0)
    request = {"url": "https://api.test/", "method": "POST", "size": SIZE, "then_finish": not CONTROL}
    app.stdin.write(json.dumps(request).encode() + b"\n")
    result = json.loads(app.stdout.readline())
    need(result.get("status") == 201, result)
    print(f"the backend got {(read := int(server.stdout.readline()))} of {SIZE} bytes")
    return read < SIZE


main(shows)
