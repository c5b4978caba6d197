#!/usr/bin/env python3
"""While UDP is blocked, a request over a slow link takes about as long as curl's.

The uplink carries 32 kbit/s, and UDP is dropped behind it. In the control UDP is dropped before it.
"""

import subprocess
import time

from rig import CONTROL, FOLDER, Backend, Edge, main, need, request


def run(line):
    subprocess.run(line, shell=True, check=True, stdout=subprocess.DEVNULL)


def seconds(work):
    began = time.monotonic()
    work()
    return time.monotonic() - began


def shows():
    run("ip link set lo up mtu 1500")
    edge = Edge(Backend())
    port, hook = edge.port, "output" if CONTROL else "input"
    run(
        f"nft 'add table t; add chain t c {{ type filter hook {hook} priority 0; }}; add rule t c udp dport {port} drop'"
    )
    run(
        "tc qdisc add dev lo root handle 1: htb && tc class add dev lo parent 1: classid 1:1 htb rate 32kbit quantum 1500"
    )
    run(f"tc filter add dev lo parent 1: protocol ip u32 match ip dport {port} 0xffff flowid 1:1")
    curl = seconds(lambda: run(f"curl -sS --cacert {FOLDER}/ca.pem {edge.url}/ride"))
    time.sleep(2)
    own = seconds(lambda: need(request(edge.url + "/ride").body == b"ok", "the request must succeed"))
    print(f"curl took {curl:.1f} s, and larkwire request {own:.1f} s")
    need(curl < 2, "the machine is too busy")
    return own > curl + 1.5


main(shows)
