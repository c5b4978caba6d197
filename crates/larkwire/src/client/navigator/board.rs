//! What the navigator's parts share: the links, the edges, the time, and the news of this turn.

use std::collections::{BTreeMap, HashSet, VecDeque};
use std::net::SocketAddr;
use std::time::{Duration, Instant};

use rand::rngs::SmallRng;
use rand::seq::SliceRandom;
use rand::{RngExt, SeedableRng};

use super::action::{Action, Candidate, Haste, LinkId, Transport};
use super::echo::Echo;
use super::edges::{Edge, Edges, Lookup, LookupFailure, Target};
use super::event::{DialFailure, Measurement};
use super::network::Network;
use super::vitals::Vitals;
use crate::client::backoff::jittered_by;
use crate::client::host::Host;
use crate::client::saved_state::SavedState;
use crate::connection::LastId;
use crate::directory::{Edition, Excerpt};

/// A request that a link has been given shows in its vitals by then.
const REQUEST_DELAY: Duration = Duration::from_millis(25);

#[derive(Clone, Copy, Debug)]
pub(in crate::client) struct Settings {
    pub(in crate::client) has_tcp: bool,
    pub(in crate::client) has_udp: bool,
    /// The app has named its servers as edges.
    pub(in crate::client) has_edges: bool,
}

pub(super) struct Board {
    pub(super) now: Instant,
    pub(super) settings: Settings,
    pub(super) edges: Edges,
    pub(super) network: Network,
    /// When anything last answered.
    pub(super) heard_at: Option<Instant>,
    pub(super) news: News,
    links: BTreeMap<LinkId, Known>,
    links_begun: u64,
    lookups: HashSet<Host>,
    actions: VecDeque<Action>,
    wake_at: Option<Instant>,
    random: SmallRng,
}

/// What has happened since the last turn.
#[derive(Default)]
pub(super) struct News {
    pub(super) echoes: Vec<Echo>,
    pub(super) lookups: Vec<Lookup>,
    pub(super) has_new_edges: bool,
    /// The links that have been given a request.
    pub(super) used: Vec<LinkId>,
    /// Those whose question about the directory has ended.
    pub(super) answered: Vec<LinkId>,
}

/// The last that a link has said of the directory.
#[derive(Clone, Copy)]
pub(super) struct DirectoryNews {
    pub(super) edition: Edition,
    pub(super) heard_at: Instant,
    /// It was asked, and has not merely announced it.
    pub(super) is_answer: bool,
}

struct Known {
    candidate: Candidate,
    stage: Stage,
    measured: Option<Measurement>,
    directory: Option<DirectoryNews>,
}

#[derive(Clone, Copy)]
pub(super) enum Stage {
    Dialling {
        since: Instant,
    },
    /// TCP has connected, so the dial is sure to get an answer, however slow the link.
    Reached,
    Failed(DialFailure),
    Open(Vitals),
}

impl Board {
    pub(super) fn new(
        now: Instant,
        settings: Settings,
        mut edges: Edges,
        saved: &SavedState,
        seed: u64,
    ) -> Self {
        let mut network = Network::default();
        for route in saved.routes() {
            if edges.restore(&route.addresses) {
                network.blocks_udp = route.udp_blocked;
            }
        }
        if let (Some(chart), true) = (saved.chart(), settings.has_edges) {
            edges.restore_chart(chart);
        }
        Self {
            now,
            settings,
            edges,
            network,
            heard_at: None,
            news: News::default(),
            links: BTreeMap::new(),
            links_begun: 0,
            lookups: HashSet::new(),
            actions: VecDeque::new(),
            wake_at: None,
            random: SmallRng::seed_from_u64(seed),
        }
    }

    pub(super) fn observe(&mut self, link: LinkId, vitals: Vitals) {
        let Some(Known { stage: Stage::Open(known), .. }) = self.links.get_mut(&link) else { return };
        if vitals.requests != known.requests {
            self.news.used.push(link);
        }
        *known = vitals;
        self.heard_at = self.heard_at.max(Some(vitals.hearing.answered_at));
    }

    pub(super) fn on_reached(&mut self, link: LinkId) {
        if let Some(Known { stage: stage @ Stage::Dialling { .. }, .. }) = self.links.get_mut(&link) {
            *stage = Stage::Reached;
        }
    }

    pub(super) fn on_dialled(&mut self, link: LinkId, result: Result<Vitals, DialFailure>) {
        let Some(known) = self.links.get_mut(&link) else { return self.act(Action::Release(link)) };
        known.stage = result.map_or_else(Stage::Failed, Stage::Open);
        match (result, self.edges.chart_mut()) {
            // Any server could name others, so only the app's own edges are asked.
            (Ok(Vitals { edition: Some(edition), .. }), _) if self.settings.has_edges => {
                known.directory = Some(DirectoryNews { edition, heard_at: self.now, is_answer: false });
            }
            (Err(DialFailure::Untrusted), Some(chart)) if known.candidate.transport == Transport::Quic => {
                chart.on_wrong_certificate(known.candidate.target.address);
            }
            _ => {}
        }
        // A captive portal answers with a certificate of its own, and the device is offline behind it.
        if matches!(result, Ok(_) | Err(DialFailure::Refused | DialFailure::NotAnEdge)) {
            self.heard_at = Some(self.now);
        }
    }

    pub(super) fn on_lookup(&mut self, host: Host, found: Result<Vec<SocketAddr>, LookupFailure>) {
        self.lookups.remove(&host);
        let lookup = match found {
            Ok(addresses) => self.edges.update(self.now, &host, addresses),
            Err(failure) => {
                self.edges.put_last(&host);
                Lookup::Failed(failure)
            }
        };
        self.news.lookups.push(lookup);
    }

    pub(super) fn on_echo(&mut self, echo: Echo) {
        // Its probe has left before UDP was turned off.
        if !self.settings.has_udp {
            return;
        }
        self.edges.on_echo(&echo);
        self.heard_at = Some(self.now);
        self.news.echoes.push(echo);
    }

    /// The open QUIC links to `edge`.
    pub(super) fn quic_links_to(&self, edge: SocketAddr) -> Vec<LinkId> {
        let is_it = |known: &Known| {
            matches!(known.stage, Stage::Open(_))
                && known.candidate.transport == Transport::Quic
                && known.candidate.target.address == edge
        };
        self.links.iter().filter(|(_, known)| is_it(known)).map(|(link, _)| *link).collect()
    }

    pub(super) fn on_measured(&mut self, link: LinkId, measured: Measurement) {
        if let Some(known) = self.links.get_mut(&link) {
            known.measured = Some(measured);
        }
    }

    pub(super) fn on_answer(&mut self, link: LinkId, answer: Option<Excerpt>) {
        let Some(Known { candidate, directory: Some(news), .. }) = self.links.get_mut(&link) else { return };
        self.news.answered.push(link);
        let Some(excerpt) = answer else { return };
        news.edition = excerpt.edition;
        self.edges.learn(&candidate.target, excerpt);
        news.heard_at = self.now;
        news.is_answer = true;
    }

    pub(super) fn on_new_list(&mut self, list: Vec<Edge>) {
        self.news.has_new_edges |= self.edges.replace(self.now, list);
        for (link, known) in &mut self.links {
            if let (Stage::Open(vitals), false) =
                (&mut known.stage, self.edges.lists(&known.candidate.target))
            {
                vitals.takes_requests = false;
                self.actions.push_back(Action::Retire(*link));
            }
        }
    }

    /// Whether TCP is all that can be counted on, and no probe will be answered.
    pub(super) fn lacks_udp(&self) -> bool {
        self.network.blocks_udp || !self.settings.has_udp
    }

    pub(super) fn on_new_network(&mut self) {
        self.network = self.network.next();
        self.edges.on_new_network(self.now);
    }

    /// Takes a QUIC link along to the new network. A TCP link cannot follow.
    pub(super) fn take_along(&mut self, link: LinkId) {
        match self.transport(link) {
            Transport::Quic => {
                self.known_mut(link).candidate.network = self.network.id;
                self.act(Action::Rebind(link, LastId::Keep));
            }
            Transport::Tcp => self.abandon(link),
        }
    }

    pub(super) fn begin_turn(&mut self, now: Instant) {
        self.now = now;
        self.wake_at = (!self.news.used.is_empty()).then(|| now + REQUEST_DELAY);
    }

    /// Releases the links that no part holds.
    pub(super) fn end_turn(&mut self, held: &[LinkId]) {
        debug_assert!(held.iter().all(|link| self.links.contains_key(link)));
        self.news = News::default();
        let released = self.links.extract_if(.., |link, _| !held.contains(link));
        self.actions.extend(released.map(|(link, _)| Action::Release(link)));
    }

    pub(super) fn poll_action(&mut self) -> Option<Action> {
        self.actions.pop_front()
    }

    pub(super) fn wake_at(&self) -> Option<Instant> {
        self.wake_at
    }

    /// Whether `time` has come. If not, there will be a turn then.
    pub(super) fn is_due(&mut self, time: Instant) -> bool {
        if time > self.now {
            self.wake(time);
        }
        time <= self.now
    }

    /// Has a turn taken no later than `time`.
    pub(super) fn wake(&mut self, time: Instant) {
        self.wake_at = Some(self.wake_at.map_or(time, |other| other.min(time)));
    }

    /// The end of a wait, spread so that clients which failed together do not return together.
    pub(super) fn after_about(&mut self, wait: Duration) -> Instant {
        self.now + jittered_by(&mut self.random, wait)
    }

    pub(super) fn draw(&mut self, probability: f64) -> bool {
        self.random.random_bool(probability)
    }

    /// A number below `count`.
    pub(super) fn pick(&mut self, count: usize) -> usize {
        self.random.random_range(0..count)
    }

    pub(super) fn shuffle<T>(&mut self, items: &mut [T]) {
        items.shuffle(&mut self.random);
    }

    /// Probes an address of the directory's, or the client's `own`. Says whether it has.
    pub(super) fn probe_if_allowed(&mut self, address: SocketAddr, own: SocketAddr) -> bool {
        let is_allowed = address == own || self.edges.admit_probe(self.now, address);
        if is_allowed {
            self.act(Action::Probe(address));
        }
        is_allowed
    }

    pub(super) fn act(&mut self, action: Action) {
        if self.settings.has_udp || !matches!(action, Action::Probe(_)) {
            self.actions.push_back(action);
        }
    }

    /// The caller must hold the link, for as long as it is wanted.
    pub(super) fn dial(&mut self, target: Target, transport: Transport, haste: Haste) -> LinkId {
        debug_assert!(if transport == Transport::Quic {
            self.settings.has_udp
        } else {
            self.settings.has_tcp
        });
        self.links_begun += 1;
        let link = LinkId(self.links_begun);
        let candidate = Candidate { target, network: self.network.id, transport };
        let stage = Stage::Dialling { since: self.now };
        self.links
            .insert(link, Known { candidate: candidate.clone(), stage, measured: None, directory: None });
        self.act(Action::Dial { link, candidate, haste });
        link
    }

    pub(super) fn look_up(&mut self, host: Host) {
        if self.lookups.insert(host.clone()) {
            self.act(Action::LookUp(host));
        }
    }

    pub(super) fn forget_lookups(&mut self) {
        self.lookups.clear();
    }

    pub(super) fn is_looking_up(&self, host: &Host) -> bool {
        self.lookups.contains(host)
    }

    pub(super) fn open_lookups(&self) -> usize {
        self.lookups.len()
    }

    pub(super) fn abandon(&mut self, link: LinkId) {
        if let Stage::Open(vitals) = &mut self.known_mut(link).stage {
            vitals.takes_requests = false;
        }
        self.act(Action::Abandon(link));
    }

    pub(super) fn stage(&self, link: LinkId) -> Stage {
        self.links[&link].stage
    }

    /// Only for a link that is open.
    pub(super) fn vitals(&self, link: LinkId) -> Vitals {
        match self.stage(link) {
            Stage::Open(vitals) => vitals,
            _ => unreachable!("{link:?} is held as open"),
        }
    }

    /// Whether new requests could go to a link. One whose dial is under way or has failed takes none.
    pub(super) fn is_usable(&self, link: LinkId) -> bool {
        matches!(self.stage(link), Stage::Open(vitals) if vitals.takes_requests)
            && self.is_on_this_network(link)
            && self.edges.lists(self.target(link))
    }

    pub(super) fn is_on_this_network(&self, link: LinkId) -> bool {
        self.links[&link].candidate.network == self.network.id
    }

    pub(super) fn target(&self, link: LinkId) -> &Target {
        &self.links[&link].candidate.target
    }

    pub(super) fn transport(&self, link: LinkId) -> Transport {
        self.links[&link].candidate.transport
    }

    pub(super) fn directory_news(&self, link: LinkId) -> Option<DirectoryNews> {
        self.links[&link].directory
    }

    pub(super) fn measured(&self, link: LinkId) -> Option<Measurement> {
        self.links[&link].measured
    }

    /// Whether it has been given a request since the last turn.
    pub(super) fn was_used(&self, link: LinkId) -> bool {
        self.news.used.contains(&link)
    }

    fn known_mut(&mut self, link: LinkId) -> &mut Known {
        self.links.get_mut(&link).expect("a held link is known")
    }
}
