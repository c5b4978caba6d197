//! Requests of which only the newest matters. The reasons are in journal/latest-values.md.

use std::collections::HashMap;
use std::convert::Infallible;
use std::future::poll_fn;
use std::pin::pin;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::sync::{Arc, Weak};
use std::task::Poll;

use futures_util::FutureExt;
use parking_lot::Mutex;
use tokio::sync::watch;
use tokio::time::Instant;

use crate::deadline::Deadline;
use crate::{Error, ErrorKind, Outcome};

/// A request extension for a value that a newer one makes useless, such as a driver's position.
///
/// Get one for each request from [`Client::latest`](crate::Client::latest), whose calls set the order. Requests with
/// the same name go one at a time, each once `send` has returned for the last. For a write that is no stream,
/// that takes its whole response. A newer one replaces any that has yet to leave,
/// which ends as not processed, with [`ErrorKind::Replaced`].
///
/// A request that has left, and that the backend has not answered, may still run late. So each write carries a number in
/// `larkwire-order`, and its backend must drop a value whose number is below the one that it has stored. The number rests
/// on the server's clock. So it keeps rising across restarts of the app and changes of the device's clock, and the app
/// stores nothing. Each connection's first value waits a round trip for that clock.
///
/// A payment with a name is refused, since no payment stands in for another.
#[derive(Clone)]
pub struct Latest {
    line: Arc<Line>,
    number: u64,
}

/// The names of one client. Each is kept only while it has a [`Latest`].
#[derive(Clone, Default)]
pub(super) struct Names(Arc<Mutex<HashMap<Arc<str>, Weak<Line>>>>);

/// The requests of one name.
struct Line {
    names: Names,
    name: Arc<str>,
    numbers: AtomicU64,
    newest: watch::Sender<Age>,
    turn: tokio::sync::Mutex<()>,
}

/// A newer request has a greater one.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
struct Age {
    made: u64,
    /// It orders the requests that have clones of one [`Latest`].
    begun: u64,
}

/// Whether a call has an attempt that is open or may have run. Only its own task looks or changes it.
#[derive(Clone, Default)]
pub(super) struct Departure(Arc<AtomicBool>);

impl Names {
    pub(super) fn next(&self, name: &str) -> Latest {
        let mut lines = self.0.lock();
        let line = lines.get(name).and_then(Weak::upgrade).unwrap_or_else(|| {
            let line = Arc::new(Line {
                names: self.clone(),
                name: name.into(),
                numbers: AtomicU64::new(0),
                newest: watch::Sender::default(),
                turn: tokio::sync::Mutex::default(),
            });
            lines.insert(line.name.clone(), Arc::downgrade(&line));
            line
        });
        Latest { number: line.numbers.fetch_add(1, Relaxed), line }
    }
}

impl Drop for Line {
    fn drop(&mut self) {
        let mut lines = self.names.0.lock();
        // Another thread may have begun a new line of this name.
        if lines.get(&self.name).is_some_and(|line| line.strong_count() == 0) {
            lines.remove(&self.name);
        }
    }
}

impl Latest {
    /// Replaces older requests, and does `work`, which sends nothing, unless a newer request comes first.
    #[doc(hidden)]
    pub async fn prepare<T>(&self, work: impl Future<Output = T>) -> Result<T, Error> {
        self.unless_replaced(&Departure::default(), work).await
    }

    /// Runs `call` when the last request of its name has ended.
    pub(super) async fn in_turn<T>(
        &self,
        departure: &Departure,
        deadline: Instant,
        meanwhile: impl Future<Output = Infallible>,
        call: impl Future<Output = Result<T, Error>>,
    ) -> Result<T, Error> {
        let work = async {
            let turn = tokio::select! {
                biased;
                turn = Deadline::at(deadline).bound(self.line.turn.lock()) => turn,
                never = meanwhile => match never {},
            };
            let Some(turn) = turn else {
                let cause = "the deadline passed while an earlier request of the same name was open";
                return Err(Error::new(Outcome::NotProcessed, ErrorKind::Timeout, cause));
            };
            let _turn = crate::safeguard::Safeguard::LatestTurn.holds().then_some(turn);
            call.await
        };
        self.unless_replaced(departure, work).await?
    }

    async fn unless_replaced<T>(
        &self,
        departure: &Departure,
        work: impl Future<Output = T>,
    ) -> Result<T, Error> {
        let Line { numbers, newest, .. } = &*self.line;
        let age = Age { made: self.number, begun: numbers.fetch_add(1, Relaxed) };
        newest.send_modify(|newest| *newest = age.max(*newest));

        let mut changes = newest.subscribe();
        let mut newer_comes = pin!(changes.wait_for(|newest| *newest > age).map(drop).fuse());
        let is_replaced = || !departure.0.load(Relaxed) && *newest.borrow() > age;
        let mut work = pin!(work);
        poll_fn(|cx| {
            _ = newer_comes.as_mut().poll(cx);
            if !is_replaced()
                && let Poll::Ready(done) = work.as_mut().poll(cx)
            {
                return Poll::Ready(Ok(done));
            }
            // It is asked again, since an attempt may just have come back as not processed.
            if is_replaced() { Poll::Ready(Err(replaced())) } else { Poll::Pending }
        })
        .await
    }
}

impl Departure {
    pub(super) fn set(&self, has_left: bool) {
        self.0.store(has_left, Relaxed);
    }
}

impl std::fmt::Debug for Latest {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.debug_tuple("Latest").field(&self.line.name).finish()
    }
}

fn replaced() -> Error {
    Error::new(Outcome::NotProcessed, ErrorKind::Replaced, "a newer request of the same name has replaced it")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_name_is_kept_only_while_it_is_in_use() {
        let names = Names::default();
        let kept = [names.next("position"), names.next("position")];
        (0..1000).for_each(|ride| drop(names.next(&format!("ride {ride}"))));
        assert_eq!(names.0.lock().len(), 1);
        drop(kept);
        assert!(names.0.lock().is_empty());
    }
}
