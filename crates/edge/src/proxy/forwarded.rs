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
    for entry in lines.flat_map(|line| line.split(|&byte| byte == b',')).rev() {
        let Some(hop) = address(entry) else { break };
        client = Some(hop);
        if !balancers.contains(hop) {
            break;
        }
    }
    client
}

/// Some balancers add the port.
fn address(entry: &[u8]) -> Option<IpAddr> {
    let text = str::from_utf8(entry.trim_ascii()).ok()?;
    let address = text.parse().or_else(|_| text.parse::<SocketAddr>().map(|it| it.ip()));
    Some(address.ok()?.to_canonical())
}
