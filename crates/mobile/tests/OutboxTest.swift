import Foundation

func testOutbox() async throws {
    try await test("an outbox whose task is cancelled pays once, and in order") { client, name in
        let outbox = Outbox(folder: FileManager.default.temporaryDirectory.appendingPathComponent(name).path, account: "ann")
        for body in ["1", "2"] {
            _ = try await outbox.enqueue(request: Request(url: "\(url)/held/\(name)", method: "POST", body: Data(body.utf8)))
        }
        let first = Task { for try await _ in outbox.send(client: client) {} }
        try await untilCounted(client, name)
        first.cancel()
        guard case .failure(OutboxError.Cancelled) = await first.result else { return false }
        _ = try await client.send(request: Request(url: "\(url)/release/\(name)"))
        var receipts: [String] = []
        for try await report in outbox.send(client: client) {
            if case .answered(_, let body) = report.fate { receipts.append(String(decoding: body, as: UTF8.self)) }
        }
        let (runs, left) = (try await count(client, name), try await outbox.pending())
        return receipts == ["paid 1", "paid 2"] && runs == 2 && left.isEmpty
    }
}
