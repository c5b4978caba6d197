//! The built-in apps. A model wrote them to the sizes and rates in journal/whole-trips.md: none is a recording.

use std::ops::Range;

use http::Method;

use super::app::Value::{Clock, DeviceId, Nonce, RequestId, Secret, Text, Token, Trace};
use super::app::When::{Every, Opening, Panning};
use super::app::{App, Endpoint, Map, When};
use crate::workload::request::Class;

/// Which apps the phones of whole trips run. Those of a group take turns by the phone's number.
#[derive(Debug, Clone, Copy, PartialEq, Eq, clap::ValueEnum)]
pub enum Apps {
    /// Rides, couriers and scooters: the apps to tune on
    Tuning,
    /// Transit, lodging and parcels: for results only, so never tune on them
    HeldOut,
    /// Hails a car on a vector map
    Rides,
    /// Follows a route and reports its position often. The one app that sends `priority`
    Couriers,
    /// Opens for a few seconds, on a raster map
    Scooters,
    /// Polls departure boards (held out)
    Transit,
    /// Scrolls through pictures, and reads with POST (held out)
    Lodging,
    /// Keeps its tiles and its API under one prefix (held out)
    Parcels,
    /// Only starts, in each of the three ways: one read and 40 tiles of 8 kB, every 6 s
    Starts,
}

pub(super) static ALL: [&App; 7] = [&RIDES, &COURIERS, &SCOOTERS, &TRANSIT, &LODGING, &PARCELS, &STARTS];

impl Apps {
    pub(super) fn of_phone(self, phone: u32) -> &'static App {
        let turn = phone as usize % 3;
        match self {
            Self::Tuning => [&RIDES, &COURIERS, &SCOOTERS][turn],
            Self::HeldOut => [&TRANSIT, &LODGING, &PARCELS][turn],
            Self::Rides => &RIDES,
            Self::Couriers => &COURIERS,
            Self::Scooters => &SCOOTERS,
            Self::Transit => &TRANSIT,
            Self::Lodging => &LODGING,
            Self::Parcels => &PARCELS,
            Self::Starts => &STARTS,
        }
    }
}

static RIDES: App = App {
    marks_priority: false,
    headers: &[
        ("authorization", Token("Bearer eyJhbGciOiJQUzI1NiJ9.", 526)),
        ("user-agent", Text("Larkspur/8.10.3 (Android 16; Pixel 8a; build 810337)")),
        ("accept", Text("*/*")),
        ("accept-encoding", Text("gzip, deflate, br")),
        ("accept-language", Text("en-GB,en;q=0.8")),
        ("x-device-id", DeviceId),
        ("x-experiments", Secret("", 90)),
        ("x-region", Text("eu-west/lon")),
        ("cookie", Secret("sid=", 36)),
        ("traceparent", Trace),
        ("x-request-id", RequestId),
        ("x-client-time", Clock),
    ],
    stay_ms: 12_000..58_000,
    away_ms: 5_000..25_000,
    start_odds: [0, 3, 2],
    map: Map {
        prefix: "/map/v4/16/",
        suffix: ".mvt",
        mean_bytes: 50_000.0,
        first_screen: 40..=40,
        pan: 8..=24,
        mean_pan_gap_ms: 20_000.0,
        spacing_ms: 0.25,
    },
    endpoints: &[
        get("/v3/riders/", 400..3_000, Opening),
        get("/v3/places/", 2_000..30_000, Opening).chunked(),
        get("/v3/quotes/", 600..3_000, Panning),
        get("/v3/cars/", 300..3_000, Every(6_000.0)).chunked(),
        write(Method::PUT, "/v3/positions/", 160, 100..400, Every(5_000.0)),
        pay("/v3/fares/", 300, 300..900, Every(60_000.0)),
    ],
};

static COURIERS: App = App {
    marks_priority: true,
    headers: &[
        ("user-agent", Text("okhttp/5.1.0")),
        ("accept-encoding", Text("gzip")),
        ("x-auth-token", Token("", 700)),
        ("x-courier-device", DeviceId),
        ("x-build", Text("courier-android/31.4.0 (31400212)")),
        ("x-flags", Secret("v2:", 220)),
        ("x-b3-traceid", Nonce(16)),
        ("x-b3-spanid", Nonce(8)),
    ],
    stay_ms: 25_000..59_000,
    away_ms: 4_000..15_000,
    start_odds: [0, 4, 1],
    map: Map {
        prefix: "/nav/streets/15/",
        suffix: ".pbf",
        mean_bytes: 65_000.0,
        first_screen: 16..=28,
        pan: 4..=12,
        mean_pan_gap_ms: 8_000.0,
        spacing_ms: 1.0,
    },
    endpoints: &[
        get("/courier/shifts/", 300..2_000, Opening),
        get("/courier/routes/", 4_000..30_000, Every(25_000.0)).chunked(),
        get("/courier/offers/", 200..3_000, Every(10_000.0)).chunked(),
        write(Method::POST, "/courier/locations/", 420, 100..200, Every(3_000.0)),
        pay("/courier/cash/", 250, 200..600, Every(90_000.0)),
    ],
};

static SCOOTERS: App = App {
    marks_priority: false,
    headers: &[
        ("accept", Text("application/json, text/plain, */*")),
        ("authorization", Token("Bearer ", 620)),
        ("user-agent", Text("Kick/4.71.0 CFNetwork/3826.500.131 Darwin/24.5.0")),
        ("accept-language", Text("de-DE,de;q=0.9")),
        ("x-installation", DeviceId),
        ("x-attestation", Secret("", 300)),
        ("x-correlation-id", RequestId),
        ("x-sent-at", Clock),
    ],
    stay_ms: 6_000..35_000,
    away_ms: 6_000..25_000,
    start_odds: [0, 1, 1],
    map: Map {
        prefix: "/raster/17/",
        suffix: "@2x.webp",
        mean_bytes: 35_000.0,
        first_screen: 20..=35,
        pan: 10..=30,
        mean_pan_gap_ms: 14_000.0,
        spacing_ms: 4.0,
    },
    endpoints: &[
        get("/api/session/", 100..1_000, Opening).chunked(),
        get("/api/zones/", 5_000..30_000, Opening),
        get("/api/vehicles/", 1_000..12_000, Panning).chunked(),
        get("/api/battery/", 100..600, Every(5_000.0)),
        pay("/api/unlocks/", 200, 200..1_500, Every(25_000.0)).chunked(),
    ],
};

static TRANSIT: App = App {
    marks_priority: false,
    headers: &[
        ("user-agent", Text("Dart/3.8 (dart:io)")),
        ("accept-encoding", Text("gzip")),
        ("x-api-key", Text("pk_live_7Hq2LmW9xT4vB1nR8cY5dK3f")),
        ("cookie", Token("session=", 480)),
        ("x-wallet", Secret("", 400)),
        ("x-install-id", DeviceId),
        ("sentry-trace", Nonce(24)),
    ],
    stay_ms: 8_000..50_000,
    away_ms: 5_000..20_000,
    start_odds: [0, 1, 1],
    map: Map {
        prefix: "/basemap/14/",
        suffix: "",
        mean_bytes: 60_000.0,
        first_screen: 12..=30,
        pan: 6..=20,
        mean_pan_gap_ms: 12_000.0,
        spacing_ms: 2.0,
    },
    endpoints: &[
        get("/stops/near/", 800..6_000, Opening).chunked(),
        get("/tickets/active/", 100..1_500, Opening),
        get("/alerts/", 100..8_000, Opening).chunked(),
        get("/departures/", 400..3_000, Every(4_000.0)),
        get("/journeys/", 6_000..30_000, Every(30_000.0)).chunked(),
        pay("/tickets/orders/", 500, 900..2_500, Every(70_000.0)),
    ],
};

static LODGING: App = App {
    marks_priority: false,
    headers: &[
        ("accept", Text("multipart/mixed;deferSpec=20220824, application/json")),
        ("apollographql-client-name", Text("guest-ios")),
        ("apollographql-client-version", Text("26.19.1-2619100")),
        ("authorization", Token("Bearer v4.public.", 560)),
        ("x-visitor", DeviceId),
        ("x-bot-defence", Token("3,a,", 260)),
        ("x-currency", Text("BRL")),
        ("traceparent", Trace),
        ("x-nonce", Nonce(12)),
    ],
    stay_ms: 15_000..59_000,
    away_ms: 8_000..25_000,
    start_odds: [0, 2, 3],
    map: Map {
        prefix: "/im/pictures/",
        suffix: "-720w.avif",
        mean_bytes: 45_000.0,
        first_screen: 14..=24,
        pan: 6..=14,
        mean_pan_gap_ms: 6_000.0,
        spacing_ms: 12.0,
    },
    endpoints: &[
        get("/gql/Viewer/", 300..2_500, Opening).chunked(),
        write(Method::POST, "/gql/Search/", 900, 3_000..30_000, Every(15_000.0)).chunked(),
        get("/gql/Prices/", 300..3_000, Panning).chunked(),
        write(Method::PUT, "/wishlists/", 120, 100..300, Every(15_000.0)),
        pay("/checkout/", 1_100, 600..4_000, Every(120_000.0)).chunked(),
    ],
};

static PARCELS: App = App {
    marks_priority: false,
    headers: &[
        ("user-agent", Text("ktor-client")),
        ("accept-charset", Text("UTF-8")),
        ("authorization", Token("DPoP ", 640)),
        ("x-device-key", Secret("", 270)),
        ("x-handset", DeviceId),
        ("request-id", RequestId),
        ("x-timestamp", Clock),
        ("accept-language", Text("id-ID")),
    ],
    stay_ms: 7_000..45_000,
    away_ms: 4_000..20_000,
    start_odds: [0, 3, 1],
    map: Map {
        prefix: "/m/1/t/",
        suffix: ".bin",
        mean_bytes: 48_000.0,
        first_screen: 24..=48,
        pan: 8..=16,
        mean_pan_gap_ms: 18_000.0,
        spacing_ms: 0.1,
    },
    endpoints: &[
        get("/m/1/p/", 500..3_000, Opening),
        get("/m/1/h/", 1_500..20_000, Opening),
        get("/m/1/v/", 100..1_200, Every(3_500.0)).chunked(),
        write(Method::PATCH, "/m/1/d/", 350, 200..2_000, Every(25_000.0)),
        pay("/m/1/c/", 280, 150..700, Every(80_000.0)),
    ],
};

static STARTS: App = App {
    marks_priority: false,
    headers: RIDES.headers,
    stay_ms: 5_000..5_001,
    away_ms: 500..1_500,
    start_odds: [1, 3, 3],
    map: Map {
        prefix: "/start/map/16/",
        suffix: ".mvt",
        mean_bytes: 8_000.0,
        first_screen: 40..=40,
        pan: 0..=0,
        mean_pan_gap_ms: f64::INFINITY,
        spacing_ms: 0.25,
    },
    endpoints: &[get("/start/riders/", 400..800, Opening)],
};

const fn get(prefix: &'static str, response_bytes: Range<u64>, when: When) -> Endpoint {
    write(Method::GET, prefix, 0, response_bytes, when)
}

const fn write(
    method: Method,
    prefix: &'static str,
    request_bytes: u64,
    response_bytes: Range<u64>,
    when: When,
) -> Endpoint {
    Endpoint { method, prefix, class: Class::Ride, request_bytes, response_bytes, has_length: true, when }
}

const fn pay(prefix: &'static str, request_bytes: u64, response_bytes: Range<u64>, when: When) -> Endpoint {
    let mut endpoint = write(Method::POST, prefix, request_bytes, response_bytes, when);
    endpoint.class = Class::Payment;
    endpoint
}

impl Endpoint {
    /// Its responses state no length.
    const fn chunked(mut self) -> Self {
        self.has_length = false;
        self
    }
}
