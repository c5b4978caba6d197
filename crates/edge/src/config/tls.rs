//! Reads the certificates and secrets that the settings name, and reads the certificates again when their files change.

use std::cell::LazyCell;
use std::collections::BTreeSet;
use std::fs;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::SystemTime;

use larkwire_runtime::tls::{ClientTls, Secret, ServerTls};
use ring::digest::{Context, SHA256};
use rustls::sign::CertifiedKey;
use toml::Spanned;

use super::check::Source;
use super::{Config, ConfigError, File, PoolSettings};
use crate::followed_file;

const LEAST_SECRET_BYTES: usize = 32;
const MOST_PEM_BYTES: usize = 16 << 20;

/// The secrets' files, as they were when the settings were loaded. A renewal does not read them again.
#[derive(Clone)]
pub(super) struct FleetSecrets {
    current: Option<Secret>,
    old: Option<Secret>,
}

/// A hash of the contents of all files of certificates and their keys.
#[derive(Clone, Copy, PartialEq)]
pub(crate) struct Fingerprint([u8; 32]);

impl Source<'_> {
    pub(super) fn fleet_secrets(&self, file: &File) -> Result<FleetSecrets, ConfigError> {
        let read = |path: &Spanned<PathBuf>| match self.read(path, |path| fs::read(path))? {
            bytes if bytes.len() >= LEAST_SECRET_BYTES => Ok(bytes),
            _ => Err(self.error(Some(path.span()), "the secret needs at least 32 random bytes")),
        };
        let current = file.secret_file.as_ref().map(read).transpose()?;
        let old = file.old_secret_file.as_ref().map(read).transpose()?;
        Ok(FleetSecrets {
            current: current.map(|bytes| Secret::new(&bytes)),
            // An edge with no `secret_file` has drawn its secret from its key.
            old: old.map(|bytes| Secret::of_private_key(&bytes).unwrap_or_else(|| Secret::new(&bytes))),
        })
    }

    pub(super) fn tls(&self, file: &File, secrets: &FleetSecrets) -> Result<ServerTls, ConfigError> {
        let cert = file.cert.as_ref().ok_or_else(|| self.missing("cert = \"cert.pem\""))?;
        let key = file.key.as_ref().ok_or_else(|| self.missing("key = \"key.pem\""))?;
        let roots = super::chain::system_roots();
        let mut tls = self.certificate(cert, key, &roots, ServerTls::from_pem)?;
        for more in &file.certificate {
            tls = self
                .certificate(&more.cert, &more.key, &roots, |chain, key| tls.with_certificate(chain, key))?;
        }
        let tls = tls.with_secrets(secrets.current.clone(), secrets.old.clone());
        Ok(if file.key_log { tls.with_key_log() } else { tls })
    }

    /// The text of a pool's `ca`, and the trust in it.
    pub(super) fn roots(&self, ca: &Spanned<PathBuf>) -> Result<(Vec<u8>, ClientTls), ConfigError> {
        let pem = self.read(ca, |path| fs::read(path))?;
        let tls = self.read(ca, |_| ClientTls::from_pem(&pem))?;
        Ok((pem, tls))
    }

    /// The certificate that the edge shows to a pool's backends.
    pub(super) fn identity(&self, pool: &PoolSettings) -> Result<Option<Arc<CertifiedKey>>, ConfigError> {
        match (&pool.cert, &pool.key) {
            (None, None) => Ok(None),
            (Some(cert), Some(key)) => {
                let roots = super::chain::system_roots();
                Ok(self.certificate(cert, key, &roots, ServerTls::from_pem)?.newest_key())
            }
            (Some(alone), None) | (None, Some(alone)) => {
                Err(self.error(Some(alone.span()), "mutual TLS needs both `cert` and `key` in this pool"))
            }
        }
    }

    fn certificate(
        &self,
        cert: &Spanned<PathBuf>,
        key: &Spanned<PathBuf>,
        roots: &[x509_cert::Certificate],
        load: impl FnOnce(&[u8], &[u8]) -> Result<ServerTls, larkwire_runtime::tls::Error>,
    ) -> Result<ServerTls, ConfigError> {
        let key_pem = self.read(key, |path| fs::read(path))?;
        let unusable = |cause: &dyn std::fmt::Display| {
            let (cert_path, key_path) = (cert.as_ref().display(), key.as_ref().display());
            self.error(Some(cert.span()), format!("cannot use {cert_path} with {key_path}: {cause}"))
        };
        let tls =
            load(&self.read(cert, |path| fs::read(path))?, &key_pem).map_err(|error| unusable(&error))?;
        if super::chain::is_damaged(tls.newest_chain(), roots) {
            return Err(unusable(
                &"a certificate of the chain is damaged, as by a lost line or a changed letter. Copy the file again",
            ));
        }
        Ok(tls)
    }

    /// A pipe can be read only once. So with one among them it never changes, and none is followed.
    pub(super) fn fingerprint(&self, file: &File) -> Fingerprint {
        let pools =
            file.pool.values().map(Spanned::as_ref).flat_map(|pool| [&pool.ca, &pool.cert, &pool.key]);
        let further = file.certificate.iter().flat_map(|more| [&more.cert, &more.key]);
        let mut hash = Context::new(&SHA256);
        for path in [&file.cert, &file.key].into_iter().chain(pools).flatten().chain(further) {
            let path = self.folder.join(path.as_ref());
            if path.exists() && !path.is_file() {
                return Fingerprint([0; 32]);
            }
            let content = followed_file::read(&path, MOST_PEM_BYTES).unwrap_or_default();
            hash.update(&content.len().to_be_bytes());
            hash.update(&content);
        }
        Fingerprint(hash.finish().as_ref().try_into().expect("SHA-256 has 32 bytes"))
    }
}

impl Config {
    /// That of its files as they are now. It blocks.
    pub(crate) fn fingerprint_now(&self) -> Fingerprint {
        self.source.as_source().fingerprint(&self.settings)
    }

    /// The same settings, with the certificates that their files hold now. It blocks.
    pub(crate) fn renewed(&self) -> Result<Self, ConfigError> {
        let source = self.source.as_source();
        let mut renewed = self.clone();
        renewed.fingerprint = self.fingerprint_now();
        renewed.tls = source.tls(&self.settings, &self.secrets)?;
        if let Some(fleet) = &self.fleet {
            renewed.tls = fleet.show_in(renewed.tls).map_err(|error| source.error(None, error))?;
        }
        for pool in renewed.pools.values_mut() {
            pool.identity = source.identity(&pool.settings)?;
            if let Some(ca) = &pool.settings.ca {
                let (roots, tls) = source.roots(ca)?;
                pool.roots = Some(roots);
                pool.tls = Some(tls);
            }
        }
        renewed.check_dates(&self.lapsed_chains())?;
        Ok(renewed)
    }

    /// Fails for a chain that is out of date, unless it is among the [lapsed ones](Self::lapsed_chains) `in_service`.
    ///
    /// Keeping those does no new harm, and must not hold up another change, such as the removal of a key.
    pub(crate) fn check_dates(&self, in_service: &[Vec<u8>]) -> Result<(), ConfigError> {
        match self.lapses().find(|(hash, _)| !in_service.contains(hash)) {
            Some((_, cause)) => Err(self.source.as_source().error(None, cause)),
            None => Ok(()),
        }
    }

    /// The hash of each chain that is out of date.
    pub(crate) fn lapsed_chains(&self) -> Vec<Vec<u8>> {
        let hashes: BTreeSet<_> = self.lapses().map(|(hash, _)| hash).collect();
        hashes.into_iter().collect()
    }

    fn lapses(&self) -> impl Iterator<Item = (Vec<u8>, String)> {
        let identities = self.pools.values().filter_map(|pool| Some(&pool.identity.as_ref()?.cert[..]));
        let roots = LazyCell::new(super::chain::system_roots);
        self.tls.chains().chain(identities).filter_map(move |chain| {
            let cause = super::chain::lapse(chain, SystemTime::now(), || &roots)?;
            let mut hash = Context::new(&SHA256);
            chain.iter().for_each(|der| hash.update(der));
            Some((hash.finish().as_ref().to_vec(), cause))
        })
    }
}
