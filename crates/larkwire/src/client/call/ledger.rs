//! Fits a payment's handle to the ledger of the edge that it is about to meet.

use std::time::Duration;

use larkwire_runtime::payment::drawn_at;

use super::{Call, before_sending};
use crate::client::link::Link;
use crate::client::payments::{self, Freshness, Question};
use crate::client::peer_kind::PeerKind;
use crate::client::retry::{Failure, Remedy};
use crate::payment::{Handle, Stamp};
use crate::{Error, ErrorKind, Outcome};

impl Call {
    /// Fits the handle to the ledger while that is still safe, and after that keeps it from servers with no ledger.
    pub(super) async fn check_ledger(&mut self, link: &Link) -> Result<(), Failure> {
        if self.prepared.is_some() {
            check_takes_handles(link).map_err(|error| Failure { error, remedy: Remedy::None })?;
        }
        let freshness = if self.may_restamp() { Freshness::Unexpired } else { Freshness::Any };
        let stamp = self.ledger_of(link, freshness).await?;
        if self.should_redraw(link) || stamp.is_some_and(|stamp| self.should_date_key(stamp)) {
            self.handle = Some(Handle::within(payments::open_slots(link), stamp).at(&self.head.uri));
        } else if self.may_restamp() {
            self.handle = self.handle.take().map(|handle| handle.restamped(stamp));
        } else if stamp.is_none() && self.handle.as_ref().and_then(Handle::stamp).is_some() {
            let cause = format!("{} keeps no ledger, so it could run the request twice", link.target.address);
            let error = Error::new(Outcome::NotProcessed, ErrorKind::Rejected, cause);
            return Err(Failure { error, remedy: Remedy::BackOff(Duration::ZERO) });
        }
        self.update_reading(link);
        Ok(())
    }

    /// A retry carries all that was heard from the edge at which the payment may have run. A ledger that lacks any of that
    /// may lack the payment too, however old its stamp is.
    fn update_reading(&mut self, link: &Link) {
        if self.may_restamp() {
            let reading = self.last_reading.insert(payments::last_reading(link)).lock().clone();
            self.handle = self.handle.take().map(|handle| handle.with_reading(reading));
        } else if let (Some(handle), Some(last)) = (&mut self.handle, &self.last_reading)
            && let Some(later) = &*last.lock()
        {
            handle.catch_up(later);
        }
    }

    pub(super) fn may_restamp(&self) -> bool {
        self.prepared.is_none() && !(self.may_have_run() && crate::safeguard::Safeguard::LastingKey.holds())
    }

    /// A new key is a new payment, so the old one must be known to nobody and must never run.
    pub(super) fn should_redraw(&self, link: &Link) -> bool {
        let is_shut_out =
            |handle: &Handle| payments::open_slots(link).is_some_and(|open| !open.take(handle.key()));
        self.key_is_drawn && self.may_restamp() && self.handle.as_ref().is_some_and(is_shut_out)
    }

    /// A key that was drawn before its stamp was known could run again once it has expired.
    fn should_date_key(&self, stamp: Stamp) -> bool {
        let lacks_date =
            |handle: &Handle| drawn_at(handle.key().as_bytes()).is_none_or(|time| time > stamp.time);
        self.key_is_drawn && self.may_restamp() && self.handle.as_ref().is_some_and(lacks_date)
    }

    pub(super) async fn ledger_of(
        &mut self,
        link: &Link,
        freshness: Freshness,
    ) -> Result<Option<Stamp>, Failure> {
        let question = Question { uri: self.head.uri.clone(), timeouts: self.remaining() };
        before_sending(link, question.answer(link, freshness)).await
    }
}

/// A handle promises that its payment can be resumed, which no plain server can keep.
pub(super) fn check_takes_handles(link: &Link) -> Result<(), Error> {
    if link.kind == PeerKind::Edge {
        return Ok(());
    }
    let cause = format!(
        "{} is not a Larkwire edge, so it takes no handle. If it is a proxy before one, have it pass TLS through",
        link.target.address
    );
    Err(Error::new(Outcome::NotProcessed, ErrorKind::InvalidRequest, cause))
}
