//! Holds back a process's thread for `spawn_blocking`, so that it runs only while all else waits.

use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::{Arc, Barrier};
use std::time::Duration;

use tokio::runtime::Builder;

pub(super) struct Gate {
    is_awaited: AtomicBool,
    meeting: Barrier,
}

impl Gate {
    /// The runtime will start a thread whenever it has such work, and the thread ends as soon as there is none.
    pub(super) fn before(builder: &mut Builder) -> Arc<Self> {
        let gate = Arc::new(Self { is_awaited: false.into(), meeting: Barrier::new(2) });
        let [naming, starting, stopping] = [(); 3].map(|()| gate.clone());
        builder.max_blocking_threads(1).thread_keep_alive(Duration::ZERO);
        // This alone is called by the thread that spawns, and so at a moment that repeats.
        builder.thread_name_fn(move || {
            naming.is_awaited.store(true, SeqCst);
            "blocking".into()
        });
        builder.on_thread_start(move || _ = starting.meeting.wait());
        builder.on_thread_stop(move || _ = stopping.meeting.wait());
        gate
    }

    pub(super) fn is_awaited(&self) -> bool {
        self.is_awaited.load(SeqCst)
    }

    /// Lets a waiting thread do all of its work.
    pub(super) fn open(&self) {
        if self.is_awaited.swap(false, SeqCst) {
            self.meeting.wait();
            self.meeting.wait();
        }
    }
}
