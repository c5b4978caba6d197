//! A rider's requests: about 1.5 KB of headers, of which some 23 bytes are new each time.

use std::collections::HashMap;

use larkwire_qpack::Field;
use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};

use crate::link::Message;
use crate::values::{BASE64, HEX, random_uuid, text};

pub(crate) struct Rider {
    rng: SmallRng,
    tags: Vec<Field>,
    /// The values that last for a while, by name and generation.
    passing: HashMap<(&'static str, u64), Field>,
}

impl Rider {
    pub(crate) fn new(seed: u64) -> Self {
        let mut rng = SmallRng::seed_from_u64(seed);
        let tags = vec![
            Field::new(":scheme", "https"),
            Field::new(":authority", "api.rides.example"),
            Field::new("user-agent", "Rides/7.4 (Android 15; Pixel 9; build 742019)"),
            Field::new("accept-encoding", "gzip, deflate, br"),
            Field::new("accept-language", "en-US,en;q=0.9"),
            Field::new("x-device", random_uuid(&mut rng)),
            Field::new("x-install", random_uuid(&mut rng)),
            Field::new("x-model", "Pixel 9"),
            Field::new("x-build", "7.4.1"),
            Field::new("x-network", "310-260;lte"),
            Field::new("x-zone", "us-west/sfo"),
            Field::new("x-flags", text(&mut rng, BASE64, 96)),
            Field::new("cookie", format!("sid={}", text(&mut rng, BASE64, 48))),
        ];
        Self { rng, tags, passing: HashMap::new() }
    }

    /// A position each second, and every eighth second a burst of 40 tiles with three quotes.
    pub(crate) fn panning(&mut self, seconds: u64) -> Vec<Message> {
        let mut messages = Vec::new();
        for start in (0..seconds).map(|second| second * 1000) {
            let trace = text(&mut self.rng, HEX, 32);
            messages.push(self.request(start, true, "/v2/position".into(), &trace));
            if start % 8000 == 2000 {
                let (trace, left, top) = (
                    text(&mut self.rng, HEX, 32),
                    self.rng.random_range(10_480..10_490),
                    self.rng.random_range(25_320..25_330),
                );
                for tile in 0..40 {
                    let path = format!("/tiles/16/{}/{}.mvt", left + tile % 8, top + tile / 8);
                    messages.push(self.request(start + 500 + tile / 4, false, path, &trace));
                }
                for (delay, product) in [(520, "economy"), (600, "comfort"), (750, "xl")] {
                    messages.push(self.request(start + delay, true, format!("/v2/quotes/{product}"), &trace));
                }
            }
        }
        messages
    }

    /// 200 requests every 300 ms, with three values that repeat for a while and never return.
    pub(crate) fn flood(&mut self, seconds: u64) -> Vec<Message> {
        let trace = text(&mut self.rng, HEX, 32);
        let request = |number| {
            let at_ms = number * 3 / 2;
            let mut message = self.request(at_ms, true, format!("/v2/nearby/{}", number % 40), &trace);
            for (name, len, life_ms) in
                [("x-cursor", 52, 900), ("x-surge", 120, 2300), ("x-route", 200, 5100)]
            {
                message.fields.push(self.passing(name, len, at_ms / life_ms));
            }
            message
        };
        (0..seconds * 2000 / 3).map(request).collect()
    }

    fn request(&mut self, at_ms: u64, interactive: bool, path: String, trace: &str) -> Message {
        let (span, request) = (text(&mut self.rng, HEX, 16), random_uuid(&mut self.rng));
        let mut fields = vec![Field::new(":method", "GET"), Field::new(":path", path)];
        fields.extend_from_slice(&self.tags);
        fields.extend([
            self.passing("authorization", 730, (at_ms + 43_000) / 60_000),
            Field::new(
                "accept",
                if interactive { "application/json" } else { "application/vnd.mapbox-vector-tile" },
            ),
            Field::new("priority", if interactive { "u=1" } else { "u=5" }),
            Field::new("traceparent", format!("00-{trace}-{span}-01")),
            Field::new("x-request-id", request),
            Field::new("x-sent-at", (1_800_000_000_000 + at_ms).to_string()),
            Field::new(
                "x-place",
                format!("37.{},-122.{}", 70_123 + at_ms / 1000 * 11, 45_678 - at_ms / 1000 * 7),
            ),
        ]);
        Message { at_ms, interactive, fields }
    }

    fn passing(&mut self, name: &'static str, len: usize, generation: u64) -> Field {
        self.passing
            .entry((name, generation))
            .or_insert_with(|| Field::new(name, text(&mut self.rng, BASE64, len)))
            .clone()
    }
}
