//! How many interactive requests a client may have waiting at an edge that has named a ration.
//!
//! Slow answers narrow it, down to one, and prompt ones widen it. So all clients together send what the
//! edge can serve, and the rest waits where that costs the edge nothing.

use std::collections::VecDeque;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::oneshot;
use tokio::time::{Instant, sleep_until};

/// A few at first, so that one lost packet holds up no other request.
const FIRST_WIDTH: usize = 4;
/// An answer is prompt if it takes no longer than this and a round trip.
const PROMPT: Duration = Duration::from_millis(300);
/// A request that takes longer than this may be a long poll, and gives up its place.
const LEASE: Duration = Duration::from_secs(3);
/// Requests leave in order until one has waited this long. Then the newest goes first, which may still be in time.
const FRESH: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(super) struct Window(Mutex<State>);

struct State {
    width: usize,
    out: usize,
    waiting: VecDeque<(Instant, oneshot::Sender<()>)>,
}

/// A request's place in the window.
pub(super) struct Place<'a> {
    window: &'a Window,
    /// It is sent a message as the request is counted as out.
    turn: oneshot::Receiver<()>,
    is_out: bool,
}

impl Window {
    /// Waits for a place.
    pub(super) async fn enter(&self) -> Place<'_> {
        let (call, turn) = oneshot::channel();
        {
            let mut state = self.0.lock();
            state.waiting.push_back((Instant::now(), call));
            state.call();
        }
        let mut place = Place { window: self, turn, is_out: false };
        place.is_out = (&mut place.turn).await.is_ok();
        place
    }

    /// The ration has ended, and all that wait leave with no place.
    pub(super) fn open(&self) {
        let mut state = self.0.lock();
        state.width = FIRST_WIDTH;
        state.waiting = VecDeque::new();
    }
}

impl Default for State {
    fn default() -> Self {
        Self { width: FIRST_WIDTH, out: 0, waiting: VecDeque::new() }
    }
}

impl State {
    fn call(&mut self) {
        while self.waiting.pop_front_if(|(_, call)| call.is_closed()).is_some() {}
        while self.out < self.width {
            let is_stale = self.waiting.front().is_some_and(|(since, _)| since.elapsed() >= FRESH);
            let next = if is_stale { self.waiting.pop_back() } else { self.waiting.pop_front() };
            let Some((_, call)) = next else { return };
            self.out += usize::from(call.send(()).is_ok());
        }
    }
}

impl Place<'_> {
    /// Keeps the place while the request's `exchange` runs.
    pub(super) async fn keep<T, E>(
        self,
        round_trip: Duration,
        exchange: impl Future<Output = Result<T, E>>,
    ) -> Result<T, E> {
        let began = Instant::now();
        let mut exchange = std::pin::pin!(exchange);
        let result = tokio::select! {
            biased;
            result = &mut exchange => Some(result),
            () = sleep_until(began + LEASE) => None,
        };
        {
            let mut state = self.window.0.lock();
            if !matches!(result, Some(Ok(_))) || began.elapsed() > round_trip + PROMPT {
                state.width = state.width.div_ceil(2);
            } else if state.width < FIRST_WIDTH || !state.waiting.is_empty() {
                state.width += 1;
            }
        }
        drop(self);
        match result {
            Some(result) => result,
            None => exchange.await,
        }
    }
}

impl Drop for Place<'_> {
    fn drop(&mut self) {
        let mut state = self.window.0.lock();
        self.turn.close();
        if self.is_out || self.turn.try_recv().is_ok() {
            state.out -= 1;
            state.call();
        }
    }
}

#[cfg(test)]
mod tests {
    use std::cell::{Cell, RefCell};

    use futures_util::future::join_all;
    use tokio::time::{sleep, timeout};

    use super::*;

    const MS: Duration = Duration::from_millis(1);

    /// Makes requests whose answers take `delay`. Gives each one's number, and how many were out with it, as it left.
    async fn run(window: &Window, count: usize, delay: Duration) -> Vec<(usize, usize)> {
        let (left, out) = (RefCell::new(Vec::new()), Cell::new(0));
        let request = async |number| {
            let exchange = async {
                out.set(out.get() + 1);
                left.borrow_mut().push((number, out.get()));
                sleep(delay).await;
                out.set(out.get() - 1);
                Ok::<_, ()>(())
            };
            window.enter().await.keep(100 * MS, exchange).await
        };
        join_all((0..count).map(request)).await;
        left.into_inner()
    }

    #[tokio::test(start_paused = true)]
    async fn slow_answers_narrow_it_to_one_and_prompt_ones_widen_it_again() {
        let window = Window::default();
        let slow = run(&window, 10, 1100 * MS).await;
        assert_eq!(slow[..4], [(0, 1), (1, 2), (2, 3), (3, 4)]);
        assert_eq!(slow[4..], [9, 8, 7, 6, 5, 4].map(|newest| (newest, 1)));

        let prompt = run(&window, 100, 100 * MS).await;
        assert!(prompt.iter().map(|(number, _)| *number).eq(0..100));
        assert!(prompt.iter().any(|(_, out)| *out > 30), "{prompt:?}");
    }

    #[tokio::test(start_paused = true)]
    async fn long_polls_and_cancelled_requests_keep_no_place() {
        let window = Window::default();
        let began = Instant::now();
        let polls = timeout(60_000 * MS, run(&window, FIRST_WIDTH, 600_000 * MS));
        let cancelled = timeout(MS, run(&window, 10, MS));
        let later = async {
            run(&window, 1, MS).await;
            began.elapsed()
        };
        assert_eq!(tokio::join!(biased; polls, cancelled, later).2, LEASE + MS);
        assert_eq!(window.0.lock().out, 0);
    }

    #[tokio::test(start_paused = true)]
    async fn all_that_wait_leave_once_the_ration_ends() {
        let window = Window::default();
        let end = async {
            sleep(100 * MS).await;
            window.open();
        };
        let (left, ()) = tokio::join!(run(&window, 20, 2000 * MS), end);
        assert_eq!((left[19].1, window.0.lock().out), (20, 0));
    }
}
