//! The headers of a generated phone: about 1.4 kB, half of it a token that is renewed every minute.

use std::time::Duration;

use base64::Engine;
use base64::prelude::BASE64_URL_SAFE_NO_PAD;
use bytes::Bytes;
use http::Method;
use rand::rngs::Xoshiro256PlusPlus;
use rand::{Rng, RngExt, SeedableRng};

use super::body::rush_hour_answer;
use super::{Class, Request};

const TOKEN_LIFE_MS: u64 = 60_000;
/// What the phones' clocks show, in Unix milliseconds, when the workload starts.
pub(crate) const WALL_CLOCK_MS: u64 = 1_790_000_000_000;
const HANDSETS: [&str; 5] = ["Pixel 8a", "SM-A556E", "Nokia G42", "Xperia 10 VI", "RMX3890"];

/// One generated phone.
pub(super) struct Rider {
    pub(super) rng: Xoshiro256PlusPlus,
    number: u32,
    /// The headers that never change.
    identity: Vec<(Bytes, Bytes)>,
    token: Bytes,
    token_expires_ms: u64,
    /// Where the ride starts, in degrees.
    origin: (f64, f64),
}

/// A request before its headers are made.
pub(super) struct Call {
    pub(super) class: Class,
    pub(super) method: Method,
    pub(super) path: String,
    pub(super) trace: u128,
    pub(super) request_bytes: u64,
}

impl Rider {
    pub(super) fn new(number: u32, seed: u64) -> Self {
        let mut rng = phone_rng(number, seed);
        let handset = HANDSETS[rng.random_range(..HANDSETS.len())];
        let arms =
            (0..12).map(|_| format!("e{}={}", rng.random_range(0..10_000), rng.random_range('a'..='c')));
        let experiments = arms.collect::<Vec<_>>().join(",");
        let identity = vec![
            header("user-agent", format!("Larkspur/8.10.3 (Android 16; {handset}; build 810337)")),
            header("accept-encoding", "gzip, deflate, br"),
            header("accept-language", "en-GB,en;q=0.8"),
            header("x-device-id", uuid(&mut rng)),
            header("x-device-model", handset),
            header("x-app-version", "8.10.3"),
            header("x-session-id", uuid(&mut rng)),
            header("x-carrier", "234-015;lte"),
            header("x-region", "eu-west/lon"),
            header("x-experiments", experiments),
            header("cookie", format!("sid={}", base64(&mut rng, 36))),
        ];
        Self {
            number,
            identity,
            token: token(&mut rng),
            token_expires_ms: rng.random_range(1..=TOKEN_LIFE_MS),
            origin: (rng.random_range(51.45..51.55), rng.random_range(-100.2..-100.1)),
            rng,
        }
    }

    /// Makes the request. `at_ms` must not go backwards.
    pub(super) fn request(&mut self, at_ms: u64, call: Call) -> Request {
        while self.token_expires_ms <= at_ms {
            self.token_expires_ms += TOKEN_LIFE_MS;
            self.token = token(&mut self.rng);
        }
        let (accept, urgency) = match call.class {
            Class::Tile => ("application/vnd.mapbox-vector-tile", "u=5"),
            _ => ("application/json", "u=1"),
        };
        // The position is refreshed once a second, at the speed of city traffic.
        let moved = (at_ms / 1000) as f64 * 1e-4;

        let mut headers = Vec::with_capacity(self.identity.len() + 10);
        headers.push(header("authorization", self.token.clone()));
        headers.extend_from_slice(&self.identity);
        headers.extend([
            header("accept", accept),
            header("priority", urgency),
            header("traceparent", format!("00-{:032x}-{:016x}-01", call.trace, self.rng.random::<u64>())),
            header("x-request-id", uuid(&mut self.rng)),
            header("x-client-time", (WALL_CLOCK_MS + at_ms).to_string()),
            header("x-geo", format!("{:.5},{:.5}", self.origin.0 + moved * 0.9, self.origin.1 + moved * 0.8)),
        ]);
        if call.request_bytes > 0 {
            headers.push(header("content-type", "application/json"));
        }
        if call.class == Class::Payment {
            headers.push(header("idempotency-key", uuid(&mut self.rng)));
        }
        Request {
            phone: self.number,
            at: Duration::from_millis(at_ms),
            method: call.method,
            response_bytes: rush_hour_answer(&call.path).expect("a built-in path").bytes,
            path: call.path.into(),
            headers,
            request_bytes: call.request_bytes,
            class: call.class,
            ..Request::default()
        }
    }
}

pub(super) fn phone_rng(phone: u32, seed: u64) -> Xoshiro256PlusPlus {
    let run = Xoshiro256PlusPlus::seed_from_u64(!seed).random::<u64>();
    Xoshiro256PlusPlus::seed_from_u64(run ^ u64::from(phone))
}

pub(super) fn header(name: &'static str, value: impl Into<Bytes>) -> (Bytes, Bytes) {
    (name.into(), value.into())
}

pub(super) fn uuid(rng: &mut impl Rng) -> String {
    uuid::Builder::from_random_bytes(rng.random()).into_uuid().to_string()
}

pub(super) fn base64(rng: &mut impl Rng, random_bytes: usize) -> String {
    let mut bytes = vec![0; random_bytes];
    rng.fill_bytes(&mut bytes);
    BASE64_URL_SAFE_NO_PAD.encode(bytes)
}

/// The shape of a JWT signed with 2,048-bit RSA.
fn token(rng: &mut impl Rng) -> Bytes {
    format!("Bearer eyJhbGciOiJQUzI1NiJ9.{}.{}", base64(rng, 270), base64(rng, 256)).into()
}
