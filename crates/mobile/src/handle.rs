//! A payment's handle, as an app stores it.

use http::Extensions;
use larkwire::payment;

use crate::InvalidInput;

/// What it takes to send a payment again, or ask about it, without it running twice.
#[derive(Debug, uniffi::Object)]
pub struct Handle {
    inner: payment::Handle,
    /// What `prepare` put on the request. It lets the first send end as "not processed".
    pub(crate) prepared: Option<Extensions>,
}

#[uniffi::export]
impl Handle {
    /// Reads what `stored` gave.
    #[uniffi::constructor]
    pub fn parse(stored: &str) -> Result<Self, InvalidInput> {
        stored.trim().parse().map(Self::sent).map_err(InvalidInput::new)
    }

    /// The text to store. It holds a secret: keep it as you would a session token.
    pub fn stored(&self) -> String {
        self.inner.clone().into()
    }

    /// The idempotency key, by which an operator can find the payment.
    pub fn key(&self) -> String {
        String::from_utf8_lossy(self.inner.key().as_bytes()).into_owned()
    }
}

impl Handle {
    pub(crate) fn prepared(inner: payment::Handle, extensions: Extensions) -> Self {
        Self { inner, prepared: Some(extensions) }
    }

    pub(crate) fn sent(inner: payment::Handle) -> Self {
        Self { inner, prepared: None }
    }

    pub(crate) fn inner(&self) -> &payment::Handle {
        &self.inner
    }
}
