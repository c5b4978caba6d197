//! PEM text is read whole or refused, and reads the same however it was saved or joined.

#![no_main]

use larkwire_runtime::tls::sections;
use rustls::pki_types::CertificateDer;

const PIECES: [&str; 8] = [
    "-----BEGIN ",
    "-----END ",
    "CERTIFICATE-----",
    "PRIVATE KEY-----",
    "bGVhZiBvciBpc3N1ZXIu",
    "\n",
    "\r\n",
    BOM,
];
const BOM: &str = "\u{feff}";

fn read(text: &[u8]) -> Option<Vec<CertificateDer<'static>>> {
    sections(text, "certificate").ok()
}

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| {
    let spell = |byte: &u8| PIECES.get(usize::from(*byte)).map_or(vec![*byte], |it| it.as_bytes().into());
    let text = Vec::from_iter(bytes.iter().flat_map(spell));
    let Some(chain) = read(&text) else { return };

    let plain = String::from_utf8_lossy(&text).replace(BOM, "");
    let lines = plain.split(['\r', '\n']).filter(|line| !line.trim_start().starts_with('#'));
    assert_eq!(chain.len(), lines.map(|line| line.matches("-----BEGIN CERTIFICATE-----").count()).sum());

    let on_windows = [BOM, &plain.replace('\n', "\r\n")].concat();
    assert_eq!(read(on_windows.as_bytes()).as_ref(), Some(&chain));
    assert_eq!(read(&[&text[..], b"\n", &text].concat()), Some([&chain[..], &chain].concat()));
});
