//! Whole trips: a phone opens its app, stays for under a minute, leaves, and comes back with no connection.

mod app;
mod apps;
mod stay;

use std::time::Duration;

use bytes::Bytes;
use http::Method;
use rand::rngs::Xoshiro256PlusPlus;
use rand::{Rng, RngExt};

use self::app::{App, Value};
pub use self::apps::Apps;
use self::stay::{Step, What};
use super::body::Answer;
use super::headers::{WALL_CLOCK_MS, base64, header, phone_rng, uuid};
use super::request::{Class, Request, Start};

/// The settings of [`Generator`](super::Generator) that bear on whole trips.
#[derive(Clone, Copy)]
pub(super) struct Settings {
    pub(super) apps: Apps,
    pub(super) seed: u64,
    pub(super) rate: f64,
    pub(super) tile_percent: u16,
    pub(super) all_mark_priority: bool,
}

/// One phone's requests, without end.
pub(super) struct Trips {
    app: &'static App,
    settings: Settings,
    phone: u32,
    rng: Xoshiro256PlusPlus,
    /// The value of each of the app's headers, for those that outlive a request.
    values: Vec<Bytes>,
    /// What is left of this stay, last first.
    steps: Vec<Step>,
    next_stay: (u64, Start),
}

/// The right answer for a path of any built-in app.
pub(super) fn answer(path: &str) -> Option<Answer> {
    apps::ALL.iter().find_map(|app| app.answer(path))
}

impl Trips {
    pub(super) fn new(settings: Settings, phone: u32, begins_ms: u64) -> Self {
        let app = settings.apps.of_phone(phone);
        let mut rng = phone_rng(phone, settings.seed);
        // Over about half of a stay, or a fleet's first seconds would be far busier than the rest.
        let launch_ms = begins_ms + rng.random_range(0..app.stay_ms.end / 2 + app.away_ms.start);
        let values = Vec::new();
        Self { app, settings, phone, rng, values, steps: Vec::new(), next_stay: (launch_ms, Start::Launch) }
    }

    fn begin_stay(&mut self) -> Start {
        let (begins_ms, start) = self.next_stay;
        let rng = &mut self.rng;
        self.values.resize(self.app.headers.len(), Bytes::new());
        for ((_, form), value) in self.app.headers.iter().zip(&mut self.values) {
            *value = match form {
                Value::Text(text) => Bytes::from_static(text.as_bytes()),
                Value::DeviceId if start == Start::Launch => uuid(rng).into(),
                Value::Secret(prefix, bytes) if start == Start::Launch => secret(rng, prefix, *bytes),
                Value::Token(prefix, bytes) => secret(rng, prefix, *bytes),
                _ => continue,
            };
        }
        let (steps, ends_ms) = self.app.plan_stay(rng, begins_ms, self.settings.rate);
        self.steps = steps;
        self.next_stay = (ends_ms + rng.random_range(self.app.away_ms.clone()), self.app.draw_start(rng));
        start
    }

    fn request(&mut self, step: &Step, start: Option<Start>) -> Request {
        let (path, request) = match step.what {
            What::Tile { x, y, cancel_after_ms } => {
                let mut path = format!("{}{x}/{y}{}", self.app.map.prefix, self.app.map.suffix);
                if self.settings.tile_percent != 100 {
                    path += &format!("?size={}", self.settings.tile_percent);
                }
                let cancel_after = Some(Duration::from_millis(cancel_after_ms.into()));
                (
                    path,
                    Request { method: Method::GET, class: Class::Tile, cancel_after, ..Request::default() },
                )
            }
            What::Call(endpoint) => {
                let path = format!("{}{}", endpoint.prefix, self.rng.random_range(100_000..1_000_000));
                let request = Request {
                    method: endpoint.method.clone(),
                    class: endpoint.class,
                    request_bytes: endpoint.request_bytes,
                    ..Request::default()
                };
                (path, request)
            }
        };
        let answer = self.app.answer(&path).expect("the path is the app's own");
        Request {
            phone: self.phone,
            at: Duration::from_millis(step.at_ms),
            path: path.into(),
            headers: self.headers(step, &request),
            response_bytes: answer.bytes,
            start,
            ..request
        }
    }

    fn headers(&mut self, step: &Step, request: &Request) -> Vec<(Bytes, Bytes)> {
        let rng = &mut self.rng;
        let mut headers = Vec::with_capacity(self.values.len() + 3);
        for ((name, form), kept) in self.app.headers.iter().zip(&self.values) {
            let value = match form {
                Value::RequestId => uuid(rng).into(),
                Value::Nonce(bytes) => hex::encode(&rng.random::<[u8; 32]>()[..*bytes]).into(),
                Value::Trace => {
                    let trace: u128 = phone_rng(self.phone, step.action).random();
                    format!("00-{trace:032x}-{:016x}-01", rng.random::<u64>()).into()
                }
                Value::Clock => (WALL_CLOCK_MS + step.at_ms).to_string().into(),
                Value::Text(_) | Value::DeviceId | Value::Secret(..) | Value::Token(..) => kept.clone(),
            };
            headers.push(header(name, value));
        }
        if self.app.marks_priority || self.settings.all_mark_priority {
            headers.push(header("priority", if request.class == Class::Tile { "u=5" } else { "u=1" }));
        }
        if request.request_bytes > 0 {
            headers.push(header("content-type", "application/json"));
        }
        if request.class == Class::Payment {
            headers.push(header("idempotency-key", uuid(rng)));
        }
        headers
    }
}

impl Iterator for Trips {
    type Item = Request;

    fn next(&mut self) -> Option<Request> {
        let start = self.steps.is_empty().then(|| self.begin_stay());
        let step = self.steps.pop().expect("a stay has an opening read");
        Some(self.request(&step, start))
    }
}

fn secret(rng: &mut impl Rng, prefix: &str, random_bytes: usize) -> Bytes {
    format!("{prefix}{}", base64(rng, random_bytes)).into()
}
