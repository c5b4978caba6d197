#!/usr/bin/env python3
"""A phone changes its network eight times with no contact in between. One connection ID then leaves from two addresses.

--control changes it once.
"""

import asyncio

from common import *


async def scene():
    lark, senders, is_out_of_reach = bindings(), {}, False

    def loses(data, client, is_up):
        if is_up and data[0] < 0x80:
            senders.setdefault(data[1:9], set()).add(client)
        return is_out_of_reach

    relay = UdpRelay(Edge(Backend(lambda request: reply() if request.target == "/" else time.sleep(60))), loses)
    client = lark.Client(lark.Config(edges=[f"127.0.0.1:{relay.port}"], root_pem=CA.read_text(), tcp_fallback=False))
    await client.send(lark.Request(url=relay.url))
    call = client.start(lark.Request(url=relay.url + "/slow", method="POST", body=b"x"))
    await asyncio.sleep(1)
    is_out_of_reach = True
    for _ in range(1 if CONTROL else 8):
        client.network_changed()
        await asyncio.sleep(0.3)
    call.cancel()
    need(len(set.union(*senders.values())) > 1, "the phone did not move")
    print("addresses for each ID:", (counts := [len(it) for it in senders.values()]))
    return max(counts) > 1


def shows():
    return asyncio.run(scene())


main(shows)
