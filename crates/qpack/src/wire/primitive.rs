//! Prefixed integers and string literals (RFC 9204 section 4.1).

use bytes::Bytes;

use super::huffman;
use crate::Fault;

/// A prefix and nine groups of seven bits hold any 62-bit integer.
pub(crate) const MAX_INTEGER_BYTES: usize = 10;

/// Appends `value` with a prefix of `bits` bits, below the bits of `flags`.
#[inline]
pub(crate) fn put_integer(out: &mut Vec<u8>, flags: u8, bits: u32, value: u64) {
    let full = u8::MAX >> (8 - bits);
    let Some(mut rest) = value.checked_sub(full.into()) else {
        return out.push(flags | value as u8);
    };
    out.push(flags | full);
    while rest >= 0x80 {
        out.push(0x80 | rest as u8);
        rest >>= 7;
    }
    out.push(rest as u8);
}

/// Appends a string whose Huffman flag and length share a prefix of `bits` bits.
pub(crate) fn put_string(out: &mut Vec<u8>, flags: u8, bits: u32, text: &[u8]) {
    let coded = huffman::bit_len(text).div_ceil(8);
    if coded < text.len() {
        put_integer(out, flags | 1 << (bits - 1), bits - 1, coded as u64);
        huffman::encode(text, out);
    } else {
        put_integer(out, flags, bits - 1, text.len() as u64);
        out.extend_from_slice(text);
    }
}

/// A cursor over input. [`Fault::Truncated`] means that it ran out.
pub(crate) struct Reader<'a>(pub(crate) &'a [u8]);

impl<'a> Reader<'a> {
    #[inline]
    pub(crate) fn peek(&self) -> Result<u8, Fault> {
        self.0.first().copied().ok_or(Fault::Truncated)
    }

    #[inline]
    pub(crate) fn integer(&mut self, bits: u32) -> Result<u64, Fault> {
        let full = u8::MAX >> (8 - bits);
        let mut value = u64::from(self.byte()? & full);
        if value < full.into() {
            return Ok(value);
        }
        for shift in (0..63).step_by(7) {
            let byte = self.byte()?;
            value += u64::from(byte & 0x7f) << shift;
            if byte < 0x80 && value < 1 << 62 {
                return Ok(value);
            } else if byte < 0x80 {
                break;
            }
        }
        Err(Fault::IntegerTooLarge)
    }

    pub(crate) fn string(&mut self, bits: u32) -> Result<Literal<'a>, Fault> {
        self.string_within(bits, usize::MAX)
    }

    /// Reads a string, and fails as soon as its length shows that it cannot decode to `room`
    /// bytes or fewer, so that nobody waits for the rest of it.
    pub(crate) fn string_within(&mut self, bits: u32, room: usize) -> Result<Literal<'a>, Fault> {
        let huffman = self.peek()? & 1 << (bits - 1) != 0;
        let len = usize::try_from(self.integer(bits - 1)?).map_err(|_| Fault::IntegerTooLarge)?;
        if Literal::shortest_text(huffman, len) > room {
            return Err(Fault::EntryTooLarge);
        }
        Ok(Literal { huffman, bytes: self.take(len)? })
    }

    pub(crate) fn take(&mut self, len: usize) -> Result<&'a [u8], Fault> {
        self.0.split_off(..len).ok_or(Fault::Truncated)
    }

    #[inline]
    pub(crate) fn byte(&mut self) -> Result<u8, Fault> {
        self.0.split_off_first().copied().ok_or(Fault::Truncated)
    }
}

/// A string literal that is not decoded yet.
#[derive(Debug, Clone, Copy)]
pub(crate) struct Literal<'a> {
    huffman: bool,
    bytes: &'a [u8],
}

impl Literal<'_> {
    /// No Huffman code is longer than four bytes.
    pub(crate) const MAX_EXPANSION: usize = 4;

    pub(crate) fn min_len(&self) -> usize {
        Self::shortest_text(self.huffman, self.bytes.len())
    }

    /// The text, in an allocation of its exact size.
    pub(crate) fn decode(self) -> Result<Bytes, Fault> {
        let mut text = Vec::new();
        self.spell(&mut text).map(|_| Bytes::copy_from_slice(&text))
    }

    /// Appends the text, and returns its length.
    #[inline]
    pub(crate) fn spell(self, out: &mut Vec<u8>) -> Result<usize, Fault> {
        let start = out.len();
        if self.huffman {
            huffman::decode(self.bytes, out).ok_or(Fault::BadHuffman)?;
        } else {
            out.extend_from_slice(self.bytes);
        }
        Ok(out.len() - start)
    }

    /// Whether this spells `text`. Its length nearly always settles that, and otherwise it is spelled in `scratch`.
    pub(crate) fn is(self, text: &[u8], scratch: &mut Vec<u8>) -> bool {
        let len = if self.huffman { huffman::bit_len(text).div_ceil(8) } else { text.len() };
        scratch.clear();
        self.bytes.len() == len && self.spell(scratch).is_ok() && scratch == text
    }

    fn shortest_text(huffman: bool, len: usize) -> usize {
        if huffman { len / Self::MAX_EXPANSION } else { len }
    }
}

/// Splits a stream that arrives in arbitrary pieces into instructions.
#[derive(Debug, Default)]
pub(crate) struct Reassembler {
    /// The start of one instruction, in an allocation of its exact size.
    partial: Vec<u8>,
}

impl Reassembler {
    /// Calls `step` until the input runs out. `step` reads one whole instruction before it acts,
    /// and so may be called on the same bytes again.
    pub(crate) fn feed(
        &mut self,
        input: &[u8],
        mut step: impl FnMut(&mut Reader<'_>) -> Result<(), Fault>,
    ) -> Result<(), Fault> {
        let mut joined = std::mem::take(&mut self.partial);
        let mut rest = input;
        if !joined.is_empty() {
            joined.reserve_exact(input.len());
            joined.extend_from_slice(input);
            rest = &joined;
        }
        while !rest.is_empty() {
            let mut reader = Reader(rest);
            match step(&mut reader) {
                Ok(()) => rest = reader.0,
                Err(Fault::Truncated) => break,
                Err(fault) => return Err(fault),
            }
        }
        self.partial =
            if rest.len() == joined.len() && rest.len() > input.len() { joined } else { rest.to_vec() };
        Ok(())
    }

    pub(crate) fn memory_bytes(&self) -> usize {
        self.partial.capacity()
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    #[test]
    fn an_integer_past_62_bits_is_rejected() {
        let mut bytes = Vec::new();
        put_integer(&mut bytes, 0, 5, 1 << 62);
        assert_eq!(Reader(&bytes).integer(5), Err(Fault::IntegerTooLarge));
        assert_eq!(Reader(&[0xff; MAX_INTEGER_BYTES]).integer(5), Err(Fault::IntegerTooLarge));
    }

    proptest! {
        #[test]
        fn integers_round_trip(value in 0..1u64 << 62, shift in 0..62u32, bits in 1..=8u32) {
            let mut bytes = Vec::new();
            put_integer(&mut bytes, 0, bits, value >> shift);
            prop_assert_eq!(Reader(&bytes).integer(bits), Ok(value >> shift));
        }
    }
}
