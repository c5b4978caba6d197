//! The one thread on which every client's work is done, so that none falls to an app's main thread.

use std::cell::Cell;
use std::future::poll_fn;
use std::pin::pin;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, OnceLock};
use std::task::{Context, Poll, Wake, Waker};
use std::thread::{self, Thread};
use std::time::Duration;

use larkwire::Deadline;
use tokio::runtime::{Builder, Runtime};
use tokio_util::task::AbortOnDropHandle;

use crate::per_process::PerProcess;

fn runtime() -> &'static Runtime {
    static RUNTIME: PerProcess<OnceLock<Runtime>> = PerProcess::new();
    RUNTIME.get_or_default().get_or_init(|| {
        let built =
            Builder::new_multi_thread().worker_threads(1).thread_name("larkwire").enable_all().build();
        built.expect("the process can start a thread")
    })
}

/// Starts `work`, and stops it when the handle is dropped.
pub(crate) fn spawn<T: Send + 'static>(
    work: impl Future<Output = T> + Send + 'static,
) -> AbortOnDropHandle<T> {
    AbortOnDropHandle::new(runtime().spawn(work))
}

/// Does `work` for a caller on any executor. Cancelling the caller cancels it.
pub(crate) async fn run<T: Send + 'static>(work: impl Future<Output = T> + Send + 'static) -> T {
    // Only dropping this future aborts the task, so an error is a panic, which UniFFI hands to the app.
    for_app(spawn(work)).await.unwrap_or_else(|error| std::panic::resume_unwind(error.into_panic()))
}

/// Awaits `future` on an app's behalf, and wakes the app from a spare thread.
///
/// A wake-up is a call into the app's language. It attaches to the JVM, and a
/// coroutine without a dispatcher carries on inside it. None of that may hold up the connections.
pub(crate) async fn for_app<T>(future: impl Future<Output = T>) -> T {
    if IS_BLOCKING.get() {
        return future.await;
    }
    let mut future = pin!(future);
    poll_fn(|cx| future.as_mut().poll(&mut Context::from_waker(&Arc::new(Relay(cx.waker().clone())).into())))
        .await
}

thread_local! {
    /// This thread is in [`block_for`], so any thread may wake it.
    static IS_BLOCKING: Cell<bool> = const { Cell::new(false) };
}

/// Parks an app's thread until `future` is ready, or for `wait_ms`. After a suspension it has the client's grace.
pub(crate) fn block_for<T>(wait_ms: i64, future: impl Future<Output = T>) -> Option<T> {
    let _timers = runtime().enter();
    let limit = Duration::from_millis(wait_ms.try_into().unwrap_or(0));
    let mut bounded = pin!(Deadline::after(limit).bound(future));
    let waker = Arc::new(Unpark(thread::current())).into();
    let _blocking = Blocking::enter();
    loop {
        if let Poll::Ready(output) = bounded.as_mut().poll(&mut Context::from_waker(&waker)) {
            return output;
        }
        thread::park();
    }
}

struct Blocking;

impl Blocking {
    fn enter() -> Self {
        IS_BLOCKING.set(true);
        Self
    }
}

impl Drop for Blocking {
    fn drop(&mut self) {
        IS_BLOCKING.set(false);
    }
}

struct Unpark(Thread);

impl Wake for Unpark {
    fn wake(self: Arc<Self>) {
        self.0.unpark();
    }
}

static WAKES_DIRECTLY: AtomicBool = AtomicBool::new(false);

/// For the bindings' own use: a wake-up in this language only queues work, so it needs no spare thread.
#[uniffi::export]
pub fn wake_directly() {
    WAKES_DIRECTLY.store(true, Ordering::Relaxed);
}

struct Relay(Waker);

impl Wake for Relay {
    fn wake(self: Arc<Self>) {
        if WAKES_DIRECTLY.load(Ordering::Relaxed) {
            self.0.wake_by_ref();
        } else {
            runtime().spawn_blocking(move || self.0.wake_by_ref());
        }
    }
}
