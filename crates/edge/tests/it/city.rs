//! `share_cache`, between real edges.
//!
//! On a busy machine an owner may miss its 100 ms, and the origin is then rightly asked. So a test that needs a loan draws
//! tiles until it has seen one, and asserts of the others only that they are right.

use std::collections::HashMap;
use std::fs;
use std::sync::Arc;

use larkwire_edge::{Config, Edge};
use parking_lot::Mutex;

use crate::cache::{PUBLIC, cache_status, response, take_over};
use crate::support::{Answer, Mock, PREAMBLE, Site, config, connect, folder, get, one_route, request, soon};

const LOAN: &str = "fwd=miss; detail=neighbour";
const SHARED: &str =
    "share_cache = true\npurge_list = 'purges'\ndirectory = 'edges'\nsecret_file = 'secret'\n";

/// It answers each GET with its target, its `authorization`, how often it has been asked for that, and some padding.
struct Origin {
    url: String,
    heads: Arc<Mutex<HashMap<String, Vec<Vec<String>>>>>,
}

struct City {
    edges: Vec<Site>,
    origin: Origin,
    rules: &'static str,
    drawn: usize,
}

impl Origin {
    fn start() -> Self {
        let mut mock = Mock::start();
        let heads = Arc::<Mutex<HashMap<String, Vec<_>>>>::default();
        let origin = Self { url: mock.url.clone(), heads: heads.clone() };
        let mut exchanges = mock.take_exchanges();
        tokio::spawn(async move {
            while let Some(exchange) = exchanges.recv().await {
                let lines = exchange.lines();
                let target = lines[0].split(' ').nth(1).unwrap().to_owned();
                let caller = lines.iter().find_map(|line| line.strip_prefix("authorization: ")).unwrap_or("");
                let count = heads.lock().get(&target).map_or(0, Vec::len) + 1;
                let body = format!("{target} {caller} {count} {}", ".".repeat(70_000));
                let control = if target.contains("/private/") { "cache-control: private" } else { PUBLIC };
                heads.lock().entry(target).or_default().push(lines);
                let reply = response(200, &format!("{control}\r\ncontent-type: text/plain"), &body);
                tokio::spawn(async move {
                    let mut exchange = exchange;
                    exchange.try_write(reply.replacen("\r\n", "\r\nconnection: close\r\n", 1)).await
                });
            }
        });
        origin
    }

    fn requests(&self, target: &str) -> Vec<Vec<String>> {
        self.heads.lock().get(target).cloned().unwrap_or_default()
    }
}

impl City {
    /// One edge for each secret.
    async fn start(secrets: &[u8], rules: &'static str) -> Self {
        let mut city = Self { edges: Vec::new(), origin: Origin::start(), rules, drawn: 0 };
        for &secret in secrets {
            let folder = folder();
            fs::write(folder.path().join("secret"), [secret; 32]).unwrap();
            fs::write(folder.path().join("purges"), "").unwrap();
            let settings = format!("secret_file = 'secret'\n{}", one_route(&[&city.origin.url], rules));
            city.edges.push(Site::start_in(folder, &settings).await);
        }
        let lines =
            String::from_iter(city.edges.iter().map(|site| format!("{} oslo\n", site.edge.local_addr())));
        for site in &city.edges {
            fs::write(site.folder.path().join("edges"), format!("{lines}127.0.0.1:1 bergen\n")).unwrap();
            assert!(site.edge.reload(&config(site.folder.path(), &city.settings(site))).unwrap().is_empty());
            site.metric(&format!("larkwire_cache_neighbours {}", secrets.len() - 1)).await;
        }
        city
    }

    fn settings(&self, site: &Site) -> String {
        format!(
            "{SHARED}listed_as = '{}'\n{}",
            site.edge.local_addr(),
            one_route(&[&self.origin.url], self.rules)
        )
    }

    /// A new tile that edge 0 has borrowed, and that the origin has been asked for once.
    async fn borrowed(&mut self, folder: &str) -> String {
        let draw = async {
            loop {
                self.drawn += 1;
                let tile = format!("{folder}/{}", self.drawn);
                if cache_status(&self.edges[0].ask(get(&tile)).await) == LOAN {
                    return tile;
                }
            }
        };
        soon("a loan", draw).await
    }
}

/// Which of the origin's answers it is.
fn edition(answer: &Answer) -> usize {
    answer.body.split(' ').nth(2).unwrap().parse().unwrap()
}

#[tokio::test]
async fn the_owner_fetches_for_the_city_and_a_hot_tile_is_kept_where_it_is_asked_for() {
    let mut city = City::start(&[1, 1], "cache = true\nrewrite_prefix = '/v2'\npath = '/t'").await;
    let draw = async {
        loop {
            let tile = city.borrowed("/t").await;
            let again = city.edges[0].ask(request("GET", &tile, &[("range", "bytes=0-2")], ())).await;
            assert_eq!((again.status, &*again.body), (206, "/v2"));
            if cache_status(&again) == LOAN {
                return tile;
            }
        }
    };
    let tile = soon("two loans of one tile", draw).await;
    for site in &city.edges {
        let answer = site.ask(get(&tile)).await;
        assert_eq!((cache_status(&answer), edition(&answer)), ("hit", 1));
    }
    let [seen] = &city.origin.requests(&tile.replace("/t", "/v2"))[..] else {
        panic!("it was fetched again")
    };
    assert_eq!(seen.iter().filter(|line| line.starts_with("x-forwarded-for: ")).count(), 1);
    assert!(seen.contains(&"via: 3 larkwire".into()) && !seen.concat().contains("neighbour"));
}

#[tokio::test]
async fn a_private_response_stays_with_its_caller_and_only_the_fleet_may_borrow() {
    let city = City::start(&[1, 1], "cache = true").await;
    for tile in 0..20 {
        for (site, caller) in city.edges.iter().cycle().zip(["ann", "bob", "cat"]) {
            let answer =
                site.ask(request("GET", &format!("/private/{tile}"), &[("authorization", caller)], ())).await;
            assert!(
                answer.body.starts_with(&format!("/private/{tile} {caller} "))
                    && cache_status(&answer) != LOAN
            );
        }
    }
    for site in &city.edges {
        site.metric("larkwire_cache_lent_total 0").await;
        for token in [&[][..], &[("larkwire-neighbour", "guess")]] {
            let answer = site.ask(request("GET", "https://neighbour.larkwire.invalid/1", token, ())).await;
            assert_eq!(answer.status, 404);
        }
    }
    assert!(city.origin.requests("/1").is_empty());
}

#[tokio::test]
async fn nothing_that_an_edge_has_purged_or_written_comes_back_from_a_neighbour() {
    let mut city = City::start(&[1, 1], "cache = true").await;
    let purged = city.borrowed("/purged").await;
    let written = city.borrowed("/written").await;
    let listed = city.borrowed("/listed").await;
    let site = &city.edges[0];
    site.admin_with("POST", "/purge?prefix=/purged").await;
    assert_eq!(edition(&site.ask(request("PUT", &written, &[], ())).await), 2);
    // The owner never gets this line.
    fs::write(site.folder.path().join("purges"), "1 /listed\n").unwrap();
    site.metric("larkwire_purge_list_position 1").await;
    for tile in [purged, written, listed] {
        assert!(edition(&site.ask(get(&tile)).await) > 1, "{tile}");
    }
}

#[tokio::test]
async fn an_edge_that_takes_over_knows_what_the_old_one_had_purged_and_borrows_the_rest() {
    let mut city = City::start(&[1, 1], "cache = true").await;
    let purged = city.borrowed("/purged").await;
    city.edges[0].admin_with("POST", "/purge?prefix=/purged").await;
    let draw = async {
        loop {
            let kept = city.borrowed("/kept").await;
            let settings = city.settings(&city.edges[0]);
            let site = &mut city.edges[0];
            // An old edge that stayed would hold up the next round's take-over.
            take_over(site, &settings).await.drain().await;
            let answer = site.ask(get(&kept)).await;
            if cache_status(&answer) == LOAN && edition(&answer) == 1 {
                return;
            }
        }
    };
    soon("a loan of what was fetched before the new edge began", draw).await;
    assert!(edition(&city.edges[0].ask(get(&purged)).await) > 1);
}

#[tokio::test]
async fn an_owner_whose_pool_leads_elsewhere_lends_nothing() {
    let mut city = City::start(&[1, 1], "cache = true").await;
    city.borrowed("/before").await;
    let staging = Origin::start();
    let settings = city.settings(&city.edges[1]);
    lends_nothing_under(&city, &settings.replace(&city.origin.url, &staging.url)).await;
}

#[tokio::test]
async fn nor_does_one_whose_pool_names_another_host() {
    let mut city = City::start(&[1, 1], "cache = true").await;
    city.borrowed("/before").await;
    let settings = city.settings(&city.edges[1]);
    lends_nothing_under(&city, &settings.replace("[[route]]", "host = 'staging.test'\n[[route]]")).await;
}

#[tokio::test]
async fn nor_does_one_whose_file_of_backends_has_the_same_name_and_lists_others() {
    let mut city = City::start(&[1, 1], "cache = true").await;
    city.borrowed("/before").await;
    let staging = Origin::start();
    let listed = format!("backends = {:?}", [&city.origin.url]);
    let [own, owners] =
        [0, 1].map(|edge| city.settings(&city.edges[edge]).replace(&listed, "backends_file = 'list'"));
    for (site, origin) in city.edges.iter().zip([&city.origin, &staging]) {
        fs::write(site.folder.path().join("list"), &origin.url).unwrap();
    }
    city.edges[0].edge.reload(&config(city.edges[0].folder.path(), &own)).unwrap();
    lends_nothing_under(&city, &owners).await;
}

/// Gives edge 1 other `settings`, and has edge 0 ask for new tiles.
async fn lends_nothing_under(city: &City, settings: &str) {
    let owner = &city.edges[1];
    owner.edge.reload(&config(owner.folder.path(), settings)).unwrap();
    for tile in 0..40 {
        assert_eq!(cache_status(&city.edges[0].ask(get(&format!("/after/{tile}"))).await), "fwd=miss");
    }
}

#[tokio::test]
async fn a_reload_that_caches_another_route_leaves_what_may_be_borrowed() {
    let mut city = City::start(&[1, 1], "cache = true\npath = '/t'").await;
    let draw = async {
        loop {
            let tile = city.borrowed("/t").await;
            let site = &city.edges[0];
            let more = format!("{}[[route]]\npath = '/f{}'\ncache = true", city.settings(site), city.drawn);
            site.edge.reload(&config(site.folder.path(), &more)).unwrap();
            let answer = site.ask(get(&tile)).await;
            if cache_status(&answer) == LOAN && edition(&answer) == 1 {
                return;
            }
        }
    };
    soon("a loan of what was fetched before the reload", draw).await;
}

#[tokio::test]
async fn a_neighbour_that_is_gone_or_has_another_secret_is_passed_over_and_told_nothing() {
    let mut city = City::start(&[1, 1, 2], "cache = true").await;
    let lost = city.borrowed("/t").await;
    drop(city.edges.remove(1));
    for tile in (0..60).map(|tile| format!("/u/{tile}")).chain([lost]) {
        let answer = city.edges[0].ask(get(&tile)).await;
        assert!(answer.body.starts_with(&format!("{tile} ")) && cache_status(&answer) != LOAN);
    }
    city.edges[0].metric("larkwire_cache_neighbours_silent 2").await;
    city.edges[1].metric("larkwire_cache_bytes 0").await;
}

#[tokio::test]
async fn edges_share_through_a_rotation_of_the_secret() {
    let mut city = City::start(&[1, 2], "cache = true").await;
    for (site, other) in city.edges.iter_mut().zip([2, 1]) {
        let folder = site.folder.path();
        fs::write(folder.join("other"), [other; 32]).unwrap();
        let address = site.edge.local_addr();
        let routes = one_route(&[&city.origin.url], city.rules);
        let text = format!("{PREAMBLE}{SHARED}old_secret_file = 'other'\n{routes}");
        let config = Config::parse(&text.replace("127.0.0.1:0", &address.to_string()), folder).unwrap();
        site.edge = Edge::take_over(config, || ()).await.unwrap();
        site.phone = connect(address, folder).await.unwrap();
    }
    city.borrowed("/t").await;
}

#[tokio::test]
async fn the_owner_compresses_for_the_city() {
    let city = City::start(&[1, 1], "cache = true\ncompress = true").await;
    let draw = async {
        for tile in 0.. {
            let asked = request("GET", &format!("/t/{tile}"), &[("accept-encoding", "gzip")], ());
            let (head, body) = city.edges[0].phone.send(asked).await.unwrap().into_parts();
            let packed = body.bytes(usize::MAX).await.unwrap();
            let plain = std::io::read_to_string(flate2::read::GzDecoder::new(&packed[..])).unwrap();
            assert!(plain.starts_with(&format!("/t/{tile} ")) && plain.len() > 70_000);
            if head.headers["cache-status"].as_bytes().ends_with(LOAN.as_bytes()) {
                return (head, packed);
            }
        }
        unreachable!()
    };
    // An edge that had to compress it would not know the length yet.
    let (head, packed) = soon("a loan", draw).await;
    assert_eq!(head.headers["content-length"], packed.len().to_string());
}

#[tokio::test]
async fn sharing_is_refused_without_what_it_needs() {
    let folder = folder();
    fs::write(folder.path().join("purges"), "").unwrap();
    fs::write(folder.path().join("edges"), "192.0.2.1 oslo\n").unwrap();
    let cases = [
        ("", "line 6: `share_cache`: a shared cache needs a `purge_list`"),
        ("purge_list = 'purges'\ntcp = false", "line 6: `share_cache`: neighbours reach each other over TCP"),
        ("purge_list = 'purges'", "`share_cache` needs a `directory`"),
        ("purge_list = 'purges'\ndirectory = 'edges'", "has no line for 127.0.0.1:0"),
    ];
    for (settings, cause) in cases {
        let text =
            format!("{PREAMBLE}share_cache = true\n{settings}\n{}", one_route(&["http://127.0.0.1:1"], ""));
        let error = match Config::parse(&text, folder.path()) {
            Ok(config) => Edge::check(&config).unwrap_err().to_string(),
            Err(error) => error.to_string(),
        };
        assert!(error.contains(cause), "{error}");
    }
}
