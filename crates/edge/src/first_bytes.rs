//! Reads the start of a request's body before a backend is chosen.
//!
//! A body that turns out whole holds no backend connection while a lossy link delivers it, and can be sent again. It
//! also goes with a length, and some HTTP/1.1 backends, such as Django, take a body in chunks for an empty one. So
//! unless a route says otherwise, chunks are only for a body so long that the edge can see whether it was read.

use std::mem;
use std::time::Duration;

use bytes::Bytes;
use futures_util::{StreamExt, stream};
use http_body::Frame;
use http_body_util::{BodyStream, StreamBody};
use larkwire::Body;
use larkwire::server::Hold;
use tokio::task::yield_now;
use tokio::time::{sleep, timeout};

use crate::buffer::{Buffer, SMALL_BODY_BYTES};
use crate::head::Head;
use crate::refusal::Refusal;
use crate::routes::Route;

/// The most that is read to find a body's length. The kernels on the way to a backend hold far less, so one that
/// leaves a longer body unread has to answer before its end.
const WHOLE_BYTES: usize = 16 << 20;
/// What passes this counts as bulk, so that an upload keeps out none of its connection's payments.
const INTERACTIVE_BYTES: usize = 64 << 10;
/// Every connection may hold so much, unless the edge is short of memory.
const ALWAYS_FITS_BYTES: usize = 512 << 10;
/// Where no length is needed, how long a body may take to turn out small.
const SMALL_BODY_WAIT: Duration = Duration::from_millis(100);
/// The same for a series of messages. Most are gRPC calls of one, which can then share a backend's connection.
const MESSAGES_WAIT: Duration = Duration::from_millis(5);

/// Bytes that are charged for as long as they are held.
struct Charged {
    data: Vec<u8>,
    _holds: Vec<Hold>,
}

impl AsRef<[u8]> for Charged {
    fn as_ref(&self) -> &[u8] {
        &self.data
    }
}

/// Returns all of the body, read or not. In a series of messages, each may wait for the answer to the last.
pub(crate) async fn read(
    head: &mut Head,
    body: Body,
    is_series: bool,
    route: &Route,
) -> Result<Body, Refusal> {
    let mut buffer = Buffer::new(body);
    buffer.data.reserve_exact(head.length.map_or(0, |length| length as usize));
    let wants_length = wants_length(head, route);
    let wait = match is_series {
        _ if head.length.is_some() => None,
        true => Some(MESSAGES_WAIT),
        false => (!wants_length && !head.method.is_safe()).then_some(SMALL_BODY_WAIT),
    };
    if let Some(wait) = wait {
        timeout(wait, buffer.fill(SMALL_BODY_BYTES))
            .await
            .unwrap_or(Ok(()))
            .map_err(|_| Refusal::BAD_BODY)?;
        return Ok(buffer.into());
    }

    let most = if wants_length { WHOLE_BYTES } else { SMALL_BODY_BYTES };
    let stall_limit = if is_series { *route.rules.stream_timeout } else { *route.rules.body_timeout };
    let (mut charged, mut holds) = (SMALL_BODY_BYTES, Vec::new());
    while !buffer.is_whole() && buffer.data.len() <= most {
        let step = timeout(stall_limit, buffer.fill(buffer.data.len())).await;
        step.map_err(|_| Refusal::SLOW_BODY)?.map_err(|_| Refusal::BAD_BODY)?;
        if let Some(allowance) = head.allowance.as_ref().filter(|_| wants_length)
            && let more @ 1.. = buffer.data.capacity().saturating_sub(charged)
        {
            charged += more;
            let hold = match charged > INTERACTIVE_BYTES {
                true => allowance.reserve_bulk(more),
                false => allowance.reserve(more).await,
            };
            holds.push(hold.ok_or(if charged > ALWAYS_FITS_BYTES {
                Refusal::NO_LENGTH
            } else {
                Refusal::EDGE_BUSY
            })?);
        }
    }
    if !wants_length {
        return Ok(buffer.into());
    }
    let is_longer = buffer.data.len() > most;
    if !is_longer {
        check_trailers(head, &buffer, route)?;
    }
    if buffer.data.is_empty() {
        return Ok(buffer.into());
    }
    let start = Bytes::from_owner(Charged { data: mem::take(&mut buffer.data), _holds: holds });
    head.must_be_read_first = is_longer;
    Ok(if is_longer { in_chunks(start, buffer.into()) } else { start.into() })
}

/// Trailers can follow only chunks.
pub(crate) fn check_trailers(head: &Head, whole: &Buffer, route: &Route) -> Result<(), Refusal> {
    match whole.trailers.is_some() && !whole.data.is_empty() && wants_length(head, route) {
        true => Err(Refusal::NO_LENGTH),
        false => Ok(()),
    }
}

fn wants_length(head: &Head, route: &Route) -> bool {
    head.length.is_none() && !route.rules.backend_reads_chunks && route.pool.has_http1()
}

/// A server may throw chunks away as fast as they are written. So after `start` the runtime looks at its sockets, and
/// then the request has a turn in which to find an answer that has come.
fn in_chunks(start: Bytes, rest: Body) -> Body {
    let rest = async {
        sleep(Duration::from_millis(1)).await;
        yield_now().await;
        BodyStream::new(rest)
    };
    Body::new(StreamBody::new(stream::iter([Ok(Frame::data(start))]).chain(stream::once(rest).flatten())))
}
