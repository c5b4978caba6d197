//! Counts what each packet is for, and reads the knobs of an experiment from the environment.
#![allow(missing_docs)]

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

pub const KINDS: [&str; 13] = [
    "new", "resent", "copy", "late", "parity", "trail", "uni", "credit", "ping", "pto", "ack", "other",
    "VISITS",
];
pub static COUNTS: [[AtomicU64; 14]; 2] = [const { [const { AtomicU64::new(0) }; 14] }; 2];

pub fn count(side: noq_proto::Side, kind: &str) {
    let index = KINDS.iter().position(|known| *known == kind).unwrap_or(13);
    COUNTS[side as usize][index].fetch_add(1, Relaxed);
}

macro_rules! knob {
    ($name:literal, $default:expr) => {{
        static VALUE: std::sync::LazyLock<f64> = std::sync::LazyLock::new(|| {
            std::env::var($name).map_or($default as f64, |value| value.parse().unwrap())
        });
        *VALUE
    }};
}
pub(crate) use knob;
