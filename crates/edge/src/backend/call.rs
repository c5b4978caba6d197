//! One request's attempts at the backends of a pool.
//!
//! A [`Call`] is a record that its holder polls, when its waker says so and at its deadline. On a kept HTTP/1.1
//! connection it needs no task, timer or boxed future. It only carries out what `retry` and `wait` decide.

use std::mem;
use std::sync::Arc;
use std::task::{Context, Poll, ready};
use std::time::Instant;

use futures_util::FutureExt;
use futures_util::future::BoxFuture;
use larkwire_runtime::semantics;
use larkwire_server::Hold;

use super::alarm::{self, NO_HURRY};
use super::attempt::{Answer, Attempt};
use super::condition::Health;
use super::connection::{Connection, Unprocessed};
use super::delivery::Delivery;
use super::health::Backend;
use super::hedge::Grade;
use super::http2;
use super::order::{Destination, Order};
use super::outcome::Outcome;
use super::placing::Placing;
use super::pool::Tried;
use super::reply::{Answered, Relaying, Reply};
use super::retry::{self, Before, History};
use super::upload::{Content, Upload};
use super::upstream::Slot;
use super::wait::{self, Expiry, HEDGE_LIMIT, Hedging, Rules, Sight, Step, Wait};
use crate::head::Head;
use crate::refusal::Refusal;
use crate::trail;

/// Forwards a cleaned request and gives the cleaned response. Dropping either cancels it.
///
/// A refusal's verdict is `Unavailable` only if the request provably ran at no backend. A success comes only once the
/// backend has been sent all of the request, or has declined the rest. With a stream, only its end waits.
pub(crate) struct Call {
    delivery: Delivery,
    upload: Upload,
    stage: Stage,
    due: Instant,
    history: History,
    tried: Tried,
    /// Memory for what the backend may send ahead of the client.
    room: Option<Hold>,
    wait: Option<Box<Wait>>,
    hedge: Option<Box<Hedge>>,
    /// A hedge's answer that the first attempt may yet better.
    fallback: Option<Box<Answer>>,
}

enum Stage {
    Placing(Placing),
    Trying(Attempt),
    /// The attempt has ended unserved, and a hedge may do better until the call is due.
    Deferring {
        next: Box<Next>,
        is_last_hedge: bool,
    },
    /// A payment that was given up may still lie in a shared socket.
    Withdrawing {
        gone: BoxFuture<'static, ()>,
        next: Box<Next>,
    },
    /// A success waits for the rest of its request to be written.
    Relaying(BoxFuture<'static, Result<Reply, Refusal>>),
    Ended,
}

/// What follows an attempt.
enum Next {
    Relay(Answer),
    Retry,
    Refuse(Refusal),
}

/// An attempt beside the first, with its own copy of the body.
struct Hedge {
    attempt: Attempt,
    upload: Upload,
}

/// `None` goes on with the call's next stage.
type Progressed = Option<Result<Reply, Refusal>>;

impl Call {
    /// Nothing happens until it is polled.
    pub(crate) fn new(mut upload: Upload, delivery: Delivery, now: Instant) -> Self {
        let tried = Tried { only: upload.only_to.take().map(|source| source.0), ..Tried::default() };
        Self {
            delivery,
            upload,
            stage: Stage::Placing(Placing::first(now)),
            due: now,
            history: History::default(),
            tried,
            room: None,
            wait: None,
            hedge: None,
            fallback: None,
        }
    }

    /// When to poll it again if it has not been woken.
    pub(crate) fn deadline(&self) -> Instant {
        self.due
    }

    /// Give it the same `head` and `route` each time.
    pub(crate) fn poll(
        &mut self,
        cx: &mut Context<'_>,
        now: Instant,
        head: &Head,
        route: &impl Destination,
    ) -> Poll<Result<Reply, Refusal>> {
        let order = &Order::new(head, self.delivery, route);
        // A payment's own step also covers the response's body.
        let trail = if self.delivery == Delivery::Keyed { None } else { head.trail.as_ref() };
        if let Some(trail) = trail {
            trail.enter(trail::Step::Backend, now);
        }
        loop {
            if let Some(ended) = ready!(self.poll_stage(cx, now, order)) {
                if let Some(trail) = trail {
                    trail.leave(now);
                }
                self.stage = Stage::Ended;
                return Poll::Ready(ended.map_err(|refusal| self.history.told(refusal)));
            }
        }
    }

    /// The same as a future, with a timer of its own.
    pub(crate) fn run(
        head: &Head,
        route: &impl Destination,
        upload: Upload,
        delivery: Delivery,
    ) -> impl Future<Output = Result<Reply, Refusal>> {
        let mut call = Self::new(upload, delivery, alarm::now());
        alarm::drive(move |cx, now, due| {
            let polled = call.poll(cx, now, head, route);
            *due = call.deadline();
            polled
        })
    }

    fn poll_stage(&mut self, cx: &mut Context<'_>, now: Instant, order: &Order<'_>) -> Poll<Progressed> {
        Poll::Ready(match &mut self.stage {
            Stage::Placing(placing) => {
                let placed = ready!(placing.poll(cx, now, &mut self.due, order, &self.upload, &self.tried));
                let begun = placed.and_then(|slot| self.begin(now, order, slot));
                begun.err().map(|refusal| Err(self.history.give_up(refusal)))
            }
            Stage::Trying(attempt) => match attempt.poll(cx, now, order, &mut self.upload) {
                Poll::Ready(outcome) => self.conclude(now, order, outcome),
                Poll::Pending => ready!(self.poll_wait(cx, now, order)),
            },
            Stage::Deferring { .. } => {
                if self.poll_hedge(cx, now, order).is_pending() && now < self.due {
                    return Poll::Pending;
                }
                self.hedge = None;
                let Stage::Deferring { next, is_last_hedge } = self.take_stage() else { unreachable!() };
                if is_last_hedge { self.go_on(order, *next) } else { self.weigh(now, order, *next, now) }
            }
            Stage::Withdrawing { gone, .. } => {
                self.due = now + NO_HURRY;
                ready!(gone.as_mut().poll(cx));
                let Stage::Withdrawing { next, .. } = self.take_stage() else { unreachable!() };
                self.go_on(order, *next)
            }
            Stage::Relaying(reply) => {
                self.due = now + NO_HURRY;
                Some(ready!(reply.as_mut().poll(cx)))
            }
            Stage::Ended => unreachable!("a call is not polled after its end"),
        })
    }

    fn take_stage(&mut self) -> Stage {
        mem::replace(&mut self.stage, Stage::Ended)
    }

    fn take_attempt(&mut self) -> Attempt {
        let Stage::Trying(attempt) = self.take_stage() else { unreachable!("an attempt is under way") };
        attempt
    }

    fn begin(&mut self, now: Instant, order: &Order<'_>, mut slot: Slot) -> Result<(), Refusal> {
        slot.set_waiting(self.upload.content() != Content::Stream);
        order.check_fit(slot.backend(), &self.upload)?;
        // Once the request has left, nothing can refuse what its backend sends ahead. A payment's task reads at once.
        if self.room.is_none()
            && self.delivery != Delivery::Keyed
            && let bytes @ 1.. = slot.backend().dialer.read_ahead()
            && let Some(allowance) = &order.head.allowance
        {
            self.room = Some(allowance.reserve(bytes).now_or_never().flatten().ok_or(Refusal::EDGE_BUSY)?);
        }
        let head_limit = order.rules.head_timeout();
        self.due = now + wait::first_look(&order.usage.hedges, head_limit, slot.is_in_the_way());
        self.stage = Stage::Trying(Attempt::new(order, slot, &self.upload, self.history.before()));
        Ok(())
    }

    /// While the attempt is pending.
    fn poll_wait(&mut self, cx: &mut Context<'_>, now: Instant, order: &Order<'_>) -> Poll<Progressed> {
        if self.hedge.is_some() && self.poll_hedge(cx, now, order) == Poll::Ready(Some(Grade::Good)) {
            return Poll::Ready(self.take_fallback(now, order));
        }
        if now < self.due {
            return Poll::Pending;
        }
        Poll::Ready(self.look(now, order))
    }

    #[cold]
    fn look(&mut self, now: Instant, order: &Order<'_>) -> Progressed {
        let Order { head, pool, usage, .. } = *order;
        let may_hedge = self.copy_for_hedge(order).is_some();
        let Stage::Trying(attempt) = &mut self.stage else { unreachable!("an attempt is under way") };
        attempt.slot.make_way();
        let progress = self.upload.progress();
        let sight = Sight {
            sent: attempt.sent(),
            has_moved: progress.take_moved(),
            is_starved: progress.is_starved(),
            backend: attempt.backend().condition(),
            can_be_settled: self.upload.reports_stall(),
            has_peer: pool.has_healthy_besides(attempt.backend()),
            is_pool_sick: pool.is_sick(),
            is_in_the_way: attempt.slot.is_in_the_way(),
            has_hedge: self.hedge.is_some(),
            has_fallback: self.fallback.is_some(),
        };
        attempt.slot.set_waiting(!sight.is_starved);
        let begin =
            || Box::new(Wait::new(attempt.slot.started(), order.wait_rules(&attempt.slot, may_hedge)));
        let orders = match self.wait.get_or_insert_with(begin).look(now, sight, &usage.hedges) {
            Step::Go(orders) => orders,
            Step::TakeFallback => return self.take_fallback(now, order),
            Step::Leave => return self.conclude(now, order, Outcome::Unsent),
            Step::Expired(Expiry::Backend) => return self.conclude(now, order, Outcome::TimedOut),
            Step::Expired(Expiry::Client) => return self.conclude(now, order, Outcome::Starved),
        };
        self.due = orders.next_look;
        match orders.hedge {
            Hedging::AsItIs => {}
            Hedging::Cancel => self.hedge = None,
            Hedging::Start => {
                let first = attempt.backend().clone();
                self.start_hedge(now, order, &first);
            }
        }
        if orders.say_sick
            && let Some(interim) = &head.interim
        {
            interim.say_sick();
        }
        if orders.report_stall {
            self.upload.report_stall();
        }
        None
    }

    fn conclude(&mut self, now: Instant, order: &Order<'_>, outcome: Outcome) -> Progressed {
        let mut attempt = self.take_attempt();
        attempt.report(now, &outcome);
        let limit_at = self.wait.take().map_or(now, |wait| wait.limit_at());
        let Outcome::Answered(response) = outcome else {
            return self.after_failure(now, order, attempt, outcome, limit_at);
        };
        order.usage.hedges.on_answer(now - attempt.slot.started());
        self.weigh(now, order, Next::Relay(attempt.into_answer(response)), limit_at)
    }

    #[cold]
    fn after_failure(
        &mut self,
        now: Instant,
        order: &Order<'_>,
        attempt: Attempt,
        outcome: Outcome,
        limit_at: Instant,
    ) -> Progressed {
        let backend = attempt.backend();
        let is_sticky = attempt.slot.is_sticky();
        match outcome {
            Outcome::Unreachable(_) | Outcome::TurnedDown(Unprocessed::Handshake(_)) => {
                self.tried.unreachable.push(backend.clone())
            }
            // These may be an idle close, which must not part a client from its session.
            Outcome::TurnedDown(_) if is_sticky => {}
            Outcome::Broken(_) if is_sticky && attempt.is_on_kept => {
                if matches!(self.delivery, Delivery::Repeatable(_)) {
                    self.history.excuse_breakage();
                }
            }
            Outcome::TurnedDown(_) | Outcome::Broken(_) => self.tried.failed.push(backend.clone()),
            // Nothing ties the request to this backend any longer, so it starts afresh.
            Outcome::Unsent => self.hedge = None,
            _ => {}
        }
        let may_be_on_its_way =
            matches!(outcome, Outcome::TimedOut | Outcome::Broken(_) | Outcome::UploadFailed);
        let has_peer = order.pool.has_healthy_besides(backend);
        let may_repeat =
            retry::may_repeat(self.delivery, order.rules.payments.backend_deduplicates, has_peer);
        let next = match self.history.after(outcome, may_repeat, &mut self.upload) {
            Ok(()) => Next::Retry,
            Err(refusal) => Next::Refuse(refusal),
        };
        // Its claim is about to say that the edge will send nothing more, and other streams keep the socket open.
        if self.delivery == Delivery::Keyed
            && may_be_on_its_way
            && let Some(Connection::Http2(shared, _)) = attempt.connection()
        {
            let shared = shared.handle();
            let gone = Box::pin(async move { shared.withdraw().await });
            self.stage = Stage::Withdrawing { gone, next: Box::new(next) };
            return None;
        }
        drop(attempt);
        self.weigh(now, order, next, limit_at)
    }

    /// An attempt that ended unserved lets its hedge run on until `limit_at`. After a 502 or 503, one more may be sent.
    fn weigh(&mut self, now: Instant, order: &Order<'_>, next: Next, limit_at: Instant) -> Progressed {
        if next.grade() != Grade::Unserved {
            return self.go_on(order, next);
        }
        let is_last_hedge = self.hedge.is_none();
        if is_last_hedge
            && self.fallback.is_none()
            && let Next::Relay(answer) = &next
        {
            self.ask_another(now, order, answer.slot.backend());
        }
        if self.hedge.is_none() {
            return self.go_on(order, next);
        }
        self.due = if is_last_hedge { now + HEDGE_LIMIT } else { limit_at };
        self.stage = Stage::Deferring { next: Box::new(next), is_last_hedge };
        None
    }

    /// Does what is `next`, unless a hedge has had a better answer.
    fn go_on(&mut self, order: &Order<'_>, next: Next) -> Progressed {
        self.hedge = None;
        match (self.fallback.take(), next) {
            (Some(better), next) if grade(&better) < next.grade() => self.relay(order, *better),
            (_, Next::Relay(answer)) => self.relay(order, answer),
            (_, Next::Refuse(refusal)) => Some(Err(refusal)),
            (_, Next::Retry) => {
                self.stage = Stage::Placing(Placing::Picking);
                None
            }
        }
    }

    fn take_fallback(&mut self, now: Instant, order: &Order<'_>) -> Progressed {
        order.usage.hedges.on_answer(self.take_attempt().slot.overtaken(now));
        self.go_on(order, Next::Retry)
    }

    fn relay(&mut self, order: &Order<'_>, answer: Answer) -> Progressed {
        // The response counts what it does hold.
        self.room = None;
        order.head.note_backend(&answer.slot.backend().name);
        // Its file is freed as soon as it has been written.
        let upload = mem::replace(&mut self.upload, Upload::none());
        let answered = Answered {
            order,
            content: upload.content(),
            progress: upload.progress(),
            is_repeat: self.history.may_have_run(),
        };
        match answered.relay(answer) {
            Relaying::Now(reply) => Some(reply),
            Relaying::Later(reply) => {
                self.stage = Stage::Relaying(reply);
                None
            }
        }
    }

    fn copy_for_hedge(&self, &Order { head, rules, delivery, .. }: &Order<'_>) -> Option<Upload> {
        if !rules.hedge || head.upgrade.is_some() {
            return None;
        }
        self.upload.copy(delivery.harmless()?).map(Upload::whole)
    }

    fn ask_another(&mut self, now: Instant, order: &Order<'_>, first: &Arc<Backend>) {
        if self.copy_for_hedge(order).is_some()
            && order.pool.has_healthy_besides(first)
            && (first.health() != Health::Up || order.usage.hedges.try_spend())
        {
            self.start_hedge(now, order, first);
        }
    }

    /// One attempt at any backend but `first`, if one has a place.
    fn start_hedge(&mut self, now: Instant, order: &Order<'_>, first: &Arc<Backend>) {
        if let Some(upload) = self.copy_for_hedge(order)
            && let Some(slot) = order.pool.pick_for_hedge(now, order.head, first, order.usage)
        {
            first.meter.hedges.inc();
            let attempt = Attempt::new(order, slot, &upload, Before::Nothing);
            self.hedge = Some(Box::new(Hedge { attempt, upload }));
        }
    }

    /// Ready once no hedge runs, with the grade of an answer that has become the fallback. A failure is no answer.
    #[cold]
    fn poll_hedge(&mut self, cx: &mut Context<'_>, now: Instant, order: &Order<'_>) -> Poll<Option<Grade>> {
        let Some(hedge) = &mut self.hedge else { return Poll::Ready(None) };
        let polled = hedge.attempt.poll(cx, now, order, &mut hedge.upload);
        if hedge.attempt.sent().is_some() {
            self.history.note_hedge_sent();
        }
        let outcome = ready!(polled);
        let mut attempt = self.hedge.take().expect("it has just been polled").attempt;
        attempt.report(now, &outcome);
        Poll::Ready(match outcome {
            Outcome::Answered(response) if Grade::from(response.status) < Grade::Failure => {
                Some(grade(self.fallback.insert(Box::new(attempt.into_answer(response)))))
            }
            _ => None,
        })
    }
}

impl Order<'_> {
    /// Whether the backend's protocol can carry the request. The pool may have changed since that was first checked.
    fn check_fit(&self, backend: &Backend, upload: &Upload) -> Result<(), Refusal> {
        match backend.is_http2() {
            true if self.head.upgrade.is_some() => Err(Refusal::BAD_UPGRADE),
            true if !http2::has_room_for(&self.head.backend_uri()) => Err(Refusal::LONG_TARGET),
            false if upload.has_trailers() => Err(Refusal::BAD_TRAILERS),
            false
                if upload.content() == Content::Stream
                    && self.head.length.is_none()
                    && !backend.config().settings.reads_chunks =>
            {
                Err(Refusal::NO_LENGTH)
            }
            _ => Ok(()),
        }
    }

    fn wait_rules(&self, slot: &Slot, may_hedge: bool) -> Rules {
        let rules = self.rules;
        let fields = self.head.header_map();
        let asks_for_stream = semantics::asks_for_stream(&fields) && self.delivery != Delivery::Keyed;
        Rules {
            head_limit: rules.head_timeout(),
            stream_head_limit: asks_for_stream.then(|| rules.stream_head_timeout()),
            upload_limit: if semantics::is_stream(&fields) {
                *rules.stream_timeout
            } else {
                *rules.body_timeout
            },
            is_harmless: self.delivery.harmless().is_some(),
            may_hedge,
            is_trial: slot.is_trial(),
        }
    }
}

impl Next {
    fn grade(&self) -> Grade {
        match self {
            Self::Relay(answer) => grade(answer),
            Self::Retry | Self::Refuse(_) => Grade::Unserved,
        }
    }
}

fn grade(answer: &Answer) -> Grade {
    answer.head.status.into()
}
