#!/usr/bin/env python3
"""TCP clients take a worker past 90%. It closes every HTTP/3 connection, the smallest that it has, and no TCP one,
and then spins.

Each TCP client has one slow POST with 50 fields under way. The control has half as many clients.
"""

import uuid

from rig import *


def test():
    edge = Edge(backend(), 'memory_budget = "64MiB"')
    phones = [Http3(edge.port) for _ in range(10)]
    pay = lambda phone: phone.send("POST", "/pay/wait/8", [("idempotency-key", uuid.uuid4())], b"10 EUR")
    peers = []
    for _ in range(115 if CONTROL else 235):
        peers.append(tls(edge.port))
    streams = [pay(phone) for phone in phones]
    for phone in phones:
        phone.wait(seconds=0.05)
    fields = b"".join(b"x-tag-%d: 1\r\n" % number for number in range(50))
    for peer in peers:
        peer.sendall(b"POST /wait/20 HTTP/1.1\r\nhost: localhost\r\ncontent-length: 0\r\n" + fields + b"\r\n")
    time.sleep(1)
    phones[0].fetch("GET", "/ride", seconds=1)
    cpu = edge.cpu()
    time.sleep(4)
    metrics = edge.metrics()
    print(
        f"{(metrics['larkwire_memory_lent_bytes'] + metrics['larkwire_memory_reserved_bytes']) / (64 * MIB):.0%} of the budget is charged,"
        f" and the edge has grown by {(edge.rss() - edge.base) // MIB} MiB; with nothing to do, it used {edge.cpu() - cpu:.1f} s of CPU in 4 s"
    )
    results = [phone.result(stream) for phone, stream in zip(phones, streams)]
    print("the phones' payments:", {it: results.count(it) for it in results})
    poll = select.poll()
    for peer in peers:
        poll.register(peer, select.POLLRDHUP)
    print(f"TCP connections closed: {len(poll.poll(0))} of {len(peers)}")
    return any(status != 200 for status, _ in results)


main(test)
