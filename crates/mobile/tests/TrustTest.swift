// Every way to one of Larkwire's hosts passes the app's pins and roots, and other hosts work as they do without it.
import Foundation
#if canImport(FoundationNetworking)
import FoundationNetworking
#endif

/// Only Larkwire can find api.test. The edge's own address, which the system finds, stands for another company's host.
private func besideOthers(_ client: Client, delegate: URLSessionDelegate? = nil) -> URLSession {
    let configuration = URLSessionConfiguration.ephemeral
    LarkwireProtocol.install(configuration, client: client, hosts: ["api.test"])
    return session(configuration, delegate: delegate)
}

func testTrust() async throws {
    try await test("another host's redirect to the API passes the app's pins and roots") { client, name in
        var settings = try client.withSystemRoots().config()
        settings.pins = ["sha256/\(String(repeating: "A", count: 43))="]
        let login = direct(get("/go/on?https:__API.test_open_pay_\(name)"))
        let refused = await besideOthers(try Client(config: settings)).ending(login)
        let endings = await [refused, "\(try count(client, name))", besideOthers(client).ending(login)]
        return same(endings, ["not processed: tls", "0", "200 paid "])
    }
    try await test("another host answers a session with roots as it does the stock one") { client, name in
        let closed = URLRequest(url: URL(string: "https://127.0.0.1:1/")!)
        var endings: [[String]] = []
        for own in [session(.ephemeral), besideOthers(client)] {
            var each = ["\(try await own.data(for: direct(get("/bytes/3000000"))).0.count)"]
            for request in [post("/open/pay/\(name)"), get("/zipped/text"), get("/busy/\(name)"), get("/go/on?_bytes_0")] {
                each.append(await own.ending(direct(request)))
            }
            if case .failure(let error as URLError) = await Task(operation: { try await own.data(for: closed) }).result { each.append("\(error.code)") }
            endings.append(each)
        }
        let asked = await besideOthers(client, delegate: Gatherer()).ending(direct(get("/locked/\(name)")))
        let unasked = await besideOthers(client).ending(direct(get("/locked/\(name)")))
        return same(endings[1], endings[0]) && same([endings[0][1], asked, unasked], ["200 paid 12.50", "200 ", "401 "])
    }
    try await test("another host's body reaches a delegate as it comes, and a cancel ends it") { client, name in
        let delegate = Gatherer()
        let task = besideOthers(client, delegate: delegate).dataTask(with: URL(string: "https://\(environment["NO_LEDGER"]!)/events/\(name)")!)
        task.resume()
        while delegate.body.with({ $0.isEmpty }) { try await Task.sleep(nanoseconds: 20_000_000) }
        task.cancel()
        try await untilCounted(client, name)
        return await same(delegate.ending(), "cancelled")
    }
    try await test("the system, which knows no rootPem, sends nothing to the API for a client that has one") { client, _ in
        try client.setMode(mode: .off)
        let frugal = session(client) { $0.allowsCellularAccess = false }
        return await same([carrier(of: session(client)), carrier(of: frugal)], ["larkwire", "not processed: invalidRequest"])
    }
}
