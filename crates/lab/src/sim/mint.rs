//! Puts minted IDs in the place of a workload's random ones.

use larkwire_qpack::Minter;

use crate::workload::{IdForm, IdSwapper, Requests};

/// One phone's `requests`, with each per-request and per-trace ID replaced by a minted one of the same form.
pub fn with_minted_ids(requests: Requests, mut swapper: IdSwapper, minter: Minter) -> Requests {
    Box::new(requests.map(move |mut request| {
        swapper.swap(&mut request, |form| match form {
            IdForm::Hex(32) => Some(hex::encode(minter.trace_id())),
            IdForm::Hex(16) => Some(hex::encode(minter.span_id())),
            IdForm::Hex(_) => None,
            IdForm::Uuid => Some(uuid::Uuid::from_bytes(minter.uuid()).to_string()),
        });
        request
    }))
}
