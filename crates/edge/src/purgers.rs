//! Who may empty the cache. Being able to read the metrics is not enough.

use std::net::IpAddr;
use std::path::Path;

use http::HeaderMap;
use larkwire_runtime::BoxError;
use ring::digest::{Digest, SHA256, digest};

use crate::headers;

const LEAST_TOKEN_BYTES: usize = 16;

#[derive(Clone, Copy)]
pub(crate) enum Purgers {
    Loopback,
    /// Whoever has the token with this hash. Loopback needs it too, since a sidecar's callers come from there.
    Bearers(Digest),
}

impl Purgers {
    pub(crate) fn with_token_in(path: &Path) -> Result<Self, BoxError> {
        let text = std::fs::read_to_string(path)?;
        let token = text.trim_start_matches('\u{feff}').trim();
        if token.len() < LEAST_TOKEN_BYTES || !token.bytes().all(|byte| byte.is_ascii_graphic()) {
            return Err(
                "it must hold one word of 16 or more ASCII characters, as from `openssl rand -hex 16`".into(),
            );
        }
        Ok(Self::Bearers(digest(&SHA256, token.as_bytes())))
    }

    pub(crate) fn admit(&self, peer: IpAddr, fields: &HeaderMap) -> bool {
        match self {
            Self::Loopback => peer.to_canonical().is_loopback(),
            // The time that hashes take to compare says nothing of the token.
            Self::Bearers(hash) => headers::only(fields, http::header::AUTHORIZATION)
                .and_then(|value| headers::credentials_of(value.as_bytes(), "bearer"))
                .is_some_and(|token| digest(&SHA256, token.as_bytes()).as_ref() == hash.as_ref()),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn with_no_token_no_other_machine_may_purge() {
        for (peer, may) in [
            ("127.0.0.1", true),
            ("::1", true),
            ("::ffff:127.0.0.1", true),
            ("192.0.2.1", false),
            ("2001:db8::1", false),
        ] {
            assert_eq!(Purgers::Loopback.admit(peer.parse().unwrap(), &HeaderMap::new()), may, "{peer}");
        }
    }
}
