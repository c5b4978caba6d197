#!/usr/bin/env python3
"""Right: a backend that fails every request is ejected, while its peers fail none.

One of three backends in a sticky pool begins to answer every request with 500, but passes its probes. Each backend has
two active clients, so its errors are put down to them, and they get nothing else. --control gives each backend eight.
"""

import time

from kits.gateway import Gateway
from rig import CONTROL, Backend, main, need, reply

broken = set()


def shows():
    backends = [Backend(lambda _, it=it: reply(500 if it in broken else 200, it)).url for it in (b"a", b"b", b"c")]
    pool = f'[pool.main]\nbackends = {backends}\nsticky = true\nsticky_by = "x-device-id"\n[[route]]'
    client = Gateway(pool).started().connect()

    def ask(device):
        time.sleep(0.005)
        client.request("GET", "/", headers={"x-device-id": f"phone-{device}"})
        response = client.getresponse()
        return response.status, response.read()

    homes = [ask(device)[1] for device in range(90)]
    each = 8 if CONTROL else 2
    active = [device for device, home in enumerate(homes) if homes[:device].count(home) < each]
    need(len(active) == 3 * each, "clients for each backend")
    broken.add(b"a")
    end, failures = time.monotonic() + 20, 0
    while (failed := sum(ask(device)[0] != 200 for device in active)) and time.monotonic() < end:
        failures += failed
    print(f"after {failures} errors, the backend is {'still in' if failed else 'out'}")
    return failed


main(shows)
