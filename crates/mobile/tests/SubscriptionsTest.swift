import Foundation

private actor Login {
    var asked: [Bool] = []

    func headers(_ wasUnauthorized: Bool) throws -> [Header] {
        asked.append(wasUnauthorized)
        if asked.count == 1 { throw URLError(.notConnectedToInternet) }
        return [Header(name: "authorization", value: asked.contains(true) ? "fresh" : "stale")]
    }
}

func testSubscriptions() async throws {
    try await test("a subscription's events come once, through cuts and a new token") { client, name in
        let login = Login()
        var given: [Event] = []
        let offers = client.subscribe(request: Request(url: "\(url)/offers/\(name)")) { try await login.headers($0) }
        for try await offer in offers { given.append(offer) }
        let asked = await login.asked
        return given == (1...9).map { Event(id: "\($0)", event: "offer", data: "café\n\($0)") }
            && asked.starts(with: [false, false, true, false])
    }
    try await test("a token that never comes is given up, and asked for again") { client, name in
        let asked = Locked(0)
        let ticks = client.subscribe(request: Request(url: "\(url)/events/\(name)"), freshHeaders: { _ in
            if asked.with({ $0 += 1; return $0 }) == 1 { try await Task.sleep(nanoseconds: 3_600_000_000_000) }
            return []
        })
        return try await ticks.first { _ in true }?.data == "tick"
    }
    try await test("a subscription's stream closes when its loop ends") { client, name in
        for try await _ in client.subscribe(request: Request(url: "\(url)/events/\(name)")) { break }
        try await untilCounted(client, name)
        return true
    }
    try await test("cancelling a task ends its subscription's wait") { client, name in
        let task = Task { for try await _ in client.subscribe(request: Request(url: "\(url)/hang/\(name)")) {} }
        try await Task.sleep(nanoseconds: 200_000_000)
        task.cancel()
        guard case .failure(RequestError.Cancelled) = await task.result else { return false }
        return true
    }
}
