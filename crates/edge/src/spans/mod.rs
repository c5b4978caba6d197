//! Sends requests' spans to a collector by OTLP.
//!
//! A worker only puts a finished [`Record`] in a queue. A task beside the admin address makes the spans and sends them, so
//! a collector that is slow or away costs spans, and never a request's time.

pub(crate) mod exporter;
mod shape;

use std::time::Duration;

use opentelemetry_otlp::SpanExporter;
use opentelemetry_sdk::trace::SpanExporter as _;
use prometheus::IntCounter;
use tokio::sync::{mpsc, oneshot};
use tokio::time::{Instant, timeout, timeout_at};

use crate::record::Record;
use crate::trace_context::{SAMPLED, TraceParent};

/// A record takes about 600 bytes, and 5 kB at the most.
const QUEUE_RECORDS: usize = 8192;
/// A longer path or host is cut short.
const LONGEST_TEXT: usize = 2048;
const BATCH_RECORDS: usize = 256;
/// How long a record waits for others to go with it.
const GATHER: Duration = Duration::from_secs(1);
const EXPORT_LIMIT: Duration = Duration::from_secs(10);
/// How long an edge that is about to exit waits for its last spans.
const FLUSH_LIMIT: Duration = Duration::from_secs(2);

/// The way to one collector. Its task ends once every clone has gone and the queue is empty.
#[derive(Clone)]
pub(crate) struct Spans {
    queue: mpsc::Sender<Message>,
    percent: f64,
    dropped: IntCounter,
}

/// A request that gets spans.
pub(crate) struct Traced {
    spans: Spans,
    ids: Ids,
}

#[derive(Clone, Copy)]
struct Ids {
    trace: u128,
    /// The client's own span, if it has named one.
    client: Option<u64>,
    edge: u64,
    /// The span that the backend's own are under.
    backend: u64,
    flags: u8,
}

enum Message {
    Request(Box<Record>, Ids),
    Flush(oneshot::Sender<()>),
}

impl Spans {
    /// `percent` of all traces get spans. `dropped` counts the requests whose spans are lost.
    pub(crate) fn start(exporter: SpanExporter, percent: f64, dropped: IntCounter) -> Self {
        let (queue, messages) = mpsc::channel(QUEUE_RECORDS);
        tokio::spawn(export(exporter, messages, dropped.clone()));
        Self { queue, percent, dropped }
    }

    /// Decides on a request that came with this `parent`.
    pub(crate) fn sample(&self, parent: Option<TraceParent>) -> Option<Traced> {
        let trace = parent.map_or_else(|| rand::random::<u128>().max(1), |parent| parent.trace_id);
        let flags = parent.map_or(SAMPLED, |parent| parent.flags);
        if flags & SAMPLED == 0 || !is_among(trace, self.percent) {
            return None;
        }
        let new_id = || rand::random::<u64>().max(1);
        let ids =
            Ids { trace, client: parent.map(|it| it.parent_id), edge: new_id(), backend: new_id(), flags };
        Some(Traced { spans: self.clone(), ids })
    }

    /// Waits a little for what is queued to be sent.
    pub(crate) async fn flush(&self) {
        let (done, flushed) = oneshot::channel();
        _ = timeout(FLUSH_LIMIT, async { (self.queue.send(Message::Flush(done)).await, flushed.await) })
            .await;
    }
}

/// It goes by the ID's last 56 bits, which are the random ones. So all edges keep or leave the same traces.
fn is_among(trace: u128, percent: f64) -> bool {
    const SPAN: u64 = 1 << 56;
    trace as u64 % SPAN < (percent / 100.0 * SPAN as f64) as u64
}

impl Traced {
    /// The `traceparent` that its backend gets.
    pub(crate) fn for_backend(&self) -> TraceParent {
        TraceParent { trace_id: self.ids.trace, parent_id: self.ids.backend, flags: self.ids.flags }
    }

    pub(crate) fn end(self, mut record: Record) {
        for text in
            [&mut record.path].into_iter().chain(&mut record.host).filter(|it| it.len() > LONGEST_TEXT)
        {
            *text = text[..text.floor_char_boundary(LONGEST_TEXT)].to_owned();
        }
        if self.spans.queue.try_send(Message::Request(record.into(), self.ids)).is_err() {
            self.spans.dropped.inc();
        }
    }
}

async fn export(exporter: SpanExporter, mut messages: mpsc::Receiver<Message>, dropped: IntCounter) {
    let mut is_failing = false;
    while let Some(first) = messages.recv().await {
        let due = Instant::now() + GATHER;
        let mut spans = Vec::new();
        let mut requests = 0;
        let mut flush = None;
        let mut next = Some(first);
        while let Some(message) = next.take() {
            match message {
                Message::Request(record, ids) => shape::add_spans(&mut spans, *record, ids),
                Message::Flush(done) => {
                    flush = Some(done);
                    break;
                }
            }
            requests += 1;
            if requests < BATCH_RECORDS {
                next = timeout_at(due, messages.recv()).await.ok().flatten();
            }
        }
        if requests > 0 {
            let cause = match timeout(EXPORT_LIMIT, exporter.export(spans)).await {
                Ok(sent) => sent.err().map(|error| error.to_string()),
                Err(_) => Some(format!("the collector has not answered in {EXPORT_LIMIT:?}")),
            };
            match (&cause, std::mem::replace(&mut is_failing, cause.is_some())) {
                (Some(cause), false) => tracing::warn!(cause, "spans cannot be sent, and are dropped"),
                (None, true) => tracing::info!("spans are sent again"),
                _ => {}
            }
            dropped.inc_by(if is_failing { requests as u64 } else { 0 });
        }
        drop(flush);
    }
}

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::{RngExt, SeedableRng};

    use super::*;

    #[test]
    fn the_share_of_traces_is_the_one_that_is_set() {
        let mut random = StdRng::seed_from_u64(1);
        for (percent, expected) in
            [(0.0, 0..=0), (0.5, 430..=570), (25.0, 24_500..=25_500), (100.0, 100_000..=100_000)]
        {
            let kept = (0..100_000).filter(|_| is_among(random.random(), percent)).count();
            assert!(expected.contains(&kept), "{percent}: {kept}");
        }
        assert!(is_among(u128::MAX, 100.0));
    }
}
