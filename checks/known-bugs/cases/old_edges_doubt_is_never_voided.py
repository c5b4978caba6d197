#!/usr/bin/env python3
"""An edge of 0.6.0 ($LARKWIRE_0_6_0) dies before the handler's insert. The new edge that replaces it has the same
settings and sees that handler succeed, yet never believes the void, so the payment can never run.

--control has the new program die instead.
"""

import os
import time

import rig
from kits.payments import SETTLING, Till, later
from rig import CONTROL, LARKWIRE, Edge, key, main, need, until, wait_until


def shows():
    waits, name = iter([0, 600]), key()
    till = Till(before=lambda _: time.sleep(next(waits, 0)))
    rig.LARKWIRE = LARKWIRE if CONTROL else os.environ["LARKWIRE_0_6_0"]
    old = Edge(till, SETTLING)
    rig.LARKWIRE = LARKWIRE
    need(old.pay().status == 201, "a first payment")
    later(old.pay, name)
    wait_until(lambda: len(till.seen) == 2, "the payment at the backend")
    old.kill()
    new = Edge(till, SETTLING)
    need(new.pay().status == 201, "the handler's next success")
    until(lambda: (retry := new.pay(name)).status == 201 or retry.verdict == "unknown", 70, 1)
    print("retry:", (retry := new.pay(name)).text, "\ndoubts:", len(new.doubts()))
    return retry.status != 201


main(shows)
