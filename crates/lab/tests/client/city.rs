//! Faults under the rush-hour workload, on links that lose 8% of packets. Run with `--nocapture` for figures.

use std::net::SocketAddr;
use std::time::Duration;

use bytes::Bytes;
use futures_util::future::join_all;
use http::uri::Authority;
use http::{Request, Response};
use larkwire::client::{Attempts, SafeToRunLate};
use larkwire::{Body, Client};
use larkwire_lab::link::LinkSpec;
use larkwire_lab::workload::{self, Generator, Kind, Workload, right_body};
use tokio::time::{Instant, sleep, sleep_until};

use crate::network::Internet;
use crate::world::{Phone, Visit, World, address, get, pass, trickle};

const FAULT_AT: Duration = Duration::from_secs(4);

pub(crate) fn serve(request: Request<Body>) -> Response<Body> {
    let path = request.uri().path_and_query().unwrap().as_str().as_bytes();
    let length = workload::built_in_answer(path).map_or(100, |answer| answer.bytes);
    Response::new(right_body(path, length).into())
}

/// The workload's PUTs report a position, which its app can mark so that they fail over.
pub(crate) fn message(line: &workload::Request, is_marked: bool) -> Request<Bytes> {
    let mut request = line.to_http(Authority::from_static("api.test"));
    if is_marked {
        request.extensions_mut().insert(SafeToRunLate);
    }
    request
}

fn city(edges: usize) -> World {
    let mut world = World::new(edges, async |_, request| serve(request));
    world.link = LinkSpec::city();
    world
}

struct Span {
    start: Instant,
    end: Instant,
    /// The first attempt brought the head.
    had_head: bool,
}

/// Runs the workload. Every request must get the right answer.
async fn drive(phones: &[Phone], duration: Duration) -> Vec<Vec<Span>> {
    let workload = Workload::generated(Generator::new(Kind::RushHour, phones.len() as u32, duration, 1));
    let epoch = Instant::now();
    join_all(phones.iter().zip(workload.phones()).map(|(phone, id)| {
        let fetches =
            workload.requests(id).map(|line| tokio::spawn(fetch(phone.client.clone(), epoch, line)));
        let fetches = join_all(fetches);
        async { fetches.await.into_iter().map(Result::unwrap).collect() }
    }))
    .await
}

async fn fetch(client: Client, epoch: Instant, line: workload::Request) -> Span {
    sleep_until(epoch + line.at).await;
    let response = client.send(message(&line, true)).await.unwrap();
    let had_head = response.extensions().get() == Some(&Attempts(1));
    assert_eq!(
        response.into_body().bytes(usize::MAX).await.unwrap(),
        right_body(&line.path, line.response_bytes)
    );
    Span { start: epoch + line.at, end: Instant::now(), had_head }
}

pub(crate) fn p99(what: &str, mut waits: Vec<Duration>) -> Duration {
    waits.sort();
    let [p50, p99, max] = [50, 99, 100].map(|percent| waits[(waits.len() - 1) * percent / 100]);
    println!("{what}: {} requests, p50 {p50:.2?}, p99 {p99:.2?}, max {max:.2?}", waits.len());
    p99
}

#[tokio::test(start_paused = true)]
async fn requests_caught_by_a_dead_edge_finish_elsewhere_with_p99_under_three_seconds() {
    assert!(
        p99("caught by a dead edge", waits_of_those_caught(Internet::pause).await) <= Duration::from_secs(3)
    );
}

#[tokio::test(start_paused = true)]
async fn an_edge_that_still_sends_but_hears_nothing_is_left_too() {
    assert!(
        p99("caught by a deaf edge", waits_of_those_caught(Internet::deafen).await) <= Duration::from_secs(3)
    );
}

async fn waits_of_those_caught(strike: fn(&Internet, SocketAddr)) -> Vec<Duration> {
    let world = city(3);
    let phones = join_all((0..400).map(|_| world.phone_at(0))).await;
    let fault = Instant::now() + FAULT_AT;
    let pause = async {
        sleep_until(fault).await;
        strike(&world.internet, address(0));
    };
    let (spans, ()) = tokio::join!(drive(&phones, FAULT_AT + Duration::from_secs(1)), pause);

    // The first edge's last packets have arrived within two round trips.
    let mut spans: Vec<_> = spans.into_iter().flatten().collect();
    spans.retain(|span| span.end > fault + world.link.rtt * 2);
    let in_mid_body = spans.iter().filter(|span| span.had_head && span.start < fault).count();
    println!("{in_mid_body} of those caught were in mid-body");
    let waits: Vec<_> = spans.iter().map(|span| span.end - span.start).collect();
    assert!(waits.len() > 1000);
    waits
}

#[tokio::test(start_paused = true)]
async fn a_drain_amid_fades_fails_no_request_even_if_no_two_responses_are_alike() {
    let mut world = World::new(3, async |visit: Visit, request| {
        let mut response = serve(request);
        response.headers_mut().insert("x-request-id", visit.earlier.into());
        response
    });
    world.link = LinkSpec::city();
    let phones = join_all((0..200).map(|_| world.phone_at(0))).await;
    let drain = async {
        sleep(FAULT_AT).await;
        let fade = async {
            pass(150).await;
            phones.iter().for_each(|phone| phone.radio.set_in_tunnel(true));
            pass(600).await;
            phones.iter().for_each(|phone| phone.radio.set_in_tunnel(false));
        };
        tokio::join!(world.server(0).drain(Duration::from_secs(30)), fade);
    };
    tokio::join!(drive(&phones, FAULT_AT + Duration::from_secs(1)), drain);
}

#[tokio::test(start_paused = true)]
async fn tunnels_and_new_addresses_end_no_event_stream() {
    let mut world = World::new(3, async |_, _| {
        let events = Response::builder().header("content-type", "text/event-stream");
        events.body(trickle(["e"; 30], 1000)).unwrap()
    });
    world.link = LinkSpec::city();
    let moves = join_all((0..400).map(async |index| {
        let phone = world.connected_phone().await;
        let events = phone.fetch(get());
        pass(2000).await;
        phone.radio.set_in_tunnel(true);
        pass(1000 + index * 15).await;
        phone.radio.set_in_tunnel(false);
        for _ in 0..5 {
            pass(4000).await;
            phone.radio.expire_nat_mappings();
        }
        assert_eq!(events.await.unwrap().unwrap().len(), 30);
        phone.client.stats().moves
    }))
    .await;
    println!("400 tunnels and 2,000 new addresses: {} moves", moves.iter().sum::<u64>());
}

#[tokio::test(start_paused = true)]
async fn loss_alone_seldom_causes_a_dial_and_hardly_ever_a_move() {
    let world = city(3);
    let phones = join_all((0..100).map(|_| world.connected_phone())).await;
    let count =
        |of: fn(larkwire::client::Stats) -> u64| phones.iter().map(|phone| of(phone.client.stats())).sum();
    let first_dials: u64 = count(|stats| stats.dials);
    drive(&phones, Duration::from_secs(30)).await;
    let (dials, moves) = (count(|stats| stats.dials) - first_dials, count(|stats| stats.moves));
    println!("100 phones for 30 s: {first_dials} dials to connect, then {dials} dials and {moves} moves");
    assert!(dials <= 50 && moves <= 5);
}

#[tokio::test(start_paused = true)]
async fn new_requests_flow_within_a_second_and_a_half_of_the_end_of_any_outage() {
    let world = city(3);
    let (waits, sent): (_, Vec<_>) = join_all((0..300).map(async |index| {
        let phone = world.connected_phone().await;
        let outage = Duration::from_millis(1000 + index * 39_000 / 299);
        sleep(Duration::from_secs(2)).await;
        phone.radio.set_in_tunnel(true);
        // The app keeps asking, as a map does.
        let back = Instant::now() + outage;
        while Instant::now() < back {
            drop(phone.fetch(get()));
            sleep_until(back.min(Instant::now() + Duration::from_secs(2))).await;
        }
        phone.radio.set_in_tunnel(false);
        let sent = phone.radio.packets_sent();
        phone.fetch(get()).await.unwrap().unwrap();
        (back.elapsed(), (sent, outage))
    }))
    .await
    .into_iter()
    .unzip();
    let long = sent.iter().filter(|(_, outage)| outage.as_secs() >= 35);
    let (packets, time) = long.fold((0, Duration::ZERO), |sum, phone| (sum.0 + phone.0, sum.1 + phone.1));
    println!("{} packets a second go into a long outage", packets / time.as_secs());
    assert!(p99("first request after an outage", waits) <= Duration::from_millis(1500));
}
