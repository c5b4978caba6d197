#!/usr/bin/env python3
"""Beside a route for each of many hosts, a request on the route for all other hosts costs CPU by the square of their
number. Ten times the hosts cost some 40 times as much, and 100 such reads a second hold up the other hosts.

The control asks for one of the named hosts.
"""

import time
from pathlib import Path

import rig
from kits.fleet import Payers, Till, start_edges, summary


def cpu_ms(edge):
    return (
        sum(int((it / "schedstat").read_text().split()[0]) for it in Path(f"/proc/{edge.process.pid}/task").iterdir())
        / 1e6
    )


def shows():
    till, host, costs = Till(), "h7.test" if rig.CONTROL else "localhost", []
    for count in (500, 5000):
        routes = "[[route]]\n" + "".join(f'[[route]]\nhost = "h{it}.test"\n' for it in range(count))
        (edge,) = start_edges(1, till.url, "ledger.db", routes)
        phones = Payers([edge])
        time.sleep(1)
        before = cpu_ms(edge)
        reads = [phones.call(phones.pay(edge, path="/x", host=host, read="")).result() for _ in range(200)]
        costs.append((cpu_ms(edge) - before) / 200)
        rig.need(all(it.status == 200 for it in reads), "the reads are answered")
        others = phones.call(phones.steadily(100, 5, path="/x", host=host, read=""))
        payments = phones.call(phones.steadily(10, 5, host="h1.test")).result()
        others.result()
        print(f"{count} hosts: {costs[-1]:.2f} ms of CPU a read. Beside 100 a second, payments: {summary(payments)}")
    return costs[1] > 15 * costs[0]


rig.main(shows)
