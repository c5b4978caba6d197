//! Finds the connections that have been idle for a while, so that they give back what only a busy one needs.

use std::pin::Pin;
use std::task::Context;
use std::time::{Duration, Instant};

use larkwire_h3::quic::ConnectionHandle;
use larkwire_runtime::driver;
use tokio::time::{Sleep, sleep_until};

/// Longer than the gaps between the updates of an app that is in use (journal/idle-connections.md).
const IDLE_AFTER: Duration = Duration::from_secs(5);
const SEARCH_GAP: Duration = Duration::from_secs(1);
/// About a millisecond of work.
const MOST_A_TURN: usize = 32;

#[derive(Default)]
pub(super) struct Idlers {
    /// When each connection was last visited, by its handle, unless it has been named since.
    visits: Vec<Option<Instant>>,
    /// Present while any is yet to be named, so an idle worker sleeps.
    next_search: Option<Pin<Box<Sleep>>>,
}

impl Idlers {
    pub(super) fn on_visit(&mut self, now: Instant, ConnectionHandle(index): ConnectionHandle) {
        if self.visits.len() <= index {
            self.visits.resize(index + 1, None);
        }
        self.visits[index] = Some(now);
        self.next_search.get_or_insert_with(|| Box::pin(sleep_until((now + IDLE_AFTER).into())));
    }

    /// Names some that have become idle, each once, and has the task woken when there may be more.
    pub(super) fn poll(&mut self, cx: &mut Context<'_>, now: Instant) -> Vec<ConnectionHandle> {
        let mut found = Vec::new();
        let Some(next_search) = &mut self.next_search else { return found };
        if next_search.as_mut().poll(cx).is_pending() {
            return found;
        }
        // That turn goes on with the search, or starts to wait for the next.
        driver::yield_turn(cx);
        for (index, visit) in self.visits.iter_mut().enumerate() {
            if visit.take_if(|at| *at + IDLE_AFTER <= now).is_some() {
                found.push(ConnectionHandle(index));
            }
            if found.len() == MOST_A_TURN {
                return found;
            }
        }
        if self.visits.iter().any(Option::is_some) {
            next_search.as_mut().reset((now + SEARCH_GAP).into());
        } else {
            self.next_search = None;
        }
        found
    }

    pub(super) fn are_all_named(&self) -> bool {
        self.next_search.is_none()
    }
}

#[cfg(test)]
mod tests {
    use std::future::poll_fn;
    use std::task::Poll;

    use super::*;

    async fn named_within(idlers: &mut Idlers, time: Duration) -> Vec<usize> {
        let mut named = Vec::new();
        let turns = poll_fn(|cx| {
            let found = idlers.poll(cx, driver::now());
            assert!(found.len() <= MOST_A_TURN);
            named.extend(found.into_iter().map(|handle| handle.0));
            Poll::<()>::Pending
        });
        tokio::time::timeout(time, turns).await.unwrap_err();
        named
    }

    #[tokio::test(start_paused = true)]
    async fn each_is_named_once_for_each_long_pause_and_then_no_timer_runs() {
        let mut idlers = Idlers::default();
        (0..100).for_each(|index| idlers.on_visit(driver::now(), ConnectionHandle(index)));
        assert!(named_within(&mut idlers, IDLE_AFTER - SEARCH_GAP).await.is_empty());
        idlers.on_visit(driver::now(), ConnectionHandle(0));
        assert_eq!(named_within(&mut idlers, 2 * SEARCH_GAP).await, Vec::from_iter(1..100));
        idlers.on_visit(driver::now(), ConnectionHandle(7));
        assert!(!idlers.are_all_named());
        assert_eq!(named_within(&mut idlers, 10 * IDLE_AFTER).await, [0, 7]);
        assert!(idlers.are_all_named());
    }
}
