//! What is left of an app's own key, or of one with no stamp, after it expires.
//!
//! No stamp vouches for the age of such a key, so its record ends with a *proof*: a copy of itself without the
//! response. As a store expires the record, a trigger keeps the proof in its place for 30 days more. The triggers know
//! this layout:
//!
//! ```text
//! record, proof, the proof's length in 8 decimal digits, CARRIER
//! proof = the shorter record, PROOF
//! ```

use bytes::Bytes;

/// The milliseconds by which a proof outlasts its record. The triggers have this number too.
pub(crate) const LIFE: i64 = 30 * 86_400_000;

const CARRIER: [u8; 8] = *b"\xf1\x9c\x00lwkp\xe7";
const PROOF: [u8; 8] = *b"\xf1\x9c\x00lwpf\xe7";

/// `record`, with `shorter` as its proof.
pub(crate) fn attach(record: &[u8], shorter: &[u8]) -> Bytes {
    let length = format!("{:08}", shorter.len() + PROOF.len());
    [record, shorter, &PROOF, length.as_bytes(), &CARRIER].concat().into()
}

/// A stored record as it is to be written to another shard, where a proof would otherwise last only a retention.
pub(crate) fn renew(record: Bytes) -> Bytes {
    record.strip_suffix(&PROOF).map(|shorter| attach(shorter, shorter)).unwrap_or(record)
}
