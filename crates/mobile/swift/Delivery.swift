// Tells the URL loading system of one request's progress.
import Foundation
#if canImport(FoundationNetworking)
import FoundationNetworking
#endif

/// Speaks to a protocol's client in order, on the thread that it expects, and not after `stop`.
final class Delivery: @unchecked Sendable {
    private struct State {
        var isStopped = false
        var hasBegun = false
        var work: Task<Void, Never>?
    }

    private weak var loader: URLProtocol?
    private let state = Locked(State())
    #if !canImport(FoundationNetworking)
    private let runLoop: CFRunLoop = CFRunLoopGetCurrent()
    private let modes = Set([RunLoop.Mode.default, RunLoop.current.currentMode ?? .default]).map(\.rawValue)
    #endif

    /// Call it from `startLoading`.
    init(to loader: URLProtocol) { self.loader = loader }

    var task: URLSessionTask? { loader?.task }

    /// Whether the app has been given a response.
    var hasBegun: Bool { state.with { $0.hasBegun } }

    var hasDataDelegate: Bool { delegateOnLinux?.delegate is URLSessionDataDelegate }

    func start(_ work: @escaping () async -> Void) {
        state.with { $0.work = Task { await work() } }
    }

    func stop() {
        let work = state.with { state in
            state.isStopped = true
            return state.work
        }
        work?.cancel()
    }

    func begin(_ response: HTTPURLResponse) {
        state.with { $0.hasBegun = true }
        tell { $0.urlProtocol($1, didReceive: response, cacheStoragePolicy: .notAllowed) }
    }

    func load(_ data: Data) { tell { $0.urlProtocol($1, didLoad: data) } }

    func finish() { tell { $0.urlProtocolDidFinishLoading($1) } }

    func fail(_ outcome: RequestError) {
        var info: [String: Any] = [URLError.outcomeKey: outcome, NSLocalizedDescriptionKey: outcome.explanation]
        info[NSURLErrorFailingURLErrorKey] = loader?.request.url
        let error = URLError(outcome.urlErrorCode, userInfo: info)
        tell { $0.urlProtocol($1, didFailWithError: error) }
    }

    /// Has Apple's Foundation ask the app about a redirect. It then stops this protocol, or waits for `begin`.
    func propose(_ next: URLRequest, after response: HTTPURLResponse) {
        tell { $0.urlProtocol($1, wasRedirectedTo: next, redirectResponse: response) }
    }

    /// What the app wants in place of `next`. Linux's Foundation cannot ask it for a protocol, nor name the session.
    func approve(_ next: URLRequest, after response: HTTPURLResponse) async -> URLRequest? {
        guard let task, let delegate = delegateOnLinux else { return next }
        return await answer { reply in
            delegate.ask(task, willPerformHTTPRedirection: response, newRequest: next, reply)
        }
    }

    /// The app's answer to `401` with the scheme Basic.
    func credential(for space: URLProtectionSpace, stored: URLCredential?, failures: Int, response: HTTPURLResponse) async -> URLCredential? {
        await answer { reply in
            let sender = ChallengeSender(task: task, reply: reply)
            let challenge = URLAuthenticationChallenge(
                protectionSpace: space, proposedCredential: stored, previousFailureCount: failures,
                failureResponse: response, error: nil, sender: sender)
            if isAppleFoundation {
                tell { $0.urlProtocol($1, didReceive: challenge) }
            } else if let task, let delegate = delegateOnLinux {
                delegate.ask(task, didReceive: challenge, sender)
            } else {
                reply(stored)
            }
        }
    }

    private var delegateOnLinux: LinuxDelegate? {
        #if canImport(FoundationNetworking)
        task?.delegate.map(LinuxDelegate.init)
        #else
        nil
        #endif
    }

    /// Gives nothing if the caller is cancelled first.
    private func answer<Value>(to ask: (@escaping @Sendable (Value?) -> Void) -> Void) async -> Value? {
        let answers = AsyncStream<Value?> { stream in ask { stream.yield($0) } }
        for await answer in answers { return answer }
        return nil
    }

    private func tell(_ news: @escaping (URLProtocolClient, URLProtocol) -> Void) {
        let unlessStopped = { [self] in
            if !state.with({ $0.isStopped }), let loader, let client = loader.client { news(client, loader) }
        }
        #if canImport(FoundationNetworking)
        unlessStopped()
        #else
        CFRunLoopPerformBlock(runLoop, modes as CFArray, unlessStopped)
        CFRunLoopWakeUp(runLoop)
        #endif
    }
}

/// Apple's delegates have optional methods, so these calls compile only on Linux.
private struct LinuxDelegate {
    let delegate: URLSessionTaskDelegate

    func ask(_ task: URLSessionTask, willPerformHTTPRedirection response: HTTPURLResponse, newRequest: URLRequest, _ reply: @escaping @Sendable (URLRequest?) -> Void) {
        #if canImport(FoundationNetworking)
        delegate.urlSession(.shared, task: task, willPerformHTTPRedirection: response, newRequest: newRequest, completionHandler: reply)
        #endif
    }

    func ask(_ task: URLSessionTask, didReceive challenge: URLAuthenticationChallenge, _ sender: ChallengeSender) {
        #if canImport(FoundationNetworking)
        delegate.urlSession(.shared, task: task, didReceive: challenge) { disposition, credential in
            switch disposition {
            case .useCredential: sender.reply(credential)
            case .performDefaultHandling: sender.performDefaultHandling(for: challenge)
            case .rejectProtectionSpace: sender.reply(nil)
            case .cancelAuthenticationChallenge: sender.cancel(challenge)
            }
        }
        #endif
    }
}

private final class ChallengeSender: NSObject, URLAuthenticationChallengeSender, @unchecked Sendable {
    let task: URLSessionTask?
    let reply: @Sendable (URLCredential?) -> Void

    init(task: URLSessionTask?, reply: @escaping @Sendable (URLCredential?) -> Void) {
        self.task = task
        self.reply = reply
    }

    func use(_ credential: URLCredential, for challenge: URLAuthenticationChallenge) { reply(credential) }
    func continueWithoutCredential(for challenge: URLAuthenticationChallenge) { reply(nil) }
    func cancel(_ challenge: URLAuthenticationChallenge) { task?.cancel() }
    func performDefaultHandling(for challenge: URLAuthenticationChallenge) { reply(challenge.proposedCredential) }
    func rejectProtectionSpaceAndContinue(with challenge: URLAuthenticationChallenge) { reply(nil) }
}

private extension RequestError {
    var explanation: String {
        switch self {
        case .NotProcessed(_, let reason): "not processed: \(reason)"
        case .OutcomeUnknown(_, let reason, _): "outcome unknown: \(reason)"
        case .Cancelled: "cancelled"
        }
    }

    /// A code that reads as "nothing was sent" is given only when that is so.
    var urlErrorCode: URLError.Code {
        switch self {
        case .Cancelled, .NotProcessed(.replaced, _): .cancelled
        case .NotProcessed(.timeout, _), .OutcomeUnknown(.timeout, _, _): .timedOut
        case .NotProcessed(.unauthorized, _), .OutcomeUnknown(.unauthorized, _, _): .userAuthenticationRequired
        case .NotProcessed(.tls, _): .secureConnectionFailed
        case .NotProcessed(.invalidRequest, _), .NotProcessed(.tooLarge, _): .unknown
        case .NotProcessed: .cannotConnectToHost
        case .OutcomeUnknown: .networkConnectionLost
        }
    }
}
