//! Gives a request the one head that all of its attempts carry, whatever their protocol.

use http::header::HOST;
use http::request::Parts;
use http::uri::Authority;
use http::{Uri, Version};

use crate::payment::{self, Handle, Query};
use crate::{Error, ErrorKind, Outcome, message};

/// Far more than any server takes. A `HeaderMap` panics at three times as many, and a payment adds its own.
const MAX_FIELDS: usize = 8192;

/// Moves a `host` header into the URI, and removes the fields that belong to one connection.
///
/// Each protocol has its own rules for both, and a key at another host, or a POST less its key, is a new payment.
pub(in crate::client) fn settle(head: &mut Parts) -> Result<(), Error> {
    if head.headers.len() > MAX_FIELDS {
        let cause = format!("the request has more than {MAX_FIELDS} headers");
        return Err(Error::new(Outcome::NotProcessed, ErrorKind::TooLarge, cause));
    }
    if let Some(host) = head.headers.get(HOST) {
        let is_alone = head.headers.get_all(HOST).iter().all(|other| other == host);
        let authority = Authority::try_from(host.as_bytes()).ok();
        let mut uri = head.uri.clone().into_parts();
        uri.authority = authority.filter(|authority| is_alone && !authority.as_str().contains('@'));
        head.uri = Uri::from_parts(uri).map_err(|_| invalid("the `host` header must be one HOST[:PORT]"))?;
    }
    // RFC 9113 section 8.3.1
    if head.uri.path_and_query().is_some_and(|target| target.as_str().starts_with('?')) {
        head.uri = head.uri.to_string().parse().map_err(|_| invalid("the URI is too long"))?;
    }
    if !head.method.is_safe() && head.headers.get_all(payment::KEY).iter().count() > 1 {
        return Err(invalid("the request has more than one `idempotency-key`: give it one, or none"));
    }
    message::remove_hop_by_hop(&mut head.headers, true);
    head.version = Version::HTTP_11;
    Ok(())
}

/// Refuses a handle's headers on a request that came with no handle.
pub(super) fn check_has_no_handle(head: &Parts) -> Result<(), Error> {
    if head.headers.contains_key(payment::STAMP) {
        let cause = "the request has a handle's headers: pass the handle to `Client::resume` instead";
        return Err(invalid(cause).with_outcome(Outcome::OutcomeUnknown));
    }
    if !head.method.is_safe() && head.headers.contains_key(payment::SECRET) {
        return Err(invalid(
            "the client draws each payment's `larkwire-secret` itself: keep a handle from `Client::prepare` instead",
        ));
    }
    Ok(())
}

/// Refuses a settled head that stands for another payment than `handle` does.
pub(super) fn check_against(head: &Parts, handle: &Handle) -> Result<(), Error> {
    if head.method.is_safe() && !is_query(head) {
        let cause =
            format!("a {} is no payment: send a handle with its payment's method and body", head.method);
        return Err(invalid(&cause));
    }
    if head.headers.get(payment::KEY).is_some_and(|key| !handle.has_key(key)) {
        return Err(invalid(
            "the request's `idempotency-key` is not its handle's: a new payment needs a new handle",
        ));
    }
    match handle.other_host_than(&head.uri) {
        Some(host) => Err(invalid(&format!(
            "the handle is for a payment at {host}, and at another host its key would run again"
        ))),
        None => Ok(()),
    }
}

/// Whether an edge answers it itself, and runs nothing.
pub(super) fn is_query(head: &Parts) -> bool {
    head.method == Query::METHOD && head.headers.contains_key(payment::QUERY)
}

fn invalid(cause: &str) -> Error {
    Error::new(Outcome::NotProcessed, ErrorKind::InvalidRequest, cause)
}
