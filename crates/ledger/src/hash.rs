//! The hash behind addresses, fingerprints and proofs.

use ring::digest;

/// SHA-256 of a list. Each part goes in with its length, so no two lists share an input.
pub(crate) fn hash<'a>(purpose: &'a str, parts: impl IntoIterator<Item = &'a [u8]>) -> [u8; 32] {
    let mut context = digest::Context::new(&digest::SHA256);
    for part in [purpose.as_bytes()].into_iter().chain(parts) {
        context.update(&(part.len() as u64).to_be_bytes());
        context.update(part);
    }
    context.finish().as_ref().try_into().expect("SHA-256 gives 32 bytes")
}

pub(crate) fn short_hash<'a>(purpose: &'a str, parts: impl IntoIterator<Item = &'a [u8]>) -> u64 {
    u64::from_be_bytes(*hash(purpose, parts).first_chunk().expect("32 bytes"))
}
