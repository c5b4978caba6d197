//! Where a retiring worker puts the datagrams that are not its own.

use std::collections::VecDeque;
use std::io;
use std::task::Context;

use larkwire_runtime::net::Origin;

use super::parcel;

/// With the kernel's part, about as much waits for a busy new server as a UDP socket would hold.
const MOST_PARCELS: usize = 128;

pub(crate) struct Outlet {
    feed: tokio::net::UdpSocket,
    parcels: VecDeque<Vec<u8>>,
}

impl Outlet {
    pub(crate) fn new(feed: &socket2::Socket) -> io::Result<Self> {
        Ok(Self { feed: super::register(feed)?, parcels: VecDeque::new() })
    }

    /// A datagram that finds no room is lost, as it would be on the way here.
    pub(crate) fn pass(&mut self, origin: Origin, payload: &[u8]) {
        let has_room = |parcel: &Vec<u8>| parcel::fits(parcel.len(), payload);
        if !self.parcels.back().is_some_and(has_room) {
            if self.parcels.len() == MOST_PARCELS || !parcel::fits(0, payload) {
                return;
            }
            self.parcels.push_back(Vec::new());
        }
        parcel::put(self.parcels.back_mut().expect("one has room"), origin, payload);
    }

    /// An error means that the new server has gone, which whoever began the hand-over learns by itself.
    pub(crate) fn flush(&mut self, cx: &mut Context<'_>) {
        while let Some(parcel) = self.parcels.front()
            && self.feed.poll_send(cx, parcel).is_ready()
        {
            debug_assert!(!parcel.is_empty(), "an empty message reads as the feed's end");
            self.parcels.pop_front();
        }
    }
}
