//! Keeps one silence limit for a request, however many attempts the silence spans.
//!
//! A connection counts the limit from the start of each attempt, so a retry would wait for all of it again.

use std::future::pending;
use std::time::Duration;

use tokio::time::{Instant, sleep_until};

use crate::client::link::Link;
use crate::deadline::{SUSPENSION, after};

/// Short enough that any suspension makes a look late.
const LOOK_INTERVAL: Duration = Duration::from_millis(250);

/// Returns if `link` is not heard from before `limit` has passed since `waiting_since`, or since it last was.
pub(super) async fn outlasts(link: &Link, waiting_since: Instant, limit: Duration) {
    let heard_at = link.heard_at();
    let due = after(waiting_since.max(heard_at), limit);
    loop {
        let look = Instant::now() + LOOK_INTERVAL;
        sleep_until(look).await;
        if link.heard_at() > heard_at || look.elapsed() >= SUSPENSION {
            return pending().await;
        }
        if look >= due && link.is_silent() {
            return;
        }
    }
}
