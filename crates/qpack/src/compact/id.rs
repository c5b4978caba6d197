//! Identifiers of 64 to 128 bits. The same bits are recognised whichever way they are spelled.

use serde::{Deserialize, Serialize};

use super::alphabet::Alphabet;
use super::bits::{BitReader, Sink};
use super::number::Format;
use crate::Fault;
use crate::minter::as_uuid;

/// A way to spell an identifier.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(super) enum IdForm {
    /// 16 to 32 hex digits. If `trimmed`, leading zeros are dropped, as Jaeger does.
    Hex { digits: u8, upper: bool, trimmed: bool },
    /// A version 4 UUID with hyphens.
    Uuid { upper: bool },
    /// A 64-bit decimal number, as Datadog's IDs are.
    Decimal,
}

const UUID_GROUPS: [std::ops::Range<usize>; 5] = [0..8, 9..13, 14..18, 19..23, 24..36];

impl IdForm {
    /// The identifier at the start of `text`, and the length of its spelling.
    #[inline]
    pub(super) fn parse(self, text: &[u8]) -> Option<(u128, usize)> {
        match self {
            Self::Hex { digits, upper, trimmed } => {
                let len = if trimmed { hex(upper).span(text) } else { digits.into() };
                if trimmed && (len == 0 || len > digits.into() || len > 1 && text[0] == b'0') {
                    return None;
                }
                let (high, low) = text.get(..len)?.split_at(len.saturating_sub(16));
                Some((u128::from(hex(upper).value(high)?) << 64 | u128::from(hex(upper).value(low)?), len))
            }
            Self::Uuid { upper } => {
                let text: &[u8; 36] = text.first_chunk()?;
                let mut id = 0;
                for group in UUID_GROUPS {
                    text.get(group.end).is_none_or(|&next| next == b'-').then_some(())?;
                    id = id << (4 * group.len()) | u128::from(hex(upper).value(&text[group])?);
                }
                (id == as_uuid(id)).then_some((id, text.len()))
            }
            Self::Decimal => {
                let digits = &text[..Alphabet::Digits.span(text)];
                let id: u64 = str::from_utf8(digits).ok()?.parse().ok()?;
                (digits[0] != b'0' || digits.len() == 1).then_some((id.into(), digits.len()))
            }
        }
    }

    /// Appends the spelling of `id`, which has been through [`narrow`](Self::narrow).
    pub(super) fn spell(self, mut id: u128, out: &mut Vec<u8>) -> Result<(), Fault> {
        let start = out.len();
        match self {
            Self::Hex { digits, upper, trimmed } => {
                let len =
                    if trimmed { id.checked_ilog2().unwrap_or(0) as usize / 4 + 1 } else { digits.into() };
                out.resize(start + len, 0);
                let (high, low) = out[start..].split_at_mut(len.saturating_sub(16));
                hex(upper).spell((id >> 64) as u64, high);
                hex(upper).spell(id as u64, low);
            }
            Self::Uuid { upper } => {
                out.resize(start + 36, b'-');
                for group in UUID_GROUPS.into_iter().rev() {
                    hex(upper).spell(id as u64, &mut out[start..][group.clone()]);
                    id >>= 4 * group.len();
                }
            }
            Self::Decimal => Format::Decimal(1).spell(id as u64, out)?,
        }
        Ok(())
    }

    /// As much of `id` as this form can spell: its low bits, or a UUID made of it.
    #[inline]
    pub(super) fn narrow(self, id: u128) -> u128 {
        match self {
            Self::Uuid { .. } => as_uuid(id),
            _ => id & u128::MAX >> (128 - self.width()),
        }
    }

    /// How many bits the form spans.
    pub(super) fn width(self) -> u32 {
        match self {
            Self::Hex { digits, .. } => 4 * u32::from(digits),
            Self::Uuid { .. } => 128,
            Self::Decimal => 64,
        }
    }

    /// Writes the bits of `id` that the form does not fix.
    #[inline]
    pub(super) fn write(self, id: u128, out: &mut impl Sink) {
        match self {
            Self::Uuid { .. } => {
                [(80, 48), (64, 12), (0, 62)].into_iter().for_each(|(at, bits)| out.wide(id >> at, bits))
            }
            _ => out.wide(id, self.width()),
        }
    }

    pub(super) fn read(self, input: &mut BitReader<'_>) -> Result<u128, Fault> {
        match self {
            Self::Uuid { .. } => Ok(as_uuid(input.wide(48)? << 80 | input.wide(12)? << 64 | input.wide(62)?)),
            _ => input.wide(self.width()),
        }
    }
}

#[inline]
fn hex(upper: bool) -> Alphabet {
    if upper { Alphabet::UpperHex } else { Alphabet::LowerHex }
}

/// Where the bits of an identifier in a block come from.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) enum Origin {
    /// The block.
    Fresh,
    /// A minting key in the table, and a counter.
    Minted,
    /// A word in the table.
    Word,
    /// An earlier identifier in the same block.
    Echo,
}

impl Origin {
    /// `minting` says whether the block has had a minted identifier.
    #[inline]
    pub(super) fn write(self, minting: bool, out: &mut impl Sink) {
        let ones = Self::by_likelihood(minting).iter().take_while(|&&origin| origin != self).count() as u32;
        let bits = (ones + 1).min(3);
        out.put(((1 << ones) - 1) << (bits - ones), bits);
    }

    pub(super) fn read(minting: bool, input: &mut BitReader<'_>) -> Result<Self, Fault> {
        let ones = input.peek().leading_ones().min(3);
        input.skip((ones + 1).min(3))?;
        Ok(Self::by_likelihood(minting)[ones as usize])
    }

    /// In the order of their codes: 0, 10, 110 and 111.
    fn by_likelihood(minting: bool) -> [Self; 4] {
        let (first, second) = if minting { (Self::Minted, Self::Fresh) } else { (Self::Fresh, Self::Minted) };
        [first, second, Self::Word, Self::Echo]
    }
}

/// The first identifiers of a block, which later ones may repeat: one trace ID often travels in
/// several fields.
#[derive(Debug, Default)]
pub(super) struct Echoes {
    ids: [(u128, u32); 1 << Self::INDEX_BITS],
    len: usize,
}

impl Echoes {
    const INDEX_BITS: u32 = 3;

    #[inline]
    pub(super) fn push(&mut self, id: u128, form: IdForm) {
        if let Some(slot) = self.ids.get_mut(self.len) {
            *slot = (id, form.width());
            self.len += 1;
        }
    }

    /// An earlier identifier that agrees with `id` in all the bits that both have.
    #[inline]
    pub(super) fn find(&self, id: u128, form: IdForm) -> Option<usize> {
        let shared =
            |&(earlier, width): &(u128, u32)| (earlier ^ id).trailing_zeros() >= width.min(form.width());
        self.ids[..self.len].iter().position(shared)
    }

    /// Writes which identifier is repeated, then any high bits that it lacks.
    pub(super) fn write(&self, index: usize, id: u128, form: IdForm, out: &mut impl Sink) {
        let width = self.ids[index].1;
        out.put(index as u64, self.index_bits());
        out.wide(id.unbounded_shr(width), form.width().saturating_sub(width));
    }

    pub(super) fn read(&self, form: IdForm, input: &mut BitReader<'_>) -> Result<u128, Fault> {
        let index = input.take(self.index_bits())? as usize;
        let &(earlier, width) = self.ids[..self.len].get(index).ok_or(Fault::Malformed)?;
        Ok(input.wide(form.width().saturating_sub(width))?.unbounded_shl(width) | earlier)
    }

    fn index_bits(&self) -> u32 {
        self.len.next_power_of_two().ilog2()
    }
}

/// The scale of a block's first counter, which is relative to its key's base.
pub(super) const FIRST_COUNTER_SCALE: u8 = 10;
/// The scale of a later counter that is not simply one more than the one before.
pub(super) const NEXT_COUNTER_SCALE: u8 = 7;
