//! Lets work gather, so that a worker with many phones takes it in batches.
//!
//! A worker that wakes for each packet spends most of its time waking: on system calls, on interrupts to the
//! cores of its backends, and on caches that have gone cold. So, like a network card that moderates its
//! interrupts, a worker that has run out of work stays away until a beat has passed since it last began.

use std::sync::Arc;
use std::thread;
use std::time::{Duration, Instant};

use parking_lot::Mutex;

use super::admission::Share;

/// With fewer connections there is little to gather, and one of them may be waiting on each answer in turn.
const CROWD: usize = 100;
/// A request waits for up to two of these: once as it arrives, and once as its backend answers.
const BEAT: Duration = Duration::from_millis(2);

pub(super) struct Batching {
    share: Arc<Share>,
    began: Mutex<Instant>,
}

impl Batching {
    pub(super) fn new(share: Arc<Share>) -> Self {
        Self { share, began: Mutex::new(Instant::now()) }
    }

    /// Called when the worker's runtime has nothing left to run.
    pub(super) fn rest(&self) {
        let mut began = self.began.lock();
        if self.share.tally.connections() >= CROWD {
            thread::sleep(BEAT.saturating_sub(began.elapsed()));
        }
        *began = Instant::now();
    }
}
