//! The right answer to a request: its path repeated, cut to a known length.

use std::hash::Hasher;

use bytes::Bytes;
use rand::rngs::Xoshiro256PlusPlus;
use rand::{RngExt, SeedableRng};

/// The largest request or response body that a workload may name. Bodies are built in memory.
pub(super) const MAX_BODY_BYTES: u64 = 1 << 30;

/// Checks a response body chunk by chunk, without keeping it.
#[derive(Debug, Clone)]
pub struct BodyCheck {
    path: Bytes,
    expected: u64,
    received: u64,
    differs: bool,
}

impl BodyCheck {
    /// Expects `path`, which must not be empty, repeated and cut to `length`.
    pub fn new(path: Bytes, length: u64) -> Self {
        Self { path, expected: length, received: 0, differs: false }
    }

    /// Takes the next chunk.
    pub fn push(&mut self, chunk: &[u8]) {
        let rest_of_path = &self.path[(self.received % self.path.len() as u64) as usize..];
        let (head, tail) = chunk.split_at(chunk.len().min(rest_of_path.len()));
        let (first, rest) = tail.split_at(tail.len().min(self.path.len()));
        // After one whole path, each byte must be the one that came a path's length before it.
        self.differs |=
            !(rest_of_path.starts_with(head) && self.path.starts_with(first) && tail.starts_with(rest));
        self.received += chunk.len() as u64;
    }

    /// Whether the chunks so far are the whole right body.
    pub fn is_right(&self) -> bool {
        !self.differs && self.received == self.expected
    }
}

/// The right body for `path`, which must not be empty.
pub fn right_body(path: &[u8], length: u64) -> Bytes {
    let mut body = path.repeat((length as usize).div_ceil(path.len()));
    body.truncate(length as usize);
    body.into()
}

/// The length of the right body for a path of the built-in workloads, or for `/bytes/N`.
///
/// It follows from the path alone, so a backend can serve any seed and any number of phones.
pub fn built_in_response_bytes(path: &[u8]) -> Option<u64> {
    let path = str::from_utf8(path).ok()?;
    let (resource, query) = path.split_once('?').unwrap_or((path, ""));
    let mut segments = resource.split('/').skip(1);
    match (segments.next()?, segments.next()?) {
        ("tiles", _) => {
            let percent: u16 = query.strip_prefix("size=").map_or(Ok(100), str::parse).ok()?;
            Some(tile_bytes(resource) * u64::from(percent) / 100)
        }
        ("v2", "quotes") => Some(600),
        ("v2", "rides") => Some(400),
        ("v2", "payments") => Some(350),
        ("v2", "nearby") => Some(200),
        ("bytes", length) => length.parse().ok().filter(|length| *length <= MAX_BODY_BYTES),
        _ => None,
    }
}

/// Log-normal, with a median of 6 kB and a cap of 60.
fn tile_bytes(path: &str) -> u64 {
    let mut hasher = rustc_hash::FxHasher::default();
    hasher.write(path.as_bytes());
    let mut rng = Xoshiro256PlusPlus::seed_from_u64(hasher.finish());
    // The Box-Muller transform.
    let radius = (-2.0 * (1.0 - rng.random::<f64>()).ln()).sqrt();
    let normal = radius * (std::f64::consts::TAU * rng.random::<f64>()).cos();
    ((8.7 + 0.7 * normal).exp() as u64).min(60_000)
}
