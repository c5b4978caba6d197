//! Turns flags or a TOML file into a checked [`Config`].

mod file;
mod values;

use std::collections::BTreeMap;
use std::fmt::Display;
use std::fs;
use std::net::SocketAddr;
use std::num::NonZeroU16;
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use bytesize::ByteSize;
use larkwire::tls::{ClientTls, ServerTls};
use toml::Spanned;

pub(crate) use self::file::{File, PoolSettings, RouteSettings};
pub use self::values::BackendUrl;
use self::values::Location;
pub(crate) use self::values::host_name;
use crate::users::Users;

/// An edge's settings, checked, with every file that they name already read.
#[derive(Clone)]
pub struct Config {
    pub(crate) listen: SocketAddr,
    pub(crate) tls: ServerTls,
    /// A PostgreSQL URL or the path of a SQLite file, for each shard.
    pub(crate) ledger: String,
    pub(crate) qlog_dir: Option<PathBuf>,
    pub(crate) pools: BTreeMap<String, PoolConfig>,
    pub(crate) routes: Vec<RouteConfig>,
    /// The settings that need no more work.
    pub(crate) settings: File,
}

/// The simple case: every request goes to one pool, under the default rules.
#[derive(Clone, Debug)]
pub struct Flags {
    /// The address for UDP and TCP.
    pub listen: SocketAddr,
    /// The members of the pool.
    pub backends: Vec<BackendUrl>,
    /// The certificate chain, as PEM.
    pub cert: PathBuf,
    /// The private key, as PEM.
    pub key: PathBuf,
    /// A SQLite file or a PostgreSQL URL. The default is a file in the user's state folder.
    pub ledger: Option<String>,
    /// The default is one for each core.
    pub workers: Option<NonZeroU16>,
    /// The address for metrics and health. The default is a free port on loopback.
    pub admin: Option<SocketAddr>,
}

/// A setting that cannot be used. The message names the file, the line and the cause.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub struct ConfigError(String);

#[derive(Clone)]
pub(crate) struct PoolConfig {
    pub(crate) settings: PoolSettings,
    /// Present if any of the backends uses TLS.
    pub(crate) tls: Option<ClientTls>,
}

#[derive(Clone)]
pub(crate) struct RouteConfig {
    pub(crate) settings: RouteSettings,
    pub(crate) pool: String,
    pub(crate) users: Option<Arc<Users>>,
}

impl Config {
    /// Reads a TOML file. Relative paths in it start at its folder.
    ///
    /// `ledger` overrides the file's, so that a password can stay out of it.
    pub fn load(path: &Path, ledger: Option<String>) -> Result<Self, ConfigError> {
        let name = path.display().to_string();
        let text =
            fs::read_to_string(path).map_err(|error| ConfigError(format!("cannot read {name}: {error}")))?;
        Source { name: &name, text: &text, folder: path.parent().unwrap_or(path), ledger }.parse()
    }

    /// Reads TOML text. Relative paths in it start at `folder`.
    pub fn parse(text: &str, folder: &Path) -> Result<Self, ConfigError> {
        Source { name: "config", text, folder, ledger: None }.parse()
    }

    /// Makes the config of the simple case.
    pub fn from_flags(flags: Flags) -> Result<Self, ConfigError> {
        fn unplaced<T>(value: T) -> Spanned<T> {
            Spanned::new(0..0, value)
        }
        let defaults = File::default();
        let pool = PoolSettings { backends: flags.backends, ..PoolSettings::default() };
        let file = File {
            listen: Some(flags.listen),
            cert: Some(unplaced(flags.cert)),
            key: Some(unplaced(flags.key)),
            workers: flags.workers,
            admin: flags.admin.unwrap_or(defaults.admin),
            pool: [("default".into(), unplaced(pool))].into(),
            route: vec![unplaced(RouteSettings::default())],
            ..defaults
        };
        Source { name: "", text: "", folder: Path::new(""), ledger: flags.ledger }.check(file)
    }

    /// The names of the settings that differ in `new` and that a reload cannot apply.
    pub(crate) fn needing_restart(&self, new: &Self) -> Vec<&'static str> {
        let (a, b) = (&self.settings, &new.settings);
        let changes = [
            ("listen", self.listen != new.listen),
            ("ledger", self.ledger != new.ledger),
            ("qlog_dir", self.qlog_dir != new.qlog_dir),
            ("key_retention", a.key_retention != b.key_retention),
            ("admin", a.admin != b.admin),
            ("workers", a.workers != b.workers),
            ("edge_id", a.edge_id != b.edge_id),
            ("http3", a.http3 != b.http3),
            ("tcp", a.tcp != b.tcp),
            ("memory_budget", a.memory_budget != b.memory_budget),
            ("drain_timeout", a.drain_timeout != b.drain_timeout),
        ];
        changes.into_iter().filter_map(|(name, changed)| changed.then_some(name)).collect()
    }
}

/// Where settings came from, to resolve their paths and to place their errors.
struct Source<'a> {
    /// Empty for flags.
    name: &'a str,
    text: &'a str,
    folder: &'a Path,
    /// Overrides the setting.
    ledger: Option<String>,
}

impl Source<'_> {
    fn parse(&self) -> Result<Config, ConfigError> {
        self.check(toml::from_str(self.text).map_err(|error| self.error(error.span(), error.message()))?)
    }

    fn check(&self, file: File) -> Result<Config, ConfigError> {
        let listen = file.listen.ok_or_else(|| self.missing("listen = \"0.0.0.0:443\""))?;
        let pools = (file.pool.iter())
            .map(|(name, pool)| Ok((name.clone(), self.pool(pool)?)))
            .collect::<Result<_, _>>()?;
        let routes = self.routes(&file)?;
        self.check_memory(&file)?;
        if let Some(dir) = file.qlog_dir.as_ref().filter(|_| !cfg!(feature = "qlog")) {
            let advice = "this build cannot write traces: build it with `--features qlog`";
            return Err(self.error(Some(dir.span()), advice.to_owned()));
        }
        let qlog_dir =
            file.qlog_dir.as_ref().map(|dir| self.read(dir, |it| fs::read_dir(it).map(|_| it.into())));
        Ok(Config {
            listen,
            tls: self.tls(&file)?,
            ledger: self.ledger(&file)?,
            qlog_dir: qlog_dir.transpose()?,
            pools,
            routes,
            settings: file,
        })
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

    fn tls(&self, file: &File) -> Result<ServerTls, ConfigError> {
        let cert = file.cert.as_ref().ok_or_else(|| self.missing("cert = \"cert.pem\""))?;
        let key = file.key.as_ref().ok_or_else(|| self.missing("key = \"key.pem\""))?;
        let mut tls = self.certificate(cert, key, ServerTls::from_pem)?;
        for more in &file.certificate {
            tls = self.certificate(&more.cert, &more.key, |chain, key| tls.with_certificate(chain, key))?;
        }
        if let Some(path) = &file.secret_file {
            let secret = self.read(path, |path| fs::read(path))?;
            if secret.len() < 32 {
                return Err(self.error(Some(path.span()), "the secret needs at least 32 random bytes"));
            }
            tls = tls.with_secret(&secret);
        }
        Ok(if file.key_log { tls.with_key_log() } else { tls })
    }

    fn certificate(
        &self,
        cert: &Spanned<PathBuf>,
        key: &Spanned<PathBuf>,
        load: impl FnOnce(&[u8], &[u8]) -> Result<ServerTls, larkwire::tls::Error>,
    ) -> Result<ServerTls, ConfigError> {
        let key_pem = self.read(key, |path| fs::read(path))?;
        load(&self.read(cert, |path| fs::read(path))?, &key_pem).map_err(|error| {
            let (cert_path, key_path) = (cert.as_ref().display(), key.as_ref().display());
            self.error(Some(cert.span()), format!("cannot use {cert_path} with {key_path}: {error}"))
        })
    }

    fn ledger(&self, file: &File) -> Result<String, ConfigError> {
        if let Some(ledger) = &self.ledger {
            let checked = Location::try_from(ledger.clone());
            return checked.map(|it| it.0).map_err(|cause| ConfigError(format!("the ledger: {cause}")));
        }
        let text = |path: PathBuf| {
            path.into_os_string()
                .into_string()
                .map_err(|_| self.error(None, "the ledger's path is not UTF-8"))
        };
        let Some(shards) = &file.ledger else {
            let missing = || self.error(None, "this user has no state folder, so name a ledger");
            return text(larkwire_ledger::default_path().ok_or_else(missing)?);
        };
        let place = |shard: &Location| {
            if shard.contains("://") { Ok(shard.0.clone()) } else { text(self.folder.join(&shard.0)) }
        };
        let shards = shards.0.iter().map(place).collect::<Result<Vec<_>, _>>()?;
        Ok(larkwire_ledger::join_locations(shards).unwrap_or_default())
    }

    fn pool(&self, pool: &Spanned<PoolSettings>) -> Result<PoolConfig, ConfigError> {
        let settings = pool.as_ref().clone();
        if settings.backends.is_empty() {
            return Err(self.error(Some(pool.span()), "add `backends = [\"http://HOST:PORT\"]` to this pool"));
        }
        let tls = match (settings.backends.iter().any(|url| url.tls), &settings.ca) {
            (false, None) => None,
            (false, Some(ca)) => {
                return Err(
                    self.error(Some(ca.span()), "no backend of this pool uses TLS (https:// or h2://)")
                );
            }
            (true, Some(ca)) => Some(self.read(ca, |path| ClientTls::from_pem_file(path))?),
            (true, None) => {
                Some(ClientTls::platform().map_err(|error| self.error(Some(pool.span()), error))?)
            }
        };
        Ok(PoolConfig { settings, tls })
    }

    fn routes(&self, file: &File) -> Result<Vec<RouteConfig>, ConfigError> {
        if file.route.is_empty() {
            return Err(self.missing("[[route]]"));
        }
        let mut seen = BTreeMap::new();
        let check = |route: &Spanned<RouteSettings>| {
            let settings = route.as_ref().clone();
            let place = (settings.host.clone().map(|host| host.0), settings.path.to_ascii_lowercase());
            if let Some(first) = seen.insert(place, self.line(route.span().start)) {
                let cause = format!("the route on line {first} has the same host and path");
                return Err(self.error(Some(route.span()), cause));
            }
            let users = (settings.user.as_ref())
                .map(|user| self.read(&user.jwks, |path| Users::load(path, user).map(Arc::new)))
                .transpose()?;
            Ok(RouteConfig { pool: self.pool_of(route, file)?, settings, users })
        };
        file.route.iter().map(check).collect()
    }

    fn pool_of(&self, route: &Spanned<RouteSettings>, file: &File) -> Result<String, ConfigError> {
        let names: Vec<&str> = file.pool.keys().map(String::as_str).collect();
        match (&route.as_ref().pool, &names[..]) {
            (_, []) => Err(self.missing("[pool.NAME]")),
            (None, [only]) => Ok((*only).to_owned()),
            (Some(name), _) if file.pool.contains_key(name.as_ref()) => Ok(name.as_ref().clone()),
            (name, _) => {
                let span = name.as_ref().map_or(route.span(), Spanned::span);
                Err(self.error(Some(span), format!("name one of the pools: {}", names.join(", "))))
            }
        }
    }

    fn read<T, E: Display>(
        &self,
        setting: &Spanned<PathBuf>,
        read: impl FnOnce(&Path) -> Result<T, E>,
    ) -> Result<T, ConfigError> {
        let path = self.folder.join(setting.as_ref());
        read(&path).map_err(|error| {
            self.error(Some(setting.span()), format!("cannot read {}: {error}", path.display()))
        })
    }

    fn missing(&self, example: &str) -> ConfigError {
        self.error(None, format!("a setting is missing: add `{example}`"))
    }

    /// Names the setting but never quotes its line, which may hold the ledger's password.
    fn error(&self, span: Option<Range<usize>>, cause: impl Display) -> ConfigError {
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
