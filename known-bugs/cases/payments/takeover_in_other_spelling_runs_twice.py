#!/usr/bin/env python3
"""With `backend_deduplicates`, a retry that spells the key in quotes takes over the doubt, and runs the payment again.

The edge takes K and "K" for one key, but forwards the retry's spelling. The backend deduplicates by the header's text, charges,
and dies before its first answer. The control spells the key alike both times.
"""

from common import *


def shows():
    charged = []

    def answer(request):
        if (value := request.headers["idempotency-key"]) not in charged:
            charged.append(value)
            if len(charged) == 1:
                return None
        return reply(201, b"charge %d" % (charged.index(value) + 1))

    edge, value = Edge(Backend(answer), "[[route]]\nbackend_deduplicates = true"), key()
    for spelling in [value, value if CONTROL else f'"{value}"']:
        print(
            spelling,
            curl(
                edge.url + "/pay", "-H", f"idempotency-key: {spelling}", "-H", "authorization: Bearer ann", "-d", "{}"
            ).text,
        )
    need(charged, "nothing ran")
    print(f"charged {len(charged)} time(s)")
    return len(charged) > 1


main(shows)
