//! Certificates, trust roots and resumption.

mod client;
mod compression;
mod dial;
mod known_server;
mod pins;
mod resumption;
mod saved;
mod secret;
mod sections;
mod server;
mod signatures;
mod sni;
mod tickets;
mod verifier;
#[cfg(all(target_os = "linux", any(target_arch = "aarch64", target_arch = "x86_64")))]
mod x25519;

use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;

pub use rustls;
use rustls::crypto::CryptoProvider;
use rustls::crypto::ring::kx_group;
use rustls::pki_types::CertificateDer;
use rustls::pki_types::pem;

pub use self::client::ClientTls;
#[doc(hidden)]
pub use self::dial::Dial;
#[doc(hidden)]
pub use self::known_server::KnownServer;
pub use self::pins::Pin;
#[doc(hidden)]
pub use self::resumption::Resumption;
#[doc(hidden)]
pub use self::saved::{TicketFolder, fuzz as fuzz_ticket_file};
#[doc(hidden)]
pub use self::secret::Secret;
#[doc(hidden)]
pub use self::sections::sections;
pub use self::server::ServerTls;

/// The ALPN name of HTTP/3 (RFC 9114 section 3.1).
#[doc(hidden)]
pub const H3: &[u8] = b"h3";

/// Whether this build has the feature `saved-tickets`.
#[doc(hidden)]
pub const SAVES_TICKETS: bool = cfg!(feature = "saved-tickets");

/// Certificates or keys that cannot be used.
#[derive(Debug, thiserror::Error)]
#[non_exhaustive]
pub enum Error {
    /// A file could not be read.
    #[error("cannot read {}: {cause}", path.display())]
    Read {
        /// The file.
        path: PathBuf,
        /// What the system said.
        cause: io::Error,
    },
    /// The text holds no PEM section of the kind needed.
    #[error("found no {0}; expected PEM text with a \"-----BEGIN ...-----\" line")]
    Missing(&'static str),
    /// A PEM section is damaged.
    #[error("the {0} is not valid PEM: {1}")]
    Pem(&'static str, pem::Error),
    /// A PEM section has lost its first or its last line, and would be passed over.
    #[error(
        "the {0} is not valid PEM: each section needs a whole \"-----BEGIN ...-----\" and a matching \"-----END ...-----\""
    )]
    BrokenSection(&'static str),
    /// A certificate is in a form that would be passed over.
    #[error(
        "a certificate is in a \"{0}\" section; write it out as a \"CERTIFICATE\" with `openssl x509` or `openssl pkcs7 -print_certs`"
    )]
    OtherForm(String),
    /// The private key belongs to another certificate.
    #[error("the private key does not match the first certificate of the chain")]
    KeyMismatch,
    /// A pin is malformed.
    #[error("the pin {0:?} is not \"sha256/\" and the base64 of a public key's SHA-256 hash")]
    Pin(String),
    /// Pins were given for settings that bring their own verifier.
    #[error("pins cannot be added to a rustls configuration: check them in its verifier")]
    OwnVerifier,
    /// A folder for tickets was given for settings that bring their own verifier.
    #[error("a rustls configuration cannot save its tickets: use the platform's trust or a PEM file")]
    OwnTickets,
    /// A folder for tickets was given to a build that cannot use one.
    #[error("this build cannot save tickets: build it with `--features saved-tickets`, or name no folder")]
    NoSavedTickets,
    /// rustls refused a certificate or a key.
    #[error(transparent)]
    Rustls(#[from] rustls::Error),
}

/// The cryptography that Larkwire uses: `ring`, with AES-128 first, as QUIC's Initial packets need it anyway.
pub fn provider() -> Arc<CryptoProvider> {
    #[expect(deprecated, reason = "it lacks post-quantum key exchange, but needs no cmake to build")]
    let mut provider = rustls::crypto::ring::default_provider();
    provider
        .cipher_suites
        .sort_by_key(|suite| suite.suite() != rustls::CipherSuite::TLS13_AES_128_GCM_SHA256);
    // P-384 takes eleven million instructions, and a rustls server that has it insists on it, even at the
    // cost of a round trip.
    provider.kx_groups = vec![kx_group::X25519, kx_group::SECP256R1];
    provider.signature_verification_algorithms = *signatures::ALGORITHMS;
    Arc::new(provider)
}

fn read(path: &Path) -> Result<Vec<u8>, Error> {
    std::fs::read(path).map_err(|cause| Error::Read { path: path.to_owned(), cause })
}

fn certificates(text: &[u8]) -> Result<Vec<CertificateDer<'static>>, Error> {
    sections(text, "certificate")
}
