//! The faults, and the seeded order in which a campaign deals them.

use std::fmt;

use clap::ValueEnum;
use rand::Rng;
use rand::seq::{IndexedRandom, SliceRandom};
use serde::Serialize;

/// Something that a campaign does to the system.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, ValueEnum)]
#[serde(rename_all = "kebab-case")]
pub enum Fault {
    /// SIGKILL an edge
    EdgeKilled,
    /// Freeze an edge for a few seconds
    EdgePaused,
    /// Freeze an edge until every deadline of a request has passed
    EdgePausedLong,
    /// Lose everything that is sent to an edge
    EdgeDeaf,
    /// Lose everything that an edge sends
    EdgeMute,
    /// Lose everything both ways
    EdgeCutOff,
    /// Restart an edge that had a ledger of its own with an empty disk, and retry a payment there
    EdgeWiped,
    /// Restart an edge with its clock hours off
    EdgeClock,
    /// Kill or freeze every edge at once
    NoEdgeLeft,
    /// Drain and restart each edge in turn
    RollingRestart,
    /// Kill or freeze an edge while it writes a payment's claim
    AtClaim,
    /// The same after the claim, before the backend has the payment
    AtForward,
    /// The same after the backend has executed it
    AtExecution,
    /// The same while it stores the response
    AtStore,
    /// The same after that, before the phone has the answer
    AtAnswer,
    /// Send the same keys to two edges at once
    Race,
    /// Let a token expire before a payment, and again between its attempts
    TokenExpiry,
    /// Have an operator try to settle a claim whose edge is only frozen
    Operator,
    /// SIGKILL a phone in mid-payment, and resume from its stored handle
    PhoneKilled,
    /// Take the coverage from some phones, for 1 s and up
    PhoneOutage,
    /// Stall the backend in the middle of a response body
    BackendStall,
    /// SIGKILL a backend
    BackendKilled,
    /// Freeze a backend for a few seconds
    BackendPaused,
    /// Have a backend answer every request with 503 at once, for a few seconds
    BackendRefusing,
    /// Drain and restart each backend in turn, twice
    BackendRestart,
    /// Fill the ledger's disk
    LedgerFull,
    /// SIGKILL a machine that holds a shard's primary, and the other shards' replicas
    PrimaryKilled,
    /// Freeze that machine
    PrimaryPaused,
    /// Cut that machine off from everything
    PrimaryCutOff,
    /// Bring that machine back at once, with an old copy of its disk
    PrimaryOldDisk,
    /// The same after it has been replaced
    PrimaryOldDiskLate,
    /// Bring that machine back at once, with an empty disk
    PrimaryEmptyDisk,
    /// The same after it has been replaced
    PrimaryEmptyDiskLate,
    /// Bring a replica's machine back at once with an old copy of its disk, and kill the primary
    ReplicaOldDisk,
    /// The same after the others have gone on without it
    ReplicaOldDiskLate,
    /// Bring a replica's machine back at once with an empty disk, and kill the primary
    ReplicaEmptyDisk,
    /// The same after the others have gone on without it
    ReplicaEmptyDiskLate,
    /// Begin on one shard, and grow to all of them. It comes first, and only once
    LedgerGrowth,
    /// Set the replicas' clocks hours off, and kill the primary
    LedgerClock,
}

impl Fault {
    /// Whether it needs a replicated ledger.
    pub fn needs_cluster(self) -> bool {
        self > Self::LedgerFull
    }

    /// Whether it strikes the ledger alone, so that only payments may notice.
    pub fn strikes_ledger(self) -> bool {
        self >= Self::LedgerFull
    }

    /// Whether it is a planned change, which may fail no request and leave no payment in doubt.
    pub fn is_planned(self) -> bool {
        matches!(self, Self::RollingRestart | Self::BackendRestart | Self::LedgerGrowth)
    }

    /// Deals `count` faults, or more if it takes more for each of `kinds` to come once.
    pub(super) fn deal(kinds: &[Self], count: usize, rng: &mut impl Rng) -> Vec<Self> {
        let mut deck = kinds.to_vec();
        while deck.len() < count {
            let Ok(&fault) = kinds.choose_weighted(rng, |fault| fault.weight()) else { break };
            deck.push(fault);
        }
        deck.shuffle(rng);
        deck.sort_by_key(|&fault| fault != Self::LedgerGrowth);
        deck
    }

    /// Faults that take most of a minute come less often.
    fn weight(self) -> u32 {
        match self {
            Self::LedgerGrowth => 0,
            Self::EdgePausedLong | Self::PhoneOutage | Self::NoEdgeLeft | Self::LedgerClock => 1,
            Self::Operator | Self::LedgerFull | Self::RollingRestart => 3,
            Self::PrimaryKilled | Self::PrimaryPaused | Self::PrimaryCutOff => 4,
            fault if fault.needs_cluster() => 1,
            _ => 15,
        }
    }
}

impl fmt::Display for Fault {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(self.to_possible_value().expect("no fault is skipped").get_name())
    }
}

#[cfg(test)]
mod tests {
    use rand::SeedableRng;
    use rand::rngs::Xoshiro256PlusPlus;

    use super::*;

    #[test]
    fn a_deal_holds_every_kind_and_repeats_from_its_seed() {
        let kinds = Fault::value_variants();
        let deal = |count, seed| Fault::deal(kinds, count, &mut Xoshiro256PlusPlus::seed_from_u64(seed));
        for count in [0, 100] {
            assert_eq!(deal(count, 1).len(), count.max(kinds.len()));
            assert!(kinds.iter().all(|kind| deal(count, 1).contains(kind)));
            assert_eq!(deal(count, 1), deal(count, 1));
            assert_ne!(deal(count, 1), deal(count, 2));
        }
    }
}
