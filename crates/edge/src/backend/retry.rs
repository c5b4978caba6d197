//! Whether a request that got no answer is sent again, and otherwise what its client is told. It has no I/O and no clock.
//!
//! No connection ever sends a request again by itself. For a request that may run only once it takes proof that nothing
//! ran, and only such proof for every attempt lets it end as not processed.

use larkwire_runtime::safeguard::Safeguard;

use super::delivery::Delivery;
use super::outcome::Outcome;
use super::upload::Upload;
use crate::refusal::Refusal;

/// How often a request is offered again after it has come back unprocessed.
const MAX_TURNED_DOWN: u8 = 4;

/// What a request's attempts have come to so far.
#[derive(Default)]
pub(super) struct History {
    turned_down: u8,
    may_have_run: bool,
    breakages: u8,
    has_excuse: bool,
    /// A hedge is not one of the attempts, so it uses up no repeat. It may have run all the same.
    has_sent_hedge: bool,
}

/// What went before an attempt.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Before {
    Nothing,
    TurnedDown,
    /// A connection broke under it, perhaps over a stranger's resets.
    Breakage,
}

impl History {
    pub(super) fn before(&self) -> Before {
        match self.turned_down {
            _ if self.may_have_run => Before::Breakage,
            0 => Before::Nothing,
            _ => Before::TurnedDown,
        }
    }

    pub(super) fn may_have_run(&self) -> bool {
        self.may_have_run
    }

    /// What the client is told when there is no further attempt, for this `reason`.
    pub(super) fn give_up(&self, reason: Refusal) -> Refusal {
        if self.may_have_run { Refusal::BACKEND_FAILED } else { reason }
    }

    /// Lets one breakage use up no repeat, so that another backend can still be asked after the same one.
    pub(super) fn excuse_breakage(&mut self) {
        self.has_excuse = true;
    }

    pub(super) fn note_hedge_sent(&mut self) {
        self.has_sent_hedge = true;
    }

    /// What the client is told in the end. A hedge can leave after the attempts have come to their `refusal`.
    pub(super) fn told(&self, refusal: Refusal) -> Refusal {
        if self.has_sent_hedge && refusal.says_unprocessed() { Refusal::BACKEND_FAILED } else { refusal }
    }

    /// `Ok` allows another attempt, and leaves `upload` ready for it.
    pub(super) fn after(
        &mut self,
        outcome: Outcome,
        may_repeat: bool,
        upload: &mut Upload,
    ) -> Result<(), Refusal> {
        match outcome {
            Outcome::Answered(_) => unreachable!("an answer is passed on"),
            Outcome::Unreachable(_) => Ok(()),
            Outcome::NoDescriptor => Err(self.give_up(Refusal::EDGE_BUSY)),
            Outcome::Withheld => Err(self.give_up(Refusal::LEDGER_DOWN)),
            Outcome::Unsent if self.take_turn() => Ok(()),
            Outcome::Unsent => Err(self.give_up(Refusal::BACKEND_DOWN)),
            Outcome::TurnedDown(proof) => match self.take_turn() && upload.rewind(proof) {
                true => Ok(()),
                false => Err(self.give_up(Refusal::BACKEND_BUSY)),
            },
            Outcome::Broken(_) => {
                self.may_have_run = true;
                self.breakages += 1;
                let has_turn = self.breakages <= 1 + u8::from(self.has_excuse);
                if has_turn && may_repeat && upload.repeat() { Ok(()) } else { Err(Refusal::BACKEND_FAILED) }
            }
            Outcome::UploadFailed => Err(Refusal::UPLOAD_FAILED),
            Outcome::Starved => Err(Refusal::UPLOAD_STALLED),
            Outcome::TimedOut => Err(Refusal::BACKEND_TIMEOUT),
        }
    }

    fn take_turn(&mut self) -> bool {
        self.turned_down += 1;
        self.turned_down <= MAX_TURNED_DOWN
    }
}

/// Whether a request may be sent again after its connection has broken. `has_peer` says that another backend is healthy.
pub(super) fn may_repeat(delivery: Delivery, backend_deduplicates: bool, has_peer: bool) -> bool {
    match delivery {
        Delivery::Repeatable(_) => true,
        Delivery::Keyed => (backend_deduplicates || !Safeguard::ForwardPaymentOnce.holds()) && has_peer,
        Delivery::AtMostOnce => !Safeguard::ForwardOnce.holds(),
    }
}

#[cfg(test)]
mod tests {
    use larkwire_runtime::payment::Verdict;

    use super::*;
    use crate::backend::connection::Unprocessed;
    use crate::backend::http2::Refused;

    /// Each way to get no answer, and whether the request may have run.
    fn outcome(kind: u32) -> (Outcome, bool) {
        match kind {
            0 => (Outcome::Unreachable(std::io::ErrorKind::ConnectionRefused.into()), false),
            1 => (Outcome::NoDescriptor, false),
            2 => (Outcome::Withheld, false),
            3 => (Outcome::Unsent, false),
            4 => (Outcome::TurnedDown(Unprocessed::Http2(Refused::for_test())), false),
            5 => (Outcome::Broken("reset".into()), true),
            6 => (Outcome::UploadFailed, true),
            7 => (Outcome::Starved, true),
            _ => (Outcome::TimedOut, true),
        }
    }

    #[test]
    fn in_any_order_of_outcomes_only_a_request_that_never_ran_ends_as_not_processed() {
        for may_repeat in [false, true] {
            for series in 0..9u32.pow(6) {
                let mut history = History::default();
                let mut upload = Upload::none();
                let mut runs = 0;
                let mut outcomes = (0..6).map(|place| outcome(series / 9u32.pow(place) % 9));
                let ended = outcomes.try_for_each(|(outcome, may_have_run)| {
                    runs += u32::from(may_have_run);
                    history.after(outcome, may_repeat, &mut upload)
                });
                let refusal = ended.err().unwrap_or_else(|| history.give_up(Refusal::BACKEND_DOWN));
                assert_eq!(refusal.verdict == Verdict::Unavailable, runs == 0, "{series}");
                assert!(runs <= 1 + u32::from(may_repeat), "{series}");
            }
        }
    }
}
