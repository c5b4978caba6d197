//! Numbers latest values, so that a backend can drop one that comes late. The reasons are in journal/order-numbers.md.
//!
//! A number is a time on the server's clock, in microseconds, and is never ahead of that clock. So all that the app sent
//! before a restart is below the next reading. The device's own date takes no part, and nothing is stored.

use http::{HeaderValue, Request, Uri};
use parking_lot::Mutex;
use tokio::time::sleep_until;

use super::link::Link;
use super::server_time::ServerTime;
use crate::controls::Controls;
use crate::order::TIME_QUERY;
use crate::payment::{QUERY, Query};
use crate::{Body, Error, Timeouts, semantics};

/// The last number that one route has given out. Each route has its own, so that no server's clock affects another's.
#[derive(Default)]
pub(super) struct Numbers(Mutex<Option<u64>>);

impl Numbers {
    /// The number of a value that is about to leave for `uri` on `link`. There is none if no server has told the time.
    pub(super) async fn next(
        &self,
        link: &Link,
        uri: &Uri,
        timeouts: Timeouts,
    ) -> Result<Option<u64>, Error> {
        // Each connection asks, since a device's timer stands still while it sleeps.
        let time = *link.server_time.get_or_try_init(|| ask(link, uri, timeouts)).await?;
        let is_first = self.0.lock().is_none();
        if let (Some(time), true) = (time, is_first) {
            // An earlier run of the app may have used the numbers within the second that a `date` names.
            sleep_until(time.caught_up_at()).await;
        }
        let mut last = self.0.lock();
        let next = last.map(|last| last + 1).max(time.map(ServerTime::at_least));
        debug_assert!(next > *last || next.is_none());
        *last = next;
        Ok(next)
    }
}

async fn ask(link: &Link, uri: &Uri, timeouts: Timeouts) -> Result<Option<ServerTime>, Error> {
    let (mut head, body) = Request::new(Body::empty()).into_parts();
    head.method = Query::METHOD;
    head.uri = super::authority::root_of(uri);
    head.headers.insert(QUERY, TIME_QUERY);
    head.headers.insert("priority", HeaderValue::from_static("u=1"));
    let profile = semantics::profile(&head.method, &head.uri, &head.headers);
    Ok(ServerTime::read(link.send(&head, &Controls::default(), profile, body, timeouts).await?.headers()))
}
