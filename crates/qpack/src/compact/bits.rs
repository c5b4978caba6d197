//! Bit strings, most significant bit first, and the two integer codes that compact blocks use.

use crate::Fault;

/// Somewhere to put bits. Costs are found by writing to a [`Count`], so they cannot drift from the
/// format.
pub(super) trait Sink {
    /// Appends `value`, which must fit in `bits` bits, at most 32.
    fn put(&mut self, value: u64, bits: u32);

    #[inline]
    fn flag(&mut self, flag: bool) {
        self.put(flag.into(), 1);
    }

    /// Appends the low `bits` bits of `value`.
    #[inline]
    fn wide(&mut self, value: u128, mut bits: u32) {
        while bits > 0 {
            let piece = bits.min(32);
            bits -= piece;
            self.put((value >> bits) as u64 & ((1 << piece) - 1), piece);
        }
    }

    /// Exp-Golomb of the given order: `order + 1` bits below `2^order`, and two more for each doubling.
    #[inline]
    fn golomb(&mut self, value: usize, order: u32) {
        let shifted = value as u64 + (1 << order);
        self.wide(shifted.into(), 2 * bit_len(shifted) - order - 1);
    }

    /// A signed difference that is expected to be about `scale` bits long: how its length differs
    /// from that, then its bits below the leading one. A bad guess costs only a few bits.
    #[inline]
    fn near(&mut self, difference: i64, scale: u8) {
        let folded = fold(difference);
        let len = bit_len(folded);
        match scale {
            0 => self.golomb(len as usize, 0),
            _ => self.golomb(fold(i64::from(len) - i64::from(scale)) as usize, 1),
        }
        self.wide(folded.into(), len.saturating_sub(1));
    }
}

/// Counts bits.
#[derive(Default)]
pub(super) struct Count(usize);

impl Count {
    #[inline]
    pub(super) fn of(write: impl FnOnce(&mut Self)) -> usize {
        let mut count = Self::default();
        write(&mut count);
        count.0
    }
}

impl Sink for Count {
    #[inline]
    fn put(&mut self, _: u64, bits: u32) {
        self.0 += bits as usize;
    }

    #[inline]
    fn wide(&mut self, _: u128, bits: u32) {
        self.0 += bits as usize;
    }
}

/// Appends bits to a buffer.
pub(super) struct BitWriter<'a> {
    out: &'a mut Vec<u8>,
    pending: u64,
    count: u32,
}

impl<'a> BitWriter<'a> {
    pub(super) fn new(out: &'a mut Vec<u8>) -> Self {
        Self { out, pending: 0, count: 0 }
    }

    /// Pads with zeros to a whole byte.
    pub(super) fn finish(self) {
        let last = (self.pending << (32 - self.count)) as u32;
        self.out.extend_from_slice(&last.to_be_bytes()[..self.count.div_ceil(8) as usize]);
    }
}

impl Sink for BitWriter<'_> {
    #[inline]
    fn put(&mut self, value: u64, bits: u32) {
        debug_assert!(bits <= 32 && value >> bits == 0);
        self.pending = self.pending << bits | value;
        self.count += bits;
        if self.count >= 32 {
            self.count -= 32;
            self.out.extend_from_slice(&((self.pending >> self.count) as u32).to_be_bytes());
        }
    }
}

/// Reads what a [`Sink`] was given.
pub(super) struct BitReader<'a> {
    bytes: &'a [u8],
    position: usize,
}

impl<'a> BitReader<'a> {
    pub(super) fn new(bytes: &'a [u8]) -> Self {
        Self { bytes, position: 0 }
    }

    /// At least the next 57 bits, with zeros past the end.
    #[inline]
    pub(super) fn peek(&self) -> u64 {
        let rest = &self.bytes[self.position / 8..];
        let word = match rest.first_chunk() {
            Some(word) => u64::from_be_bytes(*word),
            None => (0..).zip(rest).fold(0, |word, (at, &byte)| word | u64::from(byte) << (56 - 8 * at)),
        };
        word << (self.position % 8)
    }

    #[inline]
    pub(super) fn skip(&mut self, bits: u32) -> Result<(), Fault> {
        if bits as usize > self.remaining() {
            return Err(Fault::Truncated);
        }
        self.position += bits as usize;
        Ok(())
    }

    /// Reads at most 57 bits.
    #[inline]
    pub(super) fn take(&mut self, bits: u32) -> Result<u64, Fault> {
        let value = self.peek() >> 1 >> (63 - bits);
        self.skip(bits).map(|()| value)
    }

    #[inline]
    pub(super) fn flag(&mut self) -> Result<bool, Fault> {
        Ok(self.take(1)? == 1)
    }

    pub(super) fn wide(&mut self, mut bits: u32) -> Result<u128, Fault> {
        let mut value = 0;
        while bits > 0 {
            let piece = bits.min(56);
            value = value << piece | u128::from(self.take(piece)?);
            bits -= piece;
        }
        Ok(value)
    }

    #[inline]
    pub(super) fn golomb(&mut self, order: u32) -> Result<usize, Fault> {
        let zeros = self.peek().leading_zeros();
        self.skip(zeros.min(48))?;
        if zeros >= 48 {
            return Err(Fault::IntegerTooLarge);
        }
        usize::try_from(self.take(zeros + order + 1)? - (1 << order)).map_err(|_| Fault::IntegerTooLarge)
    }

    pub(super) fn near(&mut self, scale: u8) -> Result<i64, Fault> {
        let len = match scale {
            0 => self.golomb(0)? as i64,
            _ => unfold(self.golomb(1)? as u64) + i64::from(scale),
        };
        match len {
            0 => Ok(0),
            1..=64 => Ok(unfold(1 << (len - 1) | self.wide(len as u32 - 1)? as u64)),
            _ => Err(Fault::IntegerTooLarge),
        }
    }

    pub(super) fn remaining(&self) -> usize {
        self.bytes.len() * 8 - self.position
    }

    /// Checks that only padding is left.
    pub(super) fn finish(&self) -> Result<(), Fault> {
        if self.remaining() < 8 && self.peek() == 0 { Ok(()) } else { Err(Fault::Malformed) }
    }
}

/// The scale at which [`Sink::near`] codes `difference` best.
pub(super) fn scale_of(difference: i64) -> u8 {
    bit_len(fold(difference)) as u8
}

fn bit_len(value: u64) -> u32 {
    u64::BITS - value.leading_zeros()
}

/// 0, -1, 1, -2 ... become 0, 1, 2, 3 ...
fn fold(value: i64) -> u64 {
    (value << 1 ^ value >> 63) as u64
}

fn unfold(value: u64) -> i64 {
    (value >> 1) as i64 ^ -((value & 1) as i64)
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn codes_round_trip(small: u32, signed: i64, shift in 0..64u32, order in 0..5u32, scale in 0..=64u8) {
            let (small, signed) = (small as usize >> (shift / 2), signed >> shift);
            let mut bytes = Vec::new();
            let mut writer = BitWriter::new(&mut bytes);
            writer.golomb(small, order);
            writer.near(signed, scale);
            writer.finish();
            let mut reader = BitReader::new(&bytes);
            prop_assert_eq!((reader.golomb(order), reader.near(scale), reader.finish()), (Ok(small), Ok(signed), Ok(())));
        }
    }
}
