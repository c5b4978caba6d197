#!/usr/bin/env python3
"""A phone sends `x.real.ip` and its like. The edge passes them on, and PHP reads them as the fields that a proxy sets.

The backend is real PHP (`php -S`; $PHP, default: php). --control spells the names with hyphens and with underscores.
"""

import json

from common import *

NAMES = [
    "x-real-ip",
    "x-client-ip",
    "true-client-ip",
    "x-original-url",
    "x-rewrite-url",
    "x-forwarded-port",
    "x-forwarded-prefix",
    "x-forwarded-user",
    "x-forwarded-for",
    "x-forwarded-host",
    "x-forwarded-proto",
]


def shows():
    page = script("index.php", "<?php $t = json_encode($_SERVER); header('content-length: ' . strlen($t)); echo $t;")
    start(os.environ.get("PHP", "php"), "-S", f"127.0.0.1:{(number := port())}", page, stderr=subprocess.DEVNULL)
    listening(number)
    edge, showed = Edge(f"http://127.0.0.1:{number}"), False
    for label, client in [("HTTP/3", ask), ("HTTP/2", curl)]:
        for mark in "-_" if CONTROL else ".":
            got = client(
                edge.url + "/", *[word for name in NAMES for word in ("-H", name.replace("-", mark) + ": forged")]
            )
            need(got.status in (200, 400), got.text)
            forged = (
                [name for name, value in json.loads(got.body).items() if value == "forged"] if got.status == 200 else []
            )
            forged = [name for name in forged if name[5:].lower().replace("_", "-") in NAMES]
            print(f"{label}, names with {mark!r}: $_SERVER has the phone's value in {forged}")
            showed |= bool(forged)
    return showed


main(shows)
