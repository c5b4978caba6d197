//! The edge's Prometheus metrics. Each one's help text explains it.

mod backends;
mod delivery;
mod meter;
mod setup;
mod transport;
mod vocabulary;

use std::sync::Arc;

use http::HeaderName;
use larkwire_runtime::driver::now;
use prometheus::core::Collector;
use prometheus::{
    Gauge, HistogramOpts, HistogramTimer, HistogramVec, IntCounter, IntCounterVec, IntGauge, IntGaugeVec,
    Opts, Registry, TextEncoder,
};

pub(crate) use self::backends::{BackendMeter, BackendMeters};
use self::delivery::Deliveries;
pub(crate) use self::delivery::Series;
pub(crate) use self::meter::{Counts, RouteMeter};
pub(crate) use self::setup::Setup;
use crate::refusal::Refusal;
use crate::trail::{Step, Trail};

const WAIT_BUCKETS: [f64; 12] = [0.001, 0.0025, 0.005, 0.01, 0.025, 0.05, 0.1, 0.25, 0.5, 1.0, 5.0, 25.0];

/// What is counted as it happens. States are read at each scrape, into a [`Snapshot`].
pub(crate) struct Metrics {
    registry: Registry,
    responses: IntCounterVec,
    waits: HistogramVec,
    deliveries: Arc<Deliveries>,
    ledger_waits: HistogramVec,
    refusals: IntCounterVec,
    pub(crate) backends: Arc<BackendMeters>,
    payments_at_step: IntGaugeVec,
    pub(crate) payments_executed: IntCounter,
    pub(crate) payments_left_in_doubt: IntCounter,
    questions: IntCounterVec,
    pub(crate) spans_dropped: IntCounter,
}

/// What a question at a `settle_path` has brought.
#[derive(Clone, Copy)]
pub(crate) enum Settling {
    Result,
    Void,
    BarredVoid,
    UnprovenVoid,
    LateVoid,
    Nothing,
}

/// Counts a payment at its step until dropped.
pub(crate) struct AtStep(IntGauge, Option<Trail>);

/// Values read for one scrape.
#[derive(Default)]
pub(crate) struct Snapshot(Registry);

impl Metrics {
    pub(crate) fn new() -> Self {
        let registry = Registry::new();
        let counter = |name, help| add(&registry, IntCounter::new(name, help));
        let counters =
            |name, help, labels: &[&str]| add(&registry, IntCounterVec::new(Opts::new(name, help), labels));
        let waits =
            HistogramOpts::new("larkwire_response_head_seconds", "From request head to response head");
        let steps = Opts::new("larkwire_payments_at_step", "Keyed requests in flight");
        let backend_waits = HistogramOpts::new(
            "larkwire_backend_response_head_seconds",
            "From picking a backend to its response head",
        );
        let ledger_waits = HistogramOpts::new(
            "larkwire_ledger_seconds",
            "How long the ledger took to claim a key or to store a result",
        );
        let labels = ["pool", "backend"];
        let backends = BackendMeters {
            failures: counters("larkwire_backend_failures_total", "Failed tries", &labels),
            hedges: counters(
                "larkwire_backend_hedges_total",
                "Requests that were late or failed at this backend, and were sent to another too",
                &labels,
            ),
            responses: counters(
                "larkwire_backend_responses_total",
                "Responses of a backend",
                &["pool", "backend", "status"],
            ),
            waits: add(&registry, HistogramVec::new(backend_waits.buckets(WAIT_BUCKETS.into()), &labels)),
            known: Default::default(),
        };
        let metrics = Self {
            responses: counters("larkwire_responses_total", "Responses on a route", &["route", "status"]),
            waits: add(&registry, HistogramVec::new(waits.buckets(WAIT_BUCKETS.into()), &["route"])),
            deliveries: Arc::default(),
            ledger_waits: add(
                &registry,
                HistogramVec::new(ledger_waits.buckets(WAIT_BUCKETS.into()), &["step"]),
            ),
            refusals: counters(
                "larkwire_refusals_total",
                "Answers of the edge's own",
                &["verdict", "reason"],
            ),
            backends: Arc::new(backends),
            payments_at_step: add(&registry, IntGaugeVec::new(steps, &["step"])),
            payments_executed: counter("larkwire_payments_executed_total", "Keys run and settled"),
            payments_left_in_doubt: counter(
                "larkwire_payments_left_in_doubt_total",
                "Keys that this edge forwarded and could not settle",
            ),
            questions: counters(
                "larkwire_settle_questions_total",
                "Questions to backends about open claims",
                &["answer"],
            ),
            spans_dropped: counter(
                "larkwire_spans_dropped_total",
                "Traced requests whose spans did not reach the collector",
            ),
            registry,
        };
        // A series that starts at its first event would hide that event from `rate`.
        for refusal in Refusal::ALL {
            metrics.refusal_counter(*refusal);
        }
        for answer in [
            Settling::Result,
            Settling::Void,
            Settling::BarredVoid,
            Settling::UnprovenVoid,
            Settling::LateVoid,
            Settling::Nothing,
        ] {
            metrics.question_counter(answer);
        }
        for step in Step::ALL {
            metrics.at_step(step, None);
        }
        for step in [Step::Claim, Step::Store] {
            metrics.ledger_waits.with_label_values(&[step.name()]);
        }
        metrics
    }

    pub(crate) fn route(&self, name: &str, header: Option<&HeaderName>) -> RouteMeter {
        let classes = meter::CLASSES.map(|class| self.responses.with_label_values(&[name, class]));
        RouteMeter::new(&classes, &self.waits.with_label_values(&[name]), self.deliveries.meter(name, header))
    }

    pub(crate) fn refused(&self, refusal: Refusal) {
        self.refusal_counter(refusal).inc();
    }

    pub(crate) fn asked(&self, answer: Settling) {
        self.question_counter(answer).inc();
    }

    pub(crate) fn at_step(&self, step: Step, trail: Option<&Trail>) -> AtStep {
        let gauge = self.payments_at_step.with_label_values(&[step.name()]);
        gauge.inc();
        if let Some(trail) = trail {
            trail.enter(step, now());
        }
        AtStep(gauge, trail.cloned())
    }

    /// Times one call to the ledger, until it is dropped.
    pub(crate) fn time_ledger(&self, step: Step) -> HistogramTimer {
        self.ledger_waits.with_label_values(&[step.name()]).start_timer()
    }

    /// Everything, in Prometheus's text format.
    pub(crate) fn render(&self, snapshot: &Snapshot) -> String {
        self.backends.forget_gone();
        let families = [self.registry.gather(), self.deliveries.gather(), snapshot.0.gather()].concat();
        TextEncoder::new().encode_to_string(&families).expect("gathered families are named and not empty")
    }

    fn question_counter(&self, answer: Settling) -> IntCounter {
        self.questions.with_label_values(&[match answer {
            Settling::Result => "result",
            Settling::Void => "void",
            Settling::BarredVoid => "barred_void",
            Settling::UnprovenVoid => "unproven_void",
            Settling::LateVoid => "late_void",
            Settling::Nothing => "nothing",
        }])
    }

    fn refusal_counter(&self, refusal: Refusal) -> IntCounter {
        self.refusals.with_label_values(&[refusal.verdict.as_str(), refusal.reason])
    }
}

impl Drop for AtStep {
    fn drop(&mut self) {
        self.0.dec();
        if let Some(trail) = &self.1 {
            trail.leave(now());
        }
    }
}

impl Snapshot {
    pub(crate) fn gauge(&self, name: &str, help: &str, value: f64) {
        add(&self.0, Gauge::new(name, help)).set(value);
    }

    pub(crate) fn counter(&self, name: &str, help: &str, value: u64) {
        add(&self.0, IntCounter::new(name, help)).inc_by(value);
    }

    pub(crate) fn counters(&self, name: &str, help: &str, labels: &[&str]) -> IntCounterVec {
        add(&self.0, IntCounterVec::new(Opts::new(name, help), labels))
    }

    pub(crate) fn gauges(&self, name: &str, help: &str, labels: &[&str]) -> IntGaugeVec {
        add(&self.0, IntGaugeVec::new(Opts::new(name, help), labels))
    }
}

fn add<M: Collector + Clone + 'static>(registry: &Registry, metric: prometheus::Result<M>) -> M {
    let metric = metric.expect("metric names are constants");
    registry.register(Box::new(metric.clone())).expect("each name is used once");
    metric
}
