// Server-sent events as an asynchronous sequence. Add this file to the target that holds the bindings.
import Foundation

extension Client {
    /// The server-sent events of a GET, each once and in order, through tunnels, new networks and lost edges. Each loop has a
    /// stream of its own, which closes when the loop ends or its task is cancelled. A 204 ends the sequence.
    ///
    /// `freshHeaders` runs before each stream opens, and is told whether its last headers got 401. If it throws, or takes
    /// over 30 s, it is asked again after a pause. `onTrouble` hears why there is no stream, while the client goes on trying.
    public func subscribe(
        request: Request,
        freshHeaders: (@Sendable (_ wasUnauthorized: Bool) async throws -> [Header])? = nil,
        onTrouble: (@Sendable (_ reason: String) -> Void)? = nil
    ) -> ServerSentEvents {
        ServerSentEvents(client: self, request: request, freshHeaders: freshHeaders, onTrouble: onTrouble)
    }
}

/// The events of `Client.subscribe`.
public struct ServerSentEvents: AsyncSequence, AsyncIteratorProtocol {
    public typealias Element = Event

    let client: Client
    let request: Request
    let freshHeaders: (@Sendable (Bool) async throws -> [Header])?
    let onTrouble: (@Sendable (String) -> Void)?
    var feed: EventFeed?
    var unread: ArraySlice<Event> = []
    var hasEnded = false
    fileprivate var answering: Answering?

    init(client: Client, request: Request, freshHeaders: (@Sendable (Bool) async throws -> [Header])?, onTrouble: (@Sendable (String) -> Void)?) {
        (self.client, self.request, self.freshHeaders, self.onTrouble) = (client, request, freshHeaders, onTrouble)
    }

    public func makeAsyncIterator() -> Self { self }

    public mutating func next() async throws -> Event? {
        let feed = try feed ?? client.eventFeed(request: request, hasFreshHeaders: freshHeaders != nil)
        self.feed = feed
        while unread.isEmpty && !hasEnded {
            await withTaskCancellationHandler { await feed.untilNews() } onCancel: { feed.cancel() }
            let news = try feed.take()
            (unread, hasEnded) = (news.events[...], news.hasEnded)
            if let reason = news.trouble { onTrouble?(reason) }
            if let question = news.question, let freshHeaders { answering = Answering(question, with: freshHeaders) }
        }
        return unread.popFirst()
    }
}

/// One run of `freshHeaders`, which is cancelled once it is released.
private final class Answering {
    private let task: Task<Void, Never>

    init(_ question: HeadersQuestion, with freshHeaders: @escaping @Sendable (Bool) async throws -> [Header]) {
        task = Task {
            do {
                question.give(headers: try await freshHeaders(question.wasUnauthorized()))
            } catch {
                question.lack(reason: "\(error)")
            }
        }
    }

    deinit { task.cancel() }
}
