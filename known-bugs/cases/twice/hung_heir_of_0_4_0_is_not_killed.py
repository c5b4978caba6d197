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
    # It has no key, since the heir may be paused while it has the ledger's file locked.
    write = ["curl", "-fsS", "-m", "50", "--cacert", "ca.pem", "-d", "ride", f"https://127.0.0.1:{edge.port}/ride"]
    call = in_background(lambda: run(*write, check=False))
    wait_until(lambda: backend.charges["ride"], "the write")
    edge.binary = NEW if CONTROL else os.environ["LARKWIRE_0_4_0"]
    heir = edge.launch("--take-over")
    wait_until(lambda: "another edge has taken over" in edge.log.read_text(), "a take-over")
    heir.send_signal(signal.SIGSTOP)
    go.set()
    print("the client got", (answer := call.result()).text, "and the heir's exit code is", heir.poll())
    return answer.returncode != 0


main(shows)
