//! Tokens that prove a client's address: those of Retry packets, and of NEW_TOKEN frames (RFC 9000 section 8.1).
//!
//! A token may also carry *cargo*, which is the session of a [ticket for early data](crate::tickets).

use std::collections::{HashSet, VecDeque};
use std::net::{IpAddr, SocketAddr};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use ring::{aead, hkdf};

use crate::cid::ConnectionId;
use crate::coding::Reader;
use crate::congestion::Capacity;
use crate::packet::MAX_TOKEN_BYTES;
use crate::time::Span;

const RETRY_LIFETIME: Duration = Duration::from_secs(15);
const NEW_TOKEN_LIFETIME: Duration = Duration::from_secs(6 * 3600);
/// A phone's link changes within minutes (draft-ietf-tsvwg-careful-resume-24 section 4.3.1).
const CAPACITY_LIFETIME: Duration = Duration::from_secs(600);
/// Clocks of servers that share a key may differ by this much.
const CLOCK_SKEW: Duration = Duration::from_secs(60);
/// How many used tokens each of the log's two generations holds.
const LOG_TOKENS: usize = 32 * 1024;
/// How many servers' tokens a client keeps.
const CACHED_TOKENS: usize = 64;

/// What a token that we made says.
#[derive(Debug, Clone, Copy)]
pub(super) struct Token {
    /// Random, and so its name.
    pub(super) nonce: u128,
    /// Since 1970.
    pub(super) issued: Duration,
    pub(super) ip: IpAddr,
    pub(super) retry: Option<RetryState>,
    /// What the server had measured of the path to `ip`. A Retry's token has none.
    pub(super) capacity: Option<Capacity>,
}

#[derive(Debug, Clone, Copy)]
pub(super) struct RetryState {
    pub(super) port: u16,
    pub(super) original_destination: ConnectionId,
    pub(super) source: ConnectionId,
}

impl Token {
    /// Whether it proves `address` now, in an Initial packet for `destination` (RFC 9000 section 8.1.4).
    pub(super) fn proves(&self, now: Duration, address: SocketAddr, destination: ConnectionId) -> bool {
        let lifetime = if self.retry.is_some() { RETRY_LIFETIME } else { NEW_TOKEN_LIFETIME };
        self.ip == address.ip().to_canonical()
            && self.retry.is_none_or(|retry| (retry.port, retry.source) == (address.port(), destination))
            && self.issued <= now + CLOCK_SKEW
            && now <= self.issued + lifetime
    }

    pub(super) fn recent_capacity(&self, now: Duration) -> Option<Capacity> {
        if now <= self.issued + CAPACITY_LIFETIME { self.capacity } else { None }
    }
}

/// Seals tokens under a secret that servers can share.
pub(super) struct TokenKey(hkdf::Prk);

impl TokenKey {
    pub(super) fn new(secret: &[u8]) -> Self {
        Self(hkdf::Salt::new(hkdf::HKDF_SHA256, b"larkwire address token 2").extract(secret))
    }

    pub(super) fn seal(&self, token: &Token, cargo: &[u8]) -> Vec<u8> {
        let mut body = (token.issued.as_millis() as u64).to_be_bytes().to_vec();
        let mut put = |field: &[u8]| body.extend([&[field.len() as u8], field].concat());
        match token.ip.to_canonical() {
            IpAddr::V4(ip) => put(&ip.octets()),
            IpAddr::V6(ip) => put(&ip.octets()),
        }
        if let Some(retry) = token.retry {
            [&retry.port.to_be_bytes()[..], &retry.original_destination, &retry.source]
                .into_iter()
                .for_each(put);
        } else if let Some(Capacity { rate, min_rtt }) = token.capacity {
            let micros = u32::try_from(min_rtt.as_micros()).unwrap_or(u32::MAX);
            put([rate.to_be_bytes(), micros.to_be_bytes()].as_flattened());
        }
        if !cargo.is_empty() {
            // An empty field ends the fields.
            body.push(0);
            body.extend(cargo);
        }
        let (key, nonce) = self.for_token(token.nonce);
        key.seal_in_place_append_tag(nonce, aead::Aad::empty(), &mut body).expect("a token is short");
        [&token.nonce.to_be_bytes()[..], &body].concat()
    }

    /// Fails for a token that is not ours, which counts as none (RFC 9000 section 8.1.3).
    pub(super) fn open(&self, sealed: &[u8]) -> Option<(Token, Bytes)> {
        if sealed.len() > MAX_TOKEN_BYTES {
            return None;
        }
        let (nonce, body) = sealed.split_first_chunk()?;
        let (nonce, mut body) = (u128::from_be_bytes(*nonce), body.to_vec());
        let (key, aead_nonce) = self.for_token(nonce);
        let mut rest = Reader(key.open_in_place(aead_nonce, aead::Aad::empty(), &mut body).ok()?);
        let (issued, ip) = (Duration::from_millis(u64::from_be_bytes(rest.array()?)), rest.short_counted()?);
        let ip =
            <[u8; 4]>::try_from(ip).map(IpAddr::from).or(<[u8; 16]>::try_from(ip).map(IpAddr::from)).ok()?;
        let mut token = Token { nonce, issued, ip, retry: None, capacity: None };
        // The next field's length says what it is.
        while let Some(field @ [_, ..]) = rest.short_counted() {
            if let Ok(port) = field.try_into() {
                token.retry = Some(RetryState {
                    port: u16::from_be_bytes(port),
                    original_destination: ConnectionId::new(rest.short_counted()?)?,
                    source: ConnectionId::new(rest.short_counted()?)?,
                });
            } else {
                let mut field = Reader(field);
                let rate = u32::from_be_bytes(field.array()?);
                let min_rtt = Span::from_micros(u32::from_be_bytes(field.array()?).into());
                token.capacity = Some(Capacity { rate, min_rtt });
            }
        }
        Some((token, Bytes::copy_from_slice(rest.rest())))
    }

    /// Each token has a key of its own, so the AEAD's nonce can be constant.
    fn for_token(&self, nonce: u128) -> (aead::LessSafeKey, aead::Nonce) {
        let info = [&nonce.to_be_bytes()[..]];
        let key = self.0.expand(&info, &aead::AES_256_GCM).expect("a key is short enough for HKDF");
        (aead::LessSafeKey::new(key.into()), aead::Nonce::assume_unique_for_key([0; aead::NONCE_LEN]))
    }
}

/// The latest tokens that have been used, which limits how often a copied one is (RFC 9000 section 8.1.4).
///
/// One that it has forgotten is good again. To count all that are as old as used would cut a token's life at a busy
/// server to minutes.
#[derive(Default)]
pub(super) struct TokenLog {
    /// The newer first.
    generations: [HashSet<u64>; 2],
}

impl TokenLog {
    pub(super) fn is_used(&self, token: &Token) -> bool {
        self.generations.iter().any(|used| used.contains(&(token.nonce as u64)))
    }

    pub(super) fn insert(&mut self, token: &Token) {
        if self.generations[0].len() == LOG_TOKENS {
            self.generations.swap(0, 1);
            self.generations[0].clear();
        }
        self.generations[0].insert(token.nonce as u64);
    }
}

/// The tokens that servers have given a client, by server name. Clones share them.
#[derive(Debug, Clone, Default)]
pub struct TokenCache(Arc<Mutex<VecDeque<(String, Bytes)>>>);

impl TokenCache {
    /// The tokens that have not been used, each with its server's name, the newest first.
    pub fn unused(&self) -> Vec<(String, Bytes)> {
        self.0.lock().iter().cloned().collect()
    }

    /// Keeps a token in place of the server's last. One that would crowd the hello out of its packet is dropped.
    pub fn insert(&self, server_name: &str, token: Bytes) {
        if token.len() > MAX_TOKEN_BYTES {
            return;
        }
        let mut tokens = self.0.lock();
        tokens.retain(|(name, _)| name != server_name);
        tokens.truncate(CACHED_TOKENS - 1);
        tokens.push_front((server_name.to_owned(), token));
    }

    /// The token for a dial, which is its `own` if it has one. A token is used once, or it would link two connections
    /// (RFC 9000 section 8.1.3).
    pub(super) fn take(&self, server_name: &str, own: Option<Bytes>) -> Option<Bytes> {
        let mut tokens = self.0.lock();
        if let Some(own) = own {
            tokens.retain(|(_, token)| *token != own);
            return Some(own);
        }
        let at = tokens.iter().position(|(name, _)| name == server_name)?;
        Some(tokens.remove(at)?.1)
    }
}

/// Checks that `bytes` are no token, and that one made from them opens whole, and not once it is changed.
#[cfg(any(test, feature = "testing"))]
pub(crate) fn fuzz(bytes: &[u8]) -> Option<()> {
    let (key, mut rest) = (TokenKey::new(b"a secret"), Reader(bytes));
    assert!(key.open(bytes).is_none());
    let ip =
        if rest.byte()? & 1 == 0 { IpAddr::from(rest.array::<4>()?) } else { rest.array::<16>()?.into() };
    let (issued, flip) = (Duration::from_millis(rest.varint()?), rest.varint()? as usize);
    let mut id = || ConnectionId::new(rest.short_counted()?);
    let retry = id().zip(id()).map(|(original_destination, source)| RetryState {
        port: 1,
        original_destination,
        source,
    });
    let cargo = &rest.0[..rest.0.len().min(crate::tickets::MAX_CARGO_BYTES)];
    let capacity = Capacity { rate: flip as u32, min_rtt: Span::from_micros(u64::from(!flip as u32)) };
    let capacity = (retry.is_none() && !flip.is_multiple_of(3)).then_some(capacity);
    let mut sealed = key.seal(&Token { nonce: flip as u128, issued, ip, retry, capacity }, cargo);
    let (opened, opened_cargo) = key.open(&sealed).expect("it is ours");
    let source = retry.map(|retry| retry.source);
    assert_eq!(opened_cargo, cargo);
    assert!(opened.proves(issued, (ip, 1).into(), source.unwrap_or_default()));
    assert_eq!(opened.retry.map(|it| it.original_destination), retry.map(|it| it.original_destination));
    assert_eq!(opened.capacity, capacity);
    let at = flip / 8 % sealed.len();
    sealed[at] ^= 1 << (flip % 8);
    assert!(key.open(&sealed).is_none());
    Some(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_used_token_is_refused_for_a_whole_generation_and_an_unused_one_never() {
        let token = |n: u64| Token {
            nonce: n.into(),
            issued: Duration::from_millis(n),
            ip: [0; 4].into(),
            retry: None,
            capacity: None,
        };
        let (mut log, count) = (TokenLog::default(), 5 * LOG_TOKENS as u64);
        for token in (0..count).map(token) {
            assert!(!log.is_used(&token));
            log.insert(&token);
        }
        assert!((count - LOG_TOKENS as u64..count).all(|n| log.is_used(&token(n))));
        assert!(!log.is_used(&Token { nonce: count.into(), ..token(0) }));
        assert!(log.generations.iter().all(|used| used.len() <= LOG_TOKENS));
    }
}
