//! What goes on at backends after a client has had its answer, and how a drain waits for it.
//!
//! A backend may answer first and read the body later. Nothing shows the edge when it has, and some servers discard
//! an unread body with its connection. So such a connection stays open until the backend has moved on.

use std::collections::VecDeque;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::oneshot;
use tokio_util::sync::CancellationToken;
use tokio_util::task::TaskTracker;

/// How many spent HTTP/1.1 connections a backend is made to keep. Many servers have 1,024 descriptors in all.
const MAX_SPENT: usize = 256;
/// How many of them may have no sign of an unread body. Some servers take only 100 connections.
const MAX_UNLIKELY: usize = 32;
/// How long one is left alone. Under load it has lost its place by then, so few writes are followed by a probe.
pub(super) const PROBE_AFTER: Duration = Duration::from_secs(1);

/// One for an edge, across its reloads.
#[derive(Clone, Default)]
pub(super) struct Closing {
    pub(super) tasks: TaskTracker,
    pub(super) draining: CancellationToken,
}

/// How likely it is that a backend has yet to read a body when its response ends.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Unread {
    /// There was none, or the backend refused it.
    No,
    Maybe,
    /// The response began before the body had left, or was a 202.
    Likely,
}

/// A backend's HTTP/1.1 connections that will carry no further request, oldest first.
#[derive(Default)]
pub(super) struct Spent(Mutex<VecDeque<(oneshot::Sender<()>, Unread)>>);

impl Spent {
    /// Takes a place, and returns a future that ends when the place is lost.
    pub(super) fn join(&self, unread: Unread) -> oneshot::Receiver<()> {
        let ((place, lost), mut places) = (oneshot::channel(), self.0.lock());
        places.retain(|(place, _)| !place.is_closed());
        let unlikely = places.iter().filter(|(_, other)| *other == Unread::Maybe).count();
        if places.len() >= MAX_SPENT || (unread == Unread::Maybe && unlikely >= MAX_UNLIKELY) {
            let oldest = places.iter().position(|(_, other)| *other == Unread::Maybe);
            match oldest.or((unread == Unread::Likely).then_some(0)) {
                Some(oldest) => drop(places.remove(oldest)),
                None => return lost,
            }
        }
        places.push_back((place, unread));
        lost
    }

    pub(super) fn clear(&self) {
        self.0.lock().clear();
    }
}
