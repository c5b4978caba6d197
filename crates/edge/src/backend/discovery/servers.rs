//! Asks a pool's name servers, one at a time.

use std::net::SocketAddr;
use std::sync::OnceLock;
use std::time::Duration;

use hickory_resolver::config::{NameServerConfig, ResolveHosts, ResolverConfig};
use hickory_resolver::net::runtime::TokioRuntimeProvider;
use hickory_resolver::net::{DnsError, NetError};
use hickory_resolver::proto::op::Query;
use hickory_resolver::proto::rr::{Name, RData, Record, RecordType};
use hickory_resolver::{Hosts, TokioResolver};

use super::machine::{self, ResolvConf};

const QUESTION_TIMEOUT: Duration = Duration::from_secs(2);

/// Made for each round of questions, so that nothing is cached and changes of the machine's files are followed.
pub(super) struct Servers {
    hosts: Hosts,
    /// Absent if the pool states its `resolvers`.
    resolv_conf: Option<ResolvConf>,
    /// Each server over UDP and then over TCP, in the order given. One resolver for all would stop at REFUSED, and
    /// would not turn to TCP after an answer that was cut in mid-record.
    ways: Vec<TokioResolver>,
    /// The first way that gave any reply. The round's later questions need not each wait for the dead ones before it.
    first_heard: OnceLock<usize>,
}

pub(super) enum Reply {
    /// With any aliases. It is empty if the name has only records of other kinds.
    Records(Vec<Record>),
    NoSuchName,
    Failed(String),
}

impl Servers {
    /// With none `stated`, those of the machine. It reads files.
    pub(super) fn new(stated: Vec<SocketAddr>) -> Result<Self, String> {
        let resolv_conf = stated.is_empty().then(ResolvConf::read).transpose()?;
        let addresses = resolv_conf.as_ref().map_or(stated, ResolvConf::servers);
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
        Ok(Self { hosts: machine::hosts()?, resolv_conf, ways, first_heard: OnceLock::new() })
    }

    /// The full names that `name` may mean, in the order in which they are tried.
    pub(super) fn meanings(&self, name: &Name) -> Vec<Name> {
        match &self.resolv_conf {
            Some(resolv_conf) => resolv_conf.meanings(name),
            None => vec![name.clone()],
        }
    }

    /// What the hosts file has for a name.
    pub(super) fn listed(&self, name: &Name, kind: RecordType) -> Vec<RData> {
        let lookup = self.hosts.lookup_static_host(&Query::query(name.clone(), kind));
        lookup.iter().flat_map(|it| it.answers()).map(|record| record.data.clone()).collect()
    }

    /// The answer of the first server that has one. No search domain is added.
    pub(super) async fn ask(&self, name: &Name, kind: RecordType) -> Reply {
        let mut absolute = name.clone();
        absolute.set_fqdn(true);
        let mut failures = Vec::new();
        for (index, way) in self.ways.iter().enumerate().skip(*self.first_heard.get().unwrap_or(&0)) {
            let outcome = way.lookup(absolute.clone(), kind).await;
            if matches!(outcome, Ok(_) | Err(NetError::Dns(_))) {
                self.first_heard.get_or_init(|| index);
            }
            match outcome {
                Ok(lookup) => return Reply::Records(lookup.answers().to_vec()),
                Err(error) if error.is_nx_domain() => return Reply::NoSuchName,
                // RFC 2308 section 2.2 tells a referral from an empty answer so.
                Err(NetError::Dns(DnsError::NoRecordsFound(empty)))
                    if empty.ns.is_some() && empty.soa.is_none() =>
                {
                    failures.push("it refers to other servers".into());
                }
                Err(error) if error.is_no_records_found() => return Reply::Records(Vec::new()),
                Err(error) => failures.push(error.to_string()),
            }
        }
        Reply::Failed(format!("{kind} records of {name}: {}", failures.join(", ")))
    }
}
