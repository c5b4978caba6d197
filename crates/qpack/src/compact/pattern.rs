//! Values with typed holes.

use std::ops::Range;

use serde::{Deserialize, Serialize};

use super::alphabet::Alphabet;
use super::bits::{BitReader, Count, Sink};
use super::id::{IdForm, Origin};
use super::number::{Format, MAX_DIGITS};
use crate::Fault;
use crate::field::same;

/// Constant text with holes in it. With none, it is a plain value.
#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct Pattern {
    pub(super) text: Box<[u8]>,
    /// Each hole with its offset in `text`, in order.
    pub(super) holes: Box<[(u32, Hole)]>,
}

pub(super) const MAX_HOLES: usize = 48;

/// What may stand at one place in a pattern.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(super) enum Hole {
    /// A number, sent as its difference from `base`.
    Number {
        format: Format,
        base: u64,
        scale: u8,
    },
    Id(IdForm),
    /// Characters of one alphabet: exactly `len` if `fixed`, else about that many.
    Run {
        alphabet: Alphabet,
        len: u16,
        fixed: bool,
    },
}

/// What stands in a hole of one value.
#[derive(Debug, Clone)]
pub(super) struct Content {
    pub(super) hole: Hole,
    /// Its place in the value.
    pub(super) range: Range<usize>,
    /// What it stands for, unless the hole is a run.
    pub(super) number: u128,
}

/// A run of this length can be a word in the table. Shorter ones could be guessed.
pub(super) const MIN_WORD_BYTES: usize = 16;

impl Pattern {
    /// A value with no holes.
    pub(super) fn constant(value: &[u8]) -> Self {
        Self { text: value.into(), holes: Box::default() }
    }

    pub(super) fn is_constant(&self) -> bool {
        self.holes.is_empty()
    }

    /// Each hole with the text before it.
    #[inline]
    pub(super) fn parts(&self) -> impl Iterator<Item = (&[u8], Hole)> {
        self.holes.iter().scan(0, |start, &(end, hole)| {
            Some((&self.text[std::mem::replace(start, end as usize)..end as usize], hole))
        })
    }

    /// The text after the last hole.
    #[inline]
    pub(super) fn tail(&self) -> &[u8] {
        &self.text[self.holes.last().map_or(0, |&(end, _)| end as usize)..]
    }

    /// If `value` fits exactly, appends what stands in each hole and returns the bits that this
    /// takes in full. Otherwise `contents` may have grown by part of that.
    #[inline]
    pub(super) fn capture(&self, value: &[u8], contents: &mut Vec<Content>) -> Option<usize> {
        let body = strip_suffix(value, self.tail())?;
        let (mut at, mut bits) = (0, 0);
        for (index, (text, hole)) in self.parts().enumerate() {
            let rest = strip_prefix(&body[at..], text)?;
            let next = self.holes.get(index + 1).map(|_| self.text.get(self.holes[index].0 as usize));
            let (number, len) = hole.parse(rest, next.flatten().copied())?;
            at += text.len() + len;
            let content = Content { hole, range: at - len..at, number };
            bits += content.fresh_bits(value);
            contents.push(content);
        }
        (at == body.len()).then_some(bits)
    }

    /// Whether the two differ only in their bases and scales.
    pub(super) fn is_rebase_of(&self, other: &Self) -> bool {
        let plain = |&(at, hole): &(u32, Hole)| match hole {
            Hole::Number { format, .. } => (at, Hole::Number { format, base: 0, scale: 0 }),
            _ => (at, hole),
        };
        self.text == other.text && self.holes.iter().map(plain).eq(other.holes.iter().map(plain))
    }
}

#[inline]
fn strip_prefix<'a>(value: &'a [u8], text: &[u8]) -> Option<&'a [u8]> {
    value.split_at_checked(text.len()).filter(|(start, _)| same(start, text)).map(|(_, rest)| rest)
}

#[inline]
fn strip_suffix<'a>(value: &'a [u8], text: &[u8]) -> Option<&'a [u8]> {
    let (rest, end) = value.split_at(value.len().checked_sub(text.len())?);
    same(end, text).then_some(rest)
}

impl Hole {
    /// What stands at the start of `text`, and its length. A run of no fixed length ends at `stop`.
    #[inline]
    fn parse(self, text: &[u8], stop: Option<u8>) -> Option<(u128, usize)> {
        match self {
            Self::Number { format, .. } => format.parse(text).map(|(number, len)| (number.into(), len)),
            Self::Id(form) => form.parse(text),
            Self::Run { alphabet, len, fixed: true } => {
                alphabet.holds(text.get(..len.into())?).then_some((0, len.into()))
            }
            Self::Run { alphabet, .. } => {
                let end = text.iter().position(|&byte| Some(byte) == stop).unwrap_or(text.len());
                Some((0, alphabet.span(&text[..end])))
            }
        }
    }

    /// Whether the hole starts with a flag that says if a word stands in it.
    #[inline]
    pub(super) fn is_wordy_run(self) -> bool {
        matches!(self, Self::Run { len, .. } if usize::from(len) >= MIN_WORD_BYTES)
    }

    /// Writes the hole's definition.
    pub(super) fn write(self, out: &mut impl Sink) {
        match self {
            Self::Number { format, base, scale } => {
                out.put(0, 2);
                out.put(Format::ALL.iter().position(|&other| other == format).unwrap_or(0) as u64, 3);
                if let Format::Decimal(width) = format {
                    out.golomb(usize::from(width) - 1, 0);
                }
                out.near(base as i64, BASE_SCALE);
                out.golomb(scale.into(), 3);
            }
            Self::Run { alphabet, len, fixed } => {
                out.put(1, 2);
                out.put(alphabet as u64, 4);
                out.golomb(len.into(), 3);
                out.flag(fixed);
            }
            Self::Id(IdForm::Hex { digits, upper, trimmed }) => {
                out.put(2, 2);
                out.put(u64::from(digits) - 16, 5);
                out.flag(upper);
                out.flag(trimmed);
            }
            Self::Id(IdForm::Uuid { upper }) => out.put(0b1100 | u64::from(upper), 4),
            Self::Id(IdForm::Decimal) => out.put(0b111, 3),
        }
    }

    pub(super) fn read(input: &mut BitReader<'_>) -> Result<Self, Fault> {
        let at_most =
            |value: usize, limit: usize| if value <= limit { Ok(value) } else { Err(Fault::Malformed) };
        Ok(match input.take(2)? {
            0 => Self::Number {
                format: match Format::ALL[input.take(3)? as usize] {
                    Format::Decimal(_) => Format::Decimal(at_most(input.golomb(0)? + 1, MAX_DIGITS)? as u8),
                    format => format,
                },
                base: input.near(BASE_SCALE)? as u64,
                scale: at_most(input.golomb(3)?, 64)? as u8,
            },
            1 => Self::Run {
                alphabet: *Alphabet::ALL.get(input.take(4)? as usize).ok_or(Fault::Malformed)?,
                len: at_most(input.golomb(3)?, u16::MAX.into())? as u16,
                fixed: input.flag()?,
            },
            2 => Self::Id(IdForm::Hex {
                digits: at_most(input.take(5)? as usize + 16, 32)? as u8,
                upper: input.flag()?,
                trimmed: input.flag()?,
            }),
            _ if input.flag()? => Self::Id(IdForm::Decimal),
            _ => Self::Id(IdForm::Uuid { upper: input.flag()? }),
        })
    }
}

const BASE_SCALE: u8 = 16;
/// The scale of the difference between a run's length and the usual one.
pub(super) const LENGTH_SCALE: u8 = 1;

impl Content {
    /// Writes the content in full, with no help from the table or the rest of the block.
    #[inline]
    pub(super) fn write_fresh(&self, value: &[u8], minting: bool, out: &mut impl Sink) {
        self.write_lead(minting, out);
        if let Hole::Run { alphabet, .. } = self.hole {
            alphabet.write(&value[self.range.clone()], out);
        }
    }

    #[inline]
    pub(super) fn fresh_bits(&self, value: &[u8]) -> usize {
        let run = if let Hole::Run { alphabet, .. } = self.hole {
            alphabet.bits(&value[self.range.clone()])
        } else {
            0
        };
        Count::of(|count| self.write_lead(false, count)) + run
    }

    /// Everything but the characters of a run.
    #[inline]
    fn write_lead(&self, minting: bool, out: &mut impl Sink) {
        match self.hole {
            Hole::Number { base, scale, .. } => {
                out.near((self.number as u64).wrapping_sub(base) as i64, scale)
            }
            Hole::Id(form) => {
                Origin::Fresh.write(minting, out);
                form.write(self.number, out);
            }
            Hole::Run { len, fixed, .. } => {
                if self.hole.is_wordy_run() {
                    out.flag(false);
                }
                if !fixed {
                    out.near(self.range.len() as i64 - i64::from(len), LENGTH_SCALE);
                }
            }
        }
    }
}
