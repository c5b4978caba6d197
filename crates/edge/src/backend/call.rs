//! One request's attempts at the backends of a pool.
//!
//! No connection ever sends a request again by itself. That is decided here, and for a request that may run only
//! once it takes proof that nothing ran.

use std::future::pending;
use std::io;
use std::pin::{Pin, pin};
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use http::Response;
use larkwire::safeguard::Safeguard;
use larkwire::semantics;
use tokio::sync::Notify;
use tokio::time::{sleep, timeout};

use super::connection::{Connection, Unprocessed};
use super::delivery::Delivery;
use super::expect::Expect;
use super::health::{Backend, Health};
use super::hedge::Grade;
use super::lanes::{Company, Lane, Sharing};
use super::pool::{Pool, Tried};
use super::relay::{Answer, Answered, Relayed};
use super::reuse::{Leftover, Reuse, Takes, Terms};
use super::transport::SendError;
use super::upload::{Content, Upload};
use super::upstream::Slot;
use super::usage::Usage;
use super::{descriptors, http2, queue};
use crate::config::RouteSettings;
use crate::head::{Flow, Head};
use crate::progress::{LAST_LOOK, Progress};
use crate::refusal::Refusal;
use crate::spool::Share;
use crate::whole::Whole;

/// How often a request is offered again after a connection turned it down unprocessed.
const MAX_TURNED_DOWN: usize = 4;
/// A late attempt is looked at again after a quarter of its age, within these bounds.
const LOOK_AGAIN: (Duration, Duration) = (Duration::from_millis(50), Duration::from_secs(1));
/// The first look comes no later than this, since the backend may have been ejected.
const FIRST_LOOK: Duration = Duration::from_millis(250);
/// A hedge that takes this long too is given up, unless the first backend is out. It is most likely a long poll.
const HEDGE_LIMIT: Duration = Duration::from_secs(2);

pub(super) struct Call<'a> {
    pub(super) pool: &'a Pool,
    pub(super) head: &'a Head,
    pub(super) delivery: Delivery,
    pub(super) rules: &'a RouteSettings,
    pub(super) usage: &'a Arc<Usage>,
}

/// A request at one backend.
struct Attempt {
    slot: Slot,
    /// When it began to go out. Until then nothing can have run.
    sent: OnceLock<Instant>,
}

/// What went before an attempt.
#[derive(Clone, Copy, PartialEq)]
enum Before {
    Nothing,
    TurnedDown,
    /// A connection broke under it, perhaps over a stranger's resets. This attempt is its last.
    Breakage,
}

/// What came of an attempt. The outer error is a connection that could not be opened, or [`Withheld`].
type Exchanged = io::Result<Result<Response<()>, SendError<Unprocessed>>>;

#[derive(Debug, thiserror::Error)]
#[error("the payment's claim is not known to stand")]
struct Withheld;

/// How the wait for an attempt ended.
enum Waited {
    Ended(Exchanged),
    /// A hedge was answered first, or better.
    Overtaken(Box<Answer>),
    /// The backend was ejected before anything was sent to it.
    Unsent,
    TimedOut,
    /// The client stopped sending the body.
    Starved,
}

impl Call<'_> {
    pub(super) async fn run(
        self,
        mut upload: Upload,
        share: impl FnOnce() -> Share,
    ) -> Result<Relayed, Refusal> {
        if self.pool.lacks_proof() {
            Box::pin(self.pool.wait_for_proof()).await;
        }
        let mut tried = Tried::default();
        let (mut turned_down, mut may_have_run) = (0, false);
        let mut room = None;
        let is_stream = self.head.is_open_ended() && self.delivery != Delivery::Keyed;
        let answer = loop {
            let give_up = |refusal| Err(if may_have_run { Refusal::BACKEND_FAILED } else { refusal });
            let is_streamed = upload.content() == Content::Stream;
            let pick = || self.pool.pick(self.head, self.delivery, is_stream, &tried, self.usage);
            let picked = match pick() {
                Err(refusal) if queue::may_pass(refusal) && !is_streamed => {
                    Box::pin(self.usage.queue_for(self.head, is_stream).wait(pick)).await
                }
                picked => picked,
            };
            let mut attempt = match picked {
                Ok(slot) => Attempt { slot, sent: OnceLock::new() },
                Err(Refusal::NO_BACKENDS) if Box::pin(self.pool.is_filled()).await => continue,
                Err(refusal) => return give_up(refusal),
            };
            attempt.slot.set_waiting(!is_streamed);
            if let Some(refusal) = self.misfit(attempt.slot.backend(), &upload) {
                return give_up(refusal);
            }
            // Once the request has left, nothing can refuse what its backend sends ahead. A payment's task reads at once.
            if let Some(allowance) =
                self.head.allowance.as_ref().filter(|_| room.is_none() && self.delivery != Delivery::Keyed)
                && let bytes @ 1.. = attempt.slot.backend().dialer.read_ahead()
            {
                room = allowance.reserve(bytes).await;
                if room.is_none() {
                    return give_up(Refusal::EDGE_BUSY);
                }
            }
            let (progress, copy) = (upload.progress(), self.copy_for_hedge(&upload));
            let stall = upload.stall();
            let mut connection = None;
            let waited = {
                let before = match turned_down {
                    _ if may_have_run => Before::Breakage,
                    0 => Before::Nothing,
                    _ => Before::TurnedDown,
                };
                let mut exchange = pin!(self.exchange(&attempt, &mut upload, before, &mut connection));
                match timeout(self.first_look(), &mut exchange).await {
                    Ok(outcome) => Waited::Ended(outcome),
                    Err(_) => {
                        Box::pin(self.wait_long(exchange, &attempt, &progress, copy.as_ref(), stall)).await
                    }
                }
            };
            // Its claim is about to say that the edge will send nothing more, and other streams keep the socket open.
            if self.delivery == Delivery::Keyed
                && matches!(waited, Waited::TimedOut | Waited::Ended(Ok(Err(SendError::Failed(_)))))
                && let Some(Connection::Http2(shared, _)) = &connection
            {
                Box::pin(shared.withdraw()).await;
            }
            let slot = &mut attempt.slot;
            match (waited, connection) {
                (Waited::Ended(Ok(Ok(response))), Some(connection)) => {
                    self.usage.hedges.on_answer(slot.answered(response.status()));
                    let answer = Answer { head: response, connection, slot: attempt.slot };
                    break match copy.filter(|_| grade(&answer) == Grade::Unserved) {
                        Some(copy) => Box::pin(self.ask_another(answer, copy)).await,
                        None => answer,
                    };
                }
                (Waited::Overtaken(answer), _) => {
                    self.usage.hedges.on_answer(slot.overtaken());
                    break *answer;
                }
                (Waited::Ended(Err(error)), _) if error.get_ref().is_some_and(|it| it.is::<Withheld>()) => {
                    return give_up(Refusal::LEDGER_DOWN);
                }
                (Waited::Ended(Err(error)), _) if descriptors::is_shortage(&error) => {
                    return give_up(Refusal::EDGE_BUSY);
                }
                (Waited::Ended(Err(error)), _) => {
                    slot.backend().mark_unreachable(&error);
                    tried.unreachable.push(slot.backend().clone());
                }
                (Waited::Unsent, _) if turned_down < MAX_TURNED_DOWN => turned_down += 1,
                (Waited::Unsent, _) => return give_up(Refusal::BACKEND_DOWN),
                (Waited::Ended(Ok(Err(SendError::NotProcessed(proof)))), connection) => {
                    slot.retire(connection.as_ref());
                    tried.failed.push(slot.backend().clone());
                    turned_down += 1;
                    if turned_down > MAX_TURNED_DOWN || !upload.rewind(proof) {
                        return give_up(Refusal::BACKEND_BUSY);
                    }
                }
                (Waited::Ended(Ok(Err(SendError::Failed(error)))), _) => {
                    // A client whose upload breaks off must not get a backend ejected.
                    if progress.has_failed() {
                        return Err(Refusal::UPLOAD_FAILED);
                    }
                    slot.failed(&error);
                    tried.failed.push(slot.backend().clone());
                    if may_have_run || !self.may_repeat(slot.backend()) || !upload.repeat() {
                        return Err(Refusal::BACKEND_FAILED);
                    }
                    may_have_run = true;
                }
                (Waited::TimedOut, connection) => {
                    slot.retire(connection.as_ref());
                    slot.failed(&"no response within head_timeout");
                    return Err(Refusal::BACKEND_TIMEOUT);
                }
                (Waited::Starved, _) => return Err(Refusal::UPLOAD_STALLED),
                (Waited::Ended(Ok(Ok(_))), None) => unreachable!("a response comes on a connection"),
            }
        };
        // The response counts what it does hold.
        drop(room);
        let Self { head, delivery, rules, .. } = self;
        head.note_backend(&answer.slot.backend().name);
        let answered = Answered {
            head,
            content: upload.content(),
            progress: upload.progress(),
            delivery,
            is_repeat: may_have_run,
            rules,
        };
        // Its file is freed as soon as it has been written.
        drop(upload);
        answered.relay(answer, share).await
    }

    /// Connects, sends the request once, and waits for the response's head.
    async fn exchange(
        &self,
        attempt: &Attempt,
        upload: &mut Upload,
        before: Before,
        connection: &mut Option<Connection>,
    ) -> Exchanged {
        let (head, backend) = (self.head, attempt.slot.backend());
        let only_once = self.delivery.harmless().is_none();
        let expect = if only_once && upload.content() != Content::Empty {
            backend.expect(self.rules)
        } else {
            Expect::No
        };
        // What a login or an upgrade leaves on a connection must reach no other client, whether or not it succeeds.
        let is_private = head.upgrade.is_some() || head.logs_in_connection();
        // Only a new connection shows that a backend which was out is back.
        let is_alone = is_private || only_once && backend.health() > Health::Ejected;
        let terms = Terms {
            delivery: self.delivery,
            expect,
            leftover: if backend.is_http2() { Leftover::Nothing } else { upload.leftover() },
        };
        let takes = if before != Before::Nothing || is_alone {
            Takes::New
        } else {
            terms.takes(backend.probing.skips_bodies())
        };
        let sharing = match is_alone {
            true => Sharing::Never,
            false if backend.is_http2() && (before == Before::Breakage || http2::is_large(head)) => {
                Sharing::InTurn
            }
            false if backend.is_http2() && self.delivery == Delivery::Keyed => Sharing::InTurn,
            false => Sharing::AtOnce,
        };
        let company = Company { lane: self.lane(), upload: upload.if_large(), sharing };
        let connection = connection.insert(attempt.slot.connect(takes, &company).await?);
        if !upload.may_leave().await {
            return Err(io::Error::other(Withheld));
        }
        attempt.sent.get_or_init(Instant::now);
        head.note_backend(&backend.name);
        backend.note_host(head, false);
        let sent = connection.send(head, upload.next(), expect).await;
        let status = sent.as_ref().ok().map(Response::status);
        backend.note_host(head, status.is_some());
        // The backend may yet come to the body that it had no use for, and end the connection over it.
        if self.delivery == Delivery::Keyed && status.is_some_and(|status| !status.is_success()) {
            attempt.slot.retire(Some(connection));
        }
        if let Connection::Http1(connection) = connection {
            let reaction = connection.reaction(status);
            reaction.inspect(|&reaction| backend.habit.learn(reaction));
            connection.reuse = match status {
                Some(_) if !is_private => terms.reuse(reaction),
                _ => Reuse::Never,
            };
        }
        Ok(sent)
    }

    /// Whether it may be sent again after its connection to the `first` backend has broken.
    fn may_repeat(&self, first: &Arc<Backend>) -> bool {
        match self.delivery {
            Delivery::Repeatable(_) => true,
            Delivery::Keyed => {
                (self.rules.backend_deduplicates || !Safeguard::ForwardPaymentOnce.holds())
                    && self.pool.has_healthy_besides(first)
            }
            Delivery::AtMostOnce => !Safeguard::ForwardOnce.holds(),
        }
    }

    /// Why the backend's protocol cannot carry the request. The pool may have changed since that was first checked.
    fn misfit(&self, backend: &Backend, upload: &Upload) -> Option<Refusal> {
        match backend.is_http2() {
            true if self.head.upgrade.is_some() => Some(Refusal::BAD_UPGRADE),
            true if !http2::has_room_for(&self.head.uri) => Some(Refusal::LONG_TARGET),
            false if upload.has_trailers() => Some(Refusal::BAD_TRAILERS),
            false
                if upload.content() == Content::Stream
                    && self.head.length.is_none()
                    && !backend.config().settings.reads_chunks =>
            {
                Some(Refusal::NO_LENGTH)
            }
            _ => None,
        }
    }

    fn lane(&self) -> Lane {
        match self.head.flow {
            _ if self.delivery == Delivery::Keyed => Lane::Payments,
            _ if self.head.is_read() => Lane::Reads,
            Flow::Stream => Lane::Streams,
            Flow::Whole => Lane::Writes,
        }
    }

    fn copy_for_hedge(&self, upload: &Upload) -> Option<Whole> {
        let may_hedge = self.pool.has_several() && self.rules.hedge && self.head.upgrade.is_none();
        upload.copy(self.delivery.harmless().filter(|_| may_hedge)?)
    }

    fn first_look(&self) -> Duration {
        self.usage.hedges.delay().min(FIRST_LOOK).min(self.rules.head_timeout())
    }

    /// Waits for an attempt that is late. Given a `copy` of the body, it may send a hedge meanwhile.
    async fn wait_long(
        &self,
        mut exchange: Pin<&mut impl Future<Output = Exchanged>>,
        attempt: &Attempt,
        progress: &Progress,
        copy: Option<&Whole>,
        stall: Option<Arc<Notify>>,
    ) -> Waited {
        let backend = attempt.slot.backend();
        let fields = self.head.header_map();
        let is_stream = semantics::asks_for_stream(&fields) && self.delivery != Delivery::Keyed;
        let upload_limit =
            if semantics::is_stream(&fields) { *self.rules.stream_timeout } else { *self.rules.body_timeout };
        drop(fields);
        // A hedge's answer that the first attempt may yet better.
        let mut fallback: Option<Box<Answer>> = None;
        let (mut hedge, mut hedged_at) = (None, Instant::now());
        // One hedge for being late, and one more if the backend is then ejected.
        let (mut was_late, mut was_out) = (false, false);
        let mut moved = attempt.slot.started();
        let mut looked = moved;
        // A read stays, since no other edge may be better off.
        let mut untold = self.delivery.harmless().and(self.head.interim.as_ref());
        loop {
            let now = Instant::now();
            // Time in which the edge itself did not run is not the backend's.
            let paused = (now - std::mem::replace(&mut looked, now)).saturating_sub(2 * LOOK_AGAIN.1);
            let age = now - attempt.slot.started();
            let has_peer = self.pool.has_healthy_besides(backend);
            let is_out = backend.health() != Health::Up && has_peer;
            moved = if progress.take_moved() {
                now
            } else {
                moved.max(attempt.sent.get().copied().unwrap_or(now))
            };
            moved = (moved + paused).min(now);
            let is_starved = progress.is_starved();
            attempt.slot.set_waiting(!is_starved);
            let head_limit = match is_stream && backend.health() <= Health::Ejected {
                true => self.rules.stream_head_timeout(),
                false => self.rules.head_timeout(),
            };
            // In a series of messages, a silent client may be waiting for the backend.
            let limit = match is_starved {
                true if is_stream => head_limit.min(upload_limit),
                true => upload_limit,
                false => head_limit,
            };
            let left = limit.checked_sub(now - moved);
            if let Some(answer) = fallback.take_if(|_| is_out || left.is_none()) {
                return Waited::Overtaken(answer);
            }
            let Some(left) = left else {
                if let Ok(outcome) = timeout(LAST_LOOK, &mut exchange).await {
                    return Waited::Ended(outcome);
                }
                return if is_starved && limit == upload_limit { Waited::Starved } else { Waited::TimedOut };
            };
            if let Some(interim) = untold.take_if(|_| self.pool.is_sick()) {
                interim.say_sick();
            }
            let is_in_vain = is_out || (backend.is_mute() && self.delivery.harmless().is_none());
            if is_in_vain && attempt.sent.get().is_none() && !attempt.slot.is_trial() {
                return Waited::Unsent;
            }
            if !is_out && now - hedged_at > HEDGE_LIMIT {
                hedge = None;
            }
            let is_late = age >= self.usage.hedges.delay();
            if let Some(copy) = copy
                && hedge.is_none()
                && has_peer
                && (is_out && !was_out || is_late && !was_late && self.usage.hedges.try_spend())
            {
                (hedge, hedged_at, was_out) =
                    (Some(Box::pin(self.hedge(backend, copy.clone()))), now, is_out);
            }
            was_late |= is_late;
            if let Some(stall) = &stall
                && is_late
                && has_peer
                && backend.is_frozen()
            {
                stall.notify_one();
            }

            let hedged = async {
                match &mut hedge {
                    Some(hedge) => hedge.await,
                    None => pending().await,
                }
            };
            tokio::select! {
                biased;
                outcome = &mut exchange => {
                    let first = match &outcome {
                        Ok(Ok(response)) => response.status().into(),
                        _ => Grade::Unserved,
                    };
                    if let Some(hedge) = hedge.filter(|_| first == Grade::Unserved)
                        && let Ok(Some(answer)) = timeout(left, hedge).await
                    {
                        fallback = Some(Box::new(answer));
                    }
                    return fallback.filter(|it| grade(it) < first).map_or(Waited::Ended(outcome), Waited::Overtaken);
                }
                answer = hedged => match answer.map(Box::new) {
                    Some(answer) if grade(&answer) == Grade::Good => return Waited::Overtaken(answer),
                    answer => (hedge, fallback) = (None, answer.or(fallback)),
                },
                () = sleep((age / 4).clamp(LOOK_AGAIN.0, LOOK_AGAIN.1).min(left)) => {}
            }
        }
    }

    /// Offers a safe request that got 502 or 503 to another backend, and keeps that answer if there is no better.
    async fn ask_another(&self, first: Answer, copy: Whole) -> Answer {
        let backend = first.slot.backend();
        let is_allowed = self.pool.has_healthy_besides(backend)
            && (backend.health() != Health::Up || self.usage.hedges.try_spend());
        match is_allowed {
            true => timeout(HEDGE_LIMIT, self.hedge(backend, copy)).await.ok().flatten().unwrap_or(first),
            false => first,
        }
    }

    /// One attempt at any backend but `first`. A failure is no answer.
    async fn hedge(&self, first: &Arc<Backend>, copy: Whole) -> Option<Answer> {
        let mut upload = Upload::whole(copy);
        let slot = self.pool.pick_for_hedge(self.head, first, self.usage)?;
        let (mut attempt, mut connection) = (Attempt { slot, sent: OnceLock::new() }, None);
        first.meter.hedges.inc();
        match self.exchange(&attempt, &mut upload, Before::Nothing, &mut connection).await.ok()? {
            Ok(response) => {
                attempt.slot.answered(response.status());
                Some(Answer { head: response, connection: connection?, slot: attempt.slot })
                    .filter(|it| grade(it) < Grade::Failure)
            }
            Err(SendError::Failed(error)) => {
                attempt.slot.failed(&error);
                None
            }
            Err(SendError::NotProcessed(_)) => None,
        }
    }
}

fn grade(answer: &Answer) -> Grade {
    answer.head.status().into()
}
