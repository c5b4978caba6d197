//! Connection IDs that name their edge to a load balancer and their worker to the kernel, and look random to
//! everyone else.
//!
//! The format is QUIC-LB's (draft-ietf-quic-load-balancers) with a server ID of 2 bytes, a
//! nonce of 5 and four-pass encryption. It has no field for the worker. Instead a worker counts through nonces
//! until the encrypted ID happens to [steer](super::steering) to itself.

use larkwire_h3::quic::{ConnectionIdGenerator, LocalId};
use ring::aead::quic::{AES_128, HeaderProtectionKey};

use super::steering::Steering;

/// The first octet has the configuration's number above these bits, and in them the count of the bytes that follow.
const LENGTH_BITS: u32 = 5;
const LENGTH: u8 = 7;
const NONCE_BITS: u32 = 40;
const HALF_BITS: u32 = 28;

/// One worker's source of connection IDs.
pub(super) struct EdgeIds {
    first_octet: u8,
    cipher: Cipher,
    edge: u16,
    steering: Steering,
    worker: usize,
    nonce: u64,
}

impl EdgeIds {
    pub(super) fn new(key: &[u8; 16], edge: u16, steering: Steering, worker: usize) -> Self {
        Self { first_octet: LENGTH, cipher: Cipher::new(key), edge, steering, worker, nonce: rand::random() }
    }

    pub(super) fn in_config(self, number: u8) -> Self {
        Self { first_octet: number << LENGTH_BITS | LENGTH, ..self }
    }
}

impl ConnectionIdGenerator for EdgeIds {
    fn generate(&mut self) -> LocalId {
        loop {
            self.nonce = self.nonce.wrapping_add(1) % (1 << NONCE_BITS);
            let mut id = self.cipher.encrypt(u64::from(self.edge) << NONCE_BITS | self.nonce).to_be_bytes();
            id[0] = self.first_octet;
            if self.steering.worker_of_id(&id) == self.worker {
                return id;
            }
        }
    }

    /// The key decides, since the configuration's number before a rotation is not known.
    fn is_ours(&self, id: LocalId) -> bool {
        id[0] % (1 << LENGTH_BITS) == LENGTH
            && self.cipher.decrypt(u64::from_be_bytes(id)) >> NONCE_BITS == u64::from(self.edge)
    }
}

/// The draft's Feistel network on the low 56 bits of a word.
///
/// A header-protection mask is the start of an AES-ECB block (RFC 9001 section 5.4.3), which is all that a
/// pass needs.
struct Cipher(HeaderProtectionKey);

impl Cipher {
    fn new(key: &[u8; 16]) -> Self {
        Self(HeaderProtectionKey::new(&AES_128, key).expect("an AES-128 key has 16 bytes"))
    }

    fn encrypt(&self, plain: u64) -> u64 {
        self.run(plain, [1, 2, 3, 4])
    }

    fn decrypt(&self, sealed: u64) -> u64 {
        self.run(sealed, [4, 3, 2, 1])
    }

    fn run(&self, word: u64, passes: [u8; 4]) -> u64 {
        const HALF: u32 = (1 << HALF_BITS) - 1;
        let (mut left, mut right) = ((word >> HALF_BITS) as u32 & HALF, word as u32 & HALF);
        // Each half takes 4 bytes, the left padded at its end and the right at its start.
        for pass in passes {
            match pass % 2 {
                1 => right ^= self.pass(pass, left << 4) & HALF,
                _ => left ^= self.pass(pass, right) >> 4,
            }
        }
        u64::from(left) << HALF_BITS | u64::from(right)
    }

    fn pass(&self, pass: u8, half: u32) -> u32 {
        let block = u128::from(half) << 96 | 7 << 8 | u128::from(pass);
        let [a, b, c, d, _] = self.0.new_mask(&block.to_be_bytes()).expect("a sample has 16 bytes");
        u32::from_be_bytes([a, b, c, d])
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_cipher_matches_the_drafts_test_vector() {
        let cipher = Cipher::new(&0x8f95f09245765f80256934e50c66207f_u128.to_be_bytes());
        assert_eq!(cipher.encrypt(0xed793a_ee080dbf), 0x20b1d07b359d3c);
        assert_eq!(cipher.decrypt(0x20b1d07b359d3c), 0xed793a_ee080dbf);
    }

    #[test]
    fn an_id_steers_to_its_worker_and_is_valid_on_its_edge_alone() {
        let steering = Steering::new(6);
        let mut ours = EdgeIds::new(&[1; 16], 17, steering, 4);
        let (restarted, neighbour) =
            (EdgeIds::new(&[1; 16], 17, steering, 0), EdgeIds::new(&[1; 16], 18, steering, 4));
        for _ in 0..1000 {
            let id = ours.generate();
            assert_eq!(steering.worker_of(&[&[0x40][..], &id[..]].concat()), 4);
            assert!(restarted.is_ours(id));
            assert!(!neighbour.is_ours(id));
        }
    }

    #[test]
    fn an_id_shows_its_configuration_and_is_ours_under_any() {
        let ids = || EdgeIds::new(&[1; 16], 17, Steering::new(2), 1);
        let id = ids().in_config(6).generate();
        assert_eq!(id[0], 0b1100_0111);
        assert!(ids().is_ours(id));
    }

    #[test]
    fn no_bit_of_an_id_gives_away_its_edge_or_worker() {
        let mut ids = EdgeIds::new(&[1; 16], 17, Steering::new(8), 3);
        let ids: Vec<_> = (0..4000).map(|_| u64::from_be_bytes(ids.generate())).collect();
        for bit in 0..56 {
            let ones = ids.iter().filter(|&id| id >> bit & 1 == 1).count();
            assert!((1700..2300).contains(&ones), "bit {bit} is set in {ones} of 4000");
        }
    }
}
