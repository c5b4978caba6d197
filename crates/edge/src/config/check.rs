//! Checks settings against each other, reads the files that they name, and gives each error its line.

use std::collections::BTreeMap;
use std::fmt::Display;
use std::fs;
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Instant;

use bytesize::ByteSize;
use larkwire_runtime::tls::ClientTls;
use toml::Spanned;

use super::route::presets;
use super::values::Location;
use super::{
    BackendsFile, Config, ConfigError, DirectoryFile, File, PoolConfig, PoolSettings, RouteConfig,
    RouteSettings, STATE_REFUSALS,
};
use crate::folder::Folder;
use crate::paths::has_prefix;
use crate::purgers::Purgers;

const NO_TLS: &str = "no backend of this pool uses TLS (https:// or h2://)";

/// Where settings came from, to resolve their paths and to place their errors.
pub(super) struct Source<'a> {
    /// Empty for flags.
    pub(super) name: &'a str,
    pub(super) text: &'a str,
    pub(super) folder: &'a Path,
    /// Overrides the setting.
    pub(super) ledger: Option<String>,
}

/// What is kept of a [`Source`].
pub(super) struct KeptSource {
    name: String,
    pub(super) text: String,
    folder: PathBuf,
}

impl KeptSource {
    fn of(source: &Source<'_>) -> Self {
        Self { name: source.name.into(), text: source.text.into(), folder: source.folder.into() }
    }

    pub(super) fn as_source(&self) -> Source<'_> {
        Source { name: &self.name, text: &self.text, folder: &self.folder, ledger: None }
    }
}

impl Source<'_> {
    pub(super) fn parse(&self) -> Result<Config, ConfigError> {
        let mut file: File =
            toml::from_str(self.text).map_err(|error| self.error(error.span(), error.message()))?;
        presets::apply(&file.preset, &mut file.route)
            .map_err(|(place, cause)| self.error(Some(place), cause))?;
        self.check(file)
    }

    pub(super) fn check(&self, file: File) -> Result<Config, ConfigError> {
        let listen = file.listen.ok_or_else(|| self.missing("listen = \"0.0.0.0:443\""))?;
        // It comes before any of the files is loaded, so that a change meanwhile is noticed later.
        let fingerprint = self.fingerprint(&file);
        let secrets = self.fleet_secrets(&file)?;
        let mut pools: BTreeMap<_, _> = (file.pool.iter())
            .map(|(name, pool)| Ok((name.clone(), self.pool(pool)?)))
            .collect::<Result<_, _>>()?;
        let routes = self.routes(&file)?;
        for (name, pool) in &mut pools {
            pool.is_essential = routes
                .iter()
                .any(|route| route.pool.as_ref() == Some(name) && !route.settings.steps.answers());
        }
        self.check_memory(&file)?;
        if let Some(otlp) = &file.otlp {
            let built = crate::spans::exporter::build(&otlp.as_ref().endpoint.0, None);
            built.map_err(|cause| {
                self.error(Some(otlp.span()), format!("see the OTEL_ variables: {cause}"))
            })?;
        }
        if let Some(dir) = file.qlog_dir.as_ref().filter(|_| !cfg!(feature = "qlog")) {
            let advice = "this build cannot write traces: build it with `--features qlog`";
            return Err(self.error(Some(dir.span()), advice.to_owned()));
        }
        if let Some(setting) = &file.balancers_send_writes_once {
            let advice = "`balancers_send_writes_once` is gone, since the edge refuses phones that come through an HTTP \
                          proxy: first have their balancers pass TLS through, for TCP too, and then remove this line";
            return Err(self.error(Some(setting.span()), advice.to_owned()));
        }
        let qlog_dir =
            file.qlog_dir.as_ref().map(|dir| self.read(dir, |it| fs::read_dir(it).map(|_| it.into())));
        let acme_root = file.http.as_ref().and_then(|http| http.acme_root.as_ref());
        let acme_root = acme_root.map(|dir| self.read(dir, |it| fs::read_dir(it).map(|_| it.into())));
        let listed_as = (file.listed_as.as_ref())
            .map(|text| text.as_ref().parse().map_err(|cause| self.error(Some(text.span()), cause)));
        let purge_list = file.purge_list.as_ref().map(|text| {
            crate::source::Source::parse(text.as_ref(), self.folder)
                .map_err(|it| self.error(Some(text.span()), it))
        });
        let (fleet, tls) = self.fleet(&file, self.tls(&file, &secrets)?)?;
        let config = Config {
            listen,
            network: None,
            source: Arc::new(KeptSource::of(self)),
            fingerprint,
            tls,
            fleet,
            ledger: self.ledger(&file)?,
            names_ledger: self.ledger.is_some() || file.ledger.is_some(),
            directory: file
                .directory
                .as_ref()
                .map(|path| self.read(path, DirectoryFile::read))
                .transpose()?,
            listed_as: listed_as.transpose()?,
            qlog_dir: qlog_dir.transpose()?,
            acme_root: acme_root.transpose()?,
            spool_dir: self.spool_dir(&file),
            purgers: match &file.purge_token_file {
                Some(path) => self.read(path, Purgers::with_token_in)?,
                None => Purgers::Loopback,
            },
            purge_list: purge_list.transpose()?,
            pools,
            routes,
            secrets,
            settings: file,
        };
        match config.exposed_file() {
            Some((id, cause)) => {
                Err(self.error(Some(self.place_of("files", &config.settings.route[id])), cause))
            }
            None => Ok(config),
        }
    }

    /// Not `/tmp`, which is often memory.
    fn spool_dir(&self, file: &File) -> PathBuf {
        match &file.spool_dir {
            Some(folder) => self.folder.join(folder),
            None => std::env::var_os("TMPDIR").unwrap_or_else(|| "/var/tmp".into()).into(),
        }
    }

    /// Workers split the budget, and one whose share holds no connection would turn every client away.
    fn check_memory(&self, file: &File) -> Result<(), ConfigError> {
        let Some(budget) = &file.memory_budget else { return Ok(()) };
        let (size, workers) = (*budget.as_ref(), file.worker_count());
        if size < ByteSize::mib(workers as u64) {
            let cause =
                format!("{size} is under 1 MiB for each worker ({workers}): write a size such as \"2GiB\"");
            return Err(self.error(Some(budget.span()), cause));
        }
        Ok(())
    }

    fn ledger(&self, file: &File) -> Result<String, ConfigError> {
        if let Some(ledger) = &self.ledger {
            let checked = Location::try_from(ledger.clone());
            return checked.map(|it| it.0).map_err(|cause| ConfigError(format!("the ledger: {cause}")));
        }
        let not_utf8 = || self.error(None, "the ledger's path is not UTF-8");
        let text = |path: PathBuf| path.into_os_string().into_string().map_err(|_| not_utf8());
        let Some(shards) = &file.ledger else {
            let missing = || self.error(None, "this user has no state folder, so name a ledger");
            return text(larkwire_ledger::default_path().ok_or_else(missing)?);
        };
        let place = |shard: &Location| larkwire_ledger::location_in(self.folder, shard).ok_or_else(not_utf8);
        let shards = shards.0.iter().map(place).collect::<Result<Vec<_>, _>>()?;
        Ok(larkwire_ledger::join_locations(shards).unwrap_or_default())
    }

    fn pool(&self, pool: &Spanned<PoolSettings>) -> Result<PoolConfig, ConfigError> {
        let settings = pool.as_ref().clone();
        settings.check().map_err(|cause| self.error(Some(pool.span()), cause))?;
        let list = |path: &Path| {
            let read_at = Instant::now();
            let text = fs::read_to_string(path).map_err(|error| error.to_string())?;
            Ok::<_, String>(BackendsFile {
                path: path.into(),
                backends: settings.parse_list(&text)?,
                read_at,
            })
        };
        let file = settings.backends_file.as_ref().map(|path| self.read(path, list)).transpose()?;
        let has_tls = settings.backends.iter().flatten().any(|url| url.scheme.tls);
        let mut roots = None;
        let tls = match &settings.ca {
            Some(ca) if !has_tls && file.is_none() => {
                return Err(self.error(Some(ca.span()), NO_TLS));
            }
            Some(ca) => {
                let (pem, tls) = self.roots(ca)?;
                roots = Some(pem);
                Some(tls)
            }
            None if has_tls => {
                Some(ClientTls::platform().map_err(|error| self.error(Some(pool.span()), error))?)
            }
            // The file may never list one with TLS. If it does, its dials name the lack.
            None if file.is_some() => ClientTls::platform().ok(),
            None => None,
        };
        if let Some(cert) = &settings.cert
            && !has_tls
            && file.is_none()
        {
            return Err(self.error(Some(cert.span()), NO_TLS));
        }
        let identity = self.identity(&settings)?;
        Ok(PoolConfig { settings, tls, roots, identity, file, is_essential: false, network: None })
    }

    fn check_canaries(
        &self,
        route: &RouteSettings,
        own_pool: Option<&str>,
        file: &File,
    ) -> Result<(), ConfigError> {
        let mut taken = 0.0;
        for canary in &route.canary {
            let place = Some(canary.pool.span());
            let others: Vec<_> =
                file.pool.keys().map(String::as_str).filter(|name| Some(*name) != own_pool).collect();
            if !others.contains(&canary.pool.as_ref().as_str()) {
                return Err(self.error(
                    place,
                    format!("name one of the pools besides the route's own: {}", others.join(", ")),
                ));
            }
            canary
                .check(taken, route.payments.settle_path.is_some(), route.payments.backend_deduplicates)
                .map_err(|cause| self.error(place, cause))?;
            taken += canary.percent.unwrap_or(0.0);
        }
        Ok(())
    }

    fn routes(&self, file: &File) -> Result<Vec<RouteConfig>, ConfigError> {
        if file.route.is_empty() {
            return Err(self.missing("[[route]]"));
        }
        let mut seen = BTreeMap::new();
        let check = |route: &Spanned<RouteSettings>| {
            let mut settings = route.as_ref().clone();
            settings.complete();
            let place =
                (settings.name().to_ascii_lowercase(), settings.exact_path.clone().map(|path| path.0));
            if let Some(first) = seen.insert(place, self.line(route.span().start)) {
                let cause = format!("the route on line {first} has the same host and path");
                return Err(self.error(Some(route.span()), cause));
            }
            if settings.payments.require_key && settings.payments.refused_statuses.is_none() {
                let cause = format!("a route with `require_key` must state {STATE_REFUSALS}");
                return Err(self.error(Some(route.span()), cause));
            }
            settings
                .payments
                .check_settling(settings.backend_prefix())
                .map_err(|cause| self.error(Some(route.span()), cause))?;
            settings
                .caching
                .check(settings.checks_callers())
                .map_err(|cause| self.error(Some(route.span()), cause))?;
            settings
                .check_steps()
                .map_err(|(name, cause)| self.error(Some(self.place_of(name, route)), cause))?;
            if let Some(limit) = &settings.rate_limit {
                limit
                    .check(settings.user.is_some())
                    .map_err(|cause| self.error(Some(route.span()), cause))?;
            }
            let jwks = settings.user.as_ref().map(|user| self.jwks(user)).transpose()?;
            let files =
                settings.steps.files.as_ref().map(|dir| self.read(dir, |it| Folder::load(it).map(Arc::new)));
            let secrets = self.secrets(&settings)?;
            let pool = self.pool_of(route, file)?;
            self.check_canaries(&settings, pool.as_deref(), file)?;
            let line = (!self.name.is_empty()).then(|| self.line(route.span().start));
            Ok(RouteConfig { pool, settings, jwks, secrets, files: files.transpose()?, line })
        };
        file.route.iter().map(check).collect()
    }

    fn pool_of(&self, route: &Spanned<RouteSettings>, file: &File) -> Result<Option<String>, ConfigError> {
        let names: Vec<&str> = file.pool.keys().map(String::as_str).collect();
        match (&route.as_ref().pool, &names[..]) {
            (None, _) if route.as_ref().steps.answers() => {
                enclosing(route.as_ref(), file).map_or(Ok(None), |outer| self.pool_of(outer, file))
            }
            (_, []) => Err(self.missing("[pool.NAME]")),
            (None, [only]) => Ok(Some((*only).to_owned())),
            (Some(name), _) if file.pool.contains_key(name.as_ref()) => Ok(Some(name.as_ref().clone())),
            (name, _) => {
                let span = name.as_ref().map_or(route.span(), Spanned::span);
                Err(self.error(Some(span), format!("name one of the pools: {}", names.join(", "))))
            }
        }
    }

    /// The line of `route` that begins its setting `name`, or else the route's own.
    fn place_of(&self, name: &str, route: &Spanned<RouteSettings>) -> Range<usize> {
        let mut at = route.span().start;
        for (number, line) in self.text.get(at..).unwrap_or_default().split_inclusive('\n').enumerate() {
            let start = line.trim_start();
            if number > 0 && start.starts_with("[[route]]") {
                break;
            }
            let rest = start.strip_prefix("[route.").unwrap_or(start).strip_prefix(name);
            if rest.is_some_and(|rest| rest.trim_start().starts_with(['=', '.', ']'])) {
                return at..at;
            }
            at += line.len();
        }
        route.span()
    }

    pub(super) fn read<T, E: Display>(
        &self,
        setting: &Spanned<PathBuf>,
        read: impl FnOnce(&Path) -> Result<T, E>,
    ) -> Result<T, ConfigError> {
        let path = self.folder.join(setting.as_ref());
        read(&path).map_err(|error| {
            self.error(Some(setting.span()), format!("cannot read {}: {error}", path.display()))
        })
    }

    pub(super) fn missing(&self, example: &str) -> ConfigError {
        self.error(None, format!("a setting is missing: add `{example}`"))
    }

    /// Names the setting but never quotes its line, which may hold the ledger's password.
    pub(super) fn error(&self, span: Option<Range<usize>>, cause: impl Display) -> ConfigError {
        ConfigError(match span {
            _ if self.name.is_empty() => cause.to_string(),
            None => format!("{}: {cause}", self.name),
            Some(span) => {
                let line = self.line(span.start);
                let setting = (self.text.lines().nth(line - 1))
                    .and_then(|text| Some(text.split_once('=')?.0.trim()))
                    .filter(|name| name.chars().all(|it| it.is_alphanumeric() || "_.-".contains(it)))
                    .map_or_else(String::new, |name| format!(" `{name}`:"));
                format!("{}, line {line}:{setting} {cause}", self.name)
            }
        })
    }

    fn line(&self, offset: usize) -> usize {
        1 + self.text.bytes().take(offset).filter(|&byte| byte == b'\n').count()
    }
}

/// The route that would forward the requests of `inner`, which answers by itself. Its pool is the one that `inner` keeps
/// them from.
fn enclosing<'a>(inner: &RouteSettings, file: &'a File) -> Option<&'a Spanned<RouteSettings>> {
    let path = inner.exact_path.as_deref().unwrap_or(&inner.path);
    let encloses = |outer: &RouteSettings| {
        !outer.steps.answers()
            && outer.takes_host(inner.host.as_ref().map_or("", |host| host.as_str()))
            && has_prefix(path.as_bytes(), &outer.path, b"/", <[u8]>::eq_ignore_ascii_case)
    };
    let outers = file.route.iter().filter(|outer| encloses(outer.as_ref()));
    outers.max_by_key(|outer| (outer.as_ref().host_rank(), outer.as_ref().path.len()))
}
