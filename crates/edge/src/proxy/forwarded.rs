//! The client's address behind balancers that speak HTTP to the edge.

use std::net::{IpAddr, SocketAddr};

use crate::config::Networks;

/// The nearest hop that is not one of `balancers`, given the lines of `x-forwarded-for` that one of them sent.
///
/// Each hop adds its own peer at the end, so whatever stands before the first unlisted address is the client's say.
pub(super) fn client<'a>(
    lines: impl DoubleEndedIterator<Item = &'a [u8]>,
    balancers: &Networks,
) -> Option<IpAddr> {
    let mut client = None;
    let entries = lines.flat_map(|line| line.split(|&byte| byte == b',')).map(<[u8]>::trim_ascii);
    // RFC 9110 section 5.6.1.2.
    for entry in entries.filter(|entry| !entry.is_empty()).rev() {
        let Some(hop) = address(entry) else { break };
        client = Some(hop);
        if !balancers.contains(hop) {
            break;
        }
    }
    client
}

/// Some balancers add the port, or brackets.
fn address(entry: &[u8]) -> Option<IpAddr> {
    let text = str::from_utf8(entry).ok()?;
    let text = text.strip_prefix('[').and_then(|rest| rest.strip_suffix(']')).unwrap_or(text);
    let address = text.parse().or_else(|_| text.parse::<SocketAddr>().map(|it| it.ip()));
    Some(address.ok()?.to_canonical())
}
