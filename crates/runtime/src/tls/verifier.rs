//! How a server's certificate is judged: by its trust roots, and then by its pins.

use std::sync::Arc;

use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::client::verify_server_name;
use rustls::pki_types::{CertificateDer, ServerName, UnixTime};
use rustls::server::ParsedCertificate;
use rustls::{CertificateError, DigitallySignedStruct, Error, SignatureScheme};

use super::pins::{self, Pin};

/// Defers to `standard`, but lets a server present one of `roots` itself, as curl does. `openssl req -x509`
/// marks what it makes as an authority, and webpki refuses an authority as a server's certificate.
#[derive(Clone, Debug)]
pub(super) struct Verifier {
    pub(super) standard: Arc<dyn ServerCertVerifier>,
    pub(super) roots: Vec<CertificateDer<'static>>,
    pub(super) pins: Vec<Pin>,
}

impl Verifier {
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
