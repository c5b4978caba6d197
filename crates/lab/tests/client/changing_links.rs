//! What a link was like a moment ago must not decide how the client behaves now.

use std::time::Duration;

use futures_util::future::join_all;
use http::{Request, Response};
use larkwire::proto::Config;
use larkwire::{Body, Outcome, Timeouts};
use larkwire_lab::link::{LinkSpec, Rates};
use tokio::time::{Instant, advance, timeout};

use crate::world::{Phone, Visit, World, address, get, ok, pass, slowly, unkeyed_post};

pub(crate) async fn swallow(_: Visit, request: Request<Body>) -> Response<Body> {
    _ = request.into_body().bytes(usize::MAX).await;
    ok()
}

pub(crate) fn upload(bytes: usize) -> Request<Body> {
    Request::post("https://api.test/photos").body(vec![7; bytes].into()).unwrap()
}

async fn is_served_within(phone: &Phone, seconds: u64) -> bool {
    timeout(Duration::from_secs(seconds), phone.fetch(get())).await.is_ok_and(|read| read.unwrap().is_ok())
}

#[tokio::test(start_paused = true)]
async fn a_suspension_is_no_round_trip_and_does_not_keep_a_phone_at_a_dead_edge() {
    for seconds in [2, 4, 6, 60] {
        let mut world = World::new(2, swallow);
        let phone = world.connected_phone().await;
        pass(2000).await;
        let read = phone.fetch(get());
        phone.radio.suspend_sockets();
        pass(100).await;
        world.kill(phone.edge());
        advance(Duration::from_secs(seconds)).await;
        pass(1).await;
        phone.radio.resume_sockets();
        read.await.unwrap().unwrap();
        assert!(is_served_within(&phone, 2).await, "after {seconds} s");
    }
}

#[tokio::test(start_paused = true)]
async fn a_dead_edge_is_left_though_round_trips_were_long_or_have_become_so() {
    for (before_ms, after_ms, seconds) in [(1700, 0, 7), (4000, 0, 14), (1700, 1700, 20), (0, 1700, 20)] {
        let mut world = World::new(2, swallow);
        let phone = world.connected_phone().await;
        phone.radio.set_place(move |_| Duration::from_millis(before_ms));
        for _ in 0..4 {
            phone.fetch(get()).await.unwrap().unwrap();
        }
        phone.radio.set_place(move |_| Duration::from_millis(after_ms));
        world.kill(phone.edge());
        assert!(is_served_within(&phone, seconds).await, "from {before_ms} to {after_ms} ms more");
    }
}

#[tokio::test(start_paused = true)]
async fn an_upload_that_begins_in_a_tunnel_on_a_lossy_link_is_not_slowed_after_it() {
    let mut world = World::new(1, swallow);
    let rates = Rates { up_kbit: 10_000, down_kbit: 10_000 };
    world.link = LinkSpec { rtt: Duration::from_millis(150), loss: 0.07, rates, ..LinkSpec::clean() };
    let slow_upload = async |tunnel_ms| {
        let mut times = join_all((0..20).map(async |_| {
            let phone = world.connected_phone().await;
            for _ in 0..10 {
                phone.fetch(upload(500)).await.unwrap().unwrap();
                pass(200).await;
            }
            phone.radio.set_in_tunnel(tunnel_ms > 0);
            let photo = phone.fetch(upload(500_000));
            pass(tunnel_ms).await;
            phone.radio.set_in_tunnel(false);
            let left = Instant::now();
            photo.await.unwrap().unwrap();
            left.elapsed()
        }))
        .await;
        times.sort();
        times[17]
    };
    let usual = slow_upload(0).await;
    for tunnel_ms in [1000, 3000, 20_000] {
        let time = slow_upload(tunnel_ms).await;
        assert!(
            time < usual + Duration::from_millis(1500),
            "{time:?} after {tunnel_ms} ms, against {usual:?}"
        );
    }
}

#[tokio::test(start_paused = true)]
async fn an_upload_that_moves_steadily_outlasts_the_limit_on_its_answer() {
    for bytes in (200_000..240_000).step_by(8000) {
        let mut world = World::new(1, async |visit, request| {
            let response = swallow(visit, request).await;
            pass(3000).await;
            response
        });
        world.link.rates.up_kbit = 64;
        world.link.queue = Duration::from_secs(1);
        let mut photo = upload(bytes);
        photo.extensions_mut().insert(Timeouts { head: Duration::from_secs(5), ..Timeouts::default() });
        assert_eq!(world.connected_phone().await.fetch(photo).await.unwrap().unwrap(), "ok");
    }
}

#[tokio::test(start_paused = true)]
async fn a_tunnel_is_no_stall_of_a_download_but_a_reader_that_stops_is() {
    const BYTES: usize = 20_000_000;
    for is_tunnel in [true, false] {
        let mut world = World::new(1, async |_, _| Response::new(vec![7; BYTES].into()));
        let timeouts = Timeouts { body_stall: Duration::from_secs(60), ..Timeouts::default() };
        world.start_with(0, |builder| builder.protocol(Config { timeouts, ..Config::server() }));
        let phone = world.connected_phone().await;
        let body = phone.client.connection().unwrap().send(patient_get()).await.unwrap().into_body();
        let download = tokio::spawn(async move {
            pass(if is_tunnel { 0 } else { 70_000 }).await;
            body.bytes(BYTES).await
        });
        pass(2000).await;
        phone.radio.set_in_tunnel(is_tunnel);
        pass(70_000).await;
        phone.radio.set_in_tunnel(false);
        assert_eq!(download.await.unwrap().is_ok(), is_tunnel);
    }
}

fn patient_get() -> Request<Body> {
    let mut request = get();
    request.extensions_mut().insert(Timeouts { body_stall: Duration::from_secs(75), ..Timeouts::default() });
    request
}

#[tokio::test(start_paused = true)]
async fn an_apps_silence_limit_holds_in_a_second_outage_too() {
    let world = World::new(1, swallow);
    let phone = world.phone_of([0], |builder| builder.silence_limit(Duration::from_secs(10)));
    phone.client.connect().await.unwrap();
    phone.radio.set_in_tunnel(true);
    let read = phone.fetch(get());
    pass(5000).await;
    phone.radio.set_in_tunnel(false);
    read.await.unwrap().unwrap();
    pass(60_000).await;
    phone.radio.set_in_tunnel(true);
    let entered = Instant::now();
    phone.fetch(get()).await.unwrap().unwrap_err();
    assert_eq!(entered.elapsed().as_secs(), 10);
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "known bug F1115")]
async fn a_write_over_tcp_that_a_new_network_has_cut_off_ends_long_before_its_deadline() {
    let world = World::new(1, slowly).on_both_wires();
    let phone = world.phone();
    phone.radio.set_firewall(Some(|_| false));
    phone.client.connect().await.unwrap();
    let write = phone.fetch(unkeyed_post());
    pass(500).await;
    phone.radio.switch_network();
    phone.client.network_changed();
    let changed = Instant::now();
    assert_eq!(write.await.unwrap().unwrap_err().outcome(), Outcome::OutcomeUnknown);
    assert!((10..15).contains(&changed.elapsed().as_secs()), "known bug F1115: {:?}", changed.elapsed());
}

#[tokio::test(start_paused = true)]
async fn a_write_over_tcp_outlasts_a_tunnel_that_the_app_reports() {
    for warning_ms in [0, 700] {
        let world = World::new(1, slowly).on_both_wires();
        let phone = world.phone();
        phone.radio.set_firewall(Some(|_| false));
        phone.client.connect().await.unwrap();
        let write = phone.fetch(unkeyed_post());
        pass(200).await;
        phone.client.network_changed();
        // With a warning, this connects before the tunnel.
        let client = phone.client.clone();
        tokio::spawn(async move { client.connect().await });
        pass(warning_ms).await;
        phone.radio.set_in_tunnel(true);
        pass(40_000).await;
        phone.radio.set_in_tunnel(false);
        assert_eq!(write.await.unwrap().unwrap(), "ok");
    }
}

/// How long a read over TCP takes to leave a frozen edge, after one that took its backend `backend_ms`.
async fn failover_after_a_handshake(tunnel_ms: u64, backend_ms: u64) -> Duration {
    let world = World::new(2, move |visit: Visit, _| async move {
        pass(if visit.earlier == 0 { backend_ms } else { 0 }).await;
        ok()
    });
    let world = world.on_both_wires();
    let phone = world.phone();
    phone.radio.set_firewall(Some(|_| false));
    phone.radio.set_in_tunnel(tunnel_ms > 0);
    let first = phone.fetch(get());
    pass(tunnel_ms).await;
    phone.radio.set_in_tunnel(false);
    first.await.unwrap().unwrap();
    world.internet.pause(address(phone.edge()));
    let frozen = Instant::now();
    phone.fetch(get()).await.unwrap().unwrap();
    frozen.elapsed()
}

#[tokio::test(start_paused = true)]
async fn a_tunnel_in_a_tcp_handshake_does_not_delay_a_later_failover() {
    for backend_ms in [0, 5000] {
        let usual = failover_after_a_handshake(0, backend_ms).await;
        for tunnel_ms in [3000, 6000, 9000] {
            let took = failover_after_a_handshake(tunnel_ms, backend_ms).await;
            assert!(
                took < usual + Duration::from_millis(500),
                "{tunnel_ms}, {backend_ms}: {took:?}, {usual:?}"
            );
        }
    }
}

/// A kernel that begins at 0.2 s retransmits after 6.2, 12.6, 25.4 and 51 s, and so misses a gap after 8.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "known bug F1588")]
async fn a_write_over_tcp_outlasts_a_tunnel_with_a_moments_signal() {
    let write_in_a_tunnel = async |has_gap: bool| {
        let world = World::new(1, slowly).on_both_wires();
        let phone = world.phone();
        phone.radio.set_firewall(Some(|_| false));
        phone.client.connect().await.unwrap();
        phone.radio.set_in_tunnel(true);
        phone.radio.set_backed_off(true);
        let write = phone.fetch(unkeyed_post());
        pass(8000).await;
        phone.radio.set_in_tunnel(!has_gap);
        pass(1000).await;
        phone.radio.set_in_tunnel(true);
        pass(36_000).await;
        phone.radio.set_in_tunnel(false);
        pass(6000).await;
        phone.radio.set_backed_off(false);
        write.await.unwrap()
    };
    assert_eq!(write_in_a_tunnel(false).await.unwrap(), "ok");
    assert_eq!(write_in_a_tunnel(true).await.expect("known bug F1588"), "ok");
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "known bug F1080")]
async fn the_last_tiles_of_a_burst_that_outlasts_their_limits_arrive() {
    // The second burst does not fit the edge's buffer.
    for (tiles, bytes, down_kbit) in [(60, 50_000, 240), (200, 40_000, 400), (300, 4000, 64)] {
        let mut world = World::new(1, move |_, _| std::future::ready(Response::new(vec![7; bytes].into())));
        world.link.rates.down_kbit = down_kbit;
        let phone = world.connected_phone().await;
        let ended = join_all((0..tiles).map(|_| phone.fetch(get()))).await;
        let whole = ended.iter().filter(|tile| matches!(tile, Ok(Ok(body)) if body.len() == bytes));
        assert_eq!(whole.count(), tiles, "known bug F1080");
    }
}

/// Sends 60 requests at once on a link of 240 kbit/s, and counts those that fail. The first few fit any limit.
async fn failures_in_a_burst(request: impl Fn() -> Request<Body>, response_bytes: usize) -> usize {
    let mut world = World::new(1, move |visit, request| async move {
        swallow(visit, request).await.map(|_| vec![7; response_bytes].into())
    });
    world.link.rates.down_kbit = 240;
    world.link.rates.up_kbit = 240;
    let phone = world.connected_phone().await;
    let ended = join_all((0..60).map(|_| phone.fetch(request()))).await;
    assert!(ended[..3].iter().all(|end| matches!(end, Ok(Ok(_)))));
    ended.into_iter().filter_map(|end| end.unwrap().err()).count()
}

fn tile(limit_seconds: u64) -> Request<Body> {
    let limit = Duration::from_secs(limit_seconds);
    let mut request = get();
    request.extensions_mut().insert(Timeouts { head: limit, body_stall: limit });
    request
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "known bug F1080")]
async fn the_last_tiles_of_a_burst_arrive_under_a_limit_of_30_seconds() {
    assert_eq!(failures_in_a_burst(|| tile(30), 50_000).await, 0, "known bug F1080");
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "known bug F1080")]
async fn the_last_tiles_of_a_burst_arrive_under_a_short_limit() {
    assert_eq!(failures_in_a_burst(|| tile(15), 5000).await, 0);
    assert_eq!(failures_in_a_burst(|| tile(15), 50_000).await, 0, "known bug F1080");
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "known bug F1080")]
async fn the_last_uploads_of_a_burst_that_outlasts_their_limits_arrive() {
    assert_eq!(failures_in_a_burst(|| upload(5000), 2).await, 0);
    assert_eq!(failures_in_a_burst(|| upload(50_000), 2).await, 0, "known bug F1080");
}
