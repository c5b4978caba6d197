// Swift conveniences over the generated bindings. Add this file to the target that holds them.
//
// UniFFI does not pass a task's cancellation on to Rust. These do.
import Foundation
#if canImport(CFNetwork)
import CFNetwork
#endif

extension Call {
    /// The whole response, of up to 64 MiB. Cancelling the task cancels the request.
    public func response() async throws -> Response {
        try await withTaskCancellationHandler { try await self.readAll() } onCancel: { self.cancel() }
    }

    /// Writes each of `pieces` to a call from `open` or `upload` and finishes it, unless the server answers and takes no
    /// more. Read the response next. If they fail or the task is cancelled, so is the request.
    public func writeAll<Pieces: AsyncSequence>(_ pieces: Pieces) async throws where Pieces.Element == Data {
        try await withTaskCancellationHandler {
            do {
                for try await piece in pieces {
                    guard try await offer(bytes: piece) else { return }
                }
                // A cancelled sequence may end as if it were whole.
                try Task.checkCancellation()
                finish()
            } catch {
                cancel()
                throw error
            }
        } onCancel: { self.cancel() }
    }

    /// The same for a stream, such as a file's, which it opens and closes.
    public func writeAll(_ stream: InputStream) async throws {
        try await writeAll(StreamPieces(stream))
    }

    /// `uploaded()`, each time that it has grown. Cancelling the task cancels the request.
    public func progress() -> UploadSteps {
        UploadSteps(call: self)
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

/// How many bytes of a request's body the server has acknowledged.
public struct UploadSteps: AsyncSequence, AsyncIteratorProtocol {
    public typealias Element = Int64

    let call: Call
    var seen: Int64 = 0

    public func makeAsyncIterator() -> Self { self }

    public mutating func next() async throws -> Int64? {
        let call = call
        let last = seen
        seen = try await withTaskCancellationHandler { try await call.watchUploaded(bytes: last + 1) } onCancel: { call.cancel() }
        return seen > last ? seen : nil
    }
}

/// Each record, as its request ends. Cancelling the task stops them.
extension Records: AsyncSequence {
    public typealias Element = RequestRecord

    public struct AsyncIterator: AsyncIteratorProtocol {
        let records: Records

        public mutating func next() async -> RequestRecord? {
            let records = records
            return await withTaskCancellationHandler { await records.nextRecord() } onCancel: { records.stop() }
        }
    }

    public func makeAsyncIterator() -> AsyncIterator { AsyncIterator(records: self) }
}

/// Tells the library where the system has a proxy.
final class SystemProxy: ProxyLookup {
    /// It runs before the first client is made.
    private static let installation: Void = {
        setProxyLookup(lookup: SystemProxy())
        wakeDirectly()
    }()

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
