//! One connection to one edge, over QUIC or TCP.

use std::collections::VecDeque;
use std::future::pending;
use std::ops::Deref;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicUsize};
use std::sync::{Arc, Weak};
use std::time::Duration;

use bytes::Bytes;
use futures_util::future::OptionFuture;
use http::request::Parts;
use http::{Request, Response, StatusCode};
use larkwire_h3::ShedOrder;
use larkwire_h3::{Cause, Failure};
use parking_lot::Mutex;
use rustls::pki_types::CertificateDer;
use tokio::sync::{Notify, oneshot, watch};
use tokio::time::{Instant, sleep_until, timeout};
use tokio_util::sync::CancellationToken;

use super::announcement::Announcement;
use super::context::Context;
use super::early::EarlyDial;
use super::navigator::{Candidate, Haste, Hearing, Target, Traffic, Transport, Vitals};
use super::overload::{self, Overload, Room};
use super::own_questions::TimeQuestion;
use super::peer_kind::PeerKind;
use super::rest::{Proof, Usage};
use super::tcp::{FirstDial, LeftOut, Tcp};
use crate::connection::{EarlyRequest, LastId};
use crate::controls::Controls;
use crate::directory::Edition;
use crate::payment::Query;
use crate::{Body, Connection, Error, ErrorKind, Outcome, Timeouts};

/// A request may need this long to arrive, and as many round trips more, if it meets a loss.
const DELIVERY: (Duration, u32) = (Duration::from_secs(1), 3);

/// How many open reads are remembered.
const MAX_READS: usize = 16;

/// A shared handle to a connection. The connection closes after the last handle and the last request.
#[derive(Clone)]
pub(super) struct Link(Arc<Inner>);

pub(super) struct Inner {
    pub(super) target: Target,
    pub(super) kind: PeerKind,
    /// The app has named it as an edge.
    is_named: bool,
    pub(super) connected_at: Instant,
    /// What the server has said about its ledger, once it has.
    pub(super) announcement: Mutex<Option<Announcement>>,
    /// What it has said of its clock, once it has been asked.
    pub(super) server_time: TimeQuestion,
    edition: Option<Edition>,
    wire: Wire,
    overload: Overload,
    /// It takes no new requests.
    retired: CancellationToken,
    abandoned: CancellationToken,
    is_dead: watch::Sender<bool>,
    /// Tells the navigator of each request.
    activity: Arc<Notify>,
    usage: Mutex<Usage>,
    /// How many requests have yet to get their response's head.
    unanswered_requests: AtomicUsize,
    own_requests: AtomicUsize,
    /// The heads of the latest reads, each for as long as it could be sent again.
    reads: Mutex<VecDeque<Weak<Parts>>>,
    has_served: AtomicBool,
}

/// A response extension, by which a subscription learns whose end to watch for.
#[derive(Clone)]
pub(super) struct ServedBy(pub(super) Link);

/// Counts a request until it is dropped.
struct Counted<'a>(&'a AtomicUsize);

enum Wire {
    Quic(Connection),
    Tcp(Tcp),
}

impl Link {
    /// `on_reach` is told when TCP has connected.
    pub(super) async fn dial(
        context: &Context,
        Candidate { target, transport, .. }: Candidate,
        haste: Haste,
        on_reach: oneshot::Sender<()>,
        activity: Arc<Notify>,
        early_dial: &EarlyDial,
    ) -> Result<Self, Error> {
        context.stats.lock().dials += 1;
        let name = context.server_name.as_deref().unwrap_or(&target.host.name);
        let (wire, kind) = match context.tcp.as_ref().filter(|_| transport == Transport::Tcp) {
            Some(tls) => {
                let first = FirstDial { on_reach, follows_a_silence: haste == Haste::Urgent };
                let tcp = Tcp::connect(target.address, name, tls.clone(), context, first).await?;
                let kind = tcp.kind;
                (Wire::Tcp(tcp), kind)
            }
            None => {
                let mut options = context.quic.clone();
                if haste == Haste::Urgent {
                    Arc::make_mut(&mut options.protocol).quic.urgent_handshake = true;
                }
                let first = early_dial.connect(&target, name, &options, haste);
                let address = target.address;
                let second = async move |options| Connection::connect(address, name, &options).await;
                let connection = crate::connection::race(&options, first, second).await?;
                let kind = PeerKind::admit(connection.inspect(|h3| h3.peer_is_larkwire()), address, context)?;
                (Wire::Quic(connection), kind)
            }
        };
        let (announcement, edition) = match (kind, &wire) {
            (PeerKind::Plain, _) => (Some(Announcement::new(None)), None),
            (PeerKind::Edge, Wire::Tcp(_)) => (None, None),
            (PeerKind::Edge, Wire::Quic(connection)) => {
                let setting = |id| connection.peer_setting(id);
                (Announcement::from_settings(setting), Edition::from_settings(setting))
            }
        };
        Ok(Self(Arc::new(Inner {
            edition,
            target,
            kind,
            is_named: context.has_edges,
            server_time: TimeQuestion::default(),
            connected_at: Instant::now(),
            announcement: Mutex::new(announcement),
            wire,
            overload: Overload::default(),
            retired: CancellationToken::new(),
            abandoned: CancellationToken::new(),
            is_dead: watch::Sender::new(false),
            activity,
            usage: Mutex::new(Usage::new()),
            unanswered_requests: AtomicUsize::new(0),
            own_requests: AtomicUsize::new(0),
            reads: Mutex::default(),
            has_served: AtomicBool::new(false),
        })))
    }

    pub(super) async fn send(
        &self,
        head: &Parts,
        controls: &Controls,
        profile: larkwire_h3::Profile,
        body: Body,
        timeouts: Timeouts,
    ) -> Result<Response<Body>, Error> {
        let is_rationed = self.is_rationed();
        // A payment waits for the answer to a query.
        let is_query = is_rationed && Query::from_headers(&head.headers).is_some();
        let order = if is_query { ShedOrder::Last } else { profile.shed_order() };
        let send = |left| {
            self.quic().inspect(|it| it.set_thrifty(order != ShedOrder::Last && self.is_rationed()));
            self.send_now(head, controls, body, Timeouts { head: left, ..timeouts })
        };
        match order {
            ShedOrder::First if profile.is_read() => {
                self.overload.send(is_rationed, timeouts.head, send).await
            }
            ShedOrder::First | ShedOrder::Later if is_rationed => {
                Box::pin(self.send_in_window(timeouts.head, send)).await
            }
            ShedOrder::First | ShedOrder::Later | ShedOrder::Last => send(timeouts.head).await,
        }
    }

    /// Runs `send` with what is left of `limit`, once the ration allows.
    async fn send_in_window<F: Future<Output = Result<Response<Body>, Error>>>(
        &self,
        limit: Duration,
        send: impl FnOnce(Duration) -> F,
    ) -> Result<Response<Body>, Error> {
        let asked = Instant::now();
        let place = timeout(overload::latest_departure(limit), self.overload.window.enter());
        let Some(Ok(place)) = self.retired.run_until_cancelled(place).await else {
            return Err(overload::held_back());
        };
        place.keep(self.next_round_trip(), send(limit.saturating_sub(asked.elapsed()))).await
    }

    /// Whether the edge is overloaded. Its delays and losses are then its own, and copies of packets, pings and second
    /// dials would only add to them.
    fn is_rationed(&self) -> bool {
        self.overload.is_rationed() || self.quic().is_some_and(|it| it.inspect(|h3| h3.is_rationed()))
    }

    /// Whether bulk requests wait for a scout.
    pub(super) fn sends_scouts(&self) -> bool {
        self.overload.is_wary() || self.is_rationed()
    }

    /// Sends a request of the client's own, and reads up to `most_bytes` of its answer. The vitals leave it out: no app waits
    /// for it, so its delay is no reason to look for another edge.
    pub(super) async fn ask(&self, head: &Parts, most_bytes: usize) -> Option<Bytes> {
        let _counted = Counted::new(&self.own_requests);
        let response = self
            .quic()?
            .exchange(head, &Controls::default(), Body::empty(), Timeouts::default())
            .await
            .ok()?;
        if response.status() != StatusCode::OK {
            return None;
        }
        response.into_body().bytes(most_bytes).await.ok()
    }

    /// Waits for the response to a read that has left as early data, and sends it again if it was too early.
    pub(super) async fn see_out(
        &self,
        early: EarlyRequest,
        head: &Parts,
        controls: &Controls,
        timeouts: Timeouts,
    ) -> Result<Response<Body>, Error> {
        let began = Instant::now();
        let counted = self.on_request(head);
        match early.response(head, controls, timeouts).await? {
            Some(response) => Ok(self.on_response(controls, response)),
            None => {
                drop(counted);
                let left = timeouts.head.saturating_sub(began.elapsed());
                self.send_now(head, controls, Body::empty(), Timeouts { head: left, ..timeouts }).await
            }
        }
    }

    fn on_request(&self, head: &Parts) -> Counted<'_> {
        let counted = Counted::new(&self.unanswered_requests);
        let proof = self.proof();
        self.usage.lock().on_request(!is_read(head), proof);
        self.activity.notify_one();
        counted
    }

    fn on_response(&self, controls: &Controls, mut response: Response<Body>) -> Response<Body> {
        if controls.is_subscribed {
            response.extensions_mut().insert(ServedBy(self.clone()));
        }
        self.overload.hear(response.headers());
        self.has_served.store(true, Relaxed);
        response
    }

    async fn send_now(
        &self,
        head: &Parts,
        controls: &Controls,
        body: Body,
        timeouts: Timeouts,
    ) -> Result<Response<Body>, Error> {
        let _counted = self.on_request(head);
        let response = match &self.wire {
            Wire::Quic(connection) => {
                connection.exchange(head, controls, body, timeouts).await.inspect_err(|error| {
                    if error.kind() == ErrorKind::Rejected && self.takes_requests() {
                        self.overload.on_shed();
                        self.activity.notify_one();
                    }
                })
            }
            Wire::Tcp(tcp) => Box::pin(tcp.send(Request::from_parts(head.clone(), body), controls, timeouts))
                .await
                .and_then(|response| {
                    if overload::is_shed(response.headers()) && self.speaks_for_itself() {
                        let cause = "the server is overloaded";
                        return Err(Error::new(Outcome::NotProcessed, ErrorKind::Rejected, cause));
                    }
                    Ok(response)
                }),
        };
        match response {
            Ok(response) => Ok(self.on_response(controls, response)),
            // A proxy's GOAWAY can leave out a request that it has passed on.
            Err(error) if self.kind == PeerKind::Plain && !is_read(head) && is_left_out(&error) => {
                Err(error.with_outcome(Outcome::OutcomeUnknown))
            }
            Err(error) => Err(error),
        }
    }

    /// Whether its verdicts are known to be its own. A library server can pass on those of its own calls.
    pub(super) fn speaks_for_itself(&self) -> bool {
        let has_ledger = || self.announcement.lock().as_ref().is_some_and(|it| it.stamp.is_some());
        self.kind == PeerKind::Edge && (self.is_named || has_ledger())
    }

    /// How long a round trip that began now should take. A tunnel that is over says nothing of that.
    pub(super) fn next_round_trip(&self) -> Duration {
        /// Over TCP, a longer one probably means that all that was timed has waited out an outage.
        const LONGEST_OVER_TCP: Duration = Duration::from_secs(2);
        match &self.wire {
            Wire::Quic(connection) => connection.inspect(|h3| h3.quic().rtt_between_outages()),
            Wire::Tcp(tcp) => tcp.rtt().min(LONGEST_OVER_TCP),
        }
    }

    /// What a question for the edge itself is addressed to.
    pub(super) fn authority(&self, context: &Context) -> String {
        let name = context.server_name.as_deref().unwrap_or(&self.target.host.name);
        if name.contains(':') { format!("[{name}]") } else { name.to_owned() }
    }

    /// Notes a request that has no effect and no body.
    pub(super) fn on_read(&self, head: &Arc<Parts>) {
        let mut reads = self.reads.lock();
        reads.retain(|read| read.strong_count() > 0);
        reads.truncate(MAX_READS - 1);
        reads.push_front(Arc::downgrade(head));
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

    pub(super) fn protocol(&self) -> http::Version {
        match &self.wire {
            Wire::Quic(_) => http::Version::HTTP_3,
            Wire::Tcp(tcp) => tcp.protocol(),
        }
    }

    pub(super) fn has_served(&self) -> bool {
        self.has_served.load(Relaxed)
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
            let asleep = self.usage.lock().last_request.time_asleep();
            rest + asleep > limit - (DELIVERY.0 + connection.rtt() * DELIVERY.1).min(limit / 2)
        })
    }

    pub(super) fn write_follows_a_rest(&self) -> bool {
        self.proof().is_some_and(|proof| self.usage.lock().follows_a_rest(proof))
    }

    /// `None` where the server cannot be asked for one.
    pub(super) fn proof(&self) -> Option<Proof> {
        let (answered_sent_at, open_requests) = match &self.wire {
            Wire::Quic(connection) => {
                connection.inspect(|h3| (Some(h3.quic().acked_sent_at().into()), h3.open_requests()))
            }
            Wire::Tcp(tcp) if tcp.can_ping() => (tcp.liveness().answered_sent_at(), tcp.open_requests()),
            Wire::Tcp(_) => return None,
        };
        let as_of = answered_sent_at.map_or(self.connected_at, |at: Instant| at.max(self.connected_at));
        Some(Proof { as_of, is_idle: open_requests == 0 })
    }

    pub(super) fn ask_for_proof(&self) {
        match &self.wire {
            Wire::Quic(connection) => connection.ping(),
            Wire::Tcp(tcp) => tcp.liveness().ask(),
        }
    }

    /// Has the navigator look at its vitals again.
    pub(super) fn report_change(&self) {
        self.activity.notify_one();
    }

    /// Whether its server is one that tells a probe its load, and UDP gets through.
    pub(super) fn can_be_probed(&self) -> bool {
        self.quic().is_some_and(|connection| connection.inspect(|h3| h3.peer_is_larkwire()))
    }

    pub(super) fn room(&self) -> Room {
        self.overload.room()
    }

    pub(super) fn time_since_request(&self) -> Duration {
        self.usage.lock().last_request.elapsed()
    }

    pub(super) fn is_going_away(&self) -> bool {
        match &self.wire {
            Wire::Quic(connection) => connection.is_going_away(),
            Wire::Tcp(tcp) => tcp.going_away().is_cancelled(),
        }
    }

    async fn stops_taking_requests(&self) {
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

    pub(super) fn set_dead(&self, is_dead: bool) {
        self.is_dead.send_if_modified(|was_dead| std::mem::replace(was_dead, is_dead) != is_dead);
    }

    /// Waits until [`is_silent`](Self::is_silent). It sets no timer while a QUIC connection is owed no answer.
    pub(super) async fn falls_silent(&self) {
        while !self.is_silent() {
            self.owes_an_answer().await;
            let silent_at = self.hearing().silent_at().map(Instant::from_std);
            sleep_until(silent_at.unwrap_or_else(|| Instant::now() + Hearing::PING_TIME)).await;
        }
    }

    /// Waits until the edge is heard from, or the connection has ended.
    pub(super) async fn silence_ends(&self) {
        while self.is_silent() && !self.is_closed() {
            sleep_until(Instant::now() + Hearing::PING_TIME / 3).await;
        }
    }

    /// Waits for a change to what the navigator has `seen`, other than one that comes with a request or with time.
    pub(super) async fn changes_from(self, seen: Vitals, awaits_answer: bool) {
        let is_owed_nothing = seen.hearing.owed_since.is_none() && self.quic().is_some();
        let answer = async {
            match &self.wire {
                Wire::Quic(connection) => connection.answers_after(seen.hearing.answered_at).await,
                Wire::Tcp(tcp) => tcp.liveness().is_heard_after(seen.hearing.answered_at.into()).await,
            }
        };
        tokio::select! {
            () = self.stops_taking_requests(), if seen.takes_requests => {}
            Some(()) = OptionFuture::from(self.quic().map(Connection::asked_to_redial)), if !seen.is_asked_to_redial => {}
            () = self.owes_an_answer(), if is_owed_nothing => {}
            () = answer, if awaits_answer => {}
            else => pending().await,
        }
    }

    async fn owes_an_answer(&self) {
        if let Some(connection) = self.quic() {
            connection.owes_an_answer().await;
        }
    }

    /// Ends the connection for its silence.
    pub(super) fn give_up(&self) {
        match &self.wire {
            Wire::Quic(connection) => connection.give_up(),
            Wire::Tcp(tcp) => tcp.liveness().give_up(),
        }
    }

    /// Ends the connection, and tells its server.
    pub(super) async fn close(&self) {
        match &self.wire {
            Wire::Quic(connection) => {
                connection.ticket_is_saved().await;
                connection.close();
                connection.closed().await;
            }
            Wire::Tcp(tcp) => tcp.close(),
        }
    }

    pub(super) fn is_closed(&self) -> bool {
        self.quic().is_some_and(Connection::is_closed)
    }

    /// How long a request may wait in silence, on `link` or for one.
    pub(super) fn silence_limit(link: Option<&Self>, context: &Context) -> Duration {
        let configured = context.quic.protocol.effective_silence_limit();
        link.and_then(Self::quic).map_or(configured, Connection::silence_limit)
    }

    /// Whether it has been silent for as long as a request may wait.
    pub(super) fn is_past_silence_limit(&self) -> bool {
        self.quic().is_some_and(|connection| connection.silent_for() >= connection.silence_limit())
    }

    /// Moves a QUIC connection to a new socket. If none can be had, the old one is the best there is.
    pub(super) fn rebind(&self, last_id: LastId) {
        self.quic().inspect(|connection| _ = connection.rebind_with(last_id));
    }

    /// Whether an answer is overdue by more than loss usually explains.
    pub(super) fn is_silent(&self) -> bool {
        self.hearing().is_silent(Instant::now().into_std())
    }

    pub(super) fn vitals(&self) -> Vitals {
        let (open_requests, traffic) = match &self.wire {
            Wire::Quic(connection) => {
                let stats = connection.stats().quic;
                let traffic = Traffic {
                    received_bytes: stats.received_bytes,
                    missed_packets: stats.missed_packets,
                    acknowledged_bytes: stats.acknowledged_bytes,
                    lost_bytes: stats.lost_bytes,
                    backlog_bytes: connection.inspect(|h3| h3.quic().memory().unacked as u64),
                };
                (connection.open_requests().saturating_sub(self.own_requests.load(Relaxed)), traffic)
            }
            Wire::Tcp(tcp) => (tcp.open_requests(), Traffic::default()),
        };
        let unanswered_requests = self.unanswered_requests.load(Relaxed);
        let mut hearing = self.hearing();
        if open_requests == 0 && unanswered_requests > 0 {
            // A request is about to open.
            hearing.listening_since = Instant::now().into_std();
        }
        let requests = self.usage.lock().requests;
        Vitals {
            hearing,
            traffic,
            takes_requests: self.takes_requests(),
            is_asked_to_redial: self
                .quic()
                .is_some_and(|connection| connection.inspect(|h3| h3.is_asked_to_redial())),
            is_closed: self.is_closed(),
            can_move: self.quic().is_some_and(|connection| connection.inspect(|h3| h3.quic().can_move())),
            has_idled_out: !self.takes_requests()
                && (self.may_have_idled_out() || self.quic().is_some_and(Connection::has_idled_out)),
            requests,
            open_requests: open_requests.max(unanswered_requests),
            is_delivering: self.quic().is_some_and(Connection::has_streams),
            has_open_reads: self.reads.lock().iter().any(|read| read.strong_count() > 0),
            is_watched_for_death: self.is_dead.receiver_count() > 0,
            has_served: self.has_served(),
            is_full: self.overload.is_full(),
            is_shed: self.overload.has_just_shed() && self.can_be_probed(),
            edition: self.edition,
        }
    }

    fn hearing(&self) -> Hearing {
        let is_busy = self.is_rationed();
        let is_full = self.overload.is_full();
        match &self.wire {
            Wire::Quic(connection) => connection.inspect(|h3| Hearing {
                transport: Transport::Quic,
                rtt: h3.quic().rtt(),
                owed_since: h3.quic().awaiting_since().map(|since| {
                    let is_awaited = self.unanswered_requests.load(Relaxed) > 0;
                    if is_awaited { since } else { since + h3.leeway() }
                }),
                listening_since: h3.listening_since(),
                answered_at: h3.quic().answered_at(),
                answered_sent_at: h3.quic().acked_sent_at(),
                longest_stall: h3.longest_stall(),
                is_erratic: h3.quic().is_erratic(),
                is_busy,
                is_full,
            }),
            Wire::Tcp(tcp) => Hearing {
                transport: Transport::Tcp,
                rtt: tcp.rtt(),
                owed_since: tcp.owed_since().map(Instant::into_std),
                listening_since: self.connected_at.into_std(),
                answered_at: self.heard_at().into_std(),
                answered_sent_at: self.connected_at.into_std(),
                longest_stall: Duration::ZERO,
                is_erratic: false,
                is_busy,
                is_full,
            },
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

    /// Asks for a sign of life. Over TCP, a ping would only queue behind what is already unanswered.
    pub(super) fn ping(&self) {
        self.quic().inspect(|connection| connection.ping());
    }
}

fn is_read(head: &Parts) -> bool {
    crate::semantics::is_read(&head.method, &head.uri, &head.headers)
}

/// Whether the request had left, and only the server's GOAWAY says that it was not taken.
fn is_left_out(error: &Error) -> bool {
    let cause = error.cause();
    cause.is::<LeftOut>() || cause.downcast_ref::<Failure>().is_some_and(|it| it.cause == Cause::GoingAway)
}

impl Deref for Link {
    type Target = Inner;

    fn deref(&self) -> &Inner {
        &self.0
    }
}

impl PartialEq for Link {
    fn eq(&self, other: &Self) -> bool {
        Arc::ptr_eq(&self.0, &other.0)
    }
}

impl<'a> Counted<'a> {
    fn new(count: &'a AtomicUsize) -> Self {
        count.fetch_add(1, Relaxed);
        Self(count)
    }
}

impl Drop for Counted<'_> {
    fn drop(&mut self) {
        self.0.fetch_sub(1, Relaxed);
    }
}
