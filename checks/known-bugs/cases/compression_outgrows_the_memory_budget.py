#!/usr/bin/env python3
"""Memory stays within its budget. 300 phones on slow links download a text that the edge compresses for each of them.

--control asks for no compression.
"""

import random
import subprocess
import time

from kits.limits import Crowd, link, metrics, resident_mib
from rig import CONTROL, LARKWIRE, Backend, Edge, main, need, reply, start

BUDGET_MIB = 128


def shows():
    words = [random.randbytes(4).hex() for _ in range(5000)]
    text = reply(200, " ".join(random.choices(words, k=400_000)).encode(), "content-type: text/plain")
    edge = Edge(Backend(lambda _: text), "[[route]]\ncompress = true", top=f'memory_budget = "{BUDGET_MIB}MiB"')
    edge.kill()
    edge.config.write_text(edge.config.read_text().replace("workers = 1", "workers = 8"))
    edge.process = start(LARKWIRE, "edge", "--config", edge.config, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL)
    need(edge.process.stdout.readline(), "the edge did not start")
    coding = {"accept-encoding": "identity" if CONTROL else "zstd, br, gzip"}
    slow = link(edge, "--link clean --down-kbit 500")
    crowd = Crowd(edge, "/list", slow, phones=300, count=1, ramp=2, follow=True, headers=coding)
    time.sleep(10)
    need(crowd.count("head 200") >= 280, f"the downloads did not begin: {crowd.counts}")
    figures, resident = metrics(edge), resident_mib(edge.process)
    counted = (figures["memory_lent_bytes"] + figures["memory_reserved_bytes"]) / 2**20
    print(f"the budget is {BUDGET_MIB} MiB; the edge has {resident}, and counts {counted:.0f}")
    return resident > 1.5 * BUDGET_MIB


main(shows)
