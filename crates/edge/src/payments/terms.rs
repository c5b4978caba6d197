//! What a ledger demands of an edge's routes, and why the edge is refusing payments for its ledger's sake.
//!
//! The ledger alone keeps a key from running twice: no setting moves a key's address. These checks turn a
//! disagreement into a refusal that names its cause.

use std::collections::BTreeMap;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use larkwire_ledger::Ledger;
use parking_lot::{Mutex, RwLock};
use tokio::time::Instant;

use crate::config::{Config, ConfigError, RouteSettings, STATE_REFUSALS};
use crate::metrics::Snapshot;
use crate::refusal::Refusal;

/// How long a cause counts after it was last seen.
const MEMORY: Duration = Duration::from_secs(5);

pub(crate) struct Terms {
    ledger: Ledger,
    routes: RwLock<Vec<RouteSettings>>,
    /// When each cause of refusals was last seen.
    causes: Mutex<BTreeMap<String, Instant>>,
    /// When payments were last known to be stopped, for a cause that the ledger itself does not show.
    stopped_at: Mutex<Option<Instant>>,
    has_warned_of_format: AtomicBool,
}

impl Terms {
    /// Fails if the routes leave unsaid what the operator of this ledger has to say.
    pub(crate) fn new(ledger: Ledger, config: &Config) -> Result<Self, ConfigError> {
        let routes = routes_of(config);
        routes.iter().try_for_each(|route| check_stated(&ledger, route)).map_err(ConfigError)?;
        Ok(Self {
            ledger,
            routes: routes.into(),
            causes: Mutex::default(),
            stopped_at: Mutex::default(),
            has_warned_of_format: false.into(),
        })
    }

    /// Takes the routes of a reload, unless they would stop payments that work.
    pub(crate) fn reload(&self, config: &Config) -> Result<(), ConfigError> {
        let new = routes_of(config);
        let mut routes = self.routes.write();
        let standing = objections(&self.ledger, &routes);
        if let Some(cause) = objections(&self.ledger, &new).into_iter().find(|it| !standing.contains(it)) {
            return Err(ConfigError(cause));
        }
        *routes = new;
        Ok(())
    }

    /// Fails if `route` can take no payment for `host`. Anyone can send a key to a route that is not for payments, so
    /// only a [review](Self::review) of the settings counts against [`is_paying`](Self::is_paying).
    pub(super) fn admit(&self, host: &str, route: &RouteSettings) -> Result<(), Refusal> {
        let checked = check_stated(&self.ledger, route)
            .and_then(|()| check_scope(&self.ledger, &self.routes.read(), host, route));
        checked.map_err(|cause| {
            self.warn(cause);
            Refusal::LEDGER_SETTINGS
        })
    }

    /// Notes why sound payments are refused.
    pub(super) fn report(&self, cause: String) {
        *self.stopped_at.lock() = Some(Instant::now());
        self.warn(cause);
    }

    /// Once for as long as a cause lasts.
    pub(super) fn warn(&self, cause: String) {
        if self.causes.lock().insert(cause.clone(), Instant::now()).is_none() {
            tracing::warn!("payments are refused: {cause}");
        }
    }

    /// Looks for disagreements before any payment meets them. Call it every second, since the ledger can change.
    pub(crate) fn review(&self) {
        let causes = objections(&self.ledger, &self.routes.read());
        causes.into_iter().for_each(|cause| self.report(cause));
        if self.ignores_settle_paths()
            && self.routes.read().iter().any(|route| route.payments.settle_path.is_some())
            && !self.has_warned_of_format.swap(true, Relaxed)
        {
            tracing::warn!(
                "`settle_path` is ignored, and doubts wait for an operator, until `larkwire ledger migrate` has brought the \
                 ledger to format 3"
            );
        }
        self.causes.lock().retain(|_, seen| seen.elapsed() < MEMORY);
    }

    /// Says of each route with a `settle_path` whether anything keeps it from settling.
    pub(crate) fn report_settling(&self, snapshot: &Snapshot) {
        let ignored = snapshot.gauges(
            "larkwire_settle_path_ignored",
            "Whether a route's settle_path awaits the ledger's migration",
            &["route"],
        );
        let barred = snapshot.gauges(
            "larkwire_voids_barred",
            "Whether a success with no larkwire-result has barred a route's voids",
            &["route"],
        );
        for route in self.routes.read().iter().filter(|route| route.payments.settle_path.is_some()) {
            let name = route.name();
            ignored.with_label_values(&[&name]).set(self.ignores_settle_paths().into());
            barred.with_label_values(&[&name]).set(self.ledger.are_voids_barred(&name).into());
        }
    }

    fn ignores_settle_paths(&self) -> bool {
        self.ledger.format().is_some() && !self.ledger.can_settle()
    }

    /// Whether no payment is being refused for the ledger's sake.
    pub(crate) fn is_paying(&self) -> bool {
        let is_stopped = self.stopped_at.lock().is_some_and(|at| at.elapsed() < MEMORY);
        self.ledger.is_available() && !self.ledger.has_lost_commits() && !is_stopped
    }
}

fn routes_of(config: &Config) -> Vec<RouteSettings> {
    config.prefix_routes().cloned().collect()
}

/// A route with neither `user` nor `require_key` is one for other traffic, unless none of the host's has a `user`.
fn objections(ledger: &Ledger, routes: &[RouteSettings]) -> Vec<String> {
    let mut causes: Vec<_> = routes.iter().filter_map(|route| check_stated(ledger, route).err()).collect();
    for (host, _) in ledger.per_user_hosts() {
        let names_users = serving(routes, &host).any(|route| route.user.is_some());
        for route in serving(routes, &host) {
            if route.payments.require_key || route.user.is_some() || !names_users {
                causes.extend(check_scope(ledger, routes, &host, route).err());
            }
        }
    }
    causes
}

/// Earlier releases freed a key after a 401 by default. To store those unasked would stop their phones from paying.
fn check_stated(ledger: &Ledger, route: &RouteSettings) -> Result<(), String> {
    if route.payments.refused_statuses.is_none()
        && !route.steps.answers()
        && ledger.is_migrated() == Some(true)
    {
        return Err(format!(
            "the ledger is from an earlier release, so the route {} must state {STATE_REFUSALS}. The flag is \
             --refused-statuses",
            route.name()
        ));
    }
    Ok(())
}

fn check_scope(
    ledger: &Ledger,
    routes: &[RouteSettings],
    host: &str,
    route: &RouteSettings,
) -> Result<(), String> {
    let claim = route.user.as_ref().map(|user| user.claim());
    if let Err(error) = ledger.check_scope(host, claim) {
        return Err(format!("the route {} disagrees with the ledger: {error}", route.name()));
    }
    let Some(own) = issuer(route) else { return Ok(()) };
    let rival = serving(routes, host).find(|other| issuer(other).is_some_and(|it| it != own));
    if let Some(rival) = rival
        && ledger.per_user_hosts().iter().any(|(name, _)| name == host)
    {
        return Err(format!(
            "{host} keeps keys for each user, and the routes {} and {} take users from different issuers, whose IDs \
             can collide: give both the same `issuer`, or give each issuer a host",
            route.name(),
            rival.name()
        ));
    }
    Ok(())
}

/// Who names a route's users.
#[derive(PartialEq)]
enum Issuer<'a> {
    Named(&'a str),
    /// Whoever signs with the keys in this file, or at this URL.
    Signer(&'a str),
}

fn issuer(route: &RouteSettings) -> Option<Issuer<'_>> {
    let user = route.user.as_ref()?;
    Some(user.issuer.as_deref().map_or(Issuer::Signer(user.jwks.get_ref()), Issuer::Named))
}

/// The routes that a request for `host` can take: those that no route for a narrower set of hosts covers.
fn serving<'a>(routes: &'a [RouteSettings], host: &'a str) -> impl Iterator<Item = &'a RouteSettings> {
    let matching = move || routes.iter().filter(move |route| route.takes_host(host));
    let covers = |outer: &RouteSettings, inner: &RouteSettings| {
        inner
            .path
            .strip_prefix(outer.path.as_str())
            .is_some_and(|rest| rest.is_empty() || rest.starts_with('/'))
    };
    matching().filter(move |route| {
        !matching().any(|outer| outer.host_rank() > route.host_rank() && covers(outer, route))
    })
}
