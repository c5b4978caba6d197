use std::collections::HashSet;

use super::*;

const LINE: &str = r#"{"phone": 7, "at_ms": 12, "method": "GET", "path": "/a", "headers": [["Accept", "*/*"]], "request_bytes": 0, "response_bytes": 5, "class": "tile"}"#;

fn parse(text: &str) -> Result<Workload, ReadError> {
    Workload::parse("w.jsonl", text.as_bytes())
}

fn generated(kind: Kind, phones: u32, seconds: u64) -> Workload {
    Workload::generated(Generator::new(kind, phones, Duration::from_secs(seconds), 1))
}

fn all(workload: &Workload) -> Vec<Request> {
    workload.phones().into_iter().flat_map(|phone| workload.requests(phone)).collect()
}

#[test]
fn a_written_workload_reads_back_the_same() {
    for workload in
        [generated(Kind::RushHour, 5, 90), generated(Kind::Flood, 1, 3), generated(Kind::Surges, 1, 6)]
    {
        let mut file = Vec::new();
        workload.write(&mut file).unwrap();
        assert_eq!(all(&Workload::parse("w", &*file).unwrap()), all(&workload));
    }
}

#[test]
fn a_ramp_raises_the_load_evenly() {
    let duration = Duration::from_secs(20);
    let ramp = Generator { ramp: duration, ..Generator::new(Kind::RushHour, 1000, duration, 1) };
    let requests = all(&Workload::generated(ramp));
    let early = requests.iter().filter(|request| request.at < duration / 2).count();
    assert!((22..28).contains(&(early * 100 / requests.len())), "{early} of {}", requests.len());
}

#[test]
fn lines_are_sorted_and_the_first_with_a_path_sets_its_size() {
    let earlier = LINE.replace("12", "3.5").replace(": 5", ": 9");
    let requests = all(&parse(&format!("\u{feff}{LINE}\r\n\r\n{earlier}\r\n")).unwrap());
    let seen: Vec<_> = requests.iter().map(|r| (r.phone, r.at.as_micros(), r.response_bytes)).collect();
    assert_eq!(seen, [(7, 3_500, 5), (7, 12_000, 5)]);
    assert_eq!(requests[0].header("accept").unwrap(), "*/*");
}

#[test]
fn an_error_names_the_line_and_the_cause() {
    for (good, bad, cause) in [
        ("\"tile\"", "\"map\"", "unknown variant `map`"),
        ("12", "-1", "at_ms is -1"),
        ("/a", "/a b", "percent-encoded"),
        ("/a", "/a#b", "percent-encoded"),
        ("Accept", ":path", "not a header name"),
        ("*/*", "a\\nb", "control character"),
        (": 5", ": 5000000000", "at most"),
        ("}", "", "one whole JSON request"),
    ] {
        let error = parse(&format!("{LINE}\n{}", LINE.replace(good, bad))).unwrap_err().to_string();
        assert!(error.starts_with("w.jsonl, line 2: ") && error.contains(cause), "{error}");
    }
    assert!(matches!(parse("\n"), Err(ReadError::Empty(_))));
}

#[test]
fn a_workload_can_be_cut_and_lose_its_priorities() {
    let requests = all(&generated(Kind::RushHour, 9, 60)
        .first_phones(2)
        .until(Duration::from_secs(9))
        .without_priority());
    assert!(!requests.is_empty());
    assert!(requests.iter().all(|r| r.phone < 2 && r.at.as_secs() < 9 && r.header("priority").is_none()));
}

#[test]
fn rush_hour_has_its_stated_rates_and_sizes() {
    let requests = all(&generated(Kind::RushHour, 400, 60));
    assert!(requests.is_sorted_by_key(|request| (request.phone, request.at)));
    let per_phone = |class| requests.iter().filter(|request| request.class == class).count() as f64 / 400.0;
    assert!((380.0..460.0).contains(&per_phone(Class::Tile)), "{}", per_phone(Class::Tile));
    assert!((85.0..98.0).contains(&per_phone(Class::Ride)), "{}", per_phone(Class::Ride));
    assert!((1.7..2.3).contains(&per_phone(Class::Payment)), "{}", per_phone(Class::Payment));

    let tiles = requests.iter().filter(|request| request.class == Class::Tile);
    let mean = tiles.map(|tile| tile.response_bytes).sum::<u64>() as f64 / 400.0 / per_phone(Class::Tile);
    assert!((7_000.0..8_400.0).contains(&mean), "{mean}");
    let raw: usize = requests[0].headers.iter().map(|(name, value)| name.len() + value.len()).sum();
    assert!((1_350..1_500).contains(&raw), "{raw}");
}

#[test]
fn a_body_is_right_only_if_whole_and_exact() {
    let is_right = |chunks: &[&str]| {
        let mut check = BodyCheck::new("/ab".into(), 8);
        chunks.iter().for_each(|chunk| check.push(chunk.as_bytes()));
        check.is_right()
    };
    assert_eq!(right_body(b"/ab", 8), "/ab/ab/a");
    assert!(is_right(&["/", "", "ab/ab", "/a"]));
    assert!(!is_right(&["/ab/ab/"]) && !is_right(&["/ab/ab/ab"]) && !is_right(&["/", "ab/bb/a"]));
}

#[test]
fn a_change_to_any_one_byte_of_a_body_is_noticed_wherever_it_is_cut() {
    let right = right_body(b"/abc", 23);
    for (at, cut) in (0..23).flat_map(|at| (0..=23).map(move |cut| (at, cut))) {
        let mut body = right.to_vec();
        body[at] ^= 1;
        let mut check = BodyCheck::new("/abc".into(), 23);
        check.push(&body[..cut]);
        check.push(&body[cut..]);
        assert!(!check.is_right(), "byte {at}, cut at {cut}");
    }
}

#[test]
fn only_per_request_and_per_trace_ids_are_swapped() {
    let workload = generated(Kind::RushHour, 3, 120);
    let (mut swapper, mut minted) = (workload.id_swapper(), 0u128);
    let mut changed = HashSet::new();
    let mut traces = HashSet::new();
    for before in workload.requests(1) {
        let mut after = before.clone();
        swapper.swap(&mut after, |form| {
            minted += 1;
            Some(match form {
                IdForm::Hex(digits) => format!("{minted:0digits$x}"),
                IdForm::Uuid => uuid::Uuid::from_u128(minted).to_string(),
            })
        });
        let pairs = before.headers.iter().zip(&after.headers);
        changed.extend(pairs.filter(|(old, new)| old != new).map(|(old, _)| old.0.clone()));
        traces.insert([&before, &after].map(|request| request.header("traceparent").unwrap().slice(3..35)));
    }
    assert_eq!(changed, HashSet::from(["traceparent".into(), "x-request-id".into()]));
    let distinct = |side: usize| traces.iter().map(|pair| &pair[side]).collect::<HashSet<_>>().len();
    assert_eq!((distinct(0), distinct(1)), (traces.len(), traces.len()));
}

fn trips(apps: Apps, phones: u32) -> Generator {
    Generator { apps, ..Generator::new(Kind::Trips, phones, Duration::from_secs(300), 1) }
}

#[test]
fn whole_trips_read_back_with_their_starts_cancellations_and_missing_lengths() {
    let workload = Workload::generated(trips(Apps::HeldOut, 3));
    let mut file = Vec::new();
    workload.write(&mut file).unwrap();
    let read = Workload::parse("w", &*file).unwrap();
    assert!(read.has_stays() && !parse(LINE).unwrap().has_stays());
    assert_eq!(all(&read), all(&workload));
    assert!(all(&read).iter().all(|request| read.answer(&request.path) == built_in_answer(&request.path)));
}

#[test]
fn both_groups_of_apps_have_the_stated_rates_and_sizes() {
    for apps in [Apps::Tuning, Apps::HeldOut] {
        let requests = all(&Workload::generated(trips(apps, 150)));
        assert!(requests.is_sorted_by_key(|request| (request.phone, request.at)));
        let rate = requests.len() as f64 / 150.0 / 300.0;
        assert!((1.0..2.0).contains(&rate), "{apps:?}: {rate} a second");
        let marked = requests.iter().filter(|request| request.header("priority").is_some()).count();
        assert!(marked * 2 < requests.len());

        for stay in requests.chunk_by(|_, next| next.start.is_none()) {
            assert!(stay[0].start.is_some() && stay[0].method == "GET" && stay[0].class == Class::Ride);
            assert!(
                stay.iter()
                    .all(|it| it.at + it.cancel_after.unwrap_or_default()
                        < stay[0].at + Duration::from_secs(60))
            );
        }

        let (tiles, calls): (Vec<_>, Vec<_>) =
            requests.iter().partition(|request| request.class == Class::Tile);
        let mean = tiles.iter().map(|tile| tile.response_bytes).sum::<u64>() / tiles.len() as u64;
        assert!((45_000..55_000).contains(&mean), "{apps:?}: tiles of {mean} bytes");
        assert!(calls.iter().all(|call| (100..30_000).contains(&call.response_bytes)));
        let chunked = calls.iter().filter(|call| !built_in_answer(&call.path).unwrap().has_length).count();
        assert!((30..70).contains(&(chunked * 100 / calls.len())), "{apps:?}: {chunked} of {}", calls.len());
    }
}

#[test]
fn a_twentieth_of_a_maps_tiles_get_half_of_the_requests() {
    let workload = Workload::generated(trips(Apps::Rides, 600));
    let mut counts = std::collections::HashMap::new();
    let requests = workload.phones().into_iter().flat_map(|phone| workload.requests(phone));
    for tile in requests.filter(|request| request.class == Class::Tile) {
        *counts.entry(tile.path).or_insert(0) += 1;
    }
    let mut counts = Vec::from_iter(counts.into_values());
    counts.sort_by(|a, b| b.cmp(a));
    let percent = counts[..counts.len() / 20].iter().sum::<u64>() * 100 / counts.iter().sum::<u64>();
    assert!((46..54).contains(&percent), "{percent}% of requests, over {} tiles", counts.len());
}

#[test]
fn priority_is_all_that_marking_it_changes() {
    let marked = Workload::generated(Generator { all_mark_priority: true, ..trips(Apps::HeldOut, 3) });
    assert!(all(&marked).iter().all(|request| request.header("priority").is_some()));
    assert_eq!(all(&marked.without_priority()), all(&Workload::generated(trips(Apps::HeldOut, 3))));
}
