#!/usr/bin/env python3
"""docs/operations.md: "A new one that hangs is killed after 15 s if the old one can replace it."

A take-over goes back to 0.4.0 while a write is under way. The heir is paused, and the backend answers.
The heir lives on, and the write's client gets no answer. --control has this release as the heir.
"""

import signal

from common import *


def shows() -> bool:
    backend, go = Backend(), threading.Event()
    edge = Edge(backend, [FOLDER / "ledger.db"], routes=PLAIN + "cache = true\nhead_timeout = '5m'\n").pays()
    backend.after = lambda request: request.body == "ride" and go.wait()
    call = in_background(lambda: edge.pay(key(), "ride"))
    wait_until(lambda: backend.charges["ride"], "a charge")
    edge.binary = NEW if CONTROL else os.environ["LARKWIRE_0_4_0"]
    heir = edge.launch("--take-over")
    wait_until(lambda: "another edge has taken over" in edge.log.read_text(), "a take-over")
    heir.send_signal(signal.SIGSTOP)
    go.set()
    print("the client got", answer := call.result(), "and the heir's exit code is", heir.poll())
    return answer.status != 201


main(shows)
