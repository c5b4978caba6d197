// What URLSession does around a request and leaves to a protocol: default headers, cookies, redirects and passwords.
import Foundation
#if canImport(FoundationNetworking)
import FoundationNetworking
#endif

/// One task's request, and those that follow from it.
final class Exchange {
    private static let mostFollowUps = 20
    /// Apple's Foundation turns every body into a stream. One of up to this is kept, so that it can follow a 307.
    private static let mostBodyInMemory = 8 << 20

    private let installation: Installation
    private let configuration: URLSessionConfiguration
    /// For a task that begins at another host, the session in which the system sends its requests to such hosts.
    private let system: URLSession?
    private let delivery: Delivery
    private var request: URLRequest
    private var cookies: TaskCookies
    private var hasWritten = false

    private var timeout: TimeInterval { request.hasOwnTimeout ? request.timeoutInterval : configuration.timeoutIntervalForRequest }
    private var timeoutMs: Int64 { Int64(exactly: (max(timeout, 0) * 1000).rounded(.up)) ?? 0 }

    init(_ installation: Installation, _ configuration: URLSessionConfiguration, system: URLSession?, request: URLRequest, delivery: Delivery) {
        self.system = system
        self.installation = installation
        self.configuration = configuration
        self.delivery = delivery
        var request = request
        for (name, value) in delivery.followsRedirect ? [:] : configuration.httpAdditionalHeaders ?? [:] {
            if let name = name as? String { request.setDefault("\(value)", for: name) }
        }
        if let earlier = RedirectedCookies.of(delivery.task) {
            cookies = earlier
            cookies.fill(&request)
        } else {
            let isSent = request.httpShouldHandleCookies && configuration.httpShouldSetCookies
            cookies = TaskCookies(from: isSent ? configuration.httpCookieStorage : nil, for: &request)
        }
        self.request = request
    }

    func run(onCall: (Call) -> Void) async {
        do {
            try check()
            var failures = 0
            for _ in 0...Self.mostFollowUps {
                try Task.checkCancellation()
                guard let next = try await send(&failures, onCall) else { return }
                request = next
            }
            throw RequestError.OutcomeUnknown(kind: .server, reason: "too many redirects or passwords", handle: nil)
        } catch {
            delivery.fail(error, hasWritten: hasWritten)
        }
    }

    /// Sends the request in hand, and gives the one that is to follow it.
    private func send(_ failures: inout Int, _ onCall: (Call) -> Void) async throws -> URLRequest? {
        if let system, !installation.lists(request.url) {
            var timed = request
            timed.timeoutInterval = timeout
            let leg = SystemLeg(timed, in: system)
            defer { leg.close() }
            return try await answer(leg.head(), leg.body, nil, &failures)
        }
        let source = source()
        // Once the call has started, a failure can no longer say that nothing left.
        // A declared stream's writer may wait for the response, and a pipe opens only once it has a writer.
        if let source, !request.isStream { try await timed(source, source.open) }
        let call = try start()
        onCall(call)
        return try await whileUploading(source, to: call) { try await answer(call.head(), call.body(), source, &failures) }
    }

    private func check() throws {
        if system != nil && (delivery.task is URLSessionUploadTask || delivery.task is URLSessionDownloadTask) {
            throw refusal("on Linux this task's redirects would escape Config.pins and Config.rootPem: use a data task, or a session without Larkwire")
        }
        if request.declaresHandle && request.payment == nil {
            throw refusal("the header larkwire-handle is damaged: set the request's `payment` instead")
        }
        let showsBody = isAppleFoundation && (request.httpBody != nil || request.httpBodyStream != nil)
        if delivery.task is URLSessionUploadTask && !request.hasSafeMethod && !showsBody {
            throw refusal("Foundation does not show this upload task's body to a protocol: use a data task, with httpBody or httpBodyStream")
        }
        if delivery.task is URLSessionDownloadTask && !isAppleFoundation {
            throw refusal("Linux's Foundation cannot take a download from a protocol: use a data task")
        }
    }

    private func source() -> StreamPieces? {
        let length = request.value(forHTTPHeaderField: "Content-Length").flatMap { Int($0) } ?? .max
        let isKept = !request.isStream && length <= Self.mostBodyInMemory
        return request.httpBodyStream.map { StreamPieces($0, keeping: isKept ? length : nil) }
    }

    private func start() throws -> Call {
        guard let url = request.url else { throw refusal("the request has no URL") }
        // A session starts its tasks in any order, so an older value could replace a newer.
        guard request.value(forHTTPHeaderField: "larkwire-latest") == nil else {
            throw refusal("a session keeps no order: send a latest value with Client.start and Request.latest")
        }
        var sent = request
        sent.addSystemHeaders()
        let headers = (sent.allHTTPHeaderFields ?? [:]).filter { !URLRequest.ownHeaders.contains($0.key.lowercased()) }
        var own = Request(
            url: url.absoluteString, method: request.httpMethod ?? "GET",
            headers: headers.sorted(by: <).map { Header(name: $0.key, value: $0.value) }, body: request.httpBody,
            timeoutMs: timeoutMs, handle: request.payment, isForEdges: installation.lists(url), gzip: true,
            noIndexing: request.noIndexing)
        if let priority = delivery.task?.priority, priority != URLSessionTask.defaultPriority, (0...1).contains(priority),
           request.value(forHTTPHeaderField: "Priority") == nil {
            own.urgency = Int32(((1 - priority) * 7).rounded())
        }
        let client = installation.client
        if request.httpBodyStream == nil { return client.start(request: own) }
        return request.isStream ? client.open(request: own) : client.upload(request: own)
    }

    private func whileUploading(_ source: StreamPieces?, to call: Call, _ work: () async throws -> URLRequest?) async throws -> URLRequest? {
        let upload = source.map { source in Task { try await call.writeAll(source) } }
        let stop = { @Sendable in
            call.cancel()
            upload?.cancel()
        }
        defer { stop() }
        do {
            return try await withTaskCancellationHandler(operation: work, onCancel: stop)
        } catch RequestError.Cancelled where !Task.isCancelled {
            stop()
            guard case .failure(let cause) = await upload?.result, !(cause is CancellationError || cause is RequestError)
            else { throw RequestError.Cancelled }
            let reason = "the request's body could not be read: \(cause)"
            throw RequestError.OutcomeUnknown(kind: .invalidRequest, reason: reason, handle: request.payment)
        }
    }

    /// Hands the response to the app, or gives the request that is to follow it.
    private func answer<Body: AsyncSequence>(_ head: Head, _ body: Body, _ source: StreamPieces?, _ failures: inout Int) async throws -> URLRequest?
    where Body.Element == Data {
        hasWritten = hasWritten || !request.isRead
        guard let url = request.url, let response = HTTPURLResponse(head, from: url) else { throw refusal("the request has no URL") }
        let new = storeCookies(of: head, from: url)
        if var next = request.following(response), next.httpBodyStream == nil || source?.isKept == true {
            if let source, next.httpBodyStream != nil {
                next.httpBodyStream = nil
                // A redirect can come before its request's body has been read.
                next.httpBody = try await timed(source, source.whole)
            }
            cookies.follow(request, whoseResponseSet: new, with: &next)
            if isAppleFoundation {
                RedirectedCookies.keep(cookies, of: delivery.task)
                delivery.propose(next, after: response)
            } else if var next = await delivery.approve(next, after: response), system != nil || installation.lists(next.url) {
                cookies.fill(&next)
                return next
            }
        } else if var next = await withPassword(for: head, response, failures: failures) {
            cookies.follow(request, whoseResponseSet: new, with: &next)
            failures += 1
            return next
        }
        try await deliver(response, body)
        return nil
    }

    /// Gives the session's storage the cookies that a response sets, and returns those that the task may send on.
    private func storeCookies(of head: Head, from url: URL) -> [HTTPCookie] {
        guard request.httpShouldHandleCookies, configuration.httpCookieAcceptPolicy != .never,
              let storage = configuration.httpCookieStorage
        else { return [] }
        // One at a time, since a cookie's date has a comma.
        let new = head.headers.filter { $0.name == "set-cookie" }.flatMap {
            HTTPCookie.cookies(withResponseHeaderFields: ["Set-Cookie": $0.value], for: url)
        }
        for cookie in new { storage.setCookies([cookie], for: url, mainDocumentURL: request.mainDocumentURL) }
        return configuration.httpShouldSetCookies && storage.cookieAcceptPolicy != .never ? new : []
    }

    /// Waits for a source while no call is open to time it.
    private func timed<Value>(_ source: StreamPieces, _ step: () async throws -> Value) async throws -> Value {
        let limit = DispatchWorkItem { [weak source] in source?.stop() }
        if timeoutMs > 0 { DispatchQueue.global().asyncAfter(deadline: .now() + Double(timeoutMs) / 1000, execute: limit) }
        defer { limit.cancel() }
        do {
            return try await step()
        } catch is CancellationError {
            throw RequestError.OutcomeUnknown(kind: .timeout, reason: "the request's body stalled", handle: request.payment)
        } catch {
            throw refusal("the request's body could not be read: \(error)")
        }
    }

    /// A write's 401 goes to the app, since it does not prove that nothing ran.
    private func withPassword(for head: Head, _ response: HTTPURLResponse, failures: Int) async -> URLRequest? {
        guard head.status == 401, request.isRead, request.httpBodyStream == nil, let url = request.url,
              let offer = head.headers.first(where: \.asksForPassword)
        else { return nil }
        let realm = offer.value.range(of: #"(?i)(?<=realm=")[^"]*"#, options: .regularExpression).map { String(offer.value[$0]) }
        let space = URLProtectionSpace(
            host: url.host ?? "", port: url.port ?? (url.scheme == "http" ? 80 : 443), protocol: url.scheme, realm: realm,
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

    private func deliver<Body: AsyncSequence>(_ response: HTTPURLResponse, _ body: Body) async throws where Body.Element == Data {
        if isAppleFoundation || delivery.isReadByDelegate && (request.isStream || system != nil) {
            delivery.begin(response)
            for try await chunk in body { await delivery.load(chunk) }
        } else {
            var whole = Data()
            for try await chunk in body { whole += chunk }
            delivery.begin(response)
            await delivery.load(whole)
        }
        // A cancelled sequence may end as if it were whole.
        try Task.checkCancellation()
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
        let isParsed = !isAppleFoundation && head.status == 401
        // Linux's Foundation would answer such a header by sending the request again itself, a payment too.
        let shown = head.headers.filter { !(isParsed && $0.asksForPassword) }
        var fields = Dictionary(shown.map { ($0.name, $0.value) }) { "\($0), \($1)" }
        // And it reads past the end of one whose last element is a single word, such as `Bearer`.
        if isParsed, fields["www-authenticate"]?.range(of: #"(^|,) *[^\s,="]+$"#, options: .regularExpression) != nil {
            fields["www-authenticate"]? += " "
        }
        let version = head.httpVersion == 1 ? "HTTP/1.1" : "HTTP/\(head.httpVersion)"
        self.init(url: url, statusCode: Int(head.status), httpVersion: version, headerFields: fields)
    }
}

private extension URLRequest {
    mutating func setDefault(_ value: String?, for name: String) {
        if let value, self.value(forHTTPHeaderField: name) == nil { setValue(value, forHTTPHeaderField: name) }
    }

    /// Those that Foundation's own protocol for HTTP adds.
    mutating func addSystemHeaders() {
        setDefault("*/*", for: "Accept")
        setDefault(Locale.preferredLanguages.first, for: "Accept-Language")
        setDefault(ProcessInfo.processInfo.processName.addingPercentEncoding(withAllowedCharacters: .urlPathAllowed), for: "User-Agent")
        if httpMethod == "POST", httpBody?.isEmpty == false || httpBodyStream != nil {
            setDefault("application/x-www-form-urlencoded", for: "Content-Type")
        }
    }

    /// The request that a redirect asks for (RFC 9110 section 15.4). A payment's redirect is its result.
    func following(_ response: HTTPURLResponse) -> URLRequest? {
        guard [301, 302, 303, 307, 308].contains(response.statusCode), !isPayment,
              let location = response.value(forHTTPHeaderField: "Location"),
              let target = URL(string: location, relativeTo: url)?.absoluteURL, ["http", "https"].contains(target.scheme?.lowercased())
        else { return nil }
        var next = self
        next.url = target
        var dropped: [String] = []
        if response.statusCode == 303 && httpMethod != "HEAD" || response.statusCode < 303 && httpMethod == "POST" {
            next.httpMethod = "GET"
            next.httpBody = nil
            next.httpBodyStream = nil
            dropped += ["Content-Length", "Content-Type", "Content-Encoding"]
        }
        if !next.hasOrigin(of: self) {
            dropped += ["Authorization", "Host"]
        }
        dropped.forEach { next.setValue(nil, forHTTPHeaderField: $0) }
        return next
    }
}
