//! How a server's certificate is judged: by its trust roots, and then by its pins.

use std::collections::VecDeque;
use std::sync::Arc;

use parking_lot::Mutex;
use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::client::verify_server_name;
use rustls::pki_types::{CertificateDer, ServerName, UnixTime};
use rustls::server::ParsedCertificate;
use rustls::{CertificateError, DigitallySignedStruct, Error, SignatureScheme};

use super::pins::{self, Pin};

/// More than a client keeps tickets for.
const MOST_CHAINS: usize = 512;

/// Defers to `standard`, but lets a server present one of `roots` itself, as curl does. `openssl req -x509`
/// marks what it makes as an authority, and webpki refuses an authority as a server's certificate.
#[derive(Clone, Debug)]
pub(super) struct Verifier {
    pub(super) standard: Arc<dyn ServerCertVerifier>,
    pub(super) roots: Vec<CertificateDer<'static>>,
    pub(super) pins: Vec<Pin>,
    /// The chains that tickets may stand for, the oldest first.
    pub(super) passed: Arc<Mutex<VecDeque<Passed>>>,
}

#[derive(Clone, Debug)]
pub(super) struct Passed {
    name: ServerName<'static>,
    chain: Vec<CertificateDer<'static>>,
    at: UnixTime,
}

impl Verifier {
    /// Whether each chain that has passed for `name` still does. It says no only once for each that does not.
    pub(super) fn still_passes(&self, name: &ServerName<'_>, now: UnixTime) -> bool {
        let is_due = |it: &&Passed| it.name == *name && it.at != now;
        let mut due = Vec::from_iter(self.passed.lock().iter().filter(is_due).cloned());
        due.retain(|it| self.verify_server_cert(&it.chain[0], &it.chain[1..], name, &[], now).is_err());
        self.passed.lock().retain(|it| !due.iter().any(|failed| failed.is_same(it)));
        due.is_empty()
    }

    fn note(&self, new: Passed) {
        let mut passed = self.passed.lock();
        passed.retain(|it| !it.is_same(&new));
        if passed.len() == MOST_CHAINS {
            passed.pop_front();
        }
        passed.push_back(new);
    }

    fn check_trust(
        &self,
        certificate: &CertificateDer<'_>,
        chain: &[CertificateDer<'_>],
        name: &ServerName<'_>,
        ocsp: &[u8],
        now: UnixTime,
    ) -> Result<ServerCertVerified, Error> {
        let problem = match self.standard.verify_server_cert(certificate, chain, name, ocsp, now) {
            Err(Error::InvalidCertificate(problem)) => problem,
            verdict => return verdict,
        };
        match problem {
            // webpki checks the dates before the role, so only the name is left to check.
            CertificateError::Other(cause)
                if cause.0.downcast_ref() == Some(&webpki::Error::CaUsedAsEndEntity) =>
            {
                if !self.roots.contains(certificate) {
                    return Err(CertificateError::UnknownIssuer.into());
                }
                verify_server_name(&ParsedCertificate::try_from(certificate)?, name)?;
                Ok(ServerCertVerified::assertion())
            }
            // A root has the issuer's name but another kind of key, so it is not the issuer.
            CertificateError::UnsupportedSignatureAlgorithmForPublicKeyContext { .. } => {
                Err(CertificateError::UnknownIssuer.into())
            }
            problem => Err(problem.into()),
        }
    }
}

impl Passed {
    fn is_same(&self, other: &Self) -> bool {
        self.name == other.name && self.chain == other.chain
    }
}

impl ServerCertVerifier for Verifier {
    fn verify_server_cert(
        &self,
        certificate: &CertificateDer<'_>,
        chain: &[CertificateDer<'_>],
        name: &ServerName<'_>,
        ocsp: &[u8],
        now: UnixTime,
    ) -> Result<ServerCertVerified, Error> {
        let verified = self.check_trust(certificate, chain, name, ocsp, now)?;
        pins::check(&self.pins, certificate, chain, &self.roots, now)?;
        let chain = [certificate].into_iter().chain(chain).map(|it| it.clone().into_owned()).collect();
        self.note(Passed { name: name.to_owned(), chain, at: now });
        Ok(verified)
    }

    fn verify_tls12_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer<'_>,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        self.standard.verify_tls12_signature(message, certificate, signature)
    }

    fn verify_tls13_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer<'_>,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        self.standard.verify_tls13_signature(message, certificate, signature)
    }

    fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
        self.standard.supported_verify_schemes()
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use rustls::client::WebPkiServerVerifier;

    use super::*;

    #[test]
    fn a_chain_that_has_passed_is_found_to_have_expired() {
        let pem = include_bytes!("../../../cli/tests/stored/tickets-1/root.pem");
        let roots = crate::tls::certificates(pem).unwrap();
        let certificate = roots[0].clone();
        let mut store = rustls::RootCertStore::empty();
        store.add(certificate.clone()).unwrap();
        let standard = WebPkiServerVerifier::builder_with_provider(store.into(), crate::tls::provider());
        let standard = standard.build().unwrap();
        let verifier = Verifier { standard, roots, pins: Vec::new(), passed: Arc::default() };
        let name = ServerName::try_from("localhost").unwrap();
        let year = |year: u64| UnixTime::since_unix_epoch(Duration::from_secs((year - 1970) * 365 * 86_400));
        verifier.verify_server_cert(&certificate, &[], &name, &[], year(2028)).unwrap();
        assert_eq!([2029, 9000, 9001].map(|it| verifier.still_passes(&name, year(it))), [true, false, true]);
    }
}
