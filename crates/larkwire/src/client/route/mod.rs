//! Which edges a request goes to, and over which link.
//!
//! Each route has a navigator, which decides. Its `driver` does the I/O, and a request states its `need`.

mod ask;
mod driver;
mod measure;
mod need;
mod prober;
mod state;
mod wait_queue;

use std::sync::Arc;
use std::sync::Weak;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

use http::Uri;
use http::request::Parts;
use http::uri::Scheme;
use larkwire_h3::{Classifier, Guess, Profile, Urgency};
use parking_lot::Mutex;
use tokio::task::AbortHandle;
use tokio::time::Instant;

use self::driver::Driver;
pub(super) use self::need::{Caution, Need};
use self::state::Shared;
use self::wait_queue::Order;
pub(super) use self::wait_queue::{Class, Rank};
use super::context::Context;
use super::early::EarlyDial;
use super::host::Host;
use super::link::Link;
use super::mode::Mode;
use super::navigator::{Edge, Edges, Event, Navigator, Settings, Target, Way};
use super::order::Numbers;
use super::oversight::Peer;
use super::saved_state::SavedState;
use super::shed::{RetryBudget, ShedRequests};
use crate::{Error, ErrorKind, Outcome};

/// How many hosts a client without edges stays connected to.
const MAX_DIRECT_ROUTES: usize = 64;

/// One route to the configured edges, or else one for each host that requests name.
pub(super) struct Routes {
    context: Arc<Context>,
    to_edges: Option<Arc<Route>>,
    /// The most recently used is last.
    direct: Mutex<Vec<(Host, Arc<Route>)>>,
    saved: SavedState,
}

impl Routes {
    pub(super) fn new(context: Context, edges: Vec<Edge>, saved: SavedState) -> Self {
        saved.restore_tokens(&context.quic.tls.tokens);
        let context = Arc::new(context);
        let to_edges =
            (!edges.is_empty()).then(|| Route::new(&context, Edges::new(edges, rand::random()), &saved));
        Self { context, to_edges, direct: Mutex::default(), saved }
    }

    pub(super) fn context(&self) -> &Context {
        &self.context
    }

    pub(super) fn to_edges(&self) -> Option<&Arc<Route>> {
        self.to_edges.as_ref()
    }

    pub(super) fn select(&self, uri: &Uri) -> Result<Arc<Route>, Error> {
        // The URI stays out of the message, since its query or user name may be a credential.
        let invalid = || {
            let cause = "a request's URI must be of the form https://HOST[:PORT]/PATH";
            Error::new(Outcome::NotProcessed, ErrorKind::InvalidRequest, cause)
        };
        let authority =
            uri.authority().filter(|_| uri.scheme() == Some(&Scheme::HTTPS)).ok_or_else(invalid)?;
        if authority.as_str().contains('@') {
            return Err(invalid());
        }
        if let Some(route) = &self.to_edges {
            return Ok(route.clone());
        }
        let host = Host::from_authority(authority).ok_or_else(invalid)?;
        if let Some(proxy) = &self.context.proxy {
            proxy
                .check(&host)
                .map_err(|cause| Error::new(Outcome::NotProcessed, ErrorKind::Connect, cause))?;
        }
        let mut direct = self.direct.lock();
        let route = match direct.iter().position(|(known, _)| *known == host) {
            Some(index) => direct.remove(index).1,
            None => Route::new(&self.context, Edges::direct(host.clone(), rand::random()), &self.saved),
        };
        if direct.len() == MAX_DIRECT_ROUTES {
            direct.remove(0);
        }
        direct.push((host, route.clone()));
        Ok(route)
    }

    pub(super) fn set_mode(&self, mode: Mode) {
        // No route is made meanwhile, and no other change overtakes this one.
        let direct = self.direct.lock();
        *self.context.mode.lock() = mode;
        let routes = self.to_edges.iter().chain(direct.iter().map(|(_, route)| route));
        routes.for_each(|route| route.tell(Event::UdpAllowed(mode.has_udp())));
    }

    pub(super) fn network_changed(&self) {
        self.all().iter().for_each(|route| route.tell(Event::NetworkChanged));
    }

    pub(super) fn save(&self) -> SavedState {
        let routes = self.all().iter().map(|route| route.shared.state.lock().navigator.save()).collect();
        let chart = self.to_edges.as_ref().and_then(|route| route.shared.state.lock().navigator.save_chart());
        SavedState::new(routes, chart, &self.context.quic.tls.tokens)
    }

    pub(super) fn links(&self) -> Vec<Link> {
        self.all().iter().flat_map(|route| route.links()).collect()
    }

    pub(super) fn all(&self) -> Vec<Arc<Route>> {
        let direct = self.direct.lock();
        self.to_edges.iter().chain(direct.iter().map(|(_, route)| route)).cloned().collect()
    }
}

/// A set of edges that can stand in for each other.
pub(super) struct Route {
    pub(super) context: Arc<Context>,
    pub(super) budget: Mutex<RetryBudget>,
    pub(super) shed: ShedRequests,
    pub(super) numbers: Numbers,
    shared: Arc<Shared>,
    driver: Mutex<Option<AbortHandle>>,
    /// Its lock is taken before the state's.
    detour: Mutex<Weak<Detour>>,
    classifier: Mutex<Classifier>,
}

/// The way to another edge, for the requests that theirs has turned away.
pub(super) struct Detour {
    route: Arc<Route>,
    /// Its link has become the main one.
    is_promoted: AtomicBool,
}

impl Route {
    fn new(context: &Arc<Context>, edges: Edges, saved: &SavedState) -> Arc<Self> {
        let settings = Settings {
            has_tcp: context.tcp.is_some(),
            has_udp: context.mode.lock().has_udp(),
            has_edges: context.has_edges,
        };
        let navigator = Navigator::new(Instant::now().into_std(), settings, edges, saved, rand::random());
        Arc::new(Self {
            context: context.clone(),
            budget: Mutex::default(),
            shed: ShedRequests::default(),
            numbers: Numbers::default(),
            shared: Arc::new(Shared::new(context.clone(), navigator)),
            driver: Mutex::default(),
            detour: Mutex::default(),
            classifier: Mutex::default(),
        })
    }

    /// Decides once what a new request is. Rations, the lines for shed requests and the edge all go by that.
    pub(super) fn classify(&self, now: Instant, head: &Parts) -> (Profile, Option<Guess>) {
        let profile = crate::semantics::profile(&head.method, &head.uri, &head.headers);
        if matches!(profile.urgency, Urgency::Stated(_)) {
            return (profile, None);
        }
        let (method, path) = (head.method.as_str().as_bytes(), head.uri.path().as_bytes());
        let now = now.into_std();
        let guess = match self.current().as_ref().and_then(Link::quic) {
            Some(connection) => {
                connection.inspect(|h3| self.classifier.lock().guess(now, method, path, Some(h3)))
            }
            None => self.classifier.lock().guess(now, method, path, None),
        };
        (if guess == Some(Guess::Bulk) { profile.or_bulk() } else { profile }, guess)
    }

    /// Whether the request that was [classified](Self::classify) at `made` has turned out to be among the first of a burst.
    pub(super) fn has_led_a_burst(&self, made: Instant, head: &Parts) -> bool {
        let (method, path) = (head.method.as_str().as_bytes(), head.uri.path().as_bytes());
        self.classifier.lock().has_led_a_burst(made.into_std(), method, path)
    }

    /// Until when it may yet turn out so, if that is likely.
    pub(super) fn may_lead_until(&self, made: Instant, head: &Parts) -> Option<Instant> {
        let (method, path) = (head.method.as_str().as_bytes(), head.uri.path().as_bytes());
        self.classifier.lock().may_lead_until(made.into_std(), method, path).map(Instant::from_std)
    }

    /// Waits for a link that takes requests.
    pub(super) async fn link(&self, need: Need) -> Result<Link, Error> {
        self.start_driver();
        need.meet(&self.shared, || Way::Main).await
    }

    pub(super) fn early_dial(&self) -> &EarlyDial {
        &self.shared.early_dial
    }

    pub(super) fn current(&self) -> Option<Link> {
        self.shared.state.lock().link(Way::Main).cloned()
    }

    /// Waits until no survey is under way.
    pub(super) async fn settle(&self) {
        let settled = self.shared.settled.notified();
        if self.shared.state.lock().navigator.is_surveying() {
            settled.await;
        }
    }

    pub(super) fn names(&self) -> Vec<String> {
        self.shared.state.lock().navigator.edges().hosts().map(|host| host.name.to_string()).collect()
    }

    pub(super) fn set_edges(&self, list: Vec<Edge>) {
        self.tell(Event::NewList(list));
    }

    /// The way to some other address than `refuser`'s, if there is one.
    pub(super) fn detour(self: &Arc<Self>, refuser: &Target) -> Option<Arc<Detour>> {
        let mut open = self.detour.lock();
        if let Some(detour) = open.upgrade() {
            self.redirect_detour(refuser);
            return Some(detour);
        }
        if !self.shared.state.lock().navigator.open_detour(Instant::now().into_std(), refuser) {
            return None;
        }
        let detour = Arc::new(Detour { route: self.clone(), is_promoted: AtomicBool::new(false) });
        *open = Arc::downgrade(&detour);
        Some(detour)
    }

    /// Has the detour lead to yet another edge, if it leads to `refuser`.
    pub(super) fn redirect_detour(&self, refuser: &Target) {
        self.tell(Event::DetourRefused(refuser.clone()));
    }

    /// Whether the main link is to `target`'s address.
    pub(super) fn is_at(&self, target: &Target) -> bool {
        self.current().is_some_and(|link| link.target == *target)
    }

    /// Waits until there is a main link to some other address than the one that it has now.
    pub(super) async fn moves(&self) {
        let left = self.current().map(|link| link.target.clone());
        loop {
            self.shared.moved.notified().await;
            if self.current().is_some_and(|link| Some(&link.target) != left.as_ref()) {
                return;
            }
        }
    }

    /// Waits until new requests no longer use `link`.
    pub(super) async fn moves_from(&self, link: &Link) {
        loop {
            let moved = self.shared.moved.notified();
            if self.shared.state.lock().link(Way::Main) != Some(link) {
                return;
            }
            moved.await;
        }
    }

    /// See [`Client::forget_peer`](crate::Client::forget_peer).
    pub(super) fn forget(&self, peer: &Peer) {
        // Edges share certificates and tickets, and a ticket does not show which certificate it stands for.
        let edges = if self.context.has_edges { self.names() } else { Default::default() };
        for name in edges.iter().chain([&peer.name]) {
            self.context.quic.tls.forget_sessions(name);
        }
        self.links().iter().filter(|link| link.certificates() == peer.certificates).for_each(Link::retire);
    }

    /// All that are open, whether or not they take requests.
    fn links(&self) -> Vec<Link> {
        self.shared.state.lock().links.values().cloned().collect()
    }

    fn tell(&self, event: Event) {
        self.shared.tell(&mut self.shared.state.lock(), event);
    }

    fn start_driver(&self) {
        let mut driver = self.driver.lock();
        if driver.as_ref().is_none_or(AbortHandle::is_finished) {
            *driver = Some(tokio::spawn(Driver::new(self.shared.clone()).run()).abort_handle());
        }
    }
}

impl Drop for Route {
    fn drop(&mut self) {
        let mut state = self.shared.state.lock();
        state.has_ended = true;
        self.shared.tell(&mut state, Event::Ended);
    }
}

impl Detour {
    pub(super) async fn link(&self, need: Need) -> Result<Link, Error> {
        self.route.start_driver();
        need.meet(&self.route.shared, || if self.is_promoted.load(Relaxed) { Way::Main } else { Way::Detour })
            .await
    }

    /// Makes `link`, which has served a request, the main one, unless the detour has left it since.
    pub(super) fn promote(&self, link: &Link) {
        let Route { shared, detour, .. } = &*self.route;
        let mut open = detour.lock();
        let mut state = shared.state.lock();
        if let Some(served) = state.navigator.link(Way::Detour).filter(|id| state.links[id] == *link)
            && !self.is_promoted.swap(true, Relaxed)
        {
            *open = Weak::new();
            shared.tell(&mut state, Event::DetourServed(served));
            shared.queue.call_all(Order::AsAsked);
        }
    }
}

impl Drop for Detour {
    fn drop(&mut self) {
        // Another may have been opened since the last request let go of this one.
        let open = self.route.detour.lock();
        if open.strong_count() == 0 {
            self.route.tell(Event::DetourUnused);
        }
    }
}
