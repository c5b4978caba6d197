//! The start of a compact block.

use super::bits::{BitReader, Sink};
use super::table::VARIANTS;
use crate::Fault;
use crate::index::InsertCount;
use crate::wire::section::unwrap_count;

/// Goes before each compact block until an acknowledgement proves that the decoder expects them.
/// In standard QPACK it is a negative Base, so it cannot be mistaken.
pub(crate) const MARK: [u8; 2] = [0, 0b1000_0000];

/// How many template slots a header can name.
pub(super) const TEMPLATES: u8 = VARIANTS - 3;

/// An insert count is sent modulo twice this. The encoder keeps the decoder from falling further behind,
/// and from getting this far ahead.
pub(super) const COUNT_REACH: u64 = 128;

#[derive(Debug, Clone, Copy)]
pub(crate) struct Header {
    pub(super) form: Form,
    /// The inserts to wait for. Zero if all that the block uses was acknowledged.
    pub(crate) required: InsertCount,
}

/// How a block lays out its lines. No form is coded as zero, so that a standard block with no
/// references still starts like no compact one.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) enum Form {
    /// Listed, with no use of the table and so no acknowledgement.
    Detached,
    Listed,
    Template(u8),
}

impl Header {
    pub(crate) fn uses_table(self) -> bool {
        self.form != Form::Detached
    }

    pub(super) fn write(self, out: &mut impl Sink) {
        let form = match self.form {
            Form::Detached => 1,
            Form::Listed => 2,
            Form::Template(variant) => 3 + variant,
        };
        out.put(form.into(), 5);
        out.flag(self.required > InsertCount::ZERO);
        if self.required > InsertCount::ZERO {
            out.put(self.required.0 % (2 * COUNT_REACH), 8);
        }
    }

    /// Reads a header at a decoder that has seen `inserts` inserts.
    pub(crate) fn read(start: &[u8], inserts: InsertCount) -> Result<Self, Fault> {
        let input = &mut BitReader::new(start);
        let form = match input.take(5)? as u8 {
            0 => return Err(Fault::Malformed),
            1 => Form::Detached,
            2 => Form::Listed,
            form => Form::Template(form - 3),
        };
        let required = match input.flag()? {
            true if form == Form::Detached => return Err(Fault::BadInsertCount),
            true => unwrap_count(input.take(8)?, COUNT_REACH, inserts)?,
            false => InsertCount::ZERO,
        };
        Ok(Self { form, required })
    }

    pub(super) fn bits(self) -> u32 {
        if self.required > InsertCount::ZERO { 14 } else { 6 }
    }
}
