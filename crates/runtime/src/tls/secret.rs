//! The one secret that a fleet shares, and the keys drawn from it.

use std::fmt;

use ring::hkdf;
use rustls::pki_types::PrivateKeyDer;

/// A root for keys that must outlive a process or be known to several edges.
#[derive(Clone)]
#[doc(hidden)]
pub struct Secret(hkdf::Prk);

impl Secret {
    #[doc(hidden)]
    pub fn new(material: &[u8]) -> Self {
        Self(hkdf::Salt::new(hkdf::HKDF_SHA256, b"larkwire 1").extract(material))
    }

    /// That of a server which has this key, as PEM, and has been given no other secret.
    #[doc(hidden)]
    pub fn of_private_key(pem: &[u8]) -> Option<Self> {
        let keys = super::sections::sections::<PrivateKeyDer<'_>>(pem, "private key").ok()?;
        Some(Self::new(keys.first()?.secret_der()))
    }

    /// The key with which a QUIC-LB load balancer reads connection IDs.
    #[doc(hidden)]
    pub fn load_balancer_key(&self) -> [u8; 16] {
        let key = self.derive("connection id", &[]);
        std::array::from_fn(|at| key[at])
    }

    /// The key for one `purpose`. It tells nothing of any other purpose's or context's key.
    #[doc(hidden)]
    pub fn derive(&self, purpose: &str, context: &[u8]) -> [u8; 32] {
        let mut key = [0; 32];
        (self.0.expand(&[purpose.as_bytes(), &[0], context], hkdf::HKDF_SHA256))
            .and_then(|output| output.fill(&mut key))
            .expect("HKDF-SHA256 yields 32 bytes");
        key
    }
}

impl PartialEq for Secret {
    fn eq(&self, other: &Self) -> bool {
        self.derive("comparison", &[]) == other.derive("comparison", &[])
    }
}

impl fmt::Debug for Secret {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("Secret")
    }
}
