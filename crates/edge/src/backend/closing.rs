//! What goes on at backends after a client has had its answer, and how a drain waits for it.
//!
//! A backend may answer first and read the body later. Nothing shows the edge when it has, and some servers discard
//! an unread body with its connection. So such a connection stays open until the backend has moved on.

use tokio_util::task::TaskTracker;

/// One for an edge, across its reloads.
#[derive(Clone, Default)]
pub(super) struct Closing {
    pub(super) tasks: TaskTracker,
}
