// Carries a URLSession's requests. See docs/reference/swift.md, and journal/url-session.md for the reasons.
import Foundation
#if canImport(FoundationNetworking)
import FoundationNetworking

/// Linux's Foundation does less for a protocol than Apple's does. Both branches are compiled on both.
let isAppleFoundation = { false }()
#else
let isAppleFoundation = { true }()
#endif

/// What `install` was given. Every other setting is the session's own, since many can be made from one configuration.
struct Installation {
    let client: Client
    let hosts: Set<String>

    func lists(_ url: URL?, schemes: [String] = ["https"]) -> Bool {
        schemes.contains(url?.scheme?.lowercased() ?? "") && hosts.contains(url?.host?.lowercased() ?? "")
    }
}

/// Sends a session's requests through a ``Client``.
public class LarkwireProtocol: URLProtocol {
    private struct Registry {
        var installations: [ObjectIdentifier: Installation] = [:]
        var unusedClass: LarkwireProtocol.Type = LarkwireProtocol.self
        var calls: [ObjectIdentifier: Call] = [:]
    }

    private static let registry = Locked(Registry())
    private let delivery = Locked<Delivery?>(nil)
    /// On Linux a protocol is chosen before its session is known. So it hands on what `canInit` would have declined.
    private lazy var successor: URLProtocol? = {
        #if canImport(FoundationNetworking)
        guard let task, !Self.canInit(with: task) else { return nil }
        let later = Self.laterClasses(in: task.owningSession?.configuration ?? .default)
        let next = later.compactMap { $0 as? URLProtocol.Type }.first { $0.canInit(with: task) }
        return next?.init(task: task, cachedResponse: cachedResponse, client: nil)
        #else
        return nil
        #endif
    }()

    /// Has sessions that are made from `configuration` send their `https` requests for `hosts` through `client`.
    ///
    /// It keeps `client` for as long as the app runs, so call it once for each kind of session.
    /// If a delegate takes challenges, and so may check pins, `client` needs `Config.pins` to carry its requests.
    public static func install(_ configuration: URLSessionConfiguration, client: Client, hosts: [String]) {
        let installation = Installation(client: client, hosts: Set(hosts.map { $0.lowercased() }))
        // `canInit` is not told the session. So each installation is a class, or sessions would share clients.
        let own: LarkwireProtocol.Type = registry.with { registry in
            let own = registry.unusedClass
            registry.installations[ObjectIdentifier(own)] = installation
            registry.unusedClass = own.nextClass
            return own
        }
        configuration.protocolClasses = [own] + (configuration.protocolClasses ?? [])
    }

    /// The call that carries `task` just now, for its `uploaded()`, `setUrgency` and `metrics()`.
    public static func call(of task: URLSessionTask) -> Call? {
        registry.with { $0.calls[ObjectIdentifier(task)] }
    }

    override public class func canInit(with request: URLRequest) -> Bool {
        if request.declaresHandle { return true }
        guard let installation else { return false }
        guard hasPins || hasRoots else { return installation.lists(request.url) }
        // Linux's own protocol would follow another host's redirect to one of `hosts`, and ask no protocol again.
        let mayBeRedirected = !isAppleFoundation && ["http", "https"].contains(request.url?.scheme?.lowercased())
        return mayBeRedirected || installation.lists(request.url, schemes: ["https", "wss"])
    }

    override public class func canInit(with task: URLSessionTask) -> Bool {
        guard let request = task.currentRequest, canInit(with: request) else { return false }
        // The system would send a payment as a plain write, indexes headers, and knows neither pins nor roots. What
        // neither can send is taken, and refused.
        if request.declaresHandle || hasPins || hasRoots && !task.hasTrustDelegate { return true }
        guard installation?.lists(request.url) == true else { return false }
        if request.isPayment || request.noIndexing { return true }
        return installation?.client.mode() != .off && (try? session(toCarry: task)) != nil
    }

    override public class func canonicalRequest(for request: URLRequest) -> URLRequest { request }

    override public func startLoading() {
        if let successor { return successor.startLoading() }
        // A task has one exchange, although Linux's Foundation calls this at every `resume()`.
        if let begun = delivery.with({ $0 }) { return begun.resume() }
        if task?.isOver == true { return }
        let next = Delivery(to: self)
        delivery.with { $0 = next }
        let exchange: Exchange
        do {
            guard let installation = Self.installation else {
                throw refusal("add this protocol to a session with LarkwireProtocol.install")
            }
            let configuration = try Self.session(toCarry: task).configuration
            let isElsewhere = !request.declaresHandle && !installation.lists(request.url)
            let system = isElsewhere ? SystemLeg.session(with: Self.laterClasses(in: configuration)) : nil
            exchange = Exchange(installation, configuration, system: system, request: request, delivery: next)
        } catch {
            next.fail(error)
            return next.resume()
        }
        let key = task.map(ObjectIdentifier.init)
        next.start {
            var shown: Call?
            await exchange.run { call in
                shown = call
                if let key { Self.registry.with { $0.calls[key] = call } }
            }
            if let key { Self.registry.with { if $0.calls[key] === shown { $0.calls[key] = nil } } }
        }
    }

    override public func stopLoading() {
        if let successor { return successor.stopLoading() }
        // Linux's Foundation also calls this at `suspend()`, which only holds the delivery.
        if isAppleFoundation || task?.isOver != false { delivery.with { $0 }?.stop() }
    }

    /// The session of `task`, or the reason why Larkwire cannot carry it.
    private static func session(toCarry task: URLSessionTask?) throws -> URLSession {
        guard let task, let request = task.currentRequest, let session = task.owningSession,
              isAppleFoundation || task.loadingQueue != nil
        else { throw refusal("this Foundation does not show a task's session to a protocol: use Client.start") }
        if task is URLSessionWebSocketTask {
            throw refusal("Larkwire carries no WebSocket, and the system would not check Config.pins or Config.rootPem: open it in another session")
        }
        // The system sends this one, and Larkwire only watches its redirects. Linux has no setting that either would ignore.
        if !request.declaresHandle && installation?.lists(request.url) == false { return session }
        if session.configuration.limitsNetworks(request) {
            throw refusal("Larkwire cannot keep a request off cellular, expensive or constrained networks: allow them all")
        }
        if task.hasTrustDelegate && !hasPins {
            throw refusal("Larkwire cannot ask a delegate whether to trust a server: set Config.pins, or use a delegate that takes no challenges")
        }
        return session
    }

    private static var hasPins: Bool { installation?.client.config().pins.isEmpty == false }

    private static var hasRoots: Bool { installation?.client.config().rootPem != nil }

    private static func laterClasses(in configuration: URLSessionConfiguration) -> [AnyClass] {
        let classes = configuration.protocolClasses ?? []
        return Array(classes.dropFirst(classes.firstIndex { $0 == Self.self }.map { $0 + 1 } ?? 0))
    }

    private static var installation: Installation? { registry.with { $0.installations[ObjectIdentifier(self)] } }

    class var nextClass: LarkwireProtocol.Type { LaterProtocol<LarkwireProtocol>.self }
}

private final class LaterProtocol<Earlier>: LarkwireProtocol {
    override class var nextClass: LarkwireProtocol.Type { LaterProtocol<LaterProtocol>.self }
}

private extension URLSessionConfiguration {
    /// Only the system knows which networks these settings rule out.
    func limitsNetworks(_ request: URLRequest) -> Bool {
        #if canImport(FoundationNetworking)
        let others: [Bool] = []
        #else
        let others = [
            request.allowsExpensiveNetworkAccess, allowsExpensiveNetworkAccess,
            request.allowsConstrainedNetworkAccess, allowsConstrainedNetworkAccess,
        ]
        #endif
        return !request.allowsCellularAccess || !allowsCellularAccess || others.contains(false)
    }
}

extension URLRequest {
    static let handleHeader = "larkwire-handle"
    static let noIndexingHeader = "larkwire-no-indexing"
    /// They are for Larkwire, and never sent.
    static let ownHeaders = [handleHeader, noIndexingHeader]

    /// Declares the request a payment, with a handle from `Client.prepare`. It can then be sent any number of times,
    /// through a session that has ``LarkwireProtocol`` installed.
    ///
    /// It is kept in the header `larkwire-handle`, which every copy of the request has. Keep that secret out of logs.
    public var payment: Handle? {
        get { value(forHTTPHeaderField: Self.handleHeader).flatMap { try? Handle.parse(stored: $0) } }
        set { setValue(newValue?.stored(), forHTTPHeaderField: Self.handleHeader) }
    }

    /// For a URL or header with text from a stranger. Every value is spelled out, so that the request's size cannot confirm
    /// a guess at what other requests have carried. It is kept in the header `larkwire-no-indexing`.
    public var noIndexing: Bool {
        get { value(forHTTPHeaderField: Self.noIndexingHeader) != nil }
        set { setValue(newValue ? "?1" : nil, forHTTPHeaderField: Self.noIndexingHeader) }
    }

    func hasOrigin(of other: URLRequest) -> Bool {
        (url?.scheme, url?.host, url?.port) == (other.url?.scheme, other.url?.host, other.url?.port)
    }

    var declaresHandle: Bool { value(forHTTPHeaderField: Self.handleHeader) != nil }
    var isPayment: Bool {
        if value(forHTTPHeaderField: "Idempotency-Key") != nil { return honoursKey(method: httpMethod ?? "GET") }
        return declaresHandle && !hasSafeMethod
    }
    var isStream: Bool { value(forHTTPHeaderField: "larkwire-stream") == "?1" }
    var hasSafeMethod: Bool { hasNoEffect(httpMethod ?? "GET", nil, []) }
    var isRead: Bool { hasNoEffect(httpMethod ?? "GET", url?.query, Array((allHTTPHeaderFields ?? [:]).keys)) }
}

extension URLError {
    static let outcomeKey = "LarkwireOutcome"

    /// Whether the request may have run, if Larkwire has failed it. One that the app has cancelled may have.
    public var outcome: RequestError? { userInfo[Self.outcomeKey] as? RequestError }
}

private func hasNoEffect(_ method: String, _ query: String?, _ headerNames: [String]) -> Bool {
    isRead(method: method, query: query, headerNames: headerNames)
}

func refusal(_ reason: String) -> RequestError { .NotProcessed(kind: .invalidRequest, reason: reason) }

/// A value that any thread may use.
final class Locked<Value>: @unchecked Sendable {
    private let lock = NSLock()
    private var value: Value

    init(_ value: Value) { self.value = value }

    func with<Result>(_ body: (inout Value) -> Result) -> Result {
        lock.lock()
        defer { lock.unlock() }
        return body(&value)
    }
}
