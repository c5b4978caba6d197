// A task keeps the cookies of its first send, and only its own responses change them. Run it with test.sh.
import Foundation
#if canImport(FoundationNetworking)
import FoundationNetworking
#endif

func cookie(_ name: String, _ value: String, for domain: String = "127.0.0.1") -> HTTPCookie {
    HTTPCookie(properties: [.name: name, .value: value, .domain: domain, .path: "/"])!
}

private let bob = cookie("session", "bob", for: "api.test")
private let alice = cookie("session", "alice", for: "api.test")

private func logOut(_ storage: HTTPCookieStorage) { storage.cookies?.forEach(storage.deleteCookie) }

private func logInAlice(_ storage: HTTPCookieStorage) {
    [alice, cookie("csrf", "alice", for: "api.test"), cookie("session", "alice", for: "backup.test")].forEach(storage.setCookie)
}

private func session(_ client: Client, with cookies: [HTTPCookie]) -> URLSession {
    session(client) {
        cookies.forEach($0.httpCookieStorage!.setCookie)
        keepPassword($0)
    }
}

/// The cookies that `request` ends with, if the storage changes between making its task and resuming that.
private func cookies(of request: URLRequest, in session: URLSession, afterWaitingFor change: (HTTPCookieStorage) -> Void) async -> String {
    let (ends, end) = AsyncStream<String>.makeStream()
    let task = session.dataTask(with: request) { body, _, _ in end.yield(String(decoding: body ?? Data(), as: UTF8.self)) }
    change(session.configuration.httpCookieStorage!)
    task.resume()
    return await ends.first { _ in true } ?? ""
}

func testCookies() async throws {
    let users: [(String, [HTTPCookie], [String: String], String)] = [
        ("the storage's", [bob], [:], "session=bob"),
        ("the app's own", [], ["Cookie": "session=bob"], "session=bob"),
        ("the app's own, which the storage has too", [bob], ["Cookie": "session=bob"], "session=bob"),
        ("none", [], [:], ""),
    ]
    for (source, stored, headers, wanted) in users {
        for (event, change) in [("login", logInAlice), ("logout", logOut)] {
            try await test("a \(event) while a task is open leaves its redirects' cookies alone (\(source))") { client, name in
                let session = session(client, with: stored)
                async let ending = session.ending(get("/go-later/\(name)?_go_on?_header_cookie", headers))
                try await untilCounted(client, name)
                change(session.configuration.httpCookieStorage!)
                _ = try await client.send(request: Request(url: "\(url)/release/\(name)"))
                return await same(ending, "200 \(wanted)")
            }
        }
    }
    try await test("a redirect to another host has that host's cookies of the first send") { client, name in
        let session = session(client, with: [bob, cookie("session", "bob2", for: "backup.test")])
        async let ending = session.ending(get("/go-later/\(name)?https:__backup.test_header_cookie"))
        try await untilCounted(client, name)
        logInAlice(session.configuration.httpCookieStorage!)
        _ = try await client.send(request: Request(url: "\(url)/release/\(name)"))
        return await same(ending, "200 session=bob2")
    }
    try await test("a cookie that the task's own redirect or 401 deletes is not sent on") { client, name in
        var endings: [String] = []
        for path in ["/log-out/\(name)", "/locked-out/\(name)"] {
            endings.append(await session(client, with: [bob]).ending(get(path)))
            endings.append(await session(client, with: []).ending(get(path, ["Cookie": "own=1; session=bob"])))
        }
        return same(endings, ["200 ", "200 own=1", "200 ", "200 own=1"])
    }
    // Linux's Foundation puts the storage's cookies on a task when it makes it, where they look like the app's own.
    for (event, change) in [("login", logInAlice), ("logout", logOut)] {
        try await test("limit: a task that was made before a \(event) keeps its user, as one with its own cookie must") { client, _ in
            var endings: [String] = []
            for path in ["/header/cookie", "/go/on?_header_cookie"] {
                endings.append(await cookies(of: get(path), in: session(client, with: [bob]), afterWaitingFor: change))
                endings.append(await cookies(of: get(path, ["Cookie": "session=bob"]), in: session(client, with: []), afterWaitingFor: change))
            }
            return same(endings, Array(repeating: "session=bob", count: 4))
        }
    }
}
