//! Reads the start of a request's body before a backend is chosen.
//!
//! A body that turns out whole holds no backend connection while a lossy link delivers it, and can be sent again. It
//! also goes with a length, and some HTTP/1.1 backends, such as Django, take a body in chunks for an empty one. So
//! whether it is read does not depend on when it comes.

use std::time::Duration;

use http::HeaderMap;
use http::header::CONTENT_TYPE;
use larkwire::server::Hold;
use larkwire::{Body, semantics};
use tokio::time::timeout;

use crate::buffer::{Buffer, SMALL_BODY_BYTES};
use crate::head::Head;
use crate::refusal::Refusal;
use crate::routes::Route;

/// The most that is read of a document, to find its length for an HTTP/1.1 backend.
const DOCUMENT_BYTES: usize = 1024 * 1024;
/// Over HTTP/2, which needs no length, how long a body may take to turn out small.
const SMALL_BODY_WAIT: Duration = Duration::from_millis(100);
/// The same for a series of messages. Most are gRPC calls of one, which can then share a backend's connection.
const MESSAGES_WAIT: Duration = Duration::from_millis(5);

/// What a body's type says of it.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Kind {
    /// Each may wait for the answer to the last.
    Messages,
    /// A form, JSON or XML, which means nothing until it is whole.
    Document,
    Other,
}

impl Kind {
    pub(crate) fn of(headers: &HeaderMap) -> Self {
        const ENDINGS: [&str; 6] = ["/x-www-form-urlencoded", "/form-data", "/json", "+json", "/xml", "+xml"];
        let value = headers.get(CONTENT_TYPE).map_or(&[][..], |value| value.as_bytes());
        let name = value.split(|&byte| byte == b';').next().unwrap_or_default().trim_ascii();
        let ends_with =
            |end: &&str| name[name.len().saturating_sub(end.len())..].eq_ignore_ascii_case(end.as_bytes());
        match semantics::is_stream(headers) {
            true => Self::Messages,
            false if ENDINGS.iter().any(ends_with) => Self::Document,
            false => Self::Other,
        }
    }
}

/// Returns all of the body, read or not, and the charge for what has been read.
pub(crate) async fn read(
    head: &mut Head,
    body: Body,
    kind: Kind,
    route: &Route,
) -> Result<(Body, Vec<Hold>), Refusal> {
    let (mut buffer, mut holds) = (Buffer::new(body), Vec::new());
    buffer.data.reserve_exact(head.length.map_or(0, |length| length as usize));
    let wants_length = head.length.is_none() && route.pool.has_http1();
    let wait = match kind {
        _ if head.length.is_some() => None,
        Kind::Messages => Some(MESSAGES_WAIT),
        Kind::Document | Kind::Other => (!wants_length && !head.method.is_safe()).then_some(SMALL_BODY_WAIT),
    };
    if let Some(wait) = wait {
        timeout(wait, buffer.fill(SMALL_BODY_BYTES))
            .await
            .unwrap_or(Ok(()))
            .map_err(|_| Refusal::BAD_BODY)?;
        return Ok((buffer.into(), holds));
    }

    let most = if wants_length && kind == Kind::Document { DOCUMENT_BYTES } else { SMALL_BODY_BYTES };
    let stall_limit =
        if kind == Kind::Messages { *route.rules.stream_timeout } else { *route.rules.body_timeout };
    let mut charged = SMALL_BODY_BYTES;
    while !buffer.is_whole() && buffer.data.len() <= most {
        let step = timeout(stall_limit, buffer.fill(buffer.data.len())).await;
        step.map_err(|_| Refusal::SLOW_BODY)?.map_err(|_| Refusal::BAD_BODY)?;
        if let Some(allowance) = head.allowance.as_ref().filter(|_| most > SMALL_BODY_BYTES)
            && let more @ 1.. = buffer.data.capacity().saturating_sub(charged)
        {
            holds.push(allowance.reserve(more).await.ok_or(Refusal::EDGE_BUSY)?);
            charged += more;
        }
    }
    head.was_held = most > SMALL_BODY_BYTES && buffer.data.len() > SMALL_BODY_BYTES;
    Ok((buffer.into(), holds))
}
