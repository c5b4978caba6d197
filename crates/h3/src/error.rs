//! The ways in which a request or a connection ends badly.

use std::fmt;

use thiserror::Error;

use crate::message::Malformed;
use crate::quic::{self, VarInt};

/// Why a request ended without a whole response.
#[derive(Debug, Clone, PartialEq, Eq, Error)]
#[error("{cause}")]
pub struct Failure {
    /// What happened.
    pub cause: Cause,
    not_processed: bool,
}

impl Failure {
    /// Whether the server vouched that the request never ran. Otherwise its outcome is unknown.
    pub fn not_processed(&self) -> bool {
        self.not_processed
    }

    pub(crate) fn unknown(cause: Cause) -> Self {
        Self { cause, not_processed: false }
    }

    pub(crate) fn refused(cause: Cause) -> Self {
        Self { cause, not_processed: true }
    }
}

/// What made a request fail.
#[derive(Debug, Clone, PartialEq, Eq, Error)]
#[non_exhaustive]
pub enum Cause {
    /// The peer reset or stopped the stream.
    #[error("the peer ended the request with {0}")]
    Reset(Code),
    /// The server is shutting down, and its GOAWAY left this request out.
    #[error("the server is shutting down")]
    GoingAway,
    /// The request went as early data, which the server has turned down. It can be sent again at once.
    #[error("the server turned early data down")]
    EarlyDataRejected,
    /// The peer's message broke the rules of HTTP.
    #[error("the peer sent a malformed message: {0}")]
    Malformed(Malformed),
    /// The peer's headers or trailers were larger than our limit.
    #[error("the peer's headers are larger than the limit of {0} bytes")]
    HeadersTooLarge(usize),
    /// The head did not arrive in time.
    #[error("no answer came before the deadline")]
    HeadTimeout,
    /// A body made no progress for too long.
    #[error("the body made no progress before the deadline")]
    BodyStalled,
    /// The connection ended.
    #[error(transparent)]
    Connection(ConnectionError),
    /// The request had already ended or been cancelled.
    #[error("the request has already ended")]
    Ended,
}

/// Why a connection ended.
#[derive(Debug, Clone, PartialEq, Eq, Error)]
#[non_exhaustive]
pub enum ConnectionError {
    /// This end closed it, at once or after draining.
    #[error("the connection was closed")]
    Closed,
    /// The peer closed it. [`Code::NO_ERROR`] is an orderly close.
    #[error("the peer closed the connection with {code} {reason:?}")]
    ClosedByPeer {
        /// The peer's error code.
        code: Code,
        /// The peer's explanation.
        reason: String,
    },
    /// The peer broke the protocol or a limit, and was told so.
    #[error("the peer broke the protocol ({code}): {reason}")]
    Violation {
        /// The code that we sent.
        code: Code,
        /// The rule that it broke.
        reason: String,
    },
    /// The handshake did not finish in time.
    #[error("the handshake got no answer in time; check the address, and that UDP is not blocked")]
    HandshakeTimeout,
    /// The peer stopped answering while requests were open.
    #[error("the peer stopped answering")]
    Silent,
    /// QUIC or TLS failed.
    #[error(transparent)]
    Transport(quic::ConnectionError),
}

impl ConnectionError {
    pub(crate) fn violation(code: Code, reason: &str) -> Self {
        Self::Violation { code, reason: reason.to_owned() }
    }
}

impl From<quic::ConnectionError> for ConnectionError {
    fn from(error: quic::ConnectionError) -> Self {
        match error {
            quic::ConnectionError::ApplicationClosed(close) => Self::ClosedByPeer {
                code: close.error_code.into(),
                reason: String::from_utf8_lossy(&close.reason).into_owned(),
            },
            other => Self::Transport(other),
        }
    }
}

impl From<larkwire_qpack::Error> for ConnectionError {
    fn from(error: larkwire_qpack::Error) -> Self {
        Self::Violation { code: Code(error.code()), reason: error.to_string() }
    }
}

/// Why a head, body chunk or trailers were not taken. Nothing of them was sent.
#[derive(Debug, Clone, PartialEq, Eq, Error)]
pub enum SendError {
    /// There is no room yet. Wait for [`Event::Ready`](crate::Event::Ready), or on an open stream for
    /// [`Event::Writable`](crate::Event::Writable).
    #[error("the peer has no room for it yet")]
    Blocked,
    /// The connection is draining, so a new request needs another one.
    #[error("the connection is shutting down")]
    GoingAway,
    /// The connection, or this direction of the stream, has ended.
    #[error("the stream or connection has ended")]
    Closed,
    /// The message would break the rules of HTTP.
    #[error("the message is malformed: {0}")]
    Malformed(#[from] Malformed),
    /// The field section is larger than the peer accepts.
    #[error("the headers are larger than the peer accepts")]
    TooLarge,
}

/// An HTTP/3 or QPACK error code (RFC 9114 section 8.1, RFC 9204 section 6).
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
pub struct Code(u64);

macro_rules! codes {
    ($($name:ident = $value:literal $label:literal,)*) => {
        impl Code {
            $(#[doc = concat!("`", $label, "`")] pub const $name: Self = Self($value);)*

            pub(crate) fn is_known(self) -> bool {
                [$($value),*].contains(&self.0)
            }
        }

        impl fmt::Display for Code {
            fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
                match self.0 {
                    $($value => f.write_str($label),)*
                    other => write!(f, "code {other:#x}"),
                }
            }
        }
    };
}

codes! {
    NO_ERROR = 0x100 "H3_NO_ERROR",
    GENERAL_PROTOCOL_ERROR = 0x101 "H3_GENERAL_PROTOCOL_ERROR",
    INTERNAL_ERROR = 0x102 "H3_INTERNAL_ERROR",
    STREAM_CREATION_ERROR = 0x103 "H3_STREAM_CREATION_ERROR",
    CLOSED_CRITICAL_STREAM = 0x104 "H3_CLOSED_CRITICAL_STREAM",
    FRAME_UNEXPECTED = 0x105 "H3_FRAME_UNEXPECTED",
    FRAME_ERROR = 0x106 "H3_FRAME_ERROR",
    EXCESSIVE_LOAD = 0x107 "H3_EXCESSIVE_LOAD",
    ID_ERROR = 0x108 "H3_ID_ERROR",
    SETTINGS_ERROR = 0x109 "H3_SETTINGS_ERROR",
    MISSING_SETTINGS = 0x10a "H3_MISSING_SETTINGS",
    REQUEST_REJECTED = 0x10b "H3_REQUEST_REJECTED",
    REQUEST_CANCELLED = 0x10c "H3_REQUEST_CANCELLED",
    REQUEST_INCOMPLETE = 0x10d "H3_REQUEST_INCOMPLETE",
    MESSAGE_ERROR = 0x10e "H3_MESSAGE_ERROR",
    DECOMPRESSION_FAILED = 0x200 "QPACK_DECOMPRESSION_FAILED",
    ENCODER_STREAM_ERROR = 0x201 "QPACK_ENCODER_STREAM_ERROR",
    DECODER_STREAM_ERROR = 0x202 "QPACK_DECODER_STREAM_ERROR",
}

impl From<VarInt> for Code {
    fn from(code: VarInt) -> Self {
        Self(code.into_inner())
    }
}

impl From<Code> for VarInt {
    fn from(code: Code) -> Self {
        Self::from_u64(code.0).expect("every code is a constant or came from a varint")
    }
}
