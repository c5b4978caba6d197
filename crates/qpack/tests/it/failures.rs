//! The failures that show at scale. Each is first reproduced with a naive policy.

use larkwire_qpack::{Encoder, Limits, MAX_OPEN_SECTIONS};

use crate::link::{Link, Run, Sample, median_percent, window_percents};
use crate::pair::limits;
use crate::policies::Naive;
use crate::traffic::Rider;

/// With a usual table the naive policy is soon pinned, and then has no inserts to wait for.
const ROOMY: Limits =
    Limits { table_bytes: 1 << 20, blocked_streams: 100, section_bytes: 1 << 16, compact: false };

fn unpinned_naive() -> Encoder {
    Encoder::with_policy(ROOMY.table_bytes, Naive)
}

fn flood(encoder: Encoder, limits: Limits, link: &Link) -> Run {
    link.run(encoder, limits, &Rider::new(1).flood(30))
}

#[test]
fn a_naive_policy_pins_the_table_and_the_counters_say_so() {
    let run = flood(Encoder::with_policy(4096, Naive), limits(false), &Link::new(300, 0.05));
    assert!(window_percents(&run.samples).last().unwrap() > 30.0);
    assert!(run.stats.refused_inserts > run.stats.sections);
}

#[test]
fn compression_holds_in_every_window_of_a_flood() {
    for (compact, blocked_streams) in [(false, 100), (false, 16), (true, 100), (true, 16)] {
        let run =
            flood(Encoder::new(4096), Limits { blocked_streams, ..limits(compact) }, &Link::new(300, 0.05));
        let windows: Vec<_> = window_percents(&run.samples).collect();
        assert!(windows.iter().all(|&percent| percent < 10.0), "{compact} {blocked_streams}: {windows:?}");
    }
}

#[test]
fn the_table_grows_only_when_it_is_short_and_only_as_far_as_the_peer_allows() {
    let growing = || Encoder::new(2048).growing_to(1 << 20);
    let sent = |run: Run| run.samples.iter().map(|sample| sample.sent).sum::<usize>();
    for compact in [false, true] {
        let limits = Limits { table_bytes: 8192, ..limits(compact) };
        let (link, calm) = (Link::new(120, 0.0), Rider::new(1).panning(120));
        let [fixed, grown] = [Encoder::new(4096), Encoder::new(4096).growing_to(1 << 20)]
            .map(|encoder| link.run(encoder, limits, &calm));
        assert_eq!(fixed.stats.inserts, grown.stats.inserts);

        let link = Link::new(300, 0.05);
        let [fixed, grown] =
            [Encoder::new(2048), growing()].map(|encoder| sent(flood(encoder, limits, &link)));
        assert!(grown * 3 < fixed * 2, "compact {compact}: {grown} against {fixed}");
    }
}

#[test]
fn blocked_streams_pile_up_as_far_as_the_limit_and_no_further() {
    let (link, messages) = (Link::new(120, 0.08), Rider::new(1).panning(120));
    assert!(link.run(unpinned_naive(), ROOMY, &messages).blocked_peak > 16);
    for blocked_streams in [0, 1, 16, 100] {
        let runs = [
            link.run(unpinned_naive(), Limits { blocked_streams, ..ROOMY }, &messages),
            link.run(Encoder::new(4096), Limits { blocked_streams, ..limits(false) }, &messages),
            link.run(Encoder::new(4096), Limits { blocked_streams, ..limits(true) }, &messages),
        ];
        assert!(runs.iter().all(|run| run.blocked_peak <= blocked_streams));
    }
}

#[test]
fn a_held_decoder_stream_costs_bytes_only_while_it_is_held() {
    let link = Link { decoder_stream_held_ms: 5000..10_000, ..Link::new(300, 0.05) };
    let afterwards = |run: &Run| {
        let samples: Vec<Sample> =
            run.samples.iter().copied().filter(|sample| sample.at_ms >= 20_000).collect();
        median_percent(&samples)
    };
    assert!(afterwards(&flood(Encoder::with_policy(4096, Naive), limits(false), &link)) > 30.0);
    for compact in [false, true] {
        let run = flood(Encoder::new(4096), limits(compact), &link);
        assert_eq!(run.open_sections_peak, MAX_OPEN_SECTIONS);
        assert!(run.stats.literal_fallbacks > 0);
        assert!(afterwards(&run) < 10.0, "compact {compact}: {}", afterwards(&run));
    }
}

#[test]
fn interactive_requests_wait_for_inserts_only_at_a_cold_start_or_a_new_token() {
    let (link, messages) = (Link::new(120, 0.1), Rider::new(1).panning(300));
    // The token changes at 17 s, and every minute after that.
    let settled = |at_ms: u64| at_ms >= 1000 && (at_ms + 43_000) % 60_000 >= 1000;
    let blocked = |encoder, limits| {
        let samples = link.run(encoder, limits, &messages).samples.into_iter().zip(&messages);
        samples
            .filter(|(sample, message)| message.interactive && settled(sample.at_ms) && sample.blocked_ms > 0)
            .count()
    };
    assert!(blocked(unpinned_naive(), ROOMY) > 10);
    assert_eq!(blocked(Encoder::new(4096), limits(false)), 0);
    assert_eq!(blocked(Encoder::new(4096), limits(true)), 0);
}
