//! What witnesses say about a store. These functions do no I/O.

use super::Witness;
use crate::charter::Membership;
use crate::clock::{MAX_LEAD, View};
use crate::safeguard::Safeguard;
use crate::store::RUN_LIFE;

/// A store, and the witnesses that concern it.
pub(super) struct Hearing<'a> {
    pub(super) place: &'a str,
    pub(super) view: &'a View,
    pub(super) member: &'a Membership,
    /// Those whose batches it has.
    pub(super) held: &'a [&'a Witness],
    pub(super) missing: &'a [&'a Witness],
}

pub(super) enum Verdict<'a> {
    Sound,
    /// It is the store that the witness saw, less some commits.
    RolledBack(&'a Witness),
    /// It and the store that the witness saw have parted, and nothing shows which of them is the ledger.
    Forked(&'a Witness),
    AnotherLedger(&'a Witness),
}

impl<'a> Hearing<'a> {
    pub(super) fn verdict(&self) -> Verdict<'a> {
        let mut verdict = Verdict::Sound;
        for &witness in self.missing {
            if witness.ledger != self.member.charter.name {
                return Verdict::AnotherLedger(witness);
            }
            if self.has_lapsed(witness) || self.is_answered(witness) {
                continue;
            }
            if witness.place != self.place && witness.identity != self.view.identity {
                return Verdict::Forked(witness);
            }
            if Safeguard::KeptWitness.holds() {
                verdict = Verdict::RolledBack(witness);
            }
        }
        verdict
    }

    fn has_lapsed(&self, witness: &Witness) -> bool {
        let charter = &self.member.charter;
        // Any command that is run on a backup writes a later charter, with an identity of the past.
        let is_seated_anew = charter.version > witness.version
            && !witness.history.iter().any(|&identity| charter.seats(witness.shard, identity));
        // A run's row can be dated a little before the clock that its batch saw.
        let may_be_expired = witness.heard - MAX_LEAD < self.view.clock.horizon - RUN_LIFE;
        is_seated_anew || may_be_expired
    }

    /// Whether a witness that holds shows that the two histories have been told apart already.
    fn is_answered(&self, witness: &Witness) -> bool {
        let follows = |later: &Witness, earlier: &Witness| {
            later.identity != earlier.identity && later.history.contains(&earlier.identity)
        };
        self.held.iter().any(|held| {
            // An edge strayed to a copy, which took neither undated keys nor this store's stamps.
            let has_strayed = held.place == self.place
                && witness.place != self.place
                && witness.is_lost
                && follows(witness, held);
            follows(held, witness) || has_strayed
        })
    }
}
