//! What phones feel: how long each response took until its last byte was acknowledged, and over what round trip.
//!
//! Every HTTP/3 response is counted here. So each worker has [`Series`] of its own, which a request only points to, and
//! which a scrape adds up.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use http::HeaderName;
use larkwire_h3::{Field, Profile};
use larkwire_server::Receipt;
use parking_lot::Mutex;
use prometheus::proto::{Bucket, Counter, Histogram, LabelPair, Metric, MetricFamily, MetricType};

use super::vocabulary::Vocabulary;
use crate::fields::Fields;

/// The buckets' upper bounds, in milliseconds.
const WAITS: [u32; 15] = [10, 25, 50, 100, 150, 250, 350, 500, 750, 1000, 1500, 2500, 5000, 10_000, 25_000];
const ROUND_TRIPS: [u32; 12] = [5, 10, 25, 50, 75, 100, 150, 200, 300, 500, 1000, 2500];
const CLASSES: [&str; 2] = ["interactive", "bulk"];
/// The label of a request that lacks the operator's header.
const ABSENT: &str = "none";
/// That of a value that has no place in the vocabulary.
const OTHER: &str = "other";
const LONGEST_VALUE: usize = 64;
/// Once the vocabulary is full, it is shown one request in so many. It is a prime, so as not to follow an app's rhythm.
const SAMPLE_EVERY: u32 = 31;

/// The whole edge's.
#[derive(Default)]
pub(crate) struct Deliveries {
    book: Mutex<Book>,
    /// It rises whenever the vocabulary's places change.
    edition: AtomicU64,
}

#[derive(Default)]
struct Book {
    vocabulary: Vocabulary,
    totals: BTreeMap<Labels, Total>,
}

#[derive(PartialEq, Eq, PartialOrd, Ord)]
struct Labels {
    route: String,
    class: &'static str,
    /// Empty if the operator names no header.
    header: String,
}

#[derive(Default)]
struct Total {
    /// What the series of earlier settings had counted.
    retired: Series,
    live: Vec<Arc<Series>>,
}

/// One worker's counts for one set of labels. Only that worker writes them, so no write needs a lock or an atomic sum.
#[derive(Default)]
#[repr(align(128))]
pub(crate) struct Series {
    waits: Buckets<{ WAITS.len() + 1 }>,
    round_trips: Buckets<{ ROUND_TRIPS.len() + 1 }>,
    given_up: AtomicU64,
}

struct Buckets<const N: usize> {
    /// The last has no bound.
    counts: [AtomicU64; N],
    micros: AtomicU64,
}

/// Finds one worker's series for the requests of one route.
pub(crate) struct DeliveryMeter(Kind);

enum Kind {
    Plain(ByClass),
    Labelled(HeaderName, Mutex<Labelled>),
}

type ByClass = [Arc<Series>; CLASSES.len()];

struct Labelled {
    deliveries: Arc<Deliveries>,
    route: String,
    /// The vocabulary's values as of an edition, with the series of those that this route has seen.
    known: Vec<(Box<str>, Option<ByClass>)>,
    edition: Option<u64>,
    has_room: bool,
    unsampled: u32,
}

impl Deliveries {
    /// With a `header`, the series are also told apart by its value.
    pub(super) fn meter(self: &Arc<Self>, route: &str, header: Option<&HeaderName>) -> DeliveryMeter {
        let Some(header) = header else {
            return DeliveryMeter(Kind::Plain(self.book.lock().open(route, "")));
        };
        DeliveryMeter(Kind::Labelled(
            header.clone(),
            Mutex::new(Labelled {
                deliveries: self.clone(),
                route: route.into(),
                known: Vec::new(),
                edition: None,
                has_room: true,
                unsampled: 0,
            }),
        ))
    }

    pub(super) fn gather(&self) -> Vec<MetricFamily> {
        let mut families = [
            family(
                "larkwire_response_delivered_seconds",
                MetricType::HISTOGRAM,
                "From an HTTP/3 request's arrival until its client has acknowledged the response's last byte",
            ),
            family(
                "larkwire_round_trip_seconds",
                MetricType::HISTOGRAM,
                "The connection's round trip when a response was delivered",
            ),
            family(
                "larkwire_responses_undelivered_total",
                MetricType::COUNTER,
                "HTTP/3 requests that were cancelled, cut or lost before their response was acknowledged",
            ),
        ];
        let sums = Vec::from_iter(self.book.lock().totals.iter().map(|(labels, total)| {
            let sum = Series::default();
            total.live.iter().map(|series| &**series).chain([&total.retired]).for_each(|it| sum.absorb(it));
            (labels.pairs(), sum)
        }));
        for (labels, sum) in sums {
            let [mut waits, mut round_trips, mut given_up] =
                [(); 3].map(|()| Metric::from_label(labels.clone()));
            waits.set_histogram(sum.waits.histogram(&WAITS));
            round_trips.set_histogram(sum.round_trips.histogram(&ROUND_TRIPS));
            let mut counter = Counter::default();
            counter.set_value(sum.given_up.load(Relaxed) as f64);
            given_up.set_counter(counter);
            for (family, metric) in families.iter_mut().zip([waits, round_trips, given_up]) {
                family.mut_metric().push(metric);
            }
        }
        families.into_iter().filter(|family| !family.get_metric().is_empty()).collect()
    }

    fn sample(&self, value: &str) {
        let Book { vocabulary, totals } = &mut *self.book.lock();
        if vocabulary.sample(value) {
            totals.retain(|labels, _| {
                ["", ABSENT, OTHER].contains(&&*labels.header) || vocabulary.has(&labels.header)
            });
            self.edition.fetch_add(1, Relaxed);
        }
    }
}

impl Book {
    /// New series, for one worker.
    fn open(&mut self, route: &str, header: &str) -> ByClass {
        CLASSES.map(|class| {
            let total =
                self.totals.entry(Labels { route: route.into(), class, header: header.into() }).or_default();
            // No worker can write to a series that only the book holds.
            for unused in total.live.extract_if(.., |series| Arc::get_mut(series).is_some()) {
                total.retired.absorb(&unused);
            }
            let series = Arc::<Series>::default();
            total.live.push(series.clone());
            series
        })
    }
}

impl Labels {
    fn pairs(&self) -> Vec<LabelPair> {
        let pair = |(name, value): (&str, &str)| {
            let mut pair = LabelPair::default();
            pair.set_name(name.into());
            pair.set_value(value.into());
            pair
        };
        let labels = [("class", self.class), ("header", &self.header), ("route", &self.route)];
        labels.into_iter().filter(|(_, value)| !value.is_empty()).map(pair).collect()
    }
}

impl DeliveryMeter {
    pub(super) fn series(&self, profile: Profile, fields: &[Field]) -> Arc<Series> {
        let class = usize::from(!profile.is_interactive());
        match &self.0 {
            Kind::Plain(series) => series[class].clone(),
            Kind::Labelled(header, labelled) => {
                labelled.lock().series(label(fields.first_value(header.as_str())))[class].clone()
            }
        }
    }
}

fn label(value: Option<&[u8]>) -> &str {
    match value.map(<[u8]>::trim_ascii) {
        None | Some([]) => ABSENT,
        Some(value)
            if value.len() <= LONGEST_VALUE && value.iter().all(|byte| matches!(byte, b' '..=b'~')) =>
        {
            str::from_utf8(value).expect("it is ASCII")
        }
        Some(_) => OTHER,
    }
}

impl Labelled {
    fn series(&mut self, value: &str) -> &ByClass {
        self.unsampled += 1;
        let is_due = self.unsampled >= SAMPLE_EVERY || self.has_room && self.place_of(value).is_none();
        if is_due && value != ABSENT && value != OTHER {
            self.unsampled = 0;
            self.deliveries.sample(value);
        }
        self.unsampled = self.unsampled.min(SAMPLE_EVERY);
        if self.edition == Some(self.deliveries.edition.load(Relaxed))
            && let Some(place) = self.place_of(value).or_else(|| self.place_of(OTHER))
            && self.known[place].1.is_some()
        {
            return self.known[place].1.as_ref().expect("it has just been seen");
        }
        self.look_up(value)
    }

    #[cold]
    fn look_up(&mut self, value: &str) -> &ByClass {
        let deliveries = self.deliveries.clone();
        let mut book = deliveries.book.lock();
        let edition = Some(deliveries.edition.load(Relaxed));
        if std::mem::replace(&mut self.edition, edition) != edition {
            self.known =
                book.vocabulary.values().chain([ABSENT, OTHER]).map(|value| (value.into(), None)).collect();
        }
        self.has_room = !book.vocabulary.is_full();
        let place = self.place_of(value).unwrap_or(self.known.len() - 1);
        let (value, series) = &mut self.known[place];
        series.get_or_insert_with(|| book.open(&self.route, value))
    }

    fn place_of(&self, value: &str) -> Option<usize> {
        self.known.iter().position(|(known, _)| **known == *value)
    }
}

impl Series {
    fn absorb(&self, other: &Self) {
        self.waits.absorb(&other.waits);
        self.round_trips.absorb(&other.round_trips);
        add(&self.given_up, other.given_up.load(Relaxed));
    }
}

impl Receipt for Series {
    fn delivered(&self, took: Duration, rtt: Duration) {
        self.waits.observe(&WAITS, took);
        self.round_trips.observe(&ROUND_TRIPS, rtt);
    }

    fn given_up(&self) {
        add(&self.given_up, 1);
    }
}

impl<const N: usize> Buckets<N> {
    fn observe(&self, bounds: &[u32], time: Duration) {
        let micros = time.as_micros() as u64;
        let bucket = bounds.iter().filter(|&&millis| micros > u64::from(millis) * 1000).count();
        add(&self.counts[bucket], 1);
        add(&self.micros, micros);
    }

    fn absorb(&self, other: &Self) {
        for (own, other) in self.counts.iter().zip(&other.counts).chain([(&self.micros, &other.micros)]) {
            add(own, other.load(Relaxed));
        }
    }

    fn histogram(&self, bounds: &[u32]) -> Histogram {
        let counts = self.counts.each_ref().map(|count| count.load(Relaxed));
        let bucket = |(index, &millis): (usize, &u32)| {
            let mut bucket = Bucket::default();
            bucket.set_upper_bound(f64::from(millis) / 1e3);
            bucket.set_cumulative_count(counts[..=index].iter().sum());
            bucket
        };
        let mut histogram = Histogram::default();
        histogram.set_bucket(bounds.iter().enumerate().map(bucket).collect());
        histogram.set_sample_count(counts.iter().sum());
        histogram.set_sample_sum(self.micros.load(Relaxed) as f64 / 1e6);
        histogram
    }
}

impl<const N: usize> Default for Buckets<N> {
    fn default() -> Self {
        Self { counts: [const { AtomicU64::new(0) }; N], micros: AtomicU64::new(0) }
    }
}

/// For a count that has one writer.
fn add(count: &AtomicU64, more: u64) {
    count.store(count.load(Relaxed).wrapping_add(more), Relaxed);
}

fn family(name: &str, kind: MetricType, help: &str) -> MetricFamily {
    let mut family = MetricFamily::default();
    family.set_name(name.into());
    family.set_field_type(kind);
    family.set_help(help.into());
    family
}
