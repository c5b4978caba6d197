//! The rest of a stream, or of a refused request, whose response has begun.
//!
//! It runs as a task, so that neither direction waits for the other.

use std::future::poll_fn;
use std::pin::{Pin, pin};
use std::sync::Arc;
use std::task::{Context, Poll};
use std::time::Duration;

use larkwire_runtime::{BoxError, Error, ErrorKind, Outcome};
use parking_lot::Mutex;
use tokio::sync::oneshot;
use tokio::task::JoinHandle;

use super::connection::Connection;
use super::upstream::{Afterwards, Slot};
use crate::progress::Progress;

/// A connection, shared by the two directions of its request. If either drops it unfinished, it is reset.
#[derive(Clone)]
pub(super) struct Link(Arc<(Mutex<Connection>, Slot, Afterwards)>);

/// Dropping it ends the upload, unless it has been told to [go on](Self::go_on).
pub(super) struct LateUpload {
    task: JoinHandle<Result<(), BoxError>>,
    go_on: Option<oneshot::Sender<()>>,
}

impl Link {
    pub(super) fn new(connection: Connection, slot: Slot, afterwards: Afterwards) -> Self {
        Self(Arc::new((Mutex::new(connection), slot, afterwards)))
    }

    pub(super) fn with<T>(&self, act: impl FnOnce(&mut Connection) -> T) -> T {
        act(&mut self.0.0.lock())
    }

    /// One direction has ended well. The second to do so gives the connection back.
    pub(super) fn finish(self) {
        if let Some((connection, slot, afterwards)) = Arc::into_inner(self.0) {
            slot.finish(connection.into_inner(), afterwards);
        }
    }
}

impl LateUpload {
    /// Once the response has ended, the upload may stall for `limit`.
    pub(super) fn start(link: Link, progress: Progress, limit: Duration) -> Self {
        let (go_on, told) = oneshot::channel();
        let tasks = link.0.1.backend().closing.tasks.clone();
        let task = tasks.spawn(async move {
            {
                let mut sent =
                    pin!(poll_fn(|cx| link.with(|connection| connection.poll_upload(cx)).map_ok(drop)));
                tokio::select! {
                    biased;
                    told = told => {
                        told?;
                        progress.timeout(limit, sent).await.ok_or_else(|| stalled(&progress))??;
                    }
                    sent = &mut sent => sent?,
                }
            }
            link.finish();
            Ok(())
        });
        Self { task, go_on: Some(go_on) }
    }

    /// The response has ended, and the backend still wants the rest.
    pub(super) fn go_on(&mut self) {
        self.go_on.take().map(|go_on| go_on.send(()));
    }

    /// Ready once the backend has all of the request, or has declined the rest.
    pub(super) fn poll(&mut self, cx: &mut Context<'_>) -> Poll<Result<(), BoxError>> {
        Pin::new(&mut self.task).poll(cx).map(|ended| ended?)
    }
}

/// Blames the side that owes bytes.
pub(super) fn stalled(progress: &Progress) -> Error {
    let cause = if progress.is_starved() { "the client's upload stalled" } else { "the backend stalled" };
    Error::new(Outcome::OutcomeUnknown, ErrorKind::Timeout, cause)
}
