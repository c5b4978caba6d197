#!/usr/bin/env python3
"""A retry with a payment's key and `larkwire-secret` gets its receipt, also under a new token.

The caller sets both headers itself, as docs/protocol.md describes them, and sends them with `larkwire request`.
The control sends the same with curl. Refusing the first request unsent would also pass.
"""

import subprocess
import uuid

from rig import CONTROL, FOLDER, Backend, Edge, main, need, reply, request


def shows():
    backend = Backend(lambda _: reply(201, b"receipt"))
    url, key, secret = Edge(backend).url + "/payments", uuid.uuid4(), uuid.uuid4().hex

    def pay(token):
        flags = ["-d", "12.50", "-H", f"idempotency-key: {key}", "-H", f"larkwire-secret: {secret}"]
        flags += ["-H", f"authorization: Bearer {token}"]
        curl = ["curl", "-sS", "--cacert", FOLDER / "ca.pem", url, *flags]
        done = subprocess.run(curl, capture_output=True, check=True) if CONTROL else request(url, *flags)
        print(f"with the {token} token: exit {done.returncode}, {done.stdout + done.stderr}")
        return done

    if (first := pay("first")).returncode and b"larkwire-secret" in first.stderr and not backend.seen:
        return False
    need(first.stdout == b"receipt", "the payment must run")
    return pay("second").stdout != b"receipt"


main(shows)
