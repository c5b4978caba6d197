//! Names the checks that the promises rest on. The simulation takes each out in turn, to show that it would notice.
//!
//! In a release build they all hold, at no cost.

use std::fmt::Debug;

/// Lists each variant in `ALL` too, so that none can go untested.
macro_rules! safeguards {
    ($($(#[$doc:meta])* $name:ident,)*) => {
        /// Those of the client and the edge. The ledger has its own.
        #[derive(Clone, Copy, Debug, PartialEq, Eq)]
        pub enum Safeguard {
            $($(#[$doc])* $name,)*
        }

        impl Safeguard {
            pub const ALL: &[Self] = &[$(Self::$name),*];
        }
    };
}

safeguards! {
    /// The client does not repeat a write with no key once it may have run.
    WriteOnce,
    /// A call with an attempt that may have run never ends as not processed.
    LastingDoubt,
    /// Nor does its payment take another key or stamp.
    LastingKey,
    /// Latest values of one name go one at a time.
    LatestTurn,
    /// A response that was cut ends in an error.
    CutBody,
    /// A subscription drops what a new stream gives again.
    DroppedRepeats,
    /// An outbox's entry that may have left keeps its handle.
    StoredHandle,
    /// A copy of such an entry is not sent.
    CopiedEntry,
    /// A subscription takes no stream that was asked for before it had a place.
    OnePlace,
    /// A download goes on only with a response that has its tag.
    SameVersion,
    /// The edge does not repeat a write with no key once it may have run.
    ForwardOnce,
    /// Nor a payment, unless its backend deduplicates.
    ForwardPaymentOnce,
    /// A payment that may have reached a backend keeps its key.
    UnknownKeepsKey,
    /// An error that a proxy may have made is no payment's result.
    GatewayError,
    /// Under `settle_path`, nor is any error that names no attempt.
    UnnamedError,
    /// A rewritten path must pass the guards of the routes that own it.
    OwnersGuards,
    /// A route with `api_keys` refuses a request that has none of them.
    ApiKey,
    /// The same for `passwords`.
    Password,
    /// A file that a route closes is closed by each of its names.
    ClosedFile,
    /// No client's header passes for a verified claim.
    ForgedClaim,
    /// The cache stores only what is marked as shareable.
    Shareable,
    /// A default lifetime stores no unmarked answer to a request with credentials.
    Credentials,
    /// It serves a response only to requests that match it in the fields by which it varies.
    Variants,
    /// It serves nothing past its lifetime.
    Lifetime,
    /// A write removes its URL from it.
    WriteRemoves,
    /// A fetch that began before a write stores nothing after it.
    OvertakenFetch,
    /// A new edge stores nothing on a route that the old one may still be writing to.
    OldEdgesWrites,
    /// An edge that has been away reads the purge list before it serves a hit.
    CatchUp,
    /// If purges have left that list unseen, it empties its cache.
    PurgeGap,
    /// An owner lends only what the origin was asked for after the last change that the borrower knows of.
    LoanAge,
    /// A purge is such a change.
    PurgeBarsLoans,
    /// So is a write.
    WriteBarsLoans,
    /// So is the borrower's own start.
    StartBarsLoans,
    /// A read that an owner may have sent to the origin never ends as not processed.
    LoanMayRun,
}

#[cfg(debug_assertions)]
static TAKEN_OUT: std::sync::OnceLock<String> = std::sync::OnceLock::new();

impl Safeguard {
    #[inline]
    pub fn holds(self) -> bool {
        holds(self)
    }
}

/// Whether the safeguard of that name holds, in whichever list it is.
#[inline]
pub fn holds(_safeguard: impl Debug) -> bool {
    #[cfg(debug_assertions)]
    if let Some(name) = TAKEN_OUT.get() {
        return *name != format!("{_safeguard:?}");
    }
    true
}

/// Takes the safeguard of that name out, for the rest of this process. It does nothing in a release build.
pub fn take_out(_name: String) {
    #[cfg(debug_assertions)]
    TAKEN_OUT.set(_name).expect("one safeguard is taken out at most");
}
