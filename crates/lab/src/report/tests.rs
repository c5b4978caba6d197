use super::*;
use crate::workload::{Class, Request, Start};

fn request(class: Class, at: Duration) -> Request {
    Request { class, at, ..Request::default() }
}

/// Rides that waited 1 to `count` ms, one starting every 10 ms.
fn rides(count: u64) -> Recorder {
    let mut recorder = Recorder::default();
    for n in 1..=count {
        let at = Duration::from_millis((n - 1) * 10);
        recorder.ended(&request(Class::Ride, at), Ending::Answered(Duration::from_millis(n)));
        recorder.header_bytes(at, 1500, if at < WINDOW { 300 } else { 20 });
    }
    recorder
}

#[test]
fn percentiles_are_by_nearest_rank() {
    let waits = rides(1000).report().interactive_ms;
    for (measured, exact) in
        [(waits.p50, 500.0), (waits.p99, 990.0), (waits.p999, 999.0), (waits.max, 1000.0)]
    {
        assert!((exact..exact * 1.001).contains(&measured), "{measured} for {exact}");
    }
}

#[test]
fn a_failure_counts_as_slower_than_any_success() {
    let mut recorder = rides(997);
    let mut other = Recorder::default();
    for ending in [Ending::Failed("status 503".into()), Ending::Wrong, Ending::Unfinished] {
        other.ended(&request(Class::Payment, Duration::ZERO), ending);
    }
    recorder.merge(&other);
    let report = recorder.report();
    assert_eq!((report.requests, report.failed, report.wrong, report.unfinished), (1000, 1, 1, 1));
    assert_eq!((report.interactive_ms.p99.round(), report.interactive_ms.p999), (990.0, NEVER_MS));
    assert!(report.to_string().contains("1 failed: status 503"));
}

#[test]
fn an_answer_counts_in_the_second_in_which_it_ended() {
    let mut recorder = rides(100);
    let mut other = Recorder::default();
    other.ended(&request(Class::Tile, Duration::ZERO), Ending::Answered(Duration::from_millis(3500)));
    other.ended(&request(Class::Tile, Duration::ZERO), Ending::Wrong);
    recorder.merge(&other);
    let report = recorder.report();
    assert_eq!((report.answers, report.tile_ms.unanswered), (vec![91, 9, 0, 1], 1));
}

#[test]
fn header_bytes_are_kept_for_each_window() {
    let report = rides(1500).report();
    let medians: Vec<_> = report.windows.iter().map(|w| (w.at_ms, w.header_bytes.median)).collect();
    assert_eq!(medians, [(0, 300), (5_000, 20), (10_000, 20)]);
    assert_eq!(report.header_bytes, HeaderBytes { raw_median: 1500, median: 20, mean: 113.33 });
}

#[test]
fn an_empty_run_has_a_zero_for_every_documented_key() {
    let json: serde_json::Value = serde_json::from_str(&Recorder::default().report().to_json()).unwrap();
    let keys = "requests failed wrong unfinished interactive_ms/p50 interactive_ms/p99 interactive_ms/p999 \
        tile_ms/p50 tile_ms/p99 tile_ms/p999 screen_ms/p50 screen_ms/p99 screen_ms/p999 \
        header_bytes/raw_median header_bytes/median header_bytes/mean \
        link_bytes/up link_bytes/down blocked_streams_peak decoder_bytes_peak";
    for key in keys.split_whitespace() {
        assert_eq!(json.pointer(&format!("/{key}")).and_then(serde_json::Value::as_f64), Some(0.0), "{key}");
    }
}

#[test]
fn text_from_users_and_peers_stays_text() {
    let hostile = "</svg><script>alert(1)</script>\u{1b}[2J";
    let mut recorder = rides(1000);
    recorder.ended(&request(Class::Ride, Duration::ZERO), Ending::Failed(hostile.into()));
    let mut report = recorder.report();
    report.markers.push(Marker { at_ms: 3000, label: hostile.into() });
    report.counters.insert(hostile.into(), 1);
    let page = report.to_html(hostile);
    assert!(!page.contains("<script") && page.contains("&lt;script&gt;"));
    assert_eq!((page.matches("<svg").count(), page.matches("</svg>").count()), (3, 3));
    assert!(!report.to_string().contains('\u{1b}'));
}

#[test]
fn a_run_with_nothing_to_plot_still_has_a_valid_page() {
    let mut recorder = Recorder::default();
    recorder.ended(&request(Class::Ride, Duration::ZERO), Ending::Unfinished);
    for page in [Report::default(), recorder.report()].map(|report| report.to_html("run")) {
        assert!(page.contains("<svg") && !page.contains("NaN") && !page.contains("inf "), "{page}");
    }
}

#[test]
fn the_floor_is_the_round_trip_plus_the_stalls_and_ignores_loss() {
    use crate::link::{LinkSpec, Radio};
    use crate::workload::{Generator, Kind, Workload};

    let workload = Workload::generated(Generator::new(Kind::RushHour, 20, Duration::from_secs(60), 1));
    let city = Floor::of(&workload, &LinkSpec::city());
    assert!((125.0..150.0).contains(&city.interactive_ms.p99) && city.interactive_ms.unanswered == 0);
    assert!((200.0..400.0).contains(&city.tile_ms.p50), "{city:?}");
    assert!((1.2..2.0).contains(&(city.screen_ms.p50 / city.tile_ms.p50)), "{city:?}");
    assert!(Floor::of(&workload, &LinkSpec::city().over(Radio::Subway)).interactive_ms.p99 > 1000.0);
    assert!(Report { floor: Some(city), ..Report::default() }.to_string().contains("floor, interactive"));
}

#[test]
fn a_first_screen_ends_with_the_last_tile_of_its_first_second() {
    let ms = Duration::from_millis;
    let mut recorder = Recorder::default();
    for (start, began, last_tile) in
        [(Start::Launch, 0, Ending::Answered(ms(1))), (Start::Return, 9_000, Ending::Wrong)]
    {
        recorder.began(0, start, ms(began));
        let first = Request { start: Some(start), ..request(Class::Ride, ms(began)) };
        recorder.ended(&first, Ending::Answered(ms(2)));
        recorder.ended(&request(Class::Tile, ms(began + 999)), last_tile);
        recorder.ended(&request(Class::Tile, ms(began)), Ending::Answered(ms(700)));
        recorder.ended(&request(Class::Tile, ms(began + 1_000)), Ending::Answered(ms(5_000)));
        for response_bytes in [3_000, 3_001] {
            let later = Request { response_bytes, ..request(Class::Ride, ms(began + 1_000)) };
            recorder.ended(&later, Ending::Answered(ms(1)));
        }
    }
    let mut merged = Recorder::default();
    merged.merge(&recorder);
    let trips = merged.report().trips.unwrap();
    assert_eq!((trips.launch.first_answer_ms.max, trips.launch.first_screen_ms.max.round()), (2.0, 1_000.0));
    assert_eq!((trips.return_.first_screen_ms.max, trips.restart.first_screen_ms.count), (NEVER_MS, 0));
    assert_eq!(trips.connected_small_ms.count, 2);
}

#[test]
fn a_screen_waits_for_the_last_of_its_tiles_in_whatever_order_they_end() {
    let ms = Duration::from_millis;
    let tile = |phone, at| Request { phone, ..request(Class::Tile, ms(at)) };
    let tiles = [
        (tile(0, 0), Ending::Answered(ms(900))),
        (tile(0, 99), Ending::Answered(ms(10))),
        (tile(0, 198), Ending::Cancelled(ms(802))),
        (tile(0, 298), Ending::Answered(ms(2))),
        (tile(1, 0), Ending::Wrong),
        (tile(1, 1), Ending::Answered(ms(1))),
    ];
    let mut recorder = Recorder::default();
    tiles.iter().for_each(|(tile, _)| recorder.due(tile));
    tiles.into_iter().rev().for_each(|(tile, ending)| recorder.ended(&tile, ending));
    recorder.due(&tile(0, 5_000));
    let mut merged = Recorder::default();
    merged.merge(&recorder);
    let report = merged.report();
    let screens = &report.screen_ms;
    assert_eq!(
        (screens.count, screens.unanswered, screens.p50.round(), screens.curve[0].0),
        (3, 1, 1e3, 2.0)
    );
    assert!(report.to_string().contains("screens of tiles"));
}

#[test]
fn a_run_with_no_stays_has_no_keys_for_them() {
    let json = rides(10).report().to_json();
    assert!(!json.contains("trips") && !json.contains("cancelled"), "{json}");
}
