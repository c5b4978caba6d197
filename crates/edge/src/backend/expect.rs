//! Learns which of a backend's endpoints answer `expect: 100-continue`, so that a body can wait for that.
//!
//! A request whose body never left has not run if its handler needs the body, or if the head never arrived.

use std::hash::{BuildHasher, Hash, Hasher, RandomState};
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::time::Duration;

use http::{Method, StatusCode, Uri};
use larkwire::semantics::is_identifier;

use crate::config::RouteSettings;

/// How one request uses `expect: 100-continue` (RFC 9110 section 10.1.1).
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) enum Expect {
    #[default]
    No,
    /// It is sent, and the body follows at once. That costs no wait if the backend ignores it.
    Ask,
    /// The body waits for the answer, for `limit` at most. If it `is_needed`, no handler acts without it.
    Hold { limit: Duration, is_needed: bool },
}

/// What is known of one backend. An endpoint that loses its place to another is learnt again.
pub(super) struct Endpoints {
    /// A hash of each, whose lowest bit says whether it asks.
    known: Box<[AtomicU64]>,
    hasher: RandomState,
    refuses: AtomicBool,
}

/// A method, a host and a path, less the path's identifiers.
#[derive(Clone, Copy)]
pub(super) struct Endpoint(u64);

impl Default for Endpoints {
    fn default() -> Self {
        let known = (0..4096).map(|_| AtomicU64::new(0)).collect();
        Self { known, hasher: RandomState::new(), refuses: false.into() }
    }
}

impl Endpoints {
    pub(super) fn endpoint(&self, method: &Method, uri: &Uri) -> Endpoint {
        let mut hasher = self.hasher.build_hasher();
        (method, uri.host()).hash(&mut hasher);
        for segment in uri.path().split('/') {
            (!is_identifier(segment)).then_some(segment).hash(&mut hasher);
        }
        Endpoint(hasher.finish() & !1)
    }

    /// The wait has to outlast the queue of a backend that is overloaded, and to leave one that has stopped asking
    /// the time to answer.
    pub(super) fn expect(&self, endpoint: Endpoint, rules: &RouteSettings) -> Expect {
        match self.place(endpoint).load(Relaxed) ^ endpoint.0 {
            _ if self.refuses.load(Relaxed) => Expect::No,
            0 => Expect::No,
            1 => Expect::Hold { limit: rules.head_timeout() / 3, is_needed: rules.backend_reads_body_first },
            _ => Expect::Ask,
        }
    }

    /// A request with the expectation got this final response, perhaps after it was told to continue.
    pub(super) fn learn(&self, endpoint: Endpoint, status: StatusCode, continued: bool) {
        if continued {
            if self.place(endpoint).load(Relaxed) & !1 != endpoint.0 {
                self.place(endpoint).store(endpoint.0 | 1, Relaxed);
            }
        } else if status == StatusCode::EXPECTATION_FAILED {
            self.refuses.store(true, Relaxed);
        } else if status.as_u16() < 400 {
            self.forget(endpoint);
        }
    }

    /// Stops sending the expectation to an endpoint that has not answered it.
    pub(super) fn forget(&self, endpoint: Endpoint) {
        self.place(endpoint).store(endpoint.0, Relaxed);
    }

    fn place(&self, endpoint: Endpoint) -> &AtomicU64 {
        &self.known[(endpoint.0 >> 1) as usize % self.known.len()]
    }
}
