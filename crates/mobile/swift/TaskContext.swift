// What a protocol must know of a task, and Foundation's public interface does not tell. See journal/url-session.md.
import Foundation
#if canImport(FoundationNetworking)
import FoundationNetworking
#endif

extension URLSessionTask {
    /// The session that made it, unless this Foundation hides that.
    var owningSession: URLSession? {
        #if canImport(FoundationNetworking)
        field("session", of: self) as? URLSession
        #else
        responds(to: NSSelectorFromString("session")) ? value(forKey: "session") as? URLSession : nil
        #endif
    }

    /// On Linux, the queue that calls `startLoading`, and guards the session's table of tasks.
    var loadingQueue: DispatchQueue? { field("workQueue", of: self) as? DispatchQueue }

    /// On Linux, whether its body is known to go to a delegate, and not to a completion handler. Ask on `loadingQueue`.
    var isReadByDelegate: Bool {
        guard let session = owningSession, let table = field("taskRegistry", of: session),
              let behaviours = field("behaviours", of: table) as? [Int: Any], let behaviour = behaviours[taskIdentifier]
        else { return false }
        return "\(behaviour)" == "callDelegate"
    }

    var isOver: Bool { [.canceling, .completed].contains(state) }

    /// Whether the system would ask a delegate if the server is to be trusted.
    var hasTrustDelegate: Bool {
        var delegates: [URLSessionDelegate?] = [owningSession?.delegate]
        if #available(iOS 15, macOS 12, tvOS 15, watchOS 8, *) { delegates.append(delegate) }
        #if canImport(FoundationNetworking)
        return delegates.contains { $0 is AskedAboutTrust }
        #else
        let methods = ["URLSession:didReceiveChallenge:completionHandler:", "URLSession:task:didReceiveChallenge:completionHandler:"]
        return delegates.contains { one in methods.contains { one?.responds(to: NSSelectorFromString($0)) == true } }
        #endif
    }
}

#if canImport(FoundationNetworking)
/// Linux's Foundation asks no delegate about trust. With this, a test's delegate stands for one that Apple's would ask.
protocol AskedAboutTrust {}
#endif

extension URLRequest {
    /// Whether its `timeoutInterval` holds over its session's.
    var hasOwnTimeout: Bool {
        let fresh = URLRequest(url: URL(fileURLWithPath: "/"))
        return timeoutInterval != fresh.timeoutInterval || notesNewTimeout != fresh.notesNewTimeout
    }

    /// On Linux a request has a private mark that its timeout has been set. Only setting it for the first time changes that.
    private var notesNewTimeout: Bool {
        var probe = self
        // The first change gives a copy its own storage.
        probe.cachePolicy = cachePolicy
        let before = withUnsafeMutableBytes(of: &probe) { Array($0) }
        probe.timeoutInterval = timeoutInterval
        return withUnsafeMutableBytes(of: &probe) { Array($0) } != before
    }
}

private func field(_ name: String, of object: Any) -> Any? {
    let classes = sequence(first: Mirror(reflecting: object)) { $0.superclassMirror }
    return classes.lazy.compactMap { $0.descendant(name) }.first
}
