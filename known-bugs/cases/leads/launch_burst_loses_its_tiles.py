#!/usr/bin/env python3
"""3,500 phones connect to one worker within about a second, and each loads a map. A ration refuses most of the tiles.

It needs about eight cores. --control has 100 phones.
"""

import json
import subprocess

from common import CA, CONTROL, LARKWIRE, Edge, command, main, need, port, start


def shows():
    address = f"127.0.0.1:{port()}"
    backend = start(LARKWIRE, "backend", "--threads", 2, "--listen", address, stdout=subprocess.PIPE)
    need(backend.stdout.readline(), "the backend did not start")
    edge = Edge(f"http://{address}")
    target = ["--edge", f"127.0.0.1:{edge.port}", "--ca", CA, "--server-name", "localhost"]
    load = ["--phones", 100 if CONTROL else 3500, "--seconds", 2, "--link", "city", "--cold"]
    fleet = command(LARKWIRE, "fleet", *target, *load, "--threads", 6, "--sockets", 24, "--json", timeout=200)
    report = json.loads(fleet.out)
    refused = sum(count for cause, count in report["failures"].items() if "overloaded" in cause or "REJECTED" in cause)
    print(f"{refused} of {report['requests']} requests were refused")
    need(refused or not report["failed"], f"they failed otherwise: {report['failures']}")
    return refused > report["requests"] / 2


main(shows)
