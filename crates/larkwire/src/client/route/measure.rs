//! Finds out how fast a TCP link would carry what trickles over QUIC.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use futures_util::future::join_all;
use http::Request;
use http_body_util::BodyExt;
use tokio::time::{Instant, timeout};

use crate::client::context::Context;
use crate::client::link::Link;
use crate::client::navigator::Direction;
use crate::client::{authority, oversight};
use crate::payment::{self, Query};
use crate::{Body, Timeouts};

/// A measurement ends after this long, or this many bytes.
const MOST_TIME: Duration = Duration::from_secs(2);
const MOST_BYTES: u64 = 256 * 1024;
/// What one query carries up. An edge takes heads of twice this.
const PADDING_BYTES: usize = 16_000;
const PADDED_QUERIES: usize = 8;

/// Gives how many bytes `link` carried, and in what time.
pub(super) async fn measure(
    context: &Context,
    link: &Link,
    beside: &Link,
    direction: Direction,
) -> (u64, Duration) {
    let bytes = AtomicU64::new(0);
    let began = Instant::now();
    let work = async {
        match direction {
            Direction::Down => fetch_reads(context, link, beside, &bytes).await,
            Direction::Up => send_padding(context, link, &bytes).await,
        }
    };
    _ = timeout(MOST_TIME, work).await;
    (bytes.load(Relaxed), began.elapsed())
}

/// Fetches some of the reads that are open on `beside` once more.
async fn fetch_reads(context: &Context, link: &Link, beside: &Link, bytes: &AtomicU64) {
    join_all(beside.open_reads().into_iter().map(async |head| {
        authority::check(&head, link, context).ok()?;
        oversight::check(&head, link, context, Instant::now() + MOST_TIME).await.ok()?;
        let mut body = link
            .send(
                &head,
                crate::semantics::profile(&head.method, &head.headers),
                Body::empty(),
                Timeouts::default(),
            )
            .await
            .ok()?
            .into_body();
        while bytes.load(Relaxed) < MOST_BYTES {
            let frame = body.frame().await?.ok()?;
            bytes.fetch_add(frame.data_ref().map_or(0, |data| data.len() as u64), Relaxed);
        }
        Some(())
    }))
    .await;
}

/// An upload cannot be sent twice. So this sends queries, which the edge answers itself once it has their long heads.
async fn send_padding(context: &Context, link: &Link, bytes: &AtomicU64) {
    let authority = link.authority(context);
    let query = Request::builder()
        .method(Query::METHOD)
        .uri(format!("https://{authority}/"))
        .header(payment::QUERY, Query::Stamp)
        // HPACK spends a whole byte on this letter (RFC 7541 appendix B).
        .header("larkwire-padding", "X".repeat(PADDING_BYTES));
    let Ok((head, ())) = query.body(()).map(Request::into_parts) else { return };
    join_all((0..PADDED_QUERIES).map(async |_| {
        if link
            .send(
                &head,
                crate::semantics::profile(&head.method, &head.headers),
                Body::empty(),
                Timeouts::default(),
            )
            .await
            .is_ok()
        {
            bytes.fetch_add(PADDING_BYTES as u64, Relaxed);
        }
    }))
    .await;
}
