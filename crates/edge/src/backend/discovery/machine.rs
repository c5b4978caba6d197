//! What this machine's files say about names.

use std::net::SocketAddr;
use std::{env, fs, io};

use hickory_resolver::Hosts;
use hickory_resolver::proto::rr::Name;

pub(super) fn hosts() -> Result<Hosts, String> {
    let mut hosts = Hosts::default();
    hosts.read_hosts_conf(read("/etc/hosts")?.as_bytes()).map_err(|error| error.to_string())?;
    Ok(hosts)
}

/// As resolv.conf(5) describes it.
pub(super) struct ResolvConf(resolv_conf::Config);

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
        Ok(Self(config))
    }

    pub(super) fn servers(&self) -> Vec<SocketAddr> {
        self.0.get_nameservers_or_local().into_iter().map(|ip| SocketAddr::new(ip.into(), 53)).collect()
    }

    /// The full names that `name` may mean, in the order in which they are tried.
    pub(super) fn meanings(&self, name: &Name) -> Vec<Name> {
        if name.is_fqdn() {
            return vec![name.clone()];
        }
        let mut domains: Vec<_> = self.0.get_last_search_or_domain().cloned().collect();
        if domains.is_empty() {
            domains.extend(self.0.get_system_domain());
        }
        let within = |domain: &String| {
            Name::from_ascii(format!("{}.{}", name.to_ascii(), domain.trim_start_matches('.'))).ok()
        };
        let mut meanings: Vec<_> = domains.iter().filter_map(within).collect();
        let dots = name.iter().skip(1).count();
        if dots >= self.0.ndots as usize {
            meanings.insert(0, name.clone());
        } else if dots > 0 || !self.0.no_tld_query || meanings.is_empty() {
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
