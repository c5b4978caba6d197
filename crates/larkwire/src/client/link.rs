//! One connection to one edge, over QUIC or TCP.

use std::collections::VecDeque;
use std::ops::Deref;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Weak};
use std::time::{Duration, SystemTime};

use http::request::Parts;
use http::{Request, Response};
use parking_lot::Mutex;
use rustls::pki_types::CertificateDer;
use tokio::sync::{Notify, watch};
use tokio::time::{Instant, sleep};
use tokio_util::sync::CancellationToken;

use super::announcement::Announcement;
use super::context::Context;
use super::edges::Target;
use super::overload::{self, Overload};
use super::tcp::Tcp;
use crate::{Body, Connection, Error, Timeouts};

/// How much later than a round trip an answer may be, for delayed acknowledgements and jitter.
const ANSWER_SLACK: Duration = Duration::from_millis(45);
/// Stalls up to the first of these are taken for runs of loss. A quarter of the rest adds to the slack, up to the
/// second, as a radio that stalls is late at other times too.
const STALL_SLACK: [Duration; 2] = [Duration::from_millis(700), Duration::from_millis(250)];
/// Over TCP a ping also waits behind lost and queued bytes, and at an overloaded edge behind others' packets.
const QUEUED_ANSWER_SLACK: Duration = Duration::from_secs(1);
/// How long after that, at the least, the pings must also go unanswered before it counts as silence.
pub(super) const PING_TIME: Duration = Duration::from_millis(150);
/// How often a silent link is pinged. QUIC's own probes back off, and would miss the end of a long tunnel.
pub(super) const PING_INTERVAL: Duration = Duration::from_millis(200);

/// A request may need this long to arrive, and as many round trips more, if it meets a loss.
const DELIVERY: (Duration, u32) = (Duration::from_secs(1), 3);

/// How many open reads are remembered.
const MAX_READS: usize = 16;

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
    wire: Wire,
    overload: Overload,
    /// It takes no new requests.
    retired: CancellationToken,
    abandoned: CancellationToken,
    is_dead: watch::Sender<bool>,
    used: Notify,
    /// When the last request left, by both clocks.
    used_at: Mutex<(Instant, SystemTime)>,
    /// The heads of the latest reads, each for as long as it could be sent again.
    reads: Mutex<VecDeque<Weak<Parts>>>,
    has_served: AtomicBool,
}

enum Wire {
    Quic(Connection),
    Tcp(Tcp),
}

impl Link {
    pub(super) async fn dial(
        context: &Context,
        target: Target,
        transport: Transport,
        is_urgent: bool,
    ) -> Result<Self, Error> {
        context.stats.lock().dials += 1;
        let name = context.server_name.as_deref().unwrap_or(&target.host.name);
        let (wire, announcement) = match context.tcp.as_ref().filter(|_| transport == Transport::Tcp) {
            Some(tls) => (
                Wire::Tcp(
                    Tcp::connect(target.address, name, tls.clone(), &context.quic, context.has_edges).await?,
                ),
                None,
            ),
            None => {
                let mut options = context.quic.clone();
                if is_urgent {
                    Arc::make_mut(&mut options.protocol).quic.urgent_handshake = true;
                }
                let connection = Connection::connect(target.address, name, &options).await?;
                let announcement = Announcement::from_settings(|id| connection.peer_setting(id));
                (Wire::Quic(connection), announcement)
            }
        };
        Ok(Self(Arc::new(Inner {
            target,
            connected_at: Instant::now(),
            announcement: Mutex::new(announcement),
            wire,
            overload: Overload::default(),
            retired: CancellationToken::new(),
            abandoned: CancellationToken::new(),
            is_dead: watch::Sender::new(false),
            used: Notify::new(),
            used_at: Mutex::new((Instant::now(), SystemTime::now())),
            reads: Mutex::default(),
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
        *self.used_at.lock() = (Instant::now(), SystemTime::now());
        let response = match &self.wire {
            Wire::Quic(connection) => {
                connection.pause_repair(self.overload.is_busy());
                connection.exchange(head, body, timeouts).await
            }
            Wire::Tcp(tcp) => {
                let response = Box::pin(tcp.send(Request::from_parts(head.clone(), body), timeouts)).await?;
                if tcp.is_edge || self.has_ledger() { overload::unless_shed(response) } else { Ok(response) }
            }
        }?;
        self.overload.hear(response.headers());
        self.has_served.store(true, Relaxed);
        Ok(response)
    }

    /// Whether the server has named a ledger, as only an edge does.
    pub(super) fn has_ledger(&self) -> bool {
        self.announcement.lock().is_some_and(|it| it.stamp.is_some())
    }

    /// Notes a request that has no effect and no body.
    pub(super) fn on_read(&self, head: &Arc<Parts>) {
        let mut reads = self.reads.lock();
        reads.retain(|read| read.strong_count() > 0);
        reads.truncate(MAX_READS - 1);
        reads.push_front(Arc::downgrade(head));
    }

    /// The latest of those that are still open.
    pub(super) fn open_reads(&self) -> Vec<Arc<Parts>> {
        self.reads.lock().iter().filter_map(Weak::upgrade).collect()
    }

    /// Whether any response has come over it.
    pub(super) fn has_served(&self) -> bool {
        self.has_served.load(Relaxed)
    }

    /// The chain that the server presented.
    pub(super) fn certificates(&self) -> Vec<CertificateDer<'static>> {
        match &self.wire {
            Wire::Quic(connection) => connection.peer_certificates(),
            Wire::Tcp(tcp) => tcp.certificates(),
        }
    }

    pub(super) fn quic(&self) -> Option<&Connection> {
        match &self.wire {
            Wire::Quic(connection) => Some(connection),
            Wire::Tcp(_) => None,
        }
    }

    pub(super) fn takes_requests(&self) -> bool {
        !self.retired.is_cancelled() && !self.is_going_away()
    }

    /// Whether the server may have dropped the connection as idle by the time a request arrives (RFC 9114 section 5.1).
    /// Its timer runs from the last packet that it got, and ours may be late after a suspension.
    pub(super) fn may_have_idled_out(&self) -> bool {
        self.quic().is_some_and(|connection| {
            let (rest, limit) =
                (connection.last_answer().0.max(self.connected_at).elapsed(), connection.idle_timeout());
            rest + self.time_asleep() > limit - (DELIVERY.0 + connection.rtt() * DELIVERY.1).min(limit / 2)
        })
    }

    /// Since the last request. A phone's monotonic clock stands in deep sleep. A wall clock that was put forward
    /// looks the same, and costs a handshake.
    fn time_asleep(&self) -> Duration {
        let (monotonic, wall) = *self.used_at.lock();
        wall.elapsed().unwrap_or_default().saturating_sub(monotonic.elapsed())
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
        self.retired.run_until_cancelled(going_away).await;
    }

    /// Sends new requests elsewhere, and leaves the open ones be.
    pub(super) fn retire(&self) {
        self.retired.cancel();
    }

    /// Tells the requests that can safely be sent again to try elsewhere too. All stay open here, as the edge
    /// may be alive.
    pub(super) fn abandon(&self) {
        self.retire();
        self.abandoned.cancel();
    }

    pub(super) async fn abandoned(&self) {
        self.abandoned.cancelled().await;
    }

    /// Waits until the edge is dead as far as a client can tell.
    pub(super) async fn is_found_dead(&self) {
        _ = self.is_dead.subscribe().wait_for(|is_dead| *is_dead).await;
    }

    pub(super) fn is_watched_for_death(&self) -> bool {
        self.is_dead.receiver_count() > 0
    }

    pub(super) fn set_dead(&self, is_dead: bool) {
        self.is_dead.send_if_modified(|was_dead| std::mem::replace(was_dead, is_dead) != is_dead);
    }

    /// Waits until [`is_unanswered`](Self::is_unanswered).
    pub(super) async fn goes_unanswered(&self) {
        self.becomes_overdue_by(|_| Duration::ZERO).await;
    }

    /// Waits until [`is_silent`](Self::is_silent).
    pub(super) async fn falls_silent(&self) {
        self.becomes_overdue_by(Self::ping_time).await;
    }

    /// Sets no timer while a QUIC connection is owed no answer.
    async fn becomes_overdue_by(&self, margin: fn(&Self) -> Duration) {
        while !self.is_overdue_by(margin) {
            if let Some(connection) = self.quic() {
                connection.owes_an_answer().await;
            }
            sleep((self.answer_time() + margin(self)).saturating_sub(self.silent_for())).await;
        }
    }

    /// Waits until the edge is heard from, or the connection has ended.
    pub(super) async fn silence_ends(&self) {
        while self.is_silent() && !self.is_closed() {
            sleep(ANSWER_SLACK).await;
        }
    }

    /// Ends the connection now, and tells its server.
    pub(super) async fn close(&self) {
        match &self.wire {
            Wire::Quic(connection) => {
                connection.close();
                connection.closed().await;
            }
            Wire::Tcp(tcp) => tcp.close(),
        }
    }

    pub(super) fn is_closed(&self) -> bool {
        self.quic().is_some_and(Connection::is_closed)
    }

    /// The longest recent silence that the edge ended.
    pub(super) fn longest_stall(&self) -> Duration {
        self.quic().map_or(Duration::ZERO, Connection::longest_stall)
    }

    pub(super) fn is_prone_to_stalls(&self) -> bool {
        self.longest_stall() > STALL_SLACK[0] || self.quic().is_some_and(Connection::is_erratic)
    }

    /// How long a request may wait in silence, on `link` or for one.
    pub(super) fn silence_limit(link: Option<&Self>, context: &Context) -> Duration {
        link.and_then(Self::quic).map_or(context.quic.protocol.silence_limit, Connection::silence_limit)
    }

    /// Whether it has been silent for as long as a request may wait.
    pub(super) fn is_past_silence_limit(&self) -> bool {
        self.quic().is_some_and(|connection| connection.silent_for() >= connection.silence_limit())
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
        self.is_overdue_by(Self::ping_time)
    }

    /// Whether an answer is overdue, which on a lossy link is an everyday event.
    pub(super) fn is_unanswered(&self) -> bool {
        self.is_overdue_by(|_| Duration::ZERO)
    }

    /// The pings that follow an overdue answer need a round trip too. Until then, one lost packet explains it all.
    fn ping_time(&self) -> Duration {
        self.quic().map_or(PING_TIME, |connection| PING_TIME.max(connection.rtt() * 9 / 8))
    }

    fn is_overdue_by(&self, margin: fn(&Self) -> Duration) -> bool {
        // The first test settles nearly every call, and spares gathering the connection's statistics.
        let silence = self.silent_for();
        silence >= ANSWER_SLACK && silence >= self.answer_time() + margin(self)
    }

    pub(super) fn answer_time(&self) -> Duration {
        if self.quic().is_none() || self.overload.is_busy() {
            return self.rtt() + QUEUED_ANSWER_SLACK;
        }
        let [lossy, most] = STALL_SLACK;
        self.rtt() + ANSWER_SLACK + most.min(self.longest_stall().saturating_sub(lossy) / 4)
    }

    pub(super) fn silent_for(&self) -> Duration {
        match &self.wire {
            Wire::Quic(connection) => connection.silent_for(),
            Wire::Tcp(tcp) => tcp.silent_for(),
        }
    }

    /// Since when requests have waited on it without a sign of life, or now.
    pub(super) fn quiet_since(&self) -> Instant {
        let quiet = match &self.wire {
            Wire::Quic(connection) => connection.silent_for().min(connection.listening_since().elapsed()),
            Wire::Tcp(tcp) => tcp.liveness().quiet_for().unwrap_or_default(),
        };
        Instant::now() - quiet
    }

    pub(super) fn heard_at(&self) -> Instant {
        match &self.wire {
            Wire::Quic(connection) => connection.last_answer().1,
            Wire::Tcp(tcp) => tcp.liveness().heard_at().unwrap_or(self.connected_at),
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
