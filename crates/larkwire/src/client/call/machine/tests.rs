//! Takes the machine through every order of events, beside a world that knows what has really become of each attempt.

use std::collections::{BTreeSet, HashSet};
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};

use super::ruling::Reason;
use super::*;
use crate::client::shed::RetryBudget;

const LIMIT: Duration = Duration::from_secs(75);
/// How many attempts and questions may fail in one order of events.
const MOST_TRIES: usize = 3;

/// One call, as its driver and its servers see it.
#[derive(Clone, Hash)]
struct World {
    machine: Machine,
    kind: Kind,
    is_question: bool,
    step: Step,
    attempts: Vec<Truth>,
    tries: usize,
    outside: Outside,
    has_gone_early: bool,
    has_delivered: bool,
    was_rejected: bool,
}

#[derive(Clone, Copy, PartialEq, Hash)]
enum Step {
    Start,
    Prepare { may_restamp: bool },
    Await,
    Pause,
    Line,
    HearOut,
    Read,
    Over,
}

/// What changes by itself, and never back.
#[derive(Clone, Copy, Debug, Hash)]
struct Outside {
    body: Replay,
    has_other_calls: bool,
    has_budget: bool,
    is_late: bool,
}

#[derive(Clone, Copy, Hash)]
struct Truth {
    is_open: bool,
    may_run: bool,
    /// An app would take its answer to mean that the request has not run.
    reads_as_refused: bool,
    is_answered: bool,
}

fn edge() -> Edge {
    Edge { address: ([10, 0, 0, 1], 443).into(), round_trip: Duration::from_millis(80), can_be_probed: true }
}

fn setback(kind: ErrorKind, outcome: Outcome, link: LinkState, now: Instant) -> Setback {
    Setback { kind, remedy: Remedy::for_error(kind, outcome, link), edge: edge(), quiet_since: now }
}

fn answer(status: u16, ruling: Option<(Verdict, Reason, Slots)>) -> Answer {
    let ruling =
        ruling.map(|(verdict, reason, slots)| Ruling { verdict, reason, retry_after: Duration::ZERO, slots });
    Answer { edge: edge(), status: StatusCode::from_u16(status).unwrap(), ruling }
}

/// Every way in which an attempt can end, and whether it may have run then.
fn ends_of(id: AttemptId, now: Instant) -> Vec<(Event, bool)> {
    use ErrorKind::{ConnectionLost, Rejected, Reset, Timeout};
    use LinkState::{Open, Retired};
    let refused = |kind, link| (Event::Refused(id, setback(kind, Outcome::NotProcessed, link, now)), false);
    let broken = |kind, link| (Event::Broken(id, setback(kind, Outcome::OutcomeUnknown, link, now)), true);
    let plain = |status| (Event::Answered(id, answer(status, None)), true);
    let ruled = |status, verdict, reason, slots, may_run| {
        (Event::Answered(id, answer(status, Some((verdict, reason, slots)))), may_run)
    };
    let bare = |status, verdict, may_run| ruled(status, verdict, Reason::NotKnown, Slots::Unnamed, may_run);
    vec![
        refused(Rejected, Open),
        refused(ConnectionLost, Retired),
        refused(Timeout, Open),
        broken(ConnectionLost, Retired),
        broken(Reset, Open),
        broken(Timeout, Open),
        plain(200),
        plain(400),
        ruled(503, Verdict::Unavailable, Reason::CannotServe, Slots::Unnamed, false),
        ruled(503, Verdict::Unavailable, Reason::LedgerDown, Slots::ShutKeyOut, false),
        bare(429, Verdict::Unavailable, false),
        ruled(412, Verdict::Stale, Reason::StaleStamp, Slots::Unnamed, false),
        ruled(412, Verdict::Stale, Reason::MayBeLost, Slots::Unnamed, true),
        bare(401, Verdict::Invalid, false),
        bare(308, Verdict::Invalid, false),
        bare(403, Verdict::Taken, true),
        bare(422, Verdict::Mismatch, true),
        bare(409, Verdict::Running, true),
        bare(410, Verdict::Completed, true),
        bare(504, Verdict::Unknown, true),
        bare(200, Verdict::Replayed, true),
        bare(404, Verdict::Absent, true),
    ]
}

impl World {
    fn new(kind: Kind, is_question: bool, body: Replay, start: Instant) -> Self {
        Self {
            machine: Machine::new(kind, is_question, start, LIMIT),
            kind,
            is_question,
            step: Step::Start,
            attempts: Vec::new(),
            tries: 0,
            outside: Outside { body, has_other_calls: false, has_budget: true, is_late: false },
            has_gone_early: false,
            has_delivered: false,
            was_rejected: false,
        }
    }

    fn payment(&self) -> Option<Payment> {
        if let Kind::Payment(payment) = self.kind { Some(payment) } else { None }
    }

    fn may_have_run_besides(&self, id: Option<AttemptId>) -> bool {
        let mut attempts = self.attempts.iter().enumerate();
        attempts.any(|(index, truth)| truth.may_run && Some(AttemptId(index)) != id)
            || self.has_gone_early
            || self.has_delivered
            || self.outside.has_other_calls
    }

    fn second_run_is_harmless(&self) -> bool {
        match self.kind {
            Kind::Read | Kind::Payment(Payment { has_stamp: true, .. }) => true,
            Kind::Write { may_run_late } | Kind::Payment(Payment { may_run_late, .. }) => {
                may_run_late && !self.has_delivered
            }
        }
    }

    /// The present one, and each with one change.
    fn outsides(&self) -> Vec<Outside> {
        let now = self.outside;
        let mut all = vec![now];
        if now.body == Replay::Exclusive {
            all.extend([Replay::Shared, Replay::Gone].map(|body| Outside { body, ..now }));
        }
        if !now.has_other_calls && self.payment().is_some_and(|payment| payment.is_held) {
            all.push(Outside { has_other_calls: true, ..now });
        }
        if now.has_budget && !now.is_late {
            all.push(Outside { has_budget: false, ..now });
            all.push(Outside { is_late: true, ..now });
        }
        all
    }

    fn events(&self, now: Instant) -> Vec<(Event, bool)> {
        let lost = setback(ErrorKind::ConnectionLost, Outcome::OutcomeUnknown, LinkState::Retired, now);
        let mut events = match self.step {
            Step::Start => vec![Event::Start],
            Step::Prepare { may_restamp } => {
                let mut events = vec![Event::Unreachable];
                if self.tries < MOST_TRIES {
                    let attempt = AttemptId(self.attempts.len());
                    let has_stamp = self.payment().is_some_and(|payment| payment.has_stamp);
                    events.push(Event::Sent { attempt, has_stamp });
                    events.extend(may_restamp.then_some(Event::Sent { attempt, has_stamp: !has_stamp }));
                    events.extend(
                        (self.kind == Kind::Read && !self.has_gone_early).then_some(Event::SentEarly),
                    );
                    let shed = setback(ErrorKind::Rejected, Outcome::NotProcessed, LinkState::Open, now);
                    events.extend([lost, shed].map(Event::Hindered));
                }
                events
            }
            Step::Await => {
                vec![Event::Silent(setback(
                    ErrorKind::Silent,
                    Outcome::OutcomeUnknown,
                    LinkState::Retired,
                    now,
                ))]
            }
            Step::Pause => vec![Event::Time],
            Step::Line => vec![Event::Time, Event::Turn],
            Step::Read => vec![Event::Cut { setback: lost, deadline: now + LIMIT, has_advanced: false }],
            Step::HearOut | Step::Over => Vec::new(),
        }
        .into_iter()
        .map(|event| (event, true))
        .collect::<Vec<_>>();
        for (index, _) in self.attempts.iter().enumerate().filter(|(_, truth)| truth.is_open) {
            events.extend(ends_of(AttemptId(index), now));
        }
        events
    }

    fn note(&mut self, event: Event, may_run: bool) {
        match event {
            Event::SentEarly => self.has_gone_early = true,
            Event::Sent { has_stamp, .. } => {
                if self.outside.body != Replay::Shared {
                    self.attempts.iter_mut().for_each(|truth| truth.is_open = false);
                }
                if let Kind::Payment(payment) = &mut self.kind {
                    payment.has_stamp = has_stamp;
                }
                self.attempts.push(Truth {
                    is_open: true,
                    may_run: true,
                    reads_as_refused: false,
                    is_answered: false,
                });
                self.tries += 1;
            }
            Event::Hindered(setback) => {
                self.was_rejected |= setback.kind == ErrorKind::Rejected;
                self.tries += 1;
            }
            Event::Refused(id, setback) | Event::Broken(id, setback) => {
                self.was_rejected |= setback.kind == ErrorKind::Rejected;
                self.attempts[id.0] = Truth { is_open: false, may_run, ..self.attempts[id.0] };
            }
            Event::Answered(id, answer) => {
                self.was_rejected = true;
                let reads_as_refused = answer.status.is_client_error()
                    && answer.ruling.is_none_or(|ruling| ruling.verdict != Verdict::Absent);
                self.attempts[id.0] = Truth { is_open: false, may_run, reads_as_refused, is_answered: true };
            }
            _ => {}
        }
    }

    /// Gives the name of the action, so that the search can show that it has met each.
    fn check(&mut self, event: Event, action: Action, now: Instant) -> &'static str {
        let may_have_run = self.may_have_run_besides(None);
        let may_send = self.outside.body != Replay::Gone && (!may_have_run || self.second_run_is_harmless());
        let is_open = self.attempts.iter().any(|truth| truth.is_open);
        if let Event::Answered(id, Answer { status: StatusCode::OK, .. }) = event {
            assert!(
                matches!(action, Action::Finish(Finish::Deliver(it)) if it.attempt == id),
                "a success is lost"
            );
        }
        let is_first_loss = self.tries == 1
            && matches!(event, Event::Broken(_, it) | Event::Refused(_, it) if it.kind == ErrorKind::ConnectionLost);
        if is_first_loss && may_send && self.step == Step::Await {
            assert!(
                matches!(action, Action::Wait(Wait::Pause(it)) if it.until == now),
                "it gives up too soon"
            );
        }
        let (step, name) = match action {
            Action::Continue => (self.step, "continue"),
            Action::Send(plan) => {
                assert!(may_send, "it could run twice");
                let is_free = self.payment().filter(|payment| !payment.is_held && !may_have_run);
                let may_change = match is_free.map(|payment| payment.key) {
                    None => MayChange::Nothing,
                    Some(Key::Own) => MayChange::Stamp,
                    Some(Key::Drawn) => MayChange::KeyAndStamp,
                };
                assert_eq!(plan.may_change, may_change);
                (Step::Prepare { may_restamp: may_change != MayChange::Nothing }, "send")
            }
            Action::Wait(Wait::Answer(watch)) => {
                assert_eq!(watch.may_repeat, self.second_run_is_harmless());
                (Step::Await, "await")
            }
            Action::Wait(Wait::Pause(pause)) => {
                assert!(may_send && pause.until < self.machine.deadline(), "it waits in vain");
                if let Event::Hindered(it) | Event::Refused(_, it) | Event::Broken(_, it) = event
                    && matches!(it.remedy, Remedy::Shed | Remedy::BackOff(_))
                {
                    assert!(pause.is_charged && (self.outside.has_budget || self.payment().is_some()));
                }
                (Step::Pause, "pause")
            }
            Action::Wait(Wait::Turn(Turn { until, .. })) => {
                assert!(may_send && until < self.machine.deadline(), "it waits in vain");
                (Step::Line, "line")
            }
            Action::Wait(Wait::OpenAttempts) => {
                assert!(is_open, "it waits for ever");
                (Step::HearOut, "hear out")
            }
            Action::Finish(Finish::Fail(outcome)) => {
                assert!(!is_open, "an open attempt could yet bring the answer");
                let is_key_unchecked =
                    self.was_rejected && self.payment().is_some_and(|it| it.key == Key::Own);
                assert_eq!(outcome == Outcome::OutcomeUnknown, may_have_run || is_key_unchecked);
                (Step::Over, if outcome == Outcome::NotProcessed { "not processed" } else { "unknown" })
            }
            Action::Finish(Finish::Deliver(delivery)) => {
                let truth = self.attempts[delivery.attempt.0];
                assert!(truth.is_answered);
                if truth.reads_as_refused && self.kind != Kind::Read && !self.is_question {
                    // A handle can be taken while an attempt with no ledger is out, and nothing can be done about that.
                    let is_unprotected = !self.second_run_is_harmless();
                    assert!(
                        is_unprotected || !self.may_have_run_besides(Some(delivery.attempt)),
                        "it hides a run"
                    );
                }
                if let Event::Answered(id, answer) = event
                    && answer.status.is_redirection()
                    && self.payment().is_some()
                    && !self.is_question
                {
                    assert!(
                        !self.may_have_run_besides(Some(id)),
                        "a redirect moves it while it may run here"
                    );
                }
                assert!(!delivery.leaves_handle_unused || !may_have_run);
                self.attempts.iter_mut().for_each(|truth| truth.is_open = false);
                self.has_delivered = true;
                (Step::Read, "deliver")
            }
        };
        self.step = step;
        for (index, truth) in self.attempts.iter().enumerate() {
            let is_latest = step == Step::Await && index + 1 == self.attempts.len();
            assert_eq!(self.machine.awaits(AttemptId(index)), truth.is_open && !is_latest);
        }
        assert_eq!(self.machine.may_have_run(), self.may_have_run_besides(None));
        name
    }
}

/// Prints the events that have led to a failed assertion.
struct Trail(Vec<(Event, Outside)>);

impl Drop for Trail {
    fn drop(&mut self) {
        if std::thread::panicking() {
            self.0.iter().for_each(|step| println!("{step:?}"));
        }
    }
}

struct Search {
    start: Instant,
    seen: HashSet<u64>,
    steps: usize,
    actions: BTreeSet<&'static str>,
    trail: Trail,
}

impl Search {
    fn visit(&mut self, world: &World) {
        if !self.seen.insert(BuildHasherDefault::<DefaultHasher>::default().hash_one(world)) {
            return;
        }
        for outside in world.outsides() {
            let now = if outside.is_late { self.start + LIMIT - Duration::from_secs(1) } else { self.start };
            let Outside { body, has_other_calls, has_budget, .. } = outside;
            let budget = if has_budget { RetryBudget::default() } else { RetryBudget::SPENT };
            for (event, may_run) in world.events(now) {
                self.trail.0.push((event, outside));
                let mut next = World { outside, ..world.clone() };
                next.note(event, may_run);
                let action =
                    next.machine.handle(event, Facts { now, body, has_other_calls, budget, jitter: 1.0 });
                self.actions.insert(next.check(event, action, now));
                self.steps += 1;
                self.visit(&next);
                self.trail.0.pop();
            }
        }
    }
}

fn search(kind: Kind, is_question: bool) {
    let start = Instant::now();
    let mut search =
        Search { start, seen: HashSet::new(), steps: 0, actions: BTreeSet::new(), trail: Trail(Vec::new()) };
    for body in [Replay::Shared, Replay::Exclusive] {
        search.visit(&World::new(kind, is_question, body, start));
    }
    println!("{kind:?}: {} states, {} steps", search.seen.len(), search.steps);
    for action in ["send", "await", "pause", "hear out", "deliver", "not processed", "unknown"] {
        assert!(search.actions.contains(action), "no order of events leads to `{action}`");
    }
}

fn payment(key: Key, is_held: bool, has_stamp: bool, may_run_late: bool) -> Kind {
    Kind::Payment(Payment { key, is_held, has_stamp, may_run_late })
}

#[test]
fn a_read_keeps_its_promises_in_every_order_of_events() {
    search(Kind::Read, false);
    search(Kind::Read, true);
}

#[test]
fn a_write_keeps_its_promises_in_every_order_of_events() {
    search(Kind::Write { may_run_late: false }, false);
    search(Kind::Write { may_run_late: true }, false);
}

#[test]
fn a_new_payment_keeps_its_promises_in_every_order_of_events() {
    for key in [Key::Drawn, Key::Own] {
        search(payment(key, false, false, false), false);
    }
    search(payment(Key::Own, false, false, true), false);
}

#[test]
fn a_payment_whose_handle_the_app_holds_keeps_its_promises_in_every_order_of_events() {
    for key in [Key::Drawn, Key::Own] {
        search(payment(key, true, true, false), false);
    }
    search(payment(Key::Drawn, true, false, false), false);
    search(payment(Key::Own, true, true, false), true);
}

#[test]
fn any_one_failure_that_goes_on_for_ever_ends_the_call_by_its_deadline() {
    let start = Instant::now();
    for kind in [Kind::Read, Kind::Write { may_run_late: true }, payment(Key::Drawn, true, true, false)] {
        for failure in 0..ends_of(AttemptId(0), start).len() {
            let mut machine = Machine::new(kind, false, start, LIMIT);
            let mut now = start;
            let mut event = Event::Start;
            let has_finished = (0..10_000).any(|_| {
                let facts = Facts {
                    now,
                    body: Replay::Shared,
                    has_other_calls: false,
                    budget: RetryBudget::default(),
                    jitter: 0.75,
                };
                (now, event) = match machine.handle(event, facts) {
                    Action::Send(_) => (now, Event::Sent { attempt: AttemptId(0), has_stamp: true }),
                    Action::Wait(Wait::Answer(_)) => (now, ends_of(AttemptId(0), now)[failure].0),
                    Action::Wait(Wait::Pause(Pause { until, .. }) | Wait::Turn(Turn { until, .. })) => {
                        (until, Event::Time)
                    }
                    Action::Finish(_) => return true,
                    other => panic!("{other:?}"),
                };
                false
            });
            assert!(has_finished && now < start + LIMIT, "{kind:?}, failure {failure}");
        }
    }
}
