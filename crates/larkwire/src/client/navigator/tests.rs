//! The navigator by itself, where nothing answers but what a test says.

mod fleet;

use super::*;
use crate::client::host::Host;

const SECOND: Duration = Duration::from_secs(1);

struct Bench {
    navigator: Navigator,
    now: Instant,
}

impl Bench {
    /// A request waits from the start.
    fn new(edges: Edges, has_edges: bool, seed: u64) -> Self {
        let now = Instant::now();
        let settings = Settings { has_tcp: true, has_udp: true, has_edges };
        let mut navigator = Navigator::new(now, settings, edges, &SavedState::default(), seed);
        navigator.set_wanted(Way::Main, true);
        Self { navigator, now }
    }

    /// Gives each action with its time. `answer` may tell of what came of it.
    fn run(
        &mut self,
        time: Duration,
        mut answer: impl FnMut(&Action) -> Option<Event>,
    ) -> Vec<(Duration, Action)> {
        let began = self.now;
        let mut actions = Vec::new();
        while self.now < began + time {
            self.navigator.advance(self.now);
            let mut next = self.navigator.poll_timeout().unwrap_or(began + time);
            while let Some(action) = self.navigator.poll_action() {
                if let Some(event) = answer(&action) {
                    self.navigator.handle_event(self.now, event);
                    next = self.now;
                }
                actions.push((self.now - began, action));
            }
            self.now = next;
        }
        actions
    }
}

fn edges(names: impl IntoIterator<Item = String>, seed: u64) -> Edges {
    Edges::new(names.into_iter().map(|name| Edge::parse(&name).unwrap()).collect(), seed)
}

fn dialled(action: &Action) -> Option<&Candidate> {
    if let Action::Dial { candidate, .. } = action { Some(candidate) } else { None }
}

#[test]
fn one_seed_gives_one_run() {
    let run = |seed| {
        let list = (1..=40).map(|port| format!("192.0.2.1:{port}"));
        Bench::new(edges(list, seed), true, seed).run(100 * SECOND, |_| None)
    };
    assert_eq!(run(1), run(1));
    assert_ne!(run(1), run(2));
}

#[test]
fn an_address_has_one_dial_at_a_time_for_each_transport_and_keeps_one_that_has_connected() {
    let mut bench = Bench::new(Edges::direct(Host::parse("192.0.2.1").unwrap(), 1), false, 1);
    let actions = bench.run(9 * SECOND, |action| match action {
        Action::Dial { link, candidate, .. } if candidate.transport == Transport::Tcp => {
            Some(Event::Reached(*link))
        }
        _ => None,
    });
    let dials = Vec::from_iter(actions.iter().filter_map(|(_, action)| Some(dialled(action)?.transport)));
    assert_eq!(dials, [Transport::Quic, Transport::Tcp, Transport::Quic, Transport::Quic]);
    assert_eq!(actions.iter().filter(|(_, action)| matches!(action, Action::Release(_))).count(), 2);
}

#[test]
fn no_hello_leaves_ahead_of_the_requests_that_a_new_tcp_link_was_dialled_for() {
    let mut bench = Bench::new(edges(["192.0.2.1".into()], 1), true, 1);
    let mut vitals = healthy(bench.now);
    vitals.hearing.transport = Transport::Tcp;
    let actions = bench.run(3 * SECOND / 2, |action| match action {
        Action::Dial { link, candidate, .. } if candidate.transport == Transport::Tcp => {
            Some(Event::Dialled(*link, Ok(vitals)))
        }
        _ => None,
    });
    let dials = Vec::from_iter(actions.iter().filter_map(|(at, action)| match action {
        Action::Dial { candidate, haste, .. } => Some((at.as_millis(), candidate.transport, *haste)),
        _ => None,
    }));
    let expected = [
        (0, Transport::Quic, Haste::Usual),
        (400, Transport::Tcp, Haste::Usual),
        (800, Transport::Quic, Haste::Leisurely),
    ];
    assert_eq!(dials, expected);
}

#[test]
fn an_address_that_a_name_gains_while_nothing_answers_is_soon_dialled() {
    for seed in 0..20 {
        let mut bench =
            Bench::new(edges((0..5).map(|number| format!("edge{number}.test")), seed), true, seed);
        let resolve_to = |address: &'static str| {
            move |action: &Action| match action {
                Action::LookUp(host) => {
                    Some(Event::LookedUp(host.clone(), Ok(vec![address.parse().unwrap()])))
                }
                _ => None,
            }
        };
        let before = bench.run(20 * SECOND, resolve_to("192.0.2.1:443"));
        assert!(bench.navigator.is_offline());
        assert!(before.iter().filter(|(_, action)| matches!(action, Action::LookUp(_))).count() < 35);

        let after = bench.run(2 * SECOND, resolve_to("[64:ff9b::c000:201]:443"));
        let is_tried = |action| match action {
            &Action::Probe(address) => address.is_ipv6(),
            action => dialled(action).is_some_and(|it| it.target.address.is_ipv6()),
        };
        assert!(after.iter().any(|(_, action)| is_tried(action)), "seed {seed}");
    }
}

#[test]
fn an_app_that_starts_in_a_tunnel_waits_for_its_edges_names_and_a_wrong_name_fails_at_once() {
    let resolve = |found: Result<&'static str, LookupFailure>| {
        move |action: &Action| match action {
            Action::LookUp(host) => {
                Some(Event::LookedUp(host.clone(), found.map(|address| vec![address.parse().unwrap()])))
            }
            _ => None,
        }
    };
    let fails = |(_, action): &(Duration, Action)| matches!(action, Action::FailWaiting(_));
    for count in [1, 3, 20] {
        let start = || Bench::new(edges((0..count).map(|number| format!("edge{number}.test")), 1), true, 1);
        assert!(start().run(SECOND / 10, resolve(Err(LookupFailure::WrongName))).iter().any(fails));

        let mut bench = start();
        let in_tunnel = bench.run(40 * SECOND, resolve(Err(LookupFailure::Unanswered)));
        assert!(!in_tunnel.iter().any(fails) && bench.navigator.is_offline());
        assert!(in_tunnel.len() < count + 60, "{} lookups", in_tunnel.len());
        let after = bench.run(2 * SECOND, resolve(Ok("192.0.2.1:443")));
        assert!(after.iter().any(|(_, action)| dialled(action).is_some()));
    }
}

#[test]
fn it_holds_nothing_and_sets_no_timer_once_no_request_waits() {
    let mut bench = Bench::new(edges(["192.0.2.1".into(), "192.0.2.2".into()], 1), true, 1);
    let mut actions = bench.run(30 * SECOND, |_| None);
    bench.navigator.set_wanted(Way::Main, false);
    let last = bench.run(3 * SECOND, |_| None);
    assert!(last.iter().all(|(_, action)| matches!(action, Action::Release(_))));
    actions.extend(last);
    let dials = actions.iter().filter_map(|(_, action)| dialled(action)).count();
    assert_eq!(actions.iter().filter(|(_, action)| matches!(action, Action::Release(_))).count(), dials);
    assert_eq!((bench.navigator.poll_timeout(), bench.navigator.is_offline()), (None, false));
}

/// Those of a QUIC link that has just been answered.
fn healthy(now: Instant) -> Vitals {
    let hearing = Hearing {
        transport: Transport::Quic,
        rtt: SECOND / 20,
        owed_since: None,
        listening_since: now,
        answered_at: now,
        answered_sent_at: now,
        longest_stall: Duration::ZERO,
        is_erratic: false,
        is_busy: false,
        is_full: false,
    };
    Vitals {
        hearing,
        traffic: Traffic::default(),
        takes_requests: true,
        is_asked_to_redial: false,
        is_closed: false,
        can_move: true,
        has_idled_out: false,
        requests: 0,
        open_requests: 0,
        is_delivering: false,
        has_open_reads: false,
        is_watched_for_death: false,
        has_served: true,
        is_full: false,
        is_shed: false,
        edition: None,
    }
}

#[test]
fn a_late_answer_on_a_link_that_the_detour_has_left_does_not_cost_the_only_live_edge() {
    for seed in 0..20 {
        let mut bench = Bench::new(edges(["192.0.2.1".into(), "192.0.2.2".into()], seed), true, seed);
        let vitals = healthy(bench.now);
        let answer_at = |live: Option<Target>| {
            move |action: &Action| match action {
                Action::Dial { link, candidate, .. }
                    if candidate.transport == Transport::Quic
                        && live.as_ref().is_none_or(|live| *live == candidate.target) =>
                {
                    Some(Event::Dialled(*link, Ok(vitals)))
                }
                _ => None,
            }
        };
        bench.run(SECOND, answer_at(None));
        let main = bench.navigator.link(Way::Main).unwrap();
        let live = bench.navigator.board.target(main).clone();

        // The detour's edge dies, and the detour comes round to the one that it was to avoid.
        assert!(bench.navigator.open_detour(bench.now, &live));
        bench.navigator.set_wanted(Way::Detour, true);
        bench.run(SECOND, answer_at(None));
        let dead = bench.navigator.link(Way::Detour).unwrap();
        bench.navigator.observe(dead, Vitals { takes_requests: false, is_closed: true, ..vitals });
        bench.run(20 * SECOND, answer_at(Some(live.clone())));
        let served = bench.navigator.link(Way::Detour).unwrap();

        bench.navigator.handle_event(bench.now, Event::DetourRefused(live.clone()));
        bench.navigator.handle_event(bench.now, Event::DetourServed(served));
        bench.navigator.set_wanted(Way::Main, true);
        bench.run(60 * SECOND, answer_at(Some(live)));
        assert_eq!(bench.navigator.link(Way::Main), Some(main), "seed {seed}");
    }
}

#[test]
fn a_failed_dial_to_an_edge_that_has_taken_over_keeps_the_old_link() {
    let mut bench = Bench::new(edges(["192.0.2.1".into()], 1), true, 1);
    let vitals = healthy(bench.now);
    let dials_end_with = |result| {
        move |action: &Action| match action {
            Action::Dial { link, .. } => Some(Event::Dialled(*link, result)),
            _ => None,
        }
    };
    bench.run(SECOND, dials_end_with(Ok(vitals)));
    let old = bench.navigator.link(Way::Main).unwrap();
    bench.navigator.set_wanted(Way::Main, false);
    bench.navigator.observe(old, Vitals { is_asked_to_redial: true, requests: 1, ..vitals });
    let actions = bench.run(SECOND, dials_end_with(Err(DialFailure::Refused)));
    assert_eq!(actions.iter().filter_map(|(_, action)| dialled(action)).count(), 1);
    assert_eq!(bench.navigator.link(Way::Main), Some(old));
}
