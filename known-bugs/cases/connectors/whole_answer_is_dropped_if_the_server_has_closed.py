#!/usr/bin/env python3
"""An answer that has arrived is read, however long the app was suspended.

Four runs of `larkwire request` each post 3,000 bytes to nginx over HTTP/2. They are suspended once the backend has the whole body,
and resumed after the whole answer has come and nginx has closed the idle connection. `keepalive_timeout 2` only shortens the case.
In the control they are resumed before that close.
"""

import os
import signal
import subprocess
import threading
import time

from rig import CONTROL, FOLDER, Backend, main, need, nginx, reply, until


def shows():
    are_suspended = threading.Event()
    backend = Backend(lambda _: are_suspended.wait() and reply(200, b"saved"))
    address = nginx(f"keepalive_timeout {75 if CONTROL else 2}; location / {{ proxy_pass {backend.url}; }}")
    words = [os.environ["LARKWIRE"], "request", "--ca", FOLDER / "ca.pem", f"https://{address}/", "-d", "x" * 3000]
    apps = [subprocess.Popen(words, stdout=subprocess.PIPE, stderr=subprocess.STDOUT) for _ in range(4)]
    need(until(lambda: len(backend.seen) == len(apps)), "the writes must arrive")
    for app in apps:
        app.send_signal(signal.SIGSTOP)
    are_suspended.set()
    time.sleep(12)
    for app in apps:
        app.send_signal(signal.SIGCONT)
    outputs = [app.communicate(timeout=80)[0] for app in apps]
    print(*outputs, sep="\n")
    return any(output != b"saved" for output in outputs)


main(shows)
