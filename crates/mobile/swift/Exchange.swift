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
    private let delivery: Delivery
    private var request: URLRequest
    private var hasWritten = false

    private var cookies: HTTPCookieStorage? { request.httpShouldHandleCookies ? configuration.httpCookieStorage : nil }
    private var timeoutMs: Int64 {
        let limit = request.hasOwnTimeout ? request.timeoutInterval : configuration.timeoutIntervalForRequest
        return Int64(exactly: (max(limit, 0) * 1000).rounded(.up)) ?? 0
    }

    init(_ installation: Installation, _ configuration: URLSessionConfiguration, request: URLRequest, delivery: Delivery) {
        self.installation = installation
        self.configuration = configuration
        self.delivery = delivery
        self.request = request
        for (name, value) in delivery.followsRedirect ? [:] : configuration.httpAdditionalHeaders ?? [:] {
            if let name = name as? String { self.request.setDefault("\(value)", for: name) }
        }
    }

    func run(onCall: (Call) -> Void) async {
        do {
            try check()
            var failures = 0
            for _ in 0...Self.mostFollowUps {
                try Task.checkCancellation()
                let own = ownCookies
                let source = source()
                // Once the call has started, a failure can no longer say that nothing left.
                // A declared stream's writer may wait for the response, and a pipe opens only once it has a writer.
                if let source, !request.isStream { try await timed(source, source.open) }
                let call = try start()
                onCall(call)
                let next = try await whileUploading(source, to: call) { try await answer(call, source, own, &failures) }
                guard let next else { return }
                request = next
            }
            throw RequestError.OutcomeUnknown(kind: .server, reason: "too many redirects or passwords", handle: nil)
        } catch {
            delivery.fail(error, hasWritten: hasWritten)
        }
    }

    private func check() throws {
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

    private func storedCookies(for url: URL?) -> [String] {
        guard configuration.httpShouldSetCookies, let url, let stored = cookies?.cookies(for: url) else { return [] }
        return cookiePairs(HTTPCookie.requestHeaderFields(with: stored)["Cookie"])
    }

    /// The cookies that the app has put on the request. Linux's Foundation, and a redirect, put the storage's there too.
    private var ownCookies: [String] {
        let stored = storedCookies(for: request.url)
        // One that the storage has since replaced looks like the app's own. Keeping both keeps a task with one user.
        return cookiePairs(request.value(forHTTPHeaderField: "Cookie")).filter { !stored.contains($0) }
    }

    private func start() throws -> Call {
        guard let url = request.url else { throw refusal("the request has no URL") }
        // A session starts its tasks in any order, so an older value could replace a newer.
        guard request.value(forHTTPHeaderField: "larkwire-latest") == nil else {
            throw refusal("a session keeps no order: send a latest value with Client.start and Request.latest")
        }
        var sent = request
        sent.setDefault(cookieHeader(storedCookies(for: url)), for: "Cookie")
        sent.addSystemHeaders()
        let headers = (sent.allHTTPHeaderFields ?? [:]).filter { $0.key.lowercased() != URLRequest.handleHeader }
        var own = Request(
            url: url.absoluteString, method: request.httpMethod ?? "GET",
            headers: headers.sorted(by: <).map { Header(name: $0.key, value: $0.value) }, body: request.httpBody,
            timeoutMs: timeoutMs, handle: request.payment, isForEdges: installation.lists(url), gzip: true)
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
    private func answer(_ call: Call, _ source: StreamPieces?, _ own: [String], _ failures: inout Int) async throws -> URLRequest? {
        let head = try await call.head()
        hasWritten = hasWritten || !request.isRead
        guard let url = request.url, let response = HTTPURLResponse(head, from: url) else { throw refusal("the request has no URL") }
        var own = own
        var fresh: [String] = []
        // One at a time, since a cookie's date has a comma.
        for header in head.headers where header.name == "set-cookie" && configuration.httpCookieAcceptPolicy != .never {
            guard let cookies else { break }
            let new = HTTPCookie.cookies(withResponseHeaderFields: ["Set-Cookie": header.value], for: url)
            cookies.setCookies(new, for: url, mainDocumentURL: request.mainDocumentURL)
            fresh += cookiePairs(HTTPCookie.requestHeaderFields(with: new)["Cookie"])
            if configuration.httpShouldSetCookies { own.removeAll { new.map(\.name).contains(cookieName($0)) } }
        }
        if var next = request.following(response), next.httpBodyStream == nil || source?.isKept == true {
            if let source, next.httpBodyStream != nil {
                next.httpBodyStream = nil
                // A redirect can come before its request's body has been read.
                next.httpBody = try await timed(source, source.whole)
            }
            if !next.hasOrigin(of: request) { own = [] }
            let stored = storedCookies(for: next.url).filter { !own.map(cookieName).contains(cookieName($0)) }
            next.setValue(cookieHeader(own + stored), forHTTPHeaderField: "Cookie")
            if isAppleFoundation {
                delivery.propose(next, after: response)
            } else if let next = await delivery.approve(next, after: response), installation.lists(next.url) {
                return next
            }
        } else if var next = await withPassword(for: head, response, failures: failures) {
            // Only the 401's own cookies change it. The storage's others may be another user's by now.
            if let sent = next.value(forHTTPHeaderField: "Cookie") {
                let stored = storedCookies(for: url)
                let names = stored.filter(fresh.contains).map(cookieName)
                // A name may have a cookie for each path, and their order counts.
                let set = stored.filter { names.contains(cookieName($0)) && (fresh + cookiePairs(sent)).contains($0) }
                let kept = cookiePairs(sent).filter { !set.map(cookieName).contains(cookieName($0)) }
                if !set.isEmpty { next.setValue(cookieHeader(kept + set), forHTTPHeaderField: "Cookie") }
            }
            failures += 1
            return next
        }
        try await deliver(response, call.body())
        return nil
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
        if delivery.takesPieces {
            delivery.begin(response)
            for try await chunk in body { await delivery.load(chunk) }
        } else {
            var whole = Data()
            for try await chunk in body { whole += chunk }
            delivery.begin(response)
            await delivery.load(whole)
        }
        delivery.finish()
    }
}

private func cookiePairs(_ header: String?) -> [String] {
    (header ?? "").split(separator: ";").map { $0.trimmingCharacters(in: .whitespaces) }.filter { !$0.isEmpty }
}

private func cookieHeader(_ pairs: [String]) -> String? { pairs.isEmpty ? nil : pairs.joined(separator: "; ") }

private func cookieName(_ pair: String) -> String { String(pair.prefix { $0 != "=" }) }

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

    func hasOrigin(of other: URLRequest) -> Bool {
        (url?.scheme, url?.host, url?.port) == (other.url?.scheme, other.url?.host, other.url?.port)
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
