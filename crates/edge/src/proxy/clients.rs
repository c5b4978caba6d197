//! Refuses the phones to which the edge cannot keep its promises: those behind an HTTP proxy, and those before 0.5.0.
//!
//! A later phone sends nothing through a proxy. A refusal speaks for one copy of a request, and a proxy may have given
//! another to an edge that took it. So its status is 501, which says nothing of other copies, and which balancers do not
//! count against the edge's health.

use http::{HeaderMap, HeaderName};
use larkwire_runtime::payment::{Drawn, QUERY, READING, SECRET, STAMP};
use larkwire_runtime::whole_writes::UPLOAD;
use larkwire_server::{RequestHead, Software};

use crate::refusal::Refusal;

/// A phone of 0.5.0 sends these only to a peer that has not named itself. Its question for a stamp has only the second.
/// That question's refusal keeps a payment from leaving, so its app hears a true "not processed".
const PROXY_SIGNS: [HeaderName; 2] =
    [HeaderName::from_static("larkwire-end"), HeaderName::from_static("larkwire-wary")];

/// By this, a third party that sends stamps shows that it is no old phone. Its value is not read.
const CLIENT: HeaderName = HeaderName::from_static("larkwire-client");

/// `headers` are those of the request's fields that belong to Larkwire's own protocol.
pub(super) fn admit(request: &RequestHead, headers: &HeaderMap) -> Result<(), Refusal> {
    if PROXY_SIGNS.iter().any(|name| headers.contains_key(name)) {
        return Err(Refusal::THROUGH_PROXY);
    }
    if is_too_old(request, headers) {
        return Err(Refusal::CLIENT_TOO_OLD);
    }
    Ok(())
}

/// Whether the request has something that 0.5.0 never sends.
fn is_too_old(request: &RequestHead, headers: &HeaderMap) -> bool {
    if request.method.is_safe() {
        return headers.get(QUERY).is_some_and(|query| query == "key");
    }
    if headers.get(UPLOAD).is_some_and(|upload| upload == "tell") {
        return true;
    }
    let has_handle = headers.contains_key(STAMP) && headers.contains_key(SECRET);
    if !has_handle || headers.contains_key(CLIENT) {
        return false;
    }
    match request.software.expect("the server adds it to every write") {
        Software::Larkwire(_) => false,
        Software::Unversioned => match Drawn::from_headers(headers) {
            None => true,
            // The key was drawn just now, and 0.5.0 sends the reading that came with its stamp.
            Some(Drawn::Steerable | Drawn::Fixed) => !headers.contains_key(READING),
            // A handle that an earlier release stored has none.
            Some(Drawn::Earlier | Drawn::No) => false,
        },
        Software::Other => true,
    }
}
