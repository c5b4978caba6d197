//! Generated apps: a field that comes in every request ends up in the table, whatever came before it.

use std::ops::Range;

use larkwire_qpack::{Encoder, Field, Limits};
use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};

use crate::link::{Link, Message, median_percent};
use crate::values::{BASE64, HEX, text};

const SEEDS: u64 = 60;
const REQUESTS: usize = 900;
/// From this request on, an app has a token. It is renewed, and grows, after as many again.
const LOGIN: usize = 300;

struct App {
    rng: SmallRng,
    /// What every request has.
    tags: Vec<Field>,
    /// Each request has one of these.
    services: Vec<Vec<Field>>,
    token_bytes: usize,
    /// What the requests with these numbers have besides.
    flags: (Range<usize>, Vec<Field>),
    /// Each request has a trace's ID and a time.
    is_traced: bool,
}

impl App {
    fn new(seed: u64) -> Self {
        let tags = vec![
            Field::new(":method", "GET"),
            Field::new(":scheme", "https"),
            Field::new(":authority", "api.rides.example"),
            Field::new("user-agent", "Rides/7.4 (Android 15; Pixel 9; build 742019)"),
            Field::new("accept-language", "en-US,en;q=0.9"),
        ];
        let (rng, flags) = (SmallRng::seed_from_u64(seed), (0..0, Vec::new()));
        Self { rng, tags, services: vec![Vec::new()], token_bytes: 0, flags, is_traced: false }
    }

    fn field(&mut self, name: &str, len: usize) -> Field {
        Field::new(name.to_owned(), text(&mut self.rng, BASE64, len))
    }

    fn named_fields(&mut self, prefix: &str, count: Range<usize>, len: usize) -> Vec<Field> {
        (0..self.rng.random_range(count))
            .map(|number| self.field(&format!("{prefix}-{number}"), len))
            .collect()
    }

    fn poll_feeds(&mut self, feeds: usize, cursor_bytes: usize) {
        let feed = |_| vec![self.field(":path", cursor_bytes), self.field("if-none-match", 40)];
        self.services = (0..feeds).map(feed).collect();
    }

    /// The worst median, in percent of the raw size, of the last third of the time with each token.
    fn percent(mut self, encoder: Encoder, limits: Limits) -> f64 {
        let (burst, gap_ms) = (self.rng.random_range(1..=12), self.rng.random_range(20..400));
        let in_turn = self.rng.random_bool(0.5);
        let tokens = [0, 120].map(|more| self.field("authorization", self.token_bytes + more));
        let request = |number: usize| {
            let service = if in_turn { number } else { self.rng.random_range(0..1000) };
            let mut fields = [&self.tags[..], &self.services[service % self.services.len()]].concat();
            fields.push(Field::new("x-request-id", text(&mut self.rng, HEX, 16)));
            fields.extend(self.flags.1.iter().filter(|_| self.flags.0.contains(&number)).cloned());
            if self.is_traced {
                let [trace, span] = [32, 16].map(|len| text(&mut self.rng, HEX, len));
                fields.push(Field::new("traceparent", format!("00-{trace}-{span}-01")));
                fields.push(Field::new("x-sent-at", (1_800_000_000_000 + 25 * number).to_string()));
            }
            let token = (number / LOGIN).checked_sub(1).filter(|_| self.token_bytes > 0);
            fields.extend(token.map(|token| tokens[token].clone()));
            Message { at_ms: (number / burst) as u64 * gap_ms, interactive: true, fields }
        };
        let messages: Vec<_> = (0..REQUESTS).map(request).collect();
        let link = Link { seed: self.rng.random(), ..Link::new(120, 0.05) };
        let samples = link.run(encoder, limits, &messages).samples;
        samples.chunks(LOGIN).skip(1).map(|part| median_percent(&part[LOGIN * 2 / 3..])).fold(0.0, f64::max)
    }
}

/// Holds each app that `shape` makes to the bound, with a table of 4 KiB that the peer lets grow to `table_bytes`.
fn assert_small(table_bytes: usize, shape: impl Fn(&mut App)) {
    let percent = |seed| {
        let mut app = App::new(seed);
        shape(&mut app);
        let limits = Limits { table_bytes, compact: true, ..Limits::default() };
        (seed, app.percent(Encoder::new(4096).growing_to(table_bytes), limits))
    };
    let all: Vec<_> = (0..SEEDS).map(percent).collect();
    println!("the worst median is {:.1}%", all.iter().map(|(_, percent)| *percent).fold(0.0, f64::max));
    let over: Vec<_> = all.iter().filter(|(_, percent)| *percent >= 10.0).collect();
    assert!(over.is_empty(), "{} seeds, with their medians: {over:.1?}", over.len());
}

#[test]
fn a_token_displaces_feeds_that_filled_the_table_before_it() {
    assert_small(4096, |app| {
        let feeds = app.rng.random_range(6..=8);
        app.poll_feeds(feeds, 3000 / feeds - 70);
        app.token_bytes = app.rng.random_range(600..1000);
    });
}

#[test]
fn the_table_grows_for_all_that_keeps_coming() {
    assert_small(16 * 1024, |app| {
        let (feeds, cursor_bytes) = (app.rng.random_range(1..=12), app.rng.random_range(100..600));
        app.poll_feeds(feeds, cursor_bytes);
        app.token_bytes = app.rng.random_range(400..6000);
    });
}

#[test]
fn a_token_that_nearly_fills_the_table_displaces_small_fields_of_the_same_requests() {
    assert_small(4096, |app| {
        for tag in 0..app.rng.random_range(8..14) {
            let tag = app.field(&format!("x-tag{tag}"), 12);
            app.tags.push(tag);
        }
        app.token_bytes = app.rng.random_range(3200..3500);
    });
}

#[test]
fn a_token_gets_a_column_when_rarer_names_have_them_all() {
    assert_small(16 * 1024, |app| {
        let services = app.rng.random_range(5..=7);
        let service = |service| {
            (0..60 / services).map(|tag| app.field(&format!("x-s{service}-{tag}"), 4)).collect::<Vec<_>>()
        };
        app.services = (0..services).map(service).collect();
        app.token_bytes = app.rng.random_range(400..1500);
    });
}

#[test]
fn many_cookie_lines_are_all_kept() {
    assert_small(16 * 1024, |app| {
        for _ in 0..app.rng.random_range(40..100) {
            let cookie = app.field("cookie", 28);
            app.tags.push(cookie);
        }
    });
}

#[test]
fn lists_with_more_names_than_a_narrow_table_has_columns_stay_small() {
    assert_small(16 * 1024, |app| {
        for tag in 0..app.rng.random_range(62..76) {
            let tag = app.field(&format!("x-tag-{tag}"), 12);
            app.tags.push(tag);
        }
    });
}

#[test]
fn lists_stay_small_when_many_names_come_later() {
    for count in [62..100, 100..260] {
        assert_small(16 * 1024, |app| {
            app.flags =
                (app.rng.random_range(1..100)..REQUESTS, app.named_fields("x-tag", count.clone(), 12));
        });
    }
}

#[test]
fn many_names_at_the_start_do_not_cost_later_lists_their_patterns() {
    assert_small(16 * 1024, |app| {
        let tags = app.named_fields("x-tag", 20..30, 12);
        app.tags.extend(tags);
        app.flags = (0..app.rng.random_range(3..20), app.named_fields("x-flag", 45..90, 4));
        app.is_traced = true;
    });
}
