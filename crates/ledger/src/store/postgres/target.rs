//! Reads a `postgres://` URL: the servers to try, the login and how to secure it.

use std::error::Error as _;
use std::fmt;
use std::net::IpAddr;
use std::sync::Arc;

use larkwire_runtime::tls::{self, ClientTls};
use percent_encoding::{NON_ALPHANUMERIC, percent_decode_str, utf8_percent_encode};
use rustls::crypto::CryptoProvider;
use rustls::pki_types::PrivateKeyDer;
use rustls::pki_types::pem::PemObject;
use rustls::sign::{CertifiedKey, SingleCertAndKey};
use rustls::{ClientConfig, RootCertStore};
use tokio_postgres::Config;
use tokio_postgres::config::{Host, SslMode};
use tokio_postgres_rustls::MakeRustlsConnect;

use super::dial::Turn;
use super::url::{Settings, Url};
use crate::Error;
use crate::hash::hash;

pub(super) struct Target {
    pub(super) servers: Vec<Server>,
    pub(super) config: Config,
    tls: TlsOptions,
}

pub(super) struct Server {
    pub(super) host: Host,
    pub(super) port: u16,
    pub(super) turn: Turn,
}

impl Target {
    pub(super) fn parse(url: &str) -> Result<Self, Error> {
        Self::try_parse(url).map_err(|reason| Error::Unusable(format!("bad PostgreSQL URL: {reason}")))
    }

    fn try_parse(url: &str) -> Result<Self, String> {
        let mut settings = Url::split(url).settings()?;
        let tls = TlsOptions::take_from(&mut settings)?;
        let servers = servers(&mut settings)?;
        let password = settings.take_bytes("password");
        let mut config: Config =
            settings.into_keywords()?.parse().map_err(|error: tokio_postgres::Error| {
                error.source().map_or(error.to_string(), ToString::to_string)
            })?;
        if let Some(password) = password.or_else(|| Some(std::env::var("PGPASSWORD").ok()?.into())) {
            config.password(password);
        }
        if config.get_application_name().is_none() {
            config.application_name("larkwire");
        }
        // Unlike libpq, this never falls back to plain text, and never skips the check of the certificate.
        let encrypt = match tls.mode.as_deref() {
            Some("disable") => false,
            Some("require" | "verify-ca" | "verify-full") => true,
            None | Some("allow" | "prefer") => tls.roots.is_some() || !servers.iter().all(Server::is_local),
            Some(other) => return Err(format!("sslmode={other} is not a mode; use verify-full or disable")),
        };
        config.ssl_mode(if encrypt { SslMode::Require } else { SslMode::Disable });
        let target = Self { servers, config, tls };
        target.read_tls_files()?;
        Ok(target)
    }

    /// A hash of each server's address with the database. The usual names of this machine are one address.
    pub(super) fn addresses(&self) -> Vec<i64> {
        let address = |server: &Server| {
            let place = match &server.host {
                Host::Tcp(name) if ["127.0.0.1", "::1"].contains(&&**name) => {
                    format!("localhost:{}", server.port)
                }
                _ => server.to_string().to_ascii_lowercase(),
            };
            let digest = hash("address", [place.as_bytes(), self.database().as_bytes()]);
            i64::from_be_bytes(*digest.first_chunk().expect("32 bytes"))
        };
        self.servers.iter().map(address).collect()
    }

    fn database(&self) -> &str {
        self.config.get_dbname().or(self.config.get_user()).unwrap_or_default()
    }

    /// Each connection reads the files anew, since certificates are renewed.
    pub(super) fn tls(&self) -> Result<MakeRustlsConnect, Error> {
        self.read_tls_files().map(MakeRustlsConnect::new).map_err(Error::Unusable)
    }

    fn read_tls_files(&self) -> Result<ClientConfig, String> {
        let mut config = match self.config.get_ssl_mode() {
            SslMode::Disable => trusting_nobody().map_err(|error| error.to_string())?,
            _ => Arc::unwrap_or_clone(self.tls.trust()?.config(&[b"postgresql"])),
        };
        if let Some(identity) = self.tls.identity()? {
            config.client_auth_cert_resolver = Arc::new(SingleCertAndKey::from(identity));
        }
        Ok(config)
    }
}

/// The URL without its account and its parameters, either of which may hold a password.
pub(crate) fn name(url: &str) -> Result<String, Error> {
    let target = Target::parse(url)?;
    let servers: Vec<_> = target.servers.iter().map(Server::to_string).collect();
    Ok(format!("postgres://{}/{}", servers.join(","), target.database()))
}

/// The URL with the relative paths of its TLS files starting at `folder`.
pub(crate) fn url_in(folder: &str, url: &str) -> String {
    let place = |parameter: &str| match parameter.split_once('=') {
        Some((name @ ("sslrootcert" | "sslcert" | "sslkey"), path))
            if parameter != "sslrootcert=system" && percent_decode_str(path).next() != Some(b'/') =>
        {
            format!("{name}={}/{path}", utf8_percent_encode(folder, NON_ALPHANUMERIC))
        }
        _ => parameter.into(),
    };
    let Url { start, query, .. } = Url::split(url);
    start.to_owned() + &query.split('&').map(place).collect::<Vec<_>>().join("&")
}

fn servers(settings: &mut Settings) -> Result<Vec<Server>, String> {
    let hosts = settings.take("host")?.unwrap_or_default();
    let hosts = Vec::from_iter(hosts.split(','));
    if hosts.contains(&"") || settings.take("hostaddr")?.is_some() {
        return Err("name the servers as in postgres://USER@HOST:PORT,HOST:PORT/DATABASE".into());
    }
    let port = |port: &str| if port.is_empty() { Ok(5432) } else { port.parse::<u16>() };
    let ports =
        settings.take("port")?.unwrap_or_default().split(',').map(port).collect::<Result<Vec<_>, _>>();
    let ports = ports.map_err(|_| "a port is not a number up to 65535")?;
    if ports.len() > 1 && ports.len() != hosts.len() {
        return Err(format!("it has {} hosts but {} ports", hosts.len(), ports.len()));
    }
    let server = |(host, &port): (&str, &u16)| {
        let host = if host.starts_with('/') { Host::Unix(host.into()) } else { Host::Tcp(host.into()) };
        Server { host, port, turn: Turn::default() }
    };
    Ok(hosts.into_iter().zip(ports.iter().cycle()).map(server).collect())
}

impl Server {
    pub(super) fn tls_name(&self) -> &str {
        match &self.host {
            Host::Tcp(name) => name,
            Host::Unix(_) => "localhost",
        }
    }

    fn is_local(&self) -> bool {
        let name = self.tls_name();
        name == "localhost" || name.parse().is_ok_and(|address: IpAddr| address.is_loopback())
    }
}

impl fmt::Display for Server {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match &self.host {
            Host::Tcp(name) => write!(f, "{name}:{}", self.port),
            Host::Unix(folder) => write!(f, "{}:{}", folder.display(), self.port),
        }
    }
}

/// libpq's TLS parameters, which tokio-postgres does not read.
struct TlsOptions {
    mode: Option<String>,
    roots: Option<String>,
    certificate: Option<String>,
    key: Option<String>,
}

impl TlsOptions {
    fn take_from(settings: &mut Settings) -> Result<Self, String> {
        Ok(Self {
            mode: settings.take("sslmode")?,
            roots: settings.take("sslrootcert")?,
            certificate: settings.take("sslcert")?,
            key: settings.take("sslkey")?,
        })
    }

    fn trust(&self) -> Result<ClientTls, String> {
        let (source, trust) = match self.roots.as_deref() {
            None | Some("system") => ("the system's authorities", ClientTls::platform()),
            Some(path) => (path, ClientTls::from_pem_file(path)),
        };
        trust.map_err(|error| match error {
            tls::Error::Read { .. } => error.to_string(),
            _ => format!("{source}: {error}; give sslrootcert=FILE, in PEM"),
        })
    }

    fn identity(&self) -> Result<Option<CertifiedKey>, String> {
        let (certificate, path) = match (&self.certificate, &self.key) {
            (None, None) => return Ok(None),
            (Some(certificate), Some(key)) => (certificate, key),
            _ => return Err("sslcert and sslkey go together".into()),
        };
        let key = sections::<PrivateKeyDer>(path, "private key")?.swap_remove(0);
        let identity = CertifiedKey::from_der(sections(certificate, "certificate")?, key, &crypto_provider());
        identity.map(Some).map_err(|error| format!("{path}: {error}"))
    }
}

/// tokio-postgres takes a connector even where it uses none.
fn trusting_nobody() -> Result<ClientConfig, rustls::Error> {
    let builder =
        ClientConfig::builder_with_provider(crypto_provider()).with_safe_default_protocol_versions()?;
    Ok(builder.with_root_certificates(RootCertStore::empty()).with_no_client_auth())
}

#[allow(deprecated, reason = "ring has no post-quantum key exchange, and neither has PostgreSQL by default")]
pub(super) fn crypto_provider() -> Arc<CryptoProvider> {
    Arc::new(rustls::crypto::ring::default_provider())
}

/// Every section of one kind in a PEM file, of which there is at least one.
fn sections<T: PemObject>(path: &str, what: &'static str) -> Result<Vec<T>, String> {
    let text = std::fs::read(path).map_err(|error| format!("{path}: {error}"))?;
    larkwire_runtime::tls::sections(&text, what).map_err(|error| format!("{path}: {error}"))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn tls_parameters_are_taken_out_and_the_rest_is_kept() {
        let url = "postgresql://app:a?b@db1:6432,db2/pay?sslmode=disable&application_name=edge%201";
        let Target { servers, config, .. } = Target::parse(url).unwrap();
        assert_eq!(servers.iter().map(Server::to_string).collect::<Vec<_>>(), ["db1:6432", "db2:5432"]);
        assert_eq!(config.get_password(), Some(&b"a?b"[..]));
        assert_eq!(config.get_application_name(), Some("edge 1"));
        assert_eq!(config.get_ssl_mode(), SslMode::Disable);
    }

    #[test]
    fn an_at_sign_in_the_query_stays_there() {
        let url = "postgres://localhost:6432/pay?user=edge@project.test&password=a@b&sslrootcert=ca@eu.pem";
        assert!(url_in("/etc", url).ends_with("password=a@b&sslrootcert=%2Fetc/ca@eu.pem"));
        let url = url.split("&sslrootcert").next().unwrap();
        assert_eq!(name(url).unwrap(), "postgres://localhost:6432/pay");
        assert_eq!(Target::parse(url).unwrap().config.get_user(), Some("edge@project.test"));
    }

    #[test]
    fn only_loopback_goes_without_tls_by_default() {
        let is_plain =
            |url| Target::parse(url).is_ok_and(|target| target.config.get_ssl_mode() == SslMode::Disable);
        assert!(is_plain("postgres://localhost,127.0.0.2,[::1]/pay"));
        assert!(is_plain("postgres:///pay?host=/run/postgresql"));
        assert!(!is_plain("postgres://localhost,db2/pay"));
        assert!(!is_plain("postgres://db1/pay?sslmode=prefer"));
    }

    #[test]
    fn a_bad_url_is_explained_without_its_password() {
        for (tail, cause) in
            [(":x/pay", "port"), ("/pay?sslmode=yes", "sslmode"), ("/pay?colour=1", "colour")]
        {
            let error =
                Target::parse(&format!("postgres://app:hunter2@localhost{tail}")).err().unwrap().to_string();
            assert!(error.contains(cause) && !error.contains("hunter2"), "{error}");
        }
    }
}
