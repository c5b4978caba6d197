//! Packet protection and key updates (RFC 9001 sections 5 and 6). The keys themselves come from TLS.

use rustls::quic::{HeaderProtectionKey, Keys, PacketKey, PacketKeySet, Suite, Version};

use crate::error::{TransportError, TransportErrorCode as Code, ensure};
use crate::packet::{self, KEY_PHASE, LONG_FORM, TAG_BYTES};
use crate::path_id::PathId;
use crate::prefetch::prefetch;
use crate::stream_id::Side;
use crate::time::Time;
use crate::tls::KeyUpdates;

/// Packet numbers end at 2^62 (RFC 9000 section 12.3).
const LAST_NUMBER: u64 = 1 << 61;

/// RFC 9001 section 5.2.
pub(crate) fn initial_keys(suite: Suite, destination: &[u8], side: Side) -> Keys {
    suite.keys(
        destination,
        if side.is_client() { rustls::Side::Client } else { rustls::Side::Server },
        Version::V1,
    )
}

/// Protects a whole packet in place. It ends with room for the tag.
#[inline]
pub(crate) fn seal(
    (header_key, packet_key): (&dyn HeaderProtectionKey, &dyn PacketKey),
    (path, number): (PathId, u64),
    number_at: usize,
    packet: &mut [u8],
) {
    let number_len = usize::from(packet[0] & 3) + 1;
    let (header, rest) = packet.split_at_mut(number_at + number_len);
    let (payload, tag) = rest.split_at_mut(rest.len() - TAG_BYTES);
    // RFC 10069 section 2.4. The first path's nonce is the usual one.
    let sealed = match path {
        PathId::FIRST => packet_key.encrypt_in_place(number, header, payload),
        PathId(path) => packet_key.encrypt_in_place_for_path(path, number, header, payload),
    };
    tag.copy_from_slice(sealed.expect("a packet is short").as_ref());
    let (first, number_bytes) = header.split_at_mut(number_at);
    let sample = &rest[4 - number_len..][..TAG_BYTES];
    header_key.encrypt_in_place(sample, &mut first[0], number_bytes).expect("the sample has its length");
}

/// A packet whose header protection is removed, and which is not yet known to be genuine.
pub(crate) struct Sealed<'a> {
    pub(crate) number: u64,
    header: &'a [u8],
    payload: &'a mut [u8],
}

/// A packet that has been authenticated.
pub(crate) struct Opened<'a> {
    pub(crate) number: u64,
    first: u8,
    pub(crate) payload: &'a [u8],
}

impl<'a> Sealed<'a> {
    /// Fails if the packet is too short for a sample (RFC 9001 section 5.4.2).
    #[inline]
    pub(crate) fn new(
        key: &dyn HeaderProtectionKey,
        packet: &'a mut [u8],
        number_at: usize,
        expected: u64,
    ) -> Option<Self> {
        let (header, rest) = packet.split_at_mut_checked(number_at + 4)?;
        let (first, number_bytes) = header.split_at_mut(number_at);
        key.decrypt_in_place(rest.get(..TAG_BYTES)?, &mut first[0], number_bytes).ok()?;
        let (header, payload) = packet.split_at_mut(number_at + usize::from(packet[0] & 3) + 1);
        Some(Self { number: packet::expand_number(&header[number_at..], expected), header, payload })
    }

    #[inline]
    pub(crate) fn open(self, key: &dyn PacketKey) -> Option<Opened<'a>> {
        self.open_on(PathId::FIRST, key)
    }

    #[inline]
    fn open_on(self, path: PathId, key: &dyn PacketKey) -> Option<Opened<'a>> {
        let payload = match path {
            PathId::FIRST => key.decrypt_in_place(self.number, self.header, self.payload),
            PathId(path) => key.decrypt_in_place_for_path(path, self.number, self.header, self.payload),
        };
        Some(Opened { number: self.number, first: self.header[0], payload: payload.ok()? })
    }
}

impl Opened<'_> {
    /// The rules that only a genuine packet can break (RFC 9000 sections 12.4, 17.2 and 17.3.1).
    pub(crate) fn check(&self) -> Result<(), TransportError> {
        let reserved = if self.first & LONG_FORM != 0 { 0x0c } else { 0x18 };
        ensure(self.first & reserved == 0, Code::PROTOCOL_VIOLATION, "a reserved bit is set")?;
        ensure(!self.payload.is_empty(), Code::PROTOCOL_VIOLATION, "a packet has no frames")
    }
}

/// Where the current keys began in one path's packet numbers.
#[derive(Debug, Default)]
pub(crate) struct KeyMarks {
    /// How many updates the keys had had when these were set.
    updates: u64,
    /// The first packet number that we sent, and the lowest that the peer did, with those keys.
    first_sent: u64,
    first_received: u64,
}

/// What the keys need to know of a packet's path.
pub(crate) struct Numbering<'a> {
    pub(crate) path: PathId,
    pub(crate) marks: &'a mut KeyMarks,
    /// The number that the peer's next packet is likely to have, and that ours will.
    pub(crate) expected: u64,
    pub(crate) next_sent: u64,
}

impl KeyMarks {
    #[inline]
    fn follow(&mut self, updates: u64, next_sent: u64) {
        if self.updates != updates {
            *self = Self { updates, first_sent: next_sent, first_received: u64::MAX };
        }
    }
}

/// The 1-RTT keys, through their updates.
pub(crate) struct OneRttKeys {
    header: [Box<dyn HeaderProtectionKey>; 2],
    current: PacketKeySet,
    updates: u64,
    /// The packets that the current keys have sealed, on all paths together (RFC 10069 section 7.3).
    sealed: u64,
    /// The count from which we want new keys, and that at which the current ones are spent.
    update_at: u64,
    spent_at: u64,
    /// For the peer's late packets, with the time at which to drop it, once the peer has the current keys.
    previous: Option<(Box<dyn PacketKey>, Option<Time>)>,
    /// The peer's next key. It is made before any packet is looked at, so that the time taken to reject one says
    /// nothing of its phase (section 6.3).
    next: Option<Box<dyn PacketKey>>,
    successors: Box<dyn KeyUpdates>,
    forgeries: u64,
}

impl OneRttKeys {
    pub(crate) fn new(Keys { local, remote }: Keys, successors: Box<dyn KeyUpdates>) -> Self {
        let mut keys = Self {
            header: [local.header, remote.header],
            current: PacketKeySet { local: local.packet, remote: remote.packet },
            updates: 0,
            sealed: 0,
            update_at: 0,
            spent_at: 0,
            previous: None,
            next: None,
            successors,
            forgeries: 0,
        };
        keys.set_limits();
        keys
    }

    pub(crate) fn prefetch(&self) {
        self.header.iter().for_each(|key| prefetch(&**key));
        [&self.current.remote, &self.current.local].into_iter().for_each(|key| prefetch(&**key));
    }

    pub(crate) fn rest(&mut self) {
        self.next = None;
    }

    pub(crate) fn phase(&self) -> bool {
        self.updates % 2 == 1
    }

    /// The keys with which to seal one packet.
    pub(crate) fn use_local(&mut self) -> (&dyn HeaderProtectionKey, &dyn PacketKey) {
        self.sealed += 1;
        (&*self.header[0], &*self.current.local)
    }

    /// Authenticates a packet, and follows the peer if it has updated its keys (section 6.2). Old keys stay
    /// until [`Self::drop_previous_at`] has set their time.
    #[inline]
    pub(crate) fn open<'a>(
        &mut self,
        now: Time,
        packet: &'a mut [u8],
        number_at: usize,
        Numbering { path, marks, expected, next_sent }: Numbering<'_>,
    ) -> Result<Option<Opened<'a>>, TransportError> {
        let phase = self.phase();
        let next = &*self.next.get_or_insert_with(|| self.successors.next_keys().remote);
        let Some(sealed) = Sealed::new(&*self.header[1], packet, number_at, expected) else {
            return Ok(None);
        };
        self.previous.take_if(|(_, until)| until.is_some_and(|until| until <= now));
        let is_current = (sealed.header[0] & KEY_PHASE != 0) == phase;
        marks.follow(self.updates, next_sent);
        // Section 6.5: the packet number tells the last phase from the next.
        let previous = self.previous.as_ref().filter(|_| !is_current && sealed.number < marks.first_received);
        let is_next = !is_current && previous.is_none();
        let key = previous.map_or(if is_next { next } else { &self.current.remote }, |(key, _)| key);
        let Some(opened) = sealed.open_on(path, &**key) else {
            // Section 6.6.
            self.forgeries += 1;
            let is_within = self.forgeries < self.current.remote.integrity_limit();
            return ensure(is_within, Code::AEAD_LIMIT_REACHED, "too many packets were forged")
                .map(|()| None);
        };
        if is_next {
            // Section 6.4.
            ensure(opened.number >= expected, Code::KEY_UPDATE_ERROR, "newer keys protect an older packet")?;
            self.update();
            marks.follow(self.updates, next_sent);
        }
        if is_current || is_next {
            marks.first_received = marks.first_received.min(opened.number);
        }
        Ok(Some(opened))
    }

    /// Sets the time at which the old keys are dropped, if the packet just opened showed that the peer has the new.
    #[inline]
    pub(crate) fn drop_previous_at(&mut self, marks: &KeyMarks, time: impl FnOnce() -> Time) {
        if let Some((_, until @ None)) = &mut self.previous
            && marks.first_received < u64::MAX
        {
            *until = Some(time());
        }
    }

    /// Has the keys updated as soon as that is allowed.
    pub(crate) fn request_update(&mut self) {
        self.update_at = 0;
    }

    /// Updates the keys before packet `number` if they are wearing out, and the peer is known to have them
    /// (sections 6.1 and 6.6). Call it only once the handshake is confirmed.
    #[inline]
    pub(crate) fn prepare(
        &mut self,
        marks: &mut KeyMarks,
        number: u64,
        largest_acked: Option<u64>,
    ) -> Result<(), TransportError> {
        marks.follow(self.updates, number);
        if self.sealed < self.update_at && number < LAST_NUMBER {
            return Ok(());
        }
        if self.previous.is_none() && largest_acked.is_some_and(|acked| acked >= marks.first_sent) {
            self.update();
            marks.follow(self.updates, number);
        }
        let is_usable = self.sealed < self.spent_at && number < LAST_NUMBER;
        ensure(is_usable, Code::AEAD_LIMIT_REACHED, "the keys are spent, and cannot be updated")
    }

    fn update(&mut self) {
        let next = self.successors.next_keys();
        self.successors.advance();
        self.next = None;
        self.previous = Some((std::mem::replace(&mut self.current, next).remote, None));
        self.updates += 1;
        self.sealed = 0;
        self.set_limits();
    }

    fn set_limits(&mut self) {
        // The last of a key's packets are left for closing.
        let limit = self.current.local.confidentiality_limit();
        self.update_at = limit / 2;
        self.spent_at = limit - limit / 8;
    }
}

#[cfg(test)]
mod timing;
#[cfg(test)]
mod vectors;
