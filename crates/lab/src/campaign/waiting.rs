//! Waits for what must happen, and says what did not.

use std::time::{Duration, Instant};

use anyhow::Context;

/// How long a campaign waits for anything that must happen before it calls the system stuck.
pub(super) const STUCK_AFTER: Duration = Duration::from_secs(150);
const POLL_PERIOD: Duration = Duration::from_millis(100);

pub(super) async fn within<T>(what: &str, future: impl Future<Output = T>) -> anyhow::Result<T> {
    tokio::time::timeout(STUCK_AFTER, future)
        .await
        .ok()
        .with_context(|| format!("waited {STUCK_AFTER:?} for {what}"))
}

/// Tries until `attempt` succeeds.
pub(super) async fn eventually<T>(
    what: &str,
    mut attempt: impl AsyncFnMut() -> anyhow::Result<T>,
) -> anyhow::Result<T> {
    let deadline = Instant::now() + STUCK_AFTER;
    loop {
        match within(what, attempt()).await? {
            Err(_) if Instant::now() < deadline => tokio::time::sleep(POLL_PERIOD).await,
            result => return result.with_context(|| format!("waited {STUCK_AFTER:?} for {what}")),
        }
    }
}
