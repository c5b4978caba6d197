//! A certificate chain as large as those that public authorities issue.

use rand::rngs::Xoshiro256PlusPlus;
use rand::{Rng, RngExt, SeedableRng};
use rcgen::{
    BasicConstraints, CertificateParams, CertifiedIssuer, CustomExtension, DnType, IsCa, KeyPair,
    KeyUsagePurpose, SignatureAlgorithm,
};

/// What stands before a key's seed (RFC 8410 section 10.3).
const ED25519_PKCS8_PREFIX: &[u8] = b"\x30\x2e\x02\x01\x00\x30\x05\x06\x03\x2b\x65\x70\x04\x22\x04\x20";
/// The enterprise number for examples (RFC 5612).
const PADDING_OID: &[u64] = &[1, 3, 6, 1, 4, 1, 32473, 1];
/// Stands for what an RSA key, its signature and proofs of logging add to a certificate, and cannot be compressed.
const RANDOM_BYTES: usize = 740;
/// Stands for the policies and addresses of an authority, which recur along a chain and can be.
const POLICY: &str = "http://ocsp.authority.example http://certificates.authority.example/issuing.der \
    http://revocations.authority.example/issuing.crl https://www.authority.example/repository/practices \
    This certificate may be relied on only as the authority's statement of practices allows.";

/// A server's certificate and two intermediate ones, 4.1 kB in all, which compress to about 3. All are PEM.
pub struct Chain {
    /// What the server sends, its own first.
    pub certificates: String,
    /// The server's private key.
    pub key: String,
    /// What clients trust.
    pub root: String,
}

impl Chain {
    /// A chain for these host names and addresses. One of Ed25519 is for simulation only: it is the same each time, so
    /// that it compresses to the same size, and its keys are no secret.
    pub fn new(names: &[&str], algorithm: &'static SignatureAlgorithm) -> Result<Self, rcgen::Error> {
        let mut rng = Xoshiro256PlusPlus::seed_from_u64(1);
        let mut seeds = Xoshiro256PlusPlus::seed_from_u64(2);
        let mut new_key = || match algorithm == &rcgen::PKCS_ED25519 {
            true => KeyPair::try_from([ED25519_PKCS8_PREFIX, &seeds.random::<[u8; 32]>()].concat()),
            false => KeyPair::generate_for(algorithm),
        };
        let root = CertifiedIssuer::self_signed(authority("Lab Root", &mut rng), new_key()?)?;
        let cross =
            CertifiedIssuer::signed_by(authority("Lab Cross-Signed Root", &mut rng), new_key()?, &root)?;
        let issuer = CertifiedIssuer::signed_by(authority("Lab Issuer", &mut rng), new_key()?, &cross)?;

        let key = new_key()?;
        let server = CertificateParams::new(Vec::from_iter(names.iter().map(ToString::to_string)))?;
        let server = padded(server, &mut rng).signed_by(&key, &issuer)?;
        let certificates = [server.pem(), issuer.pem(), cross.pem()].concat();
        Ok(Self { certificates, key: key.serialize_pem(), root: root.pem() })
    }
}

fn authority(name: &str, rng: &mut impl Rng) -> CertificateParams {
    let mut params = CertificateParams::default();
    params.distinguished_name.push(DnType::CommonName, name);
    params.is_ca = IsCa::Ca(BasicConstraints::Unconstrained);
    params.key_usages = vec![KeyUsagePurpose::KeyCertSign];
    padded(params, rng)
}

fn padded(mut params: CertificateParams, rng: &mut impl Rng) -> CertificateParams {
    let mut padding = vec![0; RANDOM_BYTES];
    rng.fill_bytes(&mut padding);
    padding.extend_from_slice(POLICY.as_bytes());
    // An extension holds DER: here an OCTET STRING, with a length of two bytes.
    let content = [&[0x04, 0x82][..], &(padding.len() as u16).to_be_bytes(), &padding].concat();
    params.custom_extensions.push(CustomExtension::from_oid_content(PADDING_OID, content));
    params.serial_number = Some(rng.next_u64().into());
    params
}

#[cfg(test)]
mod tests {
    use rustls::pki_types::CertificateDer;
    use rustls::pki_types::pem::PemObject;

    use super::*;

    #[test]
    fn a_chain_is_of_4_kb_with_either_kind_of_key() {
        for algorithm in [&rcgen::PKCS_ED25519, &rcgen::PKCS_ECDSA_P256_SHA256] {
            let chain = Chain::new(&["api.test"], algorithm).unwrap();
            let certificates = CertificateDer::pem_slice_iter(chain.certificates.as_bytes());
            let bytes: usize = certificates.map(|certificate| certificate.unwrap().len()).sum();
            assert!((3_950..4_300).contains(&bytes), "{bytes}");
        }
    }
}
