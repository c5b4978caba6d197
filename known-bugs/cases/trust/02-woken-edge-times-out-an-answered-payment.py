#!/usr/bin/env python3
"""The backend answers a payment in 0.5 s, while the edge is paused for 3 s on a route with head_timeout = "2s".

On waking the edge does not read the answer in its socket. It resets the connection, and the key is in doubt for good.
--control pauses it just as long, with head_timeout = "20s".
"""

import signal

from common import *


def shows():
    arrived, charges = threading.Event(), []

    def answer(request):
        charges.append(1), arrived.set(), time.sleep(0.5)
        return reply(201, b"receipt")

    edge = Edge(Backend(answer), f'[[route]]\nhead_timeout = "{20 if CONTROL else 2}s"')

    def pause():
        arrived.wait(), time.sleep(0.3)
        edge.process.send_signal(signal.SIGSTOP), time.sleep(3), edge.process.send_signal(signal.SIGCONT)

    failed = 0
    for _ in range(3):
        arrived.clear(), charges.clear()
        (pausing := threading.Thread(target=pause, daemon=True)).start()
        payment = [
            edge.url + "/pay",
            "-H",
            "authorization: Bearer ann",
            "-H",
            f"idempotency-key: {key()}",
            "-d",
            "cents=1250",
        ]
        first = curl(*payment)
        pausing.join(10)
        need(len(charges) == 1, "the payment did not run once")
        print("first:", first.text, "\nretry:", (retry := curl(*payment)).text)
        failed += retry.status != 201
    print(f"{failed} of 3 answered payments were lost; the ledger lists {len(edge.doubts())} in doubt")
    return failed > 0


main(shows)
