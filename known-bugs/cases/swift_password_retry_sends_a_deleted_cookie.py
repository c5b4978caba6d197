#!/usr/bin/env python3
"""CHANGELOG.md: "Swift's retry with a password sends the cookies that its 401 has set."

A 401 deletes the dead session's cookie, and asks for a password. The retry still has that cookie, though the storage has
dropped it. Control: the 401 replaces the cookie.
"""

from types import SimpleNamespace

from rig import CONTROL, Backend, Edge, main, need, reply
from rig.swift import SwiftApp

APP = r"""
final class Password: NSObject, URLSessionTaskDelegate, @unchecked Sendable {
    func urlSession(
        _: URLSession, task: URLSessionTask, didReceive challenge: URLAuthenticationChallenge,
        completionHandler: @escaping @Sendable (URLSession.AuthChallengeDisposition, URLCredential?) -> Void
    ) {
        completionHandler(.useCredential, URLCredential(user: "rider", password: "secret", persistence: .none))
    }
}

func app() async throws {
    let keeper = session(configuration(), delegate: Password())
    _ = await keeper.ending(request("/login"))
    say("retry", await keeper.ending(request("/locked")))
    say("afterwards", await keeper.ending(request("/open")))
}
"""


def answer(request: SimpleNamespace) -> bytes:
    if request.target == "/login":
        return reply(200, b"", "set-cookie: session=dead; Path=/")
    if request.target == "/locked" and "authorization" not in request.headers:
        cookie = "session=new" if CONTROL else "session=; Expires=Thu, 01 Jan 1970 00:00:01 GMT"
        return reply(401, b"", 'www-authenticate: Basic realm="rides"', f"set-cookie: {cookie}; Path=/")
    return reply(200, request.headers.get("cookie", "none").encode())


def shows() -> bool:
    status, said = SwiftApp(APP).run(Edge(Backend(answer)))
    need(status == 0 and said["retry"].startswith("200"), "the request failed")
    need("dead" not in said["afterwards"], "the storage kept the cookie")
    return "dead" in said["retry"]


main(shows)
