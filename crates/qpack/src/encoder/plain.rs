//! Blocks that use no dynamic table and no Huffman code.
//!
//! Any decoder reads them, whether or not it has agreed to compact blocks. They depend on no connection, so they can be
//! written once for many, and they cost an encoder neither memory nor a search.

use crate::static_table::StaticIndex;
use crate::wire::primitive::put_integer;
use crate::{Field, Sensitivity};

/// How a plain block starts: it requires no insert, and its Base is zero (RFC 9204 section 4.5.1).
pub const PLAIN_PREFIX: [u8; 2] = [0, 0];

/// Appends the lines for `fields` to a block that starts with [`PLAIN_PREFIX`] (RFC 9204 sections 4.5.2, 4.5.4 and 4.5.6).
pub fn write_plain_lines(fields: &[Field], block: &mut Vec<u8>) {
    for Field { name, value, sensitivity } in fields {
        let never_index = u8::from(*sensitivity == Sensitivity::NeverIndex);
        match StaticIndex::closest(name, value) {
            Some(index) if never_index == 0 && index.value() == value => {
                put_integer(block, 0b1100_0000, 6, index.get());
                continue;
            }
            Some(index) => put_integer(block, 0b0101_0000 | never_index << 5, 4, index.get()),
            None => {
                put_integer(block, 0b0010_0000 | never_index << 4, 3, name.len() as u64);
                block.extend_from_slice(name);
            }
        }
        put_integer(block, 0, 7, value.len() as u64);
        block.extend_from_slice(value);
    }
}
