//! Where a connection's requests wait until it has the memory to run them.
//!
//! A request waits as a few hundred bytes, with no task and nothing at the service. It cannot wait undecoded in
//! the transport, since only its head tells a ride from a tile.
//!
//! Those bytes borrow the memory that the receive window is not using. If the peer claims it, the newest
//! requests are turned away, which loses nothing as they have not run.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::{Buf, BufMut, Bytes};
use larkwire_proto::{Connection, Field, Sensitivity, StreamId};

use super::allowance::{Charge, PREPAID_BYTES, Pool, RESERVE_BYTES};
use super::reserve::Reserve;
use crate::driver::Head;

/// What a running request holds throughout, in its task.
const TASK_BYTES: usize = 576;
/// What the service holds for it beside its head, such as a future and a socket's registration.
const SERVICE_BYTES: usize = 1472;
/// It may read a body of this size whole. Of one that is declared longer it holds about a packet.
const UPLOAD_BYTES: usize = 4096;
const STREAMED_BYTES: usize = 1280;
/// What noq keeps for a stream to join short writes in, which a stalled response is full of.
const JOINING_BYTES: usize = 1024;
/// What a request holds once its response has begun.
pub(super) const RESPONDING_BYTES: usize = TASK_BYTES + SERVICE_BYTES + JOINING_BYTES + PREPAID_BYTES;
/// Room for a few requests, which is kept coming free while any wait.
const WANTED_BYTES: usize = 16 * 1024;
/// No timer runs for it, but a connection with open requests is visited every 5 s as a rule. Together that is
/// less than a client waits for a head, so it learns that the request did not run.
const PATIENCE: Duration = Duration::from_secs(20);
/// What is running may be downloads that never end, so behind a full link a request still starts this often.
const TRICKLE: Duration = Duration::from_millis(100);
/// A send buffer at its floor passes about six tiles a second on a long path. Bulk requests must start less often
/// than that while they have taken it, or they keep it there.
const SLOW_TRICKLE: Duration = Duration::from_millis(500);

/// A list that packs to more than this fits the model badly. After so many in a row, one becomes the model.
const MISFIT_BYTES: usize = 384;
const MISFITS: u8 = 8;

/// One connection's waiting requests.
pub(super) struct Backlog {
    pool: Arc<Pool>,
    /// Bulk, and interactive.
    queues: [VecDeque<Waiting>; 2],
    /// Lists that had to wait, the newest last. Later ones keep only what differs from it.
    models: Vec<Arc<Model>>,
    /// How many lists in a row have differed much from the newest model, as they do once a token changes.
    misfits: u8,
    /// What the queues hold.
    bytes: usize,
    /// When a request of each kind last started.
    started: [Option<Instant>; 2],
    reserve: Reserve,
}

/// What becomes of a request.
pub(super) enum Turn {
    Start(StreamId, Head, Charge),
    /// It is to be turned away as not processed.
    Shed {
        id: StreamId,
        interactive: bool,
    },
}

struct Model {
    fields: Vec<Field>,
    bytes: usize,
}

struct Waiting {
    id: StreamId,
    model: Arc<Model>,
    until: Instant,
    /// For each field, its place in the model, or else a tag and its text.
    packed: Box<[u8]>,
    cost: u32,
    kind: Kind,
    end: bool,
}

#[derive(Clone, Copy, PartialEq)]
enum Kind {
    Bulk,
    /// A GET with no priority that is no part of a burst so far.
    Guessed,
    Interactive,
}

/// The tags of fields that are not in the model follow the last place that one can have.
const PLACES: usize = 250;
const SENSITIVITIES: [Sensitivity; 3] =
    [Sensitivity::Normal, Sensitivity::Sensitive, Sensitivity::NeverIndex];

impl Backlog {
    pub(super) fn new(pool: Arc<Pool>) -> Self {
        Self {
            bytes: 0,
            started: [None; 2],
            reserve: Reserve::default(),
            pool,
            queues: Default::default(),
            models: Vec::new(),
            misfits: 0,
        }
    }

    /// Takes a new request. If it has to wait, it comes out of [`Self::next`], and may crowd another out.
    pub(super) fn offer(
        &mut self,
        h3: &mut Connection,
        now: Instant,
        id: StreamId,
        head: Head,
    ) -> Option<Turn> {
        let (cost, kind, interactive) = (cost(&head), Kind::of(&head), head.interactive);
        let is_first = self.queues[interactive.into()..].iter().all(VecDeque::is_empty);
        let charge = match kind {
            Kind::Interactive => self.admit(h3, id, cost, kind),
            _ => is_first.then(|| self.admit_in_turn(h3, now, id, cost, kind)).flatten(),
        };
        if let Some(charge) = charge {
            return Some(Turn::Start(id, head, charge));
        }
        let (model, packed) = self.store(head.fields, cost);
        let (until, end) = (now + PATIENCE, head.end);
        let waiting = Waiting { id, model, until, packed, cost: cost as u32, kind, end };
        self.bytes += waiting.bytes();
        self.queues[usize::from(interactive)].push_back(waiting);
        self.shed_excess(h3)
    }

    /// The next request that has waited long enough, one way or the other.
    pub(super) fn next(&mut self, h3: &mut Connection, now: Instant) -> Option<Turn> {
        let turn = if self.models.is_empty() {
            None
        } else {
            self.take(h3, now)
                .or_else(|| self.pass_stalled(h3, now))
                .or_else(|| self.clear_window(h3))
                .or_else(|| self.shed_excess(h3))
        };
        if turn.is_none() {
            let first = self.queues.iter().rev().find_map(VecDeque::front);
            self.pool.want(first.map_or(0, |first| WANTED_BYTES.max(first.cost as usize)));
            if first.is_none() {
                (self.queues, self.models) = Default::default();
                self.bytes = 0;
            }
            self.pool.fit_send_buffer(h3);
        }
        turn
    }

    /// Packs a list, which takes `bytes` as it is.
    fn store(&mut self, fields: Vec<Field>, bytes: usize) -> (Arc<Model>, Box<[u8]>) {
        if let Some(model) = self.models.last() {
            let packed = pack(&fields, &model.fields);
            self.misfits = if packed.len() > MISFIT_BYTES { self.misfits + 1 } else { 0 };
            if self.misfits < MISFITS {
                return (model.clone(), packed);
            }
        }
        let (packed, model) = (pack(&fields, &fields), Arc::new(Model { fields, bytes }));
        self.models.retain(|old| Arc::strong_count(old) > 1);
        self.models.push(model.clone());
        self.misfits = 0;
        (model, packed)
    }

    fn fits(&self, h3: &mut Connection) -> bool {
        h3.has_spare_receive_bytes(self.bytes + self.models.iter().map(|model| model.bytes).sum::<usize>())
    }

    fn take(&mut self, h3: &Connection, now: Instant) -> Option<Turn> {
        let mut may_start = true;
        for interactive in [true, false] {
            let class = usize::from(interactive);
            while let Some(cancelled) = self.queues[class].pop_front_if(|it| !h3.awaits_response(it.id)) {
                self.bytes -= cancelled.bytes();
            }
            let Some(&Waiting { id, cost, kind, until, .. }) = self.queues[class].front() else { continue };
            let charge = may_start.then(|| self.admit_in_turn(h3, now, id, cost as usize, kind)).flatten();
            if charge.is_some() || until <= now {
                let first = self.queues[class].pop_front()?;
                self.bytes -= first.bytes();
                return Some(first.into_turn(charge));
            }
            may_start = false;
        }
        None
    }

    /// Charges a request that is first in line, if it starts now.
    fn admit_in_turn(
        &mut self,
        h3: &Connection,
        now: Instant,
        id: StreamId,
        cost: usize,
        kind: Kind,
    ) -> Option<Charge> {
        let interactive = kind != Kind::Bulk;
        let within = |gap| self.started[usize::from(interactive)].is_some_and(|started| now < started + gap);
        if within(TRICKLE) && self.pool.is_behind_link(h3, interactive)
            || !interactive && within(SLOW_TRICKLE) && self.pool.starves_link(h3)
        {
            return None;
        }
        self.admit(h3, id, cost, kind).inspect(|_| self.started[usize::from(interactive)] = Some(now))
    }

    /// Charges a request, if there is memory for it.
    fn admit(&mut self, h3: &Connection, id: StreamId, cost: usize, kind: Kind) -> Option<Charge> {
        let ticket = if self.pool.has_room(h3, cost, kind != Kind::Bulk) {
            self.reserve.clear();
            None
        } else if kind == Kind::Bulk {
            return None;
        } else {
            Some(self.reserve.seat(h3, id, cost, kind == Kind::Guessed)?)
        };
        Some(self.pool.start(cost, ticket))
    }

    /// While stalled responses keep bulk requests from starting, those that are only guessed to be bulk and are
    /// unlike them go through the reserve, a few at a time.
    fn pass_stalled(&mut self, h3: &Connection, now: Instant) -> Option<Turn> {
        if h3.queued_bytes() == 0 || self.started[0].is_some_and(|started| now < started + 2 * TRICKLE) {
            return None;
        }
        let at = h3.first_unlike_responding(self.queues[0].iter().map(|it| it.id))?;
        let Waiting { id, cost, .. } = self.queues[0][at];
        let ticket = self.reserve.seat(h3, id, cost as usize, true)?;
        let request = self.queues[0].remove(at)?;
        self.bytes -= request.bytes();
        Some(request.into_turn(Some(self.pool.start(cost as usize, Some(ticket)))))
    }

    /// The unread bodies of waiting requests must not take the window that running ones need in order to end.
    /// So when it fills they start if they fit at all, and are otherwise turned away.
    fn clear_window(&mut self, h3: &mut Connection) -> Option<Turn> {
        let is_upload = |it: &Waiting| !it.end && h3.awaits_response(it.id);
        let place = |class: usize| Some((class, self.queues[class].iter().position(is_upload)?));
        let (class, at) = place(0).or_else(|| place(1))?;
        if !h3.quic_mut().is_window_crowded() {
            return None;
        }
        let upload = self.queues[class].remove(at)?;
        self.bytes -= upload.bytes();
        let cost = upload.cost as usize;
        let fits = self.pool.has_room(h3, cost + RESERVE_BYTES, true);
        Some(upload.into_turn(fits.then(|| self.pool.start(cost, None))))
    }

    fn shed_excess(&mut self, h3: &mut Connection) -> Option<Turn> {
        if self.fits(h3) {
            return None;
        }
        // A map that is flung about cancels whole screens of tiles, which must not keep the next one out.
        let cancelled = self.queues.iter().flatten().filter(|it| !h3.awaits_response(it.id));
        self.bytes -= cancelled.map(Waiting::bytes).sum::<usize>();
        self.queues.iter_mut().for_each(|queue| queue.retain(|it| h3.awaits_response(it.id)));

        self.models.retain(|model| Arc::strong_count(model) > 1);
        if self.fits(h3) {
            return None;
        }
        let newest = self.queues.iter_mut().find_map(VecDeque::pop_back)?;
        self.bytes -= newest.bytes();
        Some(newest.into_turn(None))
    }
}

impl Kind {
    fn of(head: &Head) -> Self {
        match head.interactive {
            false => Self::Bulk,
            true if value(head, "priority").is_none() && value(head, ":method") == Some(b"GET") => {
                Self::Guessed
            }
            true => Self::Interactive,
        }
    }
}

impl Waiting {
    /// It starts if it has been charged, and is shed otherwise.
    fn into_turn(self, charge: Option<Charge>) -> Turn {
        let (id, interactive) = (self.id, self.kind != Kind::Bulk);
        let Some(charge) = charge else { return Turn::Shed { id, interactive } };
        let fields = unpack(self.packed.into(), &self.model.fields);
        Turn::Start(id, Head { fields, end: self.end, interactive }, charge)
    }

    /// A queue may be half empty.
    fn bytes(&self) -> usize {
        2 * size_of::<Self>() + self.packed.len()
    }
}

/// What a request is taken to hold until its response begins: the list, or whatever the service makes of it.
fn cost(head: &Head) -> usize {
    let text: usize = head.fields.iter().map(|field| field.name.len() + field.value.len()).sum();
    let length = || str::from_utf8(value(head, "content-length")?).ok()?.parse().ok();
    let upload = match (!head.end).then(length) {
        None => 0,
        Some(None) => UPLOAD_BYTES,
        Some(Some(length)) => {
            if length <= UPLOAD_BYTES {
                length
            } else {
                STREAMED_BYTES
            }
        }
    };
    // One that is marked as bulk is no long poll, and its response may well stall.
    let least = if !head.interactive && value(head, "priority").is_some() { RESPONDING_BYTES } else { 0 };
    least.max(TASK_BYTES + text + SERVICE_BYTES.max(head.fields.len() * size_of::<Field>()) + upload)
}

fn value<'a>(head: &'a Head, name: &str) -> Option<&'a [u8]> {
    head.fields.iter().find(|field| field.name == name).map(|field| &field.value[..])
}

fn pack(fields: &[Field], model: &[Field]) -> Box<[u8]> {
    let mut packed = Vec::new();
    for field in fields {
        if let Some(place) = model.iter().take(PLACES).position(|known| known == field) {
            packed.put_u8(place as u8);
            continue;
        }
        let tag = PLACES + SENSITIVITIES.iter().take_while(|&&it| it != field.sensitivity).count();
        packed.put_u8(tag as u8);
        for text in [&field.name, &field.value] {
            packed.put_u32(text.len() as u32);
            packed.put_slice(text);
        }
    }
    packed.into()
}

fn unpack(mut packed: Bytes, model: &[Field]) -> Vec<Field> {
    let mut fields = Vec::with_capacity(model.len());
    while let Ok(tag) = packed.try_get_u8() {
        let mut text = || {
            let length = packed.get_u32();
            packed.split_to(length as usize)
        };
        fields.push(match usize::from(tag).checked_sub(PLACES) {
            Some(tag) => Field { name: text(), value: text(), sensitivity: SENSITIVITIES[tag] },
            None => model[usize::from(tag)].clone(),
        });
    }
    fields
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn waiting_lists_stay_short_after_a_token_changes() {
        let mut backlog = Backlog::new(Pool::new(0, &larkwire_proto::Config::server()));
        let list = |n: usize| {
            vec![
                Field::new("authorization", (n / 100).to_string().repeat(800)),
                Field::new("n", n.to_string()),
            ]
        };
        let stored: Vec<_> = (0..300).map(|n| backlog.store(list(n), 800)).collect();
        assert_eq!(
            stored.iter().filter(|(_, packed)| packed.len() > 20).count(),
            2 * usize::from(MISFITS - 1)
        );
        for (n, (model, packed)) in stored.into_iter().enumerate() {
            assert_eq!(unpack(packed.into(), &model.fields), list(n));
        }
    }

    #[test]
    fn a_list_comes_back_exactly_whatever_it_shares_with_the_model() {
        let field = |n: usize| Field::new("name", "v".repeat(n % 280)).with_sensitivity(SENSITIVITIES[n % 3]);
        let model: Vec<_> = (0..300).map(field).collect();
        for list in [model.clone(), (0..900).rev().map(field).collect(), Vec::new()] {
            assert_eq!(unpack(pack(&list, &model).into(), &model), list);
        }
        assert_eq!(pack(&model[..20], &model).len(), 20);
    }
}
