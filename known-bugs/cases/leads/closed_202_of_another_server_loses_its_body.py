#!/usr/bin/env python3
"""Node's HTTP/2 server, with no edge before it, answers 202 and reads 1,000 bytes 2 s later. The app has closed the response by then.

--control reads the response to its end.
"""

import asyncio

from common import *

SERVER = """
const [cert, key] = ['cert.pem', 'key.pem'].map(it => require('fs').readFileSync(it));
require('http2').createSecureServer({cert, key}, (request, response) => {
  let bytes = 0;
  response.writeHead(202), response.write('accepted');
  setTimeout(() => request.on('data', part => bytes += part.length).on('error', () => {}), 2000);
  setTimeout(() => (console.log(bytes), response.end()), 3000);
}).listen(+process.argv[1], '127.0.0.1', () => console.log('up'));
"""


async def scene():
    lark, server = bindings(), start("node", "-e", SERVER, number := port(), cwd=FOLDER, stdout=subprocess.PIPE)
    need(server.stdout.readline(), "node did not start")
    client = lark.Client(lark.Config(root_pem=CA.read_text()))
    upload = lark.Request(url=f"https://127.0.0.1:{number}/", method="POST", body=bytes(1000))
    head = (await client.send(upload)).head if CONTROL else await client.start(upload).head()
    print(f"the app got {head.status}, and the server {(read := int(server.stdout.readline()))} bytes")
    return read < 1000


def shows():
    return asyncio.run(scene())


main(shows)
