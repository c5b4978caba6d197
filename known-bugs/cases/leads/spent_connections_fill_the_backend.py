#!/usr/bin/env python3
"""150 payments, one after another, fill waitress's 100 connections with spent ones. All settings are the defaults.

--control sends 90.
"""

import http.client

from common import *

APP = """
import sys, waitress
def app(request, start):
    request["wsgi.input"].read()
    start("200 OK", [("content-length", "2")])
    return [b"ok"]
waitress.serve(app, host="127.0.0.1", port=int(sys.argv[1]))
"""


def shows():
    number = port()
    server = start(sys.executable, "-c", APP, number, stderr=subprocess.DEVNULL)
    time.sleep(3)
    need(server.poll() is None, "the backend did not start")
    edge = Edge(f"http://127.0.0.1:{number}")
    tls = ssl.create_default_context(cafile=CA)

    def send(method="POST"):
        client, began = http.client.HTTPSConnection("localhost", edge.port, context=tls), time.time()
        keyed = {"idempotency-key": key()} if method == "POST" else {}
        client.request(method, "/pay", '{"eur":10}' if keyed else None, {"authorization": "Bearer ann", **keyed})
        answer = client.getresponse()
        return answer.status, answer.read()[:40], round(time.time() - began, 2)

    answers = [send() for _ in range(90 if CONTROL else 150)]
    need(answers[0][0] == 200, answers[0])
    bad = [(n, it) for n, it in enumerate(answers) if it[0] != 200 or it[2] > 5]
    print(f"{len(bad)} of {len(answers)} failed or took over 5 s: {bad[:3]}; slowest {max(it[2] for it in answers)} s")
    print(edge.log.read_text()[-500:] if bad else "", end="")
    return bool(bad)


main(shows)
