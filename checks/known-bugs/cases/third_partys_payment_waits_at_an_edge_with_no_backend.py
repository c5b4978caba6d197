#!/usr/bin/env python3
"""Right: under `settle_path`, a payment whose edge has lost all of its backends is soon told to try elsewhere.

Larkwire's client is. A third party's waits for `head_timeout`. --control leaves the backend running.
"""

import signal

from rig import CONTROL, LARKWIRE, Edge, await_port, main, need, port, start


def shows():
    number = port()
    await_port(number, backend := start(LARKWIRE, "backend", "--listen", f"127.0.0.1:{number}", "--threads", 1))
    edge = Edge(f"http://127.0.0.1:{number}", '[[route]]\nsettle_path = "/settle"')
    need(edge.pay().status == 200, "the first payment")
    if not CONTROL:
        backend.send_signal(signal.SIGSTOP)
    print((answer := edge.pay(None, "--max-time", "25")).text)
    return answer.status is None


main(shows)
