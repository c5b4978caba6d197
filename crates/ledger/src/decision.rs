//! The terms on which a key is claimed, and the answer.

use crate::{Claim, Status};

/// The answer to [`Ledger::claim`](crate::Ledger::claim).
#[derive(Debug)]
pub enum Decision {
    /// Forward the request.
    Claimed(Claim),
    /// Do not forward it. The status is never [`Status::Absent`].
    Refused(Status),
}

/// Where a key comes from.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Origin {
    /// Anywhere. It may have been used before, in any spelling.
    Caller,
    /// It was drawn at random for this payment, and no attempt can have run.
    Drawn,
    /// The same, and the caller can draw another. So the claim fails once its shard is slow and another is not.
    Steerable,
}

/// Whether a claim in doubt may be taken over.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Reclaim {
    /// No: the backend would run the payment again.
    Never,
    /// Yes: the backend deduplicates by key.
    InDoubt,
}
