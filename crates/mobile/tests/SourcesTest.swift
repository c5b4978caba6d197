// Bodies whose writer stalls. Run it with test.sh.
import Foundation
#if canImport(FoundationNetworking)
import FoundationNetworking
#endif

/// A named pipe, and its writer.
private func pipe(_ name: String) -> (path: String, writer: FileHandle) {
    let path = NSTemporaryDirectory() + name
    mkfifo(path, 0o600)
    return (path, FileHandle(fileDescriptor: open(path, O_RDWR)))
}

/// How many of this process's descriptors have `path` open.
private func descriptors(of path: String) throws -> Int {
    let files = FileManager.default
    return try files.contentsOfDirectory(atPath: "/proc/self/fd").filter {
        (try? files.destinationOfSymbolicLink(atPath: "/proc/self/fd/\($0)")) == path
    }.count
}

private func soon(_ holds: () throws -> Bool) async throws -> Bool {
    for _ in 0..<3000 {
        if try holds() { return true }
        try await Task.sleep(nanoseconds: 10_000_000)
    }
    return false
}

/// An edge takes a short body whole, so only the backend itself answers before its end.
private let backend = "https://\(environment["NO_LEDGER"]!)"

private func backendsClient() async throws -> Client {
    let client = try Client(config: Config(rootPem: environment["ROOT_PEM"]))
    _ = try await client.send(request: Request(url: "\(backend)/count/nothing"))
    return client
}

func testSources() async throws {
    try await test("a stalled source with a length times out, also after a redirect") { client, name in
        try await client.connect()
        for (client, origin, action) in [(client, url, "upload"), (try await backendsClient(), backend, "moved-early")] {
            let (path, writer) = pipe(name + action)
            writer.write(Data(count: 400))
            var request = post("/open/\(action)/\(name)", ["Content-Length": "1000"], stream: InputStream(fileAtPath: path))
            request.url = URL(string: origin + request.url!.path)
            request.timeoutInterval = 1
            let code = Locked<URLError.Code?>(nil)
            session(client).dataTask(with: request) { _, _, error in code.with { $0 = (error as? URLError)?.code ?? .unknown } }.resume()
            guard try await soon({ code.with { $0 != nil } }), same(code.with { $0 }, .timedOut) else { return false }
        }
        return true
    }
    try await test("a payment whose file cannot be opened is not processed") { client, name in
        for length in ["5", "9000000", nil] {
            var payment = post("/pay/\(name)", ["Idempotency-Key": name], stream: InputStream(fileAtPath: "/no/such/file"))
            payment.setValue(length, forHTTPHeaderField: "Content-Length")
            guard await same(session(client).ending(payment), "not processed: invalidRequest") else { return false }
        }
        return true
    }
    try await test("known bug F1155, expected to show: with a fresh handle it ends as unknown") { client, name in
        let headers = try await payment(client, "/pay/\(name)").allHTTPHeaderFields!
        let request = post("/pay/\(name)", headers, stream: InputStream(fileAtPath: "/no/such/file"))
        return await same(session(client).ending(request), "unknown, with a handle")
    }
    try await test("a body follows a redirect that came before its end") { client, name in
        let (path, writer) = pipe(name)
        writer.write(Data("12".utf8))
        var request = post("/open/moved-early/\(name)", ["Content-Length": "5"], stream: InputStream(fileAtPath: path))
        request.url = URL(string: backend + request.url!.path)
        let session = session(try await backendsClient())
        let sending = Task { [request] in await session.ending(request) }
        guard try await soon({ try descriptors(of: path) == 2 }) else { return false }
        try await untilCounted(client, name)
        try await Task.sleep(nanoseconds: 100_000_000)
        writer.write(Data(".50".utf8))
        try writer.close()
        return await same(sending.value, "200 paid 12.50")
    }
    try await test("a cancelled upload lets go of its quiet source, and takes nothing from the next") { client, name in
        let (path, writer) = pipe(name)
        let send = { @Sendable in await session(client).ending(post("/open/upload/\(name)", stream: InputStream(fileAtPath: path))) }
        let write = { @Sendable in
            let call = client.upload(request: Request(url: "\(url)/open/upload/\(name)", method: "POST"))
            return (try? await call.writeAll(InputStream(fileAtPath: path)!)) == nil ? "cancelled" : "whole"
        }
        for upload in [send, write] {
            let task = Task(operation: upload)
            guard try await soon({ try descriptors(of: path) == 2 }) else { return false }
            task.cancel()
            guard await same(task.value, "cancelled"), try await soon({ try descriptors(of: path) == 1 }) else { return false }
        }
        let retry = Task(operation: send)
        guard try await soon({ try descriptors(of: path) == 2 }) else { return false }
        writer.write(Data(count: 7))
        try writer.close()
        return await same(retry.value, "200 7")
    }
}
