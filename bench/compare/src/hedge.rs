//! Hedged requests: what an app can do about loss on a stack that repairs nothing early.
//!
//! The app sends a small request several times and takes the first answer. Each copy is a request of its own, so
//! the backend runs every copy that arrives, and would have to tell them apart.

use std::time::Duration;

use futures_util::future::select_ok;

/// How often, and how far apart, an app sends each interactive request.
#[derive(Clone, Copy, clap::Args)]
pub(crate) struct Hedge {
    /// Send each interactive request this many more times, marked urgent, and take the first answer
    #[arg(long, default_value_t = 0)]
    pub(crate) copies: u32,
    /// The time between copies
    #[arg(long, default_value_t = 40)]
    copy_gap_ms: u64,
}

impl Hedge {
    /// The first success, or the last error. It drops the other attempts, begun or not.
    pub(crate) async fn first<T, E, F>(self, attempt: impl Fn() -> F) -> Result<T, E>
    where
        F: Future<Output = Result<T, E>>,
    {
        let attempt = &attempt;
        let copies = (0..=self.copies).map(|copy| {
            Box::pin(async move {
                if copy > 0 {
                    tokio::time::sleep(Duration::from_millis(self.copy_gap_ms) * copy).await;
                }
                attempt().await
            })
        });
        select_ok(copies).await.map(|(answer, _)| answer)
    }
}
