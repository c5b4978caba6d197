//! The second phase: takes all of a request's body before any backend hears of the request, unless it is a declared stream
//! that its backends can read.
//!
//! So a slow phone holds no backend's connection, a body that breaks off has not been processed, and every backend is
//! given a length. Some, such as Django, take a body without one for empty.

use std::time::Duration;

use bytes::Bytes;
use http_body::Frame;
use http_body_util::{BodyExt, Limited};
use larkwire_runtime::last_piece::held_until_the_end;
use larkwire_runtime::{Body, semantics};
use tokio::time::timeout;

use crate::backend::Upload;
use crate::buffer::{Buffer, SMALL_BODY_BYTES};
use crate::config::Editable;
use crate::form_guard::FormGuard;
use crate::head::{Flow, Head};
use crate::headers;
use crate::progress::unless_stalled;
use crate::refusal::Refusal;
use crate::routes::Route;
use crate::spool::{NoRoom, Tape};
use crate::steps::is_among;
use crate::whole::Whole;

/// How long a stream has to turn out short. Most are gRPC calls of one message, which can then share a connection.
const SHORT_STREAM_WAIT: Duration = Duration::from_millis(5);

/// Refuses a body whose declared length cannot be taken, before its client sends any of it.
pub(super) fn admit(head: &Head, route: &Route) -> Result<(), Refusal> {
    let Some(length) = head.length else { return Ok(()) };
    if length > most_bytes(head, route) {
        return Err(Refusal::TOO_LARGE);
    }
    if head.flow == Flow::Whole && !route.share(head).may_have_room_for(length) {
        return Err(Refusal::NO_ROOM);
    }
    Ok(())
}

/// The body of a request that is no payment.
pub(super) async fn take(body: Body, head: &Head, route: &Route) -> Result<Upload, Refusal> {
    // A short body holds no place at a backend until it has come, whatever is declared.
    let is_short = body.as_bytes().is_some() || head.length.is_some_and(|it| it <= SMALL_BODY_BYTES as u64);
    if !is_passed_on(head, route) || is_short {
        return take_whole(body, head, route).await.map(Upload::whole);
    }
    Box::pin(begin_stream(body, head, route)).await
}

pub(super) async fn take_whole(body: Body, head: &Head, route: &Route) -> Result<Whole, Refusal> {
    match body.as_bytes() {
        Some(bytes) => {
            if !bytes.is_empty()
                && let Some(mut guard) = FormGuard::of(head, route)?
            {
                guard.read(Some(bytes))?;
                guard.read(None)?;
            }
            Ok(bytes.clone().into())
        }
        // Boxed, or every read would carry the room for it.
        None => Box::pin(read_to_end(body, head, route)).await,
    }
}

async fn read_to_end(mut body: Body, head: &Head, route: &Route) -> Result<Whole, Refusal> {
    let most = most_bytes(head, route);
    let limit = *route.rules.body_timeout;
    let share = route.share(head);
    let mut guard = FormGuard::of(head, route)?;
    if let Some(length) = head.length
        && !share.finds_room_for(length).await
    {
        return Err(Refusal::NO_ROOM);
    }
    // Its client may be waiting for the answer before it sends on.
    let is_held_stream = head.flow == Flow::Stream && !is_passed_on(head, route);
    let stalled = if is_held_stream { Refusal::HELD_STREAM } else { Refusal::SLOW_BODY };
    let mut tape = Tape::new(share, head.length);
    let mut trailers = None;
    loop {
        let next = tokio::select! {
            biased;
            next = unless_stalled(limit, || false, body.frame()) => next.ok_or(stalled)?,
            NoRoom = tape.crowded_out() => return Err(Refusal::NO_ROOM),
        };
        let Some(frame) = next else { break };
        match cleaned(frame.map_err(|_| Refusal::BAD_BODY)?, || route.barred_trailers()).into_data() {
            Ok(data) if tape.len() + data.len() as u64 > most => return Err(Refusal::TOO_LARGE),
            Ok(data) => {
                if let Some(guard) = &mut guard {
                    guard.read(Some(&data))?;
                }
                tape.push(data).await.map_err(|NoRoom| Refusal::NO_ROOM)?;
            }
            Err(frame) => trailers = frame.into_trailers().ok().filter(|fields| !fields.is_empty()),
        }
    }
    if let Some(guard) = &mut guard {
        guard.read(None)?;
    }
    if trailers.as_ref().is_some_and(|trailers| !route.pool.can_deliver(trailers)) {
        return Err(Refusal::BAD_TRAILERS);
    }
    Ok(Whole { bytes: tape.take(), trailers: trailers.map(Box::new) })
}

async fn begin_stream(body: Body, head: &Head, route: &Route) -> Result<Upload, Refusal> {
    let most = usize::try_from(most_bytes(head, route)).unwrap_or(usize::MAX);
    let barred = route.barred_trailers();
    let body = match FormGuard::of(head, route)? {
        Some(guard) => guard.watch(body),
        None => body,
    };
    let frames = Limited::new(body, most).map_frame(move |frame| cleaned(frame, || barred.clone()));
    let mut start = Buffer::new(Body::new(frames));
    if head.length.is_none()
        && let Ok(Err(_)) = timeout(SHORT_STREAM_WAIT, start.fill(SMALL_BODY_BYTES)).await
    {
        return Err(Refusal::BAD_BODY);
    }
    let body = Body::from(start);
    Ok(match body.as_bytes() {
        Some(bytes) => Upload::whole(bytes.clone().into()),
        None => Upload::stream(match head.length {
            Some(length) => held_until_the_end(body, length),
            None => body,
        }),
    })
}

/// Whether a body goes to its backend as it comes.
fn is_passed_on(head: &Head, route: &Route) -> bool {
    head.flow == Flow::Stream && (head.length.is_some() || route.pool.reads_unsized_bodies())
}

fn most_bytes(head: &Head, route: &Route) -> u64 {
    if is_passed_on(head, route) {
        route.rules.max_stream()
    } else {
        route.rules.max_body().min(route.share(head).most_bytes())
    }
}

fn cleaned(mut frame: Frame<Bytes>, barred: impl FnOnce() -> Vec<Editable>) -> Frame<Bytes> {
    if let Some(trailers) = frame.trailers_mut() {
        headers::clean_request_trailers(trailers);
        let barred = barred();
        semantics::remove_in_order(trailers, |name| is_among(name.as_ref(), &barred));
    }
    frame
}
