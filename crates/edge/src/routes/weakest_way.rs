//! No way to a handler is weaker than its own route, on random tables.

use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};

use crate::config::entries::entry;
use crate::config::table::Table;
use crate::config::{Changed, RouteSettings};
use crate::paths::{has_prefix, rewrite};

const PATHS: [&str; 7] = ["/", "/a", "/b", "/a/b", "/b/a", "/a/b/c", "/c"];
const HOSTS: [&str; 4] = ["", "", "host = 'one.test'", "host = '*.test'"];
const TERMS: [&[&str]; 13] = [
    &["cache = true"],
    &["cache_is_public = true"],
    &["cache_default_ttl = '1s'", "cache_default_ttl = '1h'"],
    &["cache_ignores_query = ['a']", "cache_ignores_query = ['a', 'b']"],
    &["compress = true"],
    &["hedge = true"],
    &["streaming = true"],
    &["max_body = '1KiB'", "max_body = '2GiB'"],
    &["settle_path = '/settle'", "settle_path = '/ask'"],
    &["refused_statuses = []", "refused_statuses = [401]", "refused_statuses = [401, 409]"],
    &["backend_deduplicates = true"],
    &["backend_is_direct = true", "backend_reads_body_first = true"],
    &["credential_headers = ['x-a']", "credential_headers = ['x-b']", "ignored_headers = ['x-c']"],
];

fn route(random: &mut StdRng) -> String {
    let mut text = format!("{}\npath = '{}'\n", HOSTS.choose(random).unwrap(), PATHS.choose(random).unwrap());
    if random.random() {
        text += &format!("rewrite_prefix = '{}'\n", PATHS.choose(random).unwrap());
    }
    for choices in TERMS {
        if random.random() {
            text += &format!("{}\n", choices.choose(random).unwrap());
        }
    }
    text
}

/// The first setting in which `way` allows more than `own`.
fn weakness(way: &RouteSettings, own: &RouteSettings) -> Option<&'static str> {
    let (cache, own_cache) = (&way.caching, &own.caching);
    let (pay, own_pay) = (&way.payments, &own.payments);
    let credentials = pay.credential_headers.clone().unwrap_or_default();
    let weaknesses = [
        ("cache", cache.cache && !own_cache.cache),
        ("cache_is_public", cache.cache_is_public && !own_cache.cache_is_public),
        ("cache_default_ttl", cache.cache_default_ttl.as_deref() > own_cache.cache_default_ttl.as_deref()),
        ("cache_ignores_query", cache.cache_ignores_query.len() > own_cache.cache_ignores_query.len()),
        ("compress", cache.compress && !own_cache.compress),
        ("hedge", way.hedge && !own.hedge),
        ("streaming", way.streaming && !own.streaming),
        (
            "max_body",
            way.max_stream() > own.max_stream() || !way.streaming && way.max_body() > own.max_body(),
        ),
        ("settle_path", pay.settle_path.is_some() && pay.settle_path != own_pay.settle_path),
        ("refused_statuses", pay.refused_statuses.iter().flatten().any(|it| !own_pay.refuses_with(*it))),
        ("backend_deduplicates", pay.backend_deduplicates && !own_pay.backend_deduplicates),
        ("backend_is_direct", pay.backend_is_direct && !own_pay.backend_is_direct),
        ("backend_reads_body_first", pay.backend_reads_body_first && !own_pay.backend_reads_body_first),
        (
            "credential_headers",
            own_pay.credential_headers.iter().flatten().any(|it| !credentials.contains(it)),
        ),
        ("ignored_headers", pay.ignored_headers.len() > own_pay.ignored_headers.len()),
    ];
    weaknesses.into_iter().find_map(|(name, is_weaker)| is_weaker.then_some(name))
}

#[test]
fn no_way_to_a_handler_is_weaker_than_its_own_route() {
    let mut random = StdRng::seed_from_u64(1);
    let mut other_ways = 0;
    for _ in 0..3_000 {
        let mut texts = Vec::new();
        let mut routes: Vec<RouteSettings> = Vec::new();
        for text in (0..6).map(|_| route(&mut random)) {
            let settings: RouteSettings = toml::from_str(&text).unwrap();
            if routes.iter().all(|other| other.name() != settings.name()) {
                routes.push(settings);
                texts.push(text);
            }
        }
        let table = Table::new(routes.iter().enumerate().map(|(id, rules)| entry(id, rules, vec![0])));
        let paths =
            PATHS.iter().flat_map(|start| PATHS.map(|rest| format!("{start}{rest}/x").replace("//", "/")));
        for path in paths.map(|path| path.replace("//", "/")) {
            for host in ["one.test", "two.test", "other"] {
                let Ok(choice) = table.choose(host, &path, true) else { continue };
                let chosen = &routes[choice.route];
                let mut way = chosen.clone();
                for &(id, say) in &choice.others {
                    way.meet(&routes[id], say, &mut Changed::default());
                }
                let sent = rewrite(path.as_bytes(), chosen.path.len(), chosen.backend_prefix());
                let leads_there = |other: &&RouteSettings| {
                    has_prefix(&sent, other.backend_prefix(), b"/", <[u8]>::eq)
                        && (other.takes_host(host) || chosen.host_rank() < usize::MAX)
                };
                // The handler's own route is the one that names it most exactly, unless its host hides that one.
                let ways = || routes.iter().filter(leads_there);
                let depth = ways().map(|other| other.backend_prefix().len()).max().unwrap();
                let is_direct = |it: &RouteSettings| it.steps.rewrite_prefix.is_none() && it.takes_host(host);
                let is_hidden = |own: &RouteSettings| {
                    is_direct(own)
                        && ways().any(|other| is_direct(other) && other.host_rank() > own.host_rank())
                };
                for own in ways().filter(|own| own.backend_prefix().len() == depth && !is_hidden(own)) {
                    if depth > chosen.backend_prefix().len() {
                        other_ways += 1;
                        let story = || format!("{host}{path} to {} by {choice:?} of {texts:#?}", own.name());
                        assert_eq!(weakness(&way, own), None, "{}", story());
                    }
                }
            }
        }
    }
    assert!(other_ways > 10_000, "{other_ways}");
}
