//! gRPC's health check: the call `grpc.health.v1.Health/Check`.

use std::future::poll_fn;

use http::{HeaderMap, StatusCode};
use larkwire_runtime::Body;
use prost::Message;

use super::connection::Connection;
use super::response_head::ResponseHead;
use super::transport::BLIND_READ_BYTES;

pub(super) const PATH: &str = "/grpc.health.v1.Health/Check";
pub(super) const FIELDS: [(&str, &str); 2] = [("content-type", "application/grpc"), ("te", "trailers")];
/// A flag for compression, and a length.
const PREFIX_BYTES: usize = 5;
const MAX_ANSWER_BYTES: usize = 4096;
const SERVING: i32 = 1;

#[derive(Message)]
struct Question {
    #[prost(string, tag = "1")]
    service: String,
}

#[derive(Message)]
struct Reply {
    #[prost(int32, tag = "1")]
    status: i32,
}

pub(super) fn question(service: &str) -> Body {
    let message = Question { service: service.into() }.encode_to_vec();
    [&[0][..], &(message.len() as u32).to_be_bytes(), &message].concat().into()
}

/// Reads the rest of the response, and says why it is not `SERVING`.
pub(super) async fn judge(response: ResponseHead, connection: &mut Connection) -> Result<(), String> {
    if response.status != StatusCode::OK {
        return Err(format!("its gRPC health check answered {}", response.status));
    }
    let mut fields: HeaderMap = response.to_response().into_parts().0.headers;
    let mut body = Vec::new();
    while body.len() <= MAX_ANSWER_BYTES
        && let Ok(Some(frame)) = poll_fn(|cx| connection.poll_frame(cx, || BLIND_READ_BYTES)).await
    {
        match frame.into_data() {
            Ok(data) => body.extend_from_slice(&data),
            Err(frame) => fields = frame.into_trailers().unwrap_or_default(),
        }
    }
    match fields.get("grpc-status") {
        Some(code) if code == "0" => {}
        Some(code) => return Err(format!("its gRPC health check ended with grpc-status {code:?}")),
        None => return Err("its gRPC health check ended with no grpc-status".into()),
    }
    match body.get(PREFIX_BYTES..).map(Reply::decode) {
        Some(Ok(Reply { status: SERVING })) => Ok(()),
        Some(Ok(_)) => Err("its gRPC health check says that it is not serving".into()),
        _ => Err("its gRPC health check gave no readable message".into()),
    }
}
