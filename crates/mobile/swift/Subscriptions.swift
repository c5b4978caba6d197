// Server-sent events as an asynchronous sequence. Add this file to the target that holds the bindings.
import Foundation

extension Client {
    /// The server-sent events of a GET, each once and in order, through tunnels, new networks and lost edges. Each loop has a
    /// stream of its own, which closes when the loop ends or its task is cancelled. A 204 ends the sequence.
    ///
    /// `freshHeaders` runs before each stream opens, and is told whether its last headers got 401. If it throws, it is asked
    /// again after a pause. `onTrouble` hears why there is no stream, while the client goes on trying.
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

    public func makeAsyncIterator() -> Self { self }

    public mutating func next() async throws -> Event? {
        let feed = try feed ?? client.eventFeed(request: request, hasFreshHeaders: freshHeaders != nil)
        self.feed = feed
        while unread.isEmpty && !hasEnded {
            await withTaskCancellationHandler { await feed.untilNews() } onCancel: { feed.cancel() }
            let news = try feed.take()
            (unread, hasEnded) = (news.events[...], news.hasEnded)
            if let reason = news.trouble { onTrouble?(reason) }
            if let wasUnauthorized = news.wantsHeaders, let freshHeaders {
                let headers: [Header]
                do {
                    headers = try await freshHeaders(wasUnauthorized)
                } catch {
                    feed.lackHeaders(reason: "\(error)")
                    continue
                }
                try feed.giveHeaders(headers: headers)
            }
        }
        return unread.popFirst()
    }
}
