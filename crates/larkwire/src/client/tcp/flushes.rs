//! Tells when hyper has written out a request's body, which it does not say itself.

use std::sync::Arc;
use std::task::{Context, Poll};

use bytes::BytesMut;
use parking_lot::Mutex;
use tokio::sync::oneshot;

use crate::rewritten::{Rewrite, Step};

/// Who is to hear of a connection's next flush.
pub(super) type Waiter = Mutex<Option<oneshot::Sender<()>>>;

/// The connection's side. It has the only strong reference, so a waiter also learns of the connection's end.
#[derive(Default)]
pub(super) struct Flushes(pub(super) Arc<Waiter>);

impl Rewrite for Flushes {
    fn step(&mut self, _: &mut BytesMut) -> Step {
        Step::PASS_ALL
    }

    fn poll_ready(&mut self, _: &mut Context<'_>, _: bool) -> Poll<()> {
        Poll::Ready(())
    }

    fn on_flushed(&mut self) {
        self.0.lock().take().map(|waiter| waiter.send(()));
    }
}
