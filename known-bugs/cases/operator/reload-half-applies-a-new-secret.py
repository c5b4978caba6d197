#!/usr/bin/env python3
"""After `secret_file` is changed, a reload logs plain "reloaded", but resets and connection IDs keep the old secret until a restart.

So phones that connect after the reload do not notice the next restart. --control restarts the edge in place of the reload.
"""

from kit import *


def case():
    backend, secret = Backend(), DIR / "secret"
    secret.write_bytes(os.urandom(32))
    edge = Edge(backend, [DIR / "ledger.db"], top='secret_file = "secret"\nedge_id = 7\ntcp = false')
    secret.write_bytes(os.urandom(32))
    if CONTROL:
        edge.stop(), edge.start()
    else:
        edge.process.send_signal(signal.SIGHUP)
        until(lambda: "reloaded" in edge.log.read_text(), 5, "the reload")
    backend.delay = 60
    phone = start(
        [LARKWIRE, "request", f"https://127.0.0.1:{edge.port}/pay", "--ca", "cert.pem", "-d", "a=1"], DIR / "phone.log"
    )
    until(lambda: backend.runs, 5, "the request")
    edge.stop(signal.SIGKILL), edge.start()
    began = time.monotonic()
    phone.wait(80)
    waited = time.monotonic() - began
    say(f"the phone noticed the restart after {waited:.1f} s:", (DIR / "phone.log").read_text(), edge.log.read_text())
    return "reset" not in (DIR / "phone.log").read_text() and "need a restart" not in edge.log.read_text()


main(case)
