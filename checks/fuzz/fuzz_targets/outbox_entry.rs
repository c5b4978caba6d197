//! Whatever follows a right checksum is refused, or is an entry that can be stored again.

#![no_main]

use larkwire::{BoxError, client, payment};

#[path = "../../../crates/larkwire/src/client/outbox/format.rs"]
mod format;

use client::outbox::Expires;
use format::{Entry, checksum};

fn file_of(entry: &Entry) -> Vec<u8> {
    [entry.encode_head().as_bytes(), entry.request.body()].concat()
}

const START: &[u8] = br#"larkwire-outbox 1
{"id":"1","no_indexing":true,"is_for_edges":false,"method":"POST","#;

libfuzzer_sys::fuzz_target!(|rest: &[u8]| {
    assert!(Entry::decode(rest.to_vec().into()).is_err());
    let parts = Vec::from_iter(rest.splitn(4, |byte| *byte == b'|'));
    let filled = match parts[..] {
        [uri, stage, value, body] => [
            START,
            br#""uri":""#,
            uri,
            br#"","stage":"#,
            stage,
            br#","headers":[["a",""#,
            value,
            b"\"]]}\n",
            body,
        ]
        .concat(),
        _ => rest.to_vec(),
    };
    let file = [checksum(&[&filled]).as_bytes(), b"\n", &filled].concat();
    if let Ok(entry) = Entry::decode(file.into()) {
        let file = file_of(&entry);
        assert_eq!(file_of(&Entry::decode(file.clone().into()).expect("it was just stored")), file);
    }
});
