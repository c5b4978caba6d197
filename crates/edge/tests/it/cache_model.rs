//! Seeded crowds of callers, writes and purges on several workers. What is checked must hold in any order of events.

use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::SeqCst;

use futures_util::future::join_all;
use larkwire::Connection;
use larkwire_edge::{Config, Edge};
use parking_lot::Mutex;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};

use crate::cache::CACHED;
use crate::support::{Exchange, Mock, PREAMBLE, Site, connect, folder, one_route, request};

const PATHS: usize = 6;
/// A response's fields, and who besides its caller may have it.
const KINDS: [(&str, Audience); 9] = [
    ("cache-control: public, max-age=9999", Audience::All),
    ("cache-control: s-maxage=9999\r\nvary: x-language", Audience::SameLanguage),
    (
        "cache-control: public, max-age=0, stale-while-revalidate=9999\r\nvary: x-language",
        Audience::SameLanguage,
    ),
    ("cache-control: public, max-age=0, stale-if-error=9999", Audience::All),
    ("cache-control: public, max-age=9999\r\nvary: x-user", Audience::SameUser),
    ("cache-control: public, max-age=9999\r\nset-cookie: a=b", Audience::Nobody),
    ("cache-control: public, max-age=0", Audience::Nobody),
    ("cache-control: private, s-maxage=9999", Audience::Nobody),
    ("cache-control: max-age=9999", Audience::Nobody),
];

#[derive(Clone, Copy, Debug)]
enum Audience {
    All,
    SameLanguage,
    SameUser,
    Nobody,
}

#[derive(Clone, Copy, Debug, PartialEq)]
struct Read {
    id: usize,
    path: usize,
    user: usize,
    language: usize,
}

/// One response of the backend's.
#[derive(Clone, Copy, Debug)]
struct Made {
    read: Read,
    audience: Audience,
    version: usize,
    length: usize,
}

#[derive(Default)]
struct World {
    made: Mutex<Vec<Made>>,
    /// Of each path: its version at the backend, and the latest whose write or purge has been answered.
    versions: [AtomicUsize; PATHS],
    announced: [AtomicUsize; PATHS],
    shared: AtomicUsize,
}

impl World {
    /// Returns the new version.
    fn change(&self, path: usize) -> usize {
        self.versions[path].fetch_add(1, SeqCst) + 1
    }
}

/// One of the ways to write a path.
fn spelling(path: usize, random: &mut StdRng) -> String {
    format!("{}{path}", ["/a@b/", "/a@b/", "/a%40b/", "/a@b//%3"].choose(random).unwrap())
}

fn url(path: usize, random: &mut StdRng) -> String {
    format!(
        "https://{}{}",
        ["api.test", "api.test", "API.test:443"].choose(random).unwrap(),
        spelling(path, random)
    )
}

fn body(number: usize, length: usize) -> Vec<u8> {
    (0..).flat_map(|at| format!("{number}:{at} ").into_bytes()).take(length).collect()
}

async fn serve(mut exchange: Exchange, world: Arc<World>) {
    let lines = exchange.lines();
    let field = |name| lines.iter().find_map(|line| line.strip_prefix(name)?.parse().ok()).unwrap();
    let path = field("x-path: ");
    if lines[0].starts_with("PUT") {
        // Its head comes first, and it saves a while later.
        exchange.try_write("HTTP/1.1 200 OK\r\ncontent-length: 9\r\n\r\n").await;
        tokio::time::sleep(std::time::Duration::from_millis(field("x-pause: ") as u64)).await;
        return drop(exchange.respond(format!("{:09}", world.change(path))).await);
    }
    let read = Read { id: field("x-id: "), path, user: field("x-user: "), language: field("x-language: ") };
    let mut random = StdRng::seed_from_u64(read.id as u64);
    let (fields, audience) = *KINDS.choose(&mut random).unwrap();
    let length = *[20, 3000, 40_000, 70_000].choose(&mut random).unwrap();
    let number = {
        let mut made = world.made.lock();
        made.push(Made { read, audience, version: world.versions[path].load(SeqCst), length });
        made.len() - 1
    };
    let (framing, end) = match random.random() {
        true => (format!("content-length: {length}\r\n\r\n"), ""),
        false => (format!("transfer-encoding: chunked\r\n\r\n{length:x}\r\n"), "\r\n0\r\n\r\n"),
    };
    let head = format!("HTTP/1.1 200 OK\r\nx-number: {number}\r\n{fields}\r\n{framing}");
    let body = body(number, length);
    let (start, rest) = body.split_at(random.random_range(0..length));
    exchange.try_write([head.as_bytes(), start].concat()).await;
    tokio::time::sleep(std::time::Duration::from_millis(*[0, 1, 2, 5, 60].choose(&mut random).unwrap()))
        .await;
    if random.random_bool(0.9) && exchange.try_write([rest, end.as_bytes()].concat()).await {
        exchange.respond("").await;
    }
}

async fn check(phone: &Connection, read: Read, wants_range: bool, world: &World) {
    let [id, path, user, language] =
        [read.id, read.path, read.user, read.language].map(|number| number.to_string());
    let mut fields = vec![("x-id", &*id), ("x-path", &path), ("x-user", &user), ("x-language", &language)];
    let mut random = StdRng::seed_from_u64(!read.id as u64);
    // It overtakes a slow fetch.
    fields.extend(random.random_bool(0.1).then_some(("cache-control", "no-cache")));
    fields.extend(wants_range.then_some(("range", "bytes=5-")));
    let oldest_version = world.announced[read.path].load(SeqCst);
    let Ok(response) = phone.send(request("GET", &url(read.path, &mut random), &fields, ())).await else {
        return;
    };
    let (head, content) = response.into_parts();
    let Some(number) = head.headers.get("x-number") else {
        return assert!(head.headers.contains_key("larkwire-verdict"));
    };
    let number: usize = number.to_str().unwrap().parse().unwrap();
    let made = world.made.lock()[number];
    let is_allowed = match made.audience {
        Audience::All => true,
        Audience::SameLanguage => made.read.language == read.language,
        Audience::SameUser => made.read.user == read.user,
        Audience::Nobody => made.read == read,
    };
    assert!(is_allowed && made.read.path == read.path, "{read:?} got {made:?}");
    assert!(made.version >= oldest_version, "{read:?} got {made:?} after version {oldest_version}");
    if made.read != read {
        assert!(head.headers.contains_key("age"));
        world.shared.fetch_add(1, SeqCst);
    }
    if let Ok(bytes) = content.bytes(usize::MAX).await {
        let skipped = if wants_range && head.status == 206 { 5 } else { 0 };
        assert!(
            bytes == body(number, made.length)[skipped..],
            "{read:?} got {} bytes of {made:?}",
            bytes.len()
        );
    }
}

async fn act(site: &Site, user: usize, seed: u64, world: &World) {
    let phone = connect(site.edge.local_addr(), site.folder.path()).await.unwrap();
    let mut random = StdRng::seed_from_u64(seed * 100 + user as u64);
    for _ in 0..100 {
        let path = random.random_range(0..PATHS).min(random.random_range(0..PATHS));
        if random.random_bool(0.1) {
            let version = if random.random() {
                let version = world.change(path);
                let purge = format!("/purge?prefix={}", spelling(path, &mut random));
                assert!(site.admin_with("POST", &purge).await.contains("purged"));
                Some(version)
            } else {
                let fields =
                    [("x-path", &*path.to_string()), ("x-pause", ["0", "20"].choose(&mut random).unwrap())];
                site.ask(request("PUT", &url(path, &mut random), &fields, ())).await.body.parse().ok()
            };
            world.announced[path].fetch_max(version.unwrap_or(0), SeqCst);
            continue;
        }
        let read =
            Read { id: random.random_range(0..usize::MAX), path, user, language: random.random_range(0..2) };
        let checked = check(&phone, read, random.random_bool(0.2), world);
        if random.random_bool(0.1) {
            let _cancelled = tokio::time::timeout(std::time::Duration::from_millis(1), checked).await;
        } else {
            checked.await;
        }
    }
}

#[tokio::test]
async fn no_caller_gets_anothers_response_a_cut_one_or_one_from_before_a_purge_and_all_memory_comes_back() {
    for seed in 0..3 {
        let mut backend = Mock::start();
        let mut exchanges = backend.take_exchanges();
        let world = Arc::new(World::default());
        let backends_world = world.clone();
        tokio::spawn(async move {
            while let Some(exchange) = exchanges.recv().await {
                tokio::spawn(serve(exchange, backends_world.clone()));
            }
        });
        let folder = folder();
        let preamble = PREAMBLE.replace("workers = 1", "workers = 3\ncache_budget = '1MiB'");
        let config = Config::parse(&(preamble + &one_route(&[&backend.url], CACHED)), folder.path());
        let edge = Edge::start(config.unwrap()).await.unwrap();
        let site = Site { phone: connect(edge.local_addr(), folder.path()).await.unwrap(), edge, folder };

        join_all((0..16).map(|user| act(&site, user, seed, &world))).await;
        assert!(world.shared.load(SeqCst) > 0);
        crate::support::eventually("an empty cache", async || {
            site.admin_with("POST", "/purge?prefix=/").await;
            site.admin("/metrics").await.contains("larkwire_cache_bytes 0\n")
        })
        .await;
    }
}
