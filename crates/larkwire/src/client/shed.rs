//! Has shed requests wait out an overload, without adding to it.
//!
//! However many wait, one is tried at a time, every few seconds. Each that is served calls two more, so all follow
//! within a few round trips of the overload's end, and only as long as the edge goes on serving them.

use std::sync::atomic::AtomicU32;
use std::sync::atomic::Ordering::Relaxed;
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

/// Holds the retries of shed requests to one for every ten responses, after a burst of five. Turning a request
/// away costs an edge a good part of serving it, so free retries would keep it overloaded.
#[derive(Default)]
pub(super) struct RetryBudget {
    /// How many responses it will take to pay for the retries so far.
    deficit: AtomicU32,
}

impl RetryBudget {
    const RETRY: u32 = 10;
    const MAX_DEFICIT: u32 = 5 * Self::RETRY;

    pub(super) fn has_room(&self) -> bool {
        self.deficit.load(Relaxed) + Self::RETRY <= Self::MAX_DEFICIT
    }

    pub(super) fn spend(&self) {
        self.deficit.fetch_add(Self::RETRY, Relaxed);
    }

    pub(super) fn earn(&self) {
        _ = self.deficit.fetch_update(Relaxed, Relaxed, |deficit| deficit.checked_sub(1));
    }
}
