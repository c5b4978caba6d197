//! Packet headers and packet numbers (RFC 9000 section 17, RFC 8999).

use bytes::BufMut;
use ring::aead;

use crate::cid::LocalId;
use crate::coding::Reader;

pub(crate) const VERSION: u32 = 1;
pub(crate) const LONG_FORM: u8 = 0x80;
pub(crate) const FIXED_BIT: u8 = 0x40;
pub(crate) const KEY_PHASE: u8 = 0x04;
/// Every cipher suite of QUIC has a tag, and a header-protection sample, of this length (RFC 9001 section 5.3).
pub(crate) const TAG_BYTES: usize = 16;
/// RFC 9000 section 10.3.
pub(crate) const MIN_RESET_BYTES: usize = 21;
/// A longer token would crowd the hello out of its packet.
pub(crate) const MAX_TOKEN_BYTES: usize = 512;

/// A packet number space (RFC 9000 section 12.3).
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum SpaceId {
    Initial,
    Handshake,
    Data,
}

/// The part of a header that is not protected.
#[derive(Debug, Clone, Copy)]
pub(crate) struct Header<'a> {
    pub(crate) kind: Kind<'a>,
    pub(crate) destination: &'a [u8],
    /// Empty in a short header.
    pub(crate) source: &'a [u8],
    /// Where the packet number starts.
    pub(crate) number_at: usize,
    /// Where the packet ends, and the next in the datagram starts.
    pub(crate) len: usize,
}

#[derive(Debug, Clone, Copy)]
pub(crate) enum Kind<'a> {
    Initial { token: &'a [u8] },
    ZeroRtt,
    Handshake,
    Retry { token: &'a [u8] },
    Short,
    VersionNegotiation { versions: &'a [u8] },
    OtherVersion,
}

impl<'a> Header<'a> {
    /// Reads the first packet of `datagram`, unless it is no valid packet.
    #[inline]
    pub(crate) fn parse(datagram: &'a [u8]) -> Option<Self> {
        let mut rest = Reader(datagram);
        let first = rest.byte()?;
        if first & LONG_FORM != 0 {
            return Self::parse_long(datagram);
        }
        let destination = rest.bytes(size_of::<LocalId>()).filter(|_| first & FIXED_BIT != 0)?;
        Some(Self {
            kind: Kind::Short,
            destination,
            source: &[],
            number_at: 1 + destination.len(),
            len: datagram.len(),
        })
    }

    fn parse_long(datagram: &'a [u8]) -> Option<Self> {
        let mut rest = Reader(datagram);
        let (first, version) = (rest.byte()?, u32::from_be_bytes(rest.array()?));
        let (destination, source) = (rest.short_counted()?, rest.short_counted()?);
        let whole = |kind| Some(Self { kind, destination, source, number_at: 0, len: datagram.len() });
        match version {
            0 => return whole(Kind::VersionNegotiation { versions: rest.rest() }),
            VERSION if first & FIXED_BIT == 0 || destination.len().max(source.len()) > 20 => return None,
            VERSION => {}
            _ => return whole(Kind::OtherVersion),
        }
        let kind = match first >> 4 & 3 {
            0 => Kind::Initial { token: rest.counted()? },
            1 => Kind::ZeroRtt,
            2 => Kind::Handshake,
            _ => return whole(Kind::Retry { token: rest.bytes(rest.0.len().checked_sub(TAG_BYTES)?)? }),
        };
        let protected = rest.counted()?;
        let len = datagram.len() - rest.0.len();
        Some(Self { kind, destination, source, number_at: len - protected.len(), len })
    }

    /// The space whose keys must have come before the packet can be read. Those of 0-RTT come with the handshake's.
    pub(crate) fn space(&self) -> Option<SpaceId> {
        match self.kind {
            Kind::Initial { .. } => Some(SpaceId::Initial),
            Kind::Handshake | Kind::ZeroRtt => Some(SpaceId::Handshake),
            Kind::Short => Some(SpaceId::Data),
            _ => None,
        }
    }
}

/// Writes what every long header starts with (RFC 8999 section 5.1).
pub(crate) fn put_long_header(first: u8, version: u32, destination: &[u8], source: &[u8], out: &mut Vec<u8>) {
    out.put_u8(LONG_FORM | FIXED_BIT | first);
    out.put_u32(version);
    for id in [destination, source] {
        out.put_u8(id.len() as u8);
        out.put_slice(id);
    }
}

/// How many bytes of a packet number must be sent (RFC 9000 section 17.1).
pub(crate) fn number_len(number: u64, largest_acked: Option<u64>) -> usize {
    match number - largest_acked.unwrap_or(0) {
        0..0x7f => 1,
        0x7f..0x7fff => 2,
        0x7fff..0x7f_ffff => 3,
        _ => 4,
    }
}

/// The packet number that ends in `truncated` and is nearest to `expected` (RFC 9000 appendix A.3).
pub(crate) fn expand_number(truncated: &[u8], expected: u64) -> u64 {
    let window = 1 << (8 * truncated.len());
    let low = truncated.iter().fold(0, |low, &byte| low << 8 | u64::from(byte));
    let candidate = expected & !(window - 1) | low;
    if candidate + window / 2 <= expected && candidate < (1 << 62) - window {
        candidate + window
    } else if candidate > expected + window / 2 && candidate >= window {
        candidate - window
    } else {
        candidate
    }
}

/// The integrity tag of a Retry `packet` that answers an Initial for `original` (RFC 9001 section 5.8).
pub(crate) fn retry_tag(original: &[u8], packet: &[u8]) -> aead::Tag {
    const KEY: [u8; 16] = 0xbe0c690b9f66575a1d766b54e368c84e_u128.to_be_bytes();
    const NONCE: [u8; 12] = [0x46, 0x15, 0x99, 0xd3, 0x5d, 0x63, 0x2b, 0xf2, 0x23, 0x98, 0x25, 0xbb];
    let key = aead::LessSafeKey::new(aead::UnboundKey::new(&aead::AES_128_GCM, &KEY).expect("16 bytes"));
    let pseudo_packet = [&[original.len() as u8], original, packet].concat();
    key.seal_in_place_separate_tag(
        aead::Nonce::assume_unique_for_key(NONCE),
        aead::Aad::from(pseudo_packet),
        &mut [],
    )
    .expect("nothing is encrypted")
}
