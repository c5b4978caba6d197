//! Runs a worker's requests within its own turn, each as an entry in a slab.
//!
//! The runtime would interleave them with the worker. Here all that are ready run back to back, so their writes
//! find the backend awake, and their responses leave in the same turn. Starting one allocates nothing.

use std::panic::{AssertUnwindSafe, catch_unwind};
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::AcqRel;
use std::task::{Context, Wake, Waker};

use larkwire_runtime::driver::WakeQueue;

/// How many free entries keep their memory.
const SPARE: usize = 256;

pub(super) struct Tasks<F> {
    entries: Vec<Entry<F>>,
    /// The most recently used is last, and still in the cache.
    free: Vec<usize>,
    started: Vec<usize>,
    woken: Arc<WakeQueue<usize>>,
    batch: Vec<usize>,
}

struct Entry<F> {
    future: Option<Pin<Box<Option<F>>>>,
    signal: Arc<Signal>,
    waker: Waker,
}

struct Signal {
    index: usize,
    is_queued: AtomicBool,
    queue: Arc<WakeQueue<usize>>,
}

impl<F: Future<Output = ()>> Tasks<F> {
    pub(super) fn new() -> Self {
        let (entries, free, started, woken, batch) = Default::default();
        Self { entries, free, started, woken, batch }
    }

    /// Keeps a future for [`Self::poll_started`].
    pub(super) fn start(&mut self, future: F) {
        let index = self.free.pop().unwrap_or_else(|| {
            let index = self.entries.len();
            let signal = Arc::new(Signal { index, is_queued: false.into(), queue: self.woken.clone() });
            self.entries.push(Entry { future: None, waker: signal.clone().into(), signal });
            index
        });
        self.entries[index].future.get_or_insert_with(|| Box::pin(None)).set(Some(future));
        self.started.push(index);
    }

    /// Polls each new future for the first time.
    pub(super) fn poll_started(&mut self) {
        std::mem::swap(&mut self.started, &mut self.batch);
        self.poll_batch();
    }

    /// Polls those that have been woken.
    pub(super) fn poll_woken(&mut self) {
        self.woken.take(&mut self.batch);
        self.poll_batch();
    }

    /// Has the next wake-up go to `worker`, and says `false` if there is something to poll already.
    pub(super) fn park(&self, worker: &Waker) -> bool {
        self.woken.park(worker) && self.started.is_empty()
    }

    /// Gives back the memory of the free entries.
    pub(super) fn rest(&mut self) {
        self.free.iter().for_each(|&index| self.entries[index].future = None);
    }

    fn poll_batch(&mut self) {
        for index in self.batch.drain(..) {
            let Entry { future, signal, waker } = &mut self.entries[index];
            signal.is_queued.swap(false, AcqRel);
            let Some(place) = future else { continue };
            let Some(running) = place.as_mut().as_pin_mut() else { continue };
            let poll = || running.poll(&mut Context::from_waker(waker)).is_pending();
            // A panic has been printed, and dropping the future resets its stream.
            if catch_unwind(AssertUnwindSafe(poll)).unwrap_or(false) {
                continue;
            }
            if catch_unwind(AssertUnwindSafe(|| place.set(None))).is_err() || self.free.len() >= SPARE {
                *future = None;
            }
            self.free.push(index);
        }
    }
}

impl Wake for Signal {
    fn wake(self: Arc<Self>) {
        self.wake_by_ref();
    }

    fn wake_by_ref(self: &Arc<Self>) {
        if !self.is_queued.swap(true, AcqRel) {
            self.queue.push(self.index);
        }
    }
}

#[cfg(test)]
mod tests {
    use tokio::sync::oneshot;

    use super::*;

    #[test]
    fn each_future_runs_once_woken_whatever_becomes_of_the_others_and_entries_are_used_again() {
        let mut tasks = Tasks::new();
        let (done, results) = std::sync::mpsc::channel();
        for _ in 0..2 {
            let mut senders = Vec::new();
            for _ in 0..1000 {
                let ((sender, receiver), done) = (oneshot::channel(), done.clone());
                senders.push(sender);
                tasks.start(async move { done.send(receiver.await.expect("a panic on purpose")).unwrap() });
            }
            tasks.poll_started();
            assert!(tasks.park(Waker::noop()));
            senders.remove(7);
            senders.into_iter().zip(1..).for_each(|(sender, number)| sender.send(number).unwrap());
            assert!(!tasks.park(Waker::noop()));
            tasks.poll_woken();
            assert!(results.try_iter().eq(1..1000));
            assert_eq!((tasks.entries.len(), tasks.free.len()), (1000, 1000));
        }
    }
}
