//! One message on a feed: some datagrams, each with its origin. Every release must read and write this form.
//!
//! A datagram is `ecn (1) | remote IP | port (2) | scope (4) | local IP | length (2) | payload`, big-endian. An IP
//! address is its length in one byte, which is 0 for none, and then its octets.

use std::net::{IpAddr, SocketAddr, SocketAddrV6};

use bytes::{Buf, BufMut};
use larkwire_runtime::net::{EcnCodepoint, Origin};

pub(super) const MOST_BYTES: usize = 64 << 10;
const MOST_HEADER_BYTES: usize = 43;

/// Whether a parcel of `held` bytes has room for this payload.
pub(super) fn fits(held: usize, payload: &[u8]) -> bool {
    held + MOST_HEADER_BYTES + payload.len() <= MOST_BYTES
}

pub(super) fn put(parcel: &mut Vec<u8>, origin: Origin, payload: &[u8]) {
    debug_assert!(fits(parcel.len(), payload));
    parcel.put_u8(origin.ecn.map_or(0, |ecn| ecn as u8));
    put_ip(parcel, Some(origin.remote.ip()));
    parcel.put_u16(origin.remote.port());
    parcel.put_u32(if let SocketAddr::V6(remote) = origin.remote { remote.scope_id() } else { 0 });
    put_ip(parcel, origin.local_ip);
    parcel.put_u16(payload.len() as u16);
    parcel.put_slice(payload);
}

/// Shows each datagram to `take`, up to the first that is malformed.
pub(super) fn open(mut parcel: &mut [u8], take: &mut dyn FnMut(Origin, &mut [u8])) {
    loop {
        let mut rest = &*parcel;
        let Some((origin, length)) = read_header(&mut rest) else { return };
        let header_bytes = parcel.len() - rest.len();
        let Some((payload, rest)) = parcel[header_bytes..].split_at_mut_checked(length) else { return };
        take(origin, payload);
        parcel = rest;
    }
}

fn put_ip(parcel: &mut Vec<u8>, ip: Option<IpAddr>) {
    let octets: &[u8] = match ip {
        None => &[],
        Some(IpAddr::V4(ip)) => &ip.octets(),
        Some(IpAddr::V6(ip)) => &ip.octets(),
    };
    parcel.put_u8(octets.len() as u8);
    parcel.put_slice(octets);
}

fn read_header(rest: &mut &[u8]) -> Option<(Origin, usize)> {
    let ecn = EcnCodepoint::from_bits(rest.try_get_u8().ok()?);
    let ip = read_ip(rest)??;
    let port = rest.try_get_u16().ok()?;
    let scope = rest.try_get_u32().ok()?;
    let remote = match ip {
        IpAddr::V4(_) => SocketAddr::new(ip, port),
        IpAddr::V6(ip) => SocketAddrV6::new(ip, port, 0, scope).into(),
    };
    let local_ip = read_ip(rest)?;
    Some((Origin { remote, local_ip, ecn }, rest.try_get_u16().ok()?.into()))
}

fn read_ip(rest: &mut &[u8]) -> Option<Option<IpAddr>> {
    match rest.try_get_u8().ok()? {
        0 => Some(None),
        4 => Some(Some(IpAddr::V4(rest.try_get_u32().ok()?.into()))),
        16 => Some(Some(IpAddr::V6(rest.try_get_u128().ok()?.into()))),
        _ => None,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_parcel_that_is_cut_anywhere_yields_the_datagrams_that_are_whole() {
        let origins = [
            ("192.0.2.1:443", None, None),
            ("[::ffff:192.0.2.1]:1", Some("192.0.2.7"), Some(EcnCodepoint::Ce)),
            ("[fe80::1%3]:65535", Some("fe80::2"), Some(EcnCodepoint::Ect1)),
        ];
        let mut parcel = Vec::new();
        let mut sent = Vec::new();
        for (length, (remote, local_ip, ecn)) in origins.into_iter().enumerate() {
            let local_ip = local_ip.map(|ip| ip.parse().unwrap());
            let origin = Origin { remote: remote.parse().unwrap(), local_ip, ecn };
            let payload = vec![4; length * 30];
            put(&mut parcel, origin, &payload);
            sent.push((parcel.len(), format!("{origin:?} {payload:?}")));
        }
        for cut in 0..=parcel.len() {
            let mut read = Vec::new();
            open(&mut parcel[..cut], &mut |origin, payload| read.push(format!("{origin:?} {payload:?}")));
            assert!(read.iter().eq(sent.iter().filter(|(end, _)| *end <= cut).map(|(_, text)| text)));
        }
    }
}
