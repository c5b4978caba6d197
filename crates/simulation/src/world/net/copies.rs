//! A network that keeps the first flights of a phone's connections, and later delivers them again, to every edge.

use std::cell::RefCell;
use std::collections::VecDeque;

use http::Method;
use http::request::Parts;
use larkwire::net::Datagram;

use crate::story;
use crate::world::call::Call;
use crate::world::world;

const MOST_KEPT: usize = 40;

/// The latest Initial and 0-RTT packets that a radio has sent.
#[derive(Default)]
pub(crate) struct Copies(RefCell<VecDeque<Datagram>>);

impl Copies {
    pub(super) fn keep(&self, datagram: &Datagram) {
        // RFC 9000 section 17.2.
        if matches!(datagram.payload[..], [first, 0, 0, 0, 1, ..] if first & 0xa0 == 0x80) {
            let mut kept = self.0.borrow_mut();
            if kept.len() == MOST_KEPT {
                kept.pop_front();
            }
            kept.push_back(datagram.clone());
        }
    }

    pub(crate) fn deliver(&self) {
        for inbox in world().edges.iter().filter_map(|edge| edge.port.borrow().upgrade()) {
            self.0.borrow().iter().for_each(|datagram| inbox.push(datagram.clone()));
        }
    }
}

/// Checks a request that has reached a backend, if it came before its handshake's end and so may be a copy.
pub(crate) fn check_early(call: &Call, head: &Parts) {
    if head.headers.contains_key("early-data") {
        story::count(format_args!("a read runs as early data"));
        let is_read = head.method == Method::GET && !head.headers.contains_key("idempotency-key");
        check!(call.subject, is_read, "call {} has run as early data", call.id);
    }
}
