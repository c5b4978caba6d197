//! The right answer to a request: its path repeated, cut to a known length.

use std::hash::Hasher;

use bytes::Bytes;
use rand::rngs::Xoshiro256PlusPlus;
use rand::{RngExt, SeedableRng};

/// The largest request or response body that a workload may name. Bodies are built in memory.
pub(super) const MAX_BODY_BYTES: u64 = 1 << 30;

/// What the backend answers to a path.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Answer {
    /// The length of the body.
    pub bytes: u64,
    /// Whether a shared cache may keep it, as it may a tile.
    pub is_shareable: bool,
    /// Whether its head states that length.
    pub has_length: bool,
}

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

/// The right answer for a path of rush hour or the floods, or for `/bytes/N`.
pub(super) fn rush_hour_answer(path: &str) -> Option<Answer> {
    Some(Answer {
        bytes: rush_hour_bytes(path)?,
        is_shareable: path.starts_with("/tiles/"),
        has_length: true,
    })
}

fn rush_hour_bytes(path: &str) -> Option<u64> {
    let (resource, query) = path.split_once('?').unwrap_or((path, ""));
    let mut segments = resource.split('/').skip(1);
    match (segments.next()?, segments.next()?) {
        ("tiles", _) => {
            let percent: u16 = query.strip_prefix("size=").map_or(Ok(100), str::parse).ok()?;
            // A median of 6 kB.
            Some(log_normal(resource, 8.7, 0.7).min(60_000) * u64::from(percent) / 100)
        }
        ("v2", "quotes") => Some(600),
        ("v2", "rides") => Some(400),
        ("v2", "payments") => Some(350),
        ("v2", "nearby") => Some(200),
        ("bytes", length) => length.parse().ok().filter(|length| *length <= MAX_BODY_BYTES),
        _ => None,
    }
}

/// Random numbers that follow from a path.
pub(super) fn rng_of(path: &str) -> Xoshiro256PlusPlus {
    let mut hasher = rustc_hash::FxHasher::default();
    hasher.write(path.as_bytes());
    Xoshiro256PlusPlus::seed_from_u64(hasher.finish())
}

/// A size that follows from a path, and whose logarithm has this mean and deviation over all paths.
pub(super) fn log_normal(path: &str, mu: f64, sigma: f64) -> u64 {
    let mut rng = rng_of(path);
    // The Box-Muller transform.
    let radius = (-2.0 * (1.0 - rng.random::<f64>()).ln()).sqrt();
    let normal = radius * (std::f64::consts::TAU * rng.random::<f64>()).cos();
    (mu + sigma * normal).exp() as u64
}
