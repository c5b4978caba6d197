// URLSession over Larkwire, against a live edge. Run it with test.sh.
import Foundation
#if canImport(FoundationNetworking)
import FoundationNetworking
#endif

func session(_ client: Client, delegate: URLSessionDelegate? = nil, _ adjust: (URLSessionConfiguration) -> Void = { _ in }) -> URLSession {
    let configuration = URLSessionConfiguration.ephemeral
    LarkwireProtocol.install(configuration, client: client, hosts: ["api.test", "Backup.test", "127.0.0.1"])
    adjust(configuration)
    return session(configuration, delegate: delegate)
}

/// It is never released, since Linux's Foundation can abort when a session that has used curl is.
func session(_ configuration: URLSessionConfiguration, delegate: URLSessionDelegate? = nil) -> URLSession {
    Unmanaged.passRetained(URLSession(configuration: configuration, delegate: delegate, delegateQueue: nil)).takeUnretainedValue()
}

func get(_ path: String, _ headers: [String: String] = [:]) -> URLRequest {
    var request = URLRequest(url: URL(string: url + path)!)
    headers.forEach { request.setValue($1, forHTTPHeaderField: $0) }
    return request
}

func post(_ path: String, _ headers: [String: String] = [:], body: String = "12.50", stream: InputStream? = nil) -> URLRequest {
    var request = get(path, headers)
    request.httpMethod = "POST"
    if let stream { request.httpBodyStream = stream } else { request.httpBody = Data(body.utf8) }
    return request
}

func payment(_ client: Client, _ path: String) async throws -> URLRequest {
    var request = post(path)
    request.payment = try await client.prepare(request: Request(url: url + path, method: "POST"))
    request.setValue("a later change keeps the handle", forHTTPHeaderField: "x-note")
    return request
}

func keepPassword(_ settings: URLSessionConfiguration) {
    let space = URLProtectionSpace(host: "api.test", port: 443, protocol: "https", realm: "rides", authenticationMethod: NSURLAuthenticationMethodHTTPBasic)
    settings.urlCredentialStorage!.setDefaultCredential(URLCredential(user: "rider", password: "secret", persistence: .forSession), for: space)
}

extension Client {
    /// A client like this one that trusts what the system does, which in these tests includes the edge.
    func withSystemRoots() throws -> Client {
        var settings = config()
        settings.rootPem = nil
        return try Client(config: settings)
    }
}

extension URLSession {
    /// The status and the body, or the failure's outcome.
    func ending(_ request: URLRequest) async -> String {
        do {
            let (body, response) = try await data(for: request)
            return "\((response as! HTTPURLResponse).statusCode) \(String(decoding: body, as: UTF8.self))"
        } catch {
            return describe(error)
        }
    }
}

func describe(_ error: Error) -> String {
    switch (error as? URLError)?.outcome {
    case .NotProcessed(let kind, _): "not processed: \(kind)"
    case .OutcomeUnknown(_, _, let handle): handle == nil ? "unknown" : "unknown, with a handle"
    default: (error as? URLError)?.code == .cancelled ? "cancelled" : "\(error)"
    }
}

func same<Value: Equatable>(_ got: Value, _ wanted: Value) -> Bool {
    if got != wanted { FileHandle.standardError.write(Data("got \(got), and not \(wanted)\n".utf8)) }
    return got == wanted
}

private final class Delegate: NSObject, URLSessionDataDelegate, @unchecked Sendable {
    let (news, report) = AsyncStream<String>.makeStream()
    var passwords: [String] = []

    func urlSession(_: URLSession, dataTask: URLSessionDataTask, didReceive data: Data) {
        report.yield(String(decoding: data, as: UTF8.self))
    }

    func urlSession(_: URLSession, task: URLSessionTask, didCompleteWithError error: Error?) {
        report.yield(error.map(describe) ?? "end")
    }

    func urlSession(_: URLSession, task: URLSessionTask, willPerformHTTPRedirection: HTTPURLResponse, newRequest: URLRequest, completionHandler: @escaping @Sendable (URLRequest?) -> Void) {
        completionHandler(nil)
    }

    func urlSession(_: URLSession, task: URLSessionTask, didReceive challenge: URLAuthenticationChallenge, completionHandler: @escaping @Sendable (URLSession.AuthChallengeDisposition, URLCredential?) -> Void) {
        completionHandler(.useCredential, URLCredential(user: "rider", password: passwords[challenge.previousFailureCount], persistence: .none))
    }

    func next() async -> String? { await news.first { _ in true } }
}

private final class PinningDelegate: NSObject, URLSessionTaskDelegate, AskedAboutTrust, @unchecked Sendable {}

/// A stream that the test feeds. An empty piece ends it.
private final class Tap: InputStream {
    let pieces = Locked<[[UInt8]]>([])
    let fed = DispatchSemaphore(value: 0)
    let status = Locked(Stream.Status.notOpen)

    init() { super.init(data: Data()) }
    override func open() { status.with { $0 = .open } }
    override func close() { status.with { $0 = .closed } }
    override var streamStatus: Stream.Status { status.with { $0 } }

    func feed(_ text: String) {
        pieces.with { $0.append(Array(text.utf8)) }
        fed.signal()
    }

    override func read(_ buffer: UnsafeMutablePointer<UInt8>, maxLength: Int) -> Int {
        fed.wait()
        let piece = pieces.with { $0.removeFirst() }
        buffer.update(from: piece, count: piece.count)
        return piece.count
    }
}

func testUrlSession() async throws {
    try await test("a session gets whole bodies, its default headers, and gzip unpacked") { client, _ in
        let session = session(client) { $0.httpAdditionalHeaders = ["x-app": "rides", "Accept-Encoding": "br"] }
        let size = try await session.data(for: get("/bytes/3000000")).0.count
        var endings: [String] = []
        for request in [get("/header/x-app"), get("/header/x-app#part", ["X-App": "own"]), get("/header/accept-encoding"), get("/zipped/text")] {
            endings.append(await session.ending(request))
        }
        return size == 3_000_000 && same(endings, ["200 rides", "200 own", "200 br", "200 text"])
    }
    try await test("only the listed hosts are taken") { client, _ in
        let own = session(try client.withSystemRoots()).configuration.protocolClasses![0] as! URLProtocol.Type
        let urls = ["https://API.test/", "https://backup.test/", "http://api.test/", "https://other.test/"]
        return urls.map { own.canInit(with: URLRequest(url: URL(string: $0)!)) } == [true, true, false, false]
    }
    try await test("a request that must keep off cellular is left to the system, unless it has pins or is a payment") { client, name in
        var config = client.config()
        config.pins = [environment["PIN"]!]
        let plain = session(try client.withSystemRoots()) { $0.allowsCellularAccess = false }
        let pinned = session(try Client(config: config)) { $0.allowsCellularAccess = false }
        let endings = await [pinned.ending(get("/bytes/1")), plain.ending(post("/pay/\(name)", ["Idempotency-Key": name]))]
        let carriers = await [carrier(of: plain), carrier(of: session(client))]
        return same(carriers, ["system", "larkwire"]) && same(endings, Array(repeating: "not processed: invalidRequest", count: 2))
    }
    try await test("a delegate that decides on trust is passed over only for a client with pins") { client, name in
        var config = client.config()
        config.pins = [environment["PIN"]!]
        let plain = session(client, delegate: PinningDelegate())
        let pinned = session(try Client(config: config), delegate: PinningDelegate())
        let carriers = await [carrier(of: plain), carrier(of: pinned)]
        let ending = await plain.ending(post("/pay/\(name)", ["Idempotency-Key": name]))
        return same(carriers, ["system", "larkwire"]) && same(ending, "not processed: invalidRequest")
    }
    try await test("a cookie follows a redirect, and stays in its own session") { client, name in
        let rider = session(client)
        let stranger = session(client)
        let account = get("/account/\(name)")
        return await same([rider.ending(post("/open/login/\(name)")), rider.ending(account), stranger.ending(account)], ["200 ", "200 ", "401 "])
    }
    try await test("redirects are followed, and take no token to another host") { client, name in
        let session = session(client) { $0.httpAdditionalHeaders = ["Authorization": "token"] }
        let requests = [
            get("/go/on?_header_authorization"), get("/go/on?https:__backup.test_header_authorization"), get("/loop/\(name)"),
            post("/open/moved/\(name)"), post("/open/see-other/\(name)"),
            post("/open/moved/\(name)", ["Content-Length": "1"], stream: InputStream(data: Data("7".utf8))),
            post("/open/moved/\(name)", stream: InputStream(data: Data("7".utf8))),
        ]
        var endings: [String] = []
        for request in requests { endings.append(await session.ending(request)) }
        return same(endings, ["200 token", "200 ", "unknown", "200 paid 12.50", "200 2", "200 paid 7", "307 "])
    }
    try await test("a delegate can refuse a redirect") { client, name in
        await same(session(client, delegate: Delegate()).ending(get("/loop/\(name)")), "302 ")
    }
    try await test("a write whose redirect cannot be sent is not called unprocessed") { client, name in
        let request = post("/open/send-on/\(name)", body: "https://api.test:99999999/" + String(repeating: "é", count: 15_000))
        return await same(session(client).ending(request), "unknown")
    }
    try await test("a read gets its password from the storage or the delegate, and a write is not sent again") { client, name in
        let delegate = Delegate()
        delegate.passwords = ["wrong", "secret"]
        let keeper = session(client, keepPassword)
        let read = get("/locked/\(name)")
        let endings = await [session(client).ending(read), session(client, delegate: delegate).ending(read), keeper.ending(read), keeper.ending(post("/open/locked/\(name)"))]
        return try await count(client, name) == 1 && same(endings, ["401 ", "200 ", "200 ", "401 "])
    }
    try await test("a GET with a key or a method override is a write") { client, name in
        let keeper = session(client) { keepPassword($0) }
        let path = "/open/locked/\(name)"
        var endings: [String] = []
        for write in [get(path + "?_method=POST"), get(path, ["X-HTTP-Method-Override": "POST"]), get(path, ["Idempotency-Key": name])] {
            endings.append(await keeper.ending(write))
        }
        return same(endings, ["401 ", "401 ", "401 "])
    }
    try await test("a password goes with the cookie that its 401 has set, and with the app's others") { client, name in
        var endings: [String] = []
        for cookies in ["own=1; session=old", "own=1"] {
            endings.append(await session(client) { keepPassword($0) }.ending(get("/locked-anew/\(name)", ["Cookie": cookies])))
        }
        return same(endings, ["200 own=1; session=new", "200 own=1; session=new"])
    }
    try await test("and with a cookie of the same name for another path") { client, name in
        let keeper = session(client) { keepPassword($0) }
        _ = await keeper.ending(get("/path-cookie/locked-anew"))
        return same([await keeper.ending(get("/locked-anew/\(name)"))], ["200 session=narrow; session=new"])
    }
    try await test("a request with no indexing is spelled out, and its mark is not sent") { client, name in
        let session = session(client)
        let shop = String(repeating: name, count: 8)
        var read = get("/header/larkwire-no-indexing", ["x-shop": shop])
        for _ in 0..<8 { _ = await session.ending(read) }
        read.noIndexing = true
        guard await same(session.ending(read), "200 ") else { return false }
        read.url = URL(string: "\(url)/paused/\(name)")
        let task = session.dataTask(with: read) { _, _, _ in }
        task.resume()
        while LarkwireProtocol.call(of: task) == nil { try await Task.sleep(nanoseconds: 1_000_000) }
        let call = LarkwireProtocol.call(of: task)!
        _ = try await call.head()
        defer { task.cancel() }
        return call.metrics()!.requestHeaderBytes > shop.count / 2
    }
    try await test("only a declared payment is one, and it runs once") { client, name in
        let session = session(client)
        let declared = try await payment(client, "/pay/\(name)")
        let keyed = post("/pay/\(name)", ["Idempotency-Key": name, "Authorization": "rider"])
        let rebuilt = post("/pay/\(name)", declared.allHTTPHeaderFields!)
        let damaged = post("/pay/\(name)", ["larkwire-handle": "7"])
        var endings: [Substring] = []
        for request in [declared, declared, keyed, keyed, rebuilt, damaged, post("/pay/\(name)")] { endings.append(await session.ending(request).prefix(10)) }
        return try await count(client, name) == 2 && same(endings, Array(repeating: "200 paid 1", count: 5) + ["unknown", "400 no_key"])
    }
    try await test("a payment in doubt has its handle, and a payment's redirect is its result") { client, name in
        let session = session(client)
        let endings = try await [session.ending(payment(client, "/crash/\(name)")), session.ending(payment(client, "/pay-and-move/\(name)")), session.ending(post("/open/crash/\(name)"))]
        return try await count(client, name) == 3 && same(endings, ["unknown, with a handle", "307 ", "unknown"])
    }
    try await test("a write that is suspended and resumed is not sent again") { client, name in
        let delegate = Delegate()
        let session = session(client, delegate: delegate)
        let task = session.dataTask(with: post("/open/held/\(name)"))
        task.resume()
        try await untilCounted(client, name)
        task.suspend()
        task.resume()
        _ = await session.ending(get("/release/\(name)"))
        let ending = await delegate.next()
        return try await count(client, name) == 1 && same(ending, "paid 12.50")
    }
    try await test("a streamed body arrives whole, and one that fails or is used up does not arrive") { client, name in
        let session = session(client)
        let large = InputStream(data: Data(count: 20_000_000))
        let begun = InputStream(data: Data(count: 9))
        begun.open()
        var endings: [String] = []
        for stream in [large, InputStream(data: Data()), large, begun, InputStream(fileAtPath: "/no/such/file")!] {
            endings.append(await session.ending(post("/open/\(stream === large ? "upload" : "pay")/\(name)", stream: stream)))
        }
        return same(endings, ["200 20000000", "200 paid "] + Array(repeating: "not processed: invalidRequest", count: 3))
    }
    try await test("an upload task is never sent without its body") { client, name in
        do {
            return try await session(client).upload(for: post("/open/upload/\(name)"), from: Data(count: 7)).0 == Data("7".utf8)
        } catch {
            return !isAppleFoundation && same(describe(error), "not processed: invalidRequest")
        }
    }
    try await test("a declared stream goes both ways, and a cancel ends it and frees everything") { client, name in
        let delegate = Delegate()
        let tap = Tap()
        let task = session(client, delegate: delegate).dataTask(with: post("/open/echo/\(name)", ["larkwire-stream": "?1"], stream: tap))
        task.resume()
        for message in ["a", "b", "c"] {
            tap.feed(message)
            guard await same(delegate.next(), message) else { return false }
        }
        weak var call = LarkwireProtocol.call(of: task)
        guard try await call?.untilUploaded(bytes: 3) == 3 else { return false }
        task.cancel()
        try await untilCounted(client, name)
        while call != nil { try await Task.sleep(nanoseconds: 1_000_000) }
        tap.feed("late")
        while tap.streamStatus != .closed { try await Task.sleep(nanoseconds: 1_000_000) }
        let ending = await delegate.next()
        return try await count(client, name) == -1 && same(ending, "cancelled")
    }
    try await test("a request times out as URLSession's do") { client, name in
        do {
            _ = try await session(client) { $0.timeoutIntervalForRequest = 0.3 }.data(for: get("/hang/\(name)"))
            return false
        } catch let error as URLError {
            return error.code == .timedOut || describe(error) == "not processed: network"
        }
    }
    try await test("a latest value is refused, since tasks start in any order") { client, name in
        let ending = await session(client).ending(post("/open/pay/\(name)", ["larkwire-latest": "position"]))
        return try await count(client, name) == 0 && same(ending, "not processed: invalidRequest")
    }
}
