// What URLSession does around a request and leaves to a protocol: default headers, cookies, redirects and passwords.
import Foundation
#if canImport(FoundationNetworking)
import FoundationNetworking
#endif

/// One task's request, and those that follow from it.
final class Exchange {
    private static let mostFollowUps = 20
    /// Apple's Foundation turns every body into a stream. One of up to this is read back, so that it can follow a 307.
    private static let mostBodyInMemory = 8 << 20

    private let installation: Installation
    private let delivery: Delivery
    private var request: URLRequest
    /// A server has answered a write of this task, so no later failure says that nothing ran.
    private var hasWritten: Bool

    private var configuration: URLSessionConfiguration { installation.configuration }
    private var cookies: HTTPCookieStorage? { request.httpShouldHandleCookies ? configuration.httpCookieStorage : nil }
    private var isStream: Bool { request.value(forHTTPHeaderField: "larkwire-stream") == "?1" }

    init(_ installation: Installation, request: URLRequest, delivery: Delivery) {
        self.installation = installation
        self.delivery = delivery
        self.request = request
        let first = delivery.task?.originalRequest ?? request
        let isFirst = first.url == request.url && first.httpMethod == request.httpMethod
        hasWritten = !isFirst && !first.isRead
        for (name, value) in isFirst ? configuration.httpAdditionalHeaders ?? [:] : [:] {
            if let name = name as? String, request.value(forHTTPHeaderField: name) == nil {
                self.request.setValue("\(value)", forHTTPHeaderField: name)
            }
        }
    }

    func run(onCall: (Call) -> Void) async {
        let payment = request.payment
        do {
            try check()
            try await takeBodyIntoMemory()
            var failures = 0
            for _ in 0...Self.mostFollowUps {
                try Task.checkCancellation()
                let call = try start()
                onCall(call)
                guard let next = try await whileUploading(call, { try await answer(call, &failures) }) else { return }
                request = next
            }
            throw RequestError.OutcomeUnknown(kind: .server, reason: "too many redirects or passwords", handle: nil)
        } catch RequestError.NotProcessed(let kind, let reason) where hasWritten || request.declaresHandle {
            delivery.fail(.OutcomeUnknown(kind: kind, reason: reason, handle: payment))
        } catch {
            delivery.fail(error as? RequestError ?? .Cancelled)
        }
    }

    private func check() throws {
        if request.declaresHandle && request.payment == nil {
            throw refusal("the header larkwire-handle is damaged: set the request's `payment` instead")
        }
        if installation.limitsNetworks(request) {
            throw refusal("Larkwire cannot keep a request off cellular, expensive or constrained networks: allow them all")
        }
        let showsBody = isAppleFoundation && (request.httpBody != nil || request.httpBodyStream != nil)
        if delivery.task is URLSessionUploadTask && !request.isRead && !showsBody {
            throw refusal("Foundation does not show this upload task's body to a protocol: use a data task, with httpBody or httpBodyStream")
        }
        if delivery.task is URLSessionDownloadTask && !isAppleFoundation {
            throw refusal("Linux's Foundation cannot take a download from a protocol: use a data task")
        }
    }

    private func takeBodyIntoMemory() async throws {
        guard let stream = request.httpBodyStream, !isStream,
              let length = request.value(forHTTPHeaderField: "Content-Length").flatMap({ Int($0) }), length <= Self.mostBodyInMemory
        else { return }
        var body = Data()
        do {
            for try await piece in StreamPieces(stream) {
                body += piece
                if body.count > length { break }
            }
        } catch {
            throw refusal("the request's body could not be read: \(error)")
        }
        request.httpBodyStream = nil
        request.httpBody = body
    }

    private func start() throws -> Call {
        guard let url = request.url else { throw refusal("the request has no URL") }
        // A session starts its tasks in any order, so an older value could replace a newer.
        guard request.value(forHTTPHeaderField: "larkwire-latest") == nil else {
            throw refusal("a session keeps no order: send a latest value with Client.start and Request.latest")
        }
        var fields = request.allHTTPHeaderFields ?? [:]
        if configuration.httpShouldSetCookies, request.value(forHTTPHeaderField: "Cookie") == nil,
           let stored = cookies?.cookies(for: url), !stored.isEmpty {
            fields.merge(HTTPCookie.requestHeaderFields(with: stored)) { own, _ in own }
        }
        let headers = fields.filter { $0.key.lowercased() != URLRequest.handleHeader }
        let hasOwnLimit = request.timeoutInterval != URLRequest(url: url).timeoutInterval
        let limit = hasOwnLimit ? request.timeoutInterval : configuration.timeoutIntervalForRequest
        var own = Request(
            url: url.absoluteString, method: request.httpMethod ?? "GET",
            headers: headers.sorted(by: <).map { Header(name: $0.key, value: $0.value) }, body: request.httpBody,
            timeoutMs: Int64(exactly: (max(limit, 0) * 1000).rounded(.up)) ?? 0, handle: request.payment,
            isForEdges: installation.lists(url), gzip: true)
        if let priority = delivery.task?.priority, priority != URLSessionTask.defaultPriority, (0...1).contains(priority),
           request.value(forHTTPHeaderField: "Priority") == nil {
            own.urgency = Int32(((1 - priority) * 7).rounded())
        }
        let client = installation.client
        if request.httpBodyStream == nil { return client.start(request: own) }
        return isStream ? client.open(request: own) : client.upload(request: own)
    }

    private func whileUploading(_ call: Call, _ work: () async throws -> URLRequest?) async throws -> URLRequest? {
        let upload = request.httpBodyStream.map { stream in Task { try await call.writeAll(stream) } }
        defer {
            upload?.cancel()
            call.cancel()
        }
        do {
            return try await withTaskCancellationHandler(operation: work) { call.cancel() }
        } catch RequestError.Cancelled where !Task.isCancelled {
            guard case .failure(let cause) = await upload?.result else { throw RequestError.Cancelled }
            let reason = "the request's body could not be read: \(cause)"
            throw RequestError.OutcomeUnknown(kind: .invalidRequest, reason: reason, handle: request.payment)
        }
    }

    /// Hands the response to the app, or gives the request that is to follow it.
    private func answer(_ call: Call, _ failures: inout Int) async throws -> URLRequest? {
        let head = try await call.head()
        hasWritten = hasWritten || !request.isRead
        guard let url = request.url, let response = HTTPURLResponse(head, from: url) else { throw refusal("the request has no URL") }
        // One at a time, since a cookie's date has a comma.
        for header in head.headers where header.name == "set-cookie" && configuration.httpCookieAcceptPolicy != .never {
            let new = HTTPCookie.cookies(withResponseHeaderFields: ["Set-Cookie": header.value], for: url)
            cookies?.setCookies(new, for: url, mainDocumentURL: request.mainDocumentURL)
        }
        if let next = request.following(response) {
            if isAppleFoundation {
                delivery.propose(next, after: response)
            } else if let next = await delivery.approve(next, after: response), installation.lists(next.url) {
                return next
            }
        } else if let next = await withPassword(for: head, response, failures: failures) {
            failures += 1
            return next
        }
        try await deliver(response, call.body())
        return nil
    }

    /// A write's 401 goes to the app, since it does not prove that nothing ran.
    private func withPassword(for head: Head, _ response: HTTPURLResponse, failures: Int) async -> URLRequest? {
        guard head.status == 401, request.isRead, request.httpBodyStream == nil, let url = request.url,
              let offer = head.headers.first(where: \.asksForPassword)
        else { return nil }
        let realm = offer.value.range(of: #"(?i)(?<=realm=")[^"]*"#, options: .regularExpression).map { String(offer.value[$0]) }
        let space = URLProtectionSpace(
            host: url.host ?? "", port: url.port ?? 443, protocol: "https", realm: realm,
            authenticationMethod: NSURLAuthenticationMethodHTTPBasic)
        // Linux's Foundation takes no two spaces for equal.
        let storage = failures == 0 ? configuration.urlCredentialStorage : nil
        let known = storage?.allCredentials.keys.first {
            ($0.host, $0.port, $0.protocol, $0.realm, $0.authenticationMethod) == (space.host, space.port, space.protocol, realm, space.authenticationMethod)
        }
        let stored = storage?.defaultCredential(for: known ?? space)
        let credential = await delivery.credential(for: space, stored: stored, failures: failures, response: response)
        guard let user = credential?.user, let password = credential?.password else { return nil }
        var next = request
        next.setValue("Basic " + Data("\(user):\(password)".utf8).base64EncodedString(), forHTTPHeaderField: "Authorization")
        return next
    }

    private func deliver(_ response: HTTPURLResponse, _ body: BodyChunks) async throws {
        if isAppleFoundation || isStream && delivery.hasDataDelegate {
            delivery.begin(response)
            for try await chunk in body { delivery.load(chunk) }
        } else {
            // Linux's Foundation 6.0 gives a completion handler only the last piece.
            var whole = Data()
            for try await chunk in body { whole += chunk }
            delivery.begin(response)
            delivery.load(whole)
        }
        delivery.finish()
    }
}

private extension Header {
    var asksForPassword: Bool {
        name == "www-authenticate" && value.range(of: #"(?i)(^|,)\s*basic(\s|,|$)"#, options: .regularExpression) != nil
    }
}

private extension HTTPURLResponse {
    convenience init?(_ head: Head, from url: URL) {
        // Linux's Foundation would answer such a header by sending the request again itself, a payment too.
        let shown = head.headers.filter { isAppleFoundation || !$0.asksForPassword }
        let fields = Dictionary(shown.map { ($0.name, $0.value) }) { "\($0), \($1)" }
        let version = head.httpVersion == 1 ? "HTTP/1.1" : "HTTP/\(head.httpVersion)"
        self.init(url: url, statusCode: Int(head.status), httpVersion: version, headerFields: fields)
    }
}

private extension URLRequest {
    /// The request that a redirect asks for (RFC 9110 section 15.4). A payment's redirect is its result.
    func following(_ response: HTTPURLResponse) -> URLRequest? {
        guard [301, 302, 303, 307, 308].contains(response.statusCode), !isPayment,
              let location = response.value(forHTTPHeaderField: "Location"),
              let target = URL(string: location, relativeTo: url)?.absoluteURL, ["http", "https"].contains(target.scheme?.lowercased())
        else { return nil }
        var next = self
        next.url = target
        var dropped = ["Cookie"]
        if response.statusCode == 303 && httpMethod != "HEAD" || response.statusCode < 303 && httpMethod == "POST" {
            next.httpMethod = "GET"
            next.httpBody = nil
            next.httpBodyStream = nil
            dropped += ["Content-Length", "Content-Type", "Content-Encoding"]
        } else if httpBodyStream != nil {
            return nil
        }
        if (target.scheme, target.host, target.port) != (url?.scheme, url?.host, url?.port) {
            dropped += ["Authorization", "Host"]
        }
        dropped.forEach { next.setValue(nil, forHTTPHeaderField: $0) }
        return next
    }
}
