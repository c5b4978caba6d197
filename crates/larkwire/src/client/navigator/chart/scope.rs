//! Which addresses a directory may send a client to.

use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr};

use crate::directory::Excerpt;

/// The first 96 bits of 64:ff9b::/96 (RFC 6052).
const WELL_KNOWN_NAT64: u128 = 0x64_ff9b << 64;

#[derive(Clone, Copy, PartialEq, Eq)]
enum Scope {
    Public,
    Loopback,
    /// One block of private addresses, known by its first octet.
    Private(u8),
    /// Link-local, multicast, reserved and the like.
    Forbidden,
}

/// Drops the entries that the edge at `source` has no business naming, and rewrites the rest as this network needs them.
///
/// A public edge may name only public addresses, and a private one those of its own block too.
pub(super) fn localise(excerpt: &mut Excerpt, source: SocketAddr) {
    let prefix = nat64_prefix(excerpt, source.ip());
    for city in &mut excerpt.cities {
        city.entries.retain(|entry| may_name(source.ip(), entry.address));
        for entry in &mut city.entries {
            if let (Some(prefix), IpAddr::V4(ip)) = (prefix, entry.address.ip()) {
                entry.address.set_ip(Ipv6Addr::from_bits(prefix << 32 | u128::from(ip.to_bits())).into());
            }
        }
    }
    excerpt.cities.retain(|city| !city.entries.is_empty());
}

/// The address as its edge knows it.
pub(in crate::client::navigator) fn untranslated(address: SocketAddr) -> SocketAddr {
    match address.ip() {
        IpAddr::V6(ip) if ip.to_bits() >> 32 == WELL_KNOWN_NAT64 => (last_bits(ip), address.port()).into(),
        ip => (ip.to_canonical(), address.port()).into(),
    }
}

/// On a network with IPv6 alone, an edge's IPv4 address shows at the end of the one that its name was resolved to.
fn nat64_prefix(excerpt: &Excerpt, source: IpAddr) -> Option<u128> {
    let IpAddr::V6(ip) = source.to_canonical() else { return None };
    let prefix = ip.to_bits() >> 32;
    let mut entries = excerpt.cities.iter().flat_map(|city| &city.entries);
    let is_listed =
        scope(source) != Scope::Loopback && entries.any(|entry| entry.address.ip() == last_bits(ip));
    (prefix == WELL_KNOWN_NAT64 || is_listed).then_some(prefix)
}

fn may_name(source: IpAddr, named: SocketAddr) -> bool {
    named.port() != 0
        && match scope(named.ip()) {
            Scope::Public => true,
            Scope::Forbidden => false,
            local => local == scope(source),
        }
}

/// By IANA's registries of special-purpose addresses (RFC 6890). Those for documentation lead nowhere, and pass.
fn scope(ip: IpAddr) -> Scope {
    match ip.to_canonical() {
        ip if ip.is_loopback() => Scope::Loopback,
        IpAddr::V4(ip) => match ip.octets() {
            [0 | 224.., ..] | [169, 254, ..] | [192, 0, 0, _] => Scope::Forbidden,
            [10, ..] | [100, 64..128, ..] | [172, 16..32, ..] | [192, 168, ..] | [198, 18 | 19, ..] => {
                Scope::Private(ip.octets()[0])
            }
            _ => Scope::Public,
        },
        IpAddr::V6(ip) if ip.to_bits() >> 32 == WELL_KNOWN_NAT64 => scope(last_bits(ip).into()),
        IpAddr::V6(ip) => match ip.segments() {
            // Teredo and 6to4 wrap any IPv4 address.
            [0x2001, 0, ..] | [0x2002, ..] => Scope::Forbidden,
            [0x2000..0x4000, ..] => Scope::Public,
            [0xfc00..0xfe00, ..] => Scope::Private(0xfc),
            _ => Scope::Forbidden,
        },
    }
}

fn last_bits(ip: Ipv6Addr) -> Ipv4Addr {
    Ipv4Addr::from_bits(ip.to_bits() as u32)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::directory::{CityId, CitySample, Edition, Entry, RegionId};

    fn kept(source: &str, named: &[&str]) -> Vec<String> {
        let at = |ip: &str| SocketAddr::new(ip.parse().unwrap(), 443);
        let entries = named.iter().map(|ip| Entry { address: at(ip), zone: None }).collect();
        let mut excerpt = Excerpt {
            edition: Edition(1),
            cities: vec![CitySample { id: CityId(1), region: RegionId(0), size: 1, entries }],
        };
        localise(&mut excerpt, at(source));
        excerpt
            .cities
            .iter()
            .flat_map(|city| &city.entries)
            .map(|entry| entry.address.ip().to_string())
            .collect()
    }

    #[test]
    fn an_edge_names_only_public_addresses_and_those_of_its_own_block() {
        let named = Vec::from_iter(
            "192.0.2.9 2001:db8::9 127.0.0.1 10.1.2.3 172.16.0.1 192.168.1.1 100.64.0.1 198.18.0.1 169.254.0.9 0.0.0.0 \
             224.0.0.251 255.255.255.255 192.0.0.4 :: fe80::1 fd00::1 ff02::1 ::ffff:192.168.1.1 64:ff9b::c0a8:101 \
             ::192.168.1.1 2002:c0a8:101:: 2001:0:c0a8:101::"
                .split_whitespace(),
        );
        for source in ["198.51.100.1", "2001:db8::1:2", "169.254.0.1"] {
            assert_eq!(kept(source, &named), ["192.0.2.9", "2001:db8::9"]);
        }
        assert_eq!(kept("10.9.9.9", &named)[2..], ["10.1.2.3"]);
        assert_eq!(kept("::1", &named)[2..], ["127.0.0.1"]);
        assert_eq!(kept("fd12::1", &named)[2..], ["fd00::1"]);
    }

    #[test]
    fn behind_nat64_every_edge_gets_the_prefix_of_the_one_that_was_reached() {
        let named = ["192.0.2.1", "192.0.2.2", "10.0.0.1"];
        assert_eq!(kept("64:ff9b::c633:6401", &named), ["64:ff9b::c000:201", "64:ff9b::c000:202"]);
        assert_eq!(kept("2001:db8:64::c000:202", &named), ["2001:db8:64::c000:201", "2001:db8:64::c000:202"]);
    }
}
