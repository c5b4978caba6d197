//! Keys that hold the time of their first stamp, so that a ledger can refuse an expired one that comes without it.
//!
//! They are UUIDs of version 8 (RFC 9562 section 5.8): 32 bits of time, 16 that check the rest, and 74 at random.

use ring::digest::{SHA256, digest};
use uuid::{Builder, Uuid};

use super::Stamp;

/// A new key. With no stamp, it is a plain random UUID.
pub(super) fn draw(stamp: Option<Stamp>) -> Uuid {
    let random = Uuid::new_v4();
    let Some(time) = stamp.and_then(|stamp| u32::try_from(stamp.time).ok()) else { return random };
    let mut bytes = random.into_bytes();
    bytes[..4].copy_from_slice(&time.to_be_bytes());
    marked(bytes)
}

/// The [`Stamp::time`] at which a client drew `key`, if it has that form. Anyone can make such a key, so this may be a
/// reason to refuse it, and never one to trust it.
pub fn drawn_at(key: &[u8]) -> Option<u64> {
    let key = Uuid::try_parse_ascii(key).ok()?;
    (key.get_version_num() == 8 && key == marked(key.into_bytes())).then(|| key.as_fields().0.into())
}

fn marked(mut bytes: [u8; 16]) -> Uuid {
    bytes[4..6].fill(0);
    bytes = Builder::from_custom_bytes(bytes).into_uuid().into_bytes();
    let check = digest(&SHA256, &bytes);
    bytes[4..6].copy_from_slice(&check.as_ref()[..2]);
    Uuid::from_bytes(bytes)
}
