//! Handles that the app holds, and whether more than one call has sent them.

use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::{Arc, Weak};

use http::{HeaderValue, Uri};
use parking_lot::Mutex;

use super::link::Link;
use super::payments::open_slots;
use crate::payment::{Handle, Stamp};

/// A request extension: the handle that the app holds for this request. The request's clones share it.
#[derive(Clone)]
pub(super) struct Prepared(Arc<Shared>);

struct Shared {
    handle: Handle,
    key_is_drawn: bool,
    /// How many calls have taken the handle.
    calls: AtomicUsize,
}

/// The requests that one client has prepared, for as long as they exist. A handle that is resumed may have been
/// through the app's storage, so it shares nothing with its request but its value.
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

    /// Whether a call besides the one that asks may have run the payment, or may yet.
    pub(super) fn has_other_calls(&self) -> bool {
        self.0.calls.load(SeqCst) > 1
    }
}

impl PreparedRequests {
    /// A handle for the app's `key`, or else for a new one that `link`'s ledger can take.
    pub(super) fn add(
        &self,
        key: Option<HeaderValue>,
        uri: &Uri,
        link: &Link,
        stamp: Option<Stamp>,
    ) -> Prepared {
        let key_is_drawn = key.is_none();
        let handle = match key {
            Some(key) => Handle::with_key(key, stamp),
            None => Handle::within(open_slots(link), stamp),
        };
        let shared = Arc::new(Shared { handle: handle.at(uri), key_is_drawn, calls: 0.into() });
        let mut requests = self.0.lock();
        requests.retain(|request| request.strong_count() > 0);
        requests.push(Arc::downgrade(&shared));
        Prepared(shared)
    }

    /// Tells the requests with `handle`'s key that another call has it.
    pub(super) fn resume(&self, handle: &Handle) -> Prepared {
        let requests = self.0.lock();
        let requests = requests.iter().filter_map(Weak::upgrade).map(Prepared);
        requests.filter(|request| request.handle().has_key(handle.key())).for_each(|it| it.begin_call());
        Prepared::resumed(handle.clone())
    }
}
