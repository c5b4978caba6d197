//! `larkwire qpack`.

use std::fs;
use std::process::Command;

const LISTS: &str = ":path\t/a\nx-app\trides 7.4\nx-empty\t\n\n:path\t/b\nx-app\trides 7.4\n\n";

/// What the command writes for `input`, or its error message.
fn qpack(direction: &str, flags: &[&str], input: &[u8]) -> Result<Vec<u8>, String> {
    let folder = tempfile::tempdir().unwrap();
    let files = ["in", "out"].map(|name| folder.path().join(name));
    fs::write(&files[0], input).unwrap();
    let mut command = Command::new(env!("CARGO_BIN_EXE_larkwire"));
    command.args(["qpack", direction, "--table-bytes", "4096", "--blocked-streams", "100"]);
    let output = command.args(flags).args(&files).output().unwrap();
    fs::read(&files[1]).map_err(|_| crate::text(&output.stderr).to_owned())
}

#[test]
fn lists_survive_encoding_and_decoding() {
    for flags in [&[][..], &["--ack"], &["--ack", "--compact"]] {
        let encoded = qpack("encode", flags, LISTS.as_bytes()).unwrap();
        assert_eq!(qpack("decode", flags, &encoded).unwrap(), LISTS.as_bytes());
    }
}

#[test]
fn a_file_saved_on_windows_encodes_like_a_clean_one() {
    let windows = format!("\u{feff}# A comment\n{}", LISTS.trim_end()).replace('\n', "\r\n");
    assert_eq!(
        qpack("encode", &[], windows.as_bytes()).unwrap(),
        qpack("encode", &[], LISTS.as_bytes()).unwrap()
    );
}

#[test]
fn blocked_lists_come_out_in_stream_order() {
    let record = |stream: u64, bytes: &[u8]| {
        [&stream.to_be_bytes()[..], &(bytes.len() as u32).to_be_bytes(), bytes].concat()
    };
    let records = [record(1, b"\x02\x00\x80"), record(2, b"\x00\x00\xc1"), record(0, b"\x41a\x01b")];
    assert_eq!(qpack("decode", &[], &records.concat()).unwrap(), b"a\tb\n\n:path\t/\n\n");
    assert!(qpack("decode", &[], &records[..2].concat()).unwrap_err().contains("stream 1 waits for inserts"));
}

#[test]
fn bad_input_is_named_and_writes_nothing() {
    assert!(qpack("encode", &[], b"a\tb\nno tab\n").unwrap_err().contains("line 2 has no tab"));
    assert!(qpack("decode", &[], LISTS.as_bytes()).unwrap_err().contains("cut short"));
}
