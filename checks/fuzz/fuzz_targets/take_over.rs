//! What one edge reads from another in a take-over reads the same once it is written again.

#![no_main]

use prost::Message;

#[path = "../../../crates/edge/src/failed_probe.rs"]
mod failed_probe;
#[path = "../../../crates/edge/src/listed_name.rs"]
mod listed_name;
#[allow(dead_code, reason = "only notes are read")]
#[path = "../../../crates/edge/src/succession/message.rs"]
mod message;
#[path = "../../../crates/server/src/handover/parcel.rs"]
mod parcel;
#[allow(dead_code, reason = "no record is passed on")]
#[path = "../../../crates/edge/src/cache/record.rs"]
mod record;

fn rewritten(bytes: &[u8]) -> Vec<u8> {
    let mut again = Vec::new();
    parcel::open(&mut bytes.to_vec(), &mut |origin, payload| {
        if parcel::fits(again.len(), payload) {
            parcel::put(&mut again, origin, payload);
        }
    });
    again
}

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| {
    let parcel = rewritten(bytes);
    assert!(parcel.len() <= bytes.len() && rewritten(&parcel) == parcel);

    if let Ok(Some(note)) = message::Note::from_bytes(bytes) {
        assert_eq!(message::Note::from_bytes(&note.to_bytes()), Ok(Some(note)));
    }

    _ = record::Handover::decode(bytes);
    if let Ok(record) = record::Record::decode(bytes)
        && let Some((status, fields)) = record.head()
    {
        record.stored_for();
        let again = record::Record { fields: fields[1..].iter().map(Into::into).collect(), ..record };
        assert_eq!(again.head(), Some((status, fields)));
    }
});
