//! The ways in which a connection ends (RFC 9000 sections 10 and 20).

use std::borrow::Cow;
use std::fmt;

use bytes::Bytes;
use thiserror::Error;

use crate::coding::VarInt;

/// Why a connection ended.
#[derive(Debug, Clone, PartialEq, Eq, Error)]
pub enum ConnectionError {
    /// The server does not speak QUIC version 1.
    #[error("the server does not speak QUIC version 1")]
    VersionMismatch,
    /// The peer broke a rule of QUIC or TLS, and was told so.
    #[error(transparent)]
    TransportError(#[from] TransportError),
    /// The peer's QUIC or TLS closed it.
    #[error("aborted by peer: {0}")]
    ConnectionClosed(ConnectionClose),
    /// The peer's application closed it.
    #[error("closed by peer: {0}")]
    ApplicationClosed(ApplicationClose),
    /// The peer has lost the connection's state, most likely in a restart.
    #[error("reset by peer")]
    Reset,
    /// Nothing arrived for the idle timeout.
    #[error("timed out")]
    TimedOut,
    /// The client's address has changed, and the server allows no move or has given no connection ID for one.
    #[error("the network changed, and the connection could not move to the new one")]
    CannotMove,
}

/// A rule that the peer broke.
#[derive(Debug, Clone, PartialEq, Eq, Error)]
#[error("{code}: {reason}")]
pub struct TransportError {
    /// The kind of rule.
    pub code: TransportErrorCode,
    /// Which one.
    pub reason: Cow<'static, str>,
}

/// A CONNECTION_CLOSE frame from the peer's QUIC or TLS.
#[derive(Debug, Clone, PartialEq, Eq, Error)]
#[error("{error_code}: {:?}", String::from_utf8_lossy(.reason))]
pub struct ConnectionClose {
    /// The kind of error.
    pub error_code: TransportErrorCode,
    /// The peer's explanation.
    pub reason: Bytes,
}

/// A CONNECTION_CLOSE frame from an application.
#[derive(Debug, Clone, PartialEq, Eq, Error)]
#[error("code {error_code}: {:?}", String::from_utf8_lossy(.reason))]
pub struct ApplicationClose {
    /// The application's code.
    pub error_code: VarInt,
    /// Its explanation.
    pub reason: Bytes,
}

/// A transport error code (RFC 9000 section 20.1).
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct TransportErrorCode(pub(crate) u64);

macro_rules! codes {
    ($($name:ident = $value:literal,)*) => {
        impl TransportErrorCode {
            $(#[doc = concat!("`", stringify!($name), "`")] pub const $name: Self = Self($value);)*
        }

        impl fmt::Display for TransportErrorCode {
            fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
                match self.0 {
                    $($value => f.write_str(stringify!($name)),)*
                    code if self.is_tls_alert() => {
                        write!(f, "the TLS handshake failed with {:?}", rustls::AlertDescription::from(code as u8))
                    }
                    code => write!(f, "error {code:#x}"),
                }
            }
        }
    };
}

codes! {
    NO_ERROR = 0x00,
    INTERNAL_ERROR = 0x01,
    CONNECTION_REFUSED = 0x02,
    FLOW_CONTROL_ERROR = 0x03,
    STREAM_LIMIT_ERROR = 0x04,
    STREAM_STATE_ERROR = 0x05,
    FINAL_SIZE_ERROR = 0x06,
    FRAME_ENCODING_ERROR = 0x07,
    TRANSPORT_PARAMETER_ERROR = 0x08,
    CONNECTION_ID_LIMIT_ERROR = 0x09,
    PROTOCOL_VIOLATION = 0x0a,
    INVALID_TOKEN = 0x0b,
    APPLICATION_ERROR = 0x0c,
    CRYPTO_BUFFER_EXCEEDED = 0x0d,
    KEY_UPDATE_ERROR = 0x0e,
    AEAD_LIMIT_REACHED = 0x0f,
    NO_VIABLE_PATH = 0x10,
}

impl TransportErrorCode {
    /// Whether it stands for a TLS alert (RFC 9001 section 4.8).
    pub fn is_tls_alert(self) -> bool {
        (0x100..0x200).contains(&self.0)
    }

    pub(crate) fn tls_alert(alert: rustls::AlertDescription) -> Self {
        Self(0x100 | u64::from(u8::from(alert)))
    }

    #[cold]
    pub(crate) fn because(self, reason: impl Into<Cow<'static, str>>) -> TransportError {
        TransportError { code: self, reason: reason.into() }
    }
}

impl From<TransportErrorCode> for u64 {
    fn from(code: TransportErrorCode) -> Self {
        code.0
    }
}

/// Fails with `code` unless the peer has kept to a rule.
#[inline]
pub(crate) fn ensure(
    kept: bool,
    code: TransportErrorCode,
    broken: &'static str,
) -> Result<(), TransportError> {
    if kept { Ok(()) } else { Err(code.because(broken)) }
}
