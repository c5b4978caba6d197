//! h2 ends a connection, with all that is open on it, at its 1,025th stream error.

use http::Response;
use larkwire::Body;

use crate::raw::*;
use crate::support::*;

#[tokio::test]
async fn a_connection_with_many_stream_errors_is_renewed_before_they_end_it() {
    let (service, mut requests) = by_hand();
    let edge = Edge::start(service, |builder| builder);
    let mut client = edge.http2(0).await;
    send(&mut client, &request(1)).await;
    let (_, answer) = requests.recv().await.unwrap();
    // RFC 9113 section 8.2.2 forbids this field.
    let malformed = [GET, b"\x00\x0aconnection\x05close"].concat();
    let mut ids = streams(2000).skip(1);
    let goaway = loop {
        send(&mut client, &frame(HEADERS, END_STREAM | END_HEADERS, ids.next().unwrap(), &malformed)).await;
        let mut next = next_frame(&mut client).await.unwrap();
        while !matches!(next.kind, RST_STREAM | GOAWAY) {
            next = next_frame(&mut client).await.unwrap();
        }
        if next.kind == GOAWAY {
            break next;
        }
    };
    assert_eq!(goaway.payload[4..8], [0; 4]);
    _ = answer.send(Response::new(Body::empty()));
    assert_eq!(next_of(&mut client, HEADERS).await.unwrap().stream, 1);
}
