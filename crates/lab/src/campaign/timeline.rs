//! What the load has just seen, for scenes that choose their victim or their moment by it.

use std::net::SocketAddr;
use std::time::{Duration, Instant};

use parking_lot::Mutex;

use crate::fleet::Observation;
use crate::workload::Class;

/// How many requests make a fair sample of where the phones are.
const RECENT: usize = 300;

/// Keeps a note of every request of the load, in the order in which they ended.
#[derive(Default)]
pub(super) struct Timeline(Mutex<Vec<Note>>);

struct Note {
    due: Instant,
    ended: Instant,
    answered: bool,
    is_payment: bool,
    /// The edge that its phone was on when it ended.
    edge: Option<SocketAddr>,
}

impl Timeline {
    pub(super) fn note(&self, observation: &Observation<'_>) {
        let mut notes = self.0.lock();
        notes.push(Note {
            due: observation.due,
            ended: Instant::now(),
            answered: observation.finished.is_confirmed(),
            is_payment: observation.request.class == Class::Payment,
            edge: observation.last_edge,
        });
    }

    /// How many of the latest requests ended on `edge`.
    pub(super) fn traffic(&self, edge: SocketAddr) -> usize {
        self.0.lock().iter().rev().take(RECENT).filter(|note| note.edge == Some(edge)).count()
    }

    /// The longest wait of a payment that was due after `time`.
    pub(super) fn longest_payment_since(&self, time: Instant) -> Duration {
        let notes = self.0.lock();
        let recent = notes.iter().rev().take_while(|note| note.ended > time);
        let payments = recent.filter(|note| note.is_payment && note.due > time);
        payments.map(|note| note.ended - note.due).max().unwrap_or_default()
    }

    /// When the latest payment to be confirmed was due, and when it ended.
    pub(super) fn last_payment(&self) -> Option<(Instant, Instant)> {
        self.0.lock().iter().rfind(|note| note.answered && note.is_payment).map(|note| (note.due, note.ended))
    }
}
