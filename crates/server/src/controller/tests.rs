use super::*;

const MS: Duration = Duration::from_millis(1);
const BEHIND: Backlog = Backlog { has_packets: true, has_handshakes: false };
const CAUGHT_UP: Backlog = Backlog { has_packets: false, has_handshakes: false };
const INTERACTIVE: Class = Class::Interactive { has_window: true };

/// A controller whose requests are numbers, and whose worker never rests.
struct Bench {
    controller: Controller<usize>,
    now: Instant,
}

impl Bench {
    fn new(bulk_bytes: usize) -> Self {
        Self { controller: Controller::new(bulk_bytes), now: Instant::now() }
    }

    /// Has `count` requests of a byte each wait, which all bear `name`.
    fn pan(&mut self, name: usize, count: usize) {
        self.pan_of(&mut Panner::default(), name, count);
    }

    fn pan_of(&mut self, client: &mut Panner, name: usize, count: usize) {
        for _ in 0..count {
            let pan = self.controller.pan(self.now, client).unwrap();
            self.controller.join(self.now, Class::Bulk { pan, bytes: 1 }, name);
        }
    }

    /// A round that follows one which has left `backlog`.
    fn round(&mut self, backlog: Backlog) -> Vec<Turn<usize>> {
        self.controller.end_round(self.now, backlog);
        self.controller.begin_round(self.now);
        let turns = Vec::from_iter(std::iter::from_fn(|| self.controller.next(self.now)));
        self.now += 10 * MS;
        turns
    }

    fn run(&mut self, backlog: Backlog, time: Duration) -> Vec<Turn<usize>> {
        (0..time.as_millis() / 10).flat_map(|_| self.round(backlog)).collect()
    }

    fn is_rationing(&self) -> bool {
        self.controller.warning(self.now) == Some(Warning::Ration)
    }
}

fn starts(names: &[(usize, usize)]) -> Vec<Turn<usize>> {
    names.iter().flat_map(|&(name, count)| (0..count).map(move |_| Turn::Start(name))).collect()
}

#[test]
fn keyed_writes_start_first_then_interactive_requests_and_then_bulk_ones() {
    let mut bench = Bench::new(10_000);
    bench.pan(2, 1000);
    (0..600).for_each(|_| bench.controller.join(bench.now, INTERACTIVE, 1));
    bench.controller.join(bench.now, Class::Keyed, 0);
    assert_eq!(bench.run(CAUGHT_UP, 200 * MS), starts(&[(0, 1), (1, 600), (2, 1000)]));
    assert_eq!(bench.controller.due(bench.now), None);
}

#[test]
fn fresh_pans_start_in_order_and_then_the_stale_ones_newest_first() {
    let mut bench = Bench::new(10_000);
    for (name, pause) in [(0, 100), (1, 2000), (2, 100), (3, 100)] {
        bench.pan(name, 200);
        bench.now += pause * MS;
    }
    assert_eq!(bench.run(CAUGHT_UP, 200 * MS), starts(&[(2, 200), (3, 200), (1, 200), (0, 200)]));
}

#[test]
fn bulk_requests_wait_behind_packets_and_only_trickle_beside_handshakes() {
    let mut bench = Bench::new(10_000);
    bench.pan(0, 1000);
    assert_eq!(bench.run(BEHIND, 50 * MS), []);
    assert_eq!(bench.round(Backlog { has_handshakes: true, ..CAUGHT_UP }).len(), LEAST_BULK_STARTS);
    assert_eq!(bench.round(CAUGHT_UP).len(), MOST_BULK_STARTS);
}

#[test]
fn a_ration_empties_no_line_but_the_deadline_and_the_budget_shed_the_oldest() {
    let mut bench = Bench::new(100);
    bench.pan(0, 40);
    bench.pan(1, 40);
    assert_eq!(bench.run(BEHIND, pans::DEADLINE - 100 * MS), []);
    assert!(bench.is_rationing());
    let shed = |request| Vec::from_iter((0..40).map(|_| Turn::Shed { request, interactive: false }));
    bench.pan(2, 60);
    assert_eq!(bench.round(BEHIND), shed(0));
    assert_eq!(bench.run(BEHIND, 200 * MS), shed(1));
    assert_eq!(bench.run(CAUGHT_UP, 100 * MS), starts(&[(2, 60)]));
}

#[test]
fn a_pan_is_refused_unread_only_under_a_ration_and_if_the_line_is_full() {
    let is_taken = |bench: &mut Bench| bench.controller.pan(bench.now, &mut Panner::default()).is_some();
    let (mut full, mut empty) = (Bench::new(100), Bench::new(100));
    full.pan(0, 100);
    assert!(is_taken(&mut full));
    full.run(BEHIND, 5000 * MS);
    empty.run(BEHIND, 5000 * MS);
    assert_eq!([is_taken(&mut full), is_taken(&mut empty)], [false, true]);
}

#[test]
fn while_packets_are_late_every_keyed_write_starts_and_half_of_the_interactive_requests() {
    let mut bench = Bench::new(100);
    bench.run(BEHIND, 200 * MS);
    for (class, name) in [(INTERACTIVE, 1), (Class::Keyed, 0)] {
        for _ in 0..100 {
            bench.controller.join(bench.now, class, name);
            assert!(!bench.controller.try_start(class));
        }
    }
    assert_eq!(bench.round(BEHIND), starts(&[(0, 100), (1, 50)]));
}

#[test]
fn the_newest_interactive_request_starts_first_once_the_oldest_is_stale() {
    for (wait, order) in [(1000, [0, 1]), (4000, [1, 0])] {
        let mut bench = Bench::new(100);
        bench.controller.join(bench.now, INTERACTIVE, 0);
        bench.now += wait * MS;
        bench.controller.join(bench.now, INTERACTIVE, 1);
        assert_eq!(bench.round(CAUGHT_UP), order.map(Turn::Start));
    }
}

#[test]
fn downloads_take_turns_once_time_is_short_and_no_pan_starts_while_they_wait() {
    let mut bench = Bench::new(10_000);
    bench.run(CAUGHT_UP, 100 * MS);
    assert!(!bench.controller.has_downloads_take_turns(bench.now));
    bench.run(BEHIND, 50 * MS);
    assert!(bench.controller.has_downloads_take_turns(bench.now));

    (0..100).for_each(|connection| bench.controller.join_download(bench.now, connection));
    bench.pan(0, 10);
    bench.run(BEHIND, 50 * MS);
    let mut sent = Vec::from_iter(bench.controller.downloads(BEHIND));
    assert_eq!(sent.len(), LEAST_SENDS);
    while sent.len() < 100 {
        assert_eq!(bench.round(CAUGHT_UP), []);
        sent.extend(bench.controller.downloads(CAUGHT_UP));
    }
    assert!(sent.into_iter().eq(0..100));
    assert_eq!(bench.run(CAUGHT_UP, 2 * TURNS_FOR), starts(&[(0, 10)]));
    assert!(!bench.controller.has_downloads_take_turns(bench.now));
}

#[test]
fn scouts_in_a_long_line_start_at_a_pace_and_their_sequels_go_first() {
    let mut bench = Bench::new(10_000);
    let mut client = Panner::default();
    bench.pan_of(&mut client, 1, 1);
    (0..1000).for_each(|_| bench.pan(0, 1));
    bench.now += 1100 * MS;
    let turns = bench.run(CAUGHT_UP, 200 * MS);
    assert!(turns[0] == Turn::Start(1) && (5..40).contains(&turns.len()), "{turns:?}");
    assert!(bench.controller.due(bench.now - 10 * MS).is_some_and(|due| due > bench.now - 10 * MS));

    bench.pan_of(&mut client, 2, 39);
    assert!(bench.round(CAUGHT_UP).iter().filter(|turn| **turn == Turn::Start(2)).count() == 39);
    bench.run(CAUGHT_UP, 4000 * MS);
    assert_eq!(bench.controller.due(bench.now), None, "lone requests with no sequels soon get all the time");
}

#[test]
fn a_worker_that_is_merely_full_says_so_and_has_no_ration_and_no_strain() {
    let mut bench = Bench::new(usize::MAX);
    for _ in 0..600 {
        bench.pan(0, 200);
        bench.round(CAUGHT_UP);
        bench.run(BEHIND, 90 * MS);
        assert!(!bench.is_rationing() && !bench.controller.is_strained());
    }
    assert_eq!(bench.controller.warning(bench.now), Some(Warning::Full));
    assert_eq!(bench.controller.load(bench.now), 1.0);
}

#[test]
fn a_pause_of_the_process_starts_no_ration() {
    let mut bench = Bench::new(100);
    bench.run(BEHIND, 50 * MS);
    bench.now += 60_000 * MS;
    bench.run(BEHIND, 100 * MS);
    assert!(!bench.is_rationing());
}

#[test]
fn a_ration_that_is_soon_needed_again_lasts_longer_but_only_while_the_worker_is_full() {
    let mut ration = Ration::new();
    let mut now = Instant::now();
    let mut trials = Vec::new();
    for is_full in [true, true, true, true, true, true, false] {
        ration.review(now, Symptoms { delay: STRAINED, is_late: true, is_full });
        let began = now;
        while ration.is_on(now) {
            now += 10 * MS;
            ration.review(now, Symptoms { delay: MS, is_late: false, is_full });
        }
        trials.push((now - began).as_secs_f32().round());
    }
    assert_eq!(trials, [1.0, 2.0, 4.0, 8.0, 16.0, 16.0, 1.0]);
}

#[test]
fn a_ration_ends_though_no_round_follows() {
    let mut bench = Bench::new(100);
    bench.run(BEHIND, 10_000 * MS);
    bench.controller.end_round(bench.now, CAUGHT_UP);
    bench.now += 1000 * MS;
    assert_eq!(bench.controller.warning(bench.now), None);
    bench.controller.begin_round(bench.now);
    assert!(!bench.is_rationing());
}

#[test]
fn the_beat_grows_only_with_a_heavy_load() {
    let mut bench = Bench::new(100);
    let beats = [0.0, 0.55, 0.7, 0.9].map(|share| {
        bench.controller.set_processor_share(share);
        (bench.controller.beat(bench.now).as_secs_f32() * 1000.0).round()
    });
    assert_eq!(beats, [2.0, 2.0, 3.0, 4.0]);
}
