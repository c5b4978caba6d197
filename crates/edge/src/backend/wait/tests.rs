use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

use super::*;

const SECOND: Duration = Duration::from_secs(1);
const READ: Rules = Rules {
    head_limit: Duration::from_secs(10),
    stream_head_limit: None,
    upload_limit: Duration::from_secs(20),
    is_harmless: true,
    may_hedge: true,
    is_trial: false,
};

/// Looks whenever it asks to, at what `sight` gives for the attempt's age. Returns each step with that age.
fn run(rules: Rules, mut sight: impl FnMut(Instant, Duration) -> Sight) -> Vec<(Duration, Step)> {
    let started = Instant::now();
    let hedges = Hedges::default();
    let mut wait = Wait::new(started, rules);
    let mut now = started + first_look(&hedges, rules.head_limit, false);
    let mut steps = Vec::new();
    loop {
        steps.push((now - started, wait.look(now, sight(started, now - started), &hedges)));
        let Some((_, Step::Go(orders))) = steps.last() else { return steps };
        assert!(orders.next_look > now);
        now = orders.next_look;
    }
}

fn sent(started: Instant) -> Sight {
    Sight { sent: Some(started), has_peer: true, ..Sight::default() }
}

fn hedges(steps: &[(Duration, Step)]) -> usize {
    steps.iter().filter(|(_, step)| matches!(step, Step::Go(Orders { hedge: Hedging::Start, .. }))).count()
}

#[test]
fn a_silent_backend_gets_its_limit_and_a_last_look() {
    let steps = run(READ, |started, _| sent(started));
    let (age, step) = steps.last().unwrap();
    assert_eq!(*step, Step::Expired(Expiry::Backend));
    assert_eq!(age.as_millis(), (READ.head_limit + LAST_LOOK).as_millis());
    assert_eq!(hedges(&steps), 1);
}

#[test]
fn a_silent_client_is_blamed_after_its_own_limit() {
    let steps = run(READ, |started, _| Sight { is_starved: true, ..sent(started) });
    let (age, step) = steps.last().unwrap();
    assert_eq!((age.as_secs(), step), (20, &Step::Expired(Expiry::Client)));
}

#[test]
fn an_ejection_earns_a_second_hedge() {
    let steps = run(READ, |started, age| {
        let backend = Condition { is_ejected: age > SECOND, ..Condition::default() };
        Sight { backend, ..sent(started) }
    });
    assert_eq!(hedges(&steps), 2);
}

#[test]
fn a_pause_of_the_edge_is_not_the_backends_time() {
    let started = Instant::now();
    let mut wait = Wait::new(started, READ);
    let now = started + 60 * SECOND;
    assert!(matches!(wait.look(now, sent(started), &Hedges::default()), Step::Go(_)));
    assert_eq!(wait.limit_at() - now, 8 * SECOND);
}

#[test]
fn whatever_is_seen_a_sent_request_is_never_left_and_only_a_read_is_hedged() {
    let mut random = StdRng::seed_from_u64(1);
    for _ in 0..5000 {
        let is_harmless = random.random();
        let rules = Rules { is_harmless, may_hedge: is_harmless, is_trial: random.random(), ..READ };
        let sent_at = SECOND.mul_f32(random.random_range(0.0..2.0));
        let steps = run(rules, |started, age| Sight {
            sent: (age >= sent_at).then(|| started + sent_at),
            has_moved: random.random_ratio(1, 50),
            is_starved: random.random(),
            backend: Condition {
                is_ejected: random.random_ratio(1, 8),
                is_mute: random.random_ratio(1, 8),
                ..Condition::default()
            },
            has_peer: random.random(),
            is_pool_sick: random.random(),
            can_be_settled: false,
            is_in_the_way: random.random(),
            has_hedge: false,
            has_fallback: false,
        });
        let (age, last) = steps.last().unwrap();
        match last {
            Step::Leave => assert!(*age < sent_at && !rules.is_trial),
            _ => assert!(matches!(last, Step::Expired(_)) && *age > sent_at + rules.head_limit),
        }
        let said_sick = steps.iter().filter(|(_, step)| matches!(step, Step::Go(it) if it.say_sick)).count();
        assert!(said_sick <= usize::from(is_harmless));
        assert!(hedges(&steps) <= 2 * usize::from(is_harmless));
    }
}
