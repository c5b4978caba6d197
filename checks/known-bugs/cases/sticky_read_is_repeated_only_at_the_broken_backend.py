#!/usr/bin/env python3
"""Right: a read whose backend breaks off is served by another, as in 0.6.0. A fresh connection that fails is no idle close.

One backend of a sticky pool crashes on every request, while its listener still answers probes. One client lives there,
and reads for 8 s. --control leaves out `sticky`.
"""

import http.client
import ssl
import time
from collections import Counter

from rig import CONTROL, Backend, Edge, main, need, reply

broken = []


def shows():
    one, other = Backend(lambda _: None if broken else reply(200, b"one")), Backend(lambda _: reply(200, b"other"))
    sticky = "" if CONTROL else 'sticky = true\nsticky_by = "x-device"\n'
    edge = Edge(f'{one.url}", "{other.url}', sticky + "[[route]]")
    client = http.client.HTTPSConnection(edge.host, edge.port, context=ssl.create_default_context(cafile="ca.pem"))

    def ask(device):
        client.request("GET", "/", headers={"x-device": str(device)})
        response = client.getresponse()
        return response.status, response.read()[:14]

    device = need([it for it in range(1, 40) if ask(it)[1] == b"one"], "no client lives at the first backend")[0]
    broken.append(True)
    answers, end = Counter(), time.monotonic() + 8
    while time.monotonic() < end:
        answers[ask(device)] += 1
        time.sleep(0.1)
    print(dict(answers))
    return any(status != 200 for status, _ in answers)


main(shows)
