//! Reads PEM text whole, or not at all.
//!
//! A PEM reader passes over whatever does not look like a section, and sees one only at the start of a line. Files that
//! were joined with no final newline, or with a byte order mark each, would so lose a certificate unnoticed.

use rustls::pki_types::CertificateDer;
use rustls::pki_types::pem::PemObject;

use super::Error;

const DASHES: &str = "-----";

/// Every section of one kind in `text`, of which there must be at least one.
#[doc(hidden)]
pub fn sections<T: PemObject>(text: &[u8], what: &'static str) -> Result<Vec<T>, Error> {
    let text = uncommented(text);
    let mut found = Vec::new();
    for (label, content) in split(&text).ok_or(Error::BrokenSection(what))? {
        let section = format!("-----BEGIN {label}-----\n{content}\n-----END {label}-----\n");
        for item in T::pem_slice_iter(section.as_bytes()) {
            found.push(item.map_err(|cause| Error::Pem(what, cause))?);
        }
    }
    if found.is_empty() { Err(Error::Missing(what)) } else { Ok(found) }
}

/// A server's certificates. Without any one of them its clients would fail.
pub(super) fn whole_chain(text: &[u8]) -> Result<Vec<CertificateDer<'static>>, Error> {
    for (label, _) in split(&uncommented(text)).unwrap_or_default() {
        if label == "PKCS7" || label.ends_with(" CERTIFICATE") {
            return Err(Error::OtherForm(label.to_owned()));
        }
    }
    sections(text, "certificate")
}

/// A root that has been commented out must stay so.
fn uncommented(text: &[u8]) -> String {
    let text = String::from_utf8_lossy(text).replace('\u{feff}', "");
    text.split_inclusive(['\r', '\n']).filter(|line| !line.trim_start().starts_with('#')).collect()
}

/// The label and the content of each section, unless a part of one is left over.
fn split(mut text: &str) -> Option<Vec<(&str, &str)>> {
    let is_prose = |text: &str| !text.contains("BEGIN CERTIFICATE") && !text.contains("END CERTIFICATE");
    let mut sections = Vec::new();
    while let Some((before, rest)) = text.split_once("-----BEGIN ") {
        let (label, rest) = rest.split_once(DASHES)?;
        let (content, rest) = rest.split_once(DASHES)?;
        text = rest.strip_prefix("END ")?.strip_prefix(label)?.strip_prefix(DASHES)?;
        if !is_prose(before) || !is_prose(content) {
            return None;
        }
        sections.push((label, content));
    }
    is_prose(text).then_some(sections)
}

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::{RngExt, SeedableRng};

    use super::*;

    #[test]
    fn a_certificates_mark_within_another_section_is_damage() {
        let text = "-----BEGIN CERTIFICATE-----\nbGVhZiBvciBpc3N1ZXIu\n-----END CERTIFICATE-----\n\
                    -----BEGIN X-----BEGIN CERTIFICATE-----END X-----";
        assert!(matches!(whole_chain(text.as_bytes()), Err(Error::BrokenSection(_))));
    }

    #[test]
    fn no_slip_in_a_file_loses_a_certificate_unnoticed() {
        let whole =
            "-----BEGIN CERTIFICATE-----\nbGVhZiBvciBpc3N1ZXIu\n-----END CERTIFICATE-----\n".repeat(3);
        let mut random = StdRng::seed_from_u64(1);
        for _ in 0..20_000 {
            let mut text = whole.clone().into_bytes();
            let at = random.random_range(0..text.len());
            let end = text.len().min(at + random.random_range(0..12));
            let slip = Vec::from_iter((0..random.random_range(0..3)).map(|_| random.random::<u8>()));
            text.splice(at..end, slip);
            if let Ok(chain) = whole_chain(&text) {
                assert_eq!(chain.len(), 3, "{}", text.escape_ascii());
            }
        }
    }
}
