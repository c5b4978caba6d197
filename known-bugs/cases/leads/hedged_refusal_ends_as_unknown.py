#!/usr/bin/env python3
"""A payment's 401 is late, so the client asks a second edge, and gets 401 there too. It ends as unknown.

The client does not wait for the first attempt, whose answer would show that neither ran.

--control delays nothing.
"""

from common import *


def shows():
    refusals = []

    def relay(index):
        def refuse(_):
            refusals.append((index, time.monotonic()))
            return reply(401)

        def loses(_data, _client, _is_up):
            return not CONTROL and refusals and refusals[0][0] == index and time.monotonic() < refusals[0][1] + 4

        return UdpRelay(Edge(Backend(refuse), "[[route]]\nrefused_statuses = [401]"), loses)

    flags = [f"--edge=127.0.0.1:{relay(index).port}" for index in range(2)]
    flags += ["--ca", CA, "--server-name", "localhost", "--handle", FOLDER / "handle"]
    result = command(LARKWIRE, "request", "https://localhost/pay", "-d", "{}", *flags)
    print(f"{len(refusals)} refusals: {result.text}")
    need(len(refusals) == (1 if CONTROL else 2), "the payment did not go to each edge once")
    return result.code == 4


main(shows)
