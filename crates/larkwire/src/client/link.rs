//! One connection to one edge, over QUIC or TCP.

use std::ops::Deref;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use http::request::Parts;
use http::{Request, Response};
use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::Instant;
use tokio_util::sync::CancellationToken;

use super::announcement::Announcement;
use super::context::Context;
use super::edges::Target;
use super::inquest::Inquest;
use super::overload::{self, Overload};
use super::tcp::Tcp;
use crate::{Body, Connection, Error, Timeouts};

/// How much later than a round trip an answer may be, for delayed acknowledgements and jitter.
const ANSWER_SLACK: Duration = Duration::from_millis(100);
/// Over TCP a ping also waits behind lost and queued bytes, and at an overloaded edge behind others' packets.
const QUEUED_ANSWER_SLACK: Duration = Duration::from_secs(1);
/// How long after that the pings must also go unanswered before it counts as silence.
pub(super) const PING_TIME: Duration = Duration::from_millis(100);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(super) enum Transport {
    Quic,
    Tcp,
}

/// A shared handle to a connection. The connection closes after the last handle and the last request.
#[derive(Clone)]
pub(super) struct Link(Arc<Inner>);

pub(super) struct Inner {
    pub(super) target: Target,
    pub(super) connected_at: Instant,
    /// What the server has said about its ledger, once it has.
    pub(super) announcement: Mutex<Option<Announcement>>,
    pub(super) inquest: Inquest,
    wire: Wire,
    overload: Overload,
    abandoned: CancellationToken,
    used: Notify,
    has_served: AtomicBool,
}

enum Wire {
    Quic(Connection),
    Tcp(Tcp),
}

impl Link {
    pub(super) async fn dial(context: &Context, target: Target, transport: Transport) -> Result<Self, Error> {
        context.stats.lock().dials += 1;
        let name = context.server_name.as_deref().unwrap_or(&target.host.name);
        let (wire, announcement) = match context.tcp.as_ref().filter(|_| transport == Transport::Tcp) {
            Some(tls) => {
                let (dial_limit, silence_limit) =
                    (context.quic.handshake_timeout, context.quic.protocol.silence_limit);
                (
                    Wire::Tcp(
                        Tcp::connect(target.address, name, tls.clone(), dial_limit, silence_limit).await?,
                    ),
                    None,
                )
            }
            None => {
                let connection = Connection::connect(target.address, name, &context.quic).await?;
                let announcement = Announcement::from_settings(|id| connection.peer_setting(id));
                (Wire::Quic(connection), announcement)
            }
        };
        Ok(Self(Arc::new(Inner {
            target,
            connected_at: Instant::now(),
            announcement: Mutex::new(announcement),
            inquest: Inquest::default(),
            wire,
            overload: Overload::default(),
            abandoned: CancellationToken::new(),
            used: Notify::new(),
            has_served: AtomicBool::new(false),
        })))
    }

    pub(super) async fn send(
        &self,
        head: &Parts,
        body: Body,
        timeouts: Timeouts,
    ) -> Result<Response<Body>, Error> {
        if !overload::is_bulk(head) {
            return self.send_now(head, body, timeouts).await;
        }
        self.overload
            .send(timeouts.head, |left| self.send_now(head, body, Timeouts { head: left, ..timeouts }))
            .await
    }

    async fn send_now(&self, head: &Parts, body: Body, timeouts: Timeouts) -> Result<Response<Body>, Error> {
        self.used.notify_waiters();
        let response = match &self.wire {
            Wire::Quic(connection) => {
                connection.pause_repair(self.overload.is_busy());
                connection.exchange(head, body, timeouts).await
            }
            Wire::Tcp(tcp) => Box::pin(tcp.send(Request::from_parts(head.clone(), body), timeouts)).await,
        }?;
        self.overload.hear(response.headers());
        self.has_served.store(true, Relaxed);
        Ok(response)
    }

    /// Whether any response has come over it.
    pub(super) fn has_served(&self) -> bool {
        self.has_served.load(Relaxed)
    }

    pub(super) fn quic(&self) -> Option<&Connection> {
        match &self.wire {
            Wire::Quic(connection) => Some(connection),
            Wire::Tcp(_) => None,
        }
    }

    pub(super) fn takes_requests(&self) -> bool {
        !self.abandoned.is_cancelled() && !self.is_going_away()
    }

    pub(super) fn is_going_away(&self) -> bool {
        match &self.wire {
            Wire::Quic(connection) => connection.is_going_away(),
            Wire::Tcp(tcp) => tcp.going_away().is_cancelled(),
        }
    }

    pub(super) async fn stops_taking_requests(&self) {
        let going_away = async {
            match &self.wire {
                Wire::Quic(connection) => connection.going_away().await,
                Wire::Tcp(tcp) => tcp.going_away().cancelled().await,
            }
        };
        self.abandoned.run_until_cancelled(going_away).await;
    }

    /// Tells the requests that can safely be sent again to try elsewhere too. All stay open here, as the edge
    /// may be alive.
    pub(super) fn abandon(&self) {
        self.abandoned.cancel();
    }

    pub(super) async fn abandoned(&self) {
        self.abandoned.cancelled().await;
    }

    /// Waits until [`is_silent`](Self::is_silent).
    pub(super) async fn falls_silent(&self) {
        while !self.is_silent() {
            tokio::time::sleep(PING_TIME).await;
        }
    }

    /// Waits until the edge is heard from, or the connection has ended.
    pub(super) async fn silence_ends(&self) {
        while self.is_silent() && !self.quic().is_some_and(Connection::is_closed) {
            tokio::time::sleep(PING_TIME).await;
        }
    }

    /// Waits for the next request.
    pub(super) async fn is_used(&self) {
        self.used.notified().await;
    }

    /// Takes a QUIC connection along to the new network. A TCP connection cannot follow.
    pub(super) fn change_network(&self) {
        match &self.wire {
            Wire::Quic(_) => self.rebind(),
            Wire::Tcp(_) => self.abandon(),
        }
    }

    /// Moves a QUIC connection to a new socket. If none can be had, the old one is the best there is.
    pub(super) fn rebind(&self) {
        self.quic().inspect(|connection| _ = connection.rebind());
    }

    /// Whether an answer is overdue by more than loss usually explains.
    pub(super) fn is_silent(&self) -> bool {
        self.is_overdue_by(PING_TIME)
    }

    /// Whether an answer is overdue, which on a lossy link is an everyday event.
    pub(super) fn is_unanswered(&self) -> bool {
        self.is_overdue_by(Duration::ZERO)
    }

    fn is_overdue_by(&self, margin: Duration) -> bool {
        // The first test settles nearly every call, and spares gathering the connection's statistics.
        let silence = self.silent_for();
        silence >= ANSWER_SLACK && silence >= self.answer_time() + margin
    }

    pub(super) fn answer_time(&self) -> Duration {
        let is_prompt = self.quic().is_some() && !self.overload.is_busy();
        self.rtt() + if is_prompt { ANSWER_SLACK } else { QUEUED_ANSWER_SLACK }
    }

    pub(super) fn silent_for(&self) -> Duration {
        match &self.wire {
            Wire::Quic(connection) => connection.silent_for(),
            Wire::Tcp(tcp) => tcp.silent_for(),
        }
    }

    pub(super) fn rtt(&self) -> Duration {
        match &self.wire {
            Wire::Quic(connection) => connection.rtt(),
            Wire::Tcp(tcp) => tcp.rtt(),
        }
    }

    pub(super) fn open_requests(&self) -> usize {
        match &self.wire {
            Wire::Quic(connection) => connection.open_requests(),
            Wire::Tcp(tcp) => tcp.open_requests(),
        }
    }

    /// Asks for a sign of life. Over TCP, a ping would only queue behind what is already unanswered.
    pub(super) fn ping(&self) {
        self.quic().inspect(|connection| connection.ping());
    }
}

impl Deref for Link {
    type Target = Inner;

    fn deref(&self) -> &Inner {
        &self.0
    }
}
