#!/usr/bin/env python3
"""A stored zstd response of several frames is replayed as its first frame only, as a whole 201 with a matching length."""

from common import *

RECEIPT = b"receipt: 7\namount: 1" + b"000\ncurrency: EUR\n"


def frame(data):
    """One Zstandard frame of under 256 bytes, holding one block that is stored as it is."""
    return b"\x28\xb5\x2f\xfd\x20" + bytes([len(data)]) + (len(data) << 3 | 1).to_bytes(3, "little") + data


def case():
    coded = frame(RECEIPT) if CONTROL else frame(RECEIPT[:20]) + frame(RECEIPT[20:])
    if shutil.which("zstd"):
        need(
            subprocess.run(["zstd", "-dc"], check=False, input=coded, capture_output=True).stdout == RECEIPT,
            "zstd reads it otherwise",
        )
    backend = Backend(lambda request: (201, {"content-encoding": "zstd"}, coded))
    edge, payment = Edge(backend.url), key()
    first = edge.pay(payment, {"accept-encoding": "zstd"})
    need(first.status == 201 and first.body == coded, f"the first attempt got {first.text}")
    retry = edge.pay(payment, {"accept-encoding": "gzip"})
    need(retry.verdict in ("replayed", "completed"), f"the retry got {retry.text}")
    print("the backend's receipt:", RECEIPT)
    print("the retry:", retry.status, retry.verdict, retry.body, "content-length", retry.headers["content-length"])
    return retry.verdict == "replayed" and not retry.headers["content-encoding"] and retry.body != RECEIPT


main(case)
