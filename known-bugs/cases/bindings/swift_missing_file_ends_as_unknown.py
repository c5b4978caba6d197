#!/usr/bin/env python3
"""A write whose stated-length body cannot even be opened has not run, and 0.4.0 said so. Control: the file is there."""

from rig import CONTROL, Backend, Edge, SwiftApp, main, need

APP = r"""
func app() async throws {
    if isControl { try Data("12.50".utf8).write(to: URL(fileURLWithPath: "order")) }
    var payment = request("/pay", "POST", ["Content-Length": "5", "Idempotency-Key": UUID().uuidString])
    payment.httpBodyStream = InputStream(fileAtPath: "order")
    say("ending", await session(configuration()).ending(payment))
}
"""


def shows():
    backend = Backend()
    status, said = SwiftApp(APP).run(Edge(backend))
    need(status == 0 and len(backend.seen) == int(CONTROL), "the app did not run as planned")
    return "OutcomeUnknown" in said["ending"]


main(shows)
