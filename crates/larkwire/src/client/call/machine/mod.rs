//! Decides whether a request is sent again, and what its app is told. It has no I/O, no clock and no dice.
//!
//! Each [`Event`] gives one [`Action`]. `tests` takes it through every order of events. The reasons are in
//! journal/call-machine.md.

mod action;
mod doubt;
mod event;
mod pace;
mod remedy;
mod ruling;
#[cfg(test)]
mod tests;
mod verdicts;

use std::time::Duration;

use http::StatusCode;
use tokio::time::Instant;

pub(in crate::client) use self::action::{
    Action, Delivery, Finish, MayChange, Pause, Plan, Turn, Wait, Watch, Way,
};
use self::doubt::{Departure, Doubt};
pub(in crate::client) use self::event::{Answer, AttemptId, Edge, Event, Facts, Setback};
use self::pace::Pace;
pub(in crate::client) use self::remedy::{LinkState, Remedy};
pub(in crate::client) use self::ruling::{Ruling, Slots, retry_after};
use self::verdicts::{Judgement, Worth};
use crate::client::route::Caution;
use crate::client::shed::{LONGEST_PAUSE, Refusal};
use crate::client::upload::Replay;
use crate::deadline::{SUSPENSION, after};
use crate::payment::Verdict;
use crate::safeguard::Safeguard;
use crate::{ErrorKind, Outcome};

/// A refused request gives up at most this long before its deadline, unless its round trips are longer.
const LAST_ATTEMPT: Duration = Duration::from_millis(1500);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(in crate::client) enum Kind {
    /// It has no effect: its method is safe, and neither a key nor another method in a header says otherwise.
    Read,
    /// An idempotent method is not enough to send it again, since a copy can overtake a later write. That takes the
    /// app's word.
    Write {
        may_run_late: bool,
    },
    Payment(Payment),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(in crate::client) struct Payment {
    pub(in crate::client) key: Key,
    /// The app has a copy of the handle, so that can never change.
    pub(in crate::client) is_held: bool,
    /// Without one it meets no ledger, and is a write like any other.
    pub(in crate::client) has_stamp: bool,
    pub(in crate::client) may_run_late: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(in crate::client) enum Key {
    /// By the client.
    Drawn,
    /// The app chose it, or has read it from its storage, so an earlier call may have paid with it.
    Own,
}

/// What makes a second run of a request harmless.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Protection {
    Read,
    Ledger,
    MayRunLate,
    None,
}

#[cfg_attr(test, derive(Clone, Debug, PartialEq, Eq, Hash))]
pub(in crate::client) struct Machine {
    kind: Kind,
    /// An edge answers it itself, and runs nothing.
    is_question: bool,
    phase: Phase,
    doubt: Doubt,
    /// Attempts on links that have been left. Such an edge may yet answer, and may be the only one that can.
    left_open: Vec<Attempt>,
    /// The first of those whose refusal the app gets, if it turns out that none has run.
    withheld: Option<AttemptId>,
    /// The app has a response's head, and may have acted on it.
    has_delivered: bool,
    pace: Pace,
    deadline: Instant,
    /// The time that the deadline allowed at first.
    limit: Duration,
    /// The status of the last refusal with no verdict, which has been asked about.
    doubted: Option<StatusCode>,
    was_refused: bool,
}

#[cfg_attr(test, derive(Clone, Debug, PartialEq, Eq, Hash))]
enum Phase {
    New,
    Preparing {
        waiting_since: Option<Instant>,
    },
    Awaiting(Attempt),
    Pausing {
        until: Instant,
        waiting_since: Instant,
    },
    InLine,
    /// No further attempt will leave, and some that were left open have yet to end.
    Closing,
    Delivered,
    Failed,
}

#[cfg_attr(test, derive(Clone, Debug, PartialEq, Eq, Hash))]
struct Attempt {
    id: AttemptId,
    departure: Departure,
}

impl Machine {
    pub(in crate::client) fn new(kind: Kind, is_question: bool, accepted: Instant, limit: Duration) -> Self {
        Self {
            kind,
            is_question,
            phase: Phase::New,
            doubt: Doubt::default(),
            left_open: Vec::new(),
            withheld: None,
            has_delivered: false,
            pace: Pace::default(),
            deadline: after(accepted, limit),
            limit,
            doubted: None,
            was_refused: false,
        }
    }

    /// The outcome of a request that fails before it has a machine.
    pub(in crate::client) fn outcome_before_start(has_other_calls: bool) -> Outcome {
        let mut doubt = Doubt::default();
        if has_other_calls {
            doubt.note_other_calls();
        }
        doubt.outcome()
    }

    pub(in crate::client) fn handle(&mut self, event: Event, facts: Facts) -> Action {
        if facts.has_other_calls {
            self.doubt.note_other_calls();
        }
        match (&self.phase, event) {
            (Phase::New, Event::Start) | (Phase::InLine, Event::Turn) => self.send(None, facts),
            (&Phase::Pausing { until, waiting_since }, Event::Time) => {
                // An app that was suspended has not been waiting.
                let has_stayed_awake = facts.now < until + SUSPENSION;
                self.send(has_stayed_awake.then_some(waiting_since), facts)
            }
            (Phase::InLine, Event::Time) | (Phase::Preparing { .. }, Event::Unreachable) => self.close(),
            (Phase::Preparing { .. }, Event::SentEarly) => {
                let _never_refuted = self.doubt.depart();
                Action::Continue
            }
            (&Phase::Preparing { waiting_since }, Event::Sent { attempt, has_stamp }) => {
                let may_repeat = self.on_sent(attempt, has_stamp, facts);
                Action::Wait(Wait::Answer(Watch { may_repeat, waiting_since }))
            }
            (Phase::Preparing { .. }, Event::Hindered(setback)) => {
                self.note(setback.kind);
                self.recover(setback, facts)
            }
            (Phase::Awaiting(latest), Event::Silent(setback)) => {
                let (attempt, _) = self.take(latest.id);
                self.left_open.push(attempt);
                self.recover(setback, facts)
            }
            (_, Event::Answered(id, answer)) => self.on_answer(id, answer, facts),
            (_, Event::Refused(id, setback)) => self.on_error(id, Outcome::NotProcessed, setback, facts),
            (_, Event::Broken(id, setback)) => self.on_error(id, Outcome::OutcomeUnknown, setback, facts),
            (Phase::Delivered | Phase::Failed, Event::Cut { setback, deadline, has_advanced }) => {
                assert!(self.has_delivered, "only a response can be cut");
                self.deadline = deadline;
                if has_advanced {
                    self.pace = Pace::default();
                }
                self.recover(setback, facts)
            }
            (_, event) => unreachable!("{event:?} does not follow from the last action"),
        }
    }

    pub(in crate::client) fn deadline(&self) -> Instant {
        self.deadline
    }

    /// The time in which a long body has been moving does not count.
    pub(in crate::client) fn extend_deadline(&mut self, by: Duration) {
        self.deadline = after(self.deadline, by);
    }

    /// Whether any attempt of any call with this handle is open, or may have run.
    pub(in crate::client) fn may_have_run(&self) -> bool {
        self.doubt.may_have_run()
    }

    /// Whether another attempt is safe even if an earlier one runs. This is the one rule for a retry, a hedge, a
    /// resumption and a second fetch of a body.
    pub(in crate::client) fn may_repeat(&self) -> bool {
        match self.protection() {
            Protection::Read | Protection::Ledger => true,
            Protection::MayRunLate => !self.has_delivered,
            Protection::None => !Safeguard::WriteOnce.holds(),
        }
    }

    /// Whether an attempt that was left open is still waited for.
    pub(in crate::client) fn awaits(&self, id: AttemptId) -> bool {
        self.left_open.iter().any(|attempt| attempt.id == id)
    }

    /// The attempt whose response may yet be delivered, although it has been judged.
    pub(in crate::client) fn withheld(&self) -> Option<AttemptId> {
        self.withheld
    }

    /// The terms of an attempt that began now.
    pub(in crate::client) fn plan(&self) -> Plan {
        let may_change = self.may_change(self.doubt.may_have_run());
        let caution = match self.kind {
            Kind::Read | Kind::Write { may_run_late: true } => Caution::Repeatable,
            Kind::Payment(payment) if payment.may_run_late => Caution::Repeatable,
            Kind::Payment(_) if may_change == MayChange::Nothing => Caution::Write,
            Kind::Payment(_) | Kind::Write { .. } => Caution::OnlyOnce,
        };
        Plan { deadline: self.deadline, caution, may_change }
    }

    fn protection(&self) -> Protection {
        match self.kind {
            Kind::Read => Protection::Read,
            Kind::Payment(Payment { has_stamp: true, .. }) => Protection::Ledger,
            Kind::Payment(Payment { may_run_late: true, .. }) | Kind::Write { may_run_late: true } => {
                Protection::MayRunLate
            }
            Kind::Payment(_) | Kind::Write { .. } => Protection::None,
        }
    }

    fn may_change(&self, may_have_run: bool) -> MayChange {
        match self.kind {
            Kind::Read | Kind::Write { .. } | Kind::Payment(Payment { is_held: true, .. }) => {
                MayChange::Nothing
            }
            Kind::Payment(_) if may_have_run && Safeguard::LastingKey.holds() => MayChange::Nothing,
            Kind::Payment(Payment { key: Key::Own, .. }) => MayChange::Stamp,
            Kind::Payment(Payment { key: Key::Drawn, .. }) => MayChange::KeyAndStamp,
        }
    }

    fn has_own_key(&self) -> bool {
        matches!(self.kind, Kind::Payment(Payment { key: Key::Own, .. }))
    }

    fn may_send(&self, facts: Facts) -> bool {
        facts.body != Replay::Gone && (!self.doubt.may_have_run() || self.may_repeat())
    }

    fn send(&mut self, waiting_since: Option<Instant>, facts: Facts) -> Action {
        if !self.may_send(facts) {
            return self.close();
        }
        self.phase = Phase::Preparing { waiting_since };
        Action::Send(self.plan())
    }

    /// Returns whether the attempt may be repeated.
    fn on_sent(&mut self, id: AttemptId, has_stamp: bool, facts: Facts) -> bool {
        let may_change = self.may_change(self.doubt.may_have_run());
        if let Kind::Payment(payment) = &mut self.kind {
            debug_assert!(
                payment.has_stamp == has_stamp || may_change != MayChange::Nothing,
                "a payment that may have run neither gains nor loses its stamp"
            );
            payment.has_stamp = has_stamp;
        }
        if facts.body != Replay::Shared {
            // Earlier attempts will never get the rest of the body, so what they answer is about a stalled one.
            self.left_open.clear();
        }
        self.phase = Phase::Awaiting(Attempt { id, departure: self.doubt.depart() });
        self.may_repeat()
    }

    /// Ends the wait for an attempt, and says whether it was the latest.
    fn take(&mut self, id: AttemptId) -> (Attempt, bool) {
        if let Some(index) = self.left_open.iter().position(|attempt| attempt.id == id) {
            return (self.left_open.remove(index), false);
        }
        match std::mem::replace(&mut self.phase, Phase::Closing) {
            Phase::Awaiting(latest) if latest.id == id => (latest, true),
            _ => unreachable!("an attempt ends once, and only while it is waited for"),
        }
    }

    fn on_error(&mut self, id: AttemptId, outcome: Outcome, setback: Setback, facts: Facts) -> Action {
        let (attempt, is_latest) = self.take(id);
        self.settle(attempt, outcome);
        self.note(setback.kind);
        if is_latest { self.recover(setback, facts) } else { self.go_on() }
    }

    fn on_answer(&mut self, id: AttemptId, answer: Answer, facts: Facts) -> Action {
        let (attempt, is_latest) = self.take(id);
        let Judgement { outcome, worth } =
            self.judge(answer, self.doubt.may_have_run_besides(&attempt.departure));
        self.settle(attempt, outcome);
        let remedy = match worth {
            Worth::ForTheApp => return self.deliver(id),
            Worth::Withheld => {
                let is_invalid = answer.ruling.is_some_and(|ruling| ruling.verdict == Verdict::Invalid);
                if is_invalid && !is_latest && !answer.status.is_redirection() {
                    self.withheld.get_or_insert(id);
                }
                Remedy::None
            }
            Worth::MayHideARun if is_latest => {
                let is_new = self.doubted.replace(answer.status) != Some(answer.status);
                // If the backend gave it, the ledger now has it, and the next attempt gets it as a replay.
                if is_new && self.protection() == Protection::Ledger { Remedy::Resend } else { Remedy::None }
            }
            Worth::MayHideARun => Remedy::None,
            Worth::ForTheClient(remedy) => remedy,
        };
        let kind = ErrorKind::Rejected;
        self.note(kind);
        if !is_latest {
            return self.go_on();
        }
        self.recover(Setback { kind, remedy, edge: answer.edge, quiet_since: facts.now }, facts)
    }

    fn settle(&mut self, attempt: Attempt, outcome: Outcome) {
        match outcome {
            Outcome::NotProcessed => self.doubt.refute(attempt.departure),
            Outcome::OutcomeUnknown => {}
        }
    }

    fn note(&mut self, failure: ErrorKind) {
        if failure == ErrorKind::Rejected && self.has_own_key() {
            self.doubt.note_unchecked_key();
        }
    }

    /// After the end of an attempt that was left open.
    fn go_on(&mut self) -> Action {
        match self.phase {
            Phase::Closing => self.close(),
            _ => Action::Continue,
        }
    }

    /// Decides whether and when a failure is followed by another attempt.
    fn recover(&mut self, setback: Setback, facts: Facts) -> Action {
        let is_payment = matches!(self.kind, Kind::Payment(_));
        // Doubt about a payment is the worst result for its payer, and worth the whole deadline.
        let is_patient = is_payment && self.doubt.may_have_run();
        let pause = self.pace.pause_after(setback, is_patient, facts.jitter);
        if !self.may_send(facts) {
            return self.close();
        }
        // An attempt that met the deadline would end in doubt, so a refused request gives up a little sooner.
        let last_departure =
            self.deadline - LAST_ATTEMPT.min(self.limit / 4).max(2 * setback.edge.round_trip);

        let is_shed = setback.remedy == Remedy::Shed;
        self.was_refused |= is_shed || matches!(setback.remedy, Remedy::BackOff(_));
        let can_pay = |refusal| is_payment || facts.budget.allows(refusal);
        let turn = match setback.remedy {
            Remedy::Shed if pause.is_none() || !can_pay(Refusal::Overload) => {
                Some(Turn { from: facts.now, until: last_departure, way: Way::Main })
            }
            // A fault may last, and the app is soon told of it.
            Remedy::BackOff(asked_for) if pause.is_some() && !can_pay(Refusal::Fault) => {
                self.pace.on_wait_in_line();
                let from = facts.now + asked_for;
                let until = last_departure.min(from + LONGEST_PAUSE);
                Some(Turn { from, until, way: Way::Other { shuns_edge: true } })
            }
            _ => None,
        };
        if let Some(turn) = turn {
            if turn.from >= turn.until {
                return self.close();
            }
            self.phase = Phase::InLine;
            return Action::Wait(Wait::Turn(turn));
        }

        let Some(pause) = pause else { return self.close() };
        let until = facts.now + pause;
        let is_refused = !self.doubt.may_have_run() && !pause.is_zero();
        if until >= if is_refused { last_departure } else { self.deadline } {
            return self.close();
        }
        let (way, waiting_since) = match setback.remedy {
            Remedy::BackOff(asked_for) | Remedy::AwaitLedger(asked_for) => {
                (Way::Other { shuns_edge: true }, facts.now + asked_for)
            }
            // The navigator moves the whole client, if another edge shows room.
            Remedy::Shed if setback.edge.can_be_probed => (Way::Main, facts.now),
            // Only a request can find that out.
            Remedy::Shed => (Way::Other { shuns_edge: false }, facts.now),
            Remedy::AskAgain(asked_for) => (Way::Same, facts.now + asked_for),
            _ if setback.kind == ErrorKind::Silent => (Way::Main, setback.quiet_since),
            _ => (Way::Same, setback.quiet_since),
        };
        let is_charged = match setback.remedy {
            Remedy::Shed | Remedy::BackOff(_) | Remedy::AwaitLedger(_) => true,
            // A payment that is told to ask again is running.
            Remedy::AskAgain(_) => !is_payment,
            Remedy::None | Remedy::Resend | Remedy::Requeue => false,
        };
        self.phase = Phase::Pausing { until, waiting_since };
        Action::Wait(Wait::Pause(Pause { until, way, is_charged }))
    }

    /// Makes no further attempt, and fails once none is open.
    fn close(&mut self) -> Action {
        if !self.left_open.is_empty() {
            self.phase = Phase::Closing;
            return Action::Wait(Wait::OpenAttempts);
        }
        match self.withheld.take() {
            Some(refusal) if !self.doubt.may_have_run() => self.deliver(refusal),
            _ => {
                self.phase = Phase::Failed;
                Action::Finish(Finish::Fail(self.doubt.outcome()))
            }
        }
    }

    fn deliver(&mut self, attempt: AttemptId) -> Action {
        let leaves_handle_unused = self.protection() == Protection::Ledger && !self.doubt.may_have_run();
        // Whatever the response says, a failure of its body cannot take it back.
        let _never_refuted = self.doubt.depart();
        self.has_delivered = true;
        self.left_open.clear();
        self.withheld = None;
        self.phase = Phase::Delivered;
        let was_refused = std::mem::take(&mut self.was_refused);
        Action::Finish(Finish::Deliver(Delivery { attempt, leaves_handle_unused, was_refused }))
    }
}
