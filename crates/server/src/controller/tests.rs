use super::*;

const MS: Duration = Duration::from_millis(1);
const BEHIND: Backlog = Backlog { has_packets: true, has_handshakes: false };
const CAUGHT_UP: Backlog = Backlog { has_packets: false, has_handshakes: false };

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
        let pan = self.controller.bulk.begin_pan(self.now);
        (0..count).for_each(|_| self.controller.join(self.now, Class::Bulk { pan, bytes: 1 }, name));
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

    /// Of 100 connections, how many are asked to hold their bulk requests back.
    fn rationed(&self) -> usize {
        let warnings = (0..100).map(|it| self.controller.warning(self.now, it as f32 / 100.0));
        warnings.filter(|it| matches!(it, Some(Warning::Ration(_)))).count()
    }
}

fn starts(names: &[(usize, usize)]) -> Vec<Turn<usize>> {
    names.iter().flat_map(|&(name, count)| (0..count).map(move |_| Turn::Start(name))).collect()
}

#[test]
fn payments_start_first_then_interactive_requests_and_then_bulk_ones() {
    let mut bench = Bench::new(10_000);
    bench.pan(2, 1000);
    (0..600).for_each(|_| bench.controller.join(bench.now, Class::Interactive, 1));
    bench.controller.join(bench.now, Class::Payment, 0);
    assert_eq!(bench.run(CAUGHT_UP, 200 * MS), starts(&[(0, 1), (1, 600), (2, 1000)]));
    assert!(!bench.controller.is_busy());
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
    assert_eq!(bench.run(BEHIND, DEADLINE - 100 * MS), []);
    assert!(bench.rationed() > 90);
    let shed = |request| Vec::from_iter((0..40).map(|_| Turn::Shed { request, interactive: false }));
    bench.pan(2, 60);
    assert_eq!(bench.round(BEHIND), shed(0));
    assert_eq!(bench.run(BEHIND, 200 * MS), shed(1));
    assert_eq!(bench.run(CAUGHT_UP, 100 * MS), starts(&[(2, 60)]));
}

#[test]
fn a_pan_is_refused_unread_only_out_of_its_turn_and_if_the_line_is_full() {
    let taken = |bench: &mut Bench| {
        (0..100).filter_map(|it| bench.controller.begin_pan(bench.now, it as f32 / 100.0)).count()
    };
    let (mut full, mut empty) = (Bench::new(100), Bench::new(100));
    full.pan(0, 100);
    assert_eq!(taken(&mut full), 100);
    full.run(BEHIND, 5000 * MS);
    empty.run(BEHIND, 5000 * MS);
    assert_eq!([taken(&mut full), taken(&mut empty)], [2, 100]);
}

#[test]
fn a_worker_that_is_merely_full_says_so_and_has_no_ration_and_no_strain() {
    let mut bench = Bench::new(usize::MAX);
    for _ in 0..600 {
        bench.pan(0, 200);
        bench.round(CAUGHT_UP);
        bench.run(BEHIND, 90 * MS);
        assert!(bench.rationed() == 0 && !bench.controller.is_strained());
    }
    assert_eq!(bench.controller.warning(bench.now, 0.0), Some(Warning::Full));
    assert_eq!(bench.controller.load(bench.now), 1.0);
}

#[test]
fn a_pause_of_the_process_starts_no_ration() {
    let mut bench = Bench::new(100);
    bench.run(BEHIND, 50 * MS);
    bench.now += 60_000 * MS;
    bench.run(BEHIND, 300 * MS);
    assert_eq!(bench.rationed(), 0);
}

#[test]
fn a_ration_takes_bulk_requests_step_by_step_before_any_interactive_one_and_ends_with_a_rest() {
    let mut bench = Bench::new(100);
    let mut steps = Vec::new();
    while bench.controller.held_back_percent(bench.now) == 0 {
        steps.push(bench.rationed());
        bench.run(BEHIND, 100 * MS);
    }
    steps.dedup();
    assert!(steps.is_sorted() && steps.len() > 10 && bench.rationed() == 98, "{steps:?}");
    bench.run(BEHIND, 60_000 * MS);
    assert!(bench.controller.held_back_percent(bench.now) < 95);

    for _ in 0..300 {
        bench.controller.end_round(bench.now + MS, CAUGHT_UP);
        bench.now += 15 * MS;
        bench.controller.begin_round(bench.now);
    }
    assert_eq!((bench.controller.warning(bench.now, 0.0), bench.rationed()), (None, 0));
}

#[test]
fn a_storm_of_handshakes_holds_back_no_interactive_request() {
    let mut bench = Bench::new(100);
    bench.run(Backlog { has_handshakes: true, ..BEHIND }, 8000 * MS);
    assert_eq!((bench.rationed(), bench.controller.held_back_percent(bench.now)), (98, 0));
}

#[test]
fn a_ration_ends_though_no_round_follows() {
    let mut bench = Bench::new(100);
    bench.run(BEHIND, 10_000 * MS);
    bench.controller.end_round(bench.now, CAUGHT_UP);
    bench.now += LONG_REST;
    assert_eq!(bench.rationed(), 0);
    bench.controller.begin_round(bench.now);
    assert_eq!(bench.rationed(), 0);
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
