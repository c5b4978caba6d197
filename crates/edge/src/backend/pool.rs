//! Picks a backend for a request.

use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

use http::HeaderMap;
use tokio_util::task::TaskTracker;

use super::delivery::Delivery;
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

/// Where a request has been already.
#[derive(Default)]
pub(super) struct Tried {
    /// These are not tried again.
    pub(super) unreachable: Vec<Arc<Backend>>,
    /// These are, if no other is alive.
    pub(super) failed: Vec<Arc<Backend>>,
}

impl Pool {
    pub(crate) fn new(name: &str, upstreams: Vec<Arc<Upstream>>) -> Self {
        Self { name: name.into(), upstreams, turn: AtomicUsize::new(0), hedges: Hedges::default() }
    }

    pub(crate) fn upstreams(&self) -> &[Arc<Upstream>] {
        &self.upstreams
    }

    /// Whether every one of its backends can be sent these after a body with a length, as HTTP/1.1 has no way to.
    pub(crate) fn can_deliver(&self, trailers: &HeaderMap) -> bool {
        self.upstreams.iter().all(|upstream| upstream.backend.dialer.url.http2)
            && !super::http2::are_large(trailers)
    }

    /// The tasks that a drain waits for.
    pub(super) fn tasks(&self) -> &TaskTracker {
        &self.upstreams[0].backend.closing.tasks
    }

    /// Whether a request for `uri` can be written to every one of its backends.
    pub(crate) fn has_room_for(&self, uri: &http::Uri) -> bool {
        self.upstreams.iter().all(|upstream| !upstream.backend.dialer.url.http2)
            || super::http2::escaped_target(uri).is_none_or(|target| target.is_ok())
    }

    /// Takes a slot at the healthiest backend with the fewest requests waiting, or at one that is due a trial.
    ///
    /// Sick backends are a last resort when there is no other kind, so the first to return is used at once.
    pub(super) fn pick(
        &self,
        head: &Head,
        delivery: Delivery,
        is_streamed: bool,
        tried: &Tried,
    ) -> Result<Slot, Refusal> {
        let can_wait = || delivery.harmless().is_some() && head.profile.is_background();
        let uploader = head.peer.filter(|_| is_streamed).map(|peer| peer.addr);
        let usable = |upstream: &&Arc<Upstream>| {
            // A refused connection is harmless, but a paused backend would leave a payment in doubt.
            (delivery != Delivery::Keyed || upstream.backend.health() != Health::Failing)
                && (delivery.harmless().is_some() || !upstream.backend.is_mute())
                && !is_among(upstream, &tried.unreachable)
        };
        let mut untried = self.upstreams.iter().filter(usable).filter(|it| !is_among(it, &tried.failed));
        let trial = untried.find(|it| it.backend.take_trial(delivery.harmless().is_some()));
        if let Some(slot) = trial.and_then(|upstream| upstream.admit(can_wait, uploader)) {
            return Ok(slot.into_trial());
        }
        let Some(best) = self.best(usable, &tried.failed) else {
            self.upstreams.iter().for_each(|upstream| upstream.backend.note_host(head, false));
            return Err(Refusal::BACKEND_DOWN);
        };
        best.admit(can_wait, uploader).ok_or(Refusal::BACKEND_BUSY)
    }

    pub(super) fn pick_for_hedge(&self, head: &Head, first: &Arc<Backend>) -> Option<Slot> {
        self.best(|upstream| !Arc::ptr_eq(first, &upstream.backend), &[])?
            .admit(|| head.profile.is_background(), None)
    }

    /// Whether none of its backends is expected to answer.
    pub(super) fn is_sick(&self) -> bool {
        self.upstreams.iter().all(|upstream| upstream.backend.is_gone())
    }

    pub(super) fn has_healthy_besides(&self, backend: &Arc<Backend>) -> bool {
        self.upstreams
            .iter()
            .any(|it| !Arc::ptr_eq(backend, &it.backend) && it.backend.health() == Health::Up)
    }

    /// Equals take turns.
    fn best(
        &self,
        usable: impl FnMut(&&Arc<Upstream>) -> bool,
        failed: &[Arc<Backend>],
    ) -> Option<&Arc<Upstream>> {
        let (after, from) = self.upstreams.split_at(self.turn.fetch_add(1, Relaxed) % self.upstreams.len());
        let usable = from.iter().chain(after).filter(usable);
        usable.min_by_key(|upstream| {
            let health = upstream.backend.health();
            (
                health > Health::Ejected,
                is_among(upstream, failed),
                health,
                upstream.is_full(),
                upstream.load(),
            )
        })
    }
}

fn is_among(upstream: &Upstream, backends: &[Arc<Backend>]) -> bool {
    backends.iter().any(|backend| Arc::ptr_eq(backend, &upstream.backend))
}
