use rand::rngs::Xoshiro256PlusPlus;
use rand::{RngExt, SeedableRng};

use super::*;

/// A queue in which so many bulk requests wait, and then so many interactive ones.
fn queue_of(now: Instant, counts: [usize; 2]) -> RequestQueue<bool> {
    let mut queue = RequestQueue::new();
    (0..counts[0]).for_each(|_| queue.join(now, Class::Bulk, false));
    (0..counts[1]).for_each(|_| queue.join(now, Class::Interactive, true));
    queue
}

fn round<T>(queue: &mut RequestQueue<T>, now: Instant, packets: usize) -> Vec<Turn<T>> {
    queue.begin_round(now, packets);
    std::iter::from_fn(|| queue.next(now)).collect()
}

#[test]
fn interactive_requests_pass_those_in_the_queue_and_everyone_gets_a_turn() {
    let now = Instant::now();
    let mut queue = queue_of(now, [1000, INTERACTIVE_STARTS]);
    let turns: Vec<_> =
        (1..20).flat_map(|ms| round(&mut queue, now + Duration::from_millis(ms), 1)).collect();
    let expected = [vec![true; INTERACTIVE_STARTS], vec![false; 1000]].concat();
    assert_eq!(turns, expected.into_iter().map(Turn::Start).collect::<Vec<_>>());
    assert_eq!((queue.lag(), queue.is_busy()), (Duration::ZERO, false));
}

#[test]
fn when_no_round_ends_bulk_requests_are_turned_away_first() {
    let now = Instant::now();
    let mut queue = queue_of(now, [600, 600]);
    assert_eq!(round(&mut queue, now, 1).len(), BULK_STARTS + INTERACTIVE_STARTS);
    for (interactive, starts, timeout) in [(false, BULK_STARTS, 8), (true, INTERACTIVE_STARTS, 10)] {
        let end = now + Duration::from_secs(timeout);
        assert_eq!(queue.next(end - Duration::from_millis(1)), None);
        let turns: Vec<_> = std::iter::from_fn(|| queue.next(end)).collect();
        assert_eq!(turns.len(), 600 - starts);
        assert!(turns.iter().all(|turn| *turn == Turn::Shed { request: interactive, interactive }));
    }
}

#[test]
fn while_packets_pile_up_only_interactive_requests_start_and_the_queue_closes_to_bulk_ones() {
    let now = Instant::now();
    let mut queue = queue_of(now, [512, 2 * INTERACTIVE_STARTS]);
    let turns: Vec<_> = (0..100).flat_map(|_| round(&mut queue, now, BEHIND_PACKETS)).collect();
    assert_eq!((turns.len(), queue.len()), (2 * INTERACTIVE_STARTS, 512));

    let state = |queue: &mut RequestQueue<_>, at| (queue.lets_in(at, Part::Rest), queue.is_strained(at));
    assert_eq!((state(&mut queue, now), state(&mut queue, now + PEAK)), ((true, false), (true, true)));
    queue.begin_round(now + PEAK, SWAMPED_PACKETS);
    assert_eq!(state(&mut queue, now + PEAK), (false, true));

    let turns: Vec<_> = (0..100).flat_map(|_| round(&mut queue, now + PEAK, 1)).collect();
    assert!(turns.len() == 512 && turns.iter().all(|turn| *turn == Turn::Start(false)));
    assert_eq!(state(&mut queue, now + PEAK + AFTERMATH), (true, false));
}

#[test]
fn three_seconds_of_work_that_come_within_one_are_all_served() {
    let (mut queue, began, mut served) = (RequestQueue::new(), Instant::now(), 0);
    for round_number in 0..400 {
        let now = began + Duration::from_millis(10 * round_number);
        for _ in 0..if round_number < 100 { 3 * BULK_STARTS } else { 0 } {
            assert!(queue.lets_in(now, Part::First));
            queue.join(now, Class::Bulk, ());
        }
        // At first handshakes leave no time for them.
        let packets = if round_number < 50 { BEHIND_PACKETS } else { 1 };
        served += round(&mut queue, now, packets).into_iter().filter(|turn| *turn == Turn::Start(())).count();
    }
    assert_eq!(served, 300 * BULK_STARTS);
}

#[test]
fn a_few_probes_pass_the_queue_and_the_others_join_it() {
    let mut queue = RequestQueue::<()>::new();
    let starts_at_once = |class| (0..200).filter(|_| queue.try_start(class)).count();
    assert_eq!([Class::Bulk, Class::Probe].map(starts_at_once), [BULK_STARTS, PROBE_STARTS]);
}

#[test]
fn a_long_wait_must_last_before_it_overwhelms_a_worker_unless_it_is_hopeless() {
    let is_overwhelmed_after = |bursts, wait| {
        let began = Instant::now();
        let mut queue = queue_of(began, [1000, 0]);
        for _ in 0..bursts {
            (queue.pace, queue.promised) = (wait / 1000, None);
            queue.lets_in(began + PEAK, Part::First);
        }
        queue.is_overwhelmed(began + PEAK)
    };
    assert!(!is_overwhelmed_after(50, LONG_WAIT + 2 * HALVING));
    assert!(is_overwhelmed_after(200, LONG_WAIT + 2 * HALVING));
    assert!(is_overwhelmed_after(1, LONG_WAIT + 5 * HALVING));
}

/// What became of the bursts offered to a worker.
#[derive(Debug, Default)]
struct Fates {
    served: usize,
    bursts_refused: usize,
    /// Requests of bursts that were let in, and that were shed all the same.
    wasted: usize,
    /// Bursts that arrived while repair was paused.
    bursts_strained: usize,
}

/// For 30 s, offers bursts of 40 at random times to a worker that serves 8,000 requests a second.
fn offer(times_capacity: f64, round_trip: Option<Duration>) -> Fates {
    let (mut queue, mut fates) = (RequestQueue::new(), Fates::default());
    let mut rng = Xoshiro256PlusPlus::seed_from_u64(1);
    let mut now = Instant::now();
    let (mut next_burst, end) = (now, now + Duration::from_secs(30));
    // When the rest of each burst comes whose first request has been answered.
    let mut followers = VecDeque::new();
    while now < end {
        let mut arrivals = Vec::new();
        while next_burst <= now {
            next_burst +=
                Duration::from_secs_f64(-(1.0 - rng.random::<f64>()).ln() / (200.0 * times_capacity));
            let is_probe = round_trip.is_some() && is_recent(queue.shed_at, now);
            fates.bursts_strained += usize::from(queue.is_strained(now));
            match queue.lets_in(now, Part::First) {
                false => fates.bursts_refused += 1,
                true if is_probe => arrivals.push(Class::Probe),
                true => arrivals.extend([Class::Bulk; 40]),
            }
        }
        while followers.pop_front_if(|at| *at <= now).is_some() {
            arrivals.extend([Class::Bulk; 39]);
        }
        let mut turns = round(&mut queue, now, 1);
        for class in arrivals {
            match queue.lets_in(now, Part::Rest) {
                true if queue.try_start(class) => turns.push(Turn::Start(class)),
                true => queue.join(now, class, class),
                false => fates.wasted += 1,
            }
        }
        let before = fates.served;
        for turn in turns {
            match turn {
                Turn::Start(_) => fates.served += 1,
                Turn::Shed { .. } => fates.wasted += 1,
            }
            followers.extend(round_trip.filter(|_| turn == Turn::Start(Class::Probe)).map(|it| now + it));
        }
        // A round lasts as long as what started in it, and no less than a usual one.
        now += Duration::from_micros(125) * (fates.served - before).max(BULK_STARTS) as u32;
    }
    fates
}

#[test]
fn bursts_that_meet_by_chance_are_not_shed_at_nine_tenths_of_the_peak() {
    let fates = offer(0.9, None);
    assert_eq!((fates.bursts_refused, fates.wasted), (0, 0));
}

#[test]
fn repair_is_paused_in_a_heavy_overload_but_not_in_a_slight_one() {
    let (slight, heavy) = (offer(1.05, None), offer(3.0, None));
    assert!(slight.bursts_refused > 100 && slight.bursts_strained < 30 * 210 / 10, "{slight:?}");
    let probed = offer(1.3, Some(Duration::from_millis(130)));
    assert!(probed.bursts_refused > 1000 && probed.bursts_strained < 30 * 260 / 10, "{probed:?}");
    assert!(heavy.bursts_strained > 30 * 600 * 9 / 10, "{heavy:?}");
}

#[test]
fn past_its_peak_a_worker_stays_busy_and_serves_the_bursts_that_it_lets_in() {
    for times_capacity in [1.2, 2.0, 4.0] {
        for round_trip in [None, Some(Duration::ZERO), Some(Duration::from_millis(130))] {
            let fates = offer(times_capacity, round_trip);
            assert!(fates.served <= 30 * 8100, "the model worker is too fast: {fates:?}");
            assert!(fates.served > 30 * 8000 * 9 / 10, "{times_capacity} times, {round_trip:?}: {fates:?}");
            assert!(fates.wasted < fates.served / 50, "{times_capacity} times, {round_trip:?}: {fates:?}");
        }
    }
}

/// Runs rounds of this length, each followed by `rest`, for `time`.
fn work<T>(queue: &mut RequestQueue<T>, now: &mut Instant, packets: usize, [round, rest, time]: [u64; 3]) {
    for _ in 0..time / (round + rest) {
        queue.begin_round(*now, packets);
        *now += Duration::from_millis(round);
        queue.end_round(*now);
        *now += Duration::from_millis(rest);
    }
}

#[test]
fn a_ration_needs_a_socket_that_stays_full_and_ends_soon_after_the_overload() {
    let mut now = Instant::now();
    let mut queue = RequestQueue::<()>::new();
    let slow_service = (0, [300, 0, 30_000]);
    let pause = (SWAMPED_PACKETS, [60_000, 0, 60_000]);
    let peak = (SWAMPED_PACKETS, [50, 0, 1000]);
    for (packets, times) in [slow_service, pause, peak, slow_service, peak] {
        work(&mut queue, &mut now, packets, times);
        assert!(!queue.is_overwhelmed(now));
    }
    work(&mut queue, &mut now, SWAMPED_PACKETS, [50, 0, 60_000]);
    assert_eq!(queue.ration(), Some(16));
    assert!(queue.is_strained(now) && !queue.lets_in(now, Part::Rest));
    work(&mut queue, &mut now, 0, [1, 4, 5000]);
    assert_eq!(queue.ration(), None);
    assert!(!queue.is_overwhelmed(now) && queue.lets_in(now, Part::First));
}

#[test]
fn under_a_ration_the_oldest_requests_are_shed_but_no_payment() {
    let mut now = Instant::now();
    let mut queue = RequestQueue::new();
    queue.join(now, Class::Bulk, "tile");
    queue.join(now, Class::Interactive, "old ride");
    queue.join(now, Class::Payment, "payment");
    work(&mut queue, &mut now, SWAMPED_PACKETS, [50, 0, 4500]);
    assert_eq!((queue.ration(), queue.lets_in(now, Part::Rest)), (None, false), "tiles go first");
    work(&mut queue, &mut now, SWAMPED_PACKETS, [50, 0, 1000]);
    queue.join(now, Class::Interactive, "new ride");
    let shed = |request, interactive| Turn::Shed { request, interactive };
    let expected =
        [Turn::Start("payment"), shed("old ride", true), Turn::Start("new ride"), shed("tile", false)];
    assert_eq!(round(&mut queue, now, 0), expected);
}

/// A request takes the model worker 150 µs, and a round 2 ms more. Clients hear of a ration after about 1.5 s.
#[test]
fn a_ration_settles_where_the_worker_is_nearly_full_and_its_rounds_are_short() {
    const CAPACITY: f64 = 1.0 / 150e-6;
    for times_capacity in [1.1, 1.5, 3.0] {
        let mut queue = RequestQueue::<()>::new();
        let began = Instant::now();
        let mut now = began;
        let mut sent_share = 1.0;
        let mut in_socket = 0.0f64;
        let mut packets = 0;
        let mut served = 0.0;
        while now < began + Duration::from_secs(90) {
            queue.begin_round(now, packets);
            let taken = in_socket.min(600.0);
            packets = if taken < in_socket { SWAMPED_PACKETS } else { 0 };
            let time = 0.002 + taken / CAPACITY;
            sent_share += (f64::from(queue.ration().unwrap_or(100)) / 100.0 - sent_share) * time / 1.5;
            in_socket += times_capacity * CAPACITY * sent_share * time - taken;
            now += Duration::from_secs_f64(time);
            queue.end_round(now);
            if now > began + Duration::from_secs(60) {
                assert!(packets == 0 && !queue.is_strained(now), "{times_capacity} times");
                served += taken;
            }
        }
        assert!(served > 0.9 * 30.0 * CAPACITY, "{times_capacity} times: {served}");
    }
}
