//! Questions that the C library cannot ask: for SRV records, or of a pool's own `resolvers`. No search domain is added.

use std::fs;
use std::net::SocketAddr;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use hickory_resolver::config::{NameServerConfig, ResolveHosts, ResolverConfig};
use hickory_resolver::net::runtime::TokioRuntimeProvider;
use hickory_resolver::proto::op::Query;
use hickory_resolver::proto::rr::{Name, RData, Record, RecordType};
use hickory_resolver::{Hosts, TokioResolver};

const QUESTION_TIMEOUT: Duration = Duration::from_secs(2);

/// Made for each round of questions, so that nothing is cached and changes of the machine's files are followed.
pub(super) struct Servers {
    hosts: Hosts,
    /// Each server over UDP and then over TCP, in the order given. One resolver for all would stop at REFUSED, and
    /// would not turn to TCP after an answer that was cut in mid-record.
    ways: Vec<TokioResolver>,
    /// The way that gave a service's records. Its targets need not each wait for the dead servers before that.
    first: AtomicUsize,
}

impl Servers {
    /// With none `stated`, those of the machine. It reads files.
    pub(super) fn new(stated: Vec<SocketAddr>) -> Result<Self, String> {
        let addresses = if stated.is_empty() { of_the_machine()? } else { stated };
        let mut hosts = Hosts::default();
        hosts.read_hosts_conf(read("/etc/hosts")?.as_bytes()).map_err(|error| error.to_string())?;
        let mut ways = Vec::new();
        for address in addresses {
            for mut server in [NameServerConfig::udp(address.ip()), NameServerConfig::tcp(address.ip())] {
                server.connections.iter_mut().for_each(|connection| connection.port = address.port());
                let config = ResolverConfig::from_name_servers(vec![server]);
                let mut builder = TokioResolver::builder_with_config(config, TokioRuntimeProvider::default());
                let options = builder.options_mut();
                options.timeout = QUESTION_TIMEOUT;
                options.attempts = 0;
                options.use_hosts_file = ResolveHosts::Never;
                ways.push(builder.build().map_err(|error| error.to_string())?);
            }
        }
        Ok(Self { hosts, ways, first: 0.into() })
    }

    /// What the hosts file has for a name.
    pub(super) fn listed(&self, name: &Name, kind: RecordType) -> Vec<RData> {
        let lookup = self.hosts.lookup_static_host(&Query::query(name.clone(), kind));
        lookup.iter().flat_map(|it| it.answers()).map(|record| record.data.clone()).collect()
    }

    /// The answer of the first server that has one, with any aliases. It is empty if there are no such records.
    pub(super) async fn ask(&self, name: &Name, kind: RecordType) -> Result<Vec<Record>, String> {
        let mut absolute = name.clone();
        absolute.set_fqdn(true);
        let mut failures = Vec::new();
        for (index, way) in self.ways.iter().enumerate().skip(self.first.load(Relaxed)) {
            match way.lookup(absolute.clone(), kind).await {
                Ok(lookup) => {
                    if kind == RecordType::SRV {
                        self.first.store(index, Relaxed);
                    }
                    return Ok(lookup.answers().to_vec());
                }
                Err(error) if error.is_no_records_found() => return Ok(Vec::new()),
                Err(error) => failures.push(error.to_string()),
            }
        }
        Err(format!("{kind} records of {name}: {}", failures.join(", ")))
    }
}

fn of_the_machine() -> Result<Vec<SocketAddr>, String> {
    // The C library, too, skips the lines that it cannot read.
    let (config, _) = resolv_conf::Config::parse_with_errors(read("/etc/resolv.conf")?.as_bytes());
    if config.nameservers.is_empty() {
        return Err("/etc/resolv.conf names no server, so give the pool `resolvers`".into());
    }
    Ok(config.nameservers.into_iter().map(|ip| SocketAddr::new(ip.into(), 53)).collect())
}

/// A file that is missing says nothing, and a comment may be in any encoding.
fn read(path: &str) -> Result<String, String> {
    match fs::read(path) {
        Ok(bytes) => Ok(String::from_utf8_lossy(&bytes).into_owned()),
        Err(error) if error.kind() == std::io::ErrorKind::NotFound => Ok(String::new()),
        Err(error) => Err(format!("cannot read {path}: {error}")),
    }
}
