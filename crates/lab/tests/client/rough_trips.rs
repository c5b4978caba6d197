//! Suspensions, tunnels, changing round trips, changing networks and dead edges, mixed at random.

use std::time::Duration;

use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use tokio::time::{advance, timeout};

use crate::changing_networks::add_delay;
use crate::network::Radio;
use crate::rider::{Rider, tile};
use crate::world::{World, get, pass};

const EDGES: usize = 3;
const DELAYS_MS: [u64; 5] = [0, 0, 150, 400, 680];
const LISTS: [&[usize]; 5] = [&[0, 1], &[0, 1], &[1, 0], &[0], &[1]];
/// A read may take this long, and so many of the longest round trip that the trip has had.
const LIMIT: (Duration, u32) = (Duration::from_secs(5), 12);

#[derive(Debug)]
enum Step {
    Suspend { seconds: u64 },
    Tunnel { network: usize, is_in: bool },
    Delay { network: usize, milliseconds: u64 },
    List(&'static [usize]),
    Edge { edge: usize, is_up: bool },
    Wait { milliseconds: u64 },
}

struct Trip {
    world: World,
    rider: Rider,
    listed: &'static [usize],
    is_in_tunnel: [bool; 2],
    is_up: [bool; EDGES],
    longest_delay_ms: u64,
}

impl Step {
    fn draw(random: &mut StdRng) -> Self {
        let network = random.random_range(0..2);
        match random.random_range(0..9) {
            0 => Self::Suspend { seconds: random.random_range(2..40) },
            1 | 2 => Self::Tunnel { network, is_in: random.random_bool(0.45) },
            3 => Self::Delay { network, milliseconds: DELAYS_MS[random.random_range(0..DELAYS_MS.len())] },
            4 => Self::List(LISTS[random.random_range(0..LISTS.len())]),
            5 | 6 => Self::Edge { edge: random.random_range(0..EDGES), is_up: random.random_bool(0.5) },
            _ => Self::Wait { milliseconds: 1 << random.random_range(4..15) },
        }
    }
}

impl Trip {
    fn radios(&self) -> [&Radio; 2] {
        [&self.rider.phone.radio, &self.rider.cellular]
    }

    async fn take(&mut self, step: &Step) {
        match *step {
            Step::Suspend { seconds } => {
                self.radios().into_iter().for_each(Radio::suspend_sockets);
                pass(100).await;
                advance(Duration::from_secs(seconds)).await;
                pass(1).await;
                self.radios().into_iter().for_each(Radio::resume_sockets);
            }
            Step::Tunnel { network, is_in } => {
                self.is_in_tunnel[network] = is_in;
                self.radios()[network].set_in_tunnel(is_in);
            }
            Step::Delay { network, milliseconds } => {
                self.longest_delay_ms = self.longest_delay_ms.max(milliseconds);
                add_delay(self.radios()[network], milliseconds);
            }
            Step::List(listed) => {
                self.listed = listed;
                let networks = [self.rider.wi_fi(), self.rider.cellular()];
                self.rider.phone.client.set_networks(listed.iter().map(|network| networks[*network].clone()));
            }
            Step::Edge { edge, is_up } => {
                self.is_up[edge] = is_up;
                self.world.kill(edge);
                if is_up {
                    self.world.start(edge);
                }
            }
            Step::Wait { milliseconds } => pass(milliseconds).await,
        }
    }

    fn has_a_way(&self) -> bool {
        self.is_up.contains(&true) && self.listed.iter().any(|network| !self.is_in_tunnel[*network])
    }
}

async fn travel(seed: u64, prepare: fn(&Radio)) -> Result<(), String> {
    let mut random = StdRng::seed_from_u64(seed);
    let mut world = World::new(EDGES, tile);
    world.link.seed = seed;
    world.link.loss = if seed.is_multiple_of(2) { 0.0 } else { 0.05 };
    let rider = Rider::new(&world);
    let mut trip = Trip {
        world,
        rider,
        listed: LISTS[0],
        is_in_tunnel: [false; 2],
        is_up: [true; EDGES],
        longest_delay_ms: 0,
    };
    trip.radios().into_iter().for_each(prepare);
    let mut steps = Vec::new();
    for _ in 0..25 {
        let caught = trip.rider.phone.fetch(get());
        pass(random.random_range(0..300)).await;
        let faults = Vec::from_iter((0..random.random_range(1..4)).map(|_| Step::draw(&mut random)));
        for step in &faults {
            trip.take(step).await;
        }
        steps.push(faults);
        if !trip.has_a_way() {
            continue;
        }
        let limit = LIMIT.0 + (trip.world.link.rtt + Duration::from_millis(trip.longest_delay_ms)) * LIMIT.1;
        let fresh = trip.rider.phone.fetch(get());
        let reads = timeout(limit, async { caught.await.unwrap().and(fresh.await.unwrap()).map(drop) }).await;
        if !matches!(reads, Ok(Ok(()))) {
            let Trip { listed, is_in_tunnel, is_up, .. } = trip;
            return Err(format!(
                "seed {seed}: {reads:?} with {listed:?} listed, tunnels {is_in_tunnel:?}, edges {is_up:?}, after {:?}",
                &steps[steps.len().saturating_sub(6)..]
            ));
        }
    }
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn a_read_is_answered_within_seconds_whenever_some_path_to_some_edge_works() {
    let seeds = std::env::var("LARKWIRE_TRIPS").unwrap_or("150".into());
    let (from, to) = seeds.split_once("..").unwrap_or(("0", &seeds));
    let mut failures = Vec::new();
    for seed in from.parse().unwrap()..to.parse().unwrap() {
        failures.extend(travel(seed, |_| {}).await.err());
    }
    assert!(failures.is_empty(), "{} trips failed:\n{}", failures.len(), failures.join("\n"));
}

#[cfg(all(target_os = "linux", target_env = "gnu", target_pointer_width = "64"))]
#[tokio::test(start_paused = true)]
async fn two_plays_of_one_seed_send_the_same_bytes_at_the_same_times() {
    const IS_A_PLAY: &str = "LARKWIRE_PRINT_DATAGRAMS";
    if std::env::var_os(IS_A_PLAY).is_some() {
        let print_datagrams = |radio: &Radio| {
            let began = tokio::time::Instant::now();
            radio.set_tap(move |flow, bytes| {
                eprintln!(
                    "{:?} {flow} {} {:x}",
                    began.elapsed(),
                    bytes.len(),
                    xxhash_rust::xxh3::xxh3_64(bytes)
                );
            });
        };
        for seed in 0..6 {
            travel(seed, print_datagrams).await.unwrap();
        }
        return;
    }
    let play = |chance: &str| {
        let output = std::process::Command::new(std::env::current_exe().unwrap())
            .args(["two_plays_of_one_seed", "--nocapture"])
            .envs([(IS_A_PLAY, "1"), ("LARKWIRE_CHANCE", chance)])
            .output()
            .unwrap();
        let datagrams = String::from_utf8(output.stderr).unwrap();
        assert!(output.status.success() && datagrams.lines().count() > 1000, "{datagrams}");
        datagrams
    };
    let [first, second, other] = ["0", "0", "1"].map(play);
    assert!(first == second, "they part at {:?}", first.lines().zip(second.lines()).find(|(a, b)| a != b));
    assert!(first != other, "other luck changes nothing");
}
