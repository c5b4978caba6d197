//! The wire format (RFC 9204 section 4). Nothing here knows what a table holds.

pub(crate) mod huffman;
pub(crate) mod instruction;
pub(crate) mod primitive;
pub(crate) mod section;
