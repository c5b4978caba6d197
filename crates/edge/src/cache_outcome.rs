//! How the cache dealt with a request, for `cache-status` (RFC 9211) and for metrics.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use larkwire_h3::Field;

#[derive(Clone, Copy)]
pub(crate) enum Outcome {
    Hit,
    StaleWhileRevalidate,
    StaleIfError,
    /// It waited for another request's fetch.
    Collapsed,
    /// The tile's owner in the city had it, or has fetched it.
    Neighbour,
    Revalidated,
    Miss,
    Bypass,
}

/// One worker's counts, on cache lines of their own.
#[derive(Default)]
#[repr(align(128))]
pub(crate) struct Counts([AtomicU64; Outcome::ALL.len()]);

impl Outcome {
    pub(crate) const ALL: [Self; 8] = [
        Self::Hit,
        Self::StaleWhileRevalidate,
        Self::StaleIfError,
        Self::Collapsed,
        Self::Neighbour,
        Self::Revalidated,
        Self::Miss,
        Self::Bypass,
    ];

    pub(crate) fn label(self) -> &'static str {
        match self {
            Self::Hit => "hit",
            Self::StaleWhileRevalidate => "stale_while_revalidate",
            Self::StaleIfError => "stale_if_error",
            Self::Collapsed => "collapsed",
            Self::Neighbour => "neighbour",
            Self::Revalidated => "revalidated",
            Self::Miss => "miss",
            Self::Bypass => "bypass",
        }
    }

    pub(crate) fn status(self) -> Field {
        let value = match self {
            Self::Hit => "larkwire; hit",
            Self::StaleWhileRevalidate => "larkwire; hit; detail=stale-while-revalidate",
            Self::StaleIfError => "larkwire; fwd=stale; detail=stale-if-error",
            Self::Collapsed => "larkwire; fwd=miss; collapsed",
            Self::Neighbour => "larkwire; fwd=miss; detail=neighbour",
            Self::Revalidated => "larkwire; fwd=stale; fwd-status=304",
            Self::Miss => "larkwire; fwd=miss",
            Self::Bypass => "larkwire; fwd=bypass",
        };
        Field::new("cache-status", value)
    }
}

impl Counts {
    pub(crate) fn add(&self, outcome: Outcome) {
        self.0[outcome as usize].fetch_add(1, Relaxed);
    }

    pub(crate) fn get(&self, outcome: Outcome) -> u64 {
        self.0[outcome as usize].load(Relaxed)
    }
}
