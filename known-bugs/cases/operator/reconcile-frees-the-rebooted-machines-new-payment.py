#!/usr/bin/env python3
"""`reconcile --destroyed-machine NAME` frees a payment that the restarted machine's new edge has under way.

The machine is a container that is destroyed with no claim, and started again under its name. The new edge is paused from before
the listing until after the command. --control gives the second container another name.
"""

from kit import *


def container(name):
    path = DIR / f"in-{name}"
    path.write_text(
        f'#!/bin/sh\nexec unshare -p -u -f --kill-child --mount-proc sh -c \'hostname {name} && exec "$@"\' sh {LARKWIRE} "$@"\n'
    )
    path.chmod(0o755)
    return path


class Queued(set):
    """Holds a request in the backend's queue until `go` is set."""

    def __init__(self):
        self.held, self.arrived, self.go = set(), threading.Event(), threading.Event()

    def __contains__(self, name):
        if name in self.held:
            self.arrived.set(), self.go.wait(60)
        return False


def case():
    backend, store, (earlier, new) = Backend(), [Postgres("pg").url], (key(), key())
    edge = Edge(backend, store, binary=container("edge-7"))
    need(edge.pay(earlier).status == 201, "no payment")
    edge.stop(signal.SIGKILL)
    say("edge-7 is destroyed and started again")
    backend.loses = Queued()
    edge = Edge(backend, store, binary=container("edge-8" if CONTROL else "edge-7"))
    time.sleep(7)
    backend.loses.held.add(new), backend.drops.add(new)
    first = threading.Thread(target=lambda: say("first attempt:", edge.pay(new).text))
    first.start()
    need(backend.loses.arrived.wait(5), "the payment did not reach the backend")
    pid = int(pathlib.Path(f"/proc/{edge.process.pid}/task/{edge.process.pid}/children").read_text())
    os.kill(pid, signal.SIGSTOP), time.sleep(7.5)
    (DIR / "doubts.json").write_text(ledger(store, "list", "--json").stdout)
    (DIR / "records").write_text("".join(f"{name}\n" for name, count in backend.runs.items() if count))
    say("the records are exported. The backend now charges the new edge's payment, and its connection breaks")
    backend.loses.go.set(), time.sleep(0.5)
    need(backend.runs[new] == 1, "it did not run")
    ledger(
        store,
        "reconcile",
        "records",
        "--rest-did-not-run",
        "doubts.json",
        "--destroyed-machine",
        "edge-7",
        "--count",
        1,
        check=False,
    )
    os.kill(pid, signal.SIGCONT), first.join(), time.sleep(1)
    say("retry:", edge.pay(new).text, "charges:", backend.runs[new])
    return backend.runs[new] > 1


main(case)
