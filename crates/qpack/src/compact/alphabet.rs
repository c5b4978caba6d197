//! Runs of characters from one alphabet, packed at that alphabet's width.

use serde::{Deserialize, Serialize};

use super::bits::{BitReader, Sink};
use crate::Fault;
use crate::wire::huffman;

/// A set of characters, and how they are coded. The wire code is the position in [`Self::ALL`].
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(super) enum Alphabet {
    /// Three digits in ten bits.
    Digits,
    LowerHex,
    UpperHex,
    /// Crockford's, as in a ULID.
    UpperBase32,
    LowerBase32,
    Base64Url,
    Base64,
    /// As in CloudFront's signed URLs.
    Base64Tilde,
    /// Any bytes, in the Huffman code of RFC 7541.
    Text,
    /// Any bytes, as they are.
    Raw,
}

const CHARACTERS: [&[u8]; 8] = [
    b"0123456789",
    b"0123456789abcdef",
    b"0123456789ABCDEF",
    b"0123456789ABCDEFGHJKMNPQRSTVWXYZ",
    b"0123456789abcdefghjkmnpqrstvwxyz",
    b"ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz0123456789-_",
    b"ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz0123456789+/",
    b"ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz0123456789-~",
];

const ABSENT: u8 = 0x80;

/// Each byte's digit in each packed alphabet, and the set of those alphabets that hold it.
static DIGITS: ([[u8; 256]; 8], [u8; 256]) = {
    let (mut digits, mut members) = ([[ABSENT; 256]; 8], [0; 256]);
    let mut alphabet = 0;
    while alphabet < CHARACTERS.len() {
        let mut digit = 0;
        while digit < CHARACTERS[alphabet].len() {
            let byte = CHARACTERS[alphabet][digit] as usize;
            digits[alphabet][byte] = digit as u8;
            members[byte] |= 1 << alphabet;
            digit += 1;
        }
        alphabet += 1;
    }
    (digits, members)
};

impl Alphabet {
    /// Narrowest first.
    pub(super) const ALL: [Self; 10] = [
        Self::Digits,
        Self::LowerHex,
        Self::UpperHex,
        Self::UpperBase32,
        Self::LowerBase32,
        Self::Base64Url,
        Self::Base64,
        Self::Base64Tilde,
        Self::Text,
        Self::Raw,
    ];

    /// The alphabet that codes all of `texts` in the fewest bits.
    pub(super) fn best(texts: &[&[u8]]) -> Self {
        let members =
            texts.iter().copied().flatten().fold(u8::MAX, |set, &byte| set & DIGITS.1[usize::from(byte)]);
        let packed = if members == 0 { Self::Raw } else { Self::ALL[members.trailing_zeros() as usize] };
        let bits = |alphabet: Self| texts.iter().map(|text| alphabet.bits(text)).sum::<usize>();
        if packed.width() < 5 || bits(packed) <= bits(Self::Text) { packed } else { Self::Text }
    }

    /// How many bytes at the start of `text` belong to this alphabet.
    #[inline]
    pub(super) fn span(self, text: &[u8]) -> usize {
        match DIGITS.0.get(self as usize) {
            Some(digits) => text.iter().take_while(|&&byte| digits[usize::from(byte)] != ABSENT).count(),
            None => text.len(),
        }
    }

    pub(super) fn holds(self, text: &[u8]) -> bool {
        self.span(text) == text.len()
    }

    /// The size of `text`, which this alphabet holds.
    pub(super) fn bits(self, text: &[u8]) -> usize {
        match self {
            Self::Digits => (text.len() * 10).div_ceil(3),
            Self::Text => huffman::bit_len(text),
            _ => text.len() * self.width() as usize,
        }
    }

    /// Writes `text`, which this alphabet holds, without its length.
    pub(super) fn write(self, text: &[u8], out: &mut impl Sink) {
        match self {
            Self::Text => {
                text.iter().map(|&byte| huffman::code(byte)).for_each(|(code, len)| out.put(code, len))
            }
            Self::Raw => text.iter().for_each(|&byte| out.put(byte.into(), 8)),
            _ => {
                for group in text.chunks(self.group()) {
                    out.put(self.value(group).unwrap_or_default(), self.bits(group) as u32);
                }
            }
        }
    }

    /// Reads `len` characters.
    pub(super) fn read(self, len: usize, input: &mut BitReader<'_>, out: &mut Vec<u8>) -> Result<(), Fault> {
        if len > input.remaining() / 3 {
            return Err(Fault::Truncated);
        }
        let start = out.len();
        out.resize(start + len, 0);
        for group in out[start..].chunks_mut(self.group()) {
            match self {
                Self::Text => {
                    let (byte, bits) = huffman::symbol(input.peek()).ok_or(Fault::BadHuffman)?;
                    input.skip(bits)?;
                    group[0] = byte;
                }
                Self::Raw => group[0] = input.take(8)? as u8,
                _ => self.spell(input.take(self.bits(group) as u32)?, group),
            }
        }
        Ok(())
    }

    /// `text` as a number in this packed alphabet. It must be short enough for 64 bits.
    #[inline]
    pub(super) fn value(self, text: &[u8]) -> Option<u64> {
        let (digits, radix) = (&DIGITS.0[self as usize], CHARACTERS[self as usize].len() as u64);
        let (mut value, mut seen) = (0u64, 0);
        for &byte in text {
            let digit = digits[usize::from(byte)];
            seen |= digit;
            value = value.wrapping_mul(radix).wrapping_add(digit.into());
        }
        (seen & ABSENT == 0).then_some(value)
    }

    /// Fills `text` with the last digits of `value` in this packed alphabet.
    #[inline]
    pub(super) fn spell(self, mut value: u64, text: &mut [u8]) {
        let characters = CHARACTERS[self as usize];
        for byte in text.iter_mut().rev() {
            let (rest, digit) = match self {
                Self::Digits => (value / 10, value % 10),
                _ => (value >> self.width(), value & (characters.len() as u64 - 1)),
            };
            (value, *byte) = (rest, characters[digit as usize]);
        }
    }

    /// Bits per character, rounded up.
    fn width(self) -> u32 {
        match self {
            Self::Digits | Self::LowerHex | Self::UpperHex => 4,
            Self::UpperBase32 | Self::LowerBase32 => 5,
            Self::Base64Url | Self::Base64 | Self::Base64Tilde => 6,
            Self::Text | Self::Raw => 8,
        }
    }

    /// How many characters are coded at a time.
    fn group(self) -> usize {
        match self {
            Self::Digits => 3,
            Self::Text | Self::Raw => 1,
            _ => (32 / self.width()) as usize,
        }
    }
}
