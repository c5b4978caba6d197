#!/usr/bin/env python3
"""At 5% loss, each phone's first 10 requests have 45 more header names (say, experiment flags). The other 590 are ordinary,
with 1.5 KB of headers. --control: only the first 2 are wide.  --always: all are."""

import base64
import json
import re
import uuid

from rig import *


def test():
    R, LW, lines = random.Random(1), os.environ["LARKWIRE"], []
    word, wide = (
        lambda n: base64.urlsafe_b64encode(R.randbytes(n)).decode(),
        2 if CONTROL else 600 if "--always" in sys.argv else 10,
    )
    for phone in range(3):
        tags = [[f"x-tag-{i}", word(9)] for i in range(25)] + [["authorization", "Bearer " + word(510)]]
        flags = [[f"x-flag-{i}", word(3)] for i in range(45)]
        for i in range(600):
            ids = [
                ["traceparent", f"00-{R.randbytes(16).hex()}-{R.randbytes(8).hex()}-01"],
                ["x-request-id", str(uuid.UUID(bytes=R.randbytes(16)))],
                ["x-sent-at", str(1800000000000 + i * 25)],
                ["x-position", f"{37.7 + R.random() / 100:.6f},{-122.4 + R.random() / 100:.6f}"],
            ]
            lines.append(
                {
                    "phone": phone,
                    "at_ms": i // 10 * 200 + i % 10,
                    "method": "GET",
                    "headers": tags + ids + flags * (i < wide),
                    "class": "tile",
                    "path": f"/tiles/15/{5240 + R.randrange(20)}/{12660 + R.randrange(20)}.pbf",
                    "request_bytes": 0,
                    "response_bytes": 300,
                }
            )
    (TMP / "w").write_text("".join(json.dumps(line) + "\n" for line in sorted(lines, key=lambda line: line["at_ms"])))
    number = port()
    start(
        LW,
        "backend",
        "--listen",
        f"127.0.0.1:{number}",
        "--workload",
        TMP / "w",
        "--threads",
        "1",
        stdout=subprocess.DEVNULL,
    )
    await_port(number)
    edge = Edge(f"http://127.0.0.1:{number}")
    report = subprocess.check_output(
        [
            LW,
            "fleet",
            "--edge",
            f"127.0.0.1:{edge.port}",
            "--ca",
            CA,
            "--server-name",
            "localhost",
            "--workload",
            TMP / "w",
            "--rtt-ms",
            "100",
            "--loss-percent",
            "5",
            "--warm-up-seconds",
            "2",
        ],
        text=True,
        stderr=subprocess.DEVNULL,
    )
    found = re.search(r"The median request.*\(([\d.]+)%\)", report)
    print(found[0])
    return float(found[1]) >= 10


main(test)
