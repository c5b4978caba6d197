//! A handler learns when its client has a whole response.

use std::future::pending;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use http::StatusCode;
use larkwire::server::{Content, Handler, Receipt, RequestHead, Responder, ResponseHead};
use larkwire::{Body, ConnectOptions, Connection, Field, Server};
use tokio::sync::mpsc;
use tokio::time::{Instant, sleep};

use crate::support::{DELAY, EDGE, Identity, NAME, Wire, echo, fetch, get};

/// How long a response took and the round trip, unless it was given up.
type Fate = Option<(Duration, Duration)>;

struct Teller(mpsc::UnboundedSender<Fate>);

impl Receipt for Teller {
    fn delivered(&self, took: Duration, rtt: Duration) {
        _ = self.0.send(Some((took, rtt)));
    }

    fn given_up(&self) {
        _ = self.0.send(None);
    }
}

/// Answers `/N` with so many bytes, and any other path with a body that never comes.
struct Follower(Arc<Teller>);

impl Handler for Follower {
    fn handle(
        &self,
        head: RequestHead,
        _: Body,
        mut responder: Responder,
    ) -> Option<impl Future<Output = ()> + use<>> {
        let content = match head.uri.path()[1..].parse() {
            Ok(length) => Content::Whole(Bytes::from(vec![7; length])),
            Err(_) => Content::Coming { length: None },
        };
        let is_coming =
            responder.respond(ResponseHead::new(StatusCode::OK, vec![Field::new(":status", "200")]), content);
        responder.on_delivered(self.0.clone());
        is_coming.then_some(async move { _ = responder.unless_cancelled(pin!(pending::<()>())).await })
    }
}

#[tokio::test(start_paused = true, flavor = "local")]
async fn a_receipt_comes_once_the_last_byte_is_acknowledged_and_never_for_a_response_that_is_cut_short() {
    let (identity, wire) = (Identity::new(), Wire::default());
    let (sender, mut receipts) = mpsc::unbounded_channel();
    let builder = Server::builder(identity.server()).workers(1).tcp(false);
    let listener = builder.on_network(wire.for_servers(), EDGE).bind(EDGE).unwrap();
    let server =
        listener.serve_handlers(move |_| (Follower(Arc::new(Teller(sender.clone()))), echo())).unwrap();
    let mut options = ConnectOptions::new(identity.client());
    options.network = Arc::new(wire.clone());
    let connection = Connection::connect(EDGE, NAME, &options).await.unwrap();

    for length in [0, 300, 3_000_000] {
        let asked_at = Instant::now();
        assert_eq!(fetch(&connection, get(&format!("/{length}"))).await.unwrap().len(), length);
        let waited = asked_at.elapsed();
        let (took, rtt) = receipts.recv().await.unwrap().unwrap();
        // The client may hold its acknowledgement for 25 ms.
        assert!((waited..=waited + 3 * DELAY).contains(&took), "{length}: {took:?}, {waited:?}");
        assert!((2 * DELAY..5 * DELAY).contains(&rtt), "{rtt:?}");
    }

    drop(connection.send(get("/never")).await.unwrap());
    assert_eq!(receipts.recv().await, Some(None));

    // The whole response arrives, and the link is cut before its acknowledgement leaves.
    let cut = async {
        sleep(DELAY * 3 / 2).await;
        wire.set_cut(true);
    };
    assert!(tokio::join!(fetch(&connection, get("/300")), cut).0.is_ok());
    sleep(100 * DELAY).await;
    assert!(receipts.is_empty());
    assert_eq!(receipts.recv().await, Some(None));
    drop(server);
    assert_eq!(receipts.recv().await, None);
}
