//! `census TRAFFIC:LINK[:stock|:nopri] ...`: packets a request by purpose, with the waits.

use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use larkwire_lab::link::LinkSpec;
use larkwire_lab::sim::Simulation;
use larkwire_lab::workload::{Generator, Kind, Workload};
use larkwire_proto::quic::census::{COUNTS, KINDS};

fn main() {
    let var = |name, default: u64| std::env::var(name).map_or(default, |value| value.parse().unwrap());
    let (seeds, first) = (var("SEEDS", 3), var("FIRST", 11));
    for case in std::env::args().skip(1) {
        let parts: Vec<_> = case.split(':').collect();
        let (mut sums, mut requests, mut each) = ([0.0; 8], 0, Vec::new());
        for seed in first..first + seeds {
            let link = match parts[1] {
                "clean" => LinkSpec::clean(),
                "city" => LinkSpec::city(),
                "fading" => LinkSpec::fading(),
                _ => LinkSpec::rural(),
            };
            let generate = |phones, seconds| {
                Workload::generated(Generator::new(
                    Kind::RushHour,
                    phones,
                    Duration::from_secs(seconds),
                    seed,
                ))
            };
            let rides = |phones, seconds| {
                let all = generate(phones, seconds);
                let text = |bytes: &[u8]| String::from_utf8(bytes.to_vec()).unwrap();
                let mut lines = String::new();
                for phone in 0..phones {
                    for r in all.requests(phone).filter(|r| r.class.is_interactive()) {
                        let headers: Vec<_> = r.headers.iter().map(|(n, v)| [text(n), text(v)]).collect();
                        let line = serde_json::json!({"phone": phone, "at_ms": r.at.as_millis() as u64, "method": r.method.as_str(), "path": text(&r.path), "headers": headers, "request_bytes": r.request_bytes, "response_bytes": r.response_bytes, "class": r.class});
                        lines += &format!("{line}\n");
                    }
                }
                Workload::parse("rides", lines.as_bytes()).unwrap()
            };
            let mut workload = match parts[0] {
                "rides" => rides(50, 80),
                "brief" => rides(200, 10),
                _ => generate(100, 40),
            };
            if parts.contains(&"nopri") {
                workload = workload.without_priority();
            }
            let mut simulation = Simulation::new(workload, LinkSpec { seed, ..link });
            if parts.contains(&"stock") {
                simulation.client = simulation.client.standard();
            }
            if parts.contains(&"std") {
                simulation = simulation.standard();
            }
            let r = simulation.run();
            requests += r.requests;
            each.push(r.interactive_ms.p99.round());
            let (i, t) = (&r.interactive_ms, &r.tile_ms);
            let mb = (r.link_bytes.up + r.link_bytes.down) as f64 / 1e6;
            for (sum, value) in sums.iter_mut().zip([
                i.p50,
                i.p99,
                i.p999,
                t.p50,
                t.p99,
                mb,
                r.header_bytes.mean,
                r.counters["response_header_bytes"] as f64 / r.requests as f64,
            ]) {
                *sum += value / seeds as f64;
            }
        }
        let [a, b, c, d, e, f, g, h] = sums;
        println!("{case}: {a:.0}/{b:.1}/{c:.0} {each:?} tile {d:.0}/{e:.0} MB {f:.1} hdr {g:.1}/{h:.1}");
        for (side, counts) in ["in ", "out"].iter().zip(&COUNTS) {
            let counts = counts.each_ref().map(|count| count.swap(0, Relaxed) as f64 / requests as f64);
            let kinds: Vec<_> = KINDS
                .iter()
                .chain(&["idle-timers"])
                .zip(counts)
                .filter(|(_, n)| *n >= 0.015)
                .map(|(k, n)| format!("{k} {n:.2}"))
                .collect();
            println!("   {side} {:.2}: {}", counts[..12].iter().sum::<f64>(), kinds.join(", "));
        }
    }
}
