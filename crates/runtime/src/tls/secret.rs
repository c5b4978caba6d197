//! The one secret that a fleet shares, and the keys drawn from it.

use std::fmt;

use ring::hkdf;

/// A root for keys that must outlive a process or be known to several edges.
#[derive(Clone)]
#[doc(hidden)]
pub struct Secret(hkdf::Prk);

impl Secret {
    #[doc(hidden)]
    pub fn new(material: &[u8]) -> Self {
        Self(hkdf::Salt::new(hkdf::HKDF_SHA256, b"larkwire 1").extract(material))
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

impl fmt::Debug for Secret {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("Secret")
    }
}
