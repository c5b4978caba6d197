//! Whether a request may be sent again after it may have reached a backend.

use crate::head::Head;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Delivery {
    /// Yes, once, if its body is in memory.
    Repeatable(Harmless),
    /// Never.
    AtMostOnce,
    /// Only under `backend_deduplicates`, and a failure leaves its key in doubt. So it has a connection to itself while
    /// it runs: a backend may end an HTTP/2 connection over any request on it, as over too many cancellations.
    Keyed,
}

/// Shows that a request is a read with no key and no other method in a header. Being idempotent is not enough: the copy
/// of a PUT or DELETE may be refused because the first was applied, and the first may still be applied after a later write.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) struct Harmless(());

impl Delivery {
    /// For a request that is no payment.
    pub(crate) fn of(head: &Head) -> Self {
        // A route's steps may have named a method since the request was judged.
        if head.profile.is_read() && !head.overrides_method() {
            Self::Repeatable(Harmless(()))
        } else {
            Self::AtMostOnce
        }
    }

    pub(super) fn harmless(self) -> Option<Harmless> {
        match self {
            Self::Repeatable(harmless) => Some(harmless),
            Self::AtMostOnce | Self::Keyed => None,
        }
    }
}
