//! A request's wait for a link.

use std::time::Duration;

use tokio::time::{Instant, timeout_at};

use super::state::{Shared, State};
use super::wait_queue::{Class, Rank};
use crate::client::link::Link;
use crate::client::navigator::Way;
use crate::deadline::{SUSPENSION, after};
use crate::{Error, ErrorKind, Outcome};

/// A request that waits looks at the clock this often, to tell a suspension from a silence.
const LOOK_INTERVAL: Duration = Duration::from_secs(2);
/// The least time between two requests that are sent while the device is offline.
const SCOUT_INTERVAL: Duration = Duration::from_secs(3);

#[derive(Clone, Copy)]
pub(in crate::client) struct Need {
    pub(in crate::client) rank: Rank,
    pub(in crate::client) deadline: Instant,
    pub(in crate::client) caution: Caution,
}

/// Which links a request keeps off. What is not sent can still end as not processed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(in crate::client) enum Caution {
    /// It waits only while the device is offline, so that the radio stays quiet and what matters leaves first.
    Repeatable,
    /// It also waits out any silence.
    Write,
    /// Once it may have run, it can never be sent again, or never with another stamp. So after a rest the edge must
    /// first show that it still knows the connection.
    OnlyOnce,
}

/// Counts a request among those that wait.
struct Waiter<'a> {
    shared: &'a Shared,
    way: Option<Way>,
}

impl Need {
    pub(in crate::client) fn answering_by(deadline: Instant) -> Self {
        Self { rank: Rank { class: Class::Urgent, since: Instant::now() }, deadline, caution: Caution::Write }
    }

    /// Waits for a link of the way that `way` gives. It gives up at the deadline, or when the request has spent the
    /// silence limit with no edge answering.
    pub(super) async fn meet(self, shared: &Shared, way: impl Fn() -> Way) -> Result<Link, Error> {
        let asked = Instant::now();
        let mut listening_since = self.rank.since;
        let mut hopeless_searches = None;
        let mut pinged: Option<(Link, Instant)> = None;
        let mut waiter = Waiter { shared, way: None };
        loop {
            let now = Instant::now();
            let (place, give_up) = {
                let mut state = shared.state.lock();
                let way = way();
                state.link(way).filter(|link| link.may_have_idled_out()).inspect(|link| link.retire());
                let link = state.link(way).filter(|link| link.takes_requests()).cloned();
                if let Some(link) = &link {
                    // Sent past its deadline, a request could only end in doubt.
                    if now >= self.deadline {
                        return Err(if waiter.way.is_some() && link.is_silent() {
                            silent()
                        } else {
                            too_late()
                        });
                    }
                    if self.may_use(link, &state, waiter.way.is_none(), &mut pinged) {
                        return Ok(link.clone());
                    }
                }
                let dark_since = state.navigator.dark_since(way).map_or(asked, Instant::from_std);
                let limit = Link::silence_limit(link.as_ref(), &shared.context);
                let give_up = self.deadline.min(after(dark_since.max(listening_since), limit));
                let hopeless = state.waiters(way).hopeless_searches;
                if now >= give_up || *hopeless_searches.get_or_insert(hopeless) < hopeless {
                    let unexplained = if link.is_some() { silent } else { no_answer };
                    return Err(state.last_error.clone().unwrap_or_else(unexplained));
                }
                waiter.count_on(&mut state, Some(way));
                // Under the lock, so that no news can come between the look and the wait.
                (shared.queue.join(self.rank), give_up)
            };
            let look_again = give_up.min(now + LOOK_INTERVAL);
            _ = Box::pin(timeout_at(look_again, place.called())).await;
            if look_again.elapsed() >= SUSPENSION {
                listening_since = Instant::now();
            }
        }
    }

    /// `pinged` is the link that this request has asked for a sign of life, and when.
    fn may_use(
        &self,
        link: &Link,
        state: &State,
        is_new: bool,
        pinged: &mut Option<(Link, Instant)>,
    ) -> bool {
        if self.caution == Caution::Repeatable {
            // Now and then a new one goes ahead as a scout, and so is answered at once if the link is just back.
            let is_scout =
                is_new && self.rank.class != Class::Bulk && link.time_since_request() >= SCOUT_INTERVAL;
            return is_scout || !(state.has_been_offline() && link.is_silent());
        }
        if link.is_silent() {
            return false;
        }
        match pinged {
            Some((asked, at)) if asked == link => {
                if link.proof().is_none_or(|proof| proof.covers(*at)) {
                    return true;
                }
                // What has been heard since was old, or named no packet that shows when it left.
                if link.heard_at() > *at {
                    link.ask_for_proof();
                }
            }
            _ if self.caution == Caution::OnlyOnce && link.write_follows_a_rest() => {
                *pinged = Some((link.clone(), Instant::now()));
                link.ask_for_proof();
            }
            _ => return true,
        }
        false
    }
}

impl Waiter<'_> {
    fn count_on(&mut self, state: &mut State, way: Option<Way>) {
        if self.way == way {
            return;
        }
        if let Some(left) = std::mem::replace(&mut self.way, way) {
            state.waiters(left).count -= 1;
        }
        if let Some(way) = way {
            state.waiters(way).count += 1;
        }
        self.shared.activity.notify_one();
    }
}

impl Drop for Waiter<'_> {
    fn drop(&mut self) {
        if self.way.is_some() {
            self.count_on(&mut self.shared.state.lock(), None);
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

fn silent() -> Error {
    Error::new(Outcome::NotProcessed, ErrorKind::Silent, "the server stopped answering; check the network")
}

fn no_answer() -> Error {
    Error::new(
        Outcome::NotProcessed,
        ErrorKind::Connect,
        "no server answered; check the address and the network",
    )
}
