//! Packet protection and key updates (RFC 9001 sections 5 and 6). The keys themselves are rustls's.

use rustls::quic::{HeaderProtectionKey, Keys, PacketKey, PacketKeySet, Secrets, Suite, Version};

use crate::error::{TransportError, TransportErrorCode as Code, ensure};
use crate::packet::{self, KEY_PHASE, LONG_FORM, TAG_BYTES};
use crate::prefetch::prefetch;
use crate::stream_id::Side;
use crate::time::{Span, Time};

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
    number: u64,
    number_at: usize,
    packet: &mut [u8],
) {
    let number_len = usize::from(packet[0] & 3) + 1;
    let (header, rest) = packet.split_at_mut(number_at + number_len);
    let (payload, tag) = rest.split_at_mut(rest.len() - TAG_BYTES);
    tag.copy_from_slice(
        packet_key.encrypt_in_place(number, header, payload).expect("a packet is short").as_ref(),
    );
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
        let payload = key.decrypt_in_place(self.number, self.header, self.payload).ok()?;
        Some(Opened { number: self.number, first: self.header[0], payload })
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

/// The 1-RTT keys, through their updates.
pub(crate) struct OneRttKeys {
    header: [Box<dyn HeaderProtectionKey>; 2],
    current: PacketKeySet,
    phase: bool,
    /// The first packet number that we sent, and the lowest that the peer did, with the current keys.
    first_sent: u64,
    first_received: u64,
    /// The packet number from which we want new keys, and that at which the current ones are spent.
    update_at: u64,
    spent_at: u64,
    /// For the peer's late packets, with the time at which to drop it, once the peer has the current keys.
    previous: Option<(Box<dyn PacketKey>, Option<Time>)>,
    /// Made in advance, so that the time taken to reject a packet says nothing of its phase (section 6.3).
    next: PacketKeySet,
    secrets: Box<Secrets>,
    forgeries: u64,
}

impl OneRttKeys {
    pub(crate) fn new(Keys { local, remote }: Keys, mut secrets: Secrets) -> Self {
        let mut keys = Self {
            header: [local.header, remote.header],
            current: PacketKeySet { local: local.packet, remote: remote.packet },
            phase: false,
            first_sent: 0,
            first_received: 0,
            update_at: 0,
            spent_at: 0,
            previous: None,
            next: secrets.next_packet_keys(),
            secrets: Box::new(secrets),
            forgeries: 0,
        };
        keys.set_limits();
        keys
    }

    pub(crate) fn prefetch(&self) {
        self.header.iter().for_each(|key| prefetch(&**key));
        [&self.current.remote, &self.current.local].into_iter().for_each(|key| prefetch(&**key));
    }

    pub(crate) fn phase(&self) -> bool {
        self.phase
    }

    pub(crate) fn local(&self) -> (&dyn HeaderProtectionKey, &dyn PacketKey) {
        (&*self.header[0], &*self.current.local)
    }

    /// Authenticates a packet, and follows the peer if it has updated its keys (section 6.2). `next_sent` is the
    /// number of our next packet, and `keep` how long old keys are kept.
    #[inline]
    pub(crate) fn open<'a>(
        &mut self,
        now: Time,
        packet: &'a mut [u8],
        number_at: usize,
        (expected, next_sent): (u64, u64),
        keep: impl Fn() -> Span,
    ) -> Result<Option<Opened<'a>>, TransportError> {
        let Some(sealed) = Sealed::new(&*self.header[1], packet, number_at, expected) else {
            return Ok(None);
        };
        self.previous.take_if(|(_, until)| until.is_some_and(|until| until <= now));
        let is_current = (sealed.header[0] & KEY_PHASE != 0) == self.phase;
        // Section 6.5: the packet number tells the last phase from the next.
        let previous = self.previous.as_ref().filter(|_| !is_current && sealed.number < self.first_received);
        let is_next = !is_current && previous.is_none();
        let key =
            previous.map_or(if is_next { &self.next.remote } else { &self.current.remote }, |(key, _)| key);
        let Some(opened) = sealed.open(&**key) else {
            // Section 6.6.
            self.forgeries += 1;
            let is_within = self.forgeries < self.current.remote.integrity_limit();
            return ensure(is_within, Code::AEAD_LIMIT_REACHED, "too many packets were forged")
                .map(|()| None);
        };
        if is_next {
            // Section 6.4.
            ensure(opened.number >= expected, Code::KEY_UPDATE_ERROR, "newer keys protect an older packet")?;
            self.update(next_sent);
        }
        if is_current || is_next {
            self.first_received = self.first_received.min(opened.number);
            if let Some((_, until @ None)) = &mut self.previous {
                *until = Some(now + keep());
            }
        }
        Ok(Some(opened))
    }

    /// Has the keys updated as soon as that is allowed.
    pub(crate) fn request_update(&mut self) {
        self.update_at = 0;
    }

    /// Updates the keys before packet `number` if they are wearing out, and the peer is known to have them
    /// (sections 6.1 and 6.6). Call it only once the handshake is confirmed.
    #[inline]
    pub(crate) fn prepare(&mut self, number: u64, largest_acked: Option<u64>) -> Result<(), TransportError> {
        if number < self.update_at {
            return Ok(());
        }
        if self.previous.is_none() && largest_acked.is_some_and(|acked| acked >= self.first_sent) {
            self.update(number);
        }
        ensure(number < self.spent_at, Code::AEAD_LIMIT_REACHED, "the keys are spent, and cannot be updated")
    }

    fn update(&mut self, next_sent: u64) {
        let next = std::mem::replace(&mut self.next, self.secrets.next_packet_keys());
        self.previous = Some((std::mem::replace(&mut self.current, next).remote, None));
        (self.phase, self.first_sent, self.first_received) = (!self.phase, next_sent, u64::MAX);
        self.set_limits();
    }

    fn set_limits(&mut self) {
        // Packet numbers end at 2^62 (RFC 9000 section 12.3). The last of a key's packets are left for closing.
        let limit = self.current.local.confidentiality_limit();
        self.update_at = self.first_sent.saturating_add(limit / 2).min(1 << 61);
        self.spent_at = self.first_sent.saturating_add(limit - limit / 8).min(1 << 61);
    }
}

#[cfg(test)]
mod vectors;
