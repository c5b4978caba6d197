//! What an answer proves about its attempt, and whether it is for the app. Every attempt's is judged here, also one that
//! was left open.

use std::time::Duration;

use http::StatusCode;

use super::action::MayChange;
use super::event::Answer;
use super::remedy::Remedy;
use super::ruling::{Reason, Ruling, Slots};
use super::{Kind, Machine, Protection};
use crate::Outcome;
use crate::payment::Verdict;

#[derive(Clone, Copy)]
pub(super) struct Judgement {
    /// Of this attempt alone.
    pub(super) outcome: Outcome,
    pub(super) worth: Worth,
}

#[derive(Clone, Copy, PartialEq)]
pub(super) enum Worth {
    ForTheApp,
    /// It would be for the app, if no other attempt could have run.
    Withheld,
    /// It has no verdict, and may be a refusal that another attempt has caused by running.
    MayHideARun,
    ForTheClient(Remedy),
}

impl Machine {
    pub(super) fn judge(&self, answer: Answer, another_may_have_run: bool) -> Judgement {
        let Some(ruling) = answer.ruling else {
            let is_suspect = another_may_have_run && !self.is_question && self.may_hide_a_run(answer.status);
            let worth = if is_suspect { Worth::MayHideARun } else { Worth::ForTheApp };
            return Judgement { outcome: Outcome::OutcomeUnknown, worth };
        };
        let outcome = match ruling.verdict {
            Verdict::Unavailable | Verdict::Invalid => Outcome::NotProcessed,
            Verdict::Stale if !self.may_be_lost(ruling.reason) => Outcome::NotProcessed,
            // After the others this attempt has not run either, but its key is in use, or may have been.
            _ => Outcome::OutcomeUnknown,
        };
        Judgement { outcome, worth: self.worth_of(answer.status, ruling, another_may_have_run) }
    }

    fn worth_of(&self, status: StatusCode, ruling: Ruling, another_may_have_run: bool) -> Worth {
        let may_change = self.may_change(another_may_have_run);
        let is_payment = matches!(self.kind, Kind::Payment(_));
        Worth::ForTheClient(match ruling.verdict {
            Verdict::Unavailable
                if ruling.slots == Slots::ShutKeyOut && may_change == MayChange::KeyAndStamp =>
            {
                Remedy::Resend
            }
            Verdict::Unavailable => Remedy::for_unavailable(status, ruling, is_payment || self.is_question),
            _ if self.is_question => return Worth::ForTheApp,
            Verdict::Stale if self.may_be_lost(ruling.reason) => Remedy::None,
            // A fixed stamp may yet suit another edge, but no amount of waiting makes it suit this one.
            Verdict::Stale if may_change == MayChange::Nothing && self.pace.has_been_refused() => {
                Remedy::None
            }
            Verdict::Stale => Remedy::BackOff(Duration::ZERO),
            Verdict::Running => Remedy::AskAgain(ruling.retry_after),
            // It ran, but a 410 would read as a failure, and the app might pay again.
            Verdict::Completed => Remedy::None,
            Verdict::Unknown if is_payment => Remedy::None,
            // One backend may be stuck. After two the request itself is slow, and more copies only add load.
            Verdict::Unknown if status == StatusCode::GATEWAY_TIMEOUT && self.pace.has_been_refused() => {
                Remedy::None
            }
            Verdict::Unknown => Remedy::BackOff(ruling.retry_after),
            // A 4xx would read as "it did not run", which holds for this attempt only. A redirect would have it run
            // elsewhere, while another attempt may yet arrive here.
            Verdict::Invalid | Verdict::Mismatch | Verdict::Taken
                if another_may_have_run && self.kind != Kind::Read =>
            {
                return Worth::Withheld;
            }
            Verdict::Invalid | Verdict::Mismatch | Verdict::Taken | Verdict::Replayed | Verdict::Absent => {
                return Worth::ForTheApp;
            }
        })
    }

    /// Whether a stale stamp's refusal leaves open that the payment has run.
    fn may_be_lost(&self, reason: Reason) -> bool {
        match reason {
            Reason::StaleStamp => false,
            Reason::MayBeLost => true,
            // An earlier call may have used the app's own key, and no stamp can speak for that one.
            Reason::NotKnown | Reason::LedgerDown | Reason::CannotServe => self.has_own_key(),
        }
    }

    /// Whether a response with no verdict could read as "it did not run" although another attempt did.
    fn may_hide_a_run(&self, status: StatusCode) -> bool {
        match self.protection() {
            Protection::Read | Protection::None => false,
            // An edge's HTTP libraries refuse a head that they cannot read with these, and add no verdict.
            Protection::Ledger => matches!(status.as_u16(), 400 | 414 | 431),
            // The other attempt may be why the condition failed, or why the resource is gone.
            Protection::MayRunLate => status.as_u16() >= 400,
        }
    }
}
