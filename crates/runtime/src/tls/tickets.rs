//! Resumption tickets that every edge of a fleet can open, under keys that rotate with the clock.
//!
//! A ticket is `period (8) | salt (16) | ciphertext | tag`. Its key comes from the secret, the period and the
//! salt, so edges agree on keys without talking, and no key seals twice.

use std::time::{SystemTime, UNIX_EPOCH};

use ring::aead::{AES_256_GCM, Aad, LessSafeKey, Nonce, UnboundKey};
use rustls::server::ProducesTickets;

use super::Secret;

const PERIOD_SECONDS: u64 = 6 * 60 * 60;
/// How many whole periods a ticket stays good after its own.
const PERIODS_KEPT: u64 = 4;
const HEADER_BYTES: usize = 24;

#[derive(Debug)]
pub(super) struct Tickets {
    pub(super) secret: Secret,
    /// It only opens.
    pub(super) old_secret: Option<Secret>,
}

impl Tickets {
    fn seal(&self, period: u64, state: &[u8]) -> Option<Vec<u8>> {
        let header = [&period.to_be_bytes()[..], &rand::random::<[u8; 16]>()].concat();
        let mut sealed = state.to_vec();
        key(&self.secret, &header)?.seal_in_place_append_tag(nonce(), Aad::empty(), &mut sealed).ok()?;
        Some([header, sealed].concat())
    }

    fn open(&self, period: u64, ticket: &[u8]) -> Option<Vec<u8>> {
        let (header, sealed) = ticket.split_at_checked(HEADER_BYTES)?;
        let issued = u64::from_be_bytes(*header.first_chunk()?);
        // One period ahead is allowed, for an edge whose clock runs fast.
        if !(period.saturating_sub(PERIODS_KEPT)..=period + 1).contains(&issued) {
            return None;
        }
        [&self.secret].into_iter().chain(&self.old_secret).find_map(|secret| {
            Some(
                key(secret, header)?
                    .open_in_place(nonce(), Aad::empty(), &mut sealed.to_vec())
                    .ok()?
                    .to_vec(),
            )
        })
    }
}

fn key(secret: &Secret, header: &[u8]) -> Option<LessSafeKey> {
    UnboundKey::new(&AES_256_GCM, &secret.derive("ticket", header)).ok().map(LessSafeKey::new)
}

impl ProducesTickets for Tickets {
    fn enabled(&self) -> bool {
        true
    }

    fn lifetime(&self) -> u32 {
        (PERIODS_KEPT * PERIOD_SECONDS) as u32
    }

    fn encrypt(&self, state: &[u8]) -> Option<Vec<u8>> {
        self.seal(current_period()?, state)
    }

    fn decrypt(&self, ticket: &[u8]) -> Option<Vec<u8>> {
        self.open(current_period()?, ticket)
    }
}

fn current_period() -> Option<u64> {
    Some(SystemTime::now().duration_since(UNIX_EPOCH).ok()?.as_secs() / PERIOD_SECONDS)
}

fn nonce() -> Nonce {
    Nonce::assume_unique_for_key([0; 12])
}

#[cfg(test)]
mod tests {
    use super::*;

    fn edge(secret: &str) -> Tickets {
        Tickets { secret: Secret::new(secret.as_bytes()), old_secret: None }
    }

    #[test]
    fn a_ticket_opens_on_any_edge_with_the_secret_until_its_key_retires() {
        let ticket = edge("fleet").seal(100, b"state").unwrap();
        let opens: Vec<_> = (97..108).filter(|&now| edge("fleet").open(now, &ticket).is_some()).collect();
        assert_eq!(opens, [99, 100, 101, 102, 103, 104]);
        assert_eq!(edge("fleet").open(100, &ticket).unwrap(), b"state");
        assert_eq!(edge("another fleet").open(100, &ticket), None);
    }

    #[test]
    fn an_old_secret_opens_tickets_and_seals_none() {
        let rotated = Tickets { old_secret: Some(Secret::new(b"old")), ..edge("new") };
        assert_eq!(rotated.open(100, &edge("old").seal(100, b"state").unwrap()).unwrap(), b"state");
        let ticket = rotated.seal(100, b"state").unwrap();
        assert_eq!([edge("old"), edge("new")].map(|it| it.open(100, &ticket).is_some()), [false, true]);
    }

    #[test]
    fn a_changed_or_cut_ticket_does_not_open() {
        let ticket = edge("fleet").seal(100, b"state").unwrap();
        for at in 0..ticket.len() {
            let mut changed = ticket.clone();
            changed[at] ^= 1;
            assert_eq!(edge("fleet").open(100, &changed), None);
            assert_eq!(edge("fleet").open(100, &ticket[..at]), None);
        }
    }
}
