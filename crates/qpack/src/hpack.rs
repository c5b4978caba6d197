//! Reads HTTP/2's header blocks (RFC 7541), whose integers, strings and Huffman code QPACK inherited.

use std::collections::VecDeque;

use crate::Fault;
use crate::wire::primitive::{Reader, put_integer};

/// The table that a peer may use unless it is told otherwise (RFC 9113 section 6.5.2).
const TABLE_BYTES: usize = 4096;
/// RFC 7541 section 4.1.
const ENTRY_OVERHEAD: usize = 32;

/// RFC 7541 appendix A.
#[rustfmt::skip]
const STATIC: [(&str, &str); 61] = [
    (":authority", ""), (":method", "GET"), (":method", "POST"), (":path", "/"), (":path", "/index.html"),
    (":scheme", "http"), (":scheme", "https"), (":status", "200"), (":status", "204"), (":status", "206"),
    (":status", "304"), (":status", "400"), (":status", "404"), (":status", "500"), ("accept-charset", ""),
    ("accept-encoding", "gzip, deflate"), ("accept-language", ""), ("accept-ranges", ""), ("accept", ""),
    ("access-control-allow-origin", ""), ("age", ""), ("allow", ""), ("authorization", ""), ("cache-control", ""),
    ("content-disposition", ""), ("content-encoding", ""), ("content-language", ""), ("content-length", ""),
    ("content-location", ""), ("content-range", ""), ("content-type", ""), ("cookie", ""), ("date", ""),
    ("etag", ""), ("expect", ""), ("expires", ""), ("from", ""), ("host", ""), ("if-match", ""),
    ("if-modified-since", ""), ("if-none-match", ""), ("if-range", ""), ("if-unmodified-since", ""),
    ("last-modified", ""), ("link", ""), ("location", ""), ("max-forwards", ""), ("proxy-authenticate", ""),
    ("proxy-authorization", ""), ("range", ""), ("referer", ""), ("refresh", ""), ("retry-after", ""),
    ("server", ""), ("set-cookie", ""), ("strict-transport-security", ""), ("transfer-encoding", ""),
    ("user-agent", ""), ("vary", ""), ("via", ""), ("www-authenticate", ""),
];

/// The receiving end of one connection's header compression.
#[derive(Debug)]
pub struct Decoder {
    /// The newest is first. Each is a name and a value in one, and the name's length.
    entries: VecDeque<(Box<[u8]>, usize)>,
    size: usize,
    capacity: usize,
}

/// A header block that breaks RFC 7541. The connection cannot go on.
#[derive(Debug, PartialEq, Eq)]
pub struct BadBlock;

impl Default for Decoder {
    fn default() -> Self {
        Self { entries: VecDeque::new(), size: 0, capacity: TABLE_BYTES }
    }
}

impl Decoder {
    /// Calls `field` with each name and value of a whole block, and with whether it may never be indexed.
    pub fn decode(
        &mut self,
        block: &[u8],
        mut field: impl FnMut(&[u8], &[u8], bool),
    ) -> Result<(), BadBlock> {
        let (mut reader, mut text) = (Reader(block), Vec::new());
        while reader.peek().is_ok_and(|first| first & 0xe0 == 0x20) {
            self.capacity =
                usize::try_from(reader.integer(5)?).ok().filter(|&it| it <= TABLE_BYTES).ok_or(BadBlock)?;
            self.evict();
        }
        while let Ok(first) = reader.peek() {
            let index = match first {
                0x80.. => {
                    let (name, value) = self.get(reader.integer(7)?)?;
                    field(name, value, false);
                    continue;
                }
                0x40.. => reader.integer(6)?,
                0x20.. => return Err(BadBlock),
                _ => reader.integer(4)?,
            };
            text.clear();
            match index {
                0 => drop(reader.string(8)?.spell(&mut text)?),
                _ => text.extend_from_slice(self.get(index)?.0),
            }
            let name = text.len();
            reader.string(8)?.spell(&mut text)?;
            field(&text[..name], &text[name..], first & 0xf0 == 0x10);
            if first >= 0x40 {
                self.size += text.len() + ENTRY_OVERHEAD;
                self.entries.push_front((text[..].into(), name));
                self.evict();
            }
        }
        Ok(())
    }

    fn get(&self, index: u64) -> Result<(&[u8], &[u8]), BadBlock> {
        let index = usize::try_from(index).ok().and_then(|index| index.checked_sub(1)).ok_or(BadBlock)?;
        match STATIC.get(index) {
            Some((name, value)) => Ok((name.as_bytes(), value.as_bytes())),
            None => self
                .entries
                .get(index - STATIC.len())
                .map(|(text, name)| text.split_at(*name))
                .ok_or(BadBlock),
        }
    }

    /// An entry that is larger than the table empties it (RFC 7541 section 4.4).
    fn evict(&mut self) {
        while let Some((text, _)) = self.entries.pop_back_if(|_| self.size > self.capacity) {
            self.size -= text.len() + ENTRY_OVERHEAD;
        }
    }
}

/// Appends a field that uses neither a table nor the Huffman code.
pub fn put_literal(block: &mut Vec<u8>, name: &[u8], value: &[u8], never_indexed: bool) {
    block.push(if never_indexed { 0x10 } else { 0 });
    for text in [name, value] {
        put_integer(block, 0, 7, text.len() as u64);
        block.extend_from_slice(text);
    }
}

impl From<Fault> for BadBlock {
    fn from(_: Fault) -> Self {
        Self
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    fn decode(decoder: &mut Decoder, block: &[u8]) -> Result<String, BadBlock> {
        let mut lines = String::new();
        decoder.decode(block, |name, value, _| {
            lines += &format!("{}={} ", name.escape_ascii(), value.escape_ascii())
        })?;
        Ok(lines)
    }

    #[test]
    fn entries_are_numbered_from_the_newest_and_leave_from_the_oldest() {
        let mut decoder = Decoder::default();
        // A table of 70 bytes, which holds two of these.
        let block = b"\x3f\x27\x40\x01a\x011\x40\x01b\x012\xbe\xbf\x7f\x00\x013\xbe\xbf\x82";
        assert_eq!(decode(&mut decoder, block).unwrap(), "a=1 b=2 b=2 a=1 a=3 a=3 b=2 :method=GET ");
        assert_eq!(decode(&mut decoder, b"\xc0"), Err(BadBlock));
    }

    #[test]
    fn index_zero_and_a_late_or_excessive_size_are_errors() {
        for block in [&b"\x80"[..], b"\x82\x20", b"\x3f\xe2\x1f", b"\x00\x05a"] {
            assert_eq!(decode(&mut Decoder::default(), block), Err(BadBlock));
        }
    }

    proptest! {
        #[test]
        fn no_input_takes_the_table_past_its_size(blocks: Vec<Vec<u8>>) {
            let mut decoder = Decoder::default();
            for block in blocks {
                let _ = decode(&mut decoder, &block);
                prop_assert!(decoder.size <= TABLE_BYTES);
            }
        }
    }
}
