//! Reads HTTP/2's header blocks (RFC 7541), whose integers, strings and Huffman code QPACK inherited.

use std::collections::VecDeque;
use std::ops::Range;

use crate::Fault;
use crate::wire::primitive::{Literal, Reader, put_integer};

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

/// Follows a block that is too long to keep, piece by piece, only for what it does to the table.
#[derive(Debug, Default)]
pub struct Skimmer {
    /// The start of one field.
    partial: Vec<u8>,
    /// How much is still to come of a string that has been left out.
    skip: usize,
}

/// How much there is of the field at the start of some bytes.
enum Extent {
    Whole(usize),
    /// One of its strings fits no table. It has these bytes, which may not all have come.
    LongString(Range<usize>),
}

impl Skimmer {
    /// Takes the next piece of the block.
    pub fn feed(&mut self, decoder: &mut Decoder, piece: &[u8]) -> Result<(), BadBlock> {
        let skipped = self.skip.min(piece.len());
        self.skip -= skipped;
        self.partial.extend_from_slice(&piece[skipped..]);
        let mut start = 0;
        loop {
            match Extent::of(&self.partial[start..]) {
                Ok(Extent::Whole(length)) => {
                    decoder.decode(&self.partial[start..][..length], |_, _, _| {})?;
                    start += length;
                }
                Ok(Extent::LongString(string)) => {
                    // Any string that fits no table has the same effect on it.
                    let mut stand_in = Vec::new();
                    put_integer(&mut stand_in, 0, 7, TABLE_BYTES as u64);
                    stand_in.resize(stand_in.len() + TABLE_BYTES, 0);
                    let come = string.end.min(self.partial.len() - start);
                    self.skip = string.end - come;
                    self.partial.splice(start + string.start..start + come, stand_in);
                }
                Err(Fault::Truncated) => break,
                Err(_) => return Err(BadBlock),
            }
        }
        self.partial = self.partial[start..].to_vec();
        Ok(())
    }

    /// The block has ended.
    pub fn finish(self) -> Result<(), BadBlock> {
        if self.partial.is_empty() && self.skip == 0 { Ok(()) } else { Err(BadBlock) }
    }
}

impl Extent {
    fn of(bytes: &[u8]) -> Result<Self, Fault> {
        let mut reader = Reader(bytes);
        let (bits, is_literal) = match reader.peek()? {
            0x80.. => (7, false),
            0x40.. => (6, true),
            0x20.. => (5, false),
            _ => (4, true),
        };
        let has_name = reader.integer(bits)? == 0;
        let strings = if is_literal { 1 + usize::from(has_name) } else { 0 };
        for _ in 0..strings {
            let start = bytes.len() - reader.0.len();
            let length = usize::try_from(reader.integer(7)?).map_err(|_| Fault::IntegerTooLarge)?;
            if length > TABLE_BYTES * Literal::MAX_EXPANSION {
                return Ok(Self::LongString(start..length.saturating_add(bytes.len() - reader.0.len())));
            }
            reader.take(length)?;
        }
        Ok(Self::Whole(bytes.len() - reader.0.len()))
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

    fn length() -> impl Strategy<Value = usize> {
        prop_oneof![6 => 0..200usize, 1 => 0..60_000usize]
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
        fn a_block_that_is_skimmed_leaves_the_table_as_one_that_is_decoded(
            fields in prop::collection::vec((any::<bool>(), length(), length()), 0..12),
            piece in 1..20_000usize,
        ) {
            let mut block = Vec::new();
            for (number, (is_indexed, name, value)) in fields.into_iter().enumerate() {
                let start = block.len();
                put_literal(&mut block, &vec![number as u8; name], &vec![b'v'; value], false);
                block[start] = if is_indexed { 0x40 } else { 0 };
                block.push(0x82);
            }
            let [mut decoded, mut skimmed] = [Decoder::default(), Decoder::default()];
            decoded.decode(&block, |_, _, _| {}).unwrap();
            let mut skimmer = Skimmer::default();
            for piece in block.chunks(piece) {
                skimmer.feed(&mut skimmed, piece).unwrap();
                prop_assert!(skimmer.partial.len() < 9 * TABLE_BYTES);
            }
            prop_assert_eq!(skimmer.finish(), Ok(()));
            prop_assert_eq!(skimmed.entries, decoded.entries);
        }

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
