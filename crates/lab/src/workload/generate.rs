//! When generated phones send what.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use http::Method;
use rand::{Rng, RngExt};

use super::headers::{Call, Rider, base64, header, uuid};
use super::trips::{self, Apps, Trips};
use super::{Class, Request, Requests};

/// The settings of a built-in workload. A phone's requests depend on nothing but these and its number.
#[derive(Debug, Clone, Copy, PartialEq)]
pub struct Generator {
    /// What the phones do.
    pub kind: Kind,
    /// How many there are.
    pub phones: u32,
    /// For how long they start requests.
    pub duration: Duration,
    /// Decides everything random, idempotency keys included.
    pub seed: u64,
    /// Scales the rate of everything but payments. Must be above zero.
    pub rate: f64,
    /// The mean time between one phone's payments in rush hour. Must be above zero.
    pub payment_gap: Duration,
    /// Scales the size of tiles.
    pub tile_percent: u16,
    /// The time over which the phones begin, one after another, so that the load rises evenly.
    pub ramp: Duration,
    /// The apps of whole trips.
    pub apps: Apps,
    /// Whether all of those apps send `priority`. Their requests are otherwise the same.
    pub all_mark_priority: bool,
}

/// The built-in workloads.
#[derive(Debug, Clone, Copy, PartialEq, Eq, clap::ValueEnum)]
pub enum Kind {
    /// Riders pan a map, 20 to 60 tiles at a time, while ride updates and payments go on
    RushHour,
    /// 200 small requests every 300 ms, with long values that repeat for a while and never return
    Flood,
    /// Such floods for 3 s in every 5, with no priority, one ride in twenty, and a long value that 40 requests share
    Surges,
    /// Whole trips: launches, short stays and returns, with pans that cancel tiles, and responses of real sizes
    Trips,
}

impl Generator {
    /// The usual rates and sizes for `kind`.
    pub fn new(kind: Kind, phones: u32, duration: Duration, seed: u64) -> Self {
        Self {
            kind,
            phones,
            duration,
            seed,
            rate: 1.0,
            payment_gap: Duration::from_secs(30),
            tile_percent: 100,
            ramp: Duration::ZERO,
            apps: Apps::Tuning,
            all_mark_priority: false,
        }
    }

    /// One phone's requests, without end.
    pub(super) fn requests(self, phone: u32) -> Requests {
        let rider = || Rider::new(phone, self.seed);
        let begins_ms = self.ramp.as_millis() as u64 * u64::from(phone) / u64::from(self.phones.max(1));
        match self.kind {
            Kind::RushHour => Box::new(RushHour::new(rider(), self, begins_ms as f64)),
            Kind::Flood => Box::new(flood(rider(), self.rate, begins_ms)),
            Kind::Surges => Box::new(surges(rider(), self.rate, begins_ms)),
            Kind::Trips => {
                let Self { apps, seed, rate, tile_percent, all_mark_priority, .. } = self;
                let settings = trips::Settings { apps, seed, rate, tile_percent, all_mark_priority };
                Box::new(Trips::new(settings, phone, begins_ms))
            }
        }
    }
}

/// Three Poisson processes, merged: pans, position updates and payments.
struct RushHour {
    rider: Rider,
    ride: String,
    tile_query: String,
    /// What happens next, by time and then by order of planning.
    agenda: BTreeMap<(u64, u64), Step>,
    planned: u64,
}

enum Step {
    /// Do this, and plan the next time, which is `mean_gap_ms` later on average.
    Repeat {
        habit: Habit,
        exact_ms: f64,
        mean_gap_ms: f64,
    },
    Send(Call),
}

#[derive(Clone, Copy)]
enum Habit {
    Pan,
    ReportPosition,
    Pay,
}

impl RushHour {
    fn new(mut rider: Rider, settings: Generator, begins_ms: f64) -> Self {
        // A few riders pan up to four times as often as most.
        let restlessness = pareto(&mut rider.rng, 2.0).min(4.0);
        let tile_query = match settings.tile_percent {
            100 => String::new(),
            percent => format!("?size={percent}"),
        };
        let mut this =
            Self { ride: uuid(&mut rider.rng), rider, tile_query, agenda: BTreeMap::new(), planned: 0 };
        this.plan_repeat(Habit::Pan, begins_ms, 10_000.0 / restlessness / settings.rate);
        this.plan_repeat(Habit::ReportPosition, begins_ms, 1_000.0 / settings.rate);
        this.plan_repeat(Habit::Pay, begins_ms, settings.payment_gap.as_secs_f64() * 1e3);
        this
    }

    fn plan(&mut self, at_ms: u64, step: Step) {
        self.planned += 1;
        self.agenda.insert((at_ms, self.planned), step);
    }

    fn plan_repeat(&mut self, habit: Habit, after_ms: f64, mean_gap_ms: f64) {
        let exact_ms = after_ms - mean_gap_ms * (1.0 - self.rider.rng.random::<f64>()).ln();
        self.plan(exact_ms as u64, Step::Repeat { habit, exact_ms, mean_gap_ms });
    }

    fn act(&mut self, at_ms: u64, habit: Habit) {
        let trace = self.rider.rng.random();
        let (class, method, path, request_bytes) = match habit {
            Habit::Pan => return self.pan(at_ms, trace),
            Habit::ReportPosition => {
                (Class::Ride, Method::PUT, format!("/v2/rides/{}/position", self.ride), 160)
            }
            Habit::Pay => (Class::Payment, Method::POST, "/v2/payments".into(), 300),
        };
        self.plan(at_ms, Step::Send(Call { class, method, path, trace, request_bytes }));
    }

    /// A screen of tiles, 8 to a row and 4 a millisecond, and three fare quotes while they load.
    fn pan(&mut self, at_ms: u64, trace: u128) {
        let get =
            |class, path| Step::Send(Call { class, method: Method::GET, path, trace, request_bytes: 0 });
        // Most pans are near the centre of town.
        let [west, north] =
            [32_770, 21_750].map(|centre| centre + pareto(&mut self.rider.rng, 1.1) as u64 % 200);
        for n in 0..self.rider.rng.random_range(20..=60) {
            let path = format!("/tiles/v3/16/{}/{}.mvt{}", west + n % 8, north + n / 8, self.tile_query);
            self.plan(at_ms + n / 4, get(Class::Tile, path));
        }
        for product in ["standard", "premium", "van"] {
            let delay_ms = self.rider.rng.random_range(0..300);
            self.plan(at_ms + delay_ms, get(Class::Ride, format!("/v2/quotes/{product}")));
        }
    }
}

impl Iterator for RushHour {
    type Item = Request;

    fn next(&mut self) -> Option<Request> {
        loop {
            match self.agenda.pop_first()? {
                ((at_ms, _), Step::Send(call)) => return Some(self.rider.request(at_ms, call)),
                ((at_ms, _), Step::Repeat { habit, exact_ms, mean_gap_ms }) => {
                    self.act(at_ms, habit);
                    self.plan_repeat(habit, exact_ms, mean_gap_ms);
                }
            }
        }
    }
}

/// A header whose value is replaced at a steady pace.
struct Churn {
    name: &'static str,
    random_bytes: usize,
    life_ms: u64,
    /// The current value, and which lifetime it belongs to.
    current: Option<(u64, Bytes)>,
}

fn flood(mut rider: Rider, rate: f64, begins_ms: u64) -> impl Iterator<Item = Request> {
    let trace = rider.rng.random();
    let mut churn = [("x-page-cursor", 39, 900), ("x-surge-ticket", 90, 2_300), ("x-route-plan", 150, 5_100)]
        .map(|(name, random_bytes, life_ms)| Churn { name, random_bytes, life_ms, current: None });
    (0u64..).map(move |n| {
        let at_ms = begins_ms + (n as f64 * 1.5 / rate) as u64;
        let path = format!("/v2/nearby/{}", n % 40);
        let call = Call { class: Class::Other, method: Method::GET, path, trace, request_bytes: 0 };
        let mut request = rider.request(at_ms, call);
        for Churn { name, random_bytes, life_ms, current } in &mut churn {
            let lifetime = at_ms / *life_ms;
            current.take_if(|(made_in, _)| *made_in != lifetime);
            let (_, value) =
                current.get_or_insert_with(|| (lifetime, base64(&mut rider.rng, *random_bytes).into()));
            request.headers.push(header(name, value.clone()));
        }
        request
    })
}

fn surges(mut rider: Rider, rate: f64, begins_ms: u64) -> impl Iterator<Item = Request> {
    let (trace, ride, mut cursor) = (rider.rng.random(), uuid(&mut rider.rng), Bytes::new());
    let times = (0u64..).map(move |n| (n as f64 * 1.5 / rate) as u64).filter(|ms| ms % 5_000 < 3_000);
    times.zip(0u64..).map(move |(ms, n)| {
        let (class, method, path, request_bytes) = match n % 20 {
            10 => (Class::Ride, Method::PUT, format!("/v2/rides/{ride}/position"), 160),
            _ => (Class::Other, Method::GET, format!("/v2/nearby/{}", n % 40), 0),
        };
        if n % 40 == 0 {
            cursor = base64(&mut rider.rng, 150).into();
        }
        let mut request = rider.request(begins_ms + ms, Call { class, method, path, trace, request_bytes });
        request.headers.retain(|(name, _)| name != "priority");
        request.headers.push(header("x-page-cursor", cursor.clone()));
        request
    })
}

/// At least 1, with a heavy tail.
fn pareto(rng: &mut impl Rng, shape: f64) -> f64 {
    (1.0 - rng.random::<f64>()).powf(-1.0 / shape)
}
