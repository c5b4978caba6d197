//! Variable-length integers (RFC 9000 section 16), and a reader that cannot overrun.

use std::fmt;

use bytes::BufMut;

/// An integer below 2^62.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct VarInt(pub(crate) u64);

impl VarInt {
    /// The largest that the encoding holds.
    pub const MAX: Self = Self((1 << 62) - 1);

    /// `value`, if it is small enough.
    pub const fn from_u64(value: u64) -> Option<Self> {
        if value <= Self::MAX.0 { Some(Self(value)) } else { None }
    }

    /// The integer.
    pub const fn into_inner(self) -> u64 {
        self.0
    }
}

impl From<u32> for VarInt {
    fn from(value: u32) -> Self {
        Self(value.into())
    }
}

impl fmt::Display for VarInt {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(f)
    }
}

/// Appends the shortest encoding of `value`, which must be below 2^62.
#[inline]
pub fn put_varint(value: u64, out: &mut impl BufMut) {
    debug_assert!(value <= VarInt::MAX.0);
    match value {
        0..0x40 => out.put_slice(&[value as u8]),
        0x40..0x4000 => out.put_slice(&(value as u16 | 0x4000).to_be_bytes()),
        0x4000..0x4000_0000 => out.put_slice(&(value as u32 | 0x8000_0000).to_be_bytes()),
        _ => out.put_slice(&(value | 0xc000_0000_0000_0000).to_be_bytes()),
    }
}

pub(crate) fn put_varints(values: &[u64], out: &mut Vec<u8>) {
    values.iter().for_each(|&value| put_varint(value, out));
}

pub(crate) fn varint_len(value: u64) -> usize {
    match value {
        0..0x40 => 1,
        0x40..0x4000 => 2,
        0x4000..0x4000_0000 => 4,
        _ => 8,
    }
}

/// Takes fields off the front of a slice. Each method gives `None` if the slice ends first.
#[derive(Debug, Clone, Copy)]
pub struct Reader<'a>(pub &'a [u8]);

impl<'a> Reader<'a> {
    /// A variable-length integer.
    #[inline]
    pub fn varint(&mut self) -> Option<u64> {
        Some(match self.0.first()? >> 6 {
            0 => self.byte()?.into(),
            1 => (u16::from_be_bytes(self.array()?) & 0x3fff).into(),
            2 => (u32::from_be_bytes(self.array()?) & 0x3fff_ffff).into(),
            _ => u64::from_be_bytes(self.array()?) & VarInt::MAX.0,
        })
    }

    #[inline]
    pub(crate) fn byte(&mut self) -> Option<u8> {
        self.0.split_off_first().copied()
    }

    #[inline]
    pub(crate) fn array<const N: usize>(&mut self) -> Option<[u8; N]> {
        let (array, rest) = self.0.split_first_chunk()?;
        self.0 = rest;
        Some(*array)
    }

    #[inline]
    pub(crate) fn bytes(&mut self, len: usize) -> Option<&'a [u8]> {
        self.0.split_off(..len)
    }

    /// Bytes behind their length as a variable-length integer.
    #[inline]
    pub(crate) fn counted(&mut self) -> Option<&'a [u8]> {
        let len = self.varint()?.try_into().ok()?;
        self.bytes(len)
    }

    /// Bytes behind their length in one byte.
    pub(crate) fn short_counted(&mut self) -> Option<&'a [u8]> {
        let len = self.byte()?;
        self.bytes(len.into())
    }

    pub(crate) fn rest(&mut self) -> &'a [u8] {
        std::mem::take(&mut self.0)
    }
}
