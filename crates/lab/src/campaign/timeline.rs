//! What the load saw, and when each fault struck, on one clock.

use std::net::SocketAddr;
use std::time::{Duration, Instant};

use bytes::Bytes;
use larkwire::payment;
use parking_lot::{Mutex, MutexGuard};

use super::Fault;
use crate::fleet::Observation;
use crate::history;
use crate::workload::Class;

/// How many requests make a fair sample of where the phones are.
const RECENT: usize = 300;

/// Keeps a note of every request of the load, in the order in which they ended.
#[derive(Default)]
pub(super) struct Timeline(Mutex<Vec<Sighting>>);

pub(super) struct Sighting {
    pub(super) due: Instant,
    pub(super) ended: Instant,
    pub(super) answered: bool,
    pub(super) interactive: bool,
    pub(super) is_payment: bool,
    /// It can be sent again with no key.
    pub(super) fails_over: bool,
    /// Whether the client was left to draw the key.
    pub(super) steerable: bool,
    /// Only payments have one.
    pub(super) key: Option<Bytes>,
    /// The edge that its phone was on when it began.
    first_edge: Option<SocketAddr>,
    /// The same when it ended.
    last_edge: Option<SocketAddr>,
}

/// One harm done. A scene may do several.
pub(super) struct Blow {
    pub(super) fault: Fault,
    pub(super) struck: Instant,
    /// When the whole system was working again.
    pub(super) mended: Option<Instant>,
    /// The edge and its process, if the harm was to one edge.
    pub(super) edge: Option<(SocketAddr, u32)>,
}

impl Timeline {
    pub(super) fn note(&self, observation: &Observation<'_>) {
        let Observation { request, due, finished, first_edge, last_edge } = *observation;
        let own_key = request.header(payment::KEY.as_str()).cloned();
        let mut sightings = self.0.lock();
        sightings.push(Sighting {
            due,
            ended: Instant::now(),
            answered: finished.is_confirmed(),
            interactive: request.class.is_interactive(),
            is_payment: request.class == Class::Payment,
            fails_over: history::may_run_twice(
                &request.method,
                request.header(history::SAFE_TO_RUN_LATE).is_some(),
            ),
            steerable: own_key.is_none(),
            key: own_key.or_else(|| Some(Bytes::copy_from_slice(finished.handle.as_ref()?.key().as_bytes()))),
            first_edge,
            last_edge,
        });
    }

    pub(super) fn sightings(&self) -> MutexGuard<'_, Vec<Sighting>> {
        self.0.lock()
    }

    /// How many of the latest requests ended on `edge`.
    pub(super) fn traffic(&self, edge: SocketAddr) -> usize {
        self.0.lock().iter().rev().take(RECENT).filter(|seen| seen.last_edge == Some(edge)).count()
    }

    /// The longest wait of a payment that was due after `time`.
    pub(super) fn longest_payment_since(&self, time: Instant) -> Duration {
        let sightings = self.0.lock();
        let recent = sightings.iter().rev().take_while(|seen| seen.ended > time);
        recent.filter(|seen| seen.is_payment && seen.due > time).map(Sighting::wait).max().unwrap_or_default()
    }

    /// When the latest payment to be confirmed was due, and when it ended.
    pub(super) fn last_payment(&self) -> Option<(Instant, Instant)> {
        self.0.lock().iter().rfind(|seen| seen.is_paid()).map(|seen| (seen.due, seen.ended))
    }
}

impl Sighting {
    pub(super) fn is_paid(&self) -> bool {
        self.answered && self.is_payment
    }

    /// The edge that its phone left while it was open.
    pub(super) fn left(&self) -> Option<SocketAddr> {
        self.first_edge.filter(|_| self.first_edge != self.last_edge)
    }

    pub(super) fn wait(&self) -> Duration {
        self.ended - self.due
    }
}

impl Blow {
    pub(super) fn address(&self) -> Option<SocketAddr> {
        self.edge.map(|(address, _)| address)
    }

    /// Whether the request was open at any time from this blow until it was mended.
    pub(super) fn touches(&self, seen: &Sighting) -> bool {
        seen.ended >= self.struck && self.mended.is_none_or(|mended| seen.due <= mended)
    }
}
