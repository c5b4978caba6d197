// Reads a request's body from an InputStream.
import Foundation

/// What an `InputStream` gives. It is read on a queue of its own, since a read may block until its writer writes or closes.
final class StreamPieces: AsyncSequence, AsyncIteratorProtocol, @unchecked Sendable {
    typealias Element = Data
    private typealias Waiter = CheckedContinuation<Data?, Error>

    private struct State {
        var isStopped = false
        /// The thread that is in a read.
        var reader: pthread_t?
        /// One for each job on the queue, in its order.
        var waiters: [Waiter] = []
    }

    private let stream: InputStream
    private let length: Int?
    private let queue = DispatchQueue(label: "larkwire.body")
    private let state = Locked(State())
    private var hasOpened = false
    private var end: Result<Data?, Error>?
    private var kept = Data()
    private var handed = 0
    private var buffer = [UInt8](repeating: 0, count: 64 * 1024)

    /// - Parameter length: The stream's stated length, if it is to be kept for `whole`.
    init(_ stream: InputStream, keeping length: Int? = nil) {
        self.stream = stream
        self.length = length
    }

    deinit { if hasOpened { stream.close() } }

    var isKept: Bool { length != nil }

    func makeAsyncIterator() -> StreamPieces { self }

    func next() async throws -> Data? {
        try await onQueue { [self] in
            defer { handed = kept.count }
            // `whole` may have read ahead.
            return try handed < kept.count ? Data(kept[handed...]) : read()
        }
    }

    /// Opens it ahead of the first read.
    func open() async throws {
        _ = try await onQueue { [self] in
            try openStream()
            return nil
        }
    }

    /// All of a stream that is kept, from its start.
    func whole() async throws -> Data {
        try await onQueue { [self] in
            while try read() != nil {}
            return kept
        } ?? Data()
    }

    /// Ends every wait. If a read that has begun can be interrupted, its wait ends only after it.
    func stop() {
        let abandoned: [Waiter] = state.with { state in
            state.isStopped = true
            if let reader = state.reader, let signal = interruption(of: stream) {
                pthread_kill(reader, signal)
                // It may have come just before the thread blocked.
                DispatchQueue.global().asyncAfter(deadline: .now() + 0.005) { self.stop() }
                return []
            }
            defer { state.waiters = [] }
            return state.waiters
        }
        abandoned.forEach { $0.resume(throwing: CancellationError()) }
    }

    private func onQueue(_ job: @escaping @Sendable () throws -> Data?) async throws -> Data? {
        try await withTaskCancellationHandler {
            try await withCheckedThrowingContinuation { waiter in
                let isQueued: Bool = state.with { state in
                    if state.isStopped { return false }
                    state.waiters.append(waiter)
                    queue.async { self.run(job) }
                    return true
                }
                if !isQueued { waiter.resume(throwing: CancellationError()) }
            }
        } onCancel: { self.stop() }
    }

    private func run(_ job: () throws -> Data?) {
        state.with { $0.reader = pthread_self() }
        var result = accepting(interruption(of: stream)) { Result(catching: job) }
        // It is resumed outside the lock, which a cancellation takes while it holds the task's own.
        let waiter: Waiter? = state.with { state in
            state.reader = nil
            if state.isStopped { result = .failure(CancellationError()) }
            return state.waiters.isEmpty ? nil : state.waiters.removeFirst()
        }
        waiter?.resume(with: result)
    }

    private func read() throws -> Data? {
        if state.with({ $0.isStopped }) { throw CancellationError() }
        let piece = end ?? Result { try readStream() }
        if (try? piece.get()) == nil { end = piece }
        return try piece.get()
    }

    /// On Linux, `streamError` crashes if there is none.
    private var failure: Error { (isAppleFoundation ? stream.streamError : nil) ?? CocoaError(.fileReadUnknown) }

    private func openStream() throws {
        // Another reader may have had some of it, and the rest must not pass for the whole.
        guard stream.streamStatus == .notOpen else {
            throw BadStream(description: "the stream has been opened before: make a new one for each request")
        }
        stream.open()
        hasOpened = true
        if stream.streamStatus == .error { throw failure }
    }

    private func readStream() throws -> Data? {
        if !hasOpened { try openStream() }
        let count = stream.read(&buffer, maxLength: buffer.count)
        if count < 0 { throw failure }
        let piece = Data(bytes: buffer, count: count)
        if let length {
            guard kept.count + count <= length else { throw BadStream(description: "the stream is longer than its Content-Length") }
            kept += piece
        }
        return count == 0 ? nil : piece
    }
}

private struct BadStream: Error, CustomStringConvertible {
    let description: String
}

/// The signal that ends a blocked read of `stream`, if one does. On Linux, Foundation's stream of a pipe always claims
/// to have bytes and hides its descriptor, so there is no other way.
private func interruption(of stream: InputStream) -> Int32? {
    type(of: stream) == InputStream.self ? spareSignal : nil
}

/// The last real-time signal that the app does not handle. Its handler does nothing, and has no system call restarted.
private let spareSignal: Int32? = {
    #if os(Linux) && canImport(Glibc)
    for signal in (__libc_current_sigrtmin()...__libc_current_sigrtmax()).reversed() {
        var action = sigaction()
        guard sigaction(signal, nil, &action) == 0, action.__sigaction_handler.sa_handler == nil else { continue }
        action = sigaction()
        action.__sigaction_handler.sa_handler = { _ in }
        if sigaction(signal, &action, nil) == 0 { return signal }
    }
    #endif
    return nil
}()

/// A queue's threads block every signal.
private func accepting<Value>(_ signal: Int32?, _ work: () -> Value) -> Value {
    guard let signal else { return work() }
    var accepted = sigset_t()
    var before = sigset_t()
    sigaddset(&accepted, signal)
    pthread_sigmask(SIG_UNBLOCK, &accepted, &before)
    defer { pthread_sigmask(SIG_SETMASK, &before, nil) }
    return work()
}
