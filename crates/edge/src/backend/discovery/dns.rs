//! Follows the A and AAAA records of a name, or its SRV records and those of their targets.
//!
//! Each question keeps its own last good answer, so trouble with one takes no address away.

use std::collections::HashMap;
use std::net::{IpAddr, SocketAddr};
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use futures_util::future::{join_all, maybe_done};
use hickory_resolver::proto::rr::{Name, RData, RecordType};
use http::uri::Authority;
use parking_lot::Mutex;
use tokio::sync::Semaphore;
use tokio::time::{Instant, sleep, timeout};

use super::servers::{Reply, Servers};
use crate::backend::endpoint::{Endpoint, Listing};
use crate::config::{Address, BackendUrl, Place};

/// The bounds on a TTL. Docker gives 600 s to addresses that change at any time.
const SHORTEST_TTL: Duration = Duration::from_secs(1);
const LONGEST_TTL: Duration = Duration::from_secs(30);
/// A server that is starting may deny a name, so that counts only when it has been said this often in a row.
const DENIALS: u8 = 3;
/// Once IPv4 addresses have come, IPv6 ones are waited for this long. Some servers drop those questions.
const OTHER_FAMILY: Duration = Duration::from_millis(500);
const TARGETS_AT_ONCE: usize = 16;
const FAMILIES: [RecordType; 2] = [RecordType::A, RecordType::AAAA];

type Answers = HashMap<(Name, RecordType), Answer>;

/// For each kind of record that was asked for: the records, that there are none, or why that is not known.
type Replies = Vec<(RecordType, Result<Option<Answer>, String>)>;

#[derive(Clone)]
struct Answer {
    /// The name that was asked about, with its search domain.
    full_name: Name,
    records: Vec<RData>,
    denials: u8,
}

impl Answer {
    fn outlasts_a_denial(&self) -> bool {
        self.denials + 1 < DENIALS
    }
}

/// One look at all of a URL's records.
struct Round<'a> {
    servers: Servers,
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

/// With no `resolvers`, those of the machine are asked. While it `is_urgent`, no TTL is waited for.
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
    let made = tokio::task::spawn_blocking(|| Servers::new(resolvers));
    let servers = made.await.map_err(|error| error.to_string())??;
    let found = Found { answers: Answers::new(), ttl: LONGEST_TTL, trouble: None, has_gap: false };
    let round = Round { servers, earlier, found: found.into() };
    let authority = authority(url).map_err(|error| error.to_string())?;
    let endpoint = |ip, port| Endpoint {
        scheme: url.scheme,
        address: Address::Tcp(SocketAddr::new(ip, port)),
        authority: authority.clone(),
    };
    let listings = match &url.place {
        Place::At(address) => vec![Endpoint::at(url.scheme, address.clone()).into()],
        Place::Host(name, port) => {
            round.addresses(name).await.into_iter().map(|ip| endpoint(ip, *port).into()).collect()
        }
        Place::Service(name) => round.service(name, endpoint).await,
    };
    Ok((listings, round.found.into_inner()))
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
    async fn service(&self, name: &Name, endpoint: impl Fn(IpAddr, u16) -> Endpoint) -> Vec<Listing> {
        let ask = |full_name| async move {
            let reply = self.servers.ask(&full_name, RecordType::SRV).await;
            vec![(RecordType::SRV, self.read(&full_name, RecordType::SRV, reply))]
        };
        let records = self.search(name, ask).await;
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
                    (self.addresses(&record.target).await, record)
                });
            }
        }
        let mut listings = Vec::new();
        for (addresses, record) in join_all(targets).await {
            listings.extend(addresses.into_iter().map(|ip| Listing {
                endpoint: endpoint(ip, record.port),
                priority: record.priority,
                weight: record.weight.max(1).into(),
            }));
        }
        listings
    }

    /// A name in the hosts file has only the addresses there.
    async fn addresses(&self, name: &Name) -> Vec<IpAddr> {
        let mut records = FAMILIES.map(|family| self.servers.listed(name, family)).concat();
        if records.is_empty() {
            records = self.search(name, |full_name| self.ask_families(name, full_name)).await;
        }
        if records.is_empty() && self.found.lock().trouble.is_none() {
            return self.servers.known_elsewhere(name).await;
        }
        records.iter().filter_map(RData::ip_addr).collect()
    }

    /// Goes on to a name's next meaning only if this one is known to have no records. The next may be a stranger's.
    async fn search<F: Future<Output = Replies>>(&self, name: &Name, ask: impl Fn(Name) -> F) -> Vec<RData> {
        let mut replies = Replies::new();
        for full_name in self.servers.meanings(name) {
            let is_trusted = [RecordType::A, RecordType::AAAA, RecordType::SRV]
                .iter()
                .filter_map(|&kind| self.earlier.get(&(name.clone(), kind)))
                .any(|last| last.full_name == full_name && last.outlasts_a_denial());
            replies = ask(full_name).await;
            if is_trusted || !replies.iter().all(|(_, reply)| matches!(reply, Ok(None))) {
                break;
            }
        }
        self.believe(name, replies)
    }

    async fn ask_families(&self, name: &Name, full_name: Name) -> Replies {
        let mut six = pin!(maybe_done(self.servers.ask(&full_name, RecordType::AAAA)));
        let mut four = pin!(self.servers.ask(&full_name, RecordType::A));
        let four = tokio::select! {
            reply = &mut four => reply,
            () = &mut six => four.await,
        };
        // Only this denial is of the name. Some servers deny any name that is asked for its AAAA (RFC 4074 section 4.2).
        if matches!(four, Reply::NoSuchName) {
            return FAMILIES.map(|family| (family, Ok(None))).into();
        }
        let four = self.read(&full_name, RecordType::A, four);
        if matches!(four, Ok(Some(_))) && !self.earlier.contains_key(&(name.clone(), RecordType::AAAA)) {
            _ = timeout(OTHER_FAMILY, &mut six).await;
        } else {
            six.as_mut().await;
        }
        let six = six.take_output().map_or(Ok(None), |reply| self.read(&full_name, RecordType::AAAA, reply));
        vec![(RecordType::A, four), (RecordType::AAAA, six)]
    }

    /// Notes a reply's TTL, and keeps the records that were asked for.
    fn read(&self, full_name: &Name, kind: RecordType, reply: Reply) -> Result<Option<Answer>, String> {
        let all = match reply {
            Reply::Records(all) => all,
            Reply::NoSuchName => return Ok(None),
            Reply::Failed(cause) => return Err(cause),
        };
        let ttls = all.iter().map(|record| Duration::from_secs(record.ttl.into()));
        let mut found = self.found.lock();
        found.ttl = ttls.fold(found.ttl, Duration::min);
        let mut records: Vec<_> =
            all.into_iter().filter(|it| it.record_type() == kind).map(|it| it.data).collect();
        // Servers shuffle them.
        records.sort_by_cached_key(RData::to_string);
        Ok((!records.is_empty()).then(|| Answer { full_name: full_name.clone(), records, denials: 0 }))
    }

    /// The records that a name is taken to have, after these replies about it. All are of one full name.
    fn believe(&self, name: &Name, mut replies: Replies) -> Vec<RData> {
        replies.sort_by_key(|(kind, _)| *kind);
        let owner =
            replies.iter().find_map(|(_, reply)| Some(reply.as_ref().ok()?.as_ref()?.full_name.clone()));
        let exists = owner.is_some();
        let is_the_owners = |last: &&Answer| owner.as_ref().is_none_or(|owner| *owner == last.full_name);
        let mut found = self.found.lock();
        found.has_gap |= !exists;
        let mut records = Vec::new();
        for (kind, reply) in replies {
            let question = (name.clone(), kind);
            let answer = match (reply, self.earlier.get(&question).filter(is_the_owners)) {
                (Ok(Some(answer)), _) => answer,
                (Ok(None), Some(last)) if !exists && last.outlasts_a_denial() => {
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
