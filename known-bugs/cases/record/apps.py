"""The Python binding, as an app uses it."""

import os
import sys
from pathlib import Path


def client(*edges):
    sys.path.insert(0, os.environ["BINDINGS"] + "/python")
    from larkwire import Client, Config

    return Client(Config(edges=list(edges), server_name="api.test", root_pem=Path("cert.pem").read_text()))


def payment(url, headers=(), **more):
    from larkwire import Header, Request

    headers = [Header(name=name, value=value) for name, value in [("authorization", "Bearer 5f1c"), *headers]]
    return Request(url=url, method="POST", headers=headers, timeout_ms=6000, add_key=True, **more)


async def end_of(response):
    try:
        return (await response).head.status
    except Exception as error:  # noqa: BLE001
        return f"{type(error).__name__} {error}"[:150]
