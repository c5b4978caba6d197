//! A server's memory budget, drains and time limits, against clients that are slow, silent or greedy.

mod drains;
mod every_protocol;
mod framing;
mod last_words;
mod making_way;
#[cfg(target_os = "linux")]
mod memory;
mod pauses;
mod phones;
mod raw;
mod resets;
mod settings;
mod storms;
#[expect(dead_code, reason = "it is shared with another suite")]
#[path = "../it/support.rs"]
mod support;
mod trailers;
mod unreadable;
