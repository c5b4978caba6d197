//! Whatever else a phone has open, its rides and tiles keep their speed. All settings are the defaults.

use std::future::pending;
use std::time::Duration;

use futures_util::future::join_all;
use futures_util::stream::repeat_with;
use http::{Request, Response};
use larkwire::{Body, Connection, Error};
use larkwire_lab::link::{LinkSpec, RateChange, Rates};
use tokio::time::Instant;

use crate::world::{Phone, World, pass, streamed, trickle};

const TILE_BYTES: usize = 8 * 1024;

#[tokio::test(start_paused = true)]
async fn a_long_backlog_is_served_at_the_links_rate_after_a_slow_spell() {
    let mut world = World::new(1, async |_, _| Response::new(vec![0; TILE_BYTES].into()));
    let rural = LinkSpec { loss: 0.0, ..LinkSpec::rural() };
    world.link = LinkSpec {
        rates: Rates { down_kbit: 200, ..rural.rates },
        rate_changes: vec![RateChange { at: Duration::from_secs(3), rates: rural.rates }],
        ..rural
    };
    // A bare connection retries nothing, like a stock client.
    let phone = world.connected_phone().await;
    let (connection, began) = (phone.client.connection().unwrap(), Instant::now());
    let tiles = (0..340).map(async |number| {
        let request = Request::get(format!("https://api.test/{number}")).header("priority", "u=5");
        connection.send(request.body(Body::empty()).unwrap()).await?.into_body().bytes(TILE_BYTES).await
    });
    let failed = join_all(tiles).await.iter().filter(|tile| tile.is_err()).count();
    println!("{failed} tiles failed, and the rest took {:.1?}", began.elapsed());
    assert_eq!(failed, 0);
}

#[tokio::test(start_paused = true)]
async fn tiles_are_not_slowed_for_memory_that_long_polls_hold() {
    let mut world = World::new(1, async |_, request: Request<Body>| match &request.uri().path()[..2] {
        "/p" => pending().await,
        "/d" => Response::new(streamed(repeat_with(|| Ok(vec![0; 4096].into())))),
        _ => Response::new(vec![0; TILE_BYTES].into()),
    });
    world.link = LinkSpec { loss: 0.0, ..LinkSpec::city() };
    let phone = world.connected_phone().await;
    let connection = phone.client.connection().unwrap();
    let fetch = |path: &str| {
        let request = Request::get(format!("https://api.test/{path}")).header("priority", "u=5, i");
        let response = connection.send(request.body(Body::empty()).unwrap());
        async { response.await?.into_body().bytes(usize::MAX).await }
    };
    for path in [["poll"; 60].as_slice(), &["download"; 8]].concat() {
        tokio::spawn(fetch(path));
    }
    pass(2000).await;
    let tiles = join_all((0..100).map(|_| fetch("tile"))).await;
    assert_eq!(tiles.iter().filter(|tile| tile.is_err()).count(), 0);
}

/// A server whose paths say how it answers, behind `link`.
async fn scene(link: LinkSpec) -> (World, Phone, Connection) {
    let mut world = World::new(1, async |_, request: Request<Body>| {
        let (head, body) = request.into_parts();
        let mut path = head.uri.path().split('/').skip(1);
        let (kind, number) = (path.next().unwrap(), path.next().unwrap().parse::<usize>().unwrap());
        match kind {
            "poll" => pending().await,
            "events" => Response::new(trickle(["data: x\n\n"; 1000], 1000)),
            "upload" => Response::new(vec![0; body.bytes(usize::MAX).await.map_or(0, |_| number)].into()),
            "after" => {
                pass(number as u64).await;
                Response::new(vec![0; 200].into())
            }
            _ => Response::new(vec![0; number].into()),
        }
    });
    world.link = link;
    let phone = world.connected_phone().await;
    let connection = phone.client.connection().unwrap();
    (world, phone, connection)
}

fn open(
    connection: &Connection,
    path: &str,
    priority: Option<&str>,
    upload: usize,
) -> impl Future<Output = Result<Response<Body>, Error>> + use<> {
    let request = Request::builder().method(if upload > 0 { "PUT" } else { "GET" });
    let request = priority.into_iter().fold(request, |request, value| request.header("priority", value));
    let request =
        request.uri(format!("https://api.test/{path}")).header("authorization", "token".repeat(200));
    connection.send(request.body(vec![0; upload].into()).unwrap())
}

/// How long the slowest of `count` requests takes. Each must be answered with `bytes`.
async fn slowest<F>(count: usize, bytes: usize, send: impl Fn() -> F) -> Duration
where
    F: Future<Output = Result<Response<Body>, Error>>,
{
    let began = Instant::now();
    let one = async |_| send().await.unwrap().into_body().bytes(usize::MAX).await.unwrap().len();
    assert_eq!(join_all((0..count).map(one)).await, vec![bytes; count]);
    println!("{count} requests took {:.3?}", began.elapsed());
    began.elapsed()
}

async fn screen_of_tiles(connection: &Connection) -> Duration {
    slowest(40, 6000, || open(connection, "bytes/6000", Some("u=5"), 0)).await
}

#[tokio::test(start_paused = true)]
async fn event_streams_and_long_polls_do_not_slow_tiles() {
    for path in ["events/0", "poll/0"] {
        let (_world, _phone, connection) = scene(LinkSpec::clean()).await;
        let _open: Vec<_> = (0..80).map(|_| tokio::spawn(open(&connection, path, None, 0))).collect();
        pass(3000).await;
        assert!(screen_of_tiles(&connection).await < Duration::from_millis(550));
    }
}

#[tokio::test(start_paused = true)]
async fn requests_that_wait_for_a_very_slow_link_are_not_rejected() {
    let clean = LinkSpec::clean();
    let link = LinkSpec { rates: Rates { down_kbit: 400, ..clean.rates }, ..clean };
    let (world, _phone, connection) = scene(link).await;
    slowest(170, 6000, || open(&connection, "bytes/6000", Some("u=5"), 0)).await;
    let stats = world.server(0).stats();
    assert_eq!((stats.shed_bulk, stats.shed_interactive), (0, 0));
}

#[tokio::test(start_paused = true)]
async fn two_hundred_requests_wait_for_a_slow_backend_together() {
    let (_world, _phone, connection) = scene(LinkSpec::clean()).await;
    for _ in 0..3 {
        let took = slowest(200, 200, || open(&connection, "after/500", None, 0)).await;
        assert!(took < Duration::from_millis(760));
    }
}

#[tokio::test(start_paused = true)]
async fn large_uploads_do_not_starve_tiles() {
    let (_world, _phone, connection) = scene(LinkSpec::clean()).await;
    let _uploads: Vec<_> =
        (0..4).map(|_| tokio::spawn(open(&connection, "upload/1", None, 2_000_000))).collect();
    pass(2000).await;
    assert!(screen_of_tiles(&connection).await < Duration::from_millis(1600));
}

#[tokio::test(start_paused = true)]
async fn thirty_uploads_on_a_slow_uplink_all_arrive() {
    let (_world, _phone, connection) = scene(LinkSpec::clean()).await;
    slowest(30, 1, || open(&connection, "upload/1", None, 300_000)).await;
}

#[tokio::test(start_paused = true)]
async fn unread_responses_do_not_slow_tiles() {
    let (_world, _phone, connection) = scene(LinkSpec::clean()).await;
    let _unread = join_all((0..2).map(|_| open(&connection, "bytes/5000000", None, 0))).await;
    pass(8000).await;
    assert!(screen_of_tiles(&connection).await < Duration::from_millis(550));
}
