// One request that the system sends for an Exchange. See journal/url-session.md.
import Foundation
#if canImport(FoundationNetworking)
import FoundationNetworking
#endif

/// On Linux, a request to a host that is not Larkwire's. The system follows no redirect of it, and adds no cookie or password.
final class SystemLeg {
    /// The system's own error, which the app gets as it is.
    struct Failure: Error {
        let cause: Error
    }

    /// Linux's Foundation can abort when a session that has used curl is released, so these are shared and kept.
    private static let sessions = Locked<[[ObjectIdentifier]: URLSession]>([:])

    let body: AsyncThrowingStream<Data, Error>
    private let heads: AsyncThrowingStream<Head, Error>
    private let task: URLSessionTask

    static func session(with protocols: [AnyClass]) -> URLSession {
        sessions.with { sessions in
            let key = protocols.map(ObjectIdentifier.init)
            if let known = sessions[key] { return known }
            let settings = URLSessionConfiguration.ephemeral
            settings.protocolClasses = protocols
            settings.httpCookieStorage = nil
            settings.urlCredentialStorage = nil
            settings.urlCache = nil
            settings.httpMaximumConnectionsPerHost = 256
            let made = URLSession(configuration: settings, delegate: Listener.shared, delegateQueue: nil)
            sessions[key] = made
            return made
        }
    }

    init(_ request: URLRequest, in session: URLSession) {
        let head = AsyncThrowingStream<Head, Error>.makeStream()
        let pieces = AsyncThrowingStream<Data, Error>.makeStream()
        heads = head.stream
        body = pieces.stream
        task = session.dataTask(with: request)
        Listener.shared.readers.with { $0[ObjectIdentifier(task)] = Listener.Reader(head: head.continuation, body: pieces.continuation) }
        task.resume()
    }

    func head() async throws -> Head {
        for try await head in heads { return head }
        throw CancellationError()
    }

    /// Cancels the request, unless it has ended.
    func close() {
        if Listener.shared.remove(task) != nil { task.cancel() }
    }
}

private final class Listener: NSObject, URLSessionDataDelegate, @unchecked Sendable {
    struct Reader {
        let head: AsyncThrowingStream<Head, Error>.Continuation
        let body: AsyncThrowingStream<Data, Error>.Continuation

        func tell(_ response: URLResponse?) {
            guard let response = response as? HTTPURLResponse else { return }
            let headers = response.allHeaderFields.map { Header(name: "\($0.key)".lowercased(), value: "\($0.value)") }
            head.yield(Head(status: Int32(response.statusCode), httpVersion: 1, headers: headers))
        }
    }

    static let shared = Listener()
    let readers = Locked<[ObjectIdentifier: Reader]>([:])

    func remove(_ task: URLSessionTask) -> Reader? { readers.with { $0.removeValue(forKey: ObjectIdentifier(task)) } }

    private func reader(of task: URLSessionTask) -> Reader? { readers.with { $0[ObjectIdentifier(task)] } }

    func urlSession(_: URLSession, dataTask: URLSessionDataTask, didReceive response: URLResponse, completionHandler: @escaping @Sendable (URLSession.ResponseDisposition) -> Void) {
        reader(of: dataTask)?.tell(response)
        completionHandler(.allow)
    }

    func urlSession(_: URLSession, dataTask: URLSessionDataTask, didReceive data: Data) {
        reader(of: dataTask)?.body.yield(data)
    }

    func urlSession(_: URLSession, task: URLSessionTask, willPerformHTTPRedirection _: HTTPURLResponse, newRequest: URLRequest, completionHandler: @escaping @Sendable (URLRequest?) -> Void) {
        completionHandler(nil)
    }

    /// Linux's Foundation asks only about a password, once the whole 401 has come.
    func urlSession(_: URLSession, task: URLSessionTask, didReceive _: URLAuthenticationChallenge, completionHandler: @escaping @Sendable (URLSession.AuthChallengeDisposition, URLCredential?) -> Void) {
        remove(task)?.body.finish()
        completionHandler(.cancelAuthenticationChallenge, nil)
    }

    func urlSession(_: URLSession, task: URLSessionTask, didCompleteWithError error: Error?) {
        guard let reader = remove(task) else { return }
        if error == nil { reader.tell(task.response) }
        reader.head.finish(throwing: SystemLeg.Failure(cause: error ?? URLError(.badServerResponse)))
        reader.body.finish(throwing: error.map(SystemLeg.Failure.init))
    }
}
