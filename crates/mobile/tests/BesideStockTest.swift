// The same calls through the stock URLSession and through Larkwire's. Run it with test.sh.
import Foundation
#if canImport(FoundationNetworking)
import FoundationNetworking
#endif

/// The same request, to the edge's own address, where the system finds it too.
func direct(_ request: URLRequest) -> URLRequest {
    var request = request
    request.url = URL(string: request.url!.absoluteString.replacingOccurrences(of: "api.test", with: environment["EDGE"]!))
    return request
}

/// Only Larkwire asks for just these codings.
func carrier(of session: URLSession) async -> String {
    let ending = await session.ending(direct(get("/header/accept-encoding")))
    return ending == "200 br, gzip" ? "larkwire" : ending.hasPrefix("200") ? "system" : ending
}

/// Runs `app` with stock configurations, and then with ones that have Larkwire. Both must give `wanted`.
private func both(_ behaviour: String, give wanted: [String], _ app: (() -> URLSessionConfiguration, Client, String) async throws -> [String]) async throws {
    for kind in ["system", "larkwire"] {
        try await test("\(behaviour) (\(kind))") { client, name in
            let configuration = { () -> URLSessionConfiguration in
                let made = URLSessionConfiguration.ephemeral
                if kind == "larkwire" { LarkwireProtocol.install(made, client: client, hosts: ["127.0.0.1"]) }
                return made
            }
            let (used, got) = try await (carrier(of: session(configuration())), app(configuration, client, name))
            return same(used, kind) && same(got, wanted)
        }
    }
}

/// Gathers one task's body, and notes where it is asked.
final class Gatherer: NSObject, URLSessionDataDelegate, @unchecked Sendable {
    let body = Locked("")
    let askers = Locked<[(URLSession, OperationQueue?)]>([])
    private let (ends, end) = AsyncStream<String>.makeStream()

    func urlSession(_: URLSession, dataTask: URLSessionDataTask, didReceive data: Data) {
        body.with { $0 += String(decoding: data, as: UTF8.self) }
    }

    func urlSession(_: URLSession, task: URLSessionTask, didCompleteWithError error: Error?) {
        end.yield(error.map(describe) ?? body.with { $0 })
    }

    func urlSession(_ session: URLSession, task: URLSessionTask, willPerformHTTPRedirection: HTTPURLResponse, newRequest: URLRequest, completionHandler: @escaping @Sendable (URLRequest?) -> Void) {
        askers.with { $0.append((session, OperationQueue.current)) }
        completionHandler(newRequest)
    }

    func urlSession(_ session: URLSession, task: URLSessionTask, didReceive: URLAuthenticationChallenge, completionHandler: @escaping @Sendable (URLSession.AuthChallengeDisposition, URLCredential?) -> Void) {
        askers.with { $0.append((session, OperationQueue.current)) }
        completionHandler(.useCredential, URLCredential(user: "rider", password: "secret", persistence: .none))
    }

    func ending() async -> String { await ends.first { _ in true }! }
}

func testBesideStock() async throws {
    try await both("60 requests at once each get their own answer", give: []) { configuration, _, _ in
        let session = session(configuration())
        var wrong: [String] = []
        for _ in 0..<50 {
            try await withThrowingTaskGroup(of: (Int, Int).self) { tiles in
                for size in 1...60 { tiles.addTask { (size, try await session.data(for: direct(get("/bytes/\(size)"))).0.count) } }
                for try await (size, got) in tiles where got != size { wrong.append("\(got) of \(size)") }
            }
        }
        return wrong
    }
    try await test("60 requests at once that are cancelled at any moment each end once") { client, _ in
        let session = session(client)
        let (ends, end) = AsyncStream<String>.makeStream()
        var endings = Set<String>()
        for _ in 0..<50 {
            // Not `data(for:)`: on Linux its cancel can deadlock with its own completion, in the stock session too.
            let tasks = (0..<60).map { _ in session.dataTask(with: get("/bytes/1")) { end.yield($2.map(describe) ?? "\($0!.count)") } }
            tasks.forEach { $0.resume() }
            for task in tasks {
                try await Task.sleep(nanoseconds: 100_000)
                task.cancel()
            }
            for await ending in ends.prefix(60) { endings.insert(ending) }
        }
        return same(endings.subtracting(["1", "cancelled"]), [])
    }
    try await both("each session keeps the settings that it was made with", give: ["personal", "account=1", "business", "", "guest", ""].map { "200 \($0)" }) { configuration, _, _ in
        let first = configuration()
        first.httpAdditionalHeaders = ["Authorization": "personal"]
        first.httpCookieStorage!.setCookie(cookie("account", "1"))
        let personal = session(first)
        let copy = first.copy() as! URLSessionConfiguration
        copy.httpAdditionalHeaders = ["Authorization": "business"]
        copy.httpCookieStorage = nil
        first.httpAdditionalHeaders = ["Authorization": "guest"]
        first.httpShouldSetCookies = false
        var endings: [String] = []
        for session in [personal, session(copy), session(first)] {
            for header in ["authorization", "cookie"] { endings.append(await session.ending(direct(get("/header/\(header)")))) }
        }
        return endings
    }
    try await both("a second resume changes nothing", give: ["paid 12.50", "first\nlast", "1"]) { configuration, client, name in
        var endings: [String] = []
        for request in [post("/open/held/\(name)"), get("/paused/\(name)")] {
            let delegate = Gatherer()
            let task = session(configuration(), delegate: delegate).dataTask(with: direct(request))
            task.resume()
            task.resume()
            try await untilCounted(client, name)
            _ = try await client.send(request: Request(url: "\(url)/release/\(name)"))
            endings.append(await delegate.ending())
        }
        return endings + ["\(try await count(client, name))"]
    }
    try await test("a suspended task hears nothing until it is resumed") { client, name in
        let delegate = Gatherer()
        let task = session(client, delegate: delegate).dataTask(with: post("/open/held/\(name)"))
        task.resume()
        try await untilCounted(client, name)
        let call = LarkwireProtocol.call(of: task)!
        task.suspend()
        _ = try await client.send(request: Request(url: "\(url)/release/\(name)"))
        _ = try await call.head()
        try await Task.sleep(nanoseconds: 100_000_000)
        let early = delegate.body.with { $0 }
        task.resume()
        return await same([early, delegate.ending()], ["", "paid 12.50"])
    }
    try await both("a stream is whole for a caller that awaits it, whatever the session's delegate", give: ["3000000"]) { configuration, _, _ in
        let request = direct(get("/bytes/3000000", ["larkwire-stream": "?1"]))
        return ["\(try await session(configuration(), delegate: Gatherer()).data(for: request).0.count)"]
    }
    try await test("a payment that misses Larkwire is refused") { client, name in
        let ending = await session(.ephemeral).ending(direct(try payment(client, "/open/pay/\(name)")))
        return try await count(client, name) == 0 && same(ending.prefix(16), "400 stray_handle")
    }
    try await both("a request's own timeout of 60 s holds over its session's", give: ["timed out", "200 paid 12.50"]) { configuration, client, name in
        let settings = configuration()
        settings.timeoutIntervalForRequest = 1
        let session = session(settings)
        var patient = direct(post("/open/held/\(name)"))
        patient.timeoutInterval = 60
        let waiting = Task { [patient] in await session.ending(patient) }
        try await untilCounted(client, name)
        let hasty = await Task { try await session.data(for: direct(get("/hang/\(name)"))) }.result
        guard case .failure(let error as URLError) = hasty, error.code == .timedOut else { return ["\(hasty)"] }
        try await Task.sleep(nanoseconds: 500_000_000)
        _ = try await client.send(request: Request(url: "\(url)/release/\(name)"))
        return await ["timed out", waiting.value]
    }
    try await both("an app's own cookie follows a redirect within its host", give: ["200 session=7", "200 session=7"]) { configuration, _, _ in
        let withDefault = configuration()
        withDefault.httpAdditionalHeaders = ["Cookie": "session=7"]
        let path = "/go/on?_header_cookie"
        return await [session(configuration()).ending(direct(get(path, ["Cookie": "session=7"]))), session(withDefault).ending(direct(get(path)))]
    }
    try await test("no cookie follows a redirect to another host, or outlives its replacement") { client, name in
        let scoped = session(client) { $0.httpCookieStorage!.setCookie(cookie("step", "1")) }
        let endings = await [
            scoped.ending(direct(get("/go/on?https:__backup.test_header_cookie"))),
            session(client).ending(get("/go/on?https:__backup.test_header_cookie", ["Cookie": "session=7"])),
            session(client).ending(post("/open/login/\(name)", ["Cookie": "session=0"])),
        ]
        return same(endings, ["200 ", "200 ", "200 "])
    }
    try await both("a delegate is asked on its queue, and given its session", give: ["200 ", "true", "true"]) { configuration, _, name in
        let delegate = Gatherer()
        let session = session(configuration(), delegate: delegate)
        _ = await session.ending(direct(get("/go/on?_count_\(name)")))
        let ending = await session.ending(direct(get("/locked/\(name)")))
        return [ending] + delegate.askers.with { $0 }.map { "\($0 === session && $1 === session.delegateQueue)" }
    }
    try await both("a request has the system's headers", give: ["200 application/x-www-form-urlencoded", "200 text/csv", "200 */*", "true"]) { configuration, _, _ in
        let session = session(configuration())
        return await [
            session.ending(direct(post("/open/header/content-type"))),
            session.ending(direct(post("/open/header/content-type", ["content-type": "text/csv"]))),
            session.ending(direct(get("/header/accept"))),
            "\(session.ending(direct(get("/header/user-agent"))).hasPrefix("200 main"))",
        ]
    }
    try await test("a 401 reaches the app, however its challenge ends") { client, name in
        let offers = ["Bearer", "Bearer realm=\"a\", Negotiate", "Bearer realm=a", "Negotiate YQ==", "Bearer,"]
        var shown: [String?] = []
        for offer in offers {
            let response = try await session(client).data(for: post("/open/offer/\(name)", body: offer)).1 as! HTTPURLResponse
            shown.append(response.value(forHTTPHeaderField: "www-authenticate")?.trimmingCharacters(in: .whitespaces))
        }
        return same(shown, offers)
    }
    try await test("a WebSocket is left to the system, unless there are pins") { rooted, name in
        let client = try rooted.withSystemRoots()
        var config = client.config()
        config.pins = ["sha256/\(String(repeating: "A", count: 43))="]
        var endings: [String] = []
        for own in [try Client(config: config), client] {
            let delegate = Gatherer()
            let socket = session(own, delegate: delegate).webSocketTask(with: URL(string: "wss://\(environment["EDGE"]!)/busy/\(name)")!)
            socket.resume()
            endings.append(await delegate.ending())
            if own !== client, (try? await socket.receive()) != nil { return false }
        }
        return same(endings.map { $0 == "not processed: invalidRequest" }, [true, false])
    }
}
