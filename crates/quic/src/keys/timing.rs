//! RFC 9001 section 9.5. No test could time a few instructions, so this one counts the work.

use std::sync::atomic::{AtomicUsize, Ordering};

use rustls::crypto::ring::cipher_suite::TLS13_AES_128_GCM_SHA256;
use rustls::quic::HeaderProtectionKey;

use super::{PathId, Side, TAG_BYTES, initial_keys, seal};

/// Counts the bytes of packet numbers that it is given. rustls takes a step for each.
#[derive(Default)]
struct Counting(AtomicUsize);

impl HeaderProtectionKey for Counting {
    fn encrypt_in_place(&self, _: &[u8], _: &mut u8, number: &mut [u8]) -> Result<(), rustls::Error> {
        self.0.fetch_add(number.len(), Ordering::Relaxed);
        Ok(())
    }

    fn decrypt_in_place(&self, _: &[u8], _: &mut u8, _: &mut [u8]) -> Result<(), rustls::Error> {
        unreachable!("it only seals")
    }

    fn sample_len(&self) -> usize {
        TAG_BYTES
    }
}

#[test]
#[should_panic(expected = "known bug F1290")]
fn a_number_of_any_length_takes_the_same_work_to_protect() {
    let suite = TLS13_AES_128_GCM_SHA256.tls13().unwrap().quic_suite().unwrap();
    let keys = initial_keys(suite, &[0; 8], Side::Client);
    let steps = [1, 2, 3, 4].map(|number_len| {
        let counting = Counting::default();
        let mut packet = [0; 64];
        packet[0] = number_len - 1;
        seal((&counting, &*keys.local.packet), (PathId::FIRST, 0), 9, &mut packet);
        counting.0.into_inner()
    });
    assert_eq!(steps, [steps[0]; 4], "known bug F1290");
}
