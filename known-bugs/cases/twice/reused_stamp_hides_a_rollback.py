#!/usr/bin/env python3
"""A SQLite ledger that returns from a disk snapshot refuses a drawn key that was first sent after the snapshot.

The app has been connected since before the snapshot. The machine fails during a later payment, and returns while that call retries.
--control has the app connect after the snapshot.
"""

import os
import shutil
import signal
import subprocess
import time

from common import CONTROL, FOLDER, Backend, Edge, main, need, ran_twice, run, start


def shows():
    backend = Backend()
    edge = Edge(backend, [FOLDER / "disk/ledger.db"], home="disk").pays()
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "text": True}
    app = start(os.environ["PROGRAMS"] + "/twice", "ca.pem", f"127.0.0.1:{edge.port}", **pipes)

    def pay(body):
        print(body, file=app.stdin, flush=True)
        print(body, app.stdout.readline().strip())

    def fail_and_return(_):
        backend.after = lambda _: None
        edge.kill()
        shutil.rmtree("disk")
        os.rename("snapshot", "disk")
        edge.start()

    if not CONTROL:
        pay("an earlier ride")
    time.sleep(2)
    edge.process.send_signal(signal.SIGSTOP)
    run("cp", "-a", "disk", "snapshot")
    edge.process.send_signal(signal.SIGCONT)
    time.sleep(8)
    backend.after = fail_and_return
    pay("this ride")
    need(backend.charges["this ride"], "a first run")
    return ran_twice(backend)


main(shows)
