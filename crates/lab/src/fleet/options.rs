//! A fleet's settings, and what it tells its caller.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::Context;
use larkwire::Timeouts;
use larkwire::client::{self, Client};
use larkwire::tls::ClientTls;

use super::{Cuts, Finished, Phone};
use crate::history::{self};
use crate::link::{LinkSpec, SecondLinkUse};
use crate::map::Map;
use crate::workload::WARM_UP;
use crate::workload::{Request, Workload};

/// The servers that phones talk to.
#[derive(Clone)]
pub struct Target {
    /// Each is `HOST:PORT`.
    pub edges: Vec<String>,
    /// The name on their certificate, and the host of every request.
    pub server_name: String,
    /// The roots to trust.
    pub tls: ClientTls,
    /// Each request's time limits.
    pub timeouts: Timeouts,
    /// See [`client::Builder::silence_limit`].
    pub silence_limit: Option<Duration>,
}

impl Target {
    /// The settings of one phone's client. It resumes no other phone's TLS sessions.
    pub fn client(&self) -> client::Builder {
        let builder = Client::builder().server_name(&self.server_name).tls(self.tls.clone().fresh_sessions());
        let builder = self.silence_limit.into_iter().fold(builder, client::Builder::silence_limit);
        self.edges.iter().fold(builder.timeouts(self.timeouts), client::Builder::edge)
    }

    /// A phone on a client built from [`Target::client`].
    pub fn phone(
        &self,
        number: u32,
        client: client::Builder,
        history: Option<Arc<history::Writer>>,
    ) -> anyhow::Result<Phone> {
        let client = client.build()?;
        let authority = self.server_name.parse().context("the server name is not a host name")?;
        Ok(Phone { number, client, authority, history })
    }
}

/// What a fleet does.
#[derive(Clone)]
pub struct Options {
    /// Where it sends.
    pub target: Target,
    /// What it sends.
    pub workload: Workload,
    /// The link that each phone gets a copy of. With none, packets go straight out.
    pub link: Option<Arc<LinkSpec>>,
    /// What phones do with a second network, if they have one. Without a link it is only another source address.
    pub second_link: Option<SecondLinkUse>,
    /// Whether they take bulk responses over both networks.
    pub bulk_on_both: bool,
    /// Puts the phones in cities, whose distance from each edge adds to their links' delay.
    pub map: Option<Arc<Map>>,
    /// Run light phones, which cost less. They need a link, connect for their first request, stay at one edge and
    /// repeat no refused request. They ignore the second link, the map, minting, keys, marks, the history, cuts and the observer.
    pub light: bool,
    /// Keep to standard HTTP/3.
    pub standard: bool,
    /// Swap the workload's request and trace IDs for minted ones.
    pub mint_ids: bool,
    /// The edges add request IDs or join traces, so each request says [what they may set](history::EDGE_MAY_SET).
    pub edges_trace: bool,
    /// The time over which phones connect beforehand. With zero, and on whole trips, each connects for its first request.
    pub warm_up: Duration,
    /// At the end, send every payment again from its handle.
    pub audit: bool,
    /// Which POSTs and PATCHes are sent as payments, under a key that the client draws and can steer.
    pub client_keys: fn(&Request) -> bool,
    /// The phones that mark each PUT as safe to run late.
    pub marks_puts: fn(u32) -> bool,
    /// Where to record every call. Start it with [`history_role`](super::history_role).
    pub history: Option<Arc<history::Writer>>,
    /// How many threads run the phones.
    pub threads: usize,
    /// The most real sockets to open.
    pub sockets: usize,
    /// Lets the caller cut phones off from edges while they run.
    pub cuts: Arc<Cuts>,
    /// Told of each of the workload's requests as it ends.
    pub observer: Option<Arc<Observer>>,
}

impl Options {
    /// Runs `workload` on one thread, with no link and no history.
    pub fn new(target: Target, workload: Workload) -> Self {
        Self {
            target,
            workload,
            link: None,
            second_link: None,
            bulk_on_both: false,
            map: None,
            light: false,
            standard: false,
            mint_ids: false,
            edges_trace: false,
            warm_up: WARM_UP,
            audit: false,
            client_keys: |_| false,
            marks_puts: |_| false,
            history: None,
            threads: 1,
            sockets: 512,
            cuts: Arc::default(),
            observer: None,
        }
    }

    /// On a map, a phone whose target names no edge starts from two of the map's.
    pub(super) fn client(&self, phone: u32) -> client::Builder {
        let Some(map) = &self.map else { return self.target.client().may_name_plain_servers() };
        // TCP would pass by both the link and the distance.
        let builder = self.target.client().tcp_fallback(false);
        if self.target.edges.is_empty() {
            map.seeds(phone).iter().fold(builder, client::Builder::edge)
        } else {
            builder
        }
    }
}

/// See [`Options::observer`].
pub type Observer = dyn Fn(&Observation<'_>) + Send + Sync;

/// One of the workload's requests, just as it has ended.
#[derive(Clone, Copy, Debug)]
pub struct Observation<'a> {
    /// The request.
    pub request: &'a Request,
    /// When it was due.
    pub due: Instant,
    /// How it ended.
    pub finished: &'a Finished,
    /// The edge that its phone was connected to when it began.
    pub first_edge: Option<SocketAddr>,
    /// The edge that its phone is connected to now.
    pub last_edge: Option<SocketAddr>,
}

/// Counts of requests so far.
#[derive(Clone, Copy, Debug, Default)]
pub struct Progress {
    /// Those that have started, and that the app has not cancelled.
    pub sent: u64,
    /// Those that got the right answer.
    pub answered: u64,
    /// Those that failed or got a wrong one.
    pub failed: u64,
}
