//! What a peer can do wrong.

/// A peer's input could not be accepted. All but [`SectionTooLarge`](Self::SectionTooLarge) end
/// the connection.
#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
pub enum Error {
    /// `QPACK_DECOMPRESSION_FAILED`.
    #[error("the peer sent a bad header block: {0}")]
    Block(Fault),
    /// `QPACK_ENCODER_STREAM_ERROR`.
    #[error("the peer sent a bad encoder instruction: {0}")]
    EncoderStream(Fault),
    /// `QPACK_DECODER_STREAM_ERROR`.
    #[error("the peer sent a bad decoder instruction: {0}")]
    DecoderStream(Fault),
    /// The list is larger than [`Limits::section_bytes`](crate::Limits::section_bytes). Only its
    /// stream fails, and the caller must [`cancel`](crate::Decoder::cancel) it.
    #[error("the decoded header list is larger than the advertised limit")]
    SectionTooLarge,
}

/// The rule that a peer broke.
#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
#[non_exhaustive]
pub enum Fault {
    /// The input ends in the middle of an item.
    #[error("it is cut short")]
    Truncated,
    /// RFC 9204 section 4.1.1.
    #[error("an integer is longer than 62 bits")]
    IntegerTooLarge,
    /// RFC 7541 section 5.2.
    #[error("a Huffman string is badly padded or holds the end-of-string symbol")]
    BadHuffman,
    /// RFC 9204 sections 2.2.3 and 3.1.
    #[error("it refers to an entry that is evicted, not yet inserted or past its insert count")]
    NoSuchEntry,
    /// RFC 9204 sections 2.2.1 and 4.5.1.1.
    #[error("no conforming encoder could have sent its Required Insert Count")]
    BadInsertCount,
    /// RFC 9204 section 4.5.1.2.
    #[error("its Base is negative")]
    NegativeBase,
    /// RFC 9204 section 2.1.2.
    #[error("it blocks more streams than the advertised limit")]
    TooManyBlockedStreams,
    /// RFC 9204 section 4.3.1.
    #[error("it sets a table capacity above the advertised limit")]
    CapacityTooLarge,
    /// RFC 9204 section 3.2.2.
    #[error("an entry does not fit in the table")]
    EntryTooLarge,
    /// A compact block or insert breaks a rule of its format.
    #[error("it is not in the compact format")]
    Malformed,
    /// RFC 9204 section 4.4.1.
    #[error("it acknowledges a section that is not outstanding")]
    UnexpectedAcknowledgment,
    /// RFC 9204 section 4.4.3.
    #[error("an Insert Count Increment is zero or covers inserts that were never sent")]
    BadIncrement,
}

impl Error {
    /// The HTTP/3 error code to close with.
    pub fn code(&self) -> u64 {
        match self {
            Self::Block(_) => 0x200,
            Self::EncoderStream(_) => 0x201,
            Self::DecoderStream(_) => 0x202,
            Self::SectionTooLarge => 0x107, // H3_EXCESSIVE_LOAD
        }
    }
}
