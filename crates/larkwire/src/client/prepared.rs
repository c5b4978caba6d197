//! Handles that the app holds, and whether more than one call has sent them.

use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::{Arc, Weak};

use parking_lot::Mutex;

use crate::payment::Handle;

/// A request extension: the handle that the app holds for this request. The request's clones share it.
#[derive(Clone)]
pub(super) struct Prepared(Arc<Shared>);

/// A response extension: the request's prepared handle has met nothing but refusals, so its payment has not run.
#[derive(Clone, Copy, Debug)]
pub struct HandleUnused;

struct Shared {
    handle: Handle,
    key_is_drawn: bool,
    /// How many calls have taken the handle.
    calls: AtomicUsize,
}

/// The requests that one client has prepared, for as long as they exist. A handle that is resumed may be
/// another one with the same key, if the app chose that.
#[derive(Default)]
pub(super) struct PreparedRequests(Mutex<Vec<Weak<Shared>>>);

impl Prepared {
    /// For a handle that may have been sent by anyone.
    pub(super) fn resumed(handle: Handle) -> Self {
        Self(Arc::new(Shared { handle, key_is_drawn: false, calls: 1.into() }))
    }

    pub(super) fn handle(&self) -> &Handle {
        &self.0.handle
    }

    pub(super) fn key_is_drawn(&self) -> bool {
        self.0.key_is_drawn
    }

    pub(super) fn begin_call(&self) {
        self.0.calls.fetch_add(1, SeqCst);
    }

    /// The call has been refused with proof. If it was the only one, the handle is as good as new.
    pub(super) fn give_back(&self) {
        _ = self.0.calls.compare_exchange(1, 0, SeqCst, SeqCst);
    }

    /// Whether a call besides the one that asks may have run the payment, or may yet.
    pub(super) fn has_other_calls(&self) -> bool {
        self.0.calls.load(SeqCst) > 1
    }
}

impl PreparedRequests {
    pub(super) fn add(&self, handle: Handle, key_is_drawn: bool) -> Prepared {
        let shared = Arc::new(Shared { handle, key_is_drawn, calls: 0.into() });
        let mut requests = self.0.lock();
        requests.retain(|request| request.strong_count() > 0);
        requests.push(Arc::downgrade(&shared));
        Prepared(shared)
    }

    /// Tells the requests with `handle`'s key that another call has it.
    pub(super) fn resume(&self, handle: &Handle) -> Prepared {
        handle.share();
        let requests = self.0.lock();
        let requests = requests.iter().filter_map(Weak::upgrade).map(Prepared);
        requests.filter(|request| request.handle().has_key(handle.key())).for_each(|it| it.begin_call());
        Prepared::resumed(handle.clone())
    }
}
