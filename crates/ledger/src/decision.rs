//! The terms on which a key is claimed, and the answer.

use crate::{Claim, Ending, Question, Response};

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
    /// It was drawn at random for this payment, no attempt can have run, and no handle of it is stored.
    Drawn,
    /// The same, and the caller can draw another. So the claim fails once its shard is slow and another is not.
    Steerable,
}

/// Whether a claim in doubt may be taken over.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Reclaim {
    /// No: the backend would run the payment again.
    Never,
    /// Yes: the backend deduplicates by key. The claim in doubt must have been made on these terms too.
    InDoubt,
}

/// What one caller may know about a key.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Status {
    /// No attempt has run so far.
    Absent,
    /// A live edge holds the claim.
    Running,
    /// The claim's edge gave up, died or fell silent. The payment may have run, or may yet.
    InDoubt,
    /// It ran, with this response.
    Completed(Response),
    /// It ran, but its response was not kept.
    Unstored {
        /// That response's HTTP status.
        status: u16,
    },
    /// The same for a gRPC call that failed.
    UnstoredGrpcError(Ending),
    /// It ran, and the caller may have the response, which its backend gives to this question.
    AtBackend(Box<Question>, Ending),
    /// It ran for another user, or for one whom its record does not show. Only the payer may know how it ended.
    RanForAnother,
    /// It ran. The caller asked without the request, and has not shown enough to be given the response.
    Withheld,
    /// The key was used, and all but its address has expired.
    Forgotten,
    /// Before the migration, a request with this key was sent to another URL, where it may have run. Only a retry of
    /// that request gets the redirect again.
    Redirected(Option<Response>),
    /// The key was used for another method, path, query or body.
    Mismatch,
    /// The key is in use, and this caller has not shown that it is theirs.
    Taken,
    /// The key is under [`Key::MIN_BYTES`](crate::Key::MIN_BYTES), and all of its host's callers share their keys.
    ShortKey,
    /// The key is not here, but the stamp is another ledger's, which may have run it.
    WrongLedger,
    /// The key is not here, but the stamp is so old that it may have run and expired.
    TooOld,
    /// The same for a key that came without its first stamp, and holds that stamp's time. No new stamp helps.
    DrawnTooLongAgo,
    /// The key is not here, but the ledger has lost commits, and no stamp shows that the key is newer.
    MayBeLost,
    /// The key is not here and has no date, and nobody has named this ledger as the only one.
    Unnamed,
    /// Nothing was looked up: the key is [steerable](Origin::Steerable), and a preferred slot would be quicker, since
    /// its own is far away or keeps stalling.
    Remote,
}
