//! Picks a backend for a request.

use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

use larkwire_h3::Priority;

use super::health::{Backend, Health};
use super::hedge::Hedges;
use super::upstream::{Slot, Upstream};
use crate::head::Head;
use crate::refusal::Refusal;

/// One worker's view of a group of backends that can stand in for each other.
#[repr(align(128))]
pub(crate) struct Pool {
    pub(crate) name: String,
    upstreams: Vec<Arc<Upstream>>,
    turn: AtomicUsize,
    pub(super) hedges: Hedges,
}

/// Whether a request may be sent again after it may have reached a backend.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Delivery {
    /// Yes, once, if its body is in memory.
    Repeatable,
    /// Never.
    AtMostOnce,
    /// Never, and a failure leaves its key in doubt. So it shares a connection only with its like: a backend may
    /// end an HTTP/2 connection over any request on it, as over too many cancellations.
    Keyed,
}

impl Pool {
    pub(crate) fn new(name: &str, upstreams: Vec<Arc<Upstream>>) -> Self {
        Self { name: name.into(), upstreams, turn: AtomicUsize::new(0), hedges: Hedges::default() }
    }

    pub(crate) fn upstreams(&self) -> &[Arc<Upstream>] {
        &self.upstreams
    }

    /// Takes a slot at the healthiest backend with the fewest requests waiting, or at one that is due a trial.
    ///
    /// Sick backends are a last resort when there is no other kind, so the first to return is used at once.
    pub(super) fn pick(
        &self,
        head: &Head,
        delivery: Delivery,
        skip: &[Arc<Backend>],
    ) -> Result<Slot, Refusal> {
        let is_repeatable = delivery == Delivery::Repeatable;
        let can_wait = || is_repeatable && is_background(head);
        let usable = |upstream: &&Arc<Upstream>| {
            // A refused connection is harmless, but a paused backend would leave a payment in doubt.
            (is_repeatable || upstream.backend.health() != Health::Failing)
                && !skip.iter().any(|backend| Arc::ptr_eq(backend, &upstream.backend))
        };
        let trial =
            self.upstreams.iter().filter(usable).find(|it| it.backend.take_trial(head.method.is_safe()));
        if let Some(slot) = trial.and_then(|upstream| upstream.admit(can_wait)) {
            return Ok(slot.into_trial());
        }
        self.best(usable).ok_or(Refusal::BACKEND_DOWN)?.admit(can_wait).ok_or(Refusal::BACKEND_BUSY)
    }

    pub(super) fn pick_for_hedge(&self, head: &Head, first: &Arc<Backend>) -> Option<Slot> {
        self.best(|upstream| !Arc::ptr_eq(first, &upstream.backend))?.admit(|| is_background(head))
    }

    pub(super) fn has_healthy_besides(&self, backend: &Arc<Backend>) -> bool {
        self.upstreams
            .iter()
            .any(|it| !Arc::ptr_eq(backend, &it.backend) && it.backend.health() == Health::Up)
    }

    /// Equals take turns.
    fn best(&self, usable: impl FnMut(&&Arc<Upstream>) -> bool) -> Option<&Arc<Upstream>> {
        let (after, from) = self.upstreams.split_at(self.turn.fetch_add(1, Relaxed) % self.upstreams.len());
        let usable = from.iter().chain(after).filter(usable);
        usable.min_by_key(|upstream| (upstream.backend.health(), upstream.is_full(), upstream.waiting()))
    }
}

/// Whether the request is less urgent than the default (RFC 9218 section 4.1).
fn is_background(head: &Head) -> bool {
    Priority::from_lines(head.header_map().get_all("priority")).urgency > Some(3)
}
