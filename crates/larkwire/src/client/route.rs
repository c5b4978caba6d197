//! Which edges a request goes to, and over which channel.

use std::sync::{Arc, Weak};

use http::Uri;
use http::uri::Scheme;
use parking_lot::Mutex;
use tokio::sync::Notify;

use super::channel::Channel;
use super::context::Context;
use super::edges::{Edge, Edges, Target};
use super::host::Host;
use super::link::Link;
use super::retry::RetryBudget;
use super::saved_state::SavedState;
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
        let context = Arc::new(context);
        let to_edges = (!edges.is_empty()).then(|| Route::new(&context, Edges::new(edges, &saved)));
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
            None => Route::new(&self.context, Edges::direct(host.clone(), &self.saved)),
        };
        if direct.len() == MAX_DIRECT_ROUTES {
            direct.remove(0);
        }
        direct.push((host, route.clone()));
        Ok(route)
    }

    pub(super) fn network_changed(&self) {
        self.all().iter().for_each(|route| route.edges.lock().change_network());
        self.context.network_changes.send_replace(());
    }

    pub(super) fn save(&self) -> SavedState {
        SavedState::new(self.all().iter().map(|route| route.edges.lock().save()).collect())
    }

    pub(super) fn links(&self) -> Vec<Link> {
        self.all().iter().flat_map(|route| route.links()).collect()
    }

    fn all(&self) -> Vec<Arc<Route>> {
        let direct = self.direct.lock();
        self.to_edges.iter().chain(direct.iter().map(|(_, route)| route)).cloned().collect()
    }
}

/// A set of edges that can stand in for each other.
///
/// Requests use the main channel. Those that its edge turns away try a detour to another edge, which becomes
/// the main channel only if it serves them. So a client leaves an edge that has lost its backends, but stays
/// where it is when the whole fleet has lost its ledger.
pub(super) struct Route {
    pub(super) context: Arc<Context>,
    pub(super) budget: RetryBudget,
    edges: Arc<Mutex<Edges>>,
    main: Mutex<Option<Arc<Channel>>>,
    detour: Mutex<Weak<Channel>>,
    promoted: Notify,
}

impl Route {
    fn new(context: &Arc<Context>, edges: Edges) -> Arc<Self> {
        let edges = Arc::new(Mutex::new(edges));
        Arc::new(Self {
            context: context.clone(),
            edges,
            main: Mutex::default(),
            detour: Mutex::default(),
            promoted: Notify::new(),
            budget: RetryBudget::default(),
        })
    }

    pub(super) fn main(&self) -> Arc<Channel> {
        let mut main = self.main.lock();
        // A channel's task ends with the runtime that it started in, and a client may outlive that.
        main.take_if(|channel| channel.has_stopped());
        main.get_or_insert_with(|| Channel::start(self.context.clone(), self.edges.clone(), None)).clone()
    }

    pub(super) fn current(&self) -> Option<Link> {
        self.main.lock().as_ref()?.current()
    }

    pub(super) fn names(&self) -> Vec<String> {
        self.edges.lock().names().map(str::to_owned).collect()
    }

    pub(super) fn set_edges(&self, list: Vec<Edge>) {
        self.edges.lock().replace(list);
        self.links().iter().filter(|link| !self.edges.lock().lists(&link.target)).for_each(Link::retire);
    }

    /// Those that take requests, or stand by to.
    fn links(&self) -> Vec<Link> {
        let detour = self.detour.lock().upgrade();
        let main = self.main.lock().clone();
        main.iter().chain(&detour).flat_map(|channel| channel.links()).collect()
    }

    /// A channel to some other address than `refuser`'s, if there is one. It closes with its last request.
    pub(super) fn detour(&self, refuser: &Target) -> Option<Arc<Channel>> {
        let mut detour = self.detour.lock();
        if let Some(channel) = detour.upgrade() {
            return Some(channel);
        }
        self.edges.lock().targets(None).iter().find(|target| target.address != refuser.address)?;
        self.edges.lock().demote(refuser);
        let channel = Channel::start(self.context.clone(), self.edges.clone(), Some(refuser.clone()));
        *detour = Arc::downgrade(&channel);
        Some(channel)
    }

    /// Makes a detour that has served a request the main channel.
    pub(super) fn promote(&self, channel: &Arc<Channel>) {
        let mut detour = self.detour.lock();
        if detour.as_ptr() == Arc::as_ptr(channel) {
            *detour = Weak::new();
            *self.main.lock() = Some(channel.clone());
            self.promoted.notify_waiters();
        }
    }

    /// Waits for the main channel to be to some other address than `target`'s.
    pub(super) async fn leaves(&self, target: &Target) {
        let promoted = self.promoted.notified();
        if self.current().is_some_and(|link| link.target == *target) {
            promoted.await;
        }
    }
}
