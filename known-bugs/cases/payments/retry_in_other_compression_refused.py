#!/usr/bin/env python3
"""A true retry gets 422 `mismatch` if its compression differs and is br or zstd, or is gzip of over 32 to 1.

The control uses gzip on a body that shrinks less.
"""

import gzip
import json

from common import *


def shows():
    edge, showed = Edge(Backend(lambda _: reply(201))), False
    small, large = b'{"cents":1250}', json.dumps([{"sku": "token", "cents": 100}] * 500).encode()
    # RFC 7932 section 9.2 and RFC 8878 section 3.1.1: each holds the bytes in one uncompressed block.
    br = ((len(small) - 1) << 4 | 1 << 20).to_bytes(3, "little") + small + b"\3"
    zstd = b"\x28\xb5\x2f\xfd\x20" + bytes([len(small)]) + (len(small) << 3 | 1).to_bytes(3, "little") + small
    twice = lambda body: [("gzip", gzip.compress(body, mtime=second)) for second in (1, 2)]
    cases = {
        "br, then none": [("br", br), ("identity", small)],
        "zstd, then none": [("zstd", zstd), ("identity", small)],
    }
    cases["gzip of a list of equal rows, built again a second later"] = twice(large)
    for name, attempts in ({"gzip, built again a second later": twice(small)} if CONTROL else cases).items():
        who = [
            "-H",
            f"idempotency-key: {key()}",
            "-H",
            "authorization: Bearer ann",
            "-H",
            "content-type: application/json",
        ]
        answers = []
        for coding, body in attempts:
            (FOLDER / "body").write_bytes(body)
            answers.append(
                curl(edge.url + "/pay", *who, "-H", f"content-encoding: {coding}", "--data-binary", f"@{FOLDER}/body")
            )
        need(answers[0].status == 201, answers[0].text)
        print(f"{name}: {answers[1].text}")
        showed |= answers[1].verdict != "replayed"
    return showed


main(shows)
