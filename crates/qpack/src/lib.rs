//! QPACK header compression ([RFC 9204]) that holds under packet loss.
//!
//! The crate does no I/O and reads no clock. An [`Encoder`] turns header lists into blocks and
//! encoder-stream instructions, a [`Decoder`] turns them back, and the caller carries the bytes.
//!
//! ```
//! use larkwire_qpack::{Decoder, Encoder, Field, Hints, Limits, StreamId};
//!
//! let limits = Limits::default();
//! let (mut encoder, mut decoder) = (Encoder::new(4096), Decoder::new(limits));
//! encoder.set_peer_limits(limits);
//!
//! let list = [Field::new(":path", "/items/1"), Field::new("x-device", "Pixel 9")];
//! let (mut block, mut inserts, mut acks) = (Vec::new(), Vec::new(), Vec::new());
//! encoder.encode(StreamId(0), &list, Hints::default(), &mut block, &mut inserts);
//!
//! let section = decoder.begin(StreamId(0), &block)?.expect("the block is whole");
//! decoder.on_encoder_stream(&inserts)?;
//! assert!(decoder.is_ready(&section));
//! assert_eq!(decoder.decode(section, &block)?, list);
//!
//! decoder.take_instructions(&mut acks);
//! encoder.on_decoder_stream(&acks)?;
//! # Ok::<(), larkwire_qpack::Error>(())
//! ```
//!
//! With [`Limits::compact`] agreed, the same calls produce *compact blocks*, which leave little but
//! the bits that are new in each list. A [`Minter`] makes IDs that need not travel at all.
//!
//! [RFC 9204]: https://www.rfc-editor.org/rfc/rfc9204

mod chunked_list;
mod compact;
mod decoder;
mod encoder;
mod error;
mod field;
pub mod hpack;
mod index;
mod limits;
mod list;
mod minter;
mod packable;
mod planning;
mod static_table;
mod table;
mod wire;

pub use decoder::{Decoder, Section};
pub use encoder::{Encoder, PLAIN_PREFIX, policy, write_plain_lines};
pub use error::{Error, Fault};
pub use field::{Field, Sensitivity};
pub use index::StreamId;
pub use limits::Limits;
pub use minter::Minter;
pub use planning::{Hints, MAX_OPEN_SECTIONS, Stats};
