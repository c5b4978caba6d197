//! Limits how often one client may use a route. Each edge counts for itself, over all of its workers.

use std::collections::BTreeMap;
use std::net::{IpAddr, Ipv6Addr};
use std::num::NonZeroU32;
use std::sync::{Arc, Weak};
use std::time::Duration;

use governor::clock::Clock;
use governor::{DefaultKeyedRateLimiter, Quota};
use larkwire_server::ConnectionKey;
use parking_lot::Mutex;

use crate::config::{CountedBy, RateSettings};
use crate::head::Head;
use crate::refusal::Refusal;
use crate::users::UserHash;

/// Clients that have earned their whole burst back are forgotten this often.
const SWEEP_EVERY: Duration = Duration::from_secs(5);

/// Each route's limit by its name, so that a reload gives no client a new allowance.
#[derive(Default)]
pub(crate) struct RateLimits(Mutex<BTreeMap<String, Weak<RateLimit>>>);

pub(crate) struct RateLimit {
    settings: RateSettings,
    clients: DefaultKeyedRateLimiter<Client>,
}

/// How a request has come.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Arrival {
    Direct,
    /// From a balancer's `x-forwarded-for`. Its connection carries many clients.
    Forwarded,
    /// It came as early data, and was counted then.
    Counted,
}

#[derive(Clone, PartialEq, Eq, Hash)]
enum Client {
    Connection(ConnectionKey),
    Address(IpAddr),
    User(UserHash),
}

impl RateLimits {
    pub(crate) fn of(&self, route: String, settings: &RateSettings) -> Arc<RateLimit> {
        let mut limits = self.0.lock();
        limits.retain(|_, limit| limit.strong_count() > 0);
        if let Some(limit) = limits.get(&route).and_then(Weak::upgrade)
            && limit.settings == *settings
        {
            return limit;
        }
        let period = (*settings.per / settings.requests.get()).max(Duration::from_nanos(1));
        let burst: NonZeroU32 = settings.burst.unwrap_or(settings.requests);
        let quota = Quota::with_period(period).expect("it is above zero").allow_burst(burst);
        let limit = Arc::new(RateLimit {
            settings: settings.clone(),
            clients: DefaultKeyedRateLimiter::keyed(quota),
        });
        limits.insert(route, Arc::downgrade(&limit));
        tokio::spawn(sweep(Arc::downgrade(&limit)));
        limit
    }
}

impl RateLimit {
    pub(crate) fn counts_reads(&self) -> bool {
        !self.settings.writes_only
    }

    pub(crate) fn is_by_user(&self) -> bool {
        self.settings.by == CountedBy::User
    }

    /// Counts a request, unless it is one too many. Under a limit by user, only a preflight has no `user`.
    pub(crate) fn admit(&self, head: &Head, user: Option<UserHash>, arrival: Arrival) -> Result<(), Refusal> {
        if arrival == Arrival::Counted {
            return Ok(());
        }
        let client = match (self.settings.by, user, &head.allowance) {
            (CountedBy::User, Some(user), _) => Client::User(user),
            (CountedBy::Connection, _, Some(allowance)) if arrival == Arrival::Direct => {
                Client::Connection(allowance.connection())
            }
            _ => Client::Address(network_of(head.peer.expect("only clients' requests are routed").addr.ip())),
        };
        self.clients
            .check_key(&client)
            .map_err(|until| Refusal::RATE_LIMITED.lasting(until.wait_time_from(self.clients.clock().now())))
    }
}

/// A phone has a whole /64 to choose from.
fn network_of(address: IpAddr) -> IpAddr {
    match address {
        IpAddr::V4(_) => address,
        IpAddr::V6(address) => Ipv6Addr::from_bits(address.to_bits() >> 64 << 64).into(),
    }
}

async fn sweep(limit: Weak<RateLimit>) {
    loop {
        tokio::time::sleep(SWEEP_EVERY).await;
        let Some(limit) = limit.upgrade() else { return };
        limit.clients.retain_recent();
        limit.clients.shrink_to_fit();
    }
}
