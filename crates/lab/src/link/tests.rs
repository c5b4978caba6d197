use clap::Parser;

use super::*;

const MS: Duration = Duration::from_millis(1);

#[derive(Parser)]
struct Command {
    #[command(flatten)]
    link: LinkArgs,
}

fn parse(flags: &str) -> Result<LinkArgs, clap::Error> {
    Command::try_parse_from(["link"].into_iter().chain(flags.split_whitespace())).map(|command| command.link)
}

/// Sends `count` numbered packets down the link, `gap` apart. Gives each one's fate, with arrivals in
/// milliseconds since the first was sent, and the order in which they came out.
fn send(flags: &str, count: u32, bytes: usize, gap: Duration) -> (Vec<Result<f64, Fate>>, Vec<u32>) {
    let epoch = Instant::now();
    let mut link = Link::new(Arc::new(parse(flags).unwrap().spec()), Direction::Down, 0, epoch);
    let fates = (0..count).map(|n| match link.push(epoch + gap * n, bytes, n) {
        Fate::Arrives(at) => Ok((at - epoch).as_micros() as f64 / 1e3),
        fate => Err(fate),
    });
    let fates = fates.collect();
    (fates, std::iter::from_fn(|| link.pop(link.next_at()?)).collect())
}

/// The share of packets lost, and the mean length of a run of losses.
fn losses(flags: &str, gap: Duration) -> (f64, f64) {
    let (fates, _) = send(flags, 400_000, 100, gap);
    let lost = fates.iter().filter(|fate| fate.is_err()).count() as f64;
    let runs = fates.windows(2).filter(|pair| pair[0].is_ok() && pair[1].is_err()).count() as f64;
    (lost / fates.len() as f64, lost / runs)
}

#[track_caller]
fn assert_near(value: f64, expected: f64, tolerance: f64) {
    assert!((value - expected).abs() <= tolerance, "{value} is not within {tolerance} of {expected}");
}

#[test]
fn a_burst_leaves_at_the_rate_and_its_tail_is_dropped() {
    let (fates, _) = send("--jitter-ms 0", 300, 999, Duration::ZERO);
    assert_near(fates[0].unwrap(), 61.0, 0.01);
    assert_near(fates[249].unwrap(), 60.0 + 249.75, 0.01);
    assert!(fates[250..].iter().all(|fate| *fate == Err(Fate::Dropped)));
}

#[test]
fn runs_of_losses_have_the_stated_share_and_length() {
    for (link, share, run) in [("city", 0.08, 2.0), ("rural", 0.05, 4.0)] {
        let measured = losses(&format!("--link {link}"), MS);
        assert_near(measured.0, share, 0.004);
        assert_near(measured.1, run, 0.1);
    }
    assert_near(losses("--loss-percent 20", MS).1, 1.25, 0.02);
    assert!(send("--loss-percent 100", 100, 100, MS).1.is_empty());
}

#[test]
fn fades_are_counted_in_time() {
    let (share, run) = losses("--link fading", MS);
    assert_near(share, 0.08, 0.012);
    assert_near(run, 30.0, 3.0);
    assert_near(losses("--link fading", 1000 * MS).1, 1.0 / 0.92, 0.02);
}

#[test]
fn jitter_keeps_the_order() {
    let (fates, order) = send("--jitter-ms 10", 10_000, 100, MS);
    assert!(order.is_sorted() && order.len() == 10_000);
    for (sent_ms, arrival) in fates.iter().enumerate() {
        assert_near(arrival.unwrap() - sent_ms as f64, 65.1, 5.01);
    }
}

#[test]
fn a_reordered_packet_is_held_without_delaying_others() {
    let (fates, order) = send("--jitter-ms 0 --reorder-percent 2", 50_000, 100, MS);
    let delays = fates.iter().enumerate().map(|(sent_ms, at)| (at.unwrap() - sent_ms as f64).round());
    let (held, others): (Vec<_>, Vec<_>) = delays.partition(|delay| *delay == 75.0);
    assert_near(held.len() as f64, 1000.0, 100.0);
    assert!(others.iter().all(|delay| *delay == 60.0) && !order.is_sorted());
}

#[test]
fn duplicates_arrive_twice() {
    assert_eq!(send("--duplicate-percent 100", 2, 100, MS).1, [0, 0, 1, 1]);
}

#[test]
fn an_outage_loses_everything_during_it() {
    assert_eq!(send("--outage 20:30 --outage 70:10", 10, 100, 10 * MS).1, [0, 1, 5, 6, 8, 9]);
}

#[test]
fn a_datagram_over_the_mtu_is_lost() {
    assert_eq!(send("", 2, 1_472, 10 * MS).1, [0, 1]);
    assert_eq!(send("", 2, 1_473, 10 * MS).1.len(), 0);
}

#[test]
fn a_link_works_before_its_epoch() {
    let now = Instant::now();
    let spec = Arc::new(parse("--outage 0:100 --jitter-ms 0").unwrap().spec());
    let mut link = Link::new(spec, Direction::Up, 0, now + 5000 * MS);
    link.push(now, 100, ());
    assert_eq!((link.pop(now + 60 * MS), link.pop(now + 61 * MS)), (None, Some(())));
}

#[test]
fn queued_packets_feel_a_rate_change() {
    let (fates, _) = send("--jitter-ms 0 --rate-change 10:150:800", 20, 1000, Duration::ZERO);
    assert_near(fates[19].unwrap(), 60.0 + 10.0 + 100.0, 0.01);
}

#[test]
fn a_policer_drops_the_excess_without_delay() {
    let (fates, order) = send("--jitter-ms 0 --policer 100:2000:10000", 1000, 500, MS);
    assert_near(order.len() as f64, 520.0, 2.0);
    assert!(order.iter().all(|&n| fates[n as usize].unwrap() < f64::from(n) + 61.0));
}

#[test]
fn the_seed_decides_every_event() {
    let run = |seed| send(&format!("--link city --seed {seed}"), 1000, 100, MS);
    assert_eq!(run(7), run(7));
    assert_ne!(run(7), run(8));
}

#[test]
fn only_a_link_flag_asks_for_a_link() {
    assert_eq!(parse("--seed 4").unwrap().spec_if_given(), None);
    assert_eq!(parse("--link fading").unwrap().spec_if_given(), Some(LinkSpec::fading()));
}

#[test]
fn impossible_links_are_refused() {
    for flags in ["--loss-percent 101", "--rtt-ms nan", "--up-kbit 0", "--outage 5", "--rate-change 1:0:1"] {
        assert!(parse(flags).is_err(), "{flags}");
    }
}

fn saved(bytes: &[u8]) -> tempfile::NamedTempFile {
    let file = tempfile::NamedTempFile::new().unwrap();
    std::fs::write(&file, bytes).unwrap();
    file
}

/// When packets that are all sent at the epoch come out of a link with no delay.
fn arrivals_ms(spec: &LinkSpec, direction: Direction, id: u64, count: usize, bytes: usize) -> Vec<u128> {
    let (epoch, spec) =
        (Instant::now(), LinkSpec { rtt: Duration::ZERO, jitter: Duration::ZERO, ..spec.clone() });
    let mut link = Link::new(Arc::new(spec), direction, id, epoch);
    let arrivals = (0..count).filter_map(|_| match link.push(epoch, bytes, ()) {
        Fate::Arrives(at) => Some((at + MS / 2 - epoch).as_millis()),
        _ => None,
    });
    arrivals.collect()
}

#[test]
fn a_trace_passes_1500_bytes_at_each_time_and_loops() {
    let file = saved(b"100\n100\n1000\n");
    let spec = parse(&format!("--down-trace {} --queue-kb 9", file.path().display())).unwrap().spec();
    for id in 0..20 {
        let times = arrivals_ms(&spec, Direction::Down, id, 50, 750);
        assert_eq!(times.len(), 12, "the queue holds 9,000 bytes");
        assert!((0..6).all(|n| times[n + 6] == times[n] + 1000), "{times:?}");
        let mut batches: Vec<_> = times[..6].chunk_by(|a, b| a == b).map(<[_]>::len).collect();
        batches.sort_unstable();
        assert_eq!(batches, [2, 4]);
    }
}

#[test]
fn an_idle_trace_saves_nothing_up() {
    let file = saved(b"10\n");
    let spec = parse(&format!("--jitter-ms 0 --down-trace {}", file.path().display())).unwrap().spec();
    let epoch = Instant::now();
    let mut link = Link::new(Arc::new(spec), Direction::Down, 0, epoch);
    // Each burst needs two of the trace's chances.
    let [first, second] = [epoch, epoch + 1000 * MS].map(|now| {
        let [.., Fate::Arrives(last)] = [1000, 1000, 999].map(|bytes| link.push(now, bytes, ())) else {
            panic!("the burst was lost");
        };
        (last - epoch).as_secs_f64() * 1e3
    });
    assert_near(first, 75.0, 5.0);
    assert_near(second - first, 1000.0, 0.01);
}

#[test]
fn each_phone_has_its_own_place_in_the_traces_and_the_same_both_ways() {
    let trace = Some(Arc::new("100000".parse::<Trace>().unwrap()));
    let spec = LinkSpec { up_trace: trace.clone(), down_trace: trace, ..LinkSpec::clean() };
    let first = |direction, id| arrivals_ms(&spec, direction, id, 1, 100);
    assert_eq!(first(Direction::Up, 3), first(Direction::Down, 3));
    assert_ne!(first(Direction::Up, 3), first(Direction::Up, 4));
}

#[test]
fn a_trace_is_read_as_people_save_it_or_the_cause_is_named() {
    let mut packer = lzma_rust2::XzWriter::new(Vec::new(), Default::default()).unwrap();
    std::io::Write::write_all(&mut packer, b"0\r\n7\r\n7\r\n").unwrap();
    let packed = packer.finish().unwrap();
    for bytes in [&b"0\n7\n7"[..], b"\xef\xbb\xbf0\r\n 7 \r\n7\r\n\r\n\n", &packed] {
        assert_eq!(Trace::read(saved(bytes).path()).unwrap().times(), [0, 7, 7]);
    }
    for (bytes, cause) in [
        (&b""[..], "a time above 0"),
        (b"0\n0\n", "a time above 0"),
        (b"5\n\n4\n", "line 3: the time 4"),
        (b"1\n2.5\n", "line 2: expected whole milliseconds"),
        (b"\xff\xfe1\0", "UTF-16"),
        (b"\x1f\x8b\x08", "gzip"),
        (&packed[..packed.len() - 20], "cut short"),
    ] {
        let error = Trace::read(saved(bytes).path()).unwrap_err().to_string();
        assert!(error.contains(cause), "{error}");
    }
}

#[test]
fn only_an_idle_uplink_waits_for_a_grant() {
    let spec = parse("--grant-ms 40 --up-kbit 8000").unwrap().spec();
    for id in 0..20 {
        let times = arrivals_ms(&spec, Direction::Up, id, 3, 1000);
        assert!((21..=41).contains(&times[0]) && times[2] == times[0] + 2, "{times:?}");
    }
    assert_eq!(arrivals_ms(&spec, Direction::Down, 0, 1, 1000), [1]);
}

#[test]
fn batches_arrive_together() {
    let spec = parse("--batch-ms 3").unwrap().spec();
    assert_eq!(arrivals_ms(&spec, Direction::Down, 0, 5, 900), [3, 3, 3, 6, 6]);
}

#[test]
fn a_retry_holds_up_all_behind_it() {
    let (fates, order) = send("--jitter-ms 0 --retry-percent 1 --retry-ms 20", 50_000, 100, MS);
    let held = fates.iter().enumerate().filter(|(sent_ms, at)| at.unwrap() - *sent_ms as f64 > 60.5);
    assert_near(held.count() as f64 / 50_000.0, 1.0 - 0.99f64.powi(20), 0.02);
    assert!(order.is_sorted() && order.len() == 50_000);
}

#[test]
fn generated_traces_swing_and_stall_as_their_kind_does() {
    for (radio, mbit, swing, stalled) in [
        (Radio::Steady, 8.8, 2.5..6.0, 0.0..0.005),
        (Radio::Walking, 5.0, 7.0..25.0, 0.0..0.03),
        (Radio::Subway, 5.0, 20.0..f64::MAX, 0.04..0.18),
    ] {
        let trace = radio.trace(Direction::Down, 5);
        assert_near(trace.bytes_per_second() * 8e-6, mbit, 0.01);
        let gaps = trace.times().windows(2).map(|pair| pair[1] - pair[0]);
        let share = f64::from(gaps.filter(|&gap| gap > 300).sum::<u32>()) / f64::from(trace.period_ms());
        assert!(stalled.contains(&share), "{radio:?} {share}");
        let mut slots = vec![1.0; 3001];
        trace.times().iter().for_each(|&ms| slots[ms as usize / 200] += 1.0);
        slots.sort_by(f64::total_cmp);
        assert!(swing.contains(&(slots[2850] / slots[150])), "{radio:?} {}", slots[2850] / slots[150]);
        assert!(trace == radio.trace(Direction::Down, 5) && trace != radio.trace(Direction::Down, 6));
    }
}

#[test]
fn each_phone_meets_tunnels_of_its_own_which_cut_both_directions() {
    let spec = Arc::new(parse("--tunnels 60000:6000").unwrap().spec());
    let epoch = Instant::now();
    let lost = |direction, phone| {
        let mut link = Link::new(spec.clone(), direction, phone, epoch);
        Vec::from_iter((0..60_000).map(|n| link.push(epoch + MS * 500 * n, 0, ()) == Fate::Lost))
    };
    let down = lost(Direction::Down, 0);
    assert_near(down.iter().filter(|&&lost| lost).count() as f64 / 60_000.0, 0.1, 0.01);
    assert!(down == lost(Direction::Up, 0) && down != lost(Direction::Down, 1));
    for (n, &is_lost) in (0..).zip(&down) {
        assert_eq!(spec.next_coverage(0, MS * 500 * n) > MS * 500 * n, is_lost);
    }
    assert!(parse("--tunnels 1000:501").is_err() && parse("--tunnels 0:0").is_err());
}

#[test]
fn a_second_network_is_at_the_same_place_in_its_trace_and_loses_other_packets() {
    let trace = Some(Arc::new(Radio::Subway.trace(Direction::Down, 1)));
    let one = LinkSpec { down_trace: trace, jitter: Duration::ZERO, reorder: 0.0, ..LinkSpec::city() };
    let spec = Arc::new(LinkSpec { second: Some(Arc::new(LinkSpec { seed: 9, ..one.clone() })), ..one });
    let epoch = Instant::now();
    let mut link = Link::new(spec, Direction::Down, 5, epoch);
    let both = |n| {
        [Access::First, Access::Second].map(|access| link.push_over(access, epoch + MS * 50 * n, 1000, ()))
    };
    let fates = Vec::from_iter((0..1000).map(both));
    let arrived = fates.iter().filter(|pair| pair.iter().all(|fate| matches!(fate, Fate::Arrives(_))));
    assert!(arrived.clone().count() > 700 && arrived.clone().all(|[first, second]| first == second));
    assert!(fates.iter().filter(|[first, second]| first != second).count() > 80);
    assert_eq!((link.stats().bytes, link.stats().second_bytes), (2_000_000, 1_000_000));
}

#[test]
fn a_phone_moves_three_seconds_into_a_fade_and_back_three_seconds_after_it() {
    let epoch = Instant::now();
    let moves = |flags: &str| {
        let moves = handovers(&Arc::new(parse(flags).unwrap().spec()), 0, epoch, MS * 60_000);
        Vec::from_iter(moves.into_iter().map(|(at, access)| ((at - epoch).as_millis(), access)))
    };
    let fades = "--outage 1000:2500 --outage 10000:6000 --rate-change 30000:100:400";
    let expected = [(13_000, Access::Second), (19_000, Access::First), (33_000, Access::Second)];
    assert_eq!(moves(&format!("{fades} --second-link=--link=city")), expected);
    assert_eq!(moves(fades), []);
}

#[test]
fn a_second_link_is_one_word_of_flags() {
    let parse = |word: &str| Command::try_parse_from(["link", word]).map(|command| command.link.spec());
    let spec = parse("--second-link=--link rural --rtt-ms '40'").unwrap();
    assert_eq!((spec.rtt, spec.second.as_ref().unwrap().rtt), (MS * 120, MS * 40));
    for (bad, cause) in [
        ("city", "'city'"),
        ("--rtt-ms x", "expected a number"),
        ("--second-link=", "at most two"),
        ("'", "quote"),
    ] {
        let error = parse(&format!("--second-link={bad}")).unwrap_err().to_string();
        assert!(error.contains(cause), "{error}");
    }
}
