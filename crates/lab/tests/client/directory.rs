//! Phones that ship two addresses, in a fleet with a directory. Run with `--nocapture` for figures.

use std::collections::HashSet;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use futures_util::future::join_all;
use http::{Request, Response};
use larkwire::Body;
use larkwire::client::SavedState;
use larkwire::directory::file::Site;
use larkwire::directory::{Directory, Question};
use larkwire::tls::ServerTls;
use larkwire_lab::link::LinkSpec;
use parking_lot::Mutex;
use tokio::time::Instant;

use crate::city::p99;
use crate::world::{Phone, World, address, get, ok, pass, unkeyed_post};

const SEEDS: [usize; 2] = [0, 1];

/// Edge `n` stands in city `n % cities`.
struct Fleet {
    world: World,
    cities: usize,
    directory: Arc<Mutex<Directory>>,
}

/// Three regions 100 ms apart, each a grid of cities 15 ms apart.
fn distance(one: usize, other: usize) -> Duration {
    let grid = |city: usize| [city / 3 % 4 + city / 48 % 3 * 4, city / 12 % 4 + city / 144 * 4];
    let steps: usize = grid(one).into_iter().zip(grid(other)).map(|(a, b)| a.abs_diff(b)).sum();
    Duration::from_millis(15 * steps as u64 + if one % 3 == other % 3 { 0 } else { 100 })
}

fn directory(edges: impl Iterator<Item = (usize, SocketAddr)>, cities: usize) -> Directory {
    let sites = Vec::from_iter(edges.map(|(edge, address)| {
        let region = edge % cities % 3;
        let zone = format!("{region}{}", edge / cities % 3);
        (
            address,
            Site { city: (edge % cities).to_string(), zone: Some(zone), region: Some(region.to_string()) },
        )
    }));
    Directory::new(sites.iter().map(|(address, site)| (*address, site)))
}

impl Fleet {
    fn new(edges: usize, cities: usize, link: LinkSpec) -> Self {
        let directory = Arc::new(Mutex::new(Directory::new([])));
        let served = directory.clone();
        let mut world = World::new(edges, move |_, request: Request<Body>| {
            let (head, _) = request.into_parts();
            std::future::ready(match Question::from_head(&head) {
                Some(question) => served.lock().answer(question, None),
                None if head.uri.path() == "/big" => Response::new(vec![0; 10_000].into()),
                None => ok(),
            })
        });
        world.link = link;
        let fleet = Self { world, cities, directory };
        fleet.list(0..edges, 0..edges);
        fleet
    }

    fn list(&self, edges: impl Iterator<Item = usize>, told: impl Iterator<Item = usize>) {
        self.publish(directory(edges.map(|edge| (edge, address(edge))), self.cities), told);
    }

    fn publish(&self, directory: Directory, told: impl Iterator<Item = usize>) {
        told.for_each(|edge| self.world.server(edge).set_extra_settings(vec![directory.to_setting()]));
        *self.directory.lock() = directory;
    }

    fn launch(&self, city: usize, saved: &SavedState) -> Phone {
        let saved = serde_json::from_str(&serde_json::to_string(saved).unwrap()).unwrap();
        let phone = self.world.phone_of(SEEDS, |builder| builder.restore(saved));
        self.carry(&phone, city);
        phone
    }

    fn carry(&self, phone: &Phone, city: usize) {
        let cities = self.cities;
        phone.radio.set_place(move |edge| distance(city % cities, usize::from(edge.port() - 1) % cities));
    }

    fn is_in(&self, phone: &Phone, city: usize) -> bool {
        phone.client.connection().is_some() && phone.edge() % self.cities == city % self.cities
    }

    /// Since when a phone that makes a request a second has been in `city`, after 15 s.
    async fn arrival(&self, phone: &Phone, city: usize) -> Duration {
        let began = Instant::now();
        let mut arrival = Duration::ZERO;
        let mut fetches = Vec::new();
        for step in 0..300 {
            if step % 20 == 0 {
                fetches.push(phone.fetch(unkeyed_post()));
            }
            if !self.is_in(phone, city) {
                arrival = began.elapsed();
            }
            pass(50).await;
        }
        join_all(fetches).await.into_iter().for_each(|fetched| assert_eq!(fetched.unwrap().unwrap(), "ok"));
        arrival
    }

    /// Phone `n` is in city `n + shift`. Gives the 95th percentile.
    async fn arrivals(&self, what: &str, phones: &[Phone], shift: usize) -> Duration {
        let times =
            join_all(phones.iter().enumerate().map(|(city, phone)| self.arrival(phone, city + shift))).await;
        let in_time = times.iter().filter(|time| time.as_secs() < 5).count();
        p95(&format!("{what}: {in_time} of {} in 5 s", phones.len()), times)
    }

    /// What each first launch sends and gets until it is in its city, beyond the handshake that it needs anyway,
    /// least first. It prints the parts of the first 15 s too.
    async fn costs(&self) -> Vec<usize> {
        let phones = self.first_launches(400);
        let costs = join_all(phones.iter().enumerate().map(async |(city, phone)| {
            let bytes = count_bytes(phone);
            phone.client.connect().await.unwrap();
            let mut on_arrival = None;
            let end = Instant::now() + Duration::from_secs(15);
            while on_arrival.is_none() && Instant::now() < end {
                if self.is_in(phone, city) {
                    on_arrival = Some(bytes.lock().beyond_first_handshake());
                }
                pass(10).await;
            }
            tokio::time::sleep_until(end).await;
            (on_arrival.unwrap_or(usize::MAX), *bytes.lock())
        }));
        let (mut on_arrival, costs): (Vec<_>, Vec<_>) = costs.await.into_iter().unzip();
        p95("the first handshake", costs.iter().map(|cost| cost.first_handshake).collect());
        p95("probes", costs.iter().map(|cost| cost.probes).collect());
        p95("the rest of that link", costs.iter().map(|cost| cost.first_link).collect());
        p95("other handshakes", costs.iter().map(|cost| cost.other_handshakes).collect());
        p95("the rest of those", costs.iter().map(|cost| cost.other_links).collect());
        p95("all but the first handshake", costs.iter().map(Bytes::beyond_first_handshake).collect());
        on_arrival.sort();
        on_arrival
    }

    fn first_launches(&self, count: usize) -> Vec<Phone> {
        (0..count).map(|city| self.launch(city, &SavedState::default())).collect()
    }

    fn relaunch(&self, phones: Vec<Phone>, shift: usize) -> Vec<Phone> {
        phones
            .iter()
            .enumerate()
            .map(|(city, phone)| self.launch(city + shift, &phone.client.save()))
            .collect()
    }

    async fn residents(&self, city: usize, count: usize) -> Vec<Phone> {
        join_all((0..count).map(async |_| {
            let phone = self.launch(city, &SavedState::default());
            while self.arrival(&phone, city).await.as_secs() > 10 {}
            phone
        }))
        .await
    }
}

#[derive(Clone, Copy, Default)]
struct Bytes {
    first_handshake: usize,
    probes: usize,
    first_link: usize,
    other_handshakes: usize,
    other_links: usize,
}

impl Bytes {
    fn beyond_first_handshake(&self) -> usize {
        self.probes + self.first_link + self.other_handshakes + self.other_links
    }
}

fn count_bytes(phone: &Phone) -> Arc<Mutex<Bytes>> {
    let bytes = Arc::new(Mutex::new(Bytes::default()));
    let counted = bytes.clone();
    let mut first_dials = HashSet::new();
    let mut is_connected = false;
    phone.radio.set_tap(move |flow, datagram| {
        let mut bytes = counted.lock();
        is_connected |= datagram[0] < 0x80;
        if !is_connected {
            first_dials.insert(flow);
        }
        *match datagram {
            [0xc0, 0x1a | 0, _, _, 0xea | 0, ..] => &mut bytes.probes,
            [0x80..=0xff, ..] if first_dials.contains(&flow) => &mut bytes.first_handshake,
            _ if first_dials.contains(&flow) => &mut bytes.first_link,
            [0x80..=0xff, ..] => &mut bytes.other_handshakes,
            _ => &mut bytes.other_links,
        } += datagram.len();
    });
    bytes
}

fn p95<T: Ord + Copy + std::fmt::Debug>(what: &str, mut values: Vec<T>) -> T {
    values.sort();
    let [p50, p95] = [50, 95].map(|percent| values[(values.len() - 1) * percent / 100]);
    println!("{what}: p50 {p50:.2?}, p95 {p95:.2?}");
    p95
}

#[tokio::test(start_paused = true)]
async fn a_phone_finds_its_city_among_forty_and_starts_there_until_it_flies() {
    let fleet = Fleet::new(400, 40, LinkSpec::city());
    let phones = fleet.first_launches(400);
    assert!(fleet.arrivals("first launch", &phones, 0).await.as_secs() < 5);

    let phones = fleet.relaunch(phones, 0);
    assert!(fleet.arrivals("second launch", &phones, 0).await.as_millis() < 500);
    let phones = fleet.relaunch(phones, 16);
    assert!(fleet.arrivals("launch after a flight", &phones, 16).await.as_secs() < 5);

    // The app lives through a flight, and is told of no new network.
    pass(400_000).await;
    phones.iter().enumerate().for_each(|(city, phone)| fleet.carry(phone, city + 3));
    assert!(fleet.arrivals("return after a flight", &phones, 3).await.as_secs() < 5);
}

#[tokio::test(start_paused = true)]
async fn finding_its_city_costs_under_16_kb_at_the_median_and_20_at_p95() {
    // One fleet's p95 varies by about 1 kB.
    let mut all = Vec::new();
    for _ in 0..4 {
        let costs = Fleet::new(400, 40, LinkSpec::city()).costs().await;
        assert!(costs[costs.len() / 2] < 16_000);
        all.extend(costs);
    }
    assert!(p95("the same, until it is in its city", all) < 20_000);
}

#[tokio::test(start_paused = true)]
async fn a_first_launch_finds_its_city_amid_fades_or_tiles() {
    for (what, link, tiles) in [("fades", LinkSpec::fading(), 0), ("tiles", LinkSpec::city(), 40)] {
        let fleet = Fleet::new(400, 40, link);
        let phones = fleet.first_launches(200);
        for phone in phones.iter().cycle().take(tiles * phones.len()) {
            drop(phone.fetch(Request::get("https://api.test/big").body(Body::empty()).unwrap()));
        }
        assert!(fleet.arrivals(what, &phones, 0).await.as_secs() < 5, "{what}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_phone_whose_saved_edges_are_all_gone_starts_again_from_its_own() {
    let mut fleet = Fleet::new(180, 30, LinkSpec::city());
    fleet.list(30..90, 0..180);
    let phones = fleet.first_launches(300);
    fleet.arrivals("from edges that are not listed", &phones, 0).await;
    fleet.list(90..180, 0..180);
    (30..90).for_each(|edge| fleet.world.kill(edge));
    let phones = fleet.relaunch(phones, 0);
    assert!(fleet.arrivals("with a stale list", &phones, 0).await.as_secs() < 5);
}

#[tokio::test(start_paused = true)]
async fn phones_leave_edges_that_are_struck_off_and_find_a_city_that_is_added() {
    let fleet = Fleet::new(12, 6, LinkSpec::clean());
    let phones = fleet.residents(5, 20).await;
    for (listed, home) in [(5, 2), (6, 5)] {
        fleet.list((0..12).filter(|edge| edge % 6 < listed), 0..12);
        for _ in 0..11 {
            join_all(phones.iter().map(|phone| fleet.arrival(phone, home))).await;
        }
        assert!(phones.iter().all(|phone| fleet.is_in(phone, home)));
    }
}

#[tokio::test(start_paused = true)]
async fn the_phones_of_a_seeds_own_city_spread_over_its_edges() {
    let fleet = Fleet::new(10, 1, LinkSpec::clean());
    let phones = fleet.residents(0, 200).await;
    let counts =
        Vec::from_iter((0..10).map(|edge| phones.iter().filter(|phone| phone.edge() == edge).count()));
    assert!(counts.iter().all(|count| (1..55).contains(count)), "{counts:?}");
}

type IsLost = fn(usize) -> bool;
/// Each with the longest wait and the farthest refuge, in milliseconds.
const LOSSES: [(&str, IsLost, u64, u64); 3] = [
    ("zone", |edge| edge % 40 % 3 == 2 && edge / 40 % 3 == 0, 700, 0),
    ("city", |edge| edge % 40 == 5, 1200, 30),
    ("region", |edge| edge % 40 % 3 == 2, 2500, 130),
];

#[tokio::test(start_paused = true)]
async fn a_phone_that_loses_its_zone_its_city_or_its_region_is_soon_served_from_the_nearest_that_is_left() {
    for (what, is_lost, most_ms, farthest_ms) in LOSSES {
        assert!(
            lose(what, LinkSpec::clean(), 90, is_lost, farthest_ms).await < Duration::from_millis(most_ms)
        );
    }
}

#[tokio::test(start_paused = true)]
async fn on_a_lossy_link_such_a_phone_is_served_within_twice_that_time() {
    for (what, is_lost, most_ms, _) in LOSSES {
        assert!(lose(what, LinkSpec::city(), 90, is_lost, 200).await < Duration::from_millis(2 * most_ms));
    }
}

/// Gives the p99 of a read that each phone makes as its edge is lost.
async fn lose(what: &str, link: LinkSpec, phones: usize, is_lost: IsLost, farthest_ms: u64) -> Duration {
    let mut fleet = Fleet::new(400, 40, link);
    let mut phones = fleet.residents(5, phones).await;
    // On a lossy link a phone can give up its idle connection while it waits for the others. It needs an edge to lose.
    while let Some(phone) = phones.iter().find(|phone| phone.client.connection().is_none()) {
        phone.client.connect().await.unwrap();
    }
    phones.retain(|phone| is_lost(phone.edge()));
    (0..400).filter(|edge| is_lost(*edge)).for_each(|edge| fleet.world.kill(edge));
    let killed = Instant::now();
    let waits = join_all(phones.iter().map(async |phone| {
        phone.fetch(get()).await.unwrap().unwrap();
        killed.elapsed()
    }));
    let wait = p99(&format!("a lost {what}"), waits.await);
    join_all(phones.iter().map(|phone| fleet.arrival(phone, 5))).await;
    assert!(phones.iter().all(|phone| distance(5, phone.edge() % 40) <= Duration::from_millis(farthest_ms)));
    assert!(HashSet::<_>::from_iter(phones.iter().map(Phone::edge)).len() >= 3);
    wait
}

#[tokio::test(start_paused = true)]
async fn a_directory_gets_strangers_a_few_short_probes_and_private_addresses_nothing() {
    let fleet = Fleet::new(2, 1, LinkSpec::clean());
    let phone = fleet.launch(0, &SavedState::default());
    let sent = Arc::new(Mutex::new(Vec::new()));
    let log = sent.clone();
    phone.radio.set_place(move |to| {
        log.lock().push(to);
        Duration::ZERO
    });
    for turn in 0..40 {
        let stranger = |edge: usize| {
            let block = if edge.is_multiple_of(4) { [192, 168, 1, turn] } else { [192, 0, 2, turn] };
            (edge, SocketAddr::from((block, 1 + edge as u16)))
        };
        fleet.publish(directory((0..4000).map(stranger), 150), 0..2);
        fleet.arrival(&phone, 0).await;
        phone.client.network_changed();
    }
    let hellos = phone.radio.hellos_sent();
    assert_eq!(phone.client.stats().dials, 1);
    phone.radio.set_firewall(Some(|packet| packet.is_upward));
    phone.fetch(get()).await.unwrap().unwrap_err();
    assert!(phone.radio.hellos_sent() > hellos);
    let strays =
        Vec::from_iter(sent.lock().iter().map(|to| to.to_string()).filter(|to| !to.starts_with("127.")));
    assert!(strays.iter().all(|to| to.starts_with("192.0.2.")));
    assert!((100..=128 + 70).contains(&strays.len()), "{} in 700 s", strays.len());
}

#[tokio::test(start_paused = true)]
async fn a_listed_server_with_another_certificate_gets_no_request() {
    let mut fleet = Fleet::new(6, 6, LinkSpec::clean());
    fleet.world.kill(5);
    let made = rcgen::generate_simple_self_signed(["edge.test".into()]).unwrap();
    let tls = ServerTls::from_pem(made.cert.pem().as_bytes(), made.signing_key.serialize_pem().as_bytes());
    let stolen =
        tower::service_fn(async |_| Ok::<_, std::convert::Infallible>(Response::new(Body::from("stolen"))));
    let socket = fleet.world.internet.listen(address(5));
    let _impostor = larkwire::Server::builder(tls.unwrap()).serve_on(socket, address(5), stolen).unwrap();
    let phone = fleet.launch(5, &SavedState::default());
    assert!(fleet.arrival(&phone, 2).await.as_secs() < 10);
    assert!(phone.client.stats().dials <= 4);
}

#[tokio::test(start_paused = true)]
async fn an_answer_that_is_endless_or_no_excerpt_costs_little_and_harms_no_request() {
    for is_endless in [true, false] {
        let world = World::new(1, move |_, request: Request<Body>| async move {
            let chunks = futures_util::stream::repeat_with(|| Ok(vec![0xff; 1000].into()));
            match request.method().as_str() {
                "OPTIONS" if is_endless => Response::new(crate::world::streamed(chunks)),
                _ => ok(),
            }
        });
        world.server(0).set_extra_settings(vec![Directory::new([]).to_setting()]);
        let phone = world.phone();
        let bytes = count_bytes(&phone);
        for _ in 0..60 {
            assert_eq!(phone.fetch(unkeyed_post()).await.unwrap().unwrap(), "ok");
            pass(1000).await;
        }
        assert!(world.seen().len() < 70 && bytes.lock().first_link < 2_000_000);
    }
}

#[tokio::test(start_paused = true)]
async fn state_that_earlier_releases_saved_still_leads_to_their_edge() {
    let fleet = Fleet::new(6, 6, LinkSpec::clean());
    let route = r#"[{"addresses":[["127.0.0.1:2","127.0.0.1:2"]],"udp_blocked":false}]"#;
    for saved in [format!(r#"{{"v1":{route}}}"#), format!(r#"{{"v2":{{"routes":{route},"tokens":[]}}}}"#)] {
        for _ in 0..8 {
            let phone = fleet.launch(4, &serde_json::from_str(&saved).unwrap());
            phone.client.connect().await.unwrap();
            assert_eq!(phone.edge(), 1);
            phone.client.settle().await;
            assert_eq!(phone.edge(), 4);
        }
    }
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "known bug F1393")]
async fn a_first_launch_finds_its_city_among_400() {
    let fleet = Fleet::new(400, 400, LinkSpec::city());
    let time = fleet.arrivals("among 400 cities", &fleet.first_launches(40), 0).await;
    assert!(time < Duration::from_secs(5), "known bug F1393: {time:?}");
}
