#!/usr/bin/env python3
"""A payment follows a listed 307, is charged, and its backend dies: a doubt, which no operator settles. Once the note of
the redirect has expired, a retry at the new URL runs again. --control sends it to the final URL from the start.
With --settled there is no fault: the redirect is followed late, and the retry comes well within key_retention of that."""

from common import *


def shows():
    charged, settled = [], "--settled" in sys.argv

    def answer(request):
        if request.target == "/pay":
            return reply(307, b"", "location: /pay/")
        charged.append(time.time())
        return reply(201, b"paid") if settled or len(charged) > 1 else None

    edge = Edge(
        Backend(answer), "[[route]]\nrefused_statuses = [307, 429]", top=f'key_retention = "{40 if settled else 3}s"'
    )
    flags = ["-L", "-d", "10 EUR", "-H", f"idempotency-key: {key()}", "-H", "authorization: Bearer ann"]
    url = edge.url + ("/pay/" if CONTROL else "/pay")
    if settled:
        if not CONTROL:
            curl(url, *flags[1:])
        time.sleep(30)
        url = edge.url + "/pay/"
    first = curl(url, *flags)
    print(first.text)
    need(len(charged) == 1, first.text)
    while time.time() - charged[0] < (35 if settled else 25) and len(charged) == 1:
        time.sleep(1)
        again = curl(edge.url + "/pay/", *flags)
    print(
        again.text,
        f"\ncharges: {len(charged)}, {charged[-1] - charged[0]:.0f} s apart; doubts on the list: {len(edge.doubts())}",
    )
    return len(charged) > 1


main(shows)
