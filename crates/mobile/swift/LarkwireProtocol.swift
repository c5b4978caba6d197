// Carries a URLSession's requests. See docs/swift.md, and journal/url-session.md for the reasons.
import Foundation
#if canImport(FoundationNetworking)
import FoundationNetworking

/// Linux's Foundation does less for a protocol than Apple's does. Both branches are compiled on both.
let isAppleFoundation = { false }()
#else
let isAppleFoundation = { true }()
#endif

/// What one session's requests are sent with.
struct Installation {
    let client: Client
    let hosts: Set<String>
    let configuration: URLSessionConfiguration

    func lists(_ url: URL?) -> Bool {
        url?.scheme?.lowercased() == "https" && hosts.contains(url?.host?.lowercased() ?? "")
    }

    /// Only the system knows which networks these settings rule out.
    func limitsNetworks(_ request: URLRequest) -> Bool {
        #if canImport(FoundationNetworking)
        let others: [Bool] = []
        #else
        let others = [
            request.allowsExpensiveNetworkAccess, configuration.allowsExpensiveNetworkAccess,
            request.allowsConstrainedNetworkAccess, configuration.allowsConstrainedNetworkAccess,
        ]
        #endif
        return !request.allowsCellularAccess || !configuration.allowsCellularAccess || others.contains(false)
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

    /// Has sessions that are made from `configuration` send their `https` requests for `hosts` through `client`.
    ///
    /// It keeps both for as long as the app runs, so call it once for each kind of session.
    public static func install(_ configuration: URLSessionConfiguration, client: Client, hosts: [String]) {
        let installation = Installation(client: client, hosts: Set(hosts.map { $0.lowercased() }), configuration: configuration)
        // A protocol is not told its session. So each installation is a class, or sessions would share cookies.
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
        // The system would send a payment as a plain write.
        if request.declaresHandle { return true }
        guard let installation, installation.lists(request.url) else { return false }
        // Nor does it know the client's pins. What neither can send rightly is taken, and refused.
        return !installation.limitsNetworks(request) || request.isPayment || !installation.client.config().pins.isEmpty
    }

    override public class func canInit(with task: URLSessionTask) -> Bool {
        guard let request = task.currentRequest, !(task is URLSessionWebSocketTask) else { return false }
        return canInit(with: request)
    }

    override public class func canonicalRequest(for request: URLRequest) -> URLRequest { request }

    override public func startLoading() {
        let next = Delivery(to: self)
        // A task that is suspended and resumed is stopped and started again.
        let earlier = delivery.with { current in
            defer { current = next }
            return current
        }
        if let earlier, earlier.hasBegun || !request.isRead || request.httpBodyStream != nil {
            let reason = "the task was suspended after its request had begun"
            return next.fail(RequestError.OutcomeUnknown(kind: .network, reason: reason, handle: request.payment))
        }
        guard let installation = Self.installation else {
            return next.fail(refusal("add this protocol to a session with LarkwireProtocol.install"))
        }
        let exchange = Exchange(installation, request: request, delivery: next)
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
        delivery.with { $0 }?.stop()
    }

    private static var installation: Installation? { registry.with { $0.installations[ObjectIdentifier(self)] } }

    class var nextClass: LarkwireProtocol.Type { LaterProtocol<LarkwireProtocol>.self }
}

private final class LaterProtocol<Earlier>: LarkwireProtocol {
    override class var nextClass: LarkwireProtocol.Type { LaterProtocol<LaterProtocol>.self }
}

extension URLRequest {
    static let handleHeader = "larkwire-handle"

    /// Declares the request a payment, with a handle from `Client.prepare`. It can then be sent any number of times,
    /// through a session that has ``LarkwireProtocol`` installed.
    ///
    /// It is kept in the header `larkwire-handle`, which every copy of the request has. Keep that secret out of logs.
    public var payment: Handle? {
        get { value(forHTTPHeaderField: Self.handleHeader).flatMap { try? Handle.parse(stored: $0) } }
        set { setValue(newValue?.stored(), forHTTPHeaderField: Self.handleHeader) }
    }

    var declaresHandle: Bool { value(forHTTPHeaderField: Self.handleHeader) != nil }
    var isPayment: Bool { !isRead && (declaresHandle || value(forHTTPHeaderField: "Idempotency-Key") != nil) }
    var isRead: Bool { hasNoEffect(httpMethod ?? "GET") }
}

extension URLError {
    static let outcomeKey = "LarkwireOutcome"

    /// Whether the request may have run, if Larkwire has failed it. One that the app has cancelled may have.
    public var outcome: RequestError? { userInfo[Self.outcomeKey] as? RequestError }
}

private func hasNoEffect(_ method: String) -> Bool { isRead(method: method) }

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
