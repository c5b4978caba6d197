//! Gives a request the link that a supervisor keeps, and has it wait while there is none.

use std::sync::Arc;

use parking_lot::Mutex;
use tokio::runtime::Handle;
use tokio::task::AbortHandle;
use tokio::time::{Instant, timeout_at};

use super::context::Context;
use super::edges::{Edges, Target};
use super::link::Link;
use super::supervisor::{self, LISTEN_INTERVAL, Shared};
use super::wait_queue::Rank;
use crate::deadline::{SUSPENSION, after};
use crate::{Error, ErrorKind, Outcome};

/// The requests' side of a supervisor. Dropping it stops the supervisor.
pub(super) struct Channel {
    shared: Arc<Shared>,
    supervisor: AbortHandle,
}

/// A request's wait for a link.
#[derive(Clone, Copy)]
pub(super) struct Need {
    pub(super) rank: Rank,
    pub(super) deadline: Instant,
    /// Whether to wait out a silence. What is not sent into one can still end as not processed.
    pub(super) answering: bool,
}

impl Need {
    pub(super) fn answering_by(deadline: Instant) -> Self {
        Self { rank: Rank { is_bulk: false, since: Instant::now() }, deadline, answering: true }
    }
}

impl Channel {
    /// Starts a supervisor, whose first link will not be to `avoid`.
    pub(super) fn start(context: Arc<Context>, edges: Arc<Mutex<Edges>>, avoid: Option<Target>) -> Arc<Self> {
        let (shared, supervisor) = supervisor::start(context, edges, avoid);
        Arc::new(Self { shared, supervisor })
    }

    pub(super) fn has_stopped(&self) -> bool {
        self.supervisor.is_finished()
    }

    pub(super) fn current(&self) -> Option<Link> {
        self.shared.state.lock().link.clone()
    }

    /// The current link and the standby.
    pub(super) fn links(&self) -> impl Iterator<Item = Link> {
        let standby = self.shared.standby.lock().clone();
        self.current().into_iter().chain(standby)
    }

    /// Waits for a link that takes requests. It gives up at the deadline, or when the request has spent the
    /// silence limit with no edge answering.
    pub(super) async fn link(&self, need: Need) -> Result<Link, Error> {
        let Shared { context, state, queue, activity, .. } = &*self.shared;
        let hopeless_races = state.lock().hopeless_races;
        let asked = Instant::now();
        let mut listening_since = need.rank.since;
        loop {
            let now = Instant::now();
            let (place, look_again) = {
                let mut state = state.lock();
                state.link.iter().filter(|link| link.may_have_idled_out()).for_each(Link::retire);
                let link = state.link.as_ref().filter(|link| link.takes_requests());
                // Sent past its deadline, a request could only end in doubt.
                if link.is_some() && now >= need.deadline {
                    return Err(too_late());
                }
                if let Some(link) = link.filter(|link| !(need.answering && link.is_silent())) {
                    activity.notify_one();
                    return Ok(link.clone());
                }
                let dark_since = state.dark_since.unwrap_or(asked).max(listening_since);
                let give_up = need.deadline.min(after(dark_since, Link::silence_limit(link, context)));
                if now >= give_up || state.hopeless_races != hopeless_races {
                    return Err(state.last_error.clone().unwrap_or_else(no_answer));
                }
                let look_again = if link.is_some() { give_up.min(now + LISTEN_INTERVAL) } else { give_up };
                state.wanted_until = state.wanted_until.max(Some(give_up));
                // Under the lock, so that no news can come between the look and the wait.
                (queue.join(need.rank), look_again)
            };
            activity.notify_one();
            _ = Box::pin(timeout_at(look_again, place.called())).await;
            if look_again.elapsed() >= SUSPENSION {
                listening_since = Instant::now();
            }
        }
    }
}

impl Drop for Channel {
    fn drop(&mut self) {
        self.supervisor.abort();
        // A route that follows a detour drops its main channel, whatever is still open on it.
        if let (Some(link), Ok(_)) = (self.current(), Handle::try_current()) {
            self.shared.see_out(link, false);
        }
    }
}

fn too_late() -> Error {
    Error::new(
        Outcome::NotProcessed,
        ErrorKind::Timeout,
        "the deadline passed before the request could be sent",
    )
}

fn no_answer() -> Error {
    Error::new(
        Outcome::NotProcessed,
        ErrorKind::Connect,
        "no server answered; check the address and the network",
    )
}
