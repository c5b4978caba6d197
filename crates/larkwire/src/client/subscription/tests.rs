use std::time::{Duration, Instant};

use proptest::prelude::*;
use proptest::test_runner::RngSeed;

use super::follower::{Ending, Follower, Miss};
use super::parser::{Block, Item, MAX_EVENT_BYTES, Parser, TooLong};
use super::repeats::MEMORY;

fn parse<'a>(pieces: impl IntoIterator<Item = &'a [u8]>) -> Result<Vec<Item>, TooLong> {
    let mut parser = Parser::default();
    let mut items = Vec::new();
    for mut piece in pieces {
        while let Some(item) = parser.read(&mut piece)? {
            items.push(item);
        }
    }
    Ok(items)
}

fn block(id: Option<&str>, kind: &str, data: Option<&str>) -> Item {
    Item::Block(Block { id: id.map(Into::into), kind: kind.into(), data: data.map(Into::into) })
}

fn data(text: &str) -> Item {
    block(None, "", Some(text))
}

#[test]
fn the_grammar_holds_wherever_a_stream_is_cut() {
    let cases: [(&[u8], Vec<Item>); 11] = [
        (b"data: a\ndata:b\ndata:  c\n\n", vec![data("a\nb\n c")]),
        (b"data\n\ndata\ndata\n\ndata:", vec![data(""), data("\n")]),
        (b"data: a\r\rdata: b\r\n\r\ndata: c\n\rdata: d\r\n\n", ["a", "b", "c", "d"].map(data).into()),
        (b"\xef\xbb\xbfdata: a\n\n\xef\xbb\xbfdata: b\n\n", vec![data("a")]),
        (b"\xef\xbb\xbf\xef\xbb\xbfdata: a\n\n", vec![]),
        (b": note\nData: a\n data: b\nother: c\nevent: lost\n\ndata: d:e\n\n", vec![data("d:e")]),
        (
            b"id: 7\n\nid\nevent: x\ndata: a\n\n",
            vec![block(Some("7"), "", None), block(Some(""), "x", Some("a"))],
        ),
        (b"id: 1\nid: 2\0\ndata: \0\n\n", vec![block(Some("1"), "", Some("\0"))]),
        (b"data: \xe2\x82\xac \xe2\x82\n\n", vec![data("\u{20ac} \u{fffd}")]),
        (
            b"retry: 015\nretry: +1\nretry: 1 \nretry\nretry: 1.5\n",
            vec![Item::Retry(Duration::from_millis(15))],
        ),
        (b"retry: 99999999999999999999\n", vec![Item::Retry(Duration::from_millis(u64::MAX))]),
    ];
    for (stream, items) in cases {
        for size in 1..=stream.len() {
            assert_eq!(parse(stream.chunks(size)).unwrap(), items, "{}", stream.escape_ascii());
        }
    }
}

#[test]
fn an_event_may_be_as_long_as_the_limit_and_a_stream_any_length() {
    let line = [b"data:", &vec![b'x'; MAX_EVENT_BYTES - 5][..]].concat();
    assert_eq!(parse([&line[..], b"\n\n", &line, b"\n\n"]).unwrap().len(), 2);
    assert_eq!(parse([&line[..], b"x"]), Err(TooLong));
    assert_eq!(parse(std::iter::repeat_n(&b"data\n"[..], MAX_EVENT_BYTES)), Err(TooLong));
}

struct Run {
    follower: Follower,
    now: Instant,
}

impl Run {
    fn opened() -> Self {
        let now = Instant::now();
        let mut run = Self { follower: Follower::new(now, String::new(), 1), now };
        run.ask();
        run.follower.on_opened();
        run
    }

    /// Gives the pause and the ID.
    fn ask(&mut self) -> (Duration, String) {
        let due = self.follower.poll_timeout().expect("a stream is due");
        let pause = due - std::mem::replace(&mut self.now, due);
        (pause, self.follower.ask(due).to_owned())
    }

    fn reopen(&mut self, ending: Ending) -> (Duration, String) {
        self.follower.on_ended(self.now, ending);
        let asked = self.ask();
        self.follower.on_opened();
        asked
    }

    fn read(&mut self, text: &str) -> Vec<String> {
        let mut input = text.as_bytes();
        let events = std::iter::from_fn(|| self.follower.read(&mut input).unwrap());
        events.map(|event| format!("{}={}", event.id, event.data)).collect()
    }
}

#[test]
fn a_stream_reopens_after_the_last_whole_block() {
    let mut run = Run::opened();
    assert_eq!(run.read("id: 1\ndata: a\n\ndata: b\n\nid: 2\n\nid: 3\ndata: c\n"), ["1=a", "1=b"]);
    assert_eq!(run.reopen(Ending::Broken).1, "2");
    assert_eq!(run.read("\ndata: d\n\nid\n\n"), ["2=d"]);
    assert_eq!(run.reopen(Ending::Broken).1, "");
}

#[test]
fn a_backend_that_starts_too_early_repeats_only_events_with_no_id() {
    let mut run = Run::opened();
    let stream = "id: 1\ndata: a\n\ndata: beat\n\nid: 2\ndata: b\n\n";
    assert_eq!(run.read(stream), ["1=a", "1=beat", "2=b"]);
    run.reopen(Ending::Finished);
    assert_eq!(run.read(stream), ["2=beat"]);
    assert_eq!(run.read("id:\ndata: x\n\nid:\ndata: x\n\n"), ["=x", "=x"]);
}

#[test]
fn an_id_that_is_used_again_hides_no_new_event() {
    let mut run = Run::opened();
    assert_eq!(run.read("id: 1\ndata: a\n\nid: 1\ndata: b\n\n"), ["1=a", "1=b"]);
    run.reopen(Ending::Finished);
    assert_eq!(run.read("id: 1\ndata: c\n\n"), ["1=c"]);
}

#[test]
fn only_the_start_of_a_new_stream_can_repeat_an_event() {
    let [online, offline] = ["id: 7\ndata: on\n\n", "id: 7\ndata: off\n\n"];
    let mut run = Run::opened();
    assert_eq!(run.read(&[online, offline, online, online].concat()), ["7=on", "7=off", "7=on", "7=on"]);

    let mut run = Run::opened();
    run.read(&[online, offline].concat());
    run.reopen(Ending::Broken);
    assert_eq!(run.read(&[online, offline, online].concat()), ["7=on"]);
    run.reopen(Ending::Broken);
    assert_eq!(run.read(&[online, offline].concat()), ["7=off"]);
}

#[test]
fn what_the_old_stream_gives_during_a_move_is_not_given_again_although_its_data_differs() {
    let mut run = Run::opened();
    run.read("id: 1\ndata: a\n\n");
    run.follower.on_left(run.now);
    assert_eq!(run.ask(), (Duration::ZERO, "1".into()));
    assert_eq!(run.read("id: 2\ndata: 15 s left\n\n"), ["2=15 s left"]);
    run.follower.on_opened();
    assert_eq!(run.read("id: 1\n\nid: 2\ndata: 14 s left\n\nid: 3\ndata: c\n\n"), ["3=c"]);
}

#[test]
fn an_old_stream_waits_once_it_is_further_ahead_than_can_be_remembered() {
    let mut run = Run::opened();
    run.read("id: start\n\n");
    run.follower.on_left(run.now);
    run.ask();
    run.read(&String::from_iter((0..MEMORY).map(|id| format!("id: {id}\ndata\n\n"))));
    assert!(!run.follower.takes_input());
    run.follower.on_missed(run.now, Miss::Passing(Duration::ZERO));
    assert!(run.follower.takes_input());
}

#[test]
fn a_backends_retry_delays_a_reopening_but_not_after_a_break_or_a_move() {
    let mut run = Run::opened();
    run.read("retry: 7000\n");
    assert_eq!(run.reopen(Ending::Finished).0, Duration::from_secs(7));
    assert!(run.reopen(Ending::Broken).0 < Duration::from_secs(1));
    run.now += Duration::from_secs(5);
    assert_eq!(run.reopen(Ending::Left).0, Duration::ZERO);
}

#[test]
fn streams_that_bring_nothing_are_asked_for_ever_less_often() {
    for ending in [Ending::Broken, Ending::Left] {
        let mut run = Run::opened();
        let pauses = Vec::from_iter((0..50).map(|_| run.reopen(ending).0.as_millis()));
        assert!(
            pauses[0] < 320 && pauses[4..].iter().all(|pause| (3000..=5000).contains(pause)),
            "{pauses:?}"
        );
        run.read("id: 1\n\n");
        assert!(run.reopen(ending).0.as_millis() < 320);
        let pauses = (0..5).map(|_| (run.read("id: 1\n\n"), run.reopen(ending).0).1);
        assert!(pauses.max().unwrap().as_secs() >= 3, "the same place is no news");
    }
}

#[test]
fn a_backend_that_ends_each_stream_is_asked_again_in_a_quarter_of_a_second() {
    let mut run = Run::opened();
    assert!((0..50).all(|_| (180..320).contains(&run.reopen(Ending::Finished).0.as_millis())));
}

#[test]
fn a_stream_that_was_asked_for_with_no_place_is_asked_for_again_once_there_is_one() {
    for first in ["id: 4\n\n", "id: 4\ndata: a\n\n"] {
        let mut run = Run::opened();
        run.follower.on_left(run.now);
        assert_eq!(run.ask().1, "");
        run.read(first);
        assert_eq!(run.ask(), (Duration::ZERO, "4".into()));
        assert_eq!(run.read("id: 5\ndata: b\n\n"), ["5=b"]);
        assert_eq!(run.follower.poll_timeout(), None);
        run.follower.on_opened();
        assert_eq!(run.read("id: 4\n\nid: 5\ndata: b\n\ndata: note\n\n"), ["5=note"]);
    }
}

#[test]
fn a_refusal_ends_a_subscription_only_once_it_has_no_stream() {
    let mut run = Run::opened();
    run.follower.on_left(run.now);
    run.ask();
    assert!(run.follower.on_missed(run.now, Miss::Lasting));
    assert_eq!(run.follower.poll_timeout(), None);
    run.follower.on_ended(run.now, Ending::Left);
    run.ask();
    assert!(!run.follower.on_missed(run.now, Miss::Lasting));
}

proptest! {
    #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), ..ProptestConfig::default() })]

    /// The backend keeps a mailbox, and marks each copy of an event with its stream.
    #[test]
    fn each_event_comes_once_and_in_order_through_any_moves_and_cuts(steps in prop::collection::vec((0..5, 0..90usize), 0..80)) {
        let stream_after = |id: &str, stream: usize| {
            let first = id.parse().map_or(0, |id: usize| id + 1);
            String::from_iter((first..500).map(|id| format!("id: {id}\r\ndata: {stream}\r\n\r\n")))
        };
        let mut run = Run::opened();
        let mut unread = Some(stream_after("", 0));
        let mut asked = None;
        let mut given = Vec::new();
        for (stream, (step, bytes)) in steps.into_iter().enumerate() {
            match (step, &mut unread) {
                (0, Some(_)) => run.follower.on_left(run.now),
                (1, Some(_)) if bytes < 30 => {
                    run.follower.on_ended(run.now, Ending::Broken);
                    unread = None;
                }
                (2, _) => match asked.take() {
                    Some(_) if bytes < 20 => prop_assert!(run.follower.on_missed(run.now, Miss::Passing(Duration::ZERO))),
                    Some(next) => {
                        run.follower.on_opened();
                        unread = Some(next);
                    }
                    None => {}
                },
                (_, Some(text)) => given.extend(run.read(text.drain(..bytes.min(text.len())).as_str())),
                (_, None) => {}
            }
            if run.follower.poll_timeout().is_some() {
                asked = Some(stream_after(&run.ask().1, stream + 1));
            }
            prop_assert!(unread.is_some() || asked.is_some(), "nothing would wake it");
        }
        for (id, event) in given.iter().enumerate() {
            prop_assert!(event.starts_with(&format!("{id}=")), "{given:?}");
        }
    }
}
