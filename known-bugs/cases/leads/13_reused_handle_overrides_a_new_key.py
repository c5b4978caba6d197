#!/usr/bin/env python3
"""`larkwire request --handle FILE` is used for a second payment of the same sum, which has a new `idempotency-key` of its own.

The file's old key silently replaces it. The command prints the first receipt and exits with 0, and the second payment never runs.
--control removes the file between the two.
"""

from common import *


def shows():
    backend, charges = till()
    edge, handle = Edge(backend), FOLDER / "payment.handle"
    for month in ["january", "february"]:
        value = f"rent-{month}-{key()}"
        paid = command(
            LARKWIRE,
            "request",
            edge.url + "/pay",
            "--ca",
            CA,
            "-H",
            f"idempotency-key: {value}",
            "-d",
            "cents=1250",
            "--handle",
            handle,
        )
        print(f"{month}: exit {paid.code}, output {paid.out}, errors {paid.error!r}; charged: {value in charges}")
        need(charges, "the first payment did not run")
        if CONTROL:
            handle.unlink()
    return paid.code == 0 and value not in charges


main(shows)
