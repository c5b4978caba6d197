//! The way from a worker to whatever answers its HTTP/3 requests.

use larkwire_runtime::Body;

use super::{RequestHead, Responder};

/// Answers one worker's HTTP/3 requests, from their fields as they were decoded.
///
/// A tower service is simpler to write, and is served through a handler too. One of your own is spared the `HeaderMap`s
/// and extensions, which matters to a proxy: see [`Listener::serve_handlers`](super::Listener::serve_handlers).
pub trait Handler {
    /// Begins a request. It is called within the visit to the request's connection, unless the request had to queue, so
    /// what it writes at once leaves with that visit's packets.
    ///
    /// It returns what is left to do, if anything is. The worker keeps that in place and polls it in its own turn, with
    /// no task of the runtime's. It must end once the client has [cancelled](Responder::unless_cancelled).
    fn handle(
        &self,
        head: RequestHead,
        body: Body,
        responder: Responder,
    ) -> Option<impl Future<Output = ()> + use<Self>>;
}
