//! Who runs a fetch: the request that asked for it, in place, and a task only if the fetch outlasts that request's wait.

use std::sync::Arc;
use std::task::Poll;
use std::time::Duration;

use tokio::runtime::Handle;
use tokio::task::JoinHandle;
use tokio::time::{sleep, timeout};

use super::fetch::{Fetch, Fetched};
use super::store::{Demand, Found, Ticket};
use super::wish::Extent;
use crate::backend::drive;
use crate::head::Head;
use crate::refusal::Refusal;
use crate::routes::Route;

/// How long a fetch goes on once nobody waits for it. The next phone often wants the tile that the last one left.
const LINGER: Duration = Duration::from_secs(5);

/// A fetch that goes on in a task if it is dropped before its end.
struct Attended(Option<Fetch>);

/// Fetches for a client that waits.
pub(super) async fn run(
    ticket: Ticket,
    head: &Head,
    extent: Extent,
    route: &Arc<Route>,
) -> Result<Fetched, Refusal> {
    let _interest = ticket.interest();
    let mut attended = Attended(Some(Fetch::new(ticket, head, extent, route.clone())));
    let fetch = attended.0.as_mut().expect("it was just put there");
    fetch.attend(head);
    drive(|cx, now, due| {
        let polled = fetch.poll(cx, now);
        *due = fetch.deadline(now);
        polled.map(|told| told.expect("a client that waits is told"))
    })
    .await
}

/// Fetches for a client that has its answer already, or for a neighbour.
pub(super) fn run_behind(fetch: Fetch) -> JoinHandle<Option<Refusal>> {
    let limit = fetch.time_limit();
    tokio::task::spawn_local(async move { timeout(limit, finish(fetch)).await.ok().flatten() })
}

/// Gives the refusal, if it ends in one.
async fn finish(mut fetch: Fetch) -> Option<Refusal> {
    drive(|cx, now, due| {
        if let Poll::Ready(outcome) = fetch.poll(cx, now) {
            return Poll::Ready(outcome.and_then(Result::err));
        }
        *due = fetch.deadline(now);
        Poll::Pending
    })
    .await
}

async fn forsaken(demand: Demand, lingers: bool) {
    loop {
        demand.gone().await;
        if lingers {
            sleep(LINGER).await;
        }
        if demand.is_gone() {
            return;
        }
    }
}

impl Drop for Attended {
    fn drop(&mut self) {
        // A fetch that has panicked must not be polled again, and with no runtime the edge itself is stopping.
        if self.0.as_ref().is_none_or(Fetch::has_ended)
            || std::thread::panicking()
            || Handle::try_current().is_err()
        {
            return;
        }
        let mut fetch = self.0.take().expect("it has not ended");
        fetch.leave_unattended();
        let lingers = !matches!(fetch.ticket().found, Found::Unshared);
        let forsaken = forsaken(fetch.ticket().demand(), lingers);
        tokio::task::spawn_local(async move {
            tokio::select! {
                biased;
                _ = finish(fetch) => {}
                () = forsaken => {}
            }
        });
    }
}
