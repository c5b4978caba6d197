//! Server-sent events that outlive their connection and their edge.
//!
//! The `follower` decides, with its `parser` and its memory of `repeats`. The `driver` reads for it, and each `opening` is
//! an ordinary request of the client.

mod driver;
mod follower;
mod opening;
mod parser;
mod repeats;
#[cfg(test)]
mod tests;

use std::fmt;
use std::future::poll_fn;
use std::net::SocketAddr;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};

use futures_util::future::BoxFuture;
use http::{HeaderMap, Request};
use tokio::sync::{mpsc, watch};
use tokio_util::task::AbortOnDropHandle;

use self::driver::Driver;
use self::opening::Template;
pub use self::parser::MAX_EVENT_BYTES;
use crate::{Body, BoxError, Client, Error, MaxSilence};

/// How many events are read ahead of the app.
const READ_AHEAD: usize = 8;

/// The events of [`Client::subscribe`], each once and in order. Dropping it closes its stream.
#[derive(Debug)]
pub struct Subscription {
    events: mpsc::Receiver<Event>,
    /// `None` once its end has been reported.
    driver: Option<AbortOnDropHandle<Result<(), Error>>>,
    max_silence: MaxSilence,
    state: watch::Receiver<StreamState>,
}

/// One server-sent event.
#[derive(Clone, Debug, PartialEq, Eq, serde::Serialize)]
#[non_exhaustive]
pub struct Event {
    /// Its own ID, or else the last one before it, or else empty. As `last-event-id`, it asks for the events after it.
    pub id: String,
    /// Its type, which is `message` if it names none.
    pub event: String,
    /// Its lines of data, joined by line feeds.
    pub data: String,
}

/// Whether a subscription has a stream.
#[derive(Clone, Debug)]
pub enum StreamState {
    /// It has none, and is trying. This is what last went wrong, if anything did.
    Opening(Option<Error>),
    /// It has one, from this edge. That stays so through a tunnel: see [`Client::offline`].
    Open(SocketAddr),
}

/// A request extension that gives a subscription fresh headers, such as a token, each time that it opens a stream.
///
/// They replace the request's own of the same names. If the app fails to give them, it is asked again after a pause.
#[derive(Clone)]
pub struct FreshHeaders(Arc<HeaderSource>);

type HeaderSource = dyn Fn(Reopening) -> BoxFuture<'static, Result<HeaderMap, BoxError>> + Send + Sync;

/// What the app is told when it is asked for fresh headers.
#[derive(Clone, Copy, Debug)]
#[non_exhaustive]
pub struct Reopening {
    /// The last ones got 401, so the token must be renewed. The same headers again end the subscription.
    pub was_unauthorized: bool,
}

impl Client {
    /// Follows the server-sent events that a GET is answered with, through tunnels, new networks and lost edges.
    ///
    /// Whenever its stream ends, or the client moves to another edge, it opens another with `last-event-id`. The backend
    /// must then send what came after that event. The request may have [`FreshHeaders`] and a [`MaxSilence`].
    ///
    /// ```no_run
    /// # async fn run(client: larkwire::Client) -> Result<(), larkwire::BoxError> {
    /// let mut offers = client.subscribe(http::Request::get("https://api.example.com/offers").body(())?);
    /// while let Some(offer) = offers.next().await {
    ///     println!("{}", offer?.data);
    /// }
    /// # Ok(()) }
    /// ```
    pub fn subscribe(&self, mut request: Request<impl Into<Body>>) -> Subscription {
        let max_silence = request.extensions_mut().get_or_insert_default::<MaxSilence>().clone();
        let (sender, events) = mpsc::channel(READ_AHEAD);
        let (states, state) = watch::channel(StreamState::Opening(None));
        let template = Template::new(self.clone(), request.map(Into::into));
        let driver = tokio::spawn(async move {
            let (template, last_id) = template?;
            Driver::new(template, last_id, sender, states).run().await
        });
        Subscription { events, driver: Some(AbortOnDropHandle::new(driver)), max_silence, state }
    }
}

impl Subscription {
    /// Waits for the next event. Dropping the future loses none.
    ///
    /// It gives `None` once the backend has answered 204. An error is the end too, and is one that trying again would
    /// not mend, such as a 404.
    pub async fn next(&mut self) -> Option<Result<Event, Error>> {
        poll_fn(|cx| futures_util::Stream::poll_next(Pin::new(self), cx)).await
    }

    /// How soon it notices that its edge has fallen silent. Lengthen that while the app is in the background.
    pub fn max_silence(&self) -> &MaxSilence {
        &self.max_silence
    }

    /// Follows whether it has a stream, as for a banner or a log.
    pub fn state(&self) -> watch::Receiver<StreamState> {
        self.state.clone()
    }
}

impl futures_util::Stream for Subscription {
    type Item = Result<Event, Error>;

    fn poll_next(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<Option<Self::Item>> {
        if let Some(event) = ready!(self.events.poll_recv(cx)) {
            return Poll::Ready(Some(Ok(event)));
        }
        let Some(driver) = &mut self.driver else { return Poll::Ready(None) };
        let end = ready!(Pin::new(driver).poll(cx)).unwrap_or_else(|cause| Err(driver::stopped(cause)));
        self.driver = None;
        Poll::Ready(end.err().map(Err))
    }
}

impl FreshHeaders {
    /// `source` may take up to 30 s.
    pub fn new<F>(source: impl Fn(Reopening) -> F + Send + Sync + 'static) -> Self
    where
        F: Future<Output = Result<HeaderMap, BoxError>> + Send + 'static,
    {
        Self(Arc::new(move |reopening| Box::pin(source(reopening))))
    }
}

impl fmt::Debug for FreshHeaders {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_struct("FreshHeaders").finish_non_exhaustive()
    }
}
