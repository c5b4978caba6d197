//! Follows the A and AAAA records of a name, or its SRV records and those of their targets.
//!
//! Each question keeps its own last good answer, so trouble with one takes no address away.

use std::collections::HashMap;
use std::net::{IpAddr, SocketAddr};
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use futures_util::future::join_all;
use hickory_resolver::proto::rr::{Name, RData, RecordType};
use http::uri::Authority;
use parking_lot::Mutex;
use tokio::sync::Semaphore;
use tokio::time::{Instant, sleep};

use super::servers::Servers;
use super::system;
use crate::backend::endpoint::{Endpoint, Listing};
use crate::config::{Address, BackendUrl, Place};

/// The bounds on a TTL. Docker gives 600 s to addresses that change at any time.
const SHORTEST_TTL: Duration = Duration::from_secs(1);
const LONGEST_TTL: Duration = Duration::from_secs(30);
/// A server that is starting may deny a name, so that counts only when it has been said this often in a row.
const DENIALS: u8 = 3;
/// Once one family of addresses has come, the other is waited for this long. Some servers drop questions for AAAA.
const OTHER_FAMILY: Duration = Duration::from_millis(500);
const TARGETS_AT_ONCE: usize = 16;
const FAMILIES: [RecordType; 2] = [RecordType::A, RecordType::AAAA];

type Answers = HashMap<(Name, RecordType), Answer>;

#[derive(Clone)]
struct Answer {
    records: Vec<RData>,
    /// Of an answer that the system gave.
    canonical_name: Option<String>,
    denials: u8,
}

impl Answer {
    fn new(mut records: Vec<RData>, canonical_name: Option<String>) -> Option<Self> {
        // Servers shuffle them.
        records.sort_by_cached_key(RData::to_string);
        records.dedup();
        (!records.is_empty()).then_some(Self { records, canonical_name, denials: 0 })
    }
}

/// One look at all of a URL's records.
struct Round<'a> {
    earlier: &'a Answers,
    found: Mutex<Found>,
}

struct Found {
    answers: Answers,
    ttl: Duration,
    trouble: Option<String>,
    /// Whether some name gave no records.
    has_gap: bool,
}

/// With no `resolvers`, the system is asked. While it `is_urgent`, no TTL is waited for.
pub(super) async fn follow(
    url: BackendUrl,
    resolvers: Vec<SocketAddr>,
    is_urgent: Arc<AtomicBool>,
    report: impl Fn(Result<Vec<Listing>, String>),
) {
    let mut answers = Answers::new();
    loop {
        let mut ttl = LONGEST_TTL;
        let mut is_settled = false;
        match look_up(&url, resolvers.clone(), &answers).await {
            Ok((listings, found)) => {
                if found.trouble.is_none() || !listings.is_empty() && differ(&answers, &found.answers) {
                    report(Ok(listings));
                }
                is_settled = found.trouble.is_none() && !found.has_gap;
                if let Some(cause) = found.trouble {
                    report(Err(cause));
                }
                ttl = found.ttl.max(SHORTEST_TTL);
                answers = found.answers;
            }
            Err(cause) => report(Err(cause)),
        }
        let due = Instant::now() + ttl;
        // One dead target among hundreds must not have them all looked up every second.
        sleep(ttl.min(SHORTEST_TTL * (1 + answers.len() / TARGETS_AT_ONCE) as u32)).await;
        while Instant::now() < due && is_settled && !is_urgent.load(Relaxed) {
            sleep(SHORTEST_TTL).await;
        }
    }
}

fn differ(old: &Answers, new: &Answers) -> bool {
    old.len() != new.len()
        || new.iter().any(|(question, new)| old.get(question).is_none_or(|old| old.records != new.records))
}

async fn look_up(
    url: &BackendUrl,
    resolvers: Vec<SocketAddr>,
    earlier: &Answers,
) -> Result<(Vec<Listing>, Found), String> {
    let found = Found { answers: Answers::new(), ttl: LONGEST_TTL, trouble: None, has_gap: false };
    let round = Round { earlier, found: found.into() };
    let authority = authority(url).map_err(|error| error.to_string())?;
    let endpoint = |ip, port| Endpoint {
        scheme: url.scheme,
        address: Address::Tcp(SocketAddr::new(ip, port)),
        authority: authority.clone(),
    };
    let listings = match &url.place {
        Place::At(address) => vec![Endpoint::at(url.scheme, address.clone()).into()],
        Place::Host(name, port) => {
            let records = if resolvers.is_empty() {
                round.system_addresses(name).await
            } else {
                round.addresses(&servers(resolvers).await?, name).await
            };
            records.iter().filter_map(RData::ip_addr).map(|ip| endpoint(ip, *port).into()).collect()
        }
        Place::Service(name) => round.service(&servers(resolvers).await?, name, endpoint).await,
    };
    Ok((listings, round.found.into_inner()))
}

async fn servers(stated: Vec<SocketAddr>) -> Result<Servers, String> {
    tokio::task::spawn_blocking(|| Servers::new(stated)).await.map_err(|error| error.to_string())?
}

/// A service's certificate is for its own domain, since DNS could name any target (RFC 9525 section 6.1.1).
fn authority(url: &BackendUrl) -> Result<Authority, http::uri::InvalidUri> {
    match &url.place {
        Place::At(address) => Ok(Endpoint::at(url.scheme, address.clone()).authority),
        Place::Host(name, port) if *port == url.scheme.default_port() => name.to_ascii().parse(),
        Place::Host(name, port) => format!("{}:{port}", name.to_ascii()).parse(),
        Place::Service(name) => {
            let labels = name.iter().skip_while(|label| label.starts_with(b"_")).count();
            name.trim_to(labels.max(1)).to_ascii().trim_end_matches('.').parse()
        }
    }
}

impl Round<'_> {
    async fn service(
        &self,
        servers: &Servers,
        name: &Name,
        endpoint: impl Fn(IpAddr, u16) -> Endpoint,
    ) -> Vec<Listing> {
        let reply = self.ask(servers, name, RecordType::SRV).await;
        let records = self.believe(name, [(RecordType::SRV, reply)]);
        let turns = Semaphore::new(TARGETS_AT_ONCE);
        let mut targets = Vec::new();
        for record in records {
            // A target of "." says that there is no such service.
            if let RData::SRV(record) = record
                && !record.target.is_root()
            {
                let turns = &turns;
                targets.push(async move {
                    let _turn = turns.acquire().await;
                    (self.addresses(servers, &record.target).await, record)
                });
            }
        }
        let mut listings = Vec::new();
        for (addresses, record) in join_all(targets).await {
            listings.extend(addresses.iter().filter_map(RData::ip_addr).map(|ip| Listing {
                endpoint: endpoint(ip, record.port),
                priority: record.priority,
                weight: record.weight.max(1).into(),
            }));
        }
        listings
    }

    /// The system tells no TTL, so it is asked as often as the shortest would have it.
    async fn system_addresses(&self, name: &Name) -> Vec<RData> {
        let last = self.earlier.get(&(name.clone(), RecordType::ANY));
        let reply = system::look_up(&name.to_ascii(), last.and_then(|it| it.canonical_name.as_deref())).await;
        let answer = |host: system::Host| {
            Answer::new(host.addresses.into_iter().map(RData::from).collect(), host.canonical_name)
        };
        self.found.lock().ttl = SHORTEST_TTL;
        self.believe(name, [(RecordType::ANY, reply.map(|host| host.and_then(answer)))])
    }

    /// A name in the hosts file has only the addresses there.
    async fn addresses(&self, servers: &Servers, name: &Name) -> Vec<RData> {
        let listed = FAMILIES.map(|family| servers.listed(name, family)).concat();
        if !listed.is_empty() {
            return listed;
        }
        let has_come = Semaphore::new(0);
        let [four, six] = FAMILIES.map(|family| self.ask_family(servers, name, family, &has_come));
        let (four, six) = tokio::join!(four, six);
        self.believe(name, [(RecordType::A, four), (RecordType::AAAA, six)])
    }

    async fn ask_family(
        &self,
        servers: &Servers,
        name: &Name,
        family: RecordType,
        has_come: &Semaphore,
    ) -> Result<Option<Answer>, String> {
        let too_late = async {
            let _ = has_come.acquire().await;
            sleep(OTHER_FAMILY).await;
        };
        tokio::select! {
            biased;
            reply = self.ask(servers, name, family) => {
                has_come.add_permits(matches!(reply, Ok(Some(_))).into());
                reply
            }
            () = too_late, if !self.earlier.contains_key(&(name.clone(), family)) => Ok(None),
        }
    }

    /// `None` if the server says that there are no such records.
    async fn ask(&self, servers: &Servers, name: &Name, kind: RecordType) -> Result<Option<Answer>, String> {
        let records = servers.ask(name, kind).await?;
        let ttls = records.iter().map(|record| Duration::from_secs(record.ttl.into()));
        let mut found = self.found.lock();
        found.ttl = ttls.fold(found.ttl, Duration::min);
        let asked_for = records.into_iter().filter(|record| record.record_type() == kind);
        Ok(Answer::new(asked_for.map(|record| record.data).collect(), None))
    }

    /// The records that a name is taken to have, after these replies about it.
    fn believe<const N: usize>(
        &self,
        name: &Name,
        replies: [(RecordType, Result<Option<Answer>, String>); N],
    ) -> Vec<RData> {
        let exists = replies.iter().any(|(_, reply)| matches!(reply, Ok(Some(_))));
        let mut found = self.found.lock();
        found.has_gap |= !exists;
        let mut records = Vec::new();
        for (kind, reply) in replies {
            let question = (name.clone(), kind);
            let answer = match (reply, self.earlier.get(&question)) {
                (Ok(Some(answer)), _) => answer,
                (Ok(None), Some(last)) if !exists && last.denials + 1 < DENIALS => {
                    Answer { denials: last.denials + 1, ..last.clone() }
                }
                (Ok(None), _) => continue,
                // Some servers fail every question about a family that they do not serve.
                (Err(_), None) if exists => continue,
                (Err(cause), last) => {
                    found.trouble = Some(cause);
                    let Some(last) = last else { continue };
                    last.clone()
                }
            };
            records.extend_from_slice(&answer.records);
            found.answers.insert(question, answer);
        }
        records
    }
}
