#!/usr/bin/env python3
"""A redirect's request has the storage's cookies of that moment, as in 0.4.0, and none that the storage has dropped.

A task is made, another response replaces the session's cookie, and the task is then resumed and redirected.
Control: the task is made after the replacement.
"""

from rig import Backend, Edge, main, need, reply
from rig.swift import SwiftApp

APP = r"""
func app() async throws {
    let gatherer = Gatherer(), settings = configuration()
    let (logins, queued) = (session(settings), session(settings, delegate: gatherer))
    _ = await logins.ending(request(isControl ? "/login/bob" : "/login/alice"))
    let task = queued.dataTask(with: request("/go"))
    await pause(0.2)
    _ = await logins.ending(request("/login/bob"))
    task.resume()
    say("ending", await gatherer.ending(within: 20))
}
"""


def answer(request):
    if request.target.startswith("/login/"):
        return reply(200, b"", f"set-cookie: session={request.target[7:]}; Path=/")
    if request.target == "/go":
        return reply(302, b"", "location: /account")
    return reply(200, request.headers.get("cookie", "none").encode())


def shows():
    status, said = SwiftApp(APP).run(Edge(Backend(answer)))
    need(status == 0 and said["ending"].startswith("200"), "the request failed")
    return "alice" in said["ending"]


main(shows)
