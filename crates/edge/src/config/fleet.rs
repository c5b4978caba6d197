//! How the edges of one fleet know each other: by a certificate and a token that are drawn from its secret.
//!
//! An edge shows the certificate to whoever asks for [`FLEET_HOST`]. The token is sent only to one that has.

use std::fmt::Display;

use base64::Engine;
use base64::engine::general_purpose::URL_SAFE_NO_PAD;
use larkwire_runtime::BoxError;
use larkwire_runtime::directory::file::Address;
use larkwire_runtime::tls::{ClientTls, Secret, ServerTls};
use rcgen::{CertificateParams, KeyPair};
use ring::digest::{Digest, SHA256, digest};

use super::check::Source;
use super::values::Host;
use super::{BackendUrl, Config, ConfigError, File, PoolConfig, PoolSettings};

/// No authority can issue a certificate for it (RFC 6761 section 6.4).
pub(crate) const FLEET_HOST: &str = "neighbour.larkwire.invalid";
/// What stands before an Ed25519 seed in PKCS #8 (RFC 8410 section 7).
const SEED_PREFIX: &[u8] = b"\x30\x2e\x02\x01\x00\x30\x05\x06\x03\x2b\x65\x70\x04\x22\x04\x20";

#[derive(Clone)]
pub(crate) struct Fleet {
    own: Identity,
    /// For the secret and any old one, so that sharing goes on through a rotation.
    token_hashes: Vec<Digest>,
    roots: String,
    trust: ClientTls,
}

/// What is drawn from one secret. Every edge makes the same.
#[derive(Clone)]
struct Identity {
    token: String,
    certificate_pem: String,
    key_pem: String,
}

impl Source<'_> {
    /// Gives the fleet if the cache is shared, and has `tls` show its certificate.
    pub(super) fn fleet(
        &self,
        file: &File,
        tls: ServerTls,
    ) -> Result<(Option<Fleet>, ServerTls), ConfigError> {
        let Some(setting) = file.share_cache.as_ref().filter(|setting| *setting.as_ref()) else {
            return Ok((None, tls));
        };
        let refuse = |cause: &dyn Display| self.error(Some(setting.span()), cause);
        if file.purge_list.is_none() {
            return Err(refuse(&"a shared cache needs a `purge_list`, so that one purge reaches every edge"));
        }
        if !file.tcp {
            return Err(refuse(&"neighbours reach each other over TCP: take out `tcp = false`"));
        }
        let fleet = Fleet::of(&tls).map_err(|error| refuse(&error))?;
        let tls = fleet.show_in(tls).map_err(|error| refuse(&error))?;
        Ok((Some(fleet), tls))
    }
}

impl Fleet {
    fn of(tls: &ServerTls) -> Result<Self, BoxError> {
        let own = Identity::of(tls.secret())?;
        let old = tls.old_secret().map(Identity::of).transpose()?;
        let both = || [&own].into_iter().chain(&old);
        let token_hashes = both().map(|identity| digest(&SHA256, identity.token.as_bytes())).collect();
        let roots = String::from_iter(both().map(|identity| identity.certificate_pem.as_str()));
        Ok(Self { trust: ClientTls::from_pem(roots.as_bytes())?, own, token_hashes, roots })
    }

    pub(super) fn show_in(&self, tls: ServerTls) -> Result<ServerTls, larkwire_runtime::tls::Error> {
        tls.with_certificate(self.own.certificate_pem.as_bytes(), self.own.key_pem.as_bytes())
    }

    pub(crate) fn token(&self) -> &str {
        &self.own.token
    }

    /// The time that hashes take to compare says nothing of the token.
    pub(crate) fn admits(&self, token: &[u8]) -> bool {
        let hash = digest(&SHA256, token);
        self.token_hashes.iter().any(|known| known.as_ref() == hash.as_ref())
    }

    /// A pool of one neighbour, whose own server decides how much it takes.
    pub(crate) fn pool_of(&self, neighbour: &Address, config: &Config) -> Result<PoolConfig, String> {
        let defaults = PoolSettings::default();
        let settings = PoolSettings {
            backends: Some(vec![format!("h2://{neighbour}").parse::<BackendUrl>()?]),
            server_name: Some(Host(FLEET_HOST.into())),
            max_waiting: Some(defaults.max_open),
            ..defaults
        };
        Ok(PoolConfig {
            settings,
            tls: Some(self.trust.clone()),
            roots: Some(self.roots.clone().into()),
            identity: None,
            file: None,
            is_essential: false,
            network: config.network.clone(),
        })
    }
}

impl Identity {
    fn of(secret: &Secret) -> Result<Self, rcgen::Error> {
        let key = KeyPair::try_from([SEED_PREFIX, &secret.derive("neighbour key", &[])].concat())?;
        Ok(Self {
            token: URL_SAFE_NO_PAD.encode(secret.derive("neighbour token", &[])),
            certificate_pem: CertificateParams::new([FLEET_HOST.into()])?.self_signed(&key)?.pem(),
            key_pem: key.serialize_pem(),
        })
    }
}
