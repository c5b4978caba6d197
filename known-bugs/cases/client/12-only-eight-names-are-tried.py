#!/usr/bin/env python3
"""A client looks up only eight of its edges' names. If those edges are down, it never tries the healthy ones.

Of 16 edges 14 are down, and 40 clients start. --control lists the same edges by IP address.
"""

from concurrent.futures import ThreadPoolExecutor

import rig


def case():
    backend, host = rig.Backend(), "127.0.0.1" if rig.CONTROL else "localhost"
    ports = [rig.Edge(backend).port for _ in range(2)] + [rig.dead_port() for _ in range(14)]
    edges = ",".join(f"{host}:{port}" for port in ports)
    with ThreadPoolExecutor(40) as pool:
        results = list(pool.map(lambda _: rig.request("https://api.test/ride", "--edge", edges), range(40)))
    failed = [result for result in results if result.code]
    print(f"{len(failed)} of {len(results)} requests failed", *[result.text for result in failed[:1]], sep="\n")
    print(f"the slowest success took {max(result.seconds for result in results if not result.code):.1f} s")
    return bool(failed)


rig.main(case)
