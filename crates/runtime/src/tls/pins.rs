//! Public-key pins: a server must be vouched for by one of a few keys, as well as by a trusted root.

use std::fmt;
use std::str::FromStr;

use base64::Engine;
use base64::engine::general_purpose::STANDARD;
use ring::digest::{SHA256, digest};
use rustls::pki_types::{CertificateDer, UnixTime};
use rustls::{CertificateError, OtherError};
use webpki::{EndEntityCert, KeyUsage};

use super::Error;
use super::signatures::ALGORITHMS;

/// The SHA-256 hash of a certificate's SubjectPublicKeyInfo (RFC 7469), written `sha256/BASE64` as in OkHttp.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Pin([u8; 32]);

impl Pin {
    fn of(certificate: &CertificateDer<'_>) -> Option<Self> {
        let key = EndEntityCert::try_from(certificate).ok()?.subject_public_key_info();
        digest(&SHA256, &key).as_ref().try_into().ok().map(Self)
    }
}

impl FromStr for Pin {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self, Error> {
        let hash = text.trim_start_matches('\u{feff}').trim().strip_prefix("sha256/");
        let decode = |hash: &str| STANDARD.decode(hash).ok()?.try_into().ok();
        // curl writes two slashes, and a slash may also begin the hash.
        let hash = hash.and_then(|hash| decode(hash).or_else(|| decode(hash.strip_prefix('/')?)));
        hash.map(Self).ok_or_else(|| Error::Pin(text.to_owned()))
    }
}

impl fmt::Display for Pin {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "sha256/{}", STANDARD.encode(self.0))
    }
}

impl fmt::Debug for Pin {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(self, f)
    }
}

#[derive(thiserror::Error)]
#[error("no pinned key vouches for the server, whose certificates have the keys {0:?}")]
struct Mismatch(Vec<Pin>);

/// rustls shows a verifier's error in this form.
impl fmt::Debug for Mismatch {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(self, f)
    }
}

/// Checks that a pinned key is the server's own, or has signed a path to it.
///
/// Finding the key in `chain` would prove nothing, since a server can send anybody's certificate along.
pub(super) fn check(
    pins: &[Pin],
    certificate: &CertificateDer<'_>,
    chain: &[CertificateDer<'_>],
    roots: &[CertificateDer<'_>],
    now: UnixTime,
) -> Result<(), CertificateError> {
    let is_pinned =
        |certificate: &CertificateDer<'_>| Pin::of(certificate).is_some_and(|pin| pins.contains(&pin));
    if pins.is_empty() || is_pinned(certificate) {
        return Ok(());
    }
    let issuers = chain.iter().chain(roots).filter(|issuer| is_pinned(issuer));
    let anchors: Vec<_> =
        issuers.filter_map(|issuer| webpki::anchor_from_trusted_cert(issuer).ok()).collect();
    let server = EndEntityCert::try_from(certificate).map_err(|_| CertificateError::BadEncoding)?;
    let path =
        server.verify_for_usage(ALGORITHMS.all, &anchors, chain, now, KeyUsage::server_auth(), None, None);
    path.map(drop).map_err(|_| {
        let seen = std::iter::once(certificate).chain(chain).filter_map(Pin::of).collect();
        CertificateError::Other(OtherError(std::sync::Arc::new(Mismatch(seen))))
    })
}
