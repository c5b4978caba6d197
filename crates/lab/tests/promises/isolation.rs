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
/// The packet with the inserts that all of the first tiles need.
const FIRST_INSERTS: (Direction, usize) = (Direction::Up, 1);

/// Three bursts of 60 concurrent requests (at a cold start, in the steady state, and with a new token), and
/// ride updates all along. The first burst starts at `first_ms`.
fn workload(first_ms: u64) -> Workload {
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
    let tiles = of(Class::Tile)
        .zip(0..180)
        .map(|(request, n)| line((n / 60 * 2000).max(first_ms) + n % 60 / 4, request));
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

fn cold_start(configure: fn(Simulation) -> Simulation, rtt: Duration, first_ms: u64) -> Simulation {
    let link = LinkSpec { rtt, jitter: Duration::ZERO, ..LinkSpec::clean() };
    let mut simulation = configure(Simulation::new(workload(first_ms), link));
    simulation.cold = true;
    simulation
}

/// The waits of the ride updates, by when they were due.
type RideWaits = BTreeMap<Duration, Duration>;

fn ride_waits(run: &Run) -> RideWaits {
    let rides = run.requests.values().filter(|ended| ended.request.class == Class::Ride);
    rides.map(|ended| (ended.request.at, wait(ended))).collect()
}

/// With no loss, but with the first tiles asked for as late as the loss of [`FIRST_INSERTS`] makes them: after the
/// handshake, and the four thirds of a round trip that it takes to find a loss.
fn ride_waits_beside_late_tiles(rtt: Duration) -> RideWaits {
    ride_waits(&run(&cold_start(Simulation::standard, rtt, (rtt * 7 / 3).as_millis() as u64), None))
}

/// What went wrong when one packet was lost. If that is [`FIRST_INSERTS`], an early ride update may wait as it does in `late`.
fn faults(
    simulation: &Simulation,
    clean: &Run,
    late: &RideWaits,
    direction: Direction,
    packet: usize,
) -> Vec<String> {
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
        let at = ended.request.at;
        let mut due = wait(&clean.requests[id]);
        let made_tiles_late = (direction, packet) == FIRST_INSERTS && had_inserts(Side::Client);
        if made_tiles_late && at < SETTLING && ended.request.class == Class::Ride {
            due = due.max(late.get(&at).copied().unwrap_or_default());
        }
        let slip = wait(ended).saturating_sub(due);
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
    let faults = losses_that_spread(configure, LinkSpec::clean().rtt, &RideWaits::new());
    assert!(faults.is_empty(), "{} losses spread:\n{}", faults.len(), faults.join("\n"));
}

fn losses_that_spread(
    configure: fn(Simulation) -> Simulation,
    rtt: Duration,
    late: &RideWaits,
) -> Vec<String> {
    let simulation = cold_start(configure, rtt, 0);
    let clean = run(&simulation, None);
    assert_eq!(clean.requests.len(), 240);

    // The client's first datagram ends the handshake.
    let packets =
        |direction, first| (first..clean.packets.sent[&direction]).map(move |packet| (direction, packet));
    let cases: Vec<_> = packets(Direction::Up, 1).chain(packets(Direction::Down, 0)).collect();
    let check = |cases: &[(Direction, usize)]| {
        cases
            .iter()
            .filter_map(|&(direction, packet)| faults(&simulation, &clean, late, direction, packet).pop())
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
fn standard_mode_isolates_each_loss_at_other_round_trips_too() {
    for rtt in (121..=130).map(Duration::from_millis) {
        let faults = losses_that_spread(Simulation::standard, rtt, &ride_waits_beside_late_tiles(rtt));
        assert!(faults.is_empty(), "at {rtt:?}:\n{}", faults.join("\n"));
    }
}

/// A limit. A sender learns a new link's rate only by making a queue there, and a loss that holds up a burst moves that
/// queue to where other requests meet it.
#[test]
fn a_burst_that_a_loss_has_made_late_delays_a_ride_as_one_that_is_asked_for_late_does() {
    let rtt = Duration::from_millis(116);
    let simulation = cold_start(Simulation::standard, rtt, 0);
    let clean = ride_waits(&run(&simulation, None));
    let lossy = ride_waits(&run(&simulation, Some(FIRST_INSERTS)));
    let late = ride_waits_beside_late_tiles(rtt);
    // Earlier ones need the lost inserts themselves.
    let slips = lossy.range(4 * rtt..).map(|(at, wait)| (wait.saturating_sub(clean[at]), at));
    let (slip, at) = slips.max().unwrap();
    assert!(slip > TIMER_GRANULARITY && slip < rtt / 2, "{slip:?}");
    assert!(lossy[at].abs_diff(late[at]) < TIMER_GRANULARITY, "{:?} beside {:?}", lossy[at], late[at]);
}

#[test]
fn each_lost_packet_delays_only_its_own_streams_in_standard_mode() {
    lose_each_packet(Simulation::standard);
}

#[test]
fn each_lost_packet_delays_only_its_own_streams_by_default() {
    lose_each_packet(|simulation| simulation);
}
