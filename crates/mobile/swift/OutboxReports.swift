// The outbox's reports as an asynchronous sequence. Add this file to the target that holds the bindings.
import Foundation

extension Outbox {
    /// Sends the account's entries in order, with `headers` added, and ends once none is left. It throws an `OutboxError`
    /// if one has to stay. An entry is deleted only when the loop comes round for the next.
    public func send(client: Client, headers: [Header] = []) -> OutboxReports {
        OutboxReports(outbox: self, client: client, headers: headers)
    }
}

/// The reports of `Outbox.send`. Cancelling the task stops the sending.
public struct OutboxReports: AsyncSequence, AsyncIteratorProtocol {
    public typealias Element = OutboxReport

    let outbox: Outbox
    let client: Client
    let headers: [Header]
    var sender: OutboxSender?

    public func makeAsyncIterator() -> Self { self }

    public mutating func next() async throws -> OutboxReport? {
        if sender == nil { sender = try await outbox.sender(client: client, headers: headers) }
        let sender = sender!
        return try await withTaskCancellationHandler { try await sender.next() } onCancel: { sender.stop() }
    }
}
