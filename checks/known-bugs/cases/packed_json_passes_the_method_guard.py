#!/usr/bin/env python3
"""Right: a route's `methods` keeps a DELETE from a backend that takes its method from a JSON body.

The backend unpacks a request's body, as Express does. The JSON is in deflate, and then in brotli. --control leaves it plain.
"""

import json
from pathlib import Path

from rig import CONTROL, Backend, Edge, curl, main, need, reply, run

PACK = {"deflate": "deflate", "br": "brotliCompress"}
UNPACK = {"deflate": "inflate", "br": "brotliDecompress"}
ran = []


def zlib(function, data):
    if not function:
        return data
    return run("node", "-e", f"process.stdout.write(zlib.{function}Sync(fs.readFileSync(0)))", input=data)


def answer(request):
    body = zlib(UNPACK.get(request.headers["content-encoding"]), request.body)
    ran.append(json.loads(body).get("_method", request.method))
    return reply()


def shows():
    url = Edge(Backend(answer), '[[route]]\nmethods = ["GET", "POST"]').url + "/rides/7"
    need(curl(url, "-X", "DELETE").status == 405, "the guard")
    for coding in ["identity"] if CONTROL else ["deflate", "br"]:
        Path("body").write_bytes(zlib(PACK.get(coding), json.dumps({"note": "a" * 500, "_method": "DELETE"}).encode()))
        headers = "-H", "content-type: application/json", "-H", f"content-encoding: {coding}"
        print(coding, curl(url, *headers, "--data-binary", "@body").text)
    print("the backend ran", ran)
    return "DELETE" in ran


main(shows)
