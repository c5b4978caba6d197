//! A dead edge wants haste, and a stalled radio wants silence. Run with `--nocapture` for figures.

use std::collections::HashSet;
use std::time::Duration;

use futures_util::future::join_all;
use larkwire::{ErrorKind, Outcome};
use larkwire_lab::link::{LinkSpec, Radio, Trace};
use larkwire_lab::workload::{Generator, Kind, Workload, right_body};
use tokio::time::{Instant, sleep, sleep_until};

use crate::city::{message, p99, serve};
use crate::world::{Phone, World, address, get, pass};

const SECOND: Duration = Duration::from_secs(1);

/// Runs vary by 0.05 s about a p99 of 0.56 s. A detector that probes and only then dials takes 0.95 s.
const REGRESSION: Duration = Duration::from_millis(750);

struct Span {
    start: Instant,
    end: Instant,
    is_small: bool,
    has_failed: bool,
}

fn world(edges: usize, link: LinkSpec, backend_ms: u64) -> World {
    let mut world = World::new(edges, move |_, request| async move {
        pass(backend_ms).await;
        serve(request)
    });
    world.link = link;
    world
}

fn rush_hour(phones: &[Phone], duration: Duration) -> Workload {
    Workload::generated(Generator::new(Kind::RushHour, phones.len() as u32, duration, 1))
}

/// Gives each phone's requests. An answer must be the right one.
async fn drive(phones: &[Phone], workload: Workload) -> Vec<Vec<Span>> {
    let epoch = Instant::now();
    join_all(phones.iter().zip(workload.phones()).map(|(phone, id)| {
        let fetches = join_all(workload.requests(id).map(|line| {
            let client = phone.client.clone();
            tokio::spawn(async move {
                let start = epoch + line.at;
                sleep_until(start).await;
                let response = client.send(message(&line, true));
                let body = async { response.await?.into_body().bytes(usize::MAX).await }.await;
                assert!(body.iter().all(|body| *body == right_body(&line.path, line.response_bytes)));
                Span {
                    start,
                    end: Instant::now(),
                    is_small: line.class.is_interactive(),
                    has_failed: body.is_err(),
                }
            })
        }));
        async { fetches.await.into_iter().map(Result::unwrap).collect() }
    }))
    .await
}

fn total(phones: &[Phone], of: impl Fn(&Phone) -> u64) -> u64 {
    phones.iter().map(of).sum()
}

/// The p99 of small requests that are open when the edge is struck, or begin within 5 s.
async fn cost_of_a_fault(fault: &str, backend_ms: u64, has_priorities: bool) -> Duration {
    let mut world = world(3, LinkSpec::city(), backend_ms);
    let phones = join_all((0..300).map(|_| world.phone_at(0))).await;
    let (workload, struck) = (rush_hour(&phones, 15 * SECOND), Instant::now() + 10 * SECOND);
    let workload = if has_priorities { workload } else { workload.without_priority() };
    let strike = async {
        sleep_until(struck).await;
        match fault {
            "killed" => world.kill(0),
            "paused" => world.internet.pause(address(0)),
            _ => world.internet.deafen(address(0)),
        }
    };
    let (spans, ()) = tokio::join!(drive(&phones, workload), strike);
    assert!(spans.iter().flatten().all(|span| !span.has_failed));
    let small = spans.iter().flatten().filter(|span| span.is_small && span.end > struck);
    let what = format!("{fault} edge, backend {backend_ms} ms, priorities: {has_priorities}");
    p99(&what, small.map(|span| span.end - span.start).collect())
}

#[tokio::test(start_paused = true)]
async fn a_killed_edge_costs_small_requests_little() {
    assert!(cost_of_a_fault("killed", 0, true).await <= REGRESSION);
}

#[tokio::test(start_paused = true)]
async fn a_paused_edge_costs_small_requests_little_though_they_have_no_priority() {
    assert!(cost_of_a_fault("paused", 0, false).await <= REGRESSION);
}

#[tokio::test(start_paused = true)]
async fn a_deaf_edge_costs_small_requests_little() {
    assert!(cost_of_a_fault("deaf", 0, true).await <= REGRESSION);
}

#[tokio::test(start_paused = true)]
async fn an_edge_that_dies_while_its_backend_works_costs_little_more() {
    assert!(cost_of_a_fault("killed", 100, true).await <= REGRESSION + Duration::from_millis(200));
}

#[tokio::test(start_paused = true)]
async fn an_unmarked_put_that_a_failed_edge_catches_ends_as_unknown_and_never_runs_twice() {
    for is_killed in [true, false] {
        let mut world = world(3, LinkSpec::city(), 0);
        let phones = join_all((0..300).map(|_| world.phone_at(0))).await;
        let (workload, epoch) = (rush_hour(&phones, 15 * SECOND), Instant::now());
        let lines = phones.iter().zip(workload.phones()).flat_map(|(phone, id)| {
            workload.requests(id).filter(|line| line.method == "PUT").map(move |line| (phone, line))
        });
        let puts = join_all(lines.enumerate().map(async |(number, (phone, line))| {
            let mut request = message(&line, false);
            request.headers_mut().insert("x-number", number.into());
            sleep_until(epoch + line.at).await;
            phone.client.send(request).await.err().map(|error| error.outcome())
        }));
        let strike = async {
            sleep(10 * SECOND).await;
            if is_killed {
                return world.kill(0);
            }
            world.internet.pause(address(0));
            sleep(3 * SECOND).await;
            world.internet.resume(address(0));
        };
        let (outcomes, ()) = tokio::join!(puts, strike);
        let unknown = outcomes.iter().flatten().count();
        println!("killed: {is_killed}, {unknown} of {} unmarked PUTs failed", outcomes.len());
        assert!(outcomes.iter().flatten().all(|outcome| *outcome == Outcome::OutcomeUnknown));
        // A phone loses the report that finds its edge dead, and those that it sends before it notices the silence.
        assert!(if is_killed { 1..=phones.len() * 3 / 2 } else { 0..=0 }.contains(&unknown));

        let runs: Vec<_> =
            world.seen().into_iter().map(|(_, head)| head.headers["x-number"].clone()).collect();
        assert_eq!(runs.iter().collect::<HashSet<_>>().len(), runs.len());
    }
}

/// Returns how many dials, moves and failures there were.
async fn ride(name: &str, link: LinkSpec, edges: usize) -> [u64; 3] {
    let world = world(edges, link, 0);
    let phones = join_all((0..20).map(async |_| {
        let phone = world.phone();
        while phone.client.connect().await.is_err() {}
        phone
    }))
    .await;
    let counts: [fn(&Phone) -> u64; 4] = [
        |phone| phone.client.stats().dials,
        |phone| phone.client.stats().moves,
        |phone| phone.radio.hellos_sent(),
        |phone| phone.radio.bytes_sent(),
    ];
    let before = counts.map(|of| total(&phones, of));
    let spans = drive(&phones, rush_hour(&phones, 60 * SECOND)).await;
    let [dials, moves, hellos, bytes] = std::array::from_fn(|n| total(&phones, counts[n]) - before[n]);
    let failed = spans.iter().flatten().filter(|span| span.has_failed).count() as u64;
    let what = format!(
        "{name}, {edges} edges: {dials} dials, {hellos} hellos, {moves} moves, {} kB up, {failed} failed",
        bytes / 1000
    );
    p99(
        &what,
        spans.iter().flatten().filter(|span| span.is_small).map(|span| span.end - span.start).collect(),
    );
    [dials, moves, failed]
}

#[tokio::test(start_paused = true)]
async fn a_link_that_stalls_makes_no_new_connection_to_its_only_edge() {
    for radio in [Radio::Driving, Radio::Subway] {
        let [dials, ..] = ride(&format!("{radio:?}"), LinkSpec::city().over(radio), 1).await;
        assert_eq!(dials, 0);
    }
}

#[tokio::test(start_paused = true)]
async fn a_link_that_stalls_seldom_dials_another_edge_and_hardly_ever_moves() {
    for radio in [Radio::Driving, Radio::Subway] {
        let [dials, moves, _] = ride(&format!("{radio:?}"), LinkSpec::city().over(radio), 3).await;
        assert!(dials <= 40 && moves <= 5);
    }
}

/// The longest that any phone waits for its first answer, after 15 s in which its app went on asking.
async fn after_an_outage(is_tunnel: bool) -> Duration {
    let mut world = world(3, LinkSpec::city(), 0);
    let phones = join_all((0..100).map(|_| world.connected_phone())).await;
    let (workload, back) = (rush_hour(&phones, 20 * SECOND), Instant::now() + 18 * SECOND);
    let outage = async {
        sleep(3 * SECOND).await;
        for is_out in [true, false] {
            match (is_tunnel, is_out) {
                (true, _) => phones.iter().for_each(|phone| phone.radio.set_in_tunnel(is_out)),
                (false, true) => (0..3).for_each(|edge| world.kill(edge)),
                // Not every phone's own edge comes back.
                (false, false) => (0..2).for_each(|edge| world.start(edge)),
            }
            sleep_until(back).await;
        }
    };
    let (spans, ()) = tokio::join!(drive(&phones, workload), outage);
    let waits: Vec<_> = (spans.iter())
        .filter(|spans| spans.iter().any(|span| span.start < back && span.end > back + SECOND / 10))
        .map(|spans| {
            spans.iter().filter(|span| span.end > back && !span.has_failed).map(|span| span.end - back).min()
        })
        .map(|wait| wait.expect("some request is answered"))
        .collect();
    assert!(waits.len() > 90);
    p99(&format!("first answer after an outage, tunnel: {is_tunnel}"), waits.clone());
    waits.into_iter().max().unwrap()
}

#[tokio::test(start_paused = true)]
async fn every_phone_with_a_backlog_is_answered_soon_after_a_long_tunnel() {
    assert!(after_an_outage(true).await <= Duration::from_millis(1500));
}

#[tokio::test(start_paused = true)]
async fn every_phone_with_a_backlog_is_answered_soon_after_its_edges_return() {
    assert!(after_an_outage(false).await <= Duration::from_millis(1500));
}

#[tokio::test(start_paused = true)]
async fn little_is_sent_into_a_long_silence() {
    for (edges, most_hellos) in [(1, 0), (3, 10)] {
        let world = world(edges, LinkSpec::clean(), 0);
        let phone = world.connected_phone().await;
        pass(2000).await;
        let (hellos, bytes) = (phone.radio.hellos_sent(), phone.radio.bytes_sent());
        phone.radio.set_in_tunnel(true);
        let waiting = phone.fetch(get());
        pass(8000).await;
        let (hellos, bytes) = (phone.radio.hellos_sent() - hellos, phone.radio.bytes_sent() - bytes);
        println!("8 s of silence with {edges} edges: {hellos} hellos, {bytes} bytes");
        assert!(hellos <= most_hellos && bytes - hellos * 1200 < 8000);
        phone.radio.set_in_tunnel(false);
        waiting.await.unwrap().unwrap();
        assert_eq!(phone.client.stats().connections, 1);
    }
}

/// `TRACE=FOLDER/NAME` replays the pair of files NAME.up.xz and NAME.down.xz.
#[tokio::test(start_paused = true)]
#[ignore = "needs a recorded link, which is not in the repository"]
async fn a_recorded_link_makes_no_new_connection_to_its_only_edge() {
    let name = std::env::var("TRACE").expect("TRACE names the link");
    let read = |way| Some(Trace::read(format!("{name}.{way}.xz").as_ref()).unwrap().into());
    let link = LinkSpec {
        up_trace: read("up"),
        down_trace: read("down"),
        queue_bytes: Some(1 << 20),
        ..LinkSpec::city()
    };
    ride(&name, link.clone(), 3).await;
    assert_eq!(ride(&name, link, 1).await[0], 0);
}

#[tokio::test(start_paused = true)]
async fn a_long_silence_fails_only_the_requests_that_have_waited_the_limit() {
    let world = world(1, LinkSpec::clean(), 0);
    let phone = world.phone_of([0], |builder| builder.silence_limit(10 * SECOND));
    phone.client.connect().await.unwrap();
    phone.radio.set_in_tunnel(true);
    let (entered, early) = (Instant::now(), phone.fetch(get()));
    pass(8000).await;
    let late = phone.fetch(get());
    assert_eq!(early.await.unwrap().unwrap_err().kind(), ErrorKind::Silent);
    assert!(entered.elapsed() < 11 * SECOND);
    sleep_until(entered + 15 * SECOND).await;
    phone.radio.set_in_tunnel(false);
    late.await.unwrap().unwrap();
    assert_eq!((phone.client.stats().dials, world.seen().len()), (1, 1));
}

#[tokio::test(start_paused = true)]
async fn a_link_that_has_stalled_before_is_kept_through_a_longer_stall_within_the_silence_limit() {
    let world = world(1, LinkSpec::clean(), 0);
    let phone = world.phone_of([0], |builder| match crate::SILENCE_LIMIT {
        Some(_) => builder.silence_limit(16 * SECOND),
        None => builder,
    });
    phone.client.connect().await.unwrap();
    for stall_ms in [2000, 14_000] {
        phone.radio.set_in_tunnel(true);
        let waiting = phone.fetch(get());
        pass(stall_ms).await;
        phone.radio.set_in_tunnel(false);
        waiting.await.unwrap().unwrap();
    }
    assert_eq!(phone.client.stats().dials, 1);
}
