//! Arithmetic on waits.

use std::time::Duration;

use tokio::time::{Instant, sleep_until};

/// Spreads a wait by a quarter either way, so that clients which failed together do not return together.
pub(super) fn jittered(wait: Duration) -> Duration {
    wait.mul_f64(rand::random_range(0.75..1.25))
}

/// Waits until `time`, or for ever if there is none.
pub(super) async fn at(time: Option<Instant>) {
    match time {
        Some(time) => sleep_until(time).await,
        None => std::future::pending().await,
    }
}
