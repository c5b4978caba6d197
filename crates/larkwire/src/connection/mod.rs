//! A client's connection to one server.

mod binding;
mod early;
mod options;
mod race;
mod request;
mod scout;
mod task;
mod uploads;
mod waiting;

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;
use std::{fmt, io};

use http::request::Parts;
use http::{Request, Response};
use larkwire_h3::{Stats, Timeouts};

pub(crate) use self::binding::LastId;
pub(crate) use self::early::{EarlyConnection, EarlyRequest};
pub use self::options::ConnectOptions;
pub(crate) use self::race::race;
use self::task::Shared;
use crate::controls::Controls;
use crate::deadline::Deadline;
use crate::driver::{self, Phase, State};
use crate::{Body, Error, ErrorKind, Outcome};

/// One HTTP/3 connection. It reports each failure as it happens and retries nothing; most apps want a
/// [`Client`](crate::client::Client) instead.
///
/// Clones share the connection. It closes once every clone, request and body has been dropped.
#[derive(Clone)]
pub struct Connection(Arc<Shared>);

impl Connection {
    /// Connects to `remote`, which must prove that it is `server_name`. Needs a tokio runtime.
    pub async fn connect(
        remote: SocketAddr,
        server_name: &str,
        options: &ConnectOptions,
    ) -> Result<Self, Error> {
        let connection = Self::start(remote, server_name, options, false)?;
        connection.hurry();
        connection.established(server_name, options).await
    }

    /// Sends a hello, which offers early data if `wants_early` and there is a ticket for that.
    pub(crate) fn start(
        remote: SocketAddr,
        server_name: &str,
        options: &ConnectOptions,
        wants_early: bool,
    ) -> Result<Self, Error> {
        Shared::start(remote, server_name, options, wants_early).map(|shared| Self(Arc::new(shared)))
    }

    pub(crate) fn hurry(&self) {
        self.0.session.update(|state, _| state.h3.quic_mut().hurry_handshake());
    }

    /// Has the handshake spare its bytes, since nobody waits for it.
    pub(crate) fn ease(&self) {
        self.0.session.update(|state, _| state.h3.quic_mut().ease_handshake());
    }

    /// Waits for the end of the handshake.
    pub(crate) async fn established(
        self,
        server_name: &str,
        options: &ConnectOptions,
    ) -> Result<Self, Error> {
        let remote = self.remote_addr();
        let connection = self;
        let handshake = connection.wait_for(|state| match &state.phase {
            Phase::Handshaking => None,
            Phase::Open | Phase::GoingAway => Some(Ok(())),
            Phase::Closed(error) => Some(Err(Error::from(error.clone()))),
        });
        let timed_out = || Err(larkwire_h3::ConnectionError::HandshakeTimeout.into());
        match Deadline::after(options.handshake_timeout).bound(handshake).await.unwrap_or_else(timed_out) {
            Ok(()) => Ok(connection),
            Err(error) => {
                let kind = match error.kind() {
                    kind @ (ErrorKind::Tls | ErrorKind::Rejected) => kind,
                    _ => ErrorKind::Connect,
                };
                let cause = format!("cannot connect to {server_name} at {remote}: {}", error.cause());
                Err(Error::new(Outcome::NotProcessed, kind, cause))
            }
        }
    }

    /// Sends a request, and returns once the response's head has arrived.
    ///
    /// The URI must be absolute, unless there is a `host` header. A [`Timeouts`] extension
    /// replaces the default deadlines, and a [`HeaderList`](crate::HeaderList) sets the order of the headers.
    /// The response has its own `HeaderList`, and the request's [`HeaderBytes`](crate::HeaderBytes).
    /// Dropping the future, or the body before its end, cancels the request.
    pub fn send(
        &self,
        request: Request<Body>,
    ) -> impl Future<Output = Result<Response<Body>, Error>> + Send + use<> {
        let (connection, (mut head, body)) = (self.clone(), request.into_parts());
        let timeouts = head.extensions.get().copied().unwrap_or_default();
        let controls = Controls::take(&mut head.extensions);
        async move { connection.exchange(&head, &controls, body, timeouts).await }
    }

    /// [`send`](Self::send), for a caller that keeps the head for another attempt.
    pub(crate) fn exchange(
        &self,
        head: &Parts,
        controls: &Controls,
        body: Body,
        timeouts: Timeouts,
    ) -> impl Future<Output = Result<Response<Body>, Error>> {
        self.0.exchange(head, controls, body, timeouts)
    }

    /// Waits for the connection to end, and says why it did.
    pub async fn closed(&self) -> Error {
        self.wait_for(|state| match &state.phase {
            Phase::Closed(error) => Some(error.clone().into()),
            _ => None,
        })
        .await
    }

    /// Waits until the connection takes no new requests, after a GOAWAY or its end.
    pub async fn going_away(&self) {
        self.wait_for(|state| (!matches!(state.phase, Phase::Open)).then_some(())).await;
    }

    pub(crate) async fn asked_to_redial(&self) {
        self.wait_for(|state| state.h3.is_asked_to_redial().then_some(())).await;
    }

    /// Whether the connection has ended.
    pub fn is_closed(&self) -> bool {
        matches!(self.0.session.lock().phase, Phase::Closed(_))
    }

    /// Whether the connection takes no new requests, after a GOAWAY or its end.
    pub fn is_going_away(&self) -> bool {
        !matches!(self.0.session.lock().phase, Phase::Open)
    }

    /// The time since the first packet that the server has not answered, or zero.
    pub fn silent_for(&self) -> Duration {
        let since = self.0.session.lock().h3.quic().awaiting_since();
        since.map_or(Duration::ZERO, |since| driver::now().saturating_duration_since(since))
    }

    /// Waits until the server owes an answer.
    pub(crate) async fn owes_an_answer(&self) {
        loop {
            let sent = self.0.control.unanswered.notified();
            if self.0.session.lock().h3.quic().awaiting_since().is_some() {
                return;
            }
            sent.await;
        }
    }

    /// When the newest packet that the server has acknowledged left, and when its last acknowledgement came.
    pub(crate) fn last_answer(&self) -> (tokio::time::Instant, tokio::time::Instant) {
        let state = self.0.session.lock();
        (state.h3.quic().acked_sent_at().into(), state.h3.quic().answered_at().into())
    }

    /// How long either end keeps the connection while it hears nothing.
    pub(crate) fn idle_timeout(&self) -> Duration {
        self.0.session.lock().h3.quic().idle_timeout()
    }

    /// Since when requests have been open without a break, and the process awake.
    pub(crate) fn listening_since(&self) -> tokio::time::Instant {
        self.0.session.lock().h3.listening_since().into()
    }

    /// Waits for an acknowledgement that comes after `time`.
    pub(crate) async fn answers_after(&self, time: std::time::Instant) {
        loop {
            let answered = self.0.control.answered.notified();
            if self.0.session.lock().h3.quic().answered_at() > time {
                return;
            }
            answered.await;
        }
    }

    /// Whether the app holds any part of a request, or waits for its delivery.
    pub(crate) fn has_streams(&self) -> bool {
        self.0.session.lock().has_streams()
    }

    pub(crate) fn inspect<T>(&self, look: impl FnOnce(&larkwire_h3::Connection) -> T) -> T {
        look(&self.0.session.lock().h3)
    }

    /// Ends it as silent.
    pub(crate) fn give_up(&self) {
        self.0.session.update(|state, now| state.h3.give_up(now));
    }

    /// How long a request may wait in silence on this link.
    pub(crate) fn silence_limit(&self) -> Duration {
        self.0.session.lock().h3.silence_limit()
    }

    /// Whether it has ended only because nothing was sent on it for long, or the app had no more use for it.
    pub(crate) fn has_idled_out(&self) -> bool {
        let state = self.0.session.lock();
        match &state.phase {
            Phase::Closed(larkwire_h3::ConnectionError::Closed) => {
                !state.wrecked && !state.h3.is_going_away()
            }
            Phase::Closed(error) => {
                Error::from(error.clone()).kind() == ErrorKind::Silent
                    && state.h3.quic().unanswered_since().is_none()
            }
            Phase::Handshaking | Phase::Open | Phase::GoingAway => false,
        }
    }

    /// The smoothed round-trip time.
    pub fn rtt(&self) -> Duration {
        self.0.session.lock().h3.quic().rtt()
    }

    /// The value that the server's SETTINGS gave `id`.
    pub fn peer_setting(&self, id: u64) -> Option<u64> {
        self.0.session.lock().h3.peer_setting(id)
    }

    pub(crate) fn peer_certificates(&self) -> Vec<rustls::pki_types::CertificateDer<'static>> {
        self.0.session.lock().h3.quic().peer_certificates().to_vec()
    }

    pub(crate) fn set_thrifty(&self, is_thrifty: bool) {
        self.0.session.lock().h3.set_thrifty(is_thrifty);
    }

    /// Moves to a new socket, as after a change of network. Open requests carry on.
    pub fn rebind(&self) -> io::Result<()> {
        self.rebind_with(LastId::Spend)
    }

    pub(crate) fn rebind_with(&self, last_id: LastId) -> io::Result<()> {
        self.0.rebind(last_id)
    }

    /// Sends a packet that the server must answer.
    pub fn ping(&self) {
        self.0.session.update(|state, _| state.h3.quic_mut().ping());
    }

    /// Closes at once, which fails every open request. The server has been told once
    /// [`closed`](Self::closed) returns.
    pub fn close(&self) {
        self.0.session.update(|state, now| state.h3.close(now));
    }

    /// Changes the packets' keys as soon as QUIC allows. Keys that wear out change by themselves.
    #[doc(hidden)]
    pub fn update_keys(&self) {
        self.0.session.update(|state, _| state.h3.quic_mut().update_keys());
    }

    /// How many paths are open: two once the client has two networks, and the server has multipath.
    pub fn open_paths(&self) -> usize {
        self.0.session.lock().h3.quic().open_paths()
    }

    /// The server's address.
    pub fn remote_addr(&self) -> SocketAddr {
        self.0.remote
    }

    /// How many requests have not yet ended.
    pub fn open_requests(&self) -> usize {
        self.0.session.lock().h3.open_requests()
    }

    /// What the connection has sent, received and measured.
    pub fn stats(&self) -> Stats {
        self.0.session.lock().h3.stats()
    }

    /// Runs `check` now and at each change of status, until it gives an answer.
    async fn wait_for<T>(&self, mut check: impl FnMut(&mut State) -> Option<T>) -> T {
        loop {
            let changed = self.0.control.status.notified();
            if let Some(answer) = check(&mut self.0.session.lock()) {
                return answer;
            }
            changed.await;
        }
    }
}

impl fmt::Debug for Connection {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_struct("Connection").field("remote", &self.0.remote).finish_non_exhaustive()
    }
}
