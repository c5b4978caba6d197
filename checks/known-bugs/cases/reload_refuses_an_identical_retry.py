#!/usr/bin/env python3
"""Right: a payer's identical retry gets its receipt after a reload that only names one more credential.

The payer sends `authorization` and `x-signature`, both unchanged. The reload lists `x-signature` in `credential_headers`.
--control lists `x-device` instead, which the payer sends too.
"""

from kits.tools import change, reload
from rig import CONTROL, Edge, key, main, need, till


def shows() -> bool:
    edge, name = Edge(till()), key()
    headers = ["-H", "x-signature: 3f9a1c7e5b2d8046", "-H", "x-device: 8046a1c7e5b23f9a"]
    need(edge.pay(name, *headers).status == 201, "the payment")
    need(edge.pay(name, *headers).verdict == "replayed", "its replay")
    change(edge, "[[route]]", f'[[route]]\ncredential_headers = ["{"x-device" if CONTROL else "x-signature"}"]')
    need(reload(edge) == 0, "the reload succeeds")
    print("the identical retry:", (answer := edge.pay(name, *headers)).text)
    return answer.verdict != "replayed"


main(shows)
