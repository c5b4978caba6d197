#!/usr/bin/env python3
"""F1446. A redirect's request has no cookie that the storage has dropped (the rest of F1154).

A task is made, the user logs out, and the task is redirected.
Control: the logout comes before the task is made.
"""

from types import SimpleNamespace

from rig import Backend, Edge, main, need, reply
from rig.swift import SwiftApp

APP = r"""
func app() async throws {
    for way in ["stock", "larkwire"] {
        let gatherer = Gatherer(), settings = configuration(larkwire: way == "larkwire")
        let storage = settings.httpCookieStorage!, queued = session(settings, delegate: gatherer)
        let alice = HTTPCookie(properties: [.name: "session", .value: "alice", .domain: "127.0.0.1", .path: "/"])!
        storage.setCookie(alice)
        if isControl { storage.deleteCookie(alice) }
        let task = queued.dataTask(with: request("/go"))
        await pause(0.2)
        storage.deleteCookie(alice)
        task.resume()
        say(way, await gatherer.ending(within: 20))
    }
}
"""


def answer(request: SimpleNamespace) -> bytes:
    print(request.target, request.headers.get("cookie"))
    if request.target == "/go":
        return reply(302, b"", "location: /account")
    return reply(200, request.headers.get("cookie", "none").encode())


def shows() -> bool:
    status, said = SwiftApp(APP).run(Edge(Backend(answer)))
    need(status == 0 and said["larkwire"].startswith("200"), "the request failed")
    return "alice" in said["larkwire"]


main(shows)
