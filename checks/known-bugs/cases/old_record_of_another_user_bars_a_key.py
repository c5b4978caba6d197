#!/usr/bin/env python3
"""One user has paid at 0.2.0. After the migration, another gets 403 for the same key on a per-user host.

--control starts from a ledger of 0.3.0.
"""

from rig import CONTROL, Edge, ledger, main, stored_by, till


def shows():
    _, other = stored_by("0.3.0" if CONTROL else "0.2.0")
    ledger("migrate", "--per-user", "users.test=sub")
    edge = Edge(
        till(),
        '[[route]]\nhost = "users.test"\nuser = { jwks = "keys.json", any_audience = true }\nrefused_statuses = []',
    )
    print((answer := edge.pay("order-number-of-third_party", login=other, host="users.test")).text)
    return answer.status != 201


main(shows)
