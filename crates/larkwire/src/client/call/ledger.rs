//! Fits a payment's handle to the ledger of the edge that it is about to meet.

use std::time::Duration;

use super::Call;
use crate::client::link::Link;
use crate::client::payments;
use crate::client::retry::{Failure, Remedy, left_behind};
use crate::payment::{Handle, Stamp};
use crate::{Error, ErrorKind, Outcome};

impl Call {
    /// Fits the handle to the ledger while that is still safe, and after that keeps it from servers with no ledger.
    pub(super) async fn check_ledger(&mut self, link: &Link) -> Result<(), Failure> {
        let stamp = self.stamp_of(link, false).await?;
        if self.should_redraw(link) {
            self.handle = Some(Handle::within(payments::open_slots(link), stamp).at(&self.head.uri));
        } else if self.may_restamp() {
            self.handle = self.handle.take().map(|handle| handle.restamped(stamp));
        } else if stamp.is_none() && self.handle.as_ref().and_then(Handle::stamp).is_some() {
            let cause = format!("{} keeps no ledger, so it could run the request twice", link.target.address);
            let error = Error::new(Outcome::NotProcessed, ErrorKind::Rejected, cause);
            return Err(Failure { error, remedy: Remedy::BackOff(Duration::ZERO) });
        }
        Ok(())
    }

    pub(super) fn may_restamp(&self) -> bool {
        self.prepared.is_none() && !self.may_have_run()
    }

    /// A new key is a new payment, so the old one must be known to nobody and must never run.
    pub(super) fn should_redraw(&self, link: &Link) -> bool {
        let is_shut_out =
            |handle: &Handle| payments::open_slots(link).is_some_and(|open| !open.take(handle.key()));
        self.key_is_drawn && self.may_restamp() && self.handle.as_ref().is_some_and(is_shut_out)
    }

    pub(super) async fn stamp_of(
        &mut self,
        link: &Link,
        must_be_new: bool,
    ) -> Result<Option<Stamp>, Failure> {
        let (uri, timeouts) = (&self.head.uri, self.remaining());
        let ask = async {
            match must_be_new {
                true => payments::stamp_and_slots_of(link, uri, timeouts).await,
                false => payments::stamp_of(link, uri, timeouts).await,
            }
        };
        unless_abandoned(link, ask).await
    }
}

async fn unless_abandoned<T>(link: &Link, ask: impl Future<Output = Result<T, Error>>) -> Result<T, Failure> {
    let answer = tokio::select! {
        biased;
        answer = ask => answer,
        () = link.abandoned() => Err(left_behind().with_outcome(Outcome::NotProcessed)),
    };
    answer.map_err(|error| Failure::on(link, error))
}
