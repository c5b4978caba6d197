//! Minted IDs for the OpenTelemetry SDK.

use larkwire_h3::qpack::Minter;
use opentelemetry::{SpanId, TraceId};
use opentelemetry_sdk::trace::IdGenerator;

/// An OpenTelemetry ID generator whose IDs cost about a byte each in a request's headers.
///
/// ```no_run
/// # let client = larkwire::Client::builder().edge("edge.example.com").build().unwrap();
/// let tracing = opentelemetry_sdk::trace::SdkTracerProvider::builder()
///     .with_id_generator(larkwire::client::MintedIds::new(&client))
///     .build();
/// ```
#[derive(Clone, Debug)]
pub struct MintedIds(pub(super) Minter);

impl IdGenerator for MintedIds {
    fn new_trace_id(&self) -> TraceId {
        TraceId::from_bytes(self.0.trace_id())
    }

    fn new_span_id(&self) -> SpanId {
        SpanId::from_bytes(self.0.span_id())
    }
}
