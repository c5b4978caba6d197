//! Bounds the allocations of a request, and the heap of a phone that is idle again. The counts are the whole process's,
//! so this is one test in a binary of its own.

#[path = "../memory/meter.rs"]
mod meter;
#[expect(dead_code, unused_imports)]
#[path = "../it/support/mod.rs"]
mod support;

use futures_util::future::join_all;
use http::Request;
use larkwire::Body;

use crate::support::{Answer, Site, connect, eventually, tile, with};

const TILE_BYTES: usize = 50_000;
const IDLE_PHONE_BYTES: isize = 20 * 1024;

#[tokio::test]
async fn requests_allocate_little_and_idle_phones_keep_little() {
    let (site, mut backend) = Site::with_mock("").await;
    backend.always("fine");
    let (map, mut tiles) = Site::with_mock("").await;
    tiles.always("t".repeat(TILE_BYTES).leak());
    let (cached, mut origin) = Site::with_mock("cache = true").await;
    let miss = cached.send(tile(0, "GET", "", ()));
    let head =
        format!("HTTP/1.1 200 \r\ncache-control: s-maxage=3600\r\ncontent-length: {TILE_BYTES}\r\n\r\n");
    origin.next().await.respond(head + &"t".repeat(TILE_BYTES)).await;
    miss.await.unwrap();

    let read = |n| tile(n, "GET", "", ());
    let write = |n| tile(n, "PUT", "", "52.5, 13.4");
    let pay = |n| with(tile(n, "POST", "", "10 EUR"), &[("idempotency-key", &format!("{n:020}"))]);
    let counts = [
        ("a small read", allocations(&site, read).await, 56),
        ("a tile", allocations(&map, read).await, 60),
        ("a cached tile", allocations(&cached, |_| read(0)).await, 56),
        ("a write", allocations(&site, write).await, 88),
        ("a payment", allocations(&site, pay).await, 300),
    ];
    println!("{counts:?}");
    // The lower limit shows that the meter sees the edge.
    assert!(counts.iter().all(|(_, count, most)| (5..=*most).contains(count)), "{counts:?}");
    phones_come_to_rest(&site).await;
}

/// The median for requests that are sent one at a time. A pause of the machine adds timers and copies to a few.
async fn allocations(site: &Site, request: impl Fn(usize) -> Request<Body>) -> usize {
    let mut counts = Vec::new();
    for n in 0..200 {
        let exchange = async { assert_eq!(site.ask(request(n)).await.status, 200) };
        counts.push(meter::allocations_of(exchange).await);
    }
    counts.sort_unstable();
    counts[counts.len() / 2]
}

async fn phones_come_to_rest(site: &Site) {
    const PHONES: isize = 40;
    let before = meter::live_bytes();
    let mut phones = Vec::new();
    for _ in 0..PHONES {
        let phone = connect(site.edge.local_addr(), site.folder.path()).await.unwrap();
        for screen in 0..3 {
            let fetch = async |n: usize| {
                Answer::read(phone.send(tile(30 * screen + n, "GET", "", ())).await.unwrap()).await
            };
            join_all((0..30).map(fetch)).await;
        }
        phones.push(phone);
    }
    eventually("idle phones that keep little", async || {
        (meter::live_bytes() - before) / PHONES < IDLE_PHONE_BYTES
    })
    .await;
}
