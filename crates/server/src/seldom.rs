//! Spares a busy task the futures that it waits on all the time, and that hardly ever end.
//!
//! Polling a token or a timer takes a lock and touches several lines of memory, and a task would do so at every turn.

use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::{AcqRel, Relaxed};
use std::task::{Context, Poll, Wake, Waker};

pin_project_lite::pin_project! {
    /// Polls its future only once that has asked for it.
    pub(crate) struct Seldom<F> {
        #[pin]
        future: F,
        // Absent until the first poll.
        signal: Option<Arc<Signal>>,
    }
}

struct Signal {
    is_woken: AtomicBool,
    task: Waker,
}

pub(crate) fn seldom<F: Future>(future: F) -> Seldom<F> {
    Seldom { future, signal: None }
}

impl<F: Future> Future for Seldom<F> {
    type Output = F::Output;

    fn poll(self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<F::Output> {
        let this = self.project();
        let signal = match this.signal {
            Some(signal) if signal.task.will_wake(cx.waker()) => {
                // A wake-up that this misses has yet to reach the task, which will then poll again.
                if !signal.is_woken.load(Relaxed) {
                    return Poll::Pending;
                }
                signal.is_woken.swap(false, AcqRel);
                signal
            }
            other => other.insert(Arc::new(Signal { is_woken: false.into(), task: cx.waker().clone() })),
        };
        let polled = this.future.poll(&mut Context::from_waker(&signal.clone().into()));
        if polled.is_ready() {
            // Whether it may be polled again is up to the future.
            signal.is_woken.swap(true, AcqRel);
        }
        polled
    }
}

impl Wake for Signal {
    fn wake(self: Arc<Self>) {
        self.is_woken.swap(true, AcqRel);
        self.task.wake_by_ref();
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;
    use std::future::poll_fn;
    use std::pin::pin;

    use tokio_util::sync::CancellationToken;

    use super::*;

    #[derive(Default)]
    struct Task(AtomicBool);

    impl Wake for Task {
        fn wake(self: Arc<Self>) {
            self.0.store(true, Relaxed);
        }
    }

    #[test]
    fn its_future_is_polled_only_for_a_new_task_or_once_woken_and_wakes_the_last_task() {
        let (token, polls) = (CancellationToken::new(), Cell::new(0));
        let mut cancelled = pin!(token.cancelled());
        let mut future = pin!(seldom(poll_fn(|cx| {
            polls.update(|polls| polls + 1);
            cancelled.as_mut().poll(cx)
        })));
        let tasks = [(); 2].map(|()| Arc::new(Task::default()));
        let wakers = tasks.clone().map(Waker::from);
        let mut poll = |task: usize| future.as_mut().poll(&mut Context::from_waker(&wakers[task]));
        assert!([0, 0, 0, 1, 1].into_iter().all(|task| poll(task).is_pending()));
        assert_eq!(polls.get(), 2);
        token.cancel();
        assert_eq!(tasks.map(|task| task.0.load(Relaxed)), [false, true]);
        assert!(poll(1).is_ready() && poll(1).is_ready());
    }
}
