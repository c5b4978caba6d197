// Tells the URL loading system of one request's progress.
import Foundation
#if canImport(FoundationNetworking)
import FoundationNetworking
#endif

/// Speaks to a protocol's client in order, where `startLoading` was called, and not after `stop`.
final class Delivery: @unchecked Sendable {
    private typealias News = (URLProtocolClient, URLProtocol) -> Void

    private struct State {
        var isStopped = false
        var untold: [News] = []
        var work: Task<Void, Never>?
    }

    /// Linux's Foundation 6.0 gives a completion handler only the last piece of a body.
    let isReadByDelegate: Bool
    private weak var loader: URLProtocol?
    private let state = Locked(State())
    #if canImport(FoundationNetworking)
    private let queue: DispatchQueue?
    #else
    private let runLoop: CFRunLoop = CFRunLoopGetCurrent()
    private let modes = Set([RunLoop.Mode.default, RunLoop.current.currentMode ?? .default]).map(\.rawValue)
    #endif

    /// Call it from `startLoading`.
    init(to loader: URLProtocol) {
        self.loader = loader
        isReadByDelegate = !isAppleFoundation && loader.task?.isReadByDelegate == true
        #if canImport(FoundationNetworking)
        queue = loader.task?.loadingQueue
        #endif
    }

    var task: URLSessionTask? { loader?.task }

    /// Apple's Foundation starts a new protocol after each redirect.
    var followsRedirect: Bool {
        guard let first = task?.originalRequest, let request = loader?.request else { return false }
        return first.url != request.url || first.httpMethod != request.httpMethod
    }

    private var followsWrite: Bool { followsRedirect && task?.originalRequest?.isRead == false }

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

    /// Tells all that is waiting, unless the task is suspended. Call it only where `startLoading` is called.
    func resume() {
        while let loader, let client = loader.client, isAppleFoundation || loader.task?.state ?? .running == .running,
              let news = state.with({ $0.isStopped || $0.untold.isEmpty ? nil : $0.untold.removeFirst() }) {
            news(client, loader)
        }
    }

    func begin(_ response: HTTPURLResponse) {
        tell { $0.urlProtocol($1, didReceive: response, cacheStoragePolicy: .notAllowed) }
    }

    /// Waits until it has been told, so that a suspended task's body does not pile up.
    func load(_ data: Data) async {
        let _: Void? = await answer { reply in
            tell {
                $0.urlProtocol($1, didLoad: data)
                reply(())
            }
        }
    }

    func finish() { tell { $0.urlProtocolDidFinishLoading($1) } }

    /// - Parameter hasWritten: A server has answered a write of this task, so no failure says that nothing ran.
    func fail(_ failure: Error, hasWritten: Bool = false) {
        if let ofTheSystem = failure as? SystemLeg.Failure {
            return tell { $0.urlProtocol($1, didFailWithError: ofTheSystem.cause) }
        }
        var outcome = failure as? RequestError ?? .Cancelled
        if case .NotProcessed(let kind, let reason) = outcome, let request = loader?.request,
           hasWritten || followsWrite || request.declaresHandle {
            outcome = .OutcomeUnknown(kind: kind, reason: reason, handle: request.payment)
        }
        var info: [String: Any] = [URLError.outcomeKey: outcome, NSLocalizedDescriptionKey: outcome.explanation]
        info[NSURLErrorFailingURLErrorKey] = loader?.request.url
        let error = URLError(outcome.urlErrorCode, userInfo: info)
        tell {
            $0.urlProtocol($1, didFailWithError: error)
            // Linux's Foundation would leave its `send` and `receive` waiting.
            if !isAppleFoundation { ($1.task as? URLSessionWebSocketTask)?.cancel(with: .abnormalClosure, reason: nil) }
        }
    }

    /// Has Apple's Foundation ask the app about a redirect. It then stops this protocol, or waits for `begin`.
    func propose(_ next: URLRequest, after response: HTTPURLResponse) {
        tell { $0.urlProtocol($1, wasRedirectedTo: next, redirectResponse: response) }
    }

    /// What the app wants in place of `next`. Linux's Foundation cannot ask it for a protocol.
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
        guard let delegate = task?.delegate, let session = task?.owningSession else { return nil }
        return LinuxDelegate(delegate: delegate, session: session)
        #else
        return nil
        #endif
    }

    /// Gives nothing if the caller is cancelled first.
    private func answer<Value>(to ask: (@escaping @Sendable (Value?) -> Void) -> Void) async -> Value? {
        let answers = AsyncStream<Value?> { stream in ask { stream.yield($0) } }
        for await answer in answers { return answer }
        return nil
    }

    private func tell(_ news: @escaping News) {
        state.with { $0.untold.append(news) }
        #if canImport(FoundationNetworking)
        queue?.async { self.resume() }
        #else
        CFRunLoopPerformBlock(runLoop, modes as CFArray) { self.resume() }
        CFRunLoopWakeUp(runLoop)
        #endif
    }
}

/// Apple's delegates have optional methods, so these calls compile only on Linux.
private struct LinuxDelegate {
    let delegate: URLSessionTaskDelegate
    let session: URLSession

    func ask(_ task: URLSessionTask, willPerformHTTPRedirection response: HTTPURLResponse, newRequest: URLRequest, _ reply: @escaping @Sendable (URLRequest?) -> Void) {
        #if canImport(FoundationNetworking)
        session.delegateQueue.addOperation {
            delegate.urlSession(session, task: task, willPerformHTTPRedirection: response, newRequest: newRequest, completionHandler: reply)
        }
        #endif
    }

    func ask(_ task: URLSessionTask, didReceive challenge: URLAuthenticationChallenge, _ sender: ChallengeSender) {
        #if canImport(FoundationNetworking)
        session.delegateQueue.addOperation {
            delegate.urlSession(session, task: task, didReceive: challenge) { disposition, credential in
                switch disposition {
                case .useCredential: sender.reply(credential)
                case .performDefaultHandling: sender.performDefaultHandling(for: challenge)
                case .rejectProtectionSpace: sender.reply(nil)
                case .cancelAuthenticationChallenge: sender.cancel(challenge)
                }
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
