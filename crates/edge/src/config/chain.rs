//! Finds damage and wrong dates in a chain of certificates. TLS would send it as it is.

use std::time::SystemTime;

use rustls::pki_types::CertificateDer;
use x509_cert::der::{AnyRef, Decode, Encode, Reader, SliceReader};
use x509_cert::ext::pkix::{AuthorityKeyIdentifier, SubjectKeyIdentifier};
use x509_cert::spki::AlgorithmIdentifierOwned;
use x509_cert::{Certificate, TbsCertificate};

pub(super) fn system_roots() -> Vec<Certificate> {
    let roots = rustls_native_certs::load_native_certs().certs;
    roots.iter().filter_map(|der| Certificate::from_der(der).ok()).collect()
}

/// Only a signature whose issuer is among the `certificates` or the `roots` can be checked.
pub(super) fn is_damaged(certificates: &[CertificateDer<'_>], roots: &[Certificate]) -> bool {
    let own: Vec<_> = certificates.iter().filter_map(|der| Certificate::from_der(der).ok()).collect();
    certificates.iter().any(|der| {
        let name = Certificate::from_der(der).ok().map(|it| it.tbs_certificate.issuer);
        // An authority picks its own key identifier, so a stranger's root may have the same.
        let roots = roots.iter().filter(|root| name.as_ref() == Some(&root.tbs_certificate.subject));
        let checks: Vec<_> = own.iter().chain(roots).filter_map(|issuer| is_signed_by(der, issuer)).collect();
        AnyRef::from_der(der).is_err() || checks.contains(&false) && !checks.contains(&true)
    })
}

/// Says which certificate is not valid `now`, among those that a client needs to get from the first to a root.
pub(super) fn lapse<'a>(
    chain: &[CertificateDer<'_>],
    now: SystemTime,
    roots: impl Fn() -> &'a [Certificate],
) -> Option<String> {
    let parse = |der: &CertificateDer<'_>| Some(Certificate::from_der(der).ok()?.tbs_certificate);
    let is_valid = |it: &TbsCertificate| {
        (it.validity.not_before.to_system_time()..=it.validity.not_after.to_system_time()).contains(&now)
    };
    let first = parse(chain.first()?)?;
    // A client goes by its own copy of a root.
    let mut issuers: Vec<_> =
        chain[1..].iter().filter_map(parse).filter(|it| it.subject != it.issuer).collect();
    issuers.sort_by_key(|it| !is_valid(it));
    let mut needed = first.clone();
    while is_valid(&needed) {
        needed = issuers.remove(issuers.iter().position(|it| it.subject == needed.issuer)?);
        // An older root's signature on a root, which only old clients need.
        if !is_valid(&needed) && roots().iter().any(|root| root.tbs_certificate.subject == needed.subject) {
            return None;
        }
    }
    Some(format!(
        "in the chain of `{}`, the certificate `{}` is valid only from {} until {}",
        first.subject, needed.subject, needed.validity.not_before, needed.validity.not_after
    ))
}

/// `None` if it does not name the key of `issuer` (RFC 5280 section 4.2.1.1), or if that is of a kind not known here.
///
/// Names would not do, since an authority may keep its name for a new key.
fn is_signed_by(der: &[u8], issuer: &Certificate) -> Option<bool> {
    let certificate = Certificate::from_der(der).ok()?;
    let issuer = &issuer.tbs_certificate;
    let (_, named) = certificate.tbs_certificate.get::<AuthorityKeyIdentifier>().ok()??;
    let (_, SubjectKeyIdentifier(identifier)) = issuer.get().ok()??;
    let key = issuer.subject_public_key_info.subject_public_key.as_bytes()?;
    // Ed25519, whole points, and RSA of 2,048 to 8,192 bits. With any other key a good signature fails too.
    if named.key_identifier? != identifier || !matches!(key.len(), 32 | 65 | 97 | 133 | 270..=1038) {
        return None;
    }
    let algorithms = larkwire_runtime::tls::provider().signature_verification_algorithms.all;
    let algorithm = algorithms.iter().find(|it| {
        is_same(&issuer.subject_public_key_info.algorithm, &it.public_key_alg_id())
            && is_same(&certificate.signature_algorithm, &it.signature_alg_id())
    })?;
    let signed = SliceReader::new(AnyRef::from_der(der).ok()?.value()).ok()?.tlv_bytes().ok()?;
    Some(algorithm.verify_signature(key, signed, certificate.signature.as_bytes()?).is_ok())
}

fn is_same(algorithm: &AlgorithmIdentifierOwned, contents: &[u8]) -> bool {
    algorithm.to_der().is_ok_and(|der| AnyRef::from_der(&der).is_ok_and(|it| it.value() == contents))
}
