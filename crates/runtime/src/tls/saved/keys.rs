//! Packet protection from the secrets of a TLS library that hands out nothing more (RFC 9001 sections 5 and 6).

use larkwire_h3::quic::tls::KeyUpdates;
use ring::{aead, hkdf};
use rustls::Error;
use rustls::crypto::cipher::{Iv, Nonce};
use rustls::quic::{self, DirectionalKeys, PacketKeySet, Tag};

/// One direction's traffic secret.
#[derive(Clone)]
pub(super) struct Secret {
    suite: &'static Suite,
    key: hkdf::Prk,
}

/// The secrets of the 1-RTT keys that are in use.
pub(super) struct Secrets {
    pub(super) local: Secret,
    pub(super) remote: Secret,
}

struct Suite {
    id: u16,
    hash: hkdf::Algorithm,
    packet: &'static aead::Algorithm,
    header: &'static aead::quic::Algorithm,
    /// Section 6.6.
    confidentiality_limit: u64,
    integrity_limit: u64,
}

static SUITES: [Suite; 3] = [
    Suite {
        id: 0x1301,
        hash: hkdf::HKDF_SHA256,
        packet: &aead::AES_128_GCM,
        header: &aead::quic::AES_128,
        confidentiality_limit: 1 << 23,
        integrity_limit: 1 << 52,
    },
    Suite {
        id: 0x1302,
        hash: hkdf::HKDF_SHA384,
        packet: &aead::AES_256_GCM,
        header: &aead::quic::AES_256,
        confidentiality_limit: 1 << 23,
        integrity_limit: 1 << 52,
    },
    Suite {
        id: 0x1303,
        hash: hkdf::HKDF_SHA256,
        packet: &aead::CHACHA20_POLY1305,
        header: &aead::quic::CHACHA20,
        confidentiality_limit: u64::MAX,
        integrity_limit: 1 << 36,
    },
];

struct PacketKey {
    suite: &'static Suite,
    key: aead::LessSafeKey,
    iv: Iv,
}

struct HeaderKey(aead::quic::HeaderProtectionKey);

struct IvLength;

impl Secret {
    /// Fails for a cipher suite that QUIC does not use.
    pub(super) fn new(cipher_suite: u16, secret: &[u8]) -> Option<Self> {
        let suite = SUITES.iter().find(|suite| suite.id == cipher_suite)?;
        Some(Self { suite, key: hkdf::Prk::new_less_safe(suite.hash, secret) })
    }

    /// Section 5.1.
    pub(super) fn keys(&self) -> DirectionalKeys {
        let header = self.expand(b"quic hp", self.suite.header, |bytes| HeaderKey(bytes.into()));
        DirectionalKeys { header: Box::new(header), packet: self.packet_key() }
    }

    fn packet_key(&self) -> Box<dyn quic::PacketKey> {
        let key = self.expand(b"quic key", self.suite.packet, |bytes| aead::LessSafeKey::new(bytes.into()));
        let mut iv = [0; aead::NONCE_LEN];
        self.expand(b"quic iv", IvLength, |bytes| bytes.fill(&mut iv)).expect("that is its length");
        Box::new(PacketKey { suite: self.suite, key, iv: iv.into() })
    }

    /// Section 6.1.
    fn next(&self) -> Self {
        Self { suite: self.suite, key: self.expand(b"quic ku", self.suite.hash, |bytes| bytes.into()) }
    }

    /// HKDF-Expand-Label with no context (RFC 8446 section 7.1).
    fn expand<L: hkdf::KeyType, T>(
        &self,
        label: &[u8],
        kind: L,
        make: impl FnOnce(hkdf::Okm<'_, L>) -> T,
    ) -> T {
        const PREFIX: &[u8] = b"tls13 ";
        let length = (kind.len() as u16).to_be_bytes();
        let info = [&length[..], &[(PREFIX.len() + label.len()) as u8], PREFIX, label, &[0]];
        make(self.key.expand(&info, kind).expect("a key is short enough for HKDF"))
    }
}

impl KeyUpdates for Secrets {
    fn next_keys(&self) -> PacketKeySet {
        PacketKeySet { local: self.local.next().packet_key(), remote: self.remote.next().packet_key() }
    }

    fn advance(&mut self) {
        *self = Self { local: self.local.next(), remote: self.remote.next() };
    }
}

impl hkdf::KeyType for IvLength {
    fn len(&self) -> usize {
        aead::NONCE_LEN
    }
}

impl PacketKey {
    /// RFC 10069 section 2.4. That of path 0 is the usual one.
    fn nonce(&self, path: u32, number: u64) -> aead::Nonce {
        aead::Nonce::assume_unique_for_key(Nonce::for_path(path, &self.iv, number).0)
    }
}

impl quic::PacketKey for PacketKey {
    fn encrypt_in_place(&self, number: u64, header: &[u8], payload: &mut [u8]) -> Result<Tag, Error> {
        self.encrypt_in_place_for_path(0, number, header, payload)
    }

    fn encrypt_in_place_for_path(
        &self,
        path: u32,
        number: u64,
        header: &[u8],
        payload: &mut [u8],
    ) -> Result<Tag, Error> {
        let tag =
            self.key.seal_in_place_separate_tag(self.nonce(path, number), aead::Aad::from(header), payload);
        Ok(tag.map_err(|_| Error::EncryptError)?.as_ref().into())
    }

    fn decrypt_in_place<'a>(
        &self,
        number: u64,
        header: &[u8],
        payload: &'a mut [u8],
    ) -> Result<&'a [u8], Error> {
        self.decrypt_in_place_for_path(0, number, header, payload)
    }

    fn decrypt_in_place_for_path<'a>(
        &self,
        path: u32,
        number: u64,
        header: &[u8],
        payload: &'a mut [u8],
    ) -> Result<&'a [u8], Error> {
        let opened = self.key.open_in_place(self.nonce(path, number), aead::Aad::from(header), payload);
        Ok(opened.map_err(|_| Error::DecryptError)?)
    }

    fn tag_len(&self) -> usize {
        self.suite.packet.tag_len()
    }

    fn confidentiality_limit(&self) -> u64 {
        self.suite.confidentiality_limit
    }

    fn integrity_limit(&self) -> u64 {
        self.suite.integrity_limit
    }
}

impl HeaderKey {
    /// Section 5.4.1. The number's length is in the first byte, before it is masked or once it is unmasked.
    fn mask(&self, sample: &[u8], first: &mut u8, number: &mut [u8], is_masked: bool) -> Result<(), Error> {
        let [first_mask, number_mask @ ..] = self.0.new_mask(sample).map_err(|_| Error::DecryptError)?;
        let before = *first;
        let is_long = before & 0x80 != 0;
        *first ^= first_mask & if is_long { 0x0f } else { 0x1f };
        let plain = if is_masked { *first } else { before };
        for (byte, mask) in number.iter_mut().zip(number_mask).take(usize::from(plain & 3) + 1) {
            *byte ^= mask;
        }
        Ok(())
    }
}

impl quic::HeaderProtectionKey for HeaderKey {
    fn encrypt_in_place(&self, sample: &[u8], first: &mut u8, number: &mut [u8]) -> Result<(), Error> {
        self.mask(sample, first, number, false)
    }

    fn decrypt_in_place(&self, sample: &[u8], first: &mut u8, number: &mut [u8]) -> Result<(), Error> {
        self.mask(sample, first, number, true)
    }

    fn sample_len(&self) -> usize {
        self.0.algorithm().sample_len()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn chacha(secret: &str) -> Secret {
        Secret::new(0x1303, &hex::decode(secret).unwrap()).unwrap()
    }

    fn seal(keys: &dyn quic::PacketKey) -> Vec<u8> {
        let mut payload = [1];
        let tag = keys.encrypt_in_place(654_360_564, &[0x42, 0x00, 0xbf, 0xf4], &mut payload).unwrap();
        [&payload, tag.as_ref()].concat()
    }

    #[test]
    fn the_short_packet_and_the_next_secret_are_those_of_rfc_9001_appendix_a5() {
        let secret = chacha("9ac312a7f877468ebe69422748ad00a15443f18203a07d6060f688f30f21632b");
        let keys = secret.keys();
        let sealed = seal(&*keys.packet);
        let (mut first, mut number) = (0x42, [0x00, 0xbf, 0xf4]);
        keys.header.encrypt_in_place(&sealed[1..], &mut first, &mut number).unwrap();
        let packet = [&[first][..], &number, &sealed].concat();
        assert_eq!(hex::encode(packet), "4cfe4189655e5cd55c41f69080575d7999c25a5bfb");

        let next = chacha("1223504755036d556342ee9361d253421a826c9ecdf3c7148684b36b714881f9");
        assert_eq!(seal(&*secret.next().packet_key()), seal(&*next.packet_key()));
    }
}
