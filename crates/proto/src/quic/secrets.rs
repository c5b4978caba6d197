//! An endpoint's keys and connection IDs.

use std::time::Duration;

use noq_proto::crypto::{CryptoError, HandshakeTokenKey};
use noq_proto::{ConnectionId, ConnectionIdGenerator};
use rand::RngExt;
use rand::rngs::StdRng;
use ring::{aead, hkdf};

/// Seals address validation tokens (RFC 9000 section 8.1.4) under a secret that edges can share.
pub(super) struct TokenKey(hkdf::Prk);

impl TokenKey {
    pub(super) fn new(secret: &[u8]) -> Self {
        Self(hkdf::Salt::new(hkdf::HKDF_SHA256, b"larkwire address token").extract(secret))
    }

    /// Each token has a key of its own, so the AEAD's nonce can be constant.
    fn for_token(&self, token_nonce: u128) -> Result<(aead::LessSafeKey, aead::Nonce), CryptoError> {
        let info = [&token_nonce.to_be_bytes()[..]];
        let key = self.0.expand(&info, &aead::AES_256_GCM).map_err(|_| CryptoError)?;
        Ok((aead::LessSafeKey::new(key.into()), aead::Nonce::assume_unique_for_key([0; aead::NONCE_LEN])))
    }
}

impl HandshakeTokenKey for TokenKey {
    fn seal(&self, token_nonce: u128, data: &mut Vec<u8>) -> Result<(), CryptoError> {
        let (key, nonce) = self.for_token(token_nonce)?;
        key.seal_in_place_append_tag(nonce, aead::Aad::empty(), data).map_err(|_| CryptoError)
    }

    fn open<'a>(&self, token_nonce: u128, data: &'a mut [u8]) -> Result<&'a [u8], CryptoError> {
        let (key, nonce) = self.for_token(token_nonce)?;
        Ok(key.open_in_place(nonce, aead::Aad::empty(), data).map_err(|_| CryptoError)?)
    }
}

/// Connection IDs drawn from the endpoint's own generator, so that a seed decides them.
pub(super) struct RandomCids(pub(super) StdRng);

impl RandomCids {
    const LEN: usize = 8;
}

impl ConnectionIdGenerator for RandomCids {
    fn generate_cid(&mut self) -> ConnectionId {
        ConnectionId::new(&self.0.random::<[u8; Self::LEN]>())
    }

    fn cid_len(&self) -> usize {
        Self::LEN
    }

    fn cid_lifetime(&self) -> Option<Duration> {
        None
    }
}
