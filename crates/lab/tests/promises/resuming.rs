//! A connection starts from the rate that the last one measured, unless the path has changed.

use std::time::Duration;

use larkwire_lab::link::{LinkSpec, RateChange, Rates};
use larkwire_lab::report::Report;
use larkwire_lab::sim::Simulation;
use larkwire_lab::workload::Workload;

fn fast_and_distant() -> LinkSpec {
    let rates = Rates { up_kbit: 5_000, down_kbit: 40_000 };
    LinkSpec { rtt: Duration::from_millis(300), rates, ..LinkSpec::clean() }
}

/// A launch that loads `first_bytes`, and a stay that begins so many seconds later with a screen of 2 MB.
fn two_stays(link: LinkSpec, first_bytes: u64, start: &str, seconds: u64) -> Report {
    let stay = |start, at_ms, class, response_bytes| {
        let request = serde_json::json!({
            "phone": 0, "at_ms": at_ms, "method": "GET", "path": format!("/{class}"), "headers": [],
            "request_bytes": 0, "response_bytes": response_bytes, "class": class, "start": start,
        });
        format!("{request}\n")
    };
    let lines = stay("launch", 0, "other", first_bytes) + &stay(start, seconds * 1000, "tile", 2_000_000);
    let report = Simulation::new(Workload::parse("stays", lines.as_bytes()).unwrap(), link).run();
    assert_eq!((report.failed, report.wrong, report.unfinished), (0, 0, 0), "{report}");
    report
}

#[test]
fn a_return_or_a_restart_starts_at_the_last_rate_for_ten_minutes() {
    for start in ["return", "restart"] {
        let screen =
            |first_bytes, seconds| two_stays(fast_and_distant(), first_bytes, start, seconds).screen_ms.max;
        let [unmeasured, soon, late] = [screen(100, 30), screen(15_000_000, 30), screen(15_000_000, 700)];
        assert!(soon < 0.7 * unmeasured, "{start}: {soon} against {unmeasured}");
        assert!(late > 0.9 * unmeasured, "{start}: {late} against {unmeasured}");
    }
}

#[test]
fn a_link_that_has_become_slow_drops_only_the_first_round_trips_and_is_then_used_in_full() {
    let rates = Rates { up_kbit: 1_000, down_kbit: 2_000 };
    let rate_changes = vec![RateChange { at: Duration::from_secs(20), rates }];
    for queue in [20, 250, 2_000].map(Duration::from_millis) {
        let link = LinkSpec { rate_changes: rate_changes.clone(), queue, ..fast_and_distant() };
        let [resumed, expired] =
            [30, 700].map(|seconds| two_stays(link.clone(), 15_000_000, "return", seconds));
        let dropped = |report: &Report| report.counters["packets_dropped_by_queues"];
        println!("{queue:?}: dropped {} against {}", dropped(&resumed), dropped(&expired));
        // The greatest jump is 256 packets, and what is lost of it makes room for more until that is believed.
        assert!(dropped(&resumed) < dropped(&expired) + 384, "{resumed}{expired}");
        assert!(resumed.screen_ms.max < 1.15 * expired.screen_ms.max, "{resumed}{expired}");
    }
}
