//! Reads the edges' logs, and holds the times of the access log against the truth.

use std::collections::BTreeMap;
use std::fmt::Debug;
use std::time::Duration;

use larkwire_lab::link::LinkSpec;
use tracing::field::{Field, Visit};
use tracing::{Event, Level, Subscriber};
use tracing_subscriber::filter::Targets;
use tracing_subscriber::layer::{Context, Layer};
use tracing_subscriber::registry::LookupSpan;

use crate::world::net::Node;
use crate::world::world;
use crate::{kernel, story};

struct Reader;

#[derive(Default)]
struct Fields(BTreeMap<&'static str, String>);

pub(crate) fn reader<S: Subscriber + for<'a> LookupSpan<'a>>() -> impl Layer<S> {
    let targets = [("access", Level::INFO), ("larkwire_edge::backend::health", Level::WARN)];
    Reader.with_filter(Targets::new().with_targets(targets))
}

impl<S: Subscriber> Layer<S> for Reader {
    fn on_event(&self, event: &Event<'_>, _: Context<'_, S>) {
        let mut fields = Fields::default();
        event.record(&mut fields);
        if event.metadata().target() == "access" {
            return fields.check_times();
        }
        let is_named =
            |backend: &usize| fields.0["backend"].ends_with(&Node::Backend(*backend).address().to_string());
        (0..world().backends.len()).filter(is_named).for_each(|backend| world().homes.on_trouble(backend));
    }
}

impl Fields {
    fn time(&self, name: &str) -> Option<Duration> {
        self.0.get(name).map(|micros| Duration::from_micros(micros.parse().expect("it is a number")))
    }

    fn check_times(&self) {
        let call = |id: &String| world().calls.borrow().get(id.parse::<usize>().ok()?).cloned();
        let Some(call) = self.0.get("request_id").and_then(call) else { return };
        let since_sent = kernel::elapsed() - call.began;
        let steps = ["queue_us", "claim_us", "backend_us", "store_us"].map(|name| self.time(name));
        let whole = self.time("whole_us").expect("every line has it");
        let adds_up = steps.iter().flatten().sum::<Duration>() <= whole && whole <= since_sent;
        check!(
            call.subject,
            adds_up,
            "{since_sent:?} after call {} began, its line has {:?}",
            call.id,
            self.0
        );
        let (Some(delivered), Some(rtt)) = (self.time("delivered_us"), self.time("rtt_us")) else {
            return story::count(format_args!("a line in the access log has no delivery"));
        };
        story::count(format_args!("a line in the access log has a delivery"));
        // No link is shorter. The request had to come, and the response had to go and be acknowledged.
        let round_trip = LinkSpec::clean().rtt;
        let head = self.time("head_us").expect("a response that was delivered had a head");
        // But a copy of early data is put straight into the edge's inbox.
        let radios = &world().phones[call.phone].radios;
        let copies = radios.iter().filter_map(|radio| radio.copies.first_delivery_after(call.began));
        let way_there = copies.fold(round_trip / 2, Duration::min);
        let is_true =
            head + round_trip <= delivered + Duration::from_micros(1) && delivered + way_there <= since_sent;
        check!(
            call.subject,
            is_true && rtt >= round_trip / 2,
            "{since_sent:?} after call {} began, its line has {:?}",
            call.id,
            self.0
        );
    }
}

impl Visit for Fields {
    fn record_str(&mut self, field: &Field, value: &str) {
        self.0.insert(field.name(), value.into());
    }

    fn record_debug(&mut self, field: &Field, value: &dyn Debug) {
        self.0.insert(field.name(), format!("{value:?}"));
    }
}
