//! A client that keeps one connection to one of several edges, and retries what is safe.
//!
//! ```no_run
//! # async fn run() -> Result<(), larkwire::BoxError> {
//! let client = larkwire::Client::builder().edge("edge1.example.com").edge("edge2.example.com").build()?;
//! let response = client.send(http::Request::get("https://api.example.com/orders/7").body(())?).await?;
//! let order = response.into_body().bytes(1 << 20).await?;
//! # Ok(()) }
//! ```
//!
//! A request ends exactly once: with a response, with an [`Error`] whose [`Outcome`] says whether it may
//! have run, or by being dropped. Until its deadline, the client sends it again if
//!
//! - the last attempt was not processed,
//! - it is a read, or a PUT or DELETE that is marked [`SafeToRunLate`], or
//! - it has an idempotency key, and the edge has a ledger that holds it to one execution.
//!
#![doc = include_str!("details.md")]

// From the request down: a `call` makes attempts, each on a `link` that its `route` gives it. The route's `navigator`
// decides which that is.
mod announcement;
mod authority;
mod backoff;
mod builder;
mod call;
mod connectivity;
mod context;
mod download;
mod early;
mod host;
mod latest;
mod link;
mod metrics;
mod mode;
mod moment;
mod navigator;
mod order;
#[cfg(feature = "opentelemetry")]
mod otel;
#[cfg(unix)]
pub mod outbox;
mod overload;
mod oversight;
mod own_questions;
mod peer_kind;
mod prepared;
mod proxy;
mod record;
mod rest;
mod route;
mod saved_state;
mod server_time;
mod shed;
mod subscription;
mod success;
mod tcp;
mod timeouts;
mod upload;
mod window;

use std::fmt;
use std::sync::Arc;
use std::task::{Context, Poll};

use futures_util::future::{BoxFuture, join_all};
use http::{Request, Response};
pub use larkwire_h3::qpack::Minter;
pub use larkwire_h3::quic::SecondPath;
pub use larkwire_runtime::file::UnsendableFile;
use tokio::time::Instant;

pub use self::authority::{EdgeHost, ForeignHost};
pub use self::builder::{BuildError, Builder};
use self::call::Call;
use self::call::payments::status_query;
pub use self::call::{Keyed, SafeToRunLate, Status};
pub use self::latest::Latest;
pub use self::metrics::{Attempts, Meter, Metrics, Stats};
pub use self::mode::{Mode, NoTcp};
#[cfg(feature = "opentelemetry")]
pub use self::otel::MintedIds;
pub use self::oversight::{CheckPeer, Peer, SentHandle};
pub use self::peer_kind::NotAnEdge;
#[doc(hidden)]
pub use self::prepared::HandleUnused;
use self::prepared::Prepared;
pub use self::proxy::ProxyRefused;
pub use self::record::{Attempt, AttemptResult, Ending, Record, Recorder, Records};
use self::record::{Closer, Log};
use self::route::Routes;
pub use self::saved_state::SavedState;
pub use self::subscription::{Event, FreshHeaders, MAX_EVENT_BYTES, Reopening, StreamState, Subscription};
pub use self::success::Streaming;
pub use self::upload::{REPLAY_LIMIT, ReplayLimit};
pub use crate::message::NoIndexing;
use crate::networks::Change;
pub use crate::networks::{DeviceNetwork, Metering};
use crate::payment::{self, Handle};
pub use crate::untimed::UntimedBody;
use crate::{Body, BoxError, Connection, Error, ErrorKind, Outcome};

/// Sends requests. Clones share their connection, so an app needs just one.
///
/// It connects when first used, and must be used inside a tokio runtime.
#[derive(Clone)]
pub struct Client {
    routes: Arc<Routes>,
}

impl Client {
    /// Starts from the defaults: no edges, and the platform's trust store.
    pub fn builder() -> Builder {
        Builder::default()
    }

    /// Sends a request with an absolute `https` URI, and waits for the head of its response.
    ///
    /// All attempts share one deadline, the `head` of the request's [`Timeouts`](crate::Timeouts)
    /// extension or else of the builder's. A write with no idempotency key is never repeated once it may have
    /// run, unless it is [`SafeToRunLate`]. Only the app makes it a payment: see [`Keyed`].
    /// Dropping the future or the response's body cancels the request.
    pub async fn send(&self, request: Request<impl Into<Body>>) -> Result<Response<Body>, Error> {
        // An app's future holds this one, and is copied whole at each move and spawn.
        Box::pin(self.run(request.map(Into::into), self.routes.context().readers.clone())).await
    }

    /// For a wrapper's own question, which is no request of the app's: [`Self::send`] that leaves no [`Record`].
    #[doc(hidden)]
    pub async fn send_unrecorded(&self, request: Request<impl Into<Body>>) -> Result<Response<Body>, Error> {
        Box::pin(self.run(request.map(Into::into), record::Readers::default())).await
    }

    async fn run(
        &self,
        mut request: Request<Body>,
        readers: record::Readers,
    ) -> Result<Response<Body>, Error> {
        let log = Log::new(request.method(), request.uri());
        if let Some(recorder) = request.extensions_mut().remove::<Recorder>() {
            recorder.follow(&log);
        }
        let closer = Closer::new(log.clone(), readers);
        let call = Call::new(&self.routes, request, log).await;
        closer.follow(match call {
            Ok(call) => download::fetch(call).await,
            Err(error) => Err(error),
        })
    }

    /// The [`Record`] of each request that ends from now on, failed and cancelled ones too.
    ///
    /// ```no_run
    /// # async fn run(client: larkwire::Client) {
    /// let mut records = client.records();
    /// while let Some(record) = records.next().await {
    ///     println!("{} {:?} after {:?}", record.uri.path(), record.ending, record.ended);
    /// }
    /// # }
    /// ```
    pub fn records(&self) -> Records {
        self.routes.context().readers.add()
    }

    /// The extension for a request that carries the newest value of `name`, and so replaces older ones.
    pub fn latest(&self, name: &str) -> Latest {
        self.routes.context().names.next(name)
    }

    /// Gives a payment its [`Handle`] before it is sent. Store the handle, then [`send`](Self::send) the request.
    ///
    /// The handle names the edge's ledger and its time, so this takes a round trip unless the connection is new. A key
    /// that the request already has is kept. A plain server has no ledger, so for one this fails.
    ///
    /// Once the handle has been stored or resumed, or a clone of the request has been sent and not refused, every
    /// failure of the first `send` is [`Outcome::OutcomeUnknown`].
    pub async fn prepare<B>(&self, request: &mut Request<B>) -> Result<Handle, Error> {
        if let Some(prepared) = request.extensions().get::<Prepared>() {
            return Ok(prepared.handle().clone());
        }
        let key = request.headers().get(payment::KEY).cloned();
        let prepared = Box::pin(Call::for_handle(&self.routes, request)?.prepare(key)).await?;
        let handle = prepared.handle().clone();
        request.extensions_mut().insert(prepared);
        Ok(handle)
    }

    /// Sends a payment that may have been sent before. It runs now if it never has, and otherwise its first
    /// response is replayed.
    ///
    /// The method, URI and body must mean what they did. Headers, such as a token, may differ, but another host or
    /// `idempotency-key` is refused. Any failure or refusal is [`Outcome::OutcomeUnknown`].
    pub async fn resume(
        &self,
        handle: &Handle,
        mut request: Request<impl Into<Body>>,
    ) -> Result<Response<Body>, Error> {
        request.extensions_mut().insert(self.routes.context().prepared.resume(handle));
        self.send(request).await
    }

    /// Asks what became of a payment, without running it. `request` gives the payment's URI and the caller's
    /// credentials. Its method and body are not used.
    pub async fn status<B>(&self, handle: &Handle, request: Request<B>) -> Result<Status, Error> {
        if handle.stamp().is_none() {
            return Ok(Status::Unknown);
        }
        let query = status_query(handle, request);
        Status::from_answer(self.send(query).await?, handle).await
    }

    /// Connects to an edge now, so that the first request need not wait for a handshake.
    pub async fn connect(&self) -> Result<(), Error> {
        let route = self.routes.to_edges().ok_or_else(|| {
            Error::new(
                Outcome::NotProcessed,
                ErrorKind::InvalidRequest,
                "this client has no edge to connect to",
            )
        })?;
        let limit = self.routes.context().timeouts.map_or(timeouts::ORDINARY, |it| it.head);
        let deadline = crate::deadline::after(Instant::now(), limit);
        route.link(route::Need::answering_by(deadline)).await.map(drop)
    }

    /// The server that `request` would go to now. This connects if need be, and sends nothing.
    ///
    /// It fails with [`ForeignHost`] as the request would. A later attempt may meet another server: see [`CheckPeer`].
    pub async fn peer<B>(&self, request: &Request<B>) -> Result<Peer, Error> {
        Call::bodiless(&self.routes, request)?.peer().await
    }

    /// The same, but for a read that can go as early data it gives that data's server, and waits for no handshake.
    ///
    /// Only that server can read early data. The handshake may yet show another, which [`CheckPeer`] is then asked about.
    pub async fn early_peer<B>(&self, request: &Request<B>) -> Result<Peer, Error> {
        if !crate::semantics::profile(request.method(), request.uri(), request.headers()).may_go_early() {
            return self.peer(request).await;
        }
        Call::bodiless(&self.routes, request)?.early_peer().await
    }

    /// The edge that is connected now, if it seems alive and speaks for the request's host. This needs no runtime.
    #[doc(hidden)]
    pub fn connected_peer(&self, head: &http::request::Parts) -> Option<Peer> {
        let link = self.routes.to_edges()?.current()?;
        if !link.takes_requests() || link.may_have_idled_out() || self.is_offline() {
            return None;
        }
        if head.extensions.get::<EdgeHost>().is_none() {
            authority::check(&head.uri, &link.target, || link.certificates(), self.routes.context()).ok()?;
        }
        Some(Peer::of(&link, self.routes.context()))
    }

    /// Sends no new request over a connection that has shown `peer`'s certificates, and resumes no TLS session with it.
    ///
    /// A connection, and each that is resumed from it, keeps a certificate that its server has since replaced.
    pub fn forget_peer(&self, peer: &Peer) {
        self.routes.all().iter().for_each(|route| route.forget(peer));
    }

    /// Tells the client that the device is on another network, as when Wi-Fi gives way to cellular.
    ///
    /// Connections move to a new socket with their requests. Without this call the client recovers by itself,
    /// but only after noticing the silence.
    pub fn network_changed(&self) {
        self.routes.network_changed();
    }

    /// Hands the client the device's networks, the preferred one first. Call it again whenever they change.
    ///
    /// Each HTTP/3 connection then keeps a path on the first two, and uses the second while the first is late or
    /// failing. With an empty list, as at first, the system chooses one network.
    ///
    /// ```
    /// use larkwire::client::{DeviceNetwork, Metering};
    /// # fn run(client: &larkwire::Client) {
    /// client.set_networks([
    ///     DeviceNetwork::interface("wlan0", Metering::Unmetered),
    ///     DeviceNetwork::interface("wwan0", Metering::Metered),
    /// ]);
    /// # }
    /// ```
    pub fn set_networks(&self, networks: impl IntoIterator<Item = DeviceNetwork>) {
        self.on_networks(self.routes.context().quic.networks.set(networks));
    }

    /// The UDP payload that this client has sent and received on metered networks.
    pub fn metered_bytes(&self) -> u64 {
        self.routes.context().quic.networks.metered_bytes()
    }

    /// Leaves metered networks once [`metered_bytes`](Self::metered_bytes) reaches `bytes`. There is no cap at first.
    ///
    /// While all of the networks are metered, the preferred one stays in use.
    pub fn set_metered_cap(&self, bytes: Option<u64>) {
        self.on_networks(self.routes.context().quic.networks.set_metered_cap(bytes));
    }

    /// Lets tiles and other bulk responses come over both networks at once, until three quarters of
    /// [the cap](Self::set_metered_cap) are spent.
    ///
    /// A screen of tiles then loads in about two thirds of the time. It is off at first, since the second network carries
    /// up to half of the bytes, which may cost the user money, and its radio stays awake. Turn it on when the user has
    /// agreed to that (journal/tiles-on-both-networks.md).
    pub fn set_bulk_on_both_networks(&self, is_allowed: bool) {
        self.routes.context().quic.networks.set_bulk_on_both(is_allowed);
    }

    /// Connections follow the list by themselves. Dials that wait, or that are under way on a lost network, do not.
    fn on_networks(&self, change: Change) {
        let is_searching = self.is_offline() || !self.routes.links().iter().any(|link| link.takes_requests());
        if change == Change::Complete || change == Change::Partial && is_searching {
            self.network_changed();
        }
    }

    /// Whether requests are waiting, and nothing at all has answered for about two seconds.
    ///
    /// They go on waiting until their own deadlines. An idle client sends nothing, and so is never offline.
    pub fn is_offline(&self) -> bool {
        *self.offline().borrow()
    }

    /// Follows [`is_offline`](Self::is_offline), as for a banner.
    pub fn offline(&self) -> tokio::sync::watch::Receiver<bool> {
        self.routes.context().connectivity.subscribe()
    }

    /// Replaces the list of edges, each written as for [`Builder::edge`].
    ///
    /// If the current edge is not on it, open requests finish there and new ones go elsewhere. On an error
    /// nothing changes.
    pub fn set_edges(&self, edges: impl IntoIterator<Item: ToString>) -> Result<(), BuildError> {
        let edges = builder::parse_edges(edges.into_iter().map(|edge| edge.to_string()))?;
        let route = self.routes.to_edges().filter(|_| !edges.is_empty()).ok_or(BuildError::NoEdges)?;
        if let Some(proxy) = &self.routes.context().proxy {
            edges.iter().try_for_each(|edge| proxy.check(&edge.host))?;
        }
        route.set_edges(edges);
        Ok(())
    }

    /// A source of trace IDs, span IDs and UUIDs that cost about a byte each in a request's headers.
    ///
    /// Its key is this client's alone, and goes only to configured edges. They can predict every ID, so never
    /// use one as an idempotency key or a secret. To any other server an ID is sent in full.
    pub fn minter(&self) -> &Minter {
        &self.routes.context().minter
    }

    /// What this client has learned about its edges, for [`Builder::restore`] after the app restarts.
    pub fn save(&self) -> SavedState {
        self.routes.save()
    }

    /// Waits until the client has ended its present search for a better edge, which takes a few seconds at a launch.
    ///
    /// Requests never wait for that. It is for a program that would otherwise [`save`](Self::save) and exit sooner.
    pub async fn settle(&self) {
        if let Some(route) = self.routes.to_edges() {
            route.settle().await;
        }
    }

    /// The HTTP/3 connection to the current edge, if there is one.
    pub fn connection(&self) -> Option<Connection> {
        self.routes.to_edges()?.current()?.quic().cloned()
    }

    /// Closes the current connections and tells their servers, as a program should before it exits. Requests that are
    /// still open fail, or are sent again on a new connection.
    pub async fn close(&self) {
        join_all(self.routes.links().iter().map(|link| link.close())).await;
    }

    /// Counts since the client was built.
    pub fn stats(&self) -> Stats {
        *self.routes.context().stats.lock()
    }
}

impl Builder {
    /// Checks the settings. Nothing is sent until the client is used.
    pub fn build(self) -> Result<Client, BuildError> {
        Ok(Client { routes: Arc::new(self.into_routes()?) })
    }
}

#[cfg(feature = "opentelemetry")]
impl MintedIds {
    /// Draws its IDs from `client`'s [`minter`](Client::minter).
    pub fn new(client: &Client) -> Self {
        Self(client.minter().clone())
    }
}

impl<B> tower_service::Service<Request<B>> for Client
where
    B: http_body::Body<Error: Into<BoxError>> + Send + 'static,
{
    type Response = Response<Body>;
    type Error = Error;
    type Future = BoxFuture<'static, Result<Response<Body>, Error>>;

    fn poll_ready(&mut self, _: &mut Context<'_>) -> Poll<Result<(), Error>> {
        Poll::Ready(Ok(()))
    }

    fn call(&mut self, request: Request<B>) -> Self::Future {
        let (client, request) = (self.clone(), request.map(Body::new));
        Box::pin(async move { client.send(request).await })
    }
}

impl fmt::Debug for Client {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_struct("Client").field("stats", &self.stats()).finish_non_exhaustive()
    }
}
