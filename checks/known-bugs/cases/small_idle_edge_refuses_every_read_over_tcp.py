#!/usr/bin/env python3
"""Seed 12022. Right: an edge with no work, and over half of its budget free, serves a read of 10 bytes.

The budget is 1,400 KiB, the backend speaks HTTP/2, and one idle client is connected. A refusal of the settings is sound
too. --control has 4 MiB.
"""

import socket
import ssl

from kits.recorded import edge_or_refusal, metric
from rig import CONTROL, curl, fast_backend, main


def shows():
    budget = "4MiB" if CONTROL else "1400KiB"
    if not (edge := edge_or_refusal(fast_backend().replace("http", "h2c"), top=f'memory_budget = "{budget}"')):
        return False
    tls = ssl.create_default_context(cafile="ca.pem")
    with tls.wrap_socket(socket.create_connection(("127.0.0.1", edge.port)), server_hostname="localhost"):
        reads = [curl(edge.url + "/bytes/10") for _ in range(5)]
        print(reads[-1].text, "\nreserved:", metric(edge, "larkwire_memory_reserved_bytes"))
    return all(read.status == 503 for read in reads)


main(shows)
