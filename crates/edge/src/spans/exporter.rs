//! OpenTelemetry's exporter, on the edge's own HTTP client.

use std::fmt;
use std::sync::Arc;

use bytes::Bytes;
use http::{Request, Response};
use larkwire_runtime::net::Network;
use opentelemetry::{Key, KeyValue};
use opentelemetry_http::{HttpClient, HttpError};
use opentelemetry_otlp::{Protocol, RetryPolicy, SpanExporter, WithExportConfig, WithHttpConfig};
use opentelemetry_sdk::Resource;
use opentelemetry_sdk::trace::SpanExporter as _;

use crate::web_client::{Url, WebClient};

const MOST_ANSWER_BYTES: usize = 64 * 1024;

struct Client(WebClient);

/// It reads OpenTelemetry's variables for headers and for the resource, and fails if they ask for what it lacks.
pub(crate) fn build(url: &Url, network: Option<Arc<dyn Network>>) -> Result<SpanExporter, String> {
    let mut exporter = SpanExporter::builder()
        .with_http()
        .with_protocol(Protocol::HttpBinary)
        .with_endpoint(url.to_string())
        .with_http_client(Client(WebClient::new(url.clone(), None, network)))
        // Its pauses would put the whole thread to sleep.
        .with_retry_policy(RetryPolicy::disabled())
        .build()
        .map_err(|error| error.to_string())?;
    exporter.set_resource(&resource());
    Ok(exporter)
}

fn resource() -> Resource {
    let name = Resource::builder().build().get(&Key::from_static_str("service.name"));
    let mut resource =
        Resource::builder().with_attribute(KeyValue::new("service.version", env!("CARGO_PKG_VERSION")));
    if name.is_none_or(|name| name.as_str().starts_with("unknown_service")) {
        resource = resource.with_service_name("larkwire-edge");
    }
    resource.build()
}

#[async_trait::async_trait]
impl HttpClient for Client {
    async fn send_bytes(&self, request: Request<Bytes>) -> Result<Response<Bytes>, HttpError> {
        Ok(self.0.send(request, MOST_ANSWER_BYTES).await?)
    }
}

impl fmt::Debug for Client {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("Client")
    }
}
