//! Where the sender meets an unmodified noq.
//!
//! noq lets its user supply the packet keys and the congestion controller. Through the keys the sender
//! reads each 1-RTT packet in the clear, and writes frames of its own over placeholder DATAGRAM frames.
//! Through the controller it hears of losses. This leans on how noq lays out packets, so noq's version is
//! pinned.

mod crypto;
mod gate;

use std::fmt;
use std::sync::Arc;

use parking_lot::{Mutex, MutexGuard};

use super::sender::Sender;

/// A connection's sender, shared with the objects that noq owns.
///
/// Only the thread that drives the connection ever takes the lock. It must not hold it across a call in
/// which noq builds or reads a packet, runs a timer or gathers statistics.
#[derive(Clone)]
pub(super) struct Tap(Arc<Mutex<Sender>>);

impl Tap {
    pub(super) fn new(sender: Sender) -> Self {
        Self(Arc::new(Mutex::new(sender)))
    }

    /// Asks for the sender itself, which taking the lock would wait for.
    pub(super) fn prefetch(&self) {
        crate::prefetch(&*self.0);
    }

    pub(super) fn lock(&self) -> MutexGuard<'_, Sender> {
        self.0.lock()
    }
}

impl fmt::Debug for Tap {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_struct("Tap").finish_non_exhaustive()
    }
}
