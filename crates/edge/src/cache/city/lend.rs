//! Answers a neighbour that takes this edge for a tile's owner. It is given only what the store holds.

use std::convert::Infallible;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use bytes::Bytes;
use futures_util::{StreamExt, stream};
use http::Response;
use http_body::Frame;
use http_body_util::StreamBody;
use larkwire_runtime::Body;
use larkwire_runtime::safeguard::Safeguard;
use larkwire_server::RequestHead;
use prost::Message;
use tokio::time::{Instant, timeout};

use super::ask::{Ask, MOST_BYTES};
use super::loan::{Loan, UNSENT, WAIT};
use super::{BEAT, Origin, TOKEN, backend_marks};
use crate::cache::entry::Entry;
use crate::cache::fetch::Fetch;
use crate::cache::key::Key;
use crate::cache::policy::Ground;
use crate::cache::rights::Source;
use crate::cache::store::Found;
use crate::cache::wish::{Extent, Wish};
use crate::cache::{Asked, Cache, WAIT_LIMIT, Waited, errand};
use crate::config::FLEET_HOST;
use crate::fields::Fields;
use crate::head::Head;
use crate::offer::{Coding, Offer};
use crate::refusal::{Answer, Refusal};
use crate::routes::Route;

impl Cache {
    /// Whether a request is one for [`Self::lend`], and for no route.
    pub(crate) fn is_neighbours(request: &RequestHead) -> bool {
        request.uri.authority().is_some_and(|host| host.as_str() == FLEET_HOST)
    }

    /// `routes` gives each route of a name, with each of its pools.
    pub(crate) async fn lend(
        &self,
        request: RequestHead,
        body: Body,
        routes: impl FnOnce(&str) -> Vec<Arc<Route>>,
    ) -> Answer {
        let token = request.fields.only(TOKEN).unwrap_or_default();
        let is_admitted =
            self.city.views[self.worker].load().as_ref().is_some_and(|view| view.fleet.admits(token));
        if !is_admitted || request.uri.path() != "/1" {
            return Err(Refusal::NO_ROUTE);
        }
        let bytes = timeout(WAIT_LIMIT, body.bytes(MOST_BYTES)).await.map_err(|_| Refusal::SLOW_BODY)?;
        let ask = bytes.ok().and_then(|bytes| Ask::decode(bytes).ok()).ok_or(Refusal::BAD_BODY)?;
        let arrived = Instant::now();
        let Some((head, route, wish)) = self.understand(&ask, routes(&ask.route), arrived) else {
            return Ok(Response::new(Bytes::from_static(UNSENT).into()));
        };
        let cache = self.clone();
        let loan =
            Box::pin(async move { cache.loan(Asked { head: &head, route: &route, wish }, arrived).await });
        let pieces = stream::unfold(Some(loan), async |loan| {
            let mut loan = loan?;
            Some(match timeout(BEAT, &mut loan).await {
                Ok(pieces) => (pieces, None),
                Err(_) => (vec![Bytes::from_static(WAIT)], Some(loan)),
            })
        });
        let frames = pieces.flat_map(stream::iter).map(|piece| Ok::<_, Infallible>(Frame::data(piece)));
        Ok(Response::new(Body::new(StreamBody::new(frames))))
    }

    /// `None` unless this edge would store the response under the same key, and so on the same terms, and from the same origin.
    fn understand(
        &self,
        ask: &Ask,
        routes: Vec<Arc<Route>>,
        now: Instant,
    ) -> Option<(Head, Arc<Route>, Wish)> {
        let mut head = ask.head()?;
        let is_same = |route: &Arc<Route>| {
            Cache::covers(&head, route) && Key::new(&head, route).parts().0 == ask.resource
        };
        let route = routes.into_iter().find(is_same)?;
        let backends = backend_marks(&route.pool);
        if !ask.backends.iter().any(|backend| backends.binary_search(backend).is_ok()) {
            return None;
        }
        let mut wish = Wish::of(&head, &route.rules.caching)?;
        wish.extent = Extent::Whole;
        if Safeguard::LoanAge.holds() {
            wish.fetched_after = Some(now.checked_sub(Duration::from_micros(ask.unchanged_for_us))?);
        }
        let coding = Coding::ALL.into_iter().find(|coding| coding.name() == ask.coding);
        head.offer = coding.map(|coding| Offer::only(coding, head.has_credentials));
        Some((head, route, wish))
    }

    /// The rest of the response's body.
    async fn loan(&self, asked: Asked<'_>, arrived: Instant) -> Vec<Bytes> {
        if !self.purge_list.allows_hit() {
            self.purge_list.caught_up().await;
        }
        let found = timeout(WAIT_LIMIT, self.find_or_fetch(asked)).await.unwrap_or(Err(Origin::MayHaveRunIt));
        // The neighbour asks the origin itself if this is too stale, and needs it if that fails.
        let entry = match found.or_else(|origin| self.stored(asked, Ground::Error).ok_or(origin)) {
            Ok(entry) => entry,
            Err(Origin::Unasked) => return vec![Bytes::from_static(UNSENT)],
            Err(Origin::MayHaveRunIt) => return Vec::new(),
        };
        let packed = self.packed(asked, &entry).await.unwrap_or_default();
        let took_us = arrived.elapsed().as_micros() as u64;
        let loan = Loan { record: entry.record(), took_us, packed_bytes: packed.len() as u32 };
        self.city.lent.fetch_add(1, Relaxed);
        [loan.write(), entry.body().clone(), packed].into_iter().filter(|piece| !piece.is_empty()).collect()
    }

    async fn find_or_fetch(&self, asked: Asked<'_>) -> Result<Arc<Entry>, Origin> {
        let Asked { head, route, wish } = asked;
        let mut ticket = match self.wait_for_others(asked, Source::Origin, Instant::now() + WAIT_LIMIT).await
        {
            Waited::Served(usable) => return Ok(usable.entry),
            Waited::MustFetch(ticket) => ticket,
        };
        let will_last = ticket.last_change.is_some();
        if !will_last || !asked.gains_by_waiting(&ticket.found) {
            return Err(Origin::Unasked);
        }
        // What the neighbour has purged must not be confirmed by a 304.
        if matches!(&ticket.found, Found::Response(entry) if !entry.was_fetched_in_time(&wish)) {
            ticket.found = Found::Storable;
        }
        let origin = match errand::run_behind(Fetch::new(ticket, head, Extent::Whole, route.clone())).await {
            Ok(Some(refusal)) if refusal.says_unprocessed() => Origin::Unasked,
            _ => Origin::MayHaveRunIt,
        };
        self.stored(asked, Ground::Revalidating).ok_or(origin)
    }

    fn stored(&self, Asked { head, route, wish }: Asked<'_>, ground: Ground) -> Option<Arc<Entry>> {
        let entry = self.store.find(head, route).1.into_response()?;
        entry.age_if_usable(&wish, ground).is_some().then_some(entry)
    }

    /// The body as the neighbour's client is to get it, so that the city compresses it once.
    async fn packed(&self, asked: Asked<'_>, entry: &Entry) -> Option<Bytes> {
        asked.head.offer?;
        let plain = entry.respond(asked.head, Extent::Whole, None);
        if plain.head.has("content-encoding") {
            return None;
        }
        let response = self.compressed(asked, entry, plain);
        if response.head.has("content-encoding") { response.body.bytes(usize::MAX).await.ok() } else { None }
    }
}
