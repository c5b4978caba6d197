//! Whether a request may have run. Nothing else in the client answers that.

use crate::Outcome;
use crate::safeguard::Safeguard;

/// Counts the attempts that have left, and that nothing has proved harmless.
///
/// The count falls only when an attempt's own [`Departure`] is handed back, and there is one of those for each attempt.
/// So once any is dropped, the request can never end as not processed.
#[derive(Default)]
#[cfg_attr(test, derive(Clone, Debug, PartialEq, Eq, Hash))]
pub(super) struct Doubt {
    unrefuted: u32,
    /// Another call has the same handle, and may run the payment at any time.
    has_other_calls: bool,
    /// An edge has turned away a key that the app chose, and so has not said whether an earlier call paid with it.
    is_key_unchecked: bool,
}

/// One attempt that may run. Dropping it leaves that in doubt for good.
#[cfg_attr(test, derive(Clone, Debug, PartialEq, Eq, Hash))]
pub(super) struct Departure(());

impl Doubt {
    pub(super) fn depart(&mut self) -> Departure {
        self.unrefuted += 1;
        Departure(())
    }

    /// The attempt's server or its connection has proved that it did not run, and never will.
    pub(super) fn refute(&mut self, _: Departure) {
        self.unrefuted = if Safeguard::LastingDoubt.holds() { self.unrefuted - 1 } else { 0 };
    }

    pub(super) fn note_other_calls(&mut self) {
        self.has_other_calls = true;
    }

    pub(super) fn note_unchecked_key(&mut self) {
        self.is_key_unchecked = true;
    }

    pub(super) fn may_have_run(&self) -> bool {
        self.unrefuted > 0 || self.has_other_calls
    }

    /// The same, leaving one attempt out.
    pub(super) fn may_have_run_besides(&self, _: &Departure) -> bool {
        self.unrefuted > 1 || self.has_other_calls
    }

    /// What the app is told if the request fails now.
    pub(super) fn outcome(&self) -> Outcome {
        if self.may_have_run() || self.is_key_unchecked {
            Outcome::OutcomeUnknown
        } else {
            Outcome::NotProcessed
        }
    }
}
