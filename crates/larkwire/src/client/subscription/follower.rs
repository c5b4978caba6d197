//! Decides when a subscription opens a stream, and which events it gives. It has no I/O and no clock.
//!
//! It reads one stream, and asks for the next when that one ends or the client leaves its link. The old stream is read
//! until the new one's head has come.
//!
//! A new stream must begin at the subscription's place or before it. One that is asked for with no ID begins at whatever
//! is latest when it arrives, so it is asked for again if the old stream brings an ID first.

use std::time::{Duration, Instant};

use rand::SeedableRng;
use rand::rngs::SmallRng;

use super::Event;
use super::parser::{Block, Item, Parser, TooLong};
use super::repeats::Repeats;
use crate::client::backoff::{doubled, jittered_by};
use crate::safeguard::Safeguard;

/// The mean pause between fruitless streams doubles from the first of these to the second.
const PAUSES: [Duration; 2] = [Duration::from_millis(250), Duration::from_secs(4)];
/// A try that has lasted this long is no part of a busy loop, whatever came of it.
const LONG_TRY: Duration = Duration::from_secs(5);
/// The least and the most that a backend's `retry` or `Retry-After` can make the pause.
const STATED_PAUSES: [Duration; 2] = [Duration::from_millis(100), Duration::from_secs(86_400)];

pub(super) struct Follower {
    last_id: String,
    /// The backend's `retry`.
    retry: Option<Duration>,
    repeats: Repeats,
    stream: Option<Parser>,
    next: Next,
    /// When the latest stream was asked for.
    asked_at: Instant,
    /// The ID after which it was asked to begin.
    asked_after: String,
    /// How many have been asked for since one lasted or brought a new ID.
    fruitless: u32,
    random: SmallRng,
}

/// What is to be done about the next stream.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Next {
    /// Nothing, until the present one ends or its link is left.
    Unneeded,
    Due(Instant),
    Asked,
}

/// Why a stream did not open.
#[derive(Clone, Copy, Debug)]
pub(super) enum Miss {
    /// Another try may do better, after at least this long.
    Passing(Duration),
    Lasting,
}

/// Why a stream has ended.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum Ending {
    /// Its backend has ended it, so the backend's `retry` holds.
    Finished,
    /// It broke off, on a link that still works.
    Broken,
    /// Its link has been left or lost.
    Left,
}

impl Follower {
    pub(super) fn new(now: Instant, last_id: String, seed: u64) -> Self {
        Self {
            last_id,
            retry: None,
            repeats: Repeats::default(),
            stream: None,
            next: Next::Due(now),
            asked_at: now,
            asked_after: String::new(),
            fruitless: 0,
            random: SmallRng::seed_from_u64(seed),
        }
    }

    /// When to call [`ask`](Self::ask).
    pub(super) fn poll_timeout(&self) -> Option<Instant> {
        match self.next {
            Next::Due(at) => Some(at),
            Next::Unneeded | Next::Asked => None,
        }
    }

    /// Gives the ID after which the next stream must begin. A request that is still open is no longer wanted.
    pub(super) fn ask(&mut self, now: Instant) -> &str {
        debug_assert!(matches!(self.next, Next::Due(_)), "one stream is asked for at a time");
        self.next = Next::Asked;
        self.asked_at = now;
        self.asked_after.clone_from(&self.last_id);
        self.repeats.on_asked();
        &self.last_id
    }

    /// The stream that was asked for takes the place of any other.
    pub(super) fn on_opened(&mut self) {
        debug_assert_eq!(self.next, Next::Asked);
        self.next = Next::Unneeded;
        self.stream = Some(Parser::default());
        self.repeats.on_opened();
    }

    /// Returns whether the subscription goes on.
    pub(super) fn on_missed(&mut self, now: Instant, miss: Miss) -> bool {
        debug_assert_eq!(self.next, Next::Asked);
        self.repeats.on_not_opened();
        self.next = match miss {
            Miss::Passing(asked_for) => {
                let count = self.count_try(now);
                Next::Due(now + self.backoff(count).max(asked_for.min(STATED_PAUSES[1])))
            }
            // Some backends allow a user one stream, and a stream can outlast its token.
            Miss::Lasting if self.stream.is_some() => Next::Unneeded,
            Miss::Lasting => return false,
        };
        true
    }

    /// New requests no longer use the link of the present stream.
    pub(super) fn on_left(&mut self, now: Instant) {
        if self.next == Next::Unneeded {
            self.plan(now, Ending::Left);
        }
    }

    pub(super) fn on_ended(&mut self, now: Instant, ending: Ending) {
        self.stream = None;
        if self.next == Next::Unneeded {
            self.plan(now, ending);
        }
    }

    /// Whether more of the present stream is wanted now.
    pub(super) fn takes_input(&self) -> bool {
        self.stream.is_some() && !self.repeats.is_full()
    }

    /// Takes bytes of the present stream off `input`, until they make an event for the app.
    pub(super) fn read(&mut self, input: &mut &[u8]) -> Result<Option<Event>, TooLong> {
        let parser = self.stream.as_mut().expect("only an open stream is read");
        while let Some(item) = parser.read(input)? {
            match item {
                Item::Retry(retry) => self.retry = Some(retry.clamp(STATED_PAUSES[0], STATED_PAUSES[1])),
                // A stream may begin by naming the place that it was asked for, which the old one may have passed.
                Item::Block(Block { id: Some(id), data: None, .. })
                    if !id.is_empty() && id == self.asked_after => {}
                Item::Block(block) if self.repeats.admit(&block) => {
                    if let Some(id) = block.id {
                        if !id.is_empty() && id != self.last_id {
                            self.fruitless = 0;
                        }
                        self.last_id = id;
                    }
                    let begins_later = self.asked_after.is_empty() && !self.last_id.is_empty();
                    if self.next == Next::Asked && begins_later && Safeguard::OnePlace.holds() {
                        self.repeats.on_not_opened();
                        self.next = Next::Due(self.asked_at);
                    }
                    if let Some(data) = block.data {
                        let event = if block.kind.is_empty() { "message".to_owned() } else { block.kind };
                        return Ok(Some(Event { id: self.last_id.clone(), event, data }));
                    }
                }
                Item::Block(_) => {}
            }
        }
        Ok(None)
    }

    fn plan(&mut self, now: Instant, ending: Ending) {
        let count = self.count_try(now);
        let pause = match (ending, self.retry) {
            (Ending::Left, _) if count == 0 => Duration::ZERO,
            (Ending::Finished, Some(retry)) => retry,
            (Ending::Finished, None) => self.backoff(0),
            _ => self.backoff(count),
        };
        self.next = Next::Due(now + pause);
    }

    /// Gives the number of fruitless tries before this one.
    fn count_try(&mut self, now: Instant) -> u32 {
        if now >= self.asked_at + LONG_TRY {
            self.fruitless = 0;
        }
        let earlier = self.fruitless;
        self.fruitless = earlier.saturating_add(1);
        earlier
    }

    fn backoff(&mut self, count: u32) -> Duration {
        jittered_by(&mut self.random, doubled(PAUSES, count))
    }
}
