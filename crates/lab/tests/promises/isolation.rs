//! A lost packet delays only the streams whose data, or whose required inserts, were in it.
//!
//! One run is replayed once for every packet after the handshake, with just that packet lost.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

use larkwire_h3::StreamId;
use larkwire_h3::quic::{Dir, Side};
use larkwire_lab::link::{Direction, LinkSpec};
use larkwire_lab::report::{Ending, LinkBytes};
use larkwire_lab::sim::{Ended, Simulation, Trip};
use larkwire_lab::workload::{Class, Generator, Kind, Request, Workload};
use serde_json::json;

use crate::harness::SECOND;

const ROTATION: Duration = Duration::from_millis(4000);
/// How long a cold start or a new token lasts: until its inserts can be known to have arrived, after a loss.
const SETTLING: Duration = Duration::from_millis(1000);
/// QUIC's longest timer that does not wait for a loss: the delay of an acknowledgement.
const TIMER_GRANULARITY: Duration = Duration::from_millis(25);

/// Three bursts of 60 concurrent requests (at a cold start, in the steady state, and with a new token), and
/// ride updates all along.
fn workload() -> Workload {
    let day: Vec<_> =
        Workload::generated(Generator::new(Kind::RushHour, 1, 3000 * SECOND, 1)).requests(0).collect();
    let mut tokens: Vec<_> = day.iter().map(|request| request.header("authorization").unwrap()).collect();
    tokens.dedup();
    let text = |bytes: &[u8]| String::from_utf8(bytes.to_vec()).unwrap();
    let line = |at_ms: u64, request: &Request| {
        let token = tokens[usize::from(at_ms >= ROTATION.as_millis() as u64)];
        let headers = request
            .headers
            .iter()
            .map(|(name, value)| [text(name), text(if name == "authorization" { token } else { value })]);
        let line = json!({
            "phone": 0, "at_ms": at_ms, "method": request.method.as_str(), "path": text(&request.path),
            "headers": headers.collect::<Vec<_>>(), "request_bytes": request.request_bytes,
            "response_bytes": request.response_bytes, "class": request.class,
        });
        format!("{line}\n")
    };
    let of = |class| day.iter().filter(move |request| request.class == class);
    let tiles = of(Class::Tile).zip(0..180).map(|(request, n)| line(n / 60 * 2000 + n % 60 / 4, request));
    let rides = of(Class::Ride).zip(0..60).map(|(request, n)| line(5 + n * 100, request));
    Workload::parse("isolation", tiles.chain(rides).collect::<String>().as_bytes()).unwrap()
}

#[derive(Default)]
struct Packets {
    /// For each direction, how many datagrams have been sent since that end finished its handshake.
    sent: BTreeMap<Direction, usize>,
    /// The streams that the lost one carried.
    lost: Vec<StreamId>,
}

struct Run {
    requests: BTreeMap<StreamId, Ended>,
    packets: Packets,
    bytes: LinkBytes,
}

fn run(simulation: &Simulation, lose: Option<(Direction, usize)>) -> Run {
    let (mut trip, packets) = (Trip::new(simulation, 0), Rc::new(RefCell::new(Packets::default())));
    let seen = packets.clone();
    trip.pair.saboteur = Some(Box::new(move |direction, quic| {
        let (seen, carried) = (&mut *seen.borrow_mut(), quic.take_sent());
        quic.record_sent(true);
        if quic.is_handshaking() {
            return false;
        }
        let count = seen.sent.entry(direction).or_default();
        *count += 1;
        let chosen = lose == Some((direction, *count - 1));
        seen.lost.extend(carried.iter().filter(|_| chosen).map(|piece| piece.stream));
        chosen
    }));
    let mut requests = BTreeMap::new();
    let bytes = trip.run(|ended| drop(requests.insert(ended.sent.unwrap().0, ended))).link_bytes;
    Run { requests, packets: packets.take(), bytes }
}

fn wait(ended: &Ended) -> Duration {
    let Ending::Answered(wait) = ended.ending else { panic!("{ended:?}") };
    wait
}

/// What went wrong when one packet was lost.
fn faults(simulation: &Simulation, clean: &Run, direction: Direction, packet: usize) -> Vec<String> {
    let lossy = run(simulation, Some((direction, packet)));
    let rates = simulation.link.rates;
    let link_time = |bytes: u64, clean: u64, kbit: u32| {
        Duration::from_micros(bytes.saturating_sub(clean).max(1500) * 8000 / u64::from(kbit))
    };
    let allowance = TIMER_GRANULARITY
        + link_time(lossy.bytes.up, clean.bytes.up, rates.up_kbit)
        + link_time(lossy.bytes.down, clean.bytes.down, rates.down_kbit);
    let had_inserts = |side| lossy.packets.lost.contains(&StreamId::new(side, Dir::Uni, 1));

    let mut faults = Vec::new();
    for (id, ended) in &lossy.requests {
        let (at, slip) = (ended.request.at, wait(ended).saturating_sub(wait(&clean.requests[id])));
        let its_own = lossy.packets.lost.contains(id)
            || (ended.request_blocked && had_inserts(Side::Client))
            || (ended.response_blocked && had_inserts(Side::Server));
        if !its_own && slip > allowance {
            faults.push(format!(
                "{direction:?} {packet} ({:?}) delayed {id} at {at:?} by {slip:?}, over {allowance:?}",
                lossy.packets.lost
            ));
        }
        // Stricter than the promise, which would let it wait for an insert that it uses.
        let settled = at >= SETTLING && !(ROTATION..ROTATION + SETTLING).contains(&at);
        if settled
            && ended.request.class.is_interactive()
            && (ended.request_blocked || ended.response_blocked)
        {
            faults.push(format!("{direction:?} {packet} made interactive {id} at {at:?} wait for an insert"));
        }
    }
    faults
}

fn lose_each_packet(configure: fn(Simulation) -> Simulation) {
    let faults = losses_that_spread(configure, LinkSpec::clean().rtt);
    assert!(faults.is_empty(), "{} losses spread:\n{}", faults.len(), faults.join("\n"));
}

fn losses_that_spread(configure: fn(Simulation) -> Simulation, rtt: Duration) -> Vec<String> {
    let mut simulation =
        configure(Simulation::new(workload(), LinkSpec { rtt, jitter: Duration::ZERO, ..LinkSpec::clean() }));
    simulation.cold = true;
    let clean = run(&simulation, None);
    assert_eq!(clean.requests.len(), 240);

    // The client's first datagram ends the handshake.
    let packets =
        |direction, first| (first..clean.packets.sent[&direction]).map(move |packet| (direction, packet));
    let cases: Vec<_> = packets(Direction::Up, 1).chain(packets(Direction::Down, 0)).collect();
    let check = |cases: &[(Direction, usize)]| {
        cases
            .iter()
            .filter_map(|&(direction, packet)| faults(&simulation, &clean, direction, packet).pop())
            .collect::<Vec<_>>()
    };
    let faults: Vec<_> = std::thread::scope(|scope| {
        let workers: Vec<_> = cases.chunks(200).map(|cases| scope.spawn(|| check(cases))).collect();
        workers.into_iter().flat_map(|worker| worker.join().unwrap()).collect()
    });
    println!("{} packets were each lost once", cases.len());
    faults
}

#[test]
#[should_panic(expected = "known bug F1084")]
fn standard_mode_isolates_each_loss_at_other_round_trips_too() {
    for rtt_ms in 121..=130 {
        let faults = losses_that_spread(Simulation::standard, Duration::from_millis(rtt_ms));
        assert!(faults.is_empty(), "known bug F1084, at {rtt_ms} ms:\n{}", faults.join("\n"));
    }
}

#[test]
fn each_lost_packet_delays_only_its_own_streams_in_standard_mode() {
    lose_each_packet(Simulation::standard);
}

#[test]
fn each_lost_packet_delays_only_its_own_streams_by_default() {
    lose_each_packet(|simulation| simulation);
}
