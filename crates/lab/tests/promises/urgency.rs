//! A response that someone waits for passes a burst of tiles, whatever its size, and with or without a `priority`.

use std::time::Duration;

use larkwire_lab::link::LinkSpec;
use larkwire_lab::report::Report;
use larkwire_lab::sim::Simulation;
use larkwire_lab::workload::Workload;
use serde_json::json;

/// The rate of both links.
const BYTES_PER_MS: f64 = 1000.0;

/// Each phone pans so often, to 30 tiles of 50 kB, and 300 ms later asks for `bytes` of something else.
fn pans(phones: u32, pans: u64, bytes: u64, tile_gap_ms: u64) -> Workload {
    let mut lines = String::new();
    for (phone, pan) in (0..phones).flat_map(|phone| (0..pans).map(move |pan| (phone, pan))) {
        let mut ask = |after_ms: u64, path: String, bytes: u64, class: &str, priority: &str| {
            let line = json!({
                "phone": phone, "at_ms": pan * 10_000 + after_ms, "method": "GET", "path": path,
                "headers": [["priority", priority]], "request_bytes": 0, "response_bytes": bytes, "class": class,
            });
            lines += &format!("{line}\n");
        };
        (0..30).for_each(|n| ask(n * tile_gap_ms, format!("/map/{pan}/{n}"), 50_000, "tile", "u=5"));
        ask(300, format!("/places/{pan}"), bytes, "ride", "u=1");
    }
    Workload::parse("pans", lines.as_bytes()).unwrap()
}

fn run(workload: Workload, link: LinkSpec) -> Report {
    let report = Simulation::new(workload, link).run();
    assert_eq!((report.failed, report.wrong, report.unfinished), (0, 0, 0), "{report}");
    report
}

#[test]
fn an_unmarked_response_of_any_usual_size_waits_no_longer_than_a_marked_one() {
    for bytes in [1_000, 1_300, 3_000, 8_000, 9_000, 30_000, 70_000, 120_000] {
        let workload = pans(1, 3, bytes, 0);
        let marked = run(workload.clone(), LinkSpec::clean());
        let unmarked = run(workload.without_priority(), LinkSpec::clean());
        assert!(unmarked.ride_ms.max < 1.1 * marked.ride_ms.max, "{bytes}: {unmarked}\n{marked}");
        assert!(unmarked.tile_ms.max < 1.05 * marked.tile_ms.max, "{bytes}: {unmarked}\n{marked}");
    }
}

#[test]
fn what_an_unmarked_response_has_beyond_its_lead_gets_a_share_of_the_link() {
    let wait = |bytes| run(pans(1, 3, bytes, 0).without_priority(), LinkSpec::clean()).ride_ms.p50;
    let added = wait(180_000) - wait(120_000);
    assert!(added < 5.0 * 60_000.0 / BYTES_PER_MS, "{added} ms");
}

#[test]
fn the_first_tiles_of_an_unmarked_burst_get_no_more_repair_than_the_rest() {
    for tile_gap_ms in [0, 4, 16] {
        let workload = pans(10, 4, 500, tile_gap_ms);
        let marked = run(workload.clone(), LinkSpec::city()).link_bytes.down;
        let unmarked = run(workload.without_priority(), LinkSpec::city()).link_bytes.down;
        assert!(unmarked < marked + marked / 75, "{tile_gap_ms} ms apart: {unmarked} against {marked}");
    }
}

#[test]
fn a_loss_seldom_costs_a_response_of_many_packets_a_round_trip() {
    // Two in three of them lose a packet.
    let waits = run(pans(20, 5, 30_000, 0).without_priority(), LinkSpec::city()).ride_ms;
    let round_trip = LinkSpec::city().rtt.div_duration_f64(Duration::from_millis(1));
    let late = waits.curve.iter().find(|(ms, _)| *ms > 2.0 * round_trip + 30_000.0 / BYTES_PER_MS);
    assert!(late.is_none_or(|(_, share)| *share < 0.15), "{waits:?}");
}
