//! Which requests share an HTTP/2 connection. A backend may end a connection over any request on it.

use std::time::{Duration, Instant};

use super::http2::{Http2, Purpose};
use super::reuse::Takes;
use crate::progress::Progress;

/// The most writes that a connection carries. By default Hypercorn runs one more, and then answers none that is
/// open, which leaves them in doubt.
const WRITES_PER_CONNECTION: u32 = 1000;

/// One worker's connections to one backend, for each kind of [`Company`].
#[derive(Default)]
pub(super) struct Lanes([Vec<Carrier>; 16]);

/// Requests of different lanes never meet.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Lane {
    /// Phones cancel these all the time, and servers limit the resets on a connection.
    Reads,
    /// Writes that a close cancels at once.
    Streams,
    Writes,
    Payments,
}

/// Decides which requests one may share a connection with.
pub(super) struct Company {
    pub(super) lane: Lane,
    /// A body that may be large. Left unread by the backend, it would use up the window of the whole connection.
    pub(super) upload: Option<Progress>,
    pub(super) sharing: Sharing,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Sharing {
    AtOnce,
    /// The request may cost the connection, so the next one waits for its answer or takes another.
    InTurn,
    /// It takes a new connection, and leaves that to no other.
    Never,
}

struct Carrier {
    connection: Http2,
    last_upload: Option<Progress>,
    used: Instant,
    /// Whether a request that shares only in turn has it, and has not been answered.
    is_taken: bool,
    writes: u32,
}

impl Company {
    pub(super) fn purpose(&self) -> Purpose {
        let has_whole_bodies = matches!(self.lane, Lane::Writes | Lane::Payments);
        Purpose {
            silence_limit: self.silence_limit(),
            has_long_bodies: has_whole_bodies && self.upload.is_some(),
        }
    }

    /// How long its connection may be silent, while the backend takes new ones, before it is closed. That lets a read
    /// be sent again. A write could only end in doubt, so it waits for its own limit.
    fn silence_limit(&self) -> Option<Duration> {
        match self.lane {
            Lane::Reads if self.upload.is_none() => Some(Duration::from_secs(1)),
            Lane::Reads | Lane::Streams => Some(Duration::from_secs(20)),
            Lane::Writes | Lane::Payments => None,
        }
    }

    /// For a backend that allows hardly any resets. Requests that may be cancelled then take turns.
    pub(super) fn kept_apart(&self) -> Option<Self> {
        match (self.lane, self.sharing) {
            (Lane::Reads | Lane::Streams, Sharing::AtOnce) => {
                Some(Self { lane: self.lane, upload: self.upload.clone(), sharing: Sharing::InTurn })
            }
            _ => None,
        }
    }

    fn kind(&self) -> usize {
        self.lane as usize * 4
            + usize::from(self.sharing != Sharing::AtOnce) * 2
            + usize::from(self.upload.is_some())
    }
}

impl Lanes {
    /// A place on a connection that has room, and whose life is not in question.
    pub(super) fn share(&mut self, company: &Company, takes: Takes) -> Option<Http2> {
        if company.sharing == Sharing::Never {
            return None;
        }
        let carriers = &mut self.0[company.kind()];
        let index = carriers.iter().position(|it| {
            it.is_free() && it.connection.has_room() && it.connection.pulse().vouches_for(takes)
        })?;
        let carrier = &mut carriers[index];
        carrier.is_taken = company.sharing == Sharing::InTurn;
        carrier.last_upload.clone_from(&company.upload);
        carrier.used = Instant::now();
        carrier.writes += u32::from(company.lane != Lane::Reads);
        let connection = carrier.connection.take_place();
        if carrier.writes == WRITES_PER_CONNECTION {
            carriers.remove(index);
        }
        Some(connection)
    }

    /// Offers others the new connection that a request has opened.
    pub(super) fn add(&mut self, connection: &Http2, company: &Company) {
        if company.sharing != Sharing::Never {
            self.0[company.kind()].push(Carrier {
                connection: connection.handle(),
                last_upload: company.upload.clone(),
                used: Instant::now(),
                is_taken: company.sharing == Sharing::InTurn,
                writes: (company.lane != Lane::Reads).into(),
            });
        }
    }

    /// A request on `connection` has ended well.
    pub(super) fn finish(&mut self, connection: &Http2) {
        self.retain(|carrier| {
            if !carrier.connection.is_same(connection) {
                return true;
            }
            carrier.is_taken = false;
            !carrier.last_upload.as_ref().is_some_and(Progress::is_large)
        });
    }

    /// Sends no more requests on these connections, so that each closes once it is unused.
    pub(super) fn retire(&mut self, is_meant: impl Fn(&Http2) -> bool) {
        self.retain(|carrier| !is_meant(&carrier.connection));
    }

    /// Retires those that are of no more use, or have been idle for `limit`.
    pub(super) fn sweep(&mut self, limit: Duration) {
        self.retain(|it| match it.connection.streams() {
            _ if it.connection.is_spent() => false,
            0 => it.is_free() && it.connection.has_room() && it.used.elapsed() < limit,
            _ => true,
        });
    }

    fn retain(&mut self, mut keep: impl FnMut(&mut Carrier) -> bool) {
        self.0.iter_mut().for_each(|carriers| carriers.retain_mut(&mut keep));
    }
}

impl Carrier {
    /// A backend may keep a large body unread even after its request has been answered or cancelled.
    fn is_free(&self) -> bool {
        !self.is_taken && self.last_upload.as_ref().is_none_or(Progress::ended_small)
    }
}
