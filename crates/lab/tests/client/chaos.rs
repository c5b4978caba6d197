//! Tunnels, new addresses, blocked ports and edge faults in any order, with each execution counted at the backend.
//!
//! A seed fixes the faults, the requests and the links' losses. `SEEDS=FROM..TO` runs others.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures_util::future::join_all;
use http::{Request, Response};
use larkwire::payment::{KEY, VERDICT, Verdict};
use larkwire::{Body, Error, Outcome};
use larkwire_lab::link::LinkSpec;
use parking_lot::Mutex;
use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use tokio::task::JoinHandle;
use tokio::time::{Instant, sleep_until};

use crate::network::Packet;
use crate::payments::verdict;
use crate::world::{Phone, Visit, World, address, get, longest_wait, pass, post, unkeyed_post};

const EDGES: usize = 3;
const PHONES: usize = 3;
/// Faults go on for this long. Then all is mended, well before any request's deadline.
const STORM: Duration = Duration::from_secs(45);
/// From this long after that, not even a write without a key may fail.
const RECOVERY: Duration = Duration::from_secs(15);
const CALM: Duration = Duration::from_secs(10);

#[derive(Clone, Copy, Debug, PartialEq)]
enum Kind {
    Read,
    Payment,
    Write,
}

/// The backend and its ledger, which outlive any edge.
#[derive(Default)]
struct Backend {
    runs: HashMap<String, u32>,
    keys: HashMap<Bytes, String>,
    is_sick: [bool; EDGES],
}

#[derive(Clone, Copy, PartialEq)]
enum EdgeState {
    Up,
    Paused,
    Down,
}

struct Sent {
    name: String,
    kind: Kind,
    at: Instant,
    ending: JoinHandle<(Result<Bytes, Error>, Duration)>,
}

fn right_body(name: &str) -> String {
    name.repeat(if name.ends_with('0') { 4000 } else { 1 })
}

async fn serve(backend: Arc<Mutex<Backend>>, visit: Visit, request: Request<Body>) -> Response<Body> {
    let (head, body) = request.into_parts();
    if backend.lock().is_sick[visit.edge] || body.bytes(100).await.is_err() {
        return verdict(Verdict::Unavailable);
    }
    let name = head.headers["x-name"].to_str().unwrap().to_owned();
    {
        let mut backend = backend.lock();
        if let Some(key) = head.headers.get(KEY)
            && let Some(first) = backend.keys.insert(Bytes::copy_from_slice(key.as_bytes()), name.clone())
        {
            return Response::builder()
                .header(VERDICT, Verdict::Replayed)
                .body(right_body(&first).into())
                .unwrap();
        }
        *backend.runs.entry(name.clone()).or_default() += 1;
    }
    pass(visit.earlier as u64 % 5 * 100).await;
    Response::new(right_body(&name).into())
}

struct Storm {
    world: World,
    phones: Vec<Phone>,
    backend: Arc<Mutex<Backend>>,
    edges: [EdgeState; EDGES],
    random: SmallRng,
    log: Vec<String>,
}

impl Storm {
    fn strike(&mut self, at: Duration) {
        let (number, edge) = (self.random.random_range(0..PHONES), self.random.random_range(0..EDGES));
        let Phone { radio, client } = &self.phones[number];
        let firewalls: [fn(&Packet) -> bool; 3] =
            [|_| false, |packet| packet.flow_bytes < 16_000, |packet| !packet.is_marked];
        let fault = self.random.random_range(0..16);
        match (fault, self.edges[edge]) {
            (0 | 1, _) => radio.set_in_tunnel(true),
            (2..=4, _) => radio.set_in_tunnel(false),
            (5, _) => radio.expire_nat_mappings(),
            (6, _) => radio.switch_network(),
            (7, _) => {
                radio.switch_network();
                client.network_changed();
            }
            (8, _) => radio.set_firewall(Some(firewalls[edge])),
            (9, _) => radio.set_firewall(None),
            (10, EdgeState::Up) => {
                self.world.internet.pause(address(edge));
                self.edges[edge] = EdgeState::Paused;
            }
            (11, _) => {
                self.world.kill(edge);
                self.edges[edge] = EdgeState::Down;
            }
            (12, _) => {
                self.world.kill(edge);
                self.edges[edge] = EdgeState::Down;
                self.mend(edge);
            }
            // An edge that is the last to answer and refuses is no healthy edge, and the app is told so at once.
            (13, _) if self.edges == [EdgeState::Up; EDGES] => {
                self.backend.lock().is_sick = std::array::from_fn(|other| other == edge);
            }
            _ => self.mend(edge),
        }
        if self.edges != [EdgeState::Up; EDGES] {
            self.backend.lock().is_sick = [false; EDGES];
        }
        self.log.push(format!("{at:.2?}: fault {fault}, phone {number}, edge {edge}"));
    }

    fn mend(&mut self, edge: usize) {
        match std::mem::replace(&mut self.edges[edge], EdgeState::Up) {
            EdgeState::Up => self.backend.lock().is_sick[edge] = false,
            EdgeState::Paused => self.world.internet.resume(address(edge)),
            EdgeState::Down => self.world.start(edge),
        }
    }

    fn end(&mut self) {
        (0..EDGES).for_each(|edge| self.mend(edge));
        for Phone { radio, .. } in &self.phones {
            radio.set_in_tunnel(false);
            radio.set_firewall(None);
        }
    }

    fn send(&mut self, count: usize) -> Sent {
        let number = self.random.random_range(0..PHONES);
        let kind = [Kind::Read, Kind::Read, Kind::Payment, Kind::Write][self.random.random_range(0..4)];
        let mut request = match kind {
            Kind::Read => get(),
            Kind::Payment => post(),
            Kind::Write => unkeyed_post(),
        };
        let name = format!("{number}-{count}");
        request.headers_mut().insert("x-name", name.parse().unwrap());
        let (at, fetch) = (Instant::now(), self.phones[number].fetch(request));
        Sent { name, kind, at, ending: tokio::spawn(async move { (fetch.await.unwrap(), at.elapsed()) }) }
    }
}

/// Gives how many requests there were, and how many writes ended as unknown.
async fn run(seed: u64) -> [usize; 2] {
    let backend = Arc::<Mutex<Backend>>::default();
    let served = backend.clone();
    let mut world =
        World::new(EDGES, move |visit, request| serve(served.clone(), visit, request)).on_both_wires();
    world.link =
        LinkSpec { seed, ..if seed.is_multiple_of(4) { LinkSpec::clean() } else { LinkSpec::city() } };
    let phones = Vec::from_iter((0..PHONES).map(|_| world.phone()));
    let random = SmallRng::seed_from_u64(seed);
    let mut storm = Storm { world, phones, backend, edges: [EdgeState::Up; EDGES], random, log: Vec::new() };

    let began = Instant::now();
    let mut sent = Vec::new();
    let mut at = Duration::ZERO;
    let mut has_ended = false;
    while at < STORM + RECOVERY + CALM {
        at += Duration::from_millis(storm.random.random_range(0..400));
        sleep_until(began + at).await;
        if at >= STORM && !std::mem::replace(&mut has_ended, true) {
            storm.end();
        } else if at < STORM && storm.random.random_bool(0.15) {
            storm.strike(at);
        } else {
            sent.push(storm.send(sent.len()));
        }
    }

    let endings = join_all(sent.iter_mut().map(|sent| &mut sent.ending)).await;
    // A copy that is still on its way would run now.
    pass(20_000).await;
    let mut unknown = 0;
    for (Sent { name, kind, at, .. }, ending) in sent.iter().zip(endings) {
        let (result, took) = ending.unwrap();
        let runs = storm.backend.lock().runs.get(name).copied().unwrap_or(0);
        let story = || {
            let (at, result) = (*at - began, result.as_ref().map(Bytes::len));
            let faults = storm.log.join("\n");
            format!(
                "seed {seed}: {kind:?} {name} at {at:.2?} ran {runs} times, and after {took:.2?}: {result:?}\n{faults}"
            )
        };
        assert!(took <= longest_wait() && (*kind == Kind::Read || runs <= 1), "{}", story());
        match &result {
            Ok(body) => assert!(*body == right_body(name) && runs >= 1, "{}", story()),
            Err(error) => {
                let is_excused = *kind == Kind::Write && *at < began + STORM + RECOVERY;
                assert!(is_excused && error.outcome() == Outcome::OutcomeUnknown, "{}", story());
                unknown += 1;
            }
        }
    }
    [sent.len(), unknown]
}

#[test]
fn every_request_ends_once_and_truthfully_and_succeeds_unless_it_is_a_write_that_may_have_arrived() {
    let seeds = std::env::var("SEEDS").unwrap_or("0..60".into());
    let (from, to) = seeds.split_once("..").expect("SEEDS is FROM..TO");
    let mut totals = [0; 2];
    for seed in from.parse().unwrap()..to.parse().unwrap() {
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().start_paused(true).build();
        let [requests, unknown] = runtime.unwrap().block_on(run(seed));
        totals = [totals[0] + requests, totals[1] + unknown];
    }
    println!("{} requests, of which {} writes without a key ended as unknown", totals[0], totals[1]);
}
