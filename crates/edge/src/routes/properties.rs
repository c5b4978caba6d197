//! What must hold of every choice, whatever a backend makes of the path. The fuzzer's `route_table` runs the same check.

use std::collections::BTreeSet;

use crate::config::Hosts;
use crate::config::table::{Action, Entry, Table};
use crate::paths::rewrite;

const PREFIXES: [&str; 8] = ["", "/a", "/b", "/a/b", "/b/a", "/a/b/c", "/c", "/b/c"];
const HOSTS: [Option<&str>; 6] = [None, None, Some("one.test"), Some("*.test"), None, Some("test")];
const SETTLE_PATH: &str = "/b/settle";
/// What the highest bytes of a path stand for.
const WORDS: [&str; 33] = [
    "/a", "/b", "/c", "/a", "/b", "/c", "/", "/settle", "/..", "..", ".", "%2e", "%2E%2e", "%2f", "%252f",
    "%252e", "\\", "%5c", ";x", "%3b", ";", "/%61", "/B", "%20", "%00", ".json", "/i.php", "%253b",
    "%25252f", "/%252561", "%3f", "%0a", "%20x",
];

/// One way in which a chain of servers reads a path. Each bit turns a habit on.
#[derive(Clone, Copy)]
struct Backend(u16);

impl Backend {
    fn read(self, path: &[u8]) -> Vec<Vec<u8>> {
        let has = |bit: u8| self.0 & 1 << bit != 0;
        let without_parameters = |path: &[u8]| {
            let segments =
                path.split(|&byte| byte == b'/').filter_map(|it| it.split(|&byte| byte == b';').next());
            Vec::from_iter(segments).join(&b'/')
        };
        let decodings = self.0 & 3;
        let drops_parameters_after = self.0 >> 6 & 3;
        let mut path = path.to_vec();
        for decoded in 0..=decodings {
            if decoded > 0 {
                path = percent_encoding::percent_decode(&path).collect();
            }
            if has(2) && decoded == drops_parameters_after {
                path = without_parameters(&path);
            }
            let ends = |byte: &u8| has(8) && *byte == b'?' || has(9) && b" \r\n".contains(byte);
            path.truncate(path.iter().position(ends).unwrap_or(path.len()));
        }
        if has(3) {
            path.make_ascii_lowercase();
        }
        let mut segments = Vec::new();
        for segment in path.split(|&byte| byte == b'/' || has(4) && byte == b'\\') {
            match if has(5) { segment.trim_ascii() } else { segment } {
                b"" | b"." => {}
                b".." => _ = segments.pop(),
                name => segments.push(name.to_vec()),
            }
        }
        segments
    }
}

fn is_under(segments: &[Vec<u8>], prefix: &str) -> bool {
    segments.starts_with(&Backend(0).read(prefix.as_bytes()))
}

/// Whether no other route of its host takes that path from it.
fn is_first_of_its_host(route: &Entry, meant: &[Vec<u8>], routes: &[Entry]) -> bool {
    let mut rivals = routes.iter().filter(|other| other.host == route.host && is_under(meant, &other.path));
    rivals.all(|rival| rival.path.len() <= route.path.len())
}

fn entries(plan: &[[u8; 3]]) -> Vec<Entry> {
    let mut entries: Vec<Entry> = Vec::new();
    for &[place, action, pool] in plan.iter().take(8) {
        let entry = Entry {
            id: entries.len(),
            host: HOSTS[usize::from(place / 8) % HOSTS.len()].map(|name| Hosts(name.into())),
            path: PREFIXES[usize::from(place % 8)].into(),
            is_exact: false,
            action: match action / 8 % 8 {
                0..=2 => Action::Forward,
                3..=5 => Action::Rewrite(PREFIXES[usize::from(action % 8)].into()),
                6 => Action::Answer,
                _ => Action::Close,
            },
            pools: vec![usize::from(pool % 4 == 0)],
            settle_prefix: (pool / 4 % 4 == 0).then(|| SETTLE_PATH.into()),
            requires_key: false,
            has_users: pool / 16 % 2 == 0,
        };
        if entries.iter().all(|other| (&other.host, &other.path) != (&entry.host, &entry.path)) {
            entries.push(entry);
        }
    }
    entries
}

/// Says whether the path was rewritten and sent.
pub(crate) fn check(plan: &[[u8; 3]], path: &[u8]) -> bool {
    let word = |byte: &u8| WORDS.get(usize::from(!byte)).map_or(vec![*byte], |word| word.as_bytes().into());
    let Ok(path) = String::from_utf8(path.iter().flat_map(word).collect()) else { return false };
    if !path.starts_with('/') || path.contains(['?', '#']) || path.bytes().any(|byte| byte <= b' ') {
        return false;
    }
    let host = "one.test";
    let routes = entries(plan);
    let Ok(choice) = Table::new(entries(plan)).choose(host, &path, false) else { return false };
    let mut asked = Vec::from_iter(choice.others.iter().map(|(id, _)| *id).chain([choice.route]));
    asked.sort_unstable();
    assert!(asked.is_sorted_by(|a, b| a < b), "a rate limit would count twice: {choice:?}");
    let route = &routes[choice.route];
    let prefix = match &route.action {
        Action::Rewrite(prefix) => prefix,
        Action::Forward if !path.starts_with("//") && !path.starts_with("/\\") => &route.path,
        Action::Forward | Action::Answer | Action::Files | Action::Close => return false,
    };

    let sent = rewrite(path.as_bytes(), route.path.len(), prefix);
    let story = || format!("{path} went as {} by {choice:?} of {routes:#?}", String::from_utf8_lossy(&sent));
    assert!(
        matches!(sent[..], [b'/'] | [b'/', _, ..]) && !matches!(sent[..], [_, b'/' | b'\\', ..]),
        "{}",
        story()
    );
    let in_pool = || routes.iter().filter(|other| other.pools == route.pools);
    let on_host = || in_pool().filter(|other| other.host.as_ref().is_none_or(|hosts| hosts.matches(host)));
    let rank = |other: &&Entry| (other.host.as_ref().map_or(0, Hosts::rank), other.path.len());
    for meant in BTreeSet::from_iter((0..1024).map(|habits| Backend(habits).read(&sent))) {
        assert!(is_under(&meant, prefix), "it left its prefix: {}", story());
        let settles = in_pool().any(|other| other.settle_prefix.is_some());
        assert!(!(settles && is_under(&meant, SETTLE_PATH)), "it can settle: {}", story());
        let covering = || on_host().filter(|other| is_under(&meant, &other.path));
        let owner = covering().filter(|other| other.action == Action::Forward).max_by_key(rank);
        assert!(owner.is_none_or(|owner| asked.contains(&owner.id)), "it passed its owner by: {}", story());
        if route.host.as_ref().is_none_or(|hosts| hosts.starts_with('*')) {
            let apex = routes.iter().filter(|other| other.host.as_ref().is_some_and(|it| **it == "test"));
            let owner = apex.filter(|it| it.action == Action::Forward && is_under(&meant, &it.path));
            let owner = owner.max_by_key(rank).filter(|owner| owner.pools == route.pools);
            assert!(
                owner.is_none_or(|it| asked.contains(&it.id) || !is_first_of_its_host(it, &meant, &routes)),
                "it passed another host by: {}",
                story()
            );
        }
        let mut aliases = on_host().filter(|other| {
            matches!(&other.action, Action::Rewrite(part) if part.len() > prefix.len() && is_under(&meant, part))
        });
        assert!(aliases.all(|alias| asked.contains(&alias.id)), "it passed a rewrite by: {}", story());
        let decider =
            covering().filter(|it| matches!(it.action, Action::Forward | Action::Close)).max_by_key(rank);
        let is_closed = decider.is_some_and(|it| it.action == Action::Close && it.path.len() > prefix.len());
        assert!(!is_closed, "its path is closed: {}", story());
        for closed in on_host().filter(|it| it.action == Action::Close && !it.path.is_empty()) {
            let around = routes.iter().filter(|it| {
                matches!(it.action, Action::Forward | Action::Rewrite(_))
                    && it
                        .host
                        .as_ref()
                        .is_none_or(|own| closed.host.as_ref().is_some_and(|it| own.matches(it)))
                    && is_under(&Backend(0).read(closed.path.as_bytes()), &it.path)
            });
            if let Some(outer @ Entry { action: Action::Rewrite(new), .. }) = around.max_by_key(rank) {
                let behind = format!("{new}{}", &closed.path[outer.path.len()..]);
                let is_opened = owner.is_some_and(|owner| rank(&owner) > (rank(&closed).0, behind.len()));
                let is_closed = outer.pools == route.pools && behind.len() > prefix.len() && !is_opened;
                assert!(
                    !(is_closed && is_under(&meant, &behind)),
                    "it is closed under a rewrite: {}",
                    story()
                );
            }
        }
    }
    route.action != Action::Forward
}

#[test]
fn a_rewritten_path_stays_under_its_prefix_and_meets_its_owner_however_it_is_read() {
    use rand::rngs::StdRng;
    use rand::{RngExt, SeedableRng};

    let mut random = StdRng::seed_from_u64(1);
    let mut sent = 0;
    for _ in 0..60_000 {
        let plan: [[u8; 3]; 6] = random.random();
        let length = random.random_range(1..6);
        let mut word = || {
            let most = if random.random() { 6 } else { WORDS.len() as u8 };
            !random.random_range(0..most)
        };
        sent += u32::from(check(&plan, &Vec::from_iter((0..length).map(|_| word()))));
    }
    assert!(sent > 6_000, "{sent}");
}
