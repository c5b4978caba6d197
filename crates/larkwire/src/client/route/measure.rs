//! Finds out how fast a TCP link would carry what trickles over QUIC.
//!
//! It sends only queries that an edge answers itself. A copy of an app's request would run it twice.

use std::future::pending;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use futures_util::future::join_all;
use http::request::Builder;
use http::{Request, Response};
use http_body_util::BodyExt;
use tokio::time::{Instant, timeout};

use crate::client::context::Context;
use crate::client::link::Link;
use crate::client::navigator::{Direction, Measurement};
use crate::controls::Controls;
use crate::payment::{self, Query};
use crate::{Body, Timeouts};

/// A measurement ends after this long.
const MOST_TIME: Duration = Duration::from_secs(2);
/// What one query carries up. An edge takes heads of twice this.
const PADDING_BYTES: usize = 16_000;
const PADDED_QUERIES: usize = 8;

pub(super) async fn measure(
    context: &Context,
    link: &Link,
    beside: &Link,
    direction: Direction,
) -> Measurement {
    let tcp_bytes = AtomicU64::new(0);
    let quic_bytes = || match direction {
        Direction::Up => beside.vitals().traffic.acknowledged_bytes,
        Direction::Down => beside.vitals().traffic.received_bytes,
    };
    let since = |(began, before): (Instant, u64)| Measurement {
        tcp_bytes: tcp_bytes.load(Relaxed),
        quic_bytes: quic_bytes() - before,
        took: began.elapsed(),
    };
    let uncounted = AtomicU64::new(0);
    let load_quic = || pad(context, beside, Direction::Down, &uncounted);

    // If QUIC has room for the padding too, it is the backend that sets the pace.
    let start = (Instant::now(), quic_bytes());
    if direction == Direction::Down && timeout(MOST_TIME, load_quic()).await.is_ok() {
        return since(start);
    }
    let compete = async {
        load_quic().await;
        pending().await
    };
    let start = (Instant::now(), quic_bytes());
    tokio::select! {
        biased;
        _ = timeout(MOST_TIME, pad(context, link, direction, &tcp_bytes)) => {}
        () = compete, if direction == Direction::Down => {}
    }
    since(start)
}

/// Has `link` carry bytes that mean nothing, and counts them.
async fn pad(context: &Context, link: &Link, direction: Direction, bytes: &AtomicU64) {
    let uri = format!("https://{}/", link.authority(context));
    join_all((0..PADDED_QUERIES).map(async |_| {
        let query = Request::builder().method(Query::METHOD).uri(&uri);
        match direction {
            Direction::Up => {
                // HPACK spends a whole byte on this letter (RFC 7541 appendix B).
                let padded = query.header("larkwire-padding", "X".repeat(PADDING_BYTES));
                send(link, padded.header(payment::QUERY, Query::Stamp)).await?;
                bytes.fetch_add(PADDING_BYTES as u64, Relaxed);
            }
            Direction::Down => {
                let query = query.header(payment::QUERY, Query::Padding).header("priority", "u=3");
                let mut body = send(link, query).await?.into_body();
                while let Some(Ok(frame)) = body.frame().await {
                    bytes.fetch_add(frame.data_ref().map_or(0, |data| data.len() as u64), Relaxed);
                }
            }
        }
        Some(())
    }))
    .await;
}

async fn send(link: &Link, query: Builder) -> Option<Response<Body>> {
    let (head, ()) = query.body(()).ok()?.into_parts();
    let profile = crate::semantics::profile(&head.method, &head.uri, &head.headers);
    link.send(&head, &Controls::default(), profile, Body::empty(), Timeouts::default()).await.ok()
}
