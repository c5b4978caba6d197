//! Whether a request that may have run can be sent again, and what such an attempt's answer is worth.

use http::StatusCode;
use http::request::Parts;
use larkwire_h3::Profile;

use crate::payment::Handle;
use crate::{safeguard, semantics};

/// A request extension for a PUT or DELETE that does no harm if a copy of it runs late, after later requests.
///
/// The client then sends it again when its edge fails or falls silent, as it does a read. A report of a position
/// with its time is such a write. One that sets a destination is not: its copy could undo a later one.
/// Without this or an idempotency key, a write that may have run ends as unknown.
#[derive(Clone, Copy, Debug)]
pub struct SafeToRunLate;

/// What is proved about a call's attempts so far.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Past {
    NoneRan,
    /// None ran, unless one that was left open does. This alone can be taken back, once all of those are refused.
    LeftOpen,
    /// A later "not processed" is about that attempt alone.
    MayHaveRun,
    /// The app has a response's head, and may have acted on it.
    Answered,
}

/// What makes a second run of a request harmless.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Safeguard {
    /// It has no effect: its method is safe, and neither a key nor another method in a header says otherwise.
    Read,
    /// A ledger holds its key to one run.
    Ledger,
    /// The app has given its word: [`SafeToRunLate`].
    Mark,
    /// Nothing does. An idempotent method is not enough, since a copy can overtake a later write.
    None,
}

impl Safeguard {
    pub(super) fn of(head: &Parts, profile: Profile, handle: Option<&Handle>) -> Self {
        if handle.is_some_and(|handle| handle.stamp().is_some()) {
            Self::Ledger
        } else if semantics::is_read(profile, head.uri.query(), head.headers.keys().map(AsRef::as_ref)) {
            Self::Read
        } else if head.method.is_idempotent() && head.extensions.get::<SafeToRunLate>().is_some() {
            Self::Mark
        } else {
            Self::None
        }
    }

    /// The one rule for every further attempt: a retry, a hedge, a resumption or a second fetch of a body.
    pub(super) fn allows_attempt_after(self, past: Past) -> bool {
        match self {
            Self::Read | Self::Ledger => true,
            Self::Mark => past < Past::Answered,
            Self::None => past == Past::NoneRan || !safeguard::Safeguard::WriteOnce.holds(),
        }
    }

    /// Whether a response with no verdict could read as "it did not run" although another attempt did.
    pub(super) fn may_hide_a_run(self, status: StatusCode) -> bool {
        match self {
            Self::Read | Self::None => false,
            // An edge's HTTP libraries refuse a head that they cannot read with these, and add no verdict.
            Self::Ledger => matches!(status.as_u16(), 400 | 414 | 431),
            // The other attempt may be why the condition failed, or why the resource is gone.
            Self::Mark => status.as_u16() >= 400,
        }
    }
}
