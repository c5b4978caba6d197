//! What this machine's files say about names.

use std::net::{IpAddr, Ipv4Addr, SocketAddr, ToSocketAddrs};
use std::time::Duration;
use std::{env, fs, io};

use hickory_resolver::Hosts;
use hickory_resolver::proto::rr::Name;

use crate::config::ResolverAddress;

pub(super) fn hosts() -> Result<Hosts, String> {
    let mut hosts = Hosts::default();
    hosts.read_hosts_conf(read("/etc/hosts")?.as_bytes()).map_err(|error| error.to_string())?;
    Ok(hosts)
}

/// Asks the C library, if nsswitch.conf(5) gives it sources beside the hosts file and DNS, such as mDNS or LDAP. It blocks.
pub(super) fn ask_other_sources(name: &str) -> Vec<IpAddr> {
    let text = read("/etc/nsswitch.conf").unwrap_or_default();
    let line = text.lines().find_map(|line| line.split('#').next()?.trim().strip_prefix("hosts:"));
    if line.unwrap_or_default().split_whitespace().all(|source| matches!(source, "files" | "dns")) {
        return Vec::new();
    }
    let mut addresses: Vec<_> = (name, 0).to_socket_addrs().into_iter().flatten().map(|it| it.ip()).collect();
    addresses.sort();
    addresses.dedup();
    addresses
}

/// The options of resolv.conf(5) with these names.
#[derive(Clone, Copy)]
pub(super) struct Patience {
    /// How long a server is waited for before the next is asked too.
    pub(super) timeout: Duration,
    /// Its reply still counts for so many timeouts.
    pub(super) attempts: u32,
}

/// As resolv.conf(5) describes it.
pub(super) struct ResolvConf {
    config: resolv_conf::Config,
    /// The library's list lacks those whose interface has a name such as `eth0.7`.
    servers: Vec<SocketAddr>,
}

impl ResolvConf {
    pub(super) fn read() -> Result<Self, String> {
        let mut text = read("/etc/resolv.conf")?;
        for (variable, keyword) in [("LOCALDOMAIN", "search"), ("RES_OPTIONS", "options")] {
            if let Ok(value) = env::var(variable) {
                text += &format!("\n{keyword} {value}");
            }
        }
        // The C library, too, skips what it cannot read.
        let (config, _) = resolv_conf::Config::parse_with_errors(text.as_bytes());
        let server = |line: &str| {
            let address =
                line.strip_prefix("nameserver")?.split([';', '#']).next()?.split_whitespace().next()?;
            ResolverAddress::on_usual_port(address)
        };
        Ok(Self { config, servers: text.lines().filter_map(|line| server(line.trim_start())).collect() })
    }

    pub(super) fn servers(&self) -> Vec<SocketAddr> {
        if self.servers.is_empty() { vec![(Ipv4Addr::LOCALHOST, 53).into()] } else { self.servers.clone() }
    }

    /// Within the C library's bounds.
    pub(super) fn patience(&self) -> Patience {
        let timeout = Duration::from_secs(self.config.timeout.clamp(1, 30).into());
        Patience { timeout, attempts: self.config.attempts.clamp(1, 5) }
    }

    /// The full names that `name` may mean, in the order in which they are tried.
    pub(super) fn meanings(&self, name: &Name) -> Vec<Name> {
        if name.is_fqdn() {
            return vec![name.clone()];
        }
        let mut domains: Vec<_> = self.config.get_last_search_or_domain().cloned().collect();
        if domains.is_empty() {
            domains.extend(self.config.get_system_domain());
        }
        let within = |domain: &String| {
            Name::from_ascii(format!("{}.{}", name.to_ascii(), domain.trim_start_matches('.'))).ok()
        };
        let mut meanings: Vec<_> = domains.iter().filter_map(within).collect();
        let dots = name.iter().skip(1).count();
        if dots >= self.config.ndots as usize {
            meanings.insert(0, name.clone());
        } else if dots > 0 || !self.config.no_tld_query || meanings.is_empty() {
            meanings.push(name.clone());
        }
        meanings
    }
}

/// A file that is missing says nothing, and a comment may be in any encoding.
fn read(path: &str) -> Result<String, String> {
    match fs::read(path) {
        Ok(bytes) => Ok(String::from_utf8_lossy(&bytes).into_owned()),
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(String::new()),
        Err(error) => Err(format!("cannot read {path}: {error}")),
    }
}
