//! Reads what a route's guards name: its issuer's keys, its API keys and its passwords.

use std::path::PathBuf;
use std::sync::Arc;
use std::time::Instant;

use larkwire_runtime::tls::ClientTls;
use ring::digest::{SHA256, digest};
use toml::Spanned;

use super::check::Source;
use super::{ConfigError, Jwks, RouteSettings, Secrets, UserSettings};
use crate::key_set::{self, KeySet};
use crate::secrets::{ApiKeys, Passwords};
use crate::{followed_file, source};

impl Source<'_> {
    /// A URL is not read, since `--check` makes no connection, and an issuer that is down must not stop an edge.
    pub(super) fn jwks(&self, user: &UserSettings) -> Result<Jwks, ConfigError> {
        let place = user.jwks.span();
        let source = source::Source::parse(user.jwks.as_ref(), self.folder)
            .map_err(|cause| self.error(Some(place.clone()), cause))?;
        let mut roots = Vec::new();
        let tls = match (&user.ca, &source) {
            (Some(ca), source::Source::Url(url)) if url.is_https() => {
                roots = self.read(ca, |path| std::fs::read(path))?;
                Some(self.read(ca, |_| ClientTls::from_pem(&roots))?)
            }
            (Some(ca), _) => {
                return Err(self.error(Some(ca.span()), "`ca` is only for a `jwks` at an https URL"));
            }
            (None, _) => None,
        };
        if let source::Source::Url(url) = &source
            && !url.is_https()
            && !url.is_loopback()
        {
            let cause = "anyone who can change the answer of an http URL could pose as any user: write an https URL, or \
                         the path of a file";
            return Err(self.error(Some(place), cause));
        }
        let loaded = match &source {
            source::Source::File(_) => {
                let path = Spanned::new(place.clone(), PathBuf::from(user.jwks.as_ref()));
                let read = |path: &_| {
                    KeySet::parse(followed_file::read(path, key_set::MOST_BYTES)?.into())?.usable()
                };
                let read_at = Instant::now();
                Some((Arc::new(self.read(&path, read)?), read_at))
            }
            source::Source::Url(_) => None,
        };
        user.check().map_err(|cause| self.error(Some(place), cause))?;
        let name = [source.to_string().as_bytes(), user.jwks.as_ref().as_bytes(), &roots].join(&b'\n');
        let id = digest(&SHA256, &name).as_ref().iter().map(|byte| format!("{byte:02x}")).collect();
        Ok(Jwks { id, source, tls, loaded })
    }

    pub(super) fn secrets(&self, route: &RouteSettings) -> Result<Secrets, ConfigError> {
        let api_keys = route.steps.api_keys.as_ref().map(|keys| {
            let owner_header = keys.owner_header.as_ref().map(|name| name.as_str());
            self.read(&keys.file, |path| {
                ApiKeys::load(path, keys.header().0, keys.query.clone(), owner_header).map(Arc::new)
            })
        });
        let passwords = route
            .steps
            .passwords
            .as_ref()
            .map(|file| self.read(file, |it| Passwords::load(it).map(Arc::new)));
        Ok(Secrets { api_keys: api_keys.transpose()?, passwords: passwords.transpose()? })
    }
}
