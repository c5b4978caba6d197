//! A network that keeps the first flights of a phone's connections, and later delivers them again, to every edge.

use std::cell::{Cell, RefCell};
use std::collections::VecDeque;
use std::time::Duration;

use larkwire::net::Datagram;

use crate::kernel;
use crate::world::world;

const MOST_KEPT: usize = 40;

/// The latest Initial and 0-RTT packets that a radio has sent.
#[derive(Default)]
pub(crate) struct Copies {
    kept: RefCell<VecDeque<Datagram>>,
    delivered_at: Cell<Option<Duration>>,
}

impl Copies {
    pub(super) fn keep(&self, datagram: &Datagram) {
        // RFC 9000 section 17.2.
        if matches!(datagram.payload[..], [first, 0, 0, 0, 1, ..] if first & 0xa0 == 0x80) {
            let mut kept = self.kept.borrow_mut();
            if kept.len() == MOST_KEPT {
                kept.pop_front();
            }
            kept.push_back(datagram.clone());
        }
    }

    /// Whether any has overtaken the link since `time`.
    pub(crate) fn were_delivered_since(&self, time: Duration) -> bool {
        self.delivered_at.get() >= Some(time)
    }

    pub(crate) fn deliver(&self) {
        self.delivered_at.set(Some(kernel::elapsed()));
        for inbox in world().edges.iter().filter_map(|edge| edge.port.borrow().upgrade()) {
            self.kept.borrow().iter().for_each(|datagram| inbox.push(datagram.clone()));
        }
    }
}
