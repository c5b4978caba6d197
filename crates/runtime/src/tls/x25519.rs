//! A server's X25519 from s2n-bignum's assembly, as Graviola has it. That takes half the time of `ring`'s, which is
//! the largest part of a handshake (journal/handshake-cost.md).

use graviola::key_agreement::x25519::{PrivateKey, PublicKey};
use rustls::crypto::{ActiveKeyExchange, SharedSecret, SupportedKxGroup};
use rustls::{Error, NamedGroup, PeerMisbehaved};

#[derive(Debug)]
struct X25519;

struct Exchange {
    private: PrivateKey,
    public: [u8; 32],
}

/// Puts it in the place of the X25519 in `groups`, if this processor has what Graviola needs.
pub(super) fn prefer(groups: &mut [&'static dyn SupportedKxGroup]) {
    if is_supported() {
        groups.iter_mut().filter(|group| group.name() == NamedGroup::X25519).for_each(|it| *it = &X25519);
    }
}

/// Graviola panics without any of these.
#[cfg(target_arch = "x86_64")]
fn is_supported() -> bool {
    use std::arch::is_x86_feature_detected as has;

    has!("aes")
        && has!("pclmulqdq")
        && has!("bmi1")
        && has!("bmi2")
        && has!("adx")
        && has!("avx")
        && has!("avx2")
}

#[cfg(target_arch = "aarch64")]
fn is_supported() -> bool {
    use std::arch::is_aarch64_feature_detected as has;

    has!("neon") && has!("aes") && has!("pmull") && has!("sha2")
}

impl SupportedKxGroup for X25519 {
    fn start(&self) -> Result<Box<dyn ActiveKeyExchange>, Error> {
        let private = PrivateKey::new_random().map_err(|_| Error::FailedToGetRandomBytes)?;
        Ok(Box::new(Exchange { public: private.public_key().as_bytes(), private }))
    }

    fn name(&self) -> NamedGroup {
        NamedGroup::X25519
    }
}

impl ActiveKeyExchange for Exchange {
    fn complete(self: Box<Self>, peer: &[u8]) -> Result<SharedSecret, Error> {
        // It refuses a point of low order (RFC 8446 section 7.4.2).
        let shared = PublicKey::try_from_slice(peer).and_then(|peer| self.private.diffie_hellman(&peer));
        Ok(shared.map_err(|_| PeerMisbehaved::InvalidKeyShare)?.0[..].into())
    }

    fn pub_key(&self) -> &[u8] {
        &self.public
    }

    fn group(&self) -> NamedGroup {
        NamedGroup::X25519
    }
}

#[cfg(test)]
mod tests {
    use rustls::crypto::ring::kx_group;

    use super::*;

    #[test]
    fn it_agrees_with_ring_on_every_share_and_on_which_to_refuse() {
        let mut groups = [kx_group::X25519];
        prefer(&mut groups);
        let [ours] = groups;
        for round in 0..200 {
            let ring = kx_group::X25519.start().unwrap();
            let mut share = ring.pub_key().to_vec();
            // RFC 7748 section 5 has the top bit ignored.
            share[31] |= (round % 2) << 7;
            let answer = ours.start_and_complete(&share).unwrap();
            assert_eq!(ring.complete(&answer.pub_key).unwrap().secret_bytes(), answer.secret.secret_bytes());
        }
        let mut one = [0; 32];
        one[0] = 1;
        for share in [&[0; 32][..], &one, &[9; 31], &[9; 33], &[]] {
            for group in [ours, kx_group::X25519] {
                assert_eq!(
                    group.start_and_complete(share).err(),
                    Some(PeerMisbehaved::InvalidKeyShare.into())
                );
            }
        }
    }
}
