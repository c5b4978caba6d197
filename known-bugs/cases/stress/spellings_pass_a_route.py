#!/usr/bin/env python3
"""Paths that the edge takes for the route `/`, and that a backend reads as `/payments`, which has `require_key` and
`user`. The backends are Node with `new URL(request.url, base)`, and Python's own HTTP server.

The control sends spellings that the edge knows. Needs node.
"""

import json
import uuid

from rig import *

NODE = """require('http').createServer((request, response) => {
  let path; try { path = new URL(request.url, `http://${request.headers.host}`).pathname } catch {}
  response.end(path == '/payments' ? 'charged' : 'no such page')
}).listen(+process.argv[1], '127.0.0.1')"""
PYTHON = """import sys, wsgiref.simple_server as server
def app(request, respond):
    respond('200 OK', [])
    return [b'charged' if request['PATH_INFO'] == '/payments' else b'no such page']
server.make_server('127.0.0.1', int(sys.argv[1]), app).serve_forever()"""
KEY = {
    "kty": "EC",
    "crv": "P-256",
    "x": "f83OJ3D2xF1Bg8vub9tLe1gHMzV76e8Tus9uPHvRVEU",
    "y": "x_FEzRu9m36HLN_tue659LNpXW6pCyStikYjKIWI5a0",
}
ROUTES = '[[route]]\n[[route]]\npath = "/payments"\nrequire_key = true\nuser = { jwks = "keys.json" }'


def test():
    pathlib.Path(CA).with_name("keys.json").write_text(json.dumps({"keys": [KEY]}))
    passed = False
    for name, words, paths in [
        ("node", ["node", "-e", NODE], [b"//x/payments", b"/\\x/payments"]),
        ("python", [sys.executable, "-c", PYTHON], [b"/payments\xa0", b"/payments\x85"]),
    ]:
        number = port()
        start(*words, number, stderr=subprocess.DEVNULL), await_port(number)
        phone = Http3(Edge(f"http://127.0.0.1:{number}", rest=ROUTES).port)
        for path in [b"/payments", b"//payments", b"/%70ayments"] if CONTROL else [b"/payments", *paths]:
            results = [phone.fetch("POST", path, fields) for fields in ([], [("idempotency-key", uuid.uuid4())])]
            print(
                f"{name} POST {path}: no key {results[0][0]} {results[0][1][:12]}; a key and no token {results[1][0]} {results[1][1][:12]}"
            )
            passed |= any(body == b"charged" for _, body in results)
    return passed


main(test)
