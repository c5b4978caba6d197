//! The one thread on which every client's work is done, so that none falls to an app's main thread.

use std::sync::LazyLock;

use tokio::runtime::{Builder, Runtime};
use tokio_util::task::AbortOnDropHandle;

static RUNTIME: LazyLock<Runtime> = LazyLock::new(|| {
    let runtime = Builder::new_multi_thread().worker_threads(1).thread_name("larkwire").enable_all().build();
    runtime.expect("the process can start a thread")
});

/// Starts `work`, and stops it when the handle is dropped.
pub(crate) fn spawn<T: Send + 'static>(
    work: impl Future<Output = T> + Send + 'static,
) -> AbortOnDropHandle<T> {
    AbortOnDropHandle::new(RUNTIME.spawn(work))
}

/// Does `work` for a caller on any executor. Cancelling the caller cancels it.
pub(crate) async fn run<T: Send + 'static>(work: impl Future<Output = T> + Send + 'static) -> T {
    // Only dropping this future aborts the task, so an error is a panic, which UniFFI hands to the app.
    spawn(work).await.unwrap_or_else(|error| std::panic::resume_unwind(error.into_panic()))
}
