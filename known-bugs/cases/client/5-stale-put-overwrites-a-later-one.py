#!/usr/bin/env python3
"""The client's own copy of a PUT runs after the call has returned, and undoes a later PUT that was confirmed.

The client's edge, which also serves 100 other phones, is paused for about a second. --control does not pause it.
It tries up to five times, or with --count all five.
"""

import signal
import subprocess
import sys
import time

import rig


def case():
    program, stored, shown = rig.driver("two_puts"), [b"home"], 0

    def answer(request):
        if request.command == "PUT":
            stored.append(request.body)
        return stored[-1]

    backend = rig.Backend(answer)
    edges = [rig.Edge(backend), rig.Edge(backend)]
    edges = {edge.address: edge for edge in edges}
    for _ in range(5):
        del stored[1:]
        app = rig.start(program, rig.CA, *edges, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True, bufsize=1)
        edge = edges[app.stdout.readline().strip()].process
        time.sleep(0.3)
        if not rig.CONTROL:
            edge.send_signal(signal.SIGSTOP)
        app.stdin.write("\n")
        print(confirmed := app.stdout.readline().strip())
        assert confirmed.endswith("GET: 200 station")
        time.sleep(0.5)
        edge.send_signal(signal.SIGCONT)
        time.sleep(1)
        app.stdin.write("\n")
        print("a second later, GET:", last := app.stdout.readline().strip(), "; the backend's writes:", stored[1:])
        assert last
        shown += last != "200 station"
        if shown and "--count" not in sys.argv:
            break
    return shown


rig.main(case)
