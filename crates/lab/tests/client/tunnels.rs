//! No request fails for a tunnel, a restarted edge or a network that drops some of UDP. All settings are the defaults.

use std::sync::atomic::AtomicU32;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use futures_util::future::join_all;
use http::{Request, Response, Version};
use larkwire::payment::{Stamp, Verdict};
use larkwire::proto::Config;
use larkwire::server::Interim;
use larkwire::{Body, Error, ErrorKind, Outcome, Timeouts};
use larkwire_lab::link::LinkSpec;
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use tokio::time::Instant;

use crate::network::Packet;
use crate::payments::verdict;
use crate::suspicion::enter_tunnel;
use crate::world::{Phone, Visit, World, address, get, ok, pass, post, stamp, trickle, unkeyed_post};

const SECOND: Duration = Duration::from_secs(1);
const LARGE: usize = 100_000;

async fn serve(request: Request<Body>) -> Response<Body> {
    match request.uri().path() {
        "/events" => {
            let events = Response::builder().header("content-type", "text/event-stream");
            events.body(trickle(["e"; 90], 1000)).unwrap()
        }
        "/large" => Response::new(vec![7; LARGE].into()),
        "/upload" => {
            let body = request.into_body().bytes(usize::MAX).await.unwrap_or_default();
            Response::new(body.len().to_string().into())
        }
        _ => {
            pass(1000).await;
            ok()
        }
    }
}

fn world(edges: usize) -> World {
    let mut world = World::new(edges, async |_, request| serve(request).await).on_both_wires();
    // As an edge does.
    let mut protocol = Config::server();
    protocol.extra_settings = Stamp::to_settings(Some(stamp(1)));
    protocol.timeouts.body_stall = 60 * SECOND;
    (0..edges).for_each(|edge| world.start_with(edge, |builder| builder.protocol(protocol.clone())));
    world
}

fn read(path: &str) -> Request<Body> {
    Request::get(format!("https://api.test{path}")).body(Body::empty()).unwrap()
}

fn upload(body: impl Into<Body>) -> Request<Body> {
    Request::post("https://api.test/upload").body(body.into()).unwrap()
}

async fn version(phone: &Phone) -> Version {
    phone.client.send(get()).await.unwrap().version()
}

#[tokio::test(start_paused = true)]
async fn every_kind_of_request_outlasts_a_tunnel_and_runs_once() {
    for (edges, tunnel_ms) in [(1, 12_000), (3, 12_000), (1, 40_000), (3, 40_000), (3, 55_000)] {
        let mut world = world(edges);
        world.link = LinkSpec::city();
        let phone = world.connected_phone().await;
        let requests = || [get(), post(), unkeyed_post(), read("/events"), upload(trickle(["a"; 60], 1000))];
        let before = requests().map(|request| phone.fetch(request));
        let meanwhile = async {
            pass(5000).await;
            requests().map(|request| phone.fetch(request))
        };
        let ((), meanwhile) = tokio::join!(enter_tunnel(&phone, 700, tunnel_ms), meanwhile);
        for fetches in [before, meanwhile] {
            let bodies = join_all(fetches).await.into_iter().map(|fetched| fetched.unwrap().unwrap());
            assert_eq!(Vec::from_iter(bodies), ["ok", "ok", "ok", &"e".repeat(90), "60"], "{tunnel_ms} ms");
        }
        assert_eq!(world.seen().len(), 10, "{edges} edges, {tunnel_ms} ms");
    }
}

#[tokio::test(start_paused = true)]
async fn the_app_sees_a_tunnel_as_offline_and_a_dead_edge_as_nothing() {
    for is_connected in [true, false] {
        let mut world = world(2);
        let phone = if is_connected { world.connected_phone().await } else { world.phone() };
        let mut offline = phone.client.offline();
        phone.radio.set_in_tunnel(true);
        let (entered, waiting) = (Instant::now(), phone.fetch(get()));
        offline.wait_for(|is_offline| *is_offline).await.unwrap();
        assert!((SECOND..3 * SECOND).contains(&entered.elapsed()), "{:?}", entered.elapsed());
        pass(20_000).await;
        assert!(!offline.has_changed().unwrap());

        phone.radio.set_in_tunnel(false);
        let left = Instant::now();
        offline.wait_for(|is_offline| !is_offline).await.unwrap();
        assert!(left.elapsed() < SECOND / 2, "{:?}", left.elapsed());
        waiting.await.unwrap().unwrap();

        world.kill(phone.edge());
        phone.fetch(get()).await.unwrap().unwrap();
        assert!(!offline.has_changed().unwrap());
    }
}

#[tokio::test(start_paused = true)]
async fn little_is_sent_while_offline_and_nothing_once_no_request_waits() {
    assert!(bytes_a_second_while_offline(1000).await < 600);
    // The handshake's last flight is then repeated too.
    assert!(bytes_a_second_while_offline(0).await < 1050);
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "known bug F1288")]
async fn under_480_bytes_a_second_are_sent_while_offline_or_900_after_a_handshake() {
    for _ in 0..10 {
        let rates = [bytes_a_second_while_offline(1000).await, bytes_a_second_while_offline(0).await];
        assert!(rates[0] < 480 && rates[1] < 900, "known bug F1288: {rates:?}");
    }
}

async fn bytes_a_second_while_offline(connected_ms: u64) -> u64 {
    let world = world(3);
    let phone = world.connected_phone().await;
    pass(connected_ms).await;
    phone.radio.set_in_tunnel(true);
    let mut fetches = Vec::new();
    let mut ask_for = async |seconds| {
        for _ in 0..seconds * 10 {
            fetches.push(phone.fetch(get()));
            pass(100).await;
        }
    };
    ask_for(15).await;
    let (before, packets) = (phone.radio.bytes_sent(), phone.radio.packets_sent());
    ask_for(40).await;
    let rate = (phone.radio.bytes_sent() - before) / 40;
    let packets = (phone.radio.packets_sent() - packets) / 40;
    println!(
        "{packets} packets and {rate} bytes a second go into a tunnel, with {} hellos",
        phone.radio.hellos_sent()
    );

    fetches.iter().for_each(|fetch| fetch.abort());
    pass(3000).await;
    let sent = phone.radio.packets_sent();
    pass(600_000).await;
    assert_eq!((phone.radio.packets_sent(), phone.client.is_offline()), (sent, false));
    rate
}

#[tokio::test(start_paused = true)]
async fn the_end_of_an_outage_of_minutes_is_noticed_soon() {
    for seconds in (110..116).chain(500..506) {
        let mut world = world(3);
        let phone = world.connected_phone().await;
        pass(1000).await;
        let other = (phone.edge() + 1) % 3;
        (0..3).for_each(|edge| world.kill(edge));
        let mut sent = Vec::new();
        for _ in 0..seconds {
            drop(phone.fetch(get()));
            sent.push(phone.radio.bytes_sent());
            pass(1000).await;
        }
        let rate = (phone.radio.bytes_sent() - sent[seconds - 20]) / 20;
        world.start(other);
        let back = Instant::now();
        phone.fetch(get()).await.unwrap().unwrap();
        // The answer itself takes a second.
        assert!(back.elapsed() < 3 * SECOND, "{:?} after {seconds} s", back.elapsed());
        // After five minutes the connection has ended, and dials repeat their hellos.
        assert!(seconds > 300 || rate < 200, "{rate} bytes a second");
    }
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "known bug F1367")]
async fn little_is_sent_once_an_outage_has_ended_the_connection() {
    let mut world = world(3);
    let phone = world.connected_phone().await;
    (0..3).for_each(|edge| world.kill(edge));
    let mut sent = Vec::new();
    for _ in 0..500 {
        drop(phone.fetch(get()));
        sent.push(phone.radio.bytes_sent());
        pass(1000).await;
    }
    let rate = (phone.radio.bytes_sent() - sent[400]) / 100;
    assert!(rate < 1000, "known bug F1367: {rate} bytes a second");
}

#[tokio::test(start_paused = true)]
async fn after_a_tunnel_writes_leave_first_and_then_the_newest_tiles() {
    let world = world(1);
    let phone = world.connected_phone().await;
    let ask = async {
        let mut fetches = vec![phone.fetch(get())];
        pass(5000).await;
        for number in 0..50 {
            let request = Request::builder().uri(format!("https://api.test/{number}"));
            let request =
                if number % 10 == 9 { request.method("PUT") } else { request.header("priority", "u=5") };
            fetches.push(phone.fetch(request.body(Body::empty()).unwrap()));
            pass(100).await;
        }
        join_all(fetches).await
    };
    let ((), fetched) = tokio::join!(enter_tunnel(&phone, 0, 12_000), ask);
    assert!(fetched.into_iter().all(|fetched| fetched.unwrap().is_ok()));
    let order =
        Vec::from_iter(world.seen().iter().filter_map(|(_, head)| head.uri.path()[1..].parse::<u32>().ok()));
    let rank = |number: &u32| if number % 10 == 9 { *number } else { 100 - number };
    assert!(order.len() == 50 && order.is_sorted_by_key(rank), "{order:?}");
}

#[tokio::test(start_paused = true)]
async fn a_request_with_no_deadline_ends_at_the_idle_timeout() {
    for is_connected in [true, false] {
        let world = world(2);
        let phone = if is_connected { world.connected_phone().await } else { world.phone() };
        phone.radio.set_in_tunnel(true);
        let entered = Instant::now();
        let fetches = [get(), post(), unkeyed_post()].map(|mut request| {
            request.extensions_mut().insert(Timeouts { head: Duration::MAX, body_stall: Duration::MAX });
            phone.fetch(request)
        });
        assert!(join_all(fetches).await.into_iter().all(|fetched| fetched.unwrap().is_err()));
        assert!((299..=301).contains(&entered.elapsed().as_secs()), "{:?}", entered.elapsed());
    }
}

#[tokio::test(start_paused = true)]
async fn a_write_at_a_dead_edge_ends_after_ten_seconds_in_reach_of_another() {
    for tunnel_ms in [0, 30_000] {
        let mut world = world(2);
        let phone = world.connected_phone().await;
        let caught = phone.fetch(unkeyed_post());
        pass(500).await;
        world.kill(phone.edge());
        enter_tunnel(&phone, 0, tunnel_ms).await;
        let in_reach = Instant::now();
        let error = caught.await.unwrap().unwrap_err();
        assert_eq!((error.outcome(), error.kind()), (Outcome::OutcomeUnknown, ErrorKind::Silent));
        assert!((9..12).contains(&in_reach.elapsed().as_secs()), "{:?}", in_reach.elapsed());
    }
}

async fn timed_write(phone: &Phone) -> Result<Duration, Error> {
    let began = Instant::now();
    phone.fetch(upload("1")).await.unwrap().map(|_| began.elapsed())
}

#[tokio::test(start_paused = true)]
async fn a_write_after_a_rest_is_not_sent_to_an_edge_that_has_restarted() {
    for rest_ms in [2500, 9000, 60_000, 290_000] {
        let mut world = world(1);
        world.link = LinkSpec::city();
        let phones = join_all((0..30).map(|_| world.connected_phone())).await;
        assert!(join_all(phones.iter().map(timed_write)).await.iter().all(Result::is_ok));
        pass(rest_ms).await;
        world.kill(0);
        world.start(0);
        pass(1000).await;
        let written = join_all(phones.iter().map(timed_write)).await;
        assert!(written.iter().all(Result::is_ok), "after {rest_ms} ms: {written:?}");
        assert_eq!(world.seen().len(), 60);
    }
}

#[tokio::test(start_paused = true)]
async fn writes_at_the_apps_usual_pace_are_not_held() {
    for gap_ms in [500, 1000, 4000, 8000] {
        let world = world(1);
        let phone = world.connected_phone().await;
        for number in 0..10 {
            let took = timed_write(&phone).await.unwrap();
            assert!(
                number == 1 || took < world.link.rtt * 3 / 2,
                "{took:?} for write {number}, {gap_ms} ms apart"
            );
            pass(gap_ms).await;
        }
    }
}

#[tokio::test(start_paused = true)]
async fn nor_are_writes_at_random_moments_from_an_app_that_connected_ahead() {
    let world = world(1);
    let held = join_all((0..50).map(async |seed| {
        let mut random = StdRng::seed_from_u64(seed);
        let phone = world.connected_phone().await;
        pass(5000).await;
        let mut held = 0;
        for _ in 0..40 {
            pass((-1000.0 * (1.0 - random.random::<f64>()).ln()) as u64).await;
            held += usize::from(timed_write(&phone).await.unwrap() > world.link.rtt * 3 / 2);
        }
        held
    }));
    let held: usize = held.await.iter().sum();
    assert!(held <= 10, "{held} of 2,000 were held, which would set their p99");
}

type Firewall = fn(&Packet) -> bool;

/// Each passes a handshake, and then drops some kind of packet.
const PATHS: [(&str, Firewall); 6] = [
    ("a flow's first 16 kB", |packet| packet.flow_bytes < 16_000),
    ("a flow's first 25 packets", |packet| packet.flow_packets < 25),
    ("only short packets down", |packet| packet.is_handshake || packet.is_upward || packet.bytes < 600),
    ("only short packets up", |packet| packet.is_handshake || !packet.is_upward || packet.bytes < 600),
    ("no marked packets", |packet| !packet.is_marked),
    ("no marked packets after 20", |packet| !packet.is_marked || packet.flow_packets < 20),
];

#[tokio::test(start_paused = true)]
async fn a_path_that_drops_some_kind_of_packet_is_appeased_or_left_for_tcp() {
    for (name, passes) in PATHS {
        for edges in [1, 3] {
            for is_upload in [false, true] {
                let world = world(edges);
                let phone = world.phone();
                phone.radio.set_firewall(Some(passes));
                let began = Instant::now();
                if is_upload {
                    let mut request = upload(vec![7; LARGE]);
                    request.extensions_mut().insert(larkwire::client::Keyed);
                    assert_eq!(phone.fetch(request).await.unwrap().unwrap(), LARGE.to_string(), "{name}");
                } else {
                    assert_eq!(phone.fetch(read("/large")).await.unwrap().unwrap().len(), LARGE, "{name}");
                }
                let (took, stats) = (began.elapsed(), phone.client.stats());
                println!("{name}, {edges} edges, upload: {is_upload}: {took:?}, {stats:?}");
                assert!(took < 10 * SECOND, "{name}: {took:?}");
            }
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_path_that_starts_to_drop_marked_packets_loses_no_write() {
    let world = world(1);
    let phone = world.connected_phone().await;
    timed_write(&phone).await.unwrap();
    phone.radio.set_firewall(Some(|packet| !packet.is_marked));
    assert!(timed_write(&phone).await.unwrap() < 5 * SECOND);
    assert_eq!(version(&phone).await, Version::HTTP_3);
}

#[tokio::test(start_paused = true)]
async fn a_phone_returns_to_quic_once_its_flows_are_no_longer_cut() {
    let world = world(1);
    let phone = world.phone();
    phone.radio.set_firewall(Some(PATHS[0].1));
    phone.fetch(read("/large")).await.unwrap().unwrap();
    assert_eq!(version(&phone).await, Version::HTTP_2);
    phone.radio.set_firewall(None);
    let mended = Instant::now();
    while version(&phone).await == Version::HTTP_2 {
        assert!(mended.elapsed() < 40 * SECOND);
    }
}

#[tokio::test(start_paused = true)]
async fn loss_and_fades_send_no_phone_to_tcp() {
    for link in [LinkSpec::city(), LinkSpec::rural()] {
        let mut world = world(2);
        world.link = link;
        let moved = join_all((0..40).map(async |_| {
            let phone = world.connected_phone().await;
            let events = phone.fetch(read("/events"));
            while !events.is_finished() {
                timed_write(&phone).await.unwrap();
                pass(700).await;
            }
            version(&phone).await != Version::HTTP_3
        }));
        assert!(!moved.await.contains(&true));
    }
}

#[tokio::test(start_paused = true)]
async fn a_fade_at_any_moment_of_the_handshake_loses_no_write() {
    for edges in [1, 2] {
        for (after_ms, for_ms) in (0..300).step_by(15).flat_map(|ms| [(ms, 2500), (ms, 8000)]) {
            let world = world(edges);
            let phone = world.phone();
            let (written, ()) = tokio::join!(timed_write(&phone), enter_tunnel(&phone, after_ms, for_ms));
            let took = written.unwrap_or_else(|error| panic!("{for_ms} ms from {after_ms}: {error}"));
            assert!(took < Duration::from_millis(for_ms + 1500), "{for_ms} ms from {after_ms}: {took:?}");
            assert_eq!(world.seen().len(), 1);
        }
    }
}

#[tokio::test(start_paused = true)]
async fn nor_does_a_tunnel() {
    for edges in [1, 2] {
        for (after_ms, for_ms) in (0..300).step_by(30).flat_map(|ms| [(ms, 12_000), (ms, 40_000)]) {
            let world = world(edges);
            let phone = world.phone();
            let (written, ()) = tokio::join!(timed_write(&phone), enter_tunnel(&phone, after_ms, for_ms));
            let took = written.unwrap_or_else(|error| panic!("{for_ms} ms from {after_ms}: {error}"));
            assert!(took < Duration::from_millis(for_ms + 1500), "{for_ms} ms from {after_ms}: {took:?}");
            assert_eq!(world.seen().len(), 1);
        }
    }
}

#[tokio::test(start_paused = true)]
async fn uploads_leave_a_path_that_lets_udp_only_trickle() {
    let mut world = world(1);
    world.link.rates.up_kbit = 200;
    let phone = world.connected_phone().await;
    let mut times = Vec::new();
    for _ in 0..3 {
        let began = Instant::now();
        assert_eq!(phone.fetch(upload(vec![7; 200_000])).await.unwrap().unwrap(), "200000");
        times.push(began.elapsed());
    }
    assert!(times[0] > 7 * SECOND && times[1].max(times[2]) < 2 * SECOND, "{times:?}");
    assert_eq!(world.seen().len(), 3);
}

#[tokio::test(start_paused = true)]
async fn an_app_that_itself_sends_only_a_trickle_stays_on_quic() {
    let far = |ms| LinkSpec { rtt: Duration::from_millis(ms), ..LinkSpec::clean() };
    for link in [LinkSpec::clean(), LinkSpec::city(), far(550), far(650), far(800)] {
        let mut world = world(1);
        world.link = link;
        let phone = world.connected_phone().await;
        let mut reports = Vec::new();
        for _ in 0..400 {
            reports.push(phone.fetch(upload(vec![7; 1000])));
            pass(50).await;
        }
        assert!(join_all(reports).await.into_iter().all(|sent| sent.unwrap().unwrap() == "1000"));
        assert!(world.seen().iter().all(|(_, head)| head.version == Version::HTTP_3));
    }
}

#[tokio::test(start_paused = true)]
async fn a_write_is_answered_soon_after_a_pause_though_a_run_of_losses_follows() {
    static TO_LOSE: AtomicU32 = AtomicU32::new(6);
    let world = World::new(1, async |_, _| {
        pass(300).await;
        ok()
    });
    let phone = world.connected_phone().await;
    phone.fetch(unkeyed_post()).await.unwrap().unwrap();
    world.internet.pause(address(0));
    let write = phone.fetch(unkeyed_post());
    pass(8000).await;
    world.internet.resume(address(0));
    let woke = Instant::now();
    pass(290).await;
    phone.radio.set_firewall(Some(|packet| {
        packet.is_upward || TO_LOSE.fetch_update(Relaxed, Relaxed, |left| left.checked_sub(1)).is_err()
    }));
    write.await.unwrap().unwrap();
    assert!(woke.elapsed() < 3 * SECOND / 2, "{:?}", woke.elapsed());
}

/// The first `sick` of three edges act as an edge does whose backends answer nothing for 20 s.
fn sick_world(sick: usize) -> World {
    let recovery = Instant::now() + 20 * SECOND;
    World::new(3, move |visit: Visit, request: Request<Body>| async move {
        if visit.edge < sick && Instant::now() < recovery {
            if !request.method().is_safe() {
                return verdict(Verdict::Unavailable);
            }
            request.extensions().get::<Interim>().unwrap().say_sick();
            tokio::time::sleep_until(recovery).await;
        }
        ok()
    })
}

#[tokio::test(start_paused = true)]
async fn a_read_or_a_write_takes_its_phone_from_sick_edges_to_one_that_serves() {
    for sick in [1, 2] {
        for request in [get, unkeyed_post].repeat(5) {
            let world = sick_world(sick);
            let phone = world.phone_at(0).await;
            let began = Instant::now();
            assert_eq!(phone.fetch(request()).await.unwrap().unwrap(), "ok");
            assert!(
                began.elapsed() < 2 * SECOND && phone.edge() >= sick,
                "{sick} sick: {:?}",
                began.elapsed()
            );
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_read_that_at_first_has_no_way_round_a_sick_edge_takes_one_that_opens_later() {
    let world = sick_world(1);
    let phone = world.phone_of([0], |builder| builder);
    let read = phone.fetch(get());
    pass(1000).await;
    phone.client.set_edges([address(0), address(1)]).unwrap();
    let opened = Instant::now();
    assert_eq!(read.await.unwrap().unwrap(), "ok");
    assert!(opened.elapsed() < SECOND, "{:?}", opened.elapsed());
}

#[tokio::test(start_paused = true)]
async fn a_phone_stays_and_loses_no_read_while_all_edges_are_sick() {
    let world = sick_world(3);
    let phone = world.phone_at(0).await;
    let mut reads = Vec::new();
    for _ in 0..10 {
        reads.push(phone.fetch(get()));
        let refused = phone.fetch(unkeyed_post());
        pass(1000).await;
        assert_eq!(phone.edge(), 0);
        drop(refused);
    }
    assert_eq!(phone.fetch(unkeyed_post()).await.unwrap().unwrap_err().outcome(), Outcome::NotProcessed);
    assert!(phone.client.stats().dials <= 3, "{:?}", phone.client.stats());
    assert!(join_all(reads).await.into_iter().all(|read| read.unwrap().is_ok()));
}

#[tokio::test(start_paused = true)]
async fn a_drain_waits_for_a_vanished_phone_only_briefly() {
    // With no request, with a response on its way, and with one that has been for long.
    for (asks, wait_ms, limit) in [(false, 0, 4), (true, 0, 17), (true, 20_000, 4)] {
        let world = world(1);
        let phone = world.connected_phone().await;
        let _open = asks.then(|| phone.fetch(get()));
        pass(500).await;
        phone.radio.set_in_tunnel(true);
        pass(wait_ms).await;
        let began = Instant::now();
        world.drain(0).await;
        assert!(began.elapsed() < limit * SECOND, "{asks}, {wait_ms}: {:?}", began.elapsed());
    }
}

#[tokio::test(start_paused = true)]
async fn a_tunnel_during_a_drain_loses_no_answer_and_no_later_write() {
    let mut world = world(1);
    let (busy, idle) = (world.connected_phone().await, world.connected_phone().await);
    let caught = busy.fetch(unkeyed_post());
    pass(300).await;
    tokio::join!(world.drain(0), enter_tunnel(&busy, 0, 12_000), enter_tunnel(&idle, 0, 12_000));
    assert_eq!(caught.await.unwrap().unwrap(), "ok");
    world.start(0);
    timed_write(&idle).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn a_drain_keeps_the_answer_to_a_write_through_any_tunnel_within_its_limit() {
    for (drain_ms, tunnel_ms) in [(0, 25_000), (20_000, 45_000)] {
        let mut world = world(1);
        let phone = world.connected_phone().await;
        let caught = phone.fetch(unkeyed_post());
        pass(300).await;
        let restart = async {
            pass(drain_ms).await;
            world.drain(0).await;
            world.start(0);
        };
        tokio::join!(restart, enter_tunnel(&phone, 0, tunnel_ms));
        assert_eq!(caught.await.unwrap().unwrap(), "ok");
    }
}

#[tokio::test(start_paused = true)]
async fn a_drain_does_not_wait_for_phones_that_closed_while_their_edge_was_deaf() {
    let world = world(2);
    let phones = join_all((0..10).map(|_| world.phone_at(0))).await;
    let caught = Vec::from_iter(phones.iter().map(|phone| phone.fetch(unkeyed_post())));
    pass(700).await;
    world.internet.deafen(address(0));
    join_all(caught).await;
    pass(15_000).await;
    world.internet.restore_hearing(address(0));
    let began = Instant::now();
    world.drain(0).await;
    assert!(began.elapsed() < 3 * SECOND, "{:?}", began.elapsed());
}

#[tokio::test(start_paused = true)]
async fn a_detour_returns_to_the_other_edge_after_that_has_restarted() {
    let recovery = Instant::now() + 10 * SECOND;
    let mut world = World::new(2, move |visit: Visit, _| async move {
        if visit.edge == 1 && Instant::now() >= recovery { ok() } else { verdict(Verdict::Unavailable) }
    });
    let phone = world.phone_at(0).await;
    for tick in 0..40 {
        match tick {
            10 => world.kill(1),
            30 => world.start(1),
            _ => drop(phone.fetch(post())),
        }
        pass(300).await;
    }
    assert_eq!(phone.fetch(post()).await.unwrap().unwrap(), "ok");
}
