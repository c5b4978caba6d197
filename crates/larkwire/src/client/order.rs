//! Numbers latest values, so that a backend can drop one that comes late. The reasons are in journal/order-numbers.md.
//!
//! A number is a time on the server's clock, in microseconds, and is ahead of that clock only if a backend has a greater one.
//! So all that the app sent
//! before a restart is below the next reading. The device's own date takes no part, and nothing is stored.

use futures_util::FutureExt;
use http::{HeaderMap, HeaderValue, Request, Uri};
use parking_lot::Mutex;
use tokio::time::sleep_until;

use super::link::Link;
use super::own_questions::{Answer, TimeQuestion, root_of};
use super::server_time::{MAX_MICROS, ServerTime};
use super::timeouts::ORDINARY;
use crate::controls::Controls;
use crate::order::{ORDER, TIME_QUERY};
use crate::payment::{QUERY, Query};
use crate::{Body, Error, ErrorKind, Outcome, Timeouts, semantics};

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
        let time = link.server_time.answer(link, uri, timeouts).await?;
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

    /// A backend that refuses a value may name the number that it has. That can be from a clock which is ahead.
    pub(super) fn hear_conflict(&self, refusal: &HeaderMap) {
        if let Some(stored) = refusal.get(ORDER).and_then(semantics::number)
            && stored < MAX_MICROS / 2
        {
            let mut last = self.0.lock();
            *last = Some(stored).max(*last);
        }
    }
}

impl TimeQuestion {
    fn answer(&self, link: &Link, uri: &Uri, timeouts: Timeouts) -> impl Future<Output = Answer> + use<> {
        let mut question = self.0.lock();
        question.take_if(|asked| matches!(asked.clone().now_or_never(), Some(Err(_))));
        let begin = || {
            let (link, uri) = (link.clone(), uri.clone());
            let timeouts = Timeouts { head: timeouts.head.max(ORDINARY), ..timeouts };
            let task = tokio::spawn(async move { ask(&link, &uri, timeouts).await });
            let stopped = |cause| Err(Error::new(Outcome::NotProcessed, ErrorKind::ConnectionLost, cause));
            task.map(move |ended| ended.unwrap_or_else(stopped)).boxed().shared()
        };
        question.get_or_insert_with(begin).clone()
    }
}

async fn ask(link: &Link, uri: &Uri, timeouts: Timeouts) -> Answer {
    let (mut head, body) = Request::new(Body::empty()).into_parts();
    head.method = Query::METHOD;
    head.uri = root_of(uri);
    head.headers.insert(QUERY, TIME_QUERY);
    head.headers.insert("priority", HeaderValue::from_static("u=1"));
    let profile = semantics::profile(&head.method, &head.uri, &head.headers);
    Ok(ServerTime::read(link.send(&head, &Controls::default(), profile, body, timeouts).await?.headers()))
}
