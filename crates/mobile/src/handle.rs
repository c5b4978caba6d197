//! A payment's handle, as an app stores it.

use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};

use http::Extensions;
use larkwire::payment;

use crate::{InvalidInput, forks};

/// What it takes to send a payment again, or ask about it, without it running twice.
#[derive(Debug, uniffi::Object)]
pub struct Handle {
    inner: payment::Handle,
    origin: Option<Origin>,
    /// The URL that the app gave, and the one that OkHttp was redirected to before the payment got its key.
    /// Only handles that 0.3.0 stored have them.
    redirect: Option<[String; 2]>,
}

/// What lets the first send of a prepared payment end as "not processed", while nothing else can send it.
#[derive(Debug)]
struct Origin {
    /// What `prepare` put on the request.
    extensions: Extensions,
    /// The sends that have begun.
    uses: AtomicUsize,
    era: usize,
}

static HAS_HAD_HANDLE: AtomicBool = AtomicBool::new(false);

/// For the bindings' own use: whether this process has ever had a handle.
#[uniffi::export]
fn has_had_handle() -> bool {
    HAS_HAD_HANDLE.load(Ordering::SeqCst)
}

#[uniffi::export]
impl Handle {
    /// Reads what `stored` gave.
    #[uniffi::constructor]
    pub fn parse(stored: &str) -> Result<Self, InvalidInput> {
        let url = |text| {
            String::from_utf8(hex::decode(text).map_err(InvalidInput::new)?).map_err(InvalidInput::new)
        };
        let (inner, redirect) = match stored.trim().split('@').collect::<Vec<_>>()[..] {
            [inner, from, to, ""] => (inner, Some([url(from)?, url(to)?])),
            _ => (stored.trim(), None),
        };
        Ok(Self { redirect, ..Self::sent(inner.parse().map_err(InvalidInput::new)?) })
    }

    /// The text to store. It holds a secret: keep it as you would a session token.
    ///
    /// Any process can pay with that text. So from now on, sending this handle counts as resuming its payment.
    pub fn stored(&self) -> String {
        let inner = String::from(self.inner.clone());
        match &self.redirect {
            Some([from, to]) => format!("{inner}@{}@{}@", hex::encode(from), hex::encode(to)),
            None => inner,
        }
    }

    /// For the bindings' own use: whether both stand for one payment.
    pub fn is_same_as(&self, other: &Self) -> bool {
        self.inner == other.inner && self.redirect == other.redirect
    }

    /// For a handle that 0.3.0 stored: where OkHttp sent the payment, if its request was to `url` and was redirected.
    pub fn location(&self, url: &str) -> Option<String> {
        self.redirect.clone().and_then(|[from, to]| (from == url).then_some(to))
    }

    /// The idempotency key, by which an operator can find the payment.
    pub fn key(&self) -> String {
        String::from_utf8_lossy(self.inner.key().as_bytes()).into_owned()
    }

    /// Whether its server keeps a ledger. Without one, a request that may have run cannot be resumed.
    pub fn has_ledger(&self) -> bool {
        self.inner.stamp().is_some()
    }

    /// Whether it has been neither stored nor sent since `prepare`, or only refused, so that its payment cannot have run.
    pub fn is_unused(&self) -> bool {
        !self.is_used_beyond(0)
    }

    /// For the bindings' own use: whether anything but the caller's own `sends` may have run the payment, or may yet.
    pub fn is_used_beyond(&self, sends: i32) -> bool {
        let own = usize::try_from(sends).unwrap_or(0);
        self.origin().is_none_or(|origin| origin.uses.load(Ordering::SeqCst) > own)
    }
}

impl Handle {
    pub(crate) fn prepared(inner: payment::Handle, extensions: Extensions) -> Self {
        let origin = Origin { extensions, uses: 0.into(), era: forks::era() };
        Self { origin: Some(origin), ..Self::sent(inner) }
    }

    pub(crate) fn sent(inner: payment::Handle) -> Self {
        HAS_HAD_HANDLE.store(true, Ordering::SeqCst);
        Self { inner, origin: None, redirect: None }
    }

    /// There is none once anything else can send it: its stored text, another object, or the other side of a fork.
    fn origin(&self) -> Option<&Origin> {
        self.origin.as_ref().filter(|origin| origin.era == forks::era() && !self.inner.is_shared())
    }

    /// Notes a send. Only the first gets the extensions that make it one.
    pub(crate) fn begin_use(&self) -> Option<Extensions> {
        let origin = self.origin()?;
        (origin.uses.fetch_add(1, Ordering::SeqCst) == 0).then(|| origin.extensions.clone())
    }

    /// A send has been refused with proof. If that was the only use, the next send is a first one again.
    pub(crate) fn give_use_back(&self) {
        if let Some(origin) = &self.origin {
            _ = origin.uses.compare_exchange(1, 0, Ordering::SeqCst, Ordering::SeqCst);
        }
    }

    pub(crate) fn inner(&self) -> &payment::Handle {
        &self.inner
    }
}
