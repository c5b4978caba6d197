//! Asks a tile's owner for it.

use std::sync::{Arc, LazyLock, Weak};
use std::time::Duration;

use bytes::Bytes;
use http::{Method, StatusCode, Uri};
use http_body_util::BodyExt;
use larkwire_runtime::Body;
use prost::Message;
use tokio::time::{Instant, sleep, timeout};

use super::ask::{Ask, MOST_BYTES};
use super::loan::{Loan, UNSENT, after_waits};
use super::roll::Then;
use super::{BEAT, Origin, TOKEN, View, backend_marks};
use crate::backend::{Call, Delivery, Destination, Pool, Upload, Usage};
use crate::cache::entry::Entry;
use crate::cache::fetch::may_widen;
use crate::cache::key::Key;
use crate::cache::policy::Ground;
use crate::cache::rights::{Ending, Source};
use crate::cache::room::Kept;
use crate::cache::store::{Found, Ticket};
use crate::cache::{Asked, Cache, Usable, WAIT_LIMIT, Waited};
use crate::cache_outcome::Outcome;
use crate::compress::Effort;
use crate::config::{FLEET_HOST, RouteSettings};
use crate::head::Head;
use crate::offer::Coding;
use crate::outgoing::Outgoing;
use crate::progress::unless_stalled;
use crate::routes::Route;
use crate::spool::Share;

/// An owner that has not accepted by then is passed over.
const ACCEPT_LIMIT: Duration = Duration::from_millis(100);
/// So is one that has accepted, and then misses this many beats.
const MISSED_BEATS: u32 = 3;
/// How many of its pool's backends an ask names.
const NAMED_BACKENDS: usize = 32;
const PROBE_EVERY: Duration = Duration::from_secs(1);
/// Two machines' clocks run at speeds that differ by less than one part in this many.
const CLOCK_PARTS: u32 = 1000;

pub(in crate::cache) enum Borrowed {
    Served(Usable),
    /// It may be served only if the origin fails.
    Stale(Arc<Entry>),
    Nothing(Origin),
}

/// A neighbour has not answered in time, or not as one does.
struct Silence;

/// The way to one neighbour.
struct Toward<'a> {
    view: &'a View,
    place: usize,
    route: &'a Route,
}

impl Cache {
    pub(in crate::cache) async fn borrow(&self, asked: Asked<'_>, deadline: Instant) -> Borrowed {
        let Asked { head, route, wish } = asked;
        if !self.city.has_owner_of(&Key::new(head, route), self.worker) {
            return Borrowed::Nothing(Origin::Unasked);
        }
        let ticket = match self.wait_for_others(asked, Source::Neighbour, deadline).await {
            Waited::Served(usable) => return Borrowed::Served(usable),
            Waited::MustFetch(ticket) => ticket,
        };
        let entry = match self.ask_owner(asked, &ticket).await {
            Ok(entry) => entry,
            Err(origin) => {
                ticket.end_as(Ending::Unlent);
                return Borrowed::Nothing(origin);
            }
        };
        if let Some(age) = entry.age_if_usable(&wish, Ground::Fresh) {
            self.keep_if_hot(asked, &ticket, &entry);
            return Borrowed::Served(Usable { entry, age, outcome: Outcome::Neighbour });
        }
        // Its owner is renewing it.
        match entry.age_if_usable(&wish, Ground::Revalidating) {
            Some(age) => Borrowed::Served(Usable { entry, age, outcome: Outcome::Neighbour }),
            None => Borrowed::Stale(entry),
        }
    }

    async fn ask_owner(&self, asked: Asked<'_>, ticket: &Ticket) -> Result<Arc<Entry>, Origin> {
        let Asked { head, route, .. } = asked;
        if !asked.gains_by_waiting(&ticket.found) || !may_widen(ticket, head) {
            return Err(Origin::Unasked);
        }
        let view = self.city.views[self.worker].load_full().ok_or(Origin::Unasked)?;
        let place = view.owner_of(ticket.key()).ok_or(Origin::Unasked)?;
        let asked_at = Instant::now();
        let unchanged_for = asked_at - ticket.last_change.ok_or(Origin::Unasked)?;
        let coding = head.offer.and_then(|offer| offer.choose(Effort::Thorough.order()));
        let mut ask = Ask::of(head);
        ask.route = route.rules.name();
        ask.resource = ticket.key().parts().0.into();
        ask.unchanged_for_us = (unchanged_for - unchanged_for / CLOCK_PARTS).as_micros() as u64;
        ask.backends = backend_marks(&route.pool);
        ask.backends.truncate(NAMED_BACKENDS);
        ask.coding = coding.map_or("", Coding::name).into();

        let toward = Toward { view: &view, place, route };
        let exchange = async { self.read(toward.send(ask.encode_to_vec().into()).await?).await };
        match timeout(2 * WAIT_LIMIT, exchange).await.unwrap_or(Err(Silence)) {
            Ok(Some(bytes)) if after_waits(bytes.as_ref()) == UNSENT => Err(Origin::Unasked),
            Ok(Some(bytes)) => self.entry_in(bytes.as_ref(), coding, asked_at).ok_or(Origin::MayHaveRunIt),
            Ok(None) => Err(Origin::MayHaveRunIt),
            Err(Silence) => {
                if view.roll.lock().on_silence(place) == Then::Probe {
                    tokio::task::spawn_local(probe(Arc::downgrade(&view), place, route.clone()));
                }
                Err(Origin::MayHaveRunIt)
            }
        }
    }

    fn entry_in(&self, bytes: &[u8], coding: Option<Coding>, asked_at: Instant) -> Option<Arc<Entry>> {
        let (Loan { mut record, took_us, .. }, body, packed) = Loan::read(bytes)?;
        // It has aged on its way, perhaps through a pause.
        let delay_us = (asked_at.elapsed().as_micros() as u64).saturating_sub(took_us);
        record.allow_for_delay(delay_us);
        record.stored_for_us = record.stored_for_us.saturating_add(delay_us);
        let entry = Entry::from_record(&record, body, &self.city.room)?;
        if let Some(coding) = coding
            && !packed.is_empty()
        {
            entry.packings().adopt(coding, packed, body.len(), &self.city.room);
        }
        Some(Arc::new(entry))
    }

    /// `None` if there is no room for it.
    async fn read(&self, mut body: Body) -> Result<Option<Kept>, Silence> {
        let most_bytes = 2 * self.store.most_body_bytes() + MOST_BYTES;
        let Ok(mut kept) = self.city.room.keep(0) else { return Ok(None) };
        while let Some(frame) =
            unless_stalled(MISSED_BEATS * BEAT, || false, body.frame()).await.ok_or(Silence)?
        {
            let data = frame.map_err(|_| Silence)?.into_data().unwrap_or_default();
            if kept.append(&data, most_bytes).is_err() {
                return Ok(None);
            }
        }
        Ok(Some(kept))
    }

    fn keep_if_hot(&self, Asked { head, route, .. }: Asked<'_>, ticket: &Ticket, entry: &Arc<Entry>) {
        let is_hot = self.city.copies.lock().is_hot(ticket.key().parts().0);
        if !is_hot && ticket.demand().is_gone() && !matches!(ticket.found, Found::Response(_)) {
            return;
        }
        let Some(copy) = self.store.entry_of(&entry.record(), entry.body()) else { return };
        if head.offer.is_some() {
            copy.packings().copy(entry.packings(), entry.body().len(), self.store.room());
        }
        let entry = &ticket.put(head, route, copy);
        let (key, _) = self.store.find(head, route);
        let bytes = entry.bytes() + key.bytes();
        let oldest = self.city.copies.lock().keep((key, Arc::downgrade(entry)), bytes);
        oldest.iter().for_each(|(key, entry)| self.store.remove(key, entry));
    }
}

/// Goes on until the neighbour answers as quickly as a request needs, or the directory or the settings change.
async fn probe(view: Weak<View>, place: usize, route: Arc<Route>) {
    let mut has_failed = false;
    while let Some(view) = view.upgrade() {
        let toward = Toward { view: &view, place, route: &route };
        // The first may have to open a connection.
        if timeout(WAIT_LIMIT, toward.call(Bytes::new())).await.is_ok_and(|called| called.is_ok())
            && toward.send(Bytes::new()).await.is_ok()
        {
            return view.roll.lock().on_probe_answered(place);
        }
        if !std::mem::replace(&mut has_failed, true) {
            tracing::warn!(
                pool = toward.pool().name,
                "a neighbour does not answer, so its tiles go to other edges"
            );
        }
        drop(view);
        sleep(PROBE_EVERY).await;
    }
}

impl Toward<'_> {
    /// Gives the response's body, once the neighbour has accepted.
    async fn send(&self, ask: Bytes) -> Result<Body, Silence> {
        unless_stalled(ACCEPT_LIMIT, || false, self.call(ask)).await.ok_or(Silence)?
    }

    async fn call(&self, ask: Bytes) -> Result<Body, Silence> {
        static URL: LazyLock<Uri> =
            LazyLock::new(|| format!("https://{FLEET_HOST}/1").parse().expect("it is one"));
        let mut head = Head::bare(Method::GET, URL.clone());
        head.set(TOKEN, self.view.fleet.token().to_owned());
        match Call::run(&head, self, Upload::whole(ask.into()), Delivery::of(&head)).await {
            Ok(reply) if reply.status == StatusCode::OK => Ok(Outgoing::from(reply).body),
            Ok(_) | Err(_) => Err(Silence),
        }
    }
}

impl Destination for Toward<'_> {
    fn pool(&self) -> &Arc<Pool> {
        &self.view.ways[self.place].0
    }

    fn rules(&self) -> &RouteSettings {
        &self.route.rules
    }

    fn usage(&self) -> &Arc<Usage> {
        &self.view.ways[self.place].1
    }

    fn share(&self, head: &Head) -> Share {
        self.route.share(head)
    }
}

#[cfg(test)]
mod tests {
    use larkwire_h3::Field;

    use super::*;
    use crate::cache::record::Record;

    #[tokio::test]
    async fn loans_fill_a_room_of_their_own_until_their_last_reader_has_them() {
        const BUDGET: usize = 16 << 20;
        let cache = Cache::new(BUDGET, 1);
        let tile = vec![7; cache.store.most_body_bytes()];
        let fields = vec![(&Field::new("cache-control", "public, max-age=60")).into()];
        let record = Record { status: 200, fields, body_bytes: tile.len() as u32, ..Record::default() };
        let loan = Bytes::from([&Loan { record, took_us: 0, packed_bytes: 0 }.write(), &tile[..]].concat());
        let borrow = async || {
            let Ok(bytes) = cache.read(loan.clone().into()).await else { panic!("all of it has come") };
            Some(cache.entry_in(bytes?.as_ref(), None, Instant::now())?.body().clone())
        };

        let mut readers = Vec::new();
        while let Some(body) = borrow().await {
            readers.push(body);
            assert!(readers.len() * tile.len() <= cache.city.room.budget(), "loans have outgrown their room");
        }
        assert!(readers.len() * tile.len() > BUDGET);
        assert_eq!(cache.store.room().used(), 0);

        readers.clear();
        assert_eq!(cache.city.room.used(), 0);
        assert!(borrow().await.is_some_and(|body| body == tile));
    }
}
