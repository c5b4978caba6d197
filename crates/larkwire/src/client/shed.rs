//! Has refused requests wait out an overload, without adding to it.
//!
//! A few may try again soon, while the [`RetryBudget`] lasts. The rest wait in line. However many wait, one is tried at
//! a time, every few seconds or when the edge shows room again. Each that is served calls a few more, so all follow
//! within a few round trips of the overload's end, and only as long as the edge shows room.

use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use larkwire_h3::{Profile, ShedOrder};
use tokio::sync::{Mutex, Notify};
use tokio::time::timeout;

use super::backoff::jittered;
use super::overload::Room;

const PAUSE: Duration = Duration::from_secs(3);
/// Whoever is first in line has had its turn by then.
pub(super) const LONGEST_PAUSE: Duration = Duration::from_secs(4);
/// How many each that is served calls. Tiles cost an edge less if they come together, and it can keep them waiting.
const BULK_FOLLOWERS: usize = 8;
const INTERACTIVE_FOLLOWERS: usize = 2;

/// An edge may take interactive requests long before it takes bulk ones.
#[derive(Default)]
pub(super) struct ShedRequests {
    bulk: Line,
    interactive: Line,
}

#[derive(Default)]
struct Line {
    /// Held by the first in line.
    front: Mutex<()>,
    is_called: Notify,
    /// The last response showed no room for its requests.
    is_shut: AtomicBool,
}

impl ShedRequests {
    /// Waits until it is time to try a request again. If the client `moves` to another edge, the first in line tries that at once.
    pub(super) async fn turn(&self, profile: Profile, moves: impl Future<Output = ()>) {
        let line = if is_bulk(profile) { &self.bulk } else { &self.interactive };
        let comes_to_the_front = async {
            let _front = line.front.lock().await;
            _ = timeout(jittered(PAUSE), moves).await;
        };
        tokio::select! {
            biased;
            () = line.is_called.notified() => {}
            () = comes_to_the_front => {}
        }
    }

    /// A response has come, and left `room`. It is for a request with the profile `refused`, if that had been refused.
    pub(super) fn on_response(&self, room: Room, refused: Option<Profile>) {
        let [bulk, interactive] = match refused {
            Some(profile) if is_bulk(profile) => [BULK_FOLLOWERS, 0],
            Some(_) => [0, INTERACTIVE_FOLLOWERS],
            None => [0, 0],
        };
        self.bulk.on_response(room >= Room::ForAll, bulk);
        self.interactive.on_response(room >= Room::ForInteractive, interactive);
    }
}

impl Line {
    fn on_response(&self, has_room: bool, followers: usize) {
        let was_shut = self.is_shut.swap(!has_room, Relaxed);
        if has_room {
            (0..followers.max(was_shut.into())).for_each(|_| self.is_called.notify_one());
        }
    }
}

fn is_bulk(profile: Profile) -> bool {
    profile.shed_order() == ShedOrder::First
}

/// Holds the prompt retries of refused requests to one for every ten responses, after a first few. Turning a request
/// away costs an edge a good part of serving it, so free retries would keep it overloaded. Every kind of refusal spends
/// from this one budget.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct RetryBudget {
    /// How many responses it will take to pay for the retries so far.
    deficit: u32,
}

/// Why a request was refused, as far as the budget goes.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum Refusal {
    /// The edge has no time or memory for it.
    Overload,
    /// Something is wrong at the edge or behind it. Another edge is likely to serve the request at once, so some of the
    /// budget is kept for this.
    Fault,
}

impl RetryBudget {
    const RETRY: u32 = 10;
    const MOST_DEFICIT: u32 = 10 * Self::RETRY;
    #[cfg(test)]
    pub(super) const SPENT: Self = Self { deficit: Self::MOST_DEFICIT };

    pub(super) fn allows(self, refusal: Refusal) -> bool {
        let limit = match refusal {
            Refusal::Overload => Self::MOST_DEFICIT / 2,
            Refusal::Fault => Self::MOST_DEFICIT,
        };
        self.deficit + Self::RETRY <= limit
    }

    /// Also for a retry that needs no leave, such as a payment's.
    pub(super) fn spend(&mut self) {
        self.deficit = Self::MOST_DEFICIT.min(self.deficit + Self::RETRY);
    }

    pub(super) fn earn(&mut self) {
        self.deficit = self.deficit.saturating_sub(1);
    }
}

#[cfg(test)]
mod tests {
    use rand::rngs::Xoshiro256PlusPlus;
    use rand::{RngExt, SeedableRng};

    use super::*;

    #[test]
    fn whatever_the_mix_of_refusals_retries_are_a_tenth_of_the_responses_and_ten_more() {
        for seed in 0..200 {
            let mut random = Xoshiro256PlusPlus::seed_from_u64(seed);
            let (served, faulty) = random.random::<(f64, f64)>();
            let mut budget = RetryBudget::default();
            let mut counts = [0; 2];
            for _ in 0..2000 {
                let refusal = if random.random_bool(faulty) { Refusal::Fault } else { Refusal::Overload };
                if random.random_bool(served) {
                    budget.earn();
                    counts[0] += 1;
                } else if budget.allows(refusal) {
                    budget.spend();
                    counts[1] += 1;
                }
                assert!(counts[1] <= counts[0] / 10 + 10, "seed {seed}: {counts:?}");
            }
        }
    }
}
