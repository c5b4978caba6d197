// Swift conveniences over the generated bindings. Add this file to the target that holds them.
//
// UniFFI does not pass a task's cancellation on to Rust. These do.
import Foundation

extension Call {
    /// The whole response. Cancelling the task cancels the request.
    public func response() async throws -> Response {
        let head = try await withTaskCancellationHandler { try await self.head() } onCancel: { self.cancel() }
        var body = Data()
        for try await chunk in self.body() { body += chunk }
        return Response(head: head, body: body)
    }

    /// The response's body, as it comes. Cancelling the task cancels the request.
    public func body() -> BodyChunks {
        BodyChunks(call: self)
    }
}

/// The chunks of a response's body. One that is cut short throws.
public struct BodyChunks: AsyncSequence, AsyncIteratorProtocol {
    public typealias Element = Data

    let call: Call
    var offset: Int64 = 0

    public func makeAsyncIterator() -> Self { self }

    public mutating func next() async throws -> Data? {
        let (call, offset) = (call, offset)
        let chunk = try await withTaskCancellationHandler { try await call.read(offset: offset) } onCancel: { call.cancel() }
        self.offset += Int64(chunk?.count ?? 0)
        return chunk
    }
}
