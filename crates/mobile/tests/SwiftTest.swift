// The Swift binding against a live edge. Run it with test.sh.
import Foundation
#if canImport(FoundationNetworking)
import FoundationNetworking
#endif

let url = "https://api.test"
let environment = ProcessInfo.processInfo.environment

/// With $ONLY, it runs only if its behaviour contains that.
func test(_ behaviour: String, _ body: (Client, String) async throws -> Bool) async throws {
    if let part = environment["ONLY"], !behaviour.contains(part) { return }
    let client = try Client(config: Config(edges: [environment["EDGE"]!], rootPem: environment["ROOT_PEM"]))
    guard try await body(client, UUID().uuidString) else { fatalError("failed: \(behaviour)") }
    FileHandle.standardOutput.write(Data("ok: \(behaviour)\n".utf8))
}

func count(_ client: Client, _ name: String) async throws -> Int {
    Int(String(decoding: try await client.send(request: Request(url: "\(url)/count/\(name)")).body, as: UTF8.self))!
}

func untilCounted(_ client: Client, _ name: String) async throws {
    while try await count(client, name) == 0 { try await Task.sleep(nanoseconds: 20_000_000) }
}

@main
struct SwiftTest {
    static func main() async throws {
        try await testUrlSession()
        try await testBesideStock()
        try await testTrust()
        try await testCookies()
        try await testSources()
        try await testSubscriptions()
        try await testOutbox()
        try await test("a file is uploaded with its progress") { client, name in
            let call = client.upload(request: Request(url: "\(url)/open/upload/\(name)", method: "POST"))
            let file = FileManager.default.temporaryDirectory.appendingPathComponent(name)
            try Data(count: 20_000_000).write(to: file)
            defer { try? FileManager.default.removeItem(at: file) }
            async let writing: Void = call.writeAll(InputStream(url: file)!)
            var steps: [Int64] = []
            for try await uploaded in call.progress() { steps.append(uploaded) }
            try await writing
            return try await call.response().body == Data("20000000".utf8) && steps.count > 2 && steps.last == 20_000_000
        }
        try await test("a file that is sent by its path leaves a record") { client, name in
            let file = FileManager.default.temporaryDirectory.appendingPathComponent(name)
            try Data(count: 20_000_000).write(to: file)
            defer { try? FileManager.default.removeItem(at: file) }
            let records = client.records()
            let response = try await client.send(request: Request(url: "\(url)/open/upload/\(name)", method: "PUT", bodyFile: file.path))
            let record = await records.first { _ in true }
            let waiting = Task { await records.first { _ in true } == nil }
            waiting.cancel()
            return await waiting.value && response.body == Data("20000000".utf8)
                && record?.ending == .complete && record?.requestBodyBytes == 20_000_000
        }
        try await test("when off, the system sends all but payments") { rooted, name in
            let client = try rooted.withSystemRoots()
            let configuration = URLSessionConfiguration.ephemeral
            LarkwireProtocol.install(configuration, client: client, hosts: ["127.0.0.1", "api.test"])
            let own = session(configuration)
            var carriers: [String] = []
            for mode in [Mode.off, .tcpOnly] {
                try client.setMode(mode: mode)
                carriers.append(await carrier(of: own))
            }
            try client.setMode(mode: .off)
            // Only Larkwire can find this host.
            var payment = URLRequest(url: URL(string: "\(url)/pay/\(name)")!)
            payment.httpMethod = "POST"
            payment.payment = try await client.prepare(request: Request(url: "\(url)/pay/\(name)", method: "POST"))
            for _ in 0..<2 { _ = await own.ending(payment) }
            return try await count(client, name) == 1 && carriers == ["system", "larkwire"]
        }
        try await test("an endless upload that is refused gives its response") { client, name in
            let call = client.upload(request: Request(url: "\(url)/upload/\(name)", method: "POST"))
            try await call.writeAll(AsyncStream { Data(count: 65_536) })
            return try await call.response().head.status == 400
        }
        try await test("a newer value replaces the one that waits, and an urgency can change") { client, name in
            let position = Request(url: "\(url)/open/held/\(name)", method: "PUT", latest: "position")
            let first = client.start(request: position)
            try await untilCounted(client, name)
            let older = client.start(request: position)
            let newer = client.start(request: position)
            try newer.setUrgency(urgency: 0)
            guard case .failure(RequestError.NotProcessed(.replaced, _)) = await Task(operation: { try await older.response() }).result else { return false }
            _ = try await client.send(request: Request(url: "\(url)/release/\(name)"))
            for call in [first, newer] { _ = try await call.response() }
            return try await count(client, name) == 2
        }
        try await test("a streamed body is whole") { client, _ in
            var size = 0
            for try await chunk in client.start(request: Request(url: "\(url)/bytes/3000000")).body() {
                size += chunk.count
            }
            return size == 3_000_000
        }
        try await test("a client uses the interface that it is handed") { client, _ in
            var config = client.config()
            config.tcpFallback = false
            let own = try Client(config: config)
            own.setNetworks(networks: ["lo", "lo0"].map { DeviceNetwork(name: $0, metered: true) })
            let response = try await own.send(request: Request(url: "\(url)/bytes/50000"))
            return response.body.count == 50_000 && own.meteredBytes() > 50_000
        }
        try await test("a stream goes both ways") { client, name in
            let call = client.open(request: Request(url: "\(url)/open/echo/\(name)", method: "POST"))
            let (pieces, outbox) = AsyncStream<Data>.makeStream()
            async let writing: Void = call.writeAll(pieces)
            outbox.yield(Data([0]))
            for try await echo in call.body() {
                if echo[0] < 49 { outbox.yield(Data([echo[0] + 1])) } else { outbox.finish() }
            }
            try await writing
            return try await count(client, name) == 50
        }
        try await test("a cancelled payment has its handle") { client, name in
            var payment = Request(url: "\(url)/held/\(name)", method: "POST", addKey: true)
            let call = client.start(request: payment)
            try await untilCounted(client, name)
            call.cancel()
            payment.handle = try await call.paymentHandle()
            _ = try await client.send(request: Request(url: "\(url)/release/\(name)"))
            let (status, runs) = (try await client.send(request: payment).head.status, try await count(client, name))
            return status == 200 && runs == 1
        }
        try await test("a response has its metrics") { client, _ in
            let metrics = try await client.start(request: Request(url: "\(url)/bytes/5000")).response().metrics
            return metrics.edge == environment["EDGE"] && metrics.responseBodyBytes == 5000 && metrics.finishedMs != nil
        }
        try await test("a pin is checked") { client, _ in
            var config = client.config()
            config.pins = [environment["PIN"]!]
            try await Client(config: config).connect()
            config.pins = ["sha256/\(String(repeating: "A", count: 43))="]
            do {
                try await Client(config: config).connect()
                return false
            } catch RequestError.NotProcessed(let kind, _) {
                return kind == .tls
            }
        }
        try await test("cancelling a task ends its request at the backend") { client, name in
            let call = client.start(request: Request(url: "\(url)/events/\(name)", urgency: 1))
            _ = try await call.head()
            let task = Task { try await call.response() }
            task.cancel()
            guard case .failure(RequestError.Cancelled) = await task.result else { return false }
            try await untilCounted(client, name)
            return true
        }
        try await test("a stored payment runs once") { client, name in
            var payment = Request(url: "\(url)/pay/\(name)", method: "POST", body: Data("12.50".utf8))
            let stored = try await client.prepare(request: payment).stored()
            for _ in 0..<2 {
                payment.handle = try Handle.parse(stored: stored)
                guard try await client.send(request: payment).body == Data("paid 12.50".utf8) else { return false }
            }
            return try await count(client, name) == 1
        }
        try await test("a payment in doubt gives its handle") { client, name in
            do {
                _ = try await client.send(request: Request(url: "\(url)/crash/\(name)", method: "POST", addKey: true))
                return false
            } catch RequestError.OutcomeUnknown(_, _, let handle) {
                return handle != nil
            }
        }
    }
}
