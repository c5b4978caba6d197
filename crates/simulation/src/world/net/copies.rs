//! A network that keeps the first flights of a phone's connections, and later delivers them again, to every edge.

use std::cell::RefCell;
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
    delivered_at: RefCell<Vec<Duration>>,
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

    /// How long after `time` any first overtook the link.
    pub(crate) fn first_delivery_after(&self, time: Duration) -> Option<Duration> {
        self.delivered_at.borrow().iter().find_map(|at| at.checked_sub(time))
    }

    pub(crate) fn deliver(&self) {
        self.delivered_at.borrow_mut().push(kernel::elapsed());
        for inbox in world().edges.iter().filter_map(|edge| edge.port.borrow().upgrade()) {
            self.kept.borrow().iter().for_each(|datagram| inbox.push(datagram.clone()));
        }
    }
}
