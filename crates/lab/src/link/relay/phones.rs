//! Gives a phone one link, whatever its sockets and whichever threads they land on.
//!
//! A fleet starts each connection ID with the phone's number, in four big-endian bytes. Any other client gets a link for
//! each address.

use std::net::IpAddr;
use std::sync::{Arc, Weak};

use parking_lot::Mutex;
use rustc_hash::FxHashMap;

use crate::link::Channel;

/// No fleet has more phones. One random connection ID in 4,096 starts with a smaller number, which does no harm
/// unless another client of the same host draws the same.
const MAX_PHONES: u32 = 1 << 20;

/// Both directions, indexed by [`Direction`](crate::link::Direction).
pub(super) type Channels = Mutex<[Channel; 2]>;

/// The links in use, by host and phone's number.
#[derive(Default)]
pub(super) struct Phones(Mutex<FxHashMap<(IpAddr, u32), Weak<Channels>>>);

impl Phones {
    pub(super) fn link(
        &self,
        host: IpAddr,
        phone: u32,
        new: impl FnOnce() -> Arc<Channels>,
    ) -> Arc<Channels> {
        let mut links = self.0.lock();
        let known = links.entry((host, phone)).or_default();
        let link = known.upgrade().unwrap_or_else(new);
        *known = Arc::downgrade(&link);
        link
    }

    pub(super) fn forget_unused(&self) {
        self.0.lock().retain(|_, link| link.strong_count() > 0);
    }
}

/// The number in the source connection ID of a long header (RFC 8999 section 5.1).
pub(super) fn sender_of(packet: &[u8]) -> Option<u32> {
    let [0x80..=0xff, _, _, _, _, destination_length, rest @ ..] = packet else { return None };
    let [4..=0xff, source @ ..] = rest.get(usize::from(*destination_length)..)? else { return None };
    Some(u32::from_be_bytes(*source.first_chunk()?)).filter(|&number| number < MAX_PHONES)
}

/// The number in the destination connection ID. It is all that names a phone which has moved to a new socket.
pub(super) fn receiver_of(packet: &[u8]) -> Option<u32> {
    larkwire::net::tag_of(packet).filter(|&number| number < MAX_PHONES)
}
