#!/usr/bin/env python3
"""After `ledger identity --change`, a phone that is still connected prepares and sends a new payment.  --control: the phone connects afresh."""

from lib import *


def test():
    backend(0, PORT + 4)
    edge("e", PORT, f'[pool.p]\nbackends=["http://127.0.0.1:{PORT + 4}"]\n[[route]]\npath="/"')
    send = phones([PORT])
    if any(send(p, "GET", "/ride").result()["outcome"] != "Response" for p in range(5)):
        raise RuntimeError("a ride failed")
    subprocess.run([LW, "ledger", "identity", "--change", "--ledger", D / "ledger.db"], check=True)
    time.sleep(5)
    got = [send(p + 10 * CONTROL, "POST", "/pay", "x", verb="prepare").result() for p in range(5)]
    print([e["outcome"] for e in got], got[0].get("error"))
    if "handle" in got[0]:
        e = send(0, "POST", "/pay", "x", verb="resume", handle=got[0]["handle"]).result()
        print("resume:", e["outcome"], e.get("error"))
    return any(e["outcome"] != "Response" for e in got)


main(test)
