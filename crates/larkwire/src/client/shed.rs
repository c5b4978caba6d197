//! Has shed requests wait out an overload, without adding to it.
//!
//! However many wait, one is tried at a time, every few seconds. Each that is served calls two more, so all follow
//! within a few round trips of the overload's end, and only as long as the edge goes on serving them.

use std::time::Duration;

use larkwire_h3::Profile;
use tokio::sync::{Mutex, Notify};
use tokio::time::sleep;

use super::backoff::jittered;

const PAUSE: Duration = Duration::from_secs(3);
const FOLLOWERS: usize = 2;

/// An edge may take interactive requests long before it takes bulk ones.
#[derive(Default)]
pub(super) struct ShedRequests {
    bulk: Line,
    interactive: Line,
}

#[derive(Default)]
pub(super) struct Line {
    /// Held by the first in line.
    front: Mutex<()>,
    is_called: Notify,
}

impl ShedRequests {
    pub(super) fn line(&self, profile: Profile) -> &Line {
        if profile.can_wait() { &self.bulk } else { &self.interactive }
    }
}

impl Line {
    pub(super) async fn turn(&self) {
        let comes_to_the_front = async {
            let _front = self.front.lock().await;
            sleep(jittered(PAUSE)).await;
        };
        tokio::select! {
            biased;
            () = self.is_called.notified() => {}
            () = comes_to_the_front => {}
        }
    }

    /// A request that had been shed has been served.
    pub(super) fn call_followers(&self) {
        for _ in 0..FOLLOWERS {
            self.is_called.notify_one();
        }
    }
}
