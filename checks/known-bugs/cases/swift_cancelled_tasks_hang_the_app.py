#!/usr/bin/env python3
"""An app goes on after it has cancelled many `data(for:)` as they complete. The control cancels none."""

from rig import Edge, fast_backend, main
from rig.swift import SwiftApp

APP = """
func app() async throws {
    let session = session(configuration())
    for _ in 0..<100 {
        let tasks = (0..<60).map { _ in Task { await session.ending(request("/bytes/1")) } }
        for task in tasks where !isControl {
            await pause(0.0003)
            task.cancel()
        }
        for task in tasks { _ = await task.value }
    }
}
"""


def shows():
    status, _ = SwiftApp(APP).run(Edge(fast_backend()), seconds=60)
    return status != 0


main(shows)
