//! What witnesses say about a store. These functions do no I/O.

use super::Witness;
use crate::charter::Membership;
use crate::clock::View;
use crate::safeguard::Safeguard;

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
                // An operator has put this ledger in that one's place.
                if witness.place == self.place
                    && self.member.charter.has_announced_since(self.member.index, witness.wall)
                {
                    continue;
                }
                return Verdict::AnotherLedger(witness);
            }
            if self.has_lapsed(witness) || self.is_answered(witness) {
                continue;
            }
            if witness.place != self.place {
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
        let is_seated_anew = self.is_announced(witness) && !witness.knows_seat_in(charter);
        is_seated_anew || self.view.may_lack_runs_of(witness.heard)
    }

    /// Whether an operator has announced a loss that takes in the witness's last commit. A later charter alone shows
    /// nothing, since any command that is run on a backup writes one.
    fn is_announced(&self, witness: &Witness) -> bool {
        let charter = &self.member.charter;
        let last_commit = witness.last_commit();
        if !self.view.is_lost {
            return charter.has_announced_since(witness.shard, last_commit);
        }
        // Until it is accepted, a loss also takes in what edges go on to commit at the former store.
        charter.has_announced_since(witness.shard, witness.version)
    }

    /// Whether a witness that holds shows that the store has given up that one's identity already.
    fn is_answered(&self, witness: &Witness) -> bool {
        self.held.iter().any(|held| {
            let has_gone_on_elsewhere = witness.place != held.place && witness.wall > held.wall;
            held.identity != witness.identity
                && held.history.contains(&witness.identity)
                && !has_gone_on_elsewhere
        })
    }
}
