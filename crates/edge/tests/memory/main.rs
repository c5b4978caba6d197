//! What one connection can make the edge hold. The count is the whole process's, so this is one test in a
//! binary of its own.

mod meter;
#[expect(dead_code, unused_imports)]
#[path = "../it/support/mod.rs"]
mod support;

use std::future::poll_fn;
use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use bytes::Bytes;
use futures_util::future::join_all;
use h2::server::SendResponse;
use http::Request;
use larkwire::{Body, ConnectOptions, Connection, Outcome};
use tokio::task::JoinHandle;

use crate::support::{Answer, Mock, Site, client_tls, eventually, get, one_route, request, soon, tile};

const KIB: usize = 1024;
const RESPONSE_BYTES: usize = 48 * KIB;

type Pending = JoinHandle<Result<http::Response<Body>, larkwire::Error>>;

/// Tiles come from `tiles`, and the rest from a backend that answers at once.
struct Scene {
    site: Site,
    tiles: Mock,
}

#[tokio::test]
async fn no_connection_makes_the_edge_hold_more_than_its_limit() {
    let peaks = [
        ("stalled responses", measure(stalled_responses).await),
        ("short messages over HTTP/2", short_messages_over_http2().await),
        ("long heads", measure(long_heads).await),
        ("uploads", measure(uploads).await),
        ("streamed uploads", measure(streamed_uploads).await),
    ];
    println!("{peaks:?}");
    // The lower limit shows that the meter sees the edge.
    assert!(peaks.iter().all(|(_, peak)| (128 * KIB..=2048 * KIB).contains(peak)), "{peaks:?}");
}

/// The phone reads none of 380 responses until its ride has been answered, and then gets them all.
async fn stalled_responses(scene: &mut Scene, phone: &Connection) {
    let text = "t".repeat(RESPONSE_BYTES).leak();
    scene.tiles.always(text);
    let tiles = scene.send(phone, 380, |n| tile(n, "GET", "", ())).await;
    ride(phone).await;
    let read = async |tile_sent: Pending| {
        let mut sent = tile_sent.await.unwrap();
        // Those past the limit are rejected.
        while sent.as_ref().is_err_and(|error| error.outcome() == Outcome::NotProcessed) {
            sent = phone.send(tile(0, "GET", "", ())).await;
        }
        Answer::read(sent.unwrap()).await.body.len()
    };
    assert_eq!(soon("every tile", join_all(tiles.into_iter().map(read))).await, [RESPONSE_BYTES; 380]);
}

/// An HTTP/2 backend sends messages of 24 bytes on 300 streams, for as long as it may, and the phone reads none.
async fn short_messages_over_http2() -> usize {
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let route = one_route(&[&format!("h2c://{}", listener.local_addr().unwrap())], "");
    let site = Site::start(&format!("[http3]\nconnection_memory = '2MiB'\n{route}")).await;
    let sent = Arc::new(AtomicUsize::new(0));
    let talk = async |mut respond: SendResponse<Bytes>, sent: Arc<AtomicUsize>| {
        let mut stream = respond.send_response(http::Response::new(()), false).ok()?;
        loop {
            stream.reserve_capacity(24);
            while stream.capacity() < 24 {
                poll_fn(|cx| stream.poll_capacity(cx)).await?.ok()?;
            }
            stream.send_data("data: twenty-four bytes\n".into(), false).ok()?;
            sent.fetch_add(1, Relaxed);
            tokio::task::yield_now().await;
        }
    };
    let counter = sent.clone();
    tokio::spawn(async move {
        while let Ok((tcp, _)) = listener.accept().await {
            let (mut connection, sent) = (h2::server::handshake(tcp).await.unwrap(), counter.clone());
            tokio::spawn(async move {
                while let Some(Ok((_, respond))) = connection.accept().await {
                    let _talking: JoinHandle<Option<()>> = tokio::spawn(talk(respond, sent.clone()));
                }
            });
        }
    });
    let mut options = ConnectOptions::new(client_tls(site.folder.path()));
    Arc::make_mut(&mut options.protocol).quic.stream_window = 16 << 10;
    meter::peak_of(async {
        let phone = Connection::connect(site.edge.local_addr(), "localhost", &options).await.unwrap();
        let _unread =
            soon("every head", join_all((0..300).map(|n| phone.send(tile(n, "GET", "", ()))))).await;
        let mut seen = 0;
        eventually("a pause", async || {
            tokio::time::sleep(Duration::from_millis(200)).await;
            std::mem::replace(&mut seen, sent.load(Relaxed)) == seen
        })
        .await;
    })
    .await
}

/// The backend answers none of 400 requests, whose heads are long and all different.
async fn long_heads(scene: &mut Scene, phone: &Connection) {
    let tiles = scene.send(phone, 400, |n| tile(n, "GET", &format!("{n:08}").repeat(1000), ())).await;
    ride(phone).await;
    scene.finish(tiles).await;
}

/// The backend answers none of 300 requests with bodies.
async fn uploads(scene: &mut Scene, phone: &Connection) {
    let tiles = scene.send(phone, 300, |n| tile(n, "PUT", "", vec![b'u'; 4000])).await;
    ride(phone).await;
    scene.finish(tiles).await;
}

/// The same with bodies that pass in pieces.
async fn streamed_uploads(scene: &mut Scene, phone: &Connection) {
    let tiles = scene.send(phone, 300, |n| tile(n, "PUT", "", vec![b'u'; 40_000])).await;
    ride(phone).await;
    scene.finish(tiles).await;
}

async fn measure(play: impl AsyncFnOnce(&mut Scene, &Connection)) -> usize {
    let (tiles, mut rides) = (Mock::start(), Mock::start());
    let more =
        format!("[pool.rides]\nbackends = ['{}']\n[[route]]\npath = '/ride'\npool = 'rides'", rides.url);
    let settings = format!(
        "[http3]\nconnection_memory = '2MiB'\n{}{more}",
        one_route(&[&tiles.url], "pool = 'main'\nhead_timeout = '1h'")
    );
    let mut scene = Scene { site: Site::start(&settings).await, tiles };
    // Another phone brings the worker's own buffers to their size.
    let text = "w".repeat(1024 * KIB).leak();
    let warm_up =
        scene.site.send(request("PUT", "/ride", &[("content-length", &text.len().to_string())], &*text));
    rides.next().await.ok(text).await;
    warm_up.await.unwrap();
    rides.always("ride");
    scene.site.metric("larkwire_memory_lent_bytes 0").await;

    let mut options = ConnectOptions::new(client_tls(scene.site.folder.path()));
    let quic = &mut Arc::make_mut(&mut options.protocol).quic;
    (quic.stream_window, quic.connection_window) = (16 << 10, 16 << 20);
    meter::peak_of(async {
        let phone = Connection::connect(scene.site.edge.local_addr(), "localhost", &options).await.unwrap();
        play(&mut scene, &phone).await;
    })
    .await
}

impl Scene {
    /// Returns once the backend has requests, and the phone has sent all that it can.
    async fn send(
        &self,
        phone: &Connection,
        count: usize,
        make: impl Fn(usize) -> Request<Body>,
    ) -> Vec<Pending> {
        let pending = (0..count).map(|n| tokio::spawn(phone.send(make(n)))).collect();
        eventually("requests at the backend", async || self.tiles.requests() > 0).await;
        let mut sent = 0;
        eventually("a pause", async || {
            tokio::time::sleep(Duration::from_millis(200)).await;
            let before = std::mem::replace(&mut sent, phone.stats().header_bytes.raw);
            before == sent
        })
        .await;
        pending
    }

    /// Lets the backend answer. Each request is then either served, or was rejected and never reached it.
    async fn finish(&mut self, tiles: Vec<Pending>) {
        self.tiles.always("late");
        let ends = soon("the end of every request", join_all(tiles)).await;
        let (served, rejected): (Vec<_>, Vec<_>) =
            ends.into_iter().map(Result::unwrap).partition(Result::is_ok);
        assert!(rejected.into_iter().all(|end| end.unwrap_err().outcome() == Outcome::NotProcessed));
        assert_eq!(served.len(), self.tiles.requests());
    }
}

async fn ride(phone: &Connection) {
    let response = phone.send(support::with(get("/ride"), &[("priority", "u=1")]));
    assert_eq!(Answer::read(soon("the ride", response).await.unwrap()).await.body, "ride");
}
