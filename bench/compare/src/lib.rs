//! The parts of the comparison that do not depend on the stack: replaying a workload, and reaching the backend.

pub mod fields;
mod hedge;
pub mod replay;
pub mod serve;

use std::time::Duration;

/// Longer than any run, so that no stack loses a connection to silence.
pub const IDLE_TIMEOUT: Duration = Duration::from_secs(300);

/// Requests at once on one connection. No workload here comes near it unless the stack has fallen behind.
pub const MAX_STREAMS: u32 = 1024;

/// The code of an orderly close (RFC 9114 section 8.1).
pub const H3_NO_ERROR: u32 = 0x100;

/// A connection ID that starts with a phone's number, as those of `larkwire fleet` do. The link goes by that number,
/// so a phone meets the same stretch of a trace on every stack.
pub fn connection_id(phone: u32) -> [u8; 8] {
    (u64::from(phone) << 32 | u64::from(rand::random::<u32>())).to_be_bytes()
}

/// The urgency in a `priority` header (RFC 9218 section 4.1): 0 is the most urgent, and 3 the default.
pub fn urgency(headers: &http::HeaderMap) -> u8 {
    let mut members =
        headers.get("priority").map_or(&[][..], |value| value.as_bytes()).split(|&byte| byte == b',');
    let stated = members.find_map(|member| match member.trim_ascii() {
        [b'u', b'=', digit @ b'0'..=b'7'] => Some(digit - b'0'),
        _ => None,
    });
    stated.unwrap_or(3)
}
