//! What may be stored. A request that could never be sent is refused while the app is there to hear it.

use bytes::Bytes;
use http::header::{AUTHORIZATION, CONTENT_LENGTH, COOKIE, PROXY_AUTHORIZATION};
use http::uri::Scheme;
use http::{HeaderMap, HeaderName, Request};

use crate::client::call::head;
use crate::client::prepared::Prepared;
use crate::client::{Latest, Streaming};
use crate::payment::{ACCOUNT, KEY, QUERY, SECRET, STAMP};
use crate::semantics;

/// The longest body of an entry.
pub const MAX_BODY_BYTES: usize = 64 << 20;
/// The most that an entry's URI and headers may take, with 32 bytes more for each. An edge takes 64 KiB, and the rest is
/// for the login and the handle.
pub const MAX_HEAD_BYTES: usize = 48 << 10;
/// The headers that an entry never keeps.
pub const LOGIN_HEADERS: [HeaderName; 3] = [AUTHORIZATION, PROXY_AUTHORIZATION, COOKIE];

/// How the names of other credentials end. Such a header may be a part of the payment, so it is not dropped in silence.
const CREDENTIALS: [&str; 8] =
    ["-auth", "api-key", "apikey", "authorization", "jwt", "password", "secret", "token"];

pub(super) fn admit(mut request: Request<Bytes>) -> Result<Request<Bytes>, String> {
    let extensions = request.extensions();
    if extensions.get::<Prepared>().is_some() {
        return Err(
            "the request has a handle, and the outbox would pay it again under another: store the handle, \
                    and resume it"
                .into(),
        );
    }
    if extensions.get::<Latest>().is_some() || extensions.get::<Streaming>().is_some() {
        return Err("an entry is a payment, so it can be neither `Latest` nor `Streaming`".into());
    }
    let uri = request.uri();
    if uri.scheme() != Some(&Scheme::HTTPS) || uri.authority().is_none_or(|it| it.as_str().contains('@')) {
        return Err("an entry's URI must be of the form https://HOST[:PORT]/PATH".into());
    }
    if uri.query().is_some_and(|query| query.split('&').any(|pair| pair.starts_with("access_token="))) {
        return Err(
            "an entry holds no token: take `access_token` out of its URI, and send it in a header".into()
        );
    }
    if request.method().is_safe() {
        return Err(format!("a {} is no payment: the outbox takes writes, such as a POST", request.method()));
    }
    let length = request.body().len();
    if length > MAX_BODY_BYTES {
        return Err(format!("an entry's body may have up to {} MiB", MAX_BODY_BYTES >> 20));
    }
    let headers = request.headers_mut();
    if headers.get_all(CONTENT_LENGTH).iter().any(|stated| semantics::number(stated) != Some(length as u64)) {
        return Err("the body's length differs from its `content-length`".into());
    }
    refuse_any(headers, &[STAMP, SECRET, QUERY, ACCOUNT])?;
    semantics::remove_in_order(headers, |name| LOGIN_HEADERS.contains(name));
    for (name, value) in &*headers {
        if value.is_sensitive() || CREDENTIALS.iter().any(|ending| name.as_str().ends_with(ending)) {
            return Err(format!(
                "an entry holds no token: give `{name}` when the outbox is sent, or put it in the body"
            ));
        }
    }
    check_head(&request)?;
    Ok(request)
}

/// Refuses a head that the client itself would not send.
pub(super) fn check_head(request: &Request<Bytes>) -> Result<(), String> {
    let (mut head, _) = request.clone().into_parts();
    head::settle(&mut head).map_err(|error| error.cause().to_string())?;
    // RFC 9114 section 4.2.2
    let fields = head.headers.iter().map(|(name, value)| name.as_str().len() + value.len() + 32);
    if head.uri.to_string().len() + fields.sum::<usize>() > MAX_HEAD_BYTES {
        return Err(format!(
            "an entry's URI and headers may have up to {} KiB: put the rest in its body",
            MAX_HEAD_BYTES >> 10
        ));
    }
    Ok(())
}

/// Checks the headers that a sender adds to every entry.
pub(super) fn check_added(headers: &HeaderMap) -> Result<(), String> {
    refuse_any(headers, &[KEY, STAMP, SECRET, QUERY, ACCOUNT, CONTENT_LENGTH])
}

fn refuse_any(headers: &HeaderMap, names: &[HeaderName]) -> Result<(), String> {
    match names.iter().find(|name| headers.contains_key(*name)) {
        Some(name) => Err(format!("the outbox sets `{name}` for each entry itself: leave it out")),
        None => Ok(()),
    }
}
