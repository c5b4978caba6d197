//! Finds out whether a network polices UDP, and lets TCP through faster.
//!
//! From one connection that cannot be told from a slow link. So when responses have trickled in steadily for some
//! seconds, a few of the open reads are also fetched over TCP, and the two rates are compared.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use futures_util::future::join_all;
use http_body_util::BodyExt;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep, timeout};

use super::backoff::{doubled, jittered};
use super::context::Context;
use super::edges::Edges;
use super::link::{Link, Transport};
use crate::{Body, Connection, Timeouts};

/// So many periods in a row must be slow.
const WATCH: (u32, Duration) = (6, Duration::from_millis(500));
/// Bytes a second. Less is a stall or a quiet stream, and more is worth keeping repair for.
const SLOW: std::ops::Range<f64> = 4_000.0..80_000.0;
/// A trial ends after this long, or this many bytes.
const TRIAL: (Duration, u64) = (Duration::from_secs(2), 256 * 1024);
/// How many times faster TCP must be.
const MARGIN: f64 = 2.0;
/// The mean pause after a trial that TCP loses doubles from the first of these to the second.
const PAUSES: [Duration; 2] = [Duration::from_secs(60), Duration::from_secs(1800)];
/// How long QUIC is left alone after one that it wins.
const TCP_SPELL: Duration = Duration::from_secs(300);

/// Gives a TCP link that is much faster than the QUIC one `link`, once there is reason to try one.
pub(super) async fn find_faster_tcp(context: &Context, edges: &Mutex<Edges>, link: &Link) -> Link {
    let Some(connection) = link.quic().filter(|_| context.tcp.is_some()) else {
        return std::future::pending().await;
    };
    let mut tries = 0;
    loop {
        let rate = slow_rate(link, connection).await;
        if let Some(tcp) = trial(context, link, connection, rate).await {
            edges.lock().udp_slow_until = Some(Instant::now() + jittered(TCP_SPELL));
            return tcp;
        }
        sleep(jittered(doubled(PAUSES, tries))).await;
        tries += 1;
    }
}

/// Waits until reads have been coming in slowly and steadily, and gives their best rate.
async fn slow_rate(link: &Link, connection: &Connection) -> f64 {
    let ((periods, period), mut rates, mut quiet) = (WATCH, Vec::new(), 0);
    while rates.len() < periods as usize {
        // A stream that is open but quiet must not keep a timer going.
        if quiet == periods || link.open_reads().is_empty() {
            link.is_used().await;
            (rates, quiet) = (Vec::new(), 0);
        }
        let (rate, ()) = rate_during(connection, sleep(period)).await;
        quiet = if rate < SLOW.start { quiet + 1 } else { 0 };
        if SLOW.contains(&rate) && !link.is_silent() { rates.push(rate) } else { rates.clear() }
    }
    // The first may hold a policer's burst.
    rates[1..].iter().copied().fold(0.0, f64::max)
}

async fn trial(context: &Context, link: &Link, connection: &Connection, rate_before: f64) -> Option<Link> {
    let tcp = Link::dial(context, link.target.clone(), Transport::Tcp, false).await.ok()?;
    let ((limit, most), bytes, began) = (TRIAL, AtomicU64::new(0), Instant::now());
    let fetches = join_all(link.open_reads().into_iter().map(async |head| {
        super::oversight::check(&head, &tcp, context, began + limit).await.ok()?;
        let mut body = tcp.send(&head, Body::empty(), Timeouts::default()).await.ok()?.into_body();
        while bytes.load(Relaxed) < most {
            let frame = body.frame().await?.ok()?;
            bytes.fetch_add(frame.data_ref().map_or(0, |data| data.len() as u64), Relaxed);
        }
        Some(())
    }));
    let (rate_meanwhile, _) = rate_during(connection, timeout(limit, fetches)).await;
    let (bytes, took) = (bytes.load(Relaxed) as f64, began.elapsed());
    // Less than QUIC brings in a period may be one burst, over either of them.
    let quic_rate = if took < WATCH.1 { rate_before } else { rate_before.max(rate_meanwhile) };
    (bytes > MARGIN * quic_rate * took.max(WATCH.1).as_secs_f64()).then_some(tcp)
}

/// Bytes a second.
async fn rate_during<T>(connection: &Connection, work: impl Future<Output = T>) -> (f64, T) {
    let (before, began) = (connection.stats().quic.received_bytes, Instant::now());
    let done = work.await;
    ((connection.stats().quic.received_bytes - before) as f64 / began.elapsed().as_secs_f64(), done)
}
