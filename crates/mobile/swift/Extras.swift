// Swift conveniences over the generated bindings. Add this file to the target that holds them.
//
// UniFFI does not pass a task's cancellation on to Rust. These do.
import Foundation
#if canImport(CFNetwork)
import CFNetwork
#endif

extension Call {
    /// The whole response. Cancelling the task cancels the request.
    public func response() async throws -> Response {
        let head = try await withTaskCancellationHandler { try await self.head() } onCancel: { self.cancel() }
        var body = Data()
        for try await chunk in self.body() { body += chunk }
        return Response(head: head, body: body, metrics: metrics()!)
    }

    /// Writes each of `pieces` to a call from `open`, and finishes it. If they fail or the task is cancelled, so is the request.
    public func writeAll<Pieces: AsyncSequence>(_ pieces: Pieces) async throws where Pieces.Element == Data {
        try await withTaskCancellationHandler {
            do {
                for try await piece in pieces { try await write(bytes: piece) }
                // A cancelled sequence may end as if it were whole.
                try Task.checkCancellation()
                finish()
            } catch {
                cancel()
                throw error
            }
        } onCancel: { self.cancel() }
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

/// Tells the library where the system has a proxy.
final class SystemProxy: ProxyLookup {
    private static let installation: Void = setProxyLookup(lookup: SystemProxy())

    static func installed(_ bypass: Bool) -> Bool {
        _ = installation
        return bypass
    }

    func hasProxy(origin: String) -> Bool {
        #if canImport(CFNetwork)
        guard let url = URL(string: origin), let settings = CFNetworkCopySystemProxySettings()?.takeRetainedValue()
        else { return false }
        let proxies = CFNetworkCopyProxiesForURL(url as CFURL, settings).takeRetainedValue() as? [[String: Any]]
        guard let kind = proxies?.first?[kCFProxyTypeKey as String] as? String else { return false }
        return kind != kCFProxyTypeNone as String
        #else
        return false
        #endif
    }
}
