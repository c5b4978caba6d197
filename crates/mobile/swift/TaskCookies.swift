// Keeps a task with one user, whoever logs in or out while it is open.
import Foundation
#if canImport(FoundationNetworking)
import FoundationNetworking
#endif

/// A task's cookies. They are fixed when it is first sent, and only its own responses change them.
struct TaskCookies {
    private var cookies: [HTTPCookie] = []
    private let policy: HTTPCookie.AcceptPolicy

    /// Takes them from `storage`, and puts them on the task's first `request` unless that has its own.
    init(from storage: HTTPCookieStorage?, for request: inout URLRequest) {
        policy = storage?.cookieAcceptPolicy ?? .never
        guard let storage, let url = request.url else { return }
        cookies = storage.cookies ?? []
        let due = storage.cookies(for: url) ?? []
        if request.value(forHTTPHeaderField: "Cookie") == nil { request.cookiePairs = pairs(of: due) }
        // One that the request was due and does not carry may be a later user's.
        let sent = Set(request.cookiePairs)
        let unsent = Set(due.filter { !sent.isSuperset(of: pairs(of: [$0])) }.map(\.identity))
        cookies.removeAll { unsent.contains($0.identity) }
    }

    /// Puts them on a request that the app's delegate has left without any.
    func fill(_ request: inout URLRequest) {
        guard request.httpShouldHandleCookies, request.value(forHTTPHeaderField: "Cookie") == nil else { return }
        request.cookiePairs = pairs(of: jar(of: cookies), for: request)
    }

    /// Takes in the `new` cookies of the response to `request`, and gives `next`, which follows from it, its cookies.
    mutating func follow(_ request: URLRequest, whoseResponseSet new: [HTTPCookie], with next: inout URLRequest) {
        let kept = jar(of: cookies)
        // The others are the app's own, and have no scope but the request's origin.
        let known = Set(pairs(of: kept, for: request))
        var own = next.hasOrigin(of: request) ? request.cookiePairs.filter { !known.contains($0) } : []
        kept.cookieAcceptPolicy = policy
        for cookie in new { kept.setCookies([cookie], for: request.url, mainDocumentURL: request.mainDocumentURL) }
        cookies = kept.cookies ?? []

        let replaced = Set(pairs(of: jar(of: new.compactMap(\.undated)), for: next).map(name))
        own.removeAll { replaced.contains(name(of: $0)) }
        let ownNames = Set(own.map(name))
        next.cookiePairs = own + pairs(of: kept, for: next).filter { !ownNames.contains(name(of: $0)) }
    }
}

/// Apple's Foundation starts a new protocol after each redirect, so a task's cookies wait here in between.
enum RedirectedCookies {
    private struct Held {
        weak var task: URLSessionTask?
        let cookies: TaskCookies
    }

    private static let held = Locked<[Held]>([])

    static func keep(_ cookies: TaskCookies, of task: URLSessionTask?) {
        held.with { $0 = $0.filter { $0.task != nil && $0.task !== task } + [Held(task: task, cookies: cookies)] }
    }

    static func of(_ task: URLSessionTask?) -> TaskCookies? {
        held.with { $0.first { $0.task != nil && $0.task === task }?.cookies }
    }
}

/// A storage of its own, so that Foundation's rules say which cookies go where.
private func jar(of cookies: [HTTPCookie]) -> HTTPCookieStorage {
    let jar = URLSessionConfiguration.ephemeral.httpCookieStorage!
    cookies.forEach(jar.setCookie)
    return jar
}

private func pairs(of jar: HTTPCookieStorage, for request: URLRequest) -> [String] {
    pairs(of: request.url.flatMap(jar.cookies) ?? [])
}

private func pairs(of cookies: [HTTPCookie]) -> [String] { pairs(in: HTTPCookie.requestHeaderFields(with: cookies)["Cookie"]) }

private func pairs(in header: String?) -> [String] {
    (header ?? "").split(separator: ";").map { $0.trimmingCharacters(in: .whitespaces) }.filter { !$0.isEmpty }
}

private func name(of pair: String) -> String { String(pair.prefix { $0 != "=" }) }

private extension HTTPCookie {
    var identity: [String] { [name, domain, path] }

    /// One of the same name and scope that a storage keeps, even if this one is a deletion.
    var undated: HTTPCookie? { HTTPCookie(properties: [.name: name, .value: "1", .domain: domain, .path: path]) }
}

private extension URLRequest {
    var cookiePairs: [String] {
        get { pairs(in: value(forHTTPHeaderField: "Cookie")) }
        set { setValue(newValue.isEmpty ? nil : newValue.joined(separator: "; "), forHTTPHeaderField: "Cookie") }
    }
}
