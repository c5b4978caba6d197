//! Whether the device is offline, as an app can observe it.

use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tokio::sync::watch;

/// One host may be down while others answer. The device is not offline for so long after any has.
const HEARD_FOR: Duration = Duration::from_secs(2);

/// Gathers what each route knows.
#[derive(Default)]
pub(super) struct Connectivity {
    routes: Mutex<Reports>,
    is_offline: watch::Sender<bool>,
}

#[derive(Default)]
struct Reports {
    offline: usize,
    heard_at: Option<Instant>,
}

impl Connectivity {
    pub(super) fn subscribe(&self) -> watch::Receiver<bool> {
        self.is_offline.subscribe()
    }

    /// Takes in one route's state, with the one that it last reported.
    pub(super) fn report(
        &self,
        now: Instant,
        was_offline: bool,
        is_offline: bool,
        heard_at: Option<Instant>,
    ) {
        let mut routes = self.routes.lock();
        routes.offline = routes.offline + usize::from(is_offline) - usize::from(was_offline);
        routes.heard_at = routes.heard_at.max(heard_at);
        let is_offline =
            routes.offline > 0 && routes.heard_at.is_none_or(|heard_at| now >= heard_at + HEARD_FOR);
        self.is_offline.send_if_modified(|known| std::mem::replace(known, is_offline) != is_offline);
    }
}
