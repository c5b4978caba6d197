#!/usr/bin/env python3
"""Over the TCP fallback, an upload from memory is cut off at the head's time limit although it never stalls.

The uplink carries 800 kbit/s. --control sends the same upload at the same rate over HTTP/3.
--default-limits sends 9 MB with no --timeout, in place of 800 kB with --timeout 3.
"""

import subprocess
import sys
import time

import rig


def case():
    size, flags = (9_000_000, []) if "--default-limits" in sys.argv else (800_000, ["--timeout", 3])
    backend = rig.Backend(lambda request: b"stored %d" % len(request.body))
    edge = rig.Edge(backend)
    if rig.CONTROL:
        address = f"127.0.0.1:{rig.port()}"
        rig.start(
            rig.LARKWIRE,
            "link",
            "--listen",
            address,
            "--to",
            edge.address,
            "--up-kbit",
            800,
            "--rtt-ms",
            20,
            stdout=subprocess.DEVNULL,
        )
        time.sleep(0.5)
    else:
        address = rig.Path(edge, udp=False, up=100_000).address
    (file := rig.TMP / "video").write_bytes(b"v" * size)
    result = rig.request(f"https://{address}/upload", "-d", f"@{file}", *flags, timeout=200)
    print(result.text)
    assert result.code in (0, 4)
    return result.body != b"stored %d" % size


rig.main(case)
