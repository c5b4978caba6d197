//! Asks a pool's name servers in their order, with the patience of the C library.

use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr};
use std::sync::OnceLock;
use std::time::Duration;

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use hickory_resolver::Hosts;
use hickory_resolver::proto::op::{Message, Query, ResponseCode};
use hickory_resolver::proto::rr::{Name, RData, Record, RecordType};
use tokio::time::timeout;

use super::exchange;
use super::machine::{self, Patience, ResolvConf};

/// The longest chain of aliases that is followed. It ends a loop.
const MOST_ALIASES: usize = 16;

/// Made for each round of questions, so that nothing is cached and changes of the machine's files are followed.
pub(super) struct Servers {
    hosts: Hosts,
    /// Absent if the pool states its `resolvers`.
    resolv_conf: Option<ResolvConf>,
    addresses: Vec<SocketAddr>,
    patience: Patience,
    /// The first server that gave any reply. The round's later questions need not each wait for the dead ones before it.
    first_heard: OnceLock<usize>,
}

pub(super) enum Reply {
    /// With any aliases. It is empty if the name has only records of other kinds.
    Records(Vec<Record>),
    NoSuchName,
    Failed(String),
}

/// What one server's reply is worth.
enum Word {
    Final(Reply),
    /// It is empty, from a server that claims neither to own the name nor to have looked for it.
    Lame,
    Useless(String),
}

impl Servers {
    /// With none `stated`, those of the machine. It reads files.
    pub(super) fn new(stated: Vec<SocketAddr>) -> Result<Self, String> {
        let resolv_conf = stated.is_empty().then(ResolvConf::read).transpose()?;
        let (addresses, patience) = match &resolv_conf {
            Some(resolv_conf) => (resolv_conf.servers(), resolv_conf.patience()),
            None => (stated, Patience { timeout: Duration::from_secs(5), attempts: 2 }),
        };
        Ok(Self { hosts: machine::hosts()?, resolv_conf, addresses, patience, first_heard: OnceLock::new() })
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

    /// What the machine's other sources have for a name that DNS does not know, unless the pool has its own servers.
    pub(super) async fn known_elsewhere(&self, name: &Name) -> Vec<IpAddr> {
        if self.resolv_conf.is_none() {
            return Vec::new();
        }
        let name = name.to_ascii();
        tokio::task::spawn_blocking(move || machine::ask_other_sources(&name)).await.unwrap_or_default()
    }

    /// The answer of the first server that has one. No search domain is added.
    pub(super) async fn ask(&self, name: &Name, kind: RecordType) -> Reply {
        let mut owner = name.clone();
        owner.set_fqdn(true);
        if owner.is_localhost() {
            return Reply::Records(loopback(&owner));
        }
        let mut records = Vec::new();
        while records.len() < MOST_ALIASES {
            let answers = match self.ask_in_turn(Query::query(owner.clone(), kind)).await {
                Reply::Records(answers) => answers,
                Reply::NoSuchName => return Reply::NoSuchName,
                Reply::Failed(cause) => return Reply::Failed(format!("{kind} records of {name}: {cause}")),
            };
            let asked = owner.clone();
            while records.len() < MOST_ALIASES
                && let Some((alias, target)) = alias_of(&owner, &answers)
            {
                records.push(alias.clone());
                owner = target.clone();
            }
            let is_wanted = |record: &Record| record.name == owner && record.record_type() == kind;
            let is_loop = records.len() >= MOST_ALIASES;
            // A server that does not recurse gives an alias without its target's records.
            if !is_loop && (owner == asked || answers.iter().any(is_wanted)) {
                records.extend(answers.into_iter().filter(is_wanted));
                return Reply::Records(records);
            }
        }
        Reply::Failed(format!("the aliases of {name} have no end"))
    }

    async fn ask_in_turn(&self, question: Query) -> Reply {
        let Patience { timeout: turn, attempts } = self.patience;
        let question = &question;
        let ask = |(index, &server): (usize, &SocketAddr)| async move {
            (index, timeout(turn * attempts, exchange::ask(server, question)).await)
        };
        let mut unasked = self.addresses.iter().enumerate().skip(*self.first_heard.get().unwrap_or(&0));
        let mut asked = FuturesUnordered::new();
        let mut failures = Vec::new();
        loop {
            asked.extend(unasked.next().map(ask));
            let Ok(ended) = timeout(turn, asked.next()).await else { continue };
            let Some((index, outcome)) = ended else { break };
            let word = match outcome {
                Ok(Ok(reply)) => {
                    self.first_heard.get_or_init(|| index);
                    weigh(reply)
                }
                Ok(Err(error)) => Word::Useless(error.to_string()),
                Err(_) => Word::Useless("no reply in time".into()),
            };
            match word {
                Word::Final(reply) => return reply,
                Word::Lame => {}
                Word::Useless(cause) => failures.push(format!("{}: {cause}", self.addresses[index])),
            }
        }
        // Simple servers set neither flag on any reply.
        if failures.is_empty() { Reply::Records(Vec::new()) } else { Reply::Failed(failures.join(", ")) }
    }
}

fn weigh(reply: Message) -> Word {
    let has_authority = |kind| reply.authorities.iter().any(|record| record.record_type() == kind);
    match reply.metadata.response_code {
        ResponseCode::NXDomain => Word::Final(Reply::NoSuchName),
        ResponseCode::NoError if !reply.answers.is_empty() || has_authority(RecordType::SOA) => {
            Word::Final(Reply::Records(reply.answers))
        }
        // RFC 2308 section 2.2 tells a referral from an empty answer so.
        ResponseCode::NoError if has_authority(RecordType::NS) => {
            Word::Useless("it refers to other servers".into())
        }
        ResponseCode::NoError if reply.metadata.authoritative || reply.metadata.recursion_available => {
            Word::Final(Reply::Records(Vec::new()))
        }
        ResponseCode::NoError => Word::Lame,
        failure => Word::Useless(failure.to_string()),
    }
}

fn alias_of<'a>(name: &Name, answers: &'a [Record]) -> Option<(&'a Record, &'a Name)> {
    answers.iter().find_map(|record| match &record.data {
        RData::CNAME(target) if record.name == *name => Some((record, &target.0)),
        _ => None,
    })
}

/// RFC 6761 section 6.3.
fn loopback(name: &Name) -> Vec<Record> {
    let addresses = [IpAddr::from(Ipv4Addr::LOCALHOST), Ipv6Addr::LOCALHOST.into()];
    addresses.map(|address| Record::from_rdata(name.clone(), u32::MAX, address.into())).into()
}
