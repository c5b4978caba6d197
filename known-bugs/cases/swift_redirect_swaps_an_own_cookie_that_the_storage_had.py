#!/usr/bin/env python3
"""F1527. What is left of F1445: an app's own `Cookie` follows a redirect within its host.

The app puts Bob's cookie on a POST, and the storage has that one too. While the POST is open, Alice logs in.
The 307 then sends Bob's write with Alice's cookie. The stock session keeps Bob's here, but not if the logins reach its storage.
Control: the storage did not have Bob's cookie.
"""

import time
from types import SimpleNamespace

from rig import Backend, Edge, main, need, reply
from rig.swift import SwiftApp

APP = r"""
func app() async throws {
    for isLarkwire in [false, true] {
        let own = session(configuration(larkwire: isLarkwire))
        if !isControl { _ = await own.ending(request("/login/bob")) }
        async let write = own.ending(request("/slow", "POST", ["Cookie": "session=bob"], body: "bob's address"))
        await pause(0.5)
        _ = await own.ending(request("/login/alice"))
        say(isLarkwire ? "larkwire" : "stock", await write)
    }
}
"""


def answer(request: SimpleNamespace) -> bytes:
    if request.target.startswith("/login/"):
        return reply(200, b"", f"set-cookie: session={request.target[7:]}; Path=/")
    if request.target == "/slow":
        time.sleep(2)
        return reply(307, b"", "location: /address")
    return reply(200, f"{request.method} {request.headers.get('cookie')}".encode())


def shows() -> bool:
    status, said = SwiftApp(APP).run(Edge(Backend(answer)))
    need(status == 0 and said["stock"] == "200 POST session=bob", "the stock session failed")
    return said["larkwire"] != said["stock"]


main(shows)
