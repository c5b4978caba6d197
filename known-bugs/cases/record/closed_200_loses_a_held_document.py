#!/usr/bin/env python3
"""A backend sends the head of its 200, stores the upload at 1 MB/s, and then ends the response.  A client on a link of 0.4 MB/s sends all of
128 KiB of JSON with no length, reads the status, and closes 100 ms later, as OkHttp's `use { it.isSuccessful }` does.  --control sends a length."""

import http.client
import ssl

from lib import *

SIZE = 2 << 16
STORE = """http.createServer((q,r)=>{if(q.method!='POST')return r.end();let n=0;r.writeHead(200).flushHeaders();
  q.on('error',()=>{}).on('data',d=>{n+=d.length;q.pause();setTimeout(()=>q.resume(),d.length/1000)})
  .on('end',()=>r.end('stored')).on('close',()=>note({n}))}).listen(PORT)"""


def pieces():
    for _ in range(SIZE >> 16):
        time.sleep(0.15)
        yield b"u" * 65536


def test():
    node("n", STORE, PORT + 5)
    edge("edge", PORT, f'[pool.a]\nbackends=["http://127.0.0.1:{PORT + 5}"]\n[[route]]')
    client = http.client.HTTPSConnection(
        "127.0.0.1", PORT, context=ssl.create_default_context(cafile=D / "cert.pem"), timeout=20
    )
    client.request("POST", "/", pieces(), {"content-length": SIZE} if CONTROL else {"content-type": "application/json"})
    response = client.getresponse()
    time.sleep(0.1)
    response.close(), client.close()
    wait_for(runs)
    print(f"the client got {response.status}, and the backend {runs()[0]['n']} of {SIZE}")
    return response.status < 300 and runs()[0]["n"] != SIZE


main(test)
