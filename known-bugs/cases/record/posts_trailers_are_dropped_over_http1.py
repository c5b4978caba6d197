#!/usr/bin/env python3
"""An HTTP/2 backend answers a POST with 200, a content-length and a trailer.  An HTTP/1.1 client that sent `te: trailers` must get
the trailer (docs/edge.md#headers).  --control: a GET."""

from lib import *


def test():
    node(
        "b",
        """http2.createServer().on('stream',s=>{s.on('error',()=>{});s.resume();s.on('end',()=>{
      s.respond({':status':200,'content-length':5,trailer:'x-result'},{waitForTrailers:true});
      s.on('wantTrailers',()=>setTimeout(()=>s.destroyed||s.sendTrailers({'x-result':'failed'}),50));s.end('hello')})}).listen(PORT,'127.0.0.1')""",
        PORT + 2,
    )
    edge("e", PORT, f'[pool.p]\nbackends=["h2c://127.0.0.1:{PORT + 2}"]\n[[route]]')
    answers = [
        curl(PORT, "/x", "--http1.1", "--raw", "-H", "te: trailers", *([] if CONTROL else ["-d", "hi"]))
        for _ in range(5)
    ]
    print(answers[0], sum("x-result" in a[2] for a in answers), "of 5 had the trailer")
    if any(a[0] != 200 for a in answers):
        raise RuntimeError(answers)
    return any("x-result" not in a[2] for a in answers)


main(test)
