//! Groups streams that were opened together, such as the images of one page.

use super::Class;
use crate::time::{Span, Time};

/// A pause this long between two streams ends a wave.
const GAP: Span = Span::from_millis(50);
/// The most streams in a wave, which bounds how many can pass a long message.
const MAX_STREAMS: u8 = 128;
/// Once a wave has waited this long, more is asked for than the link can carry, and serving in turn would make
/// every message late. So the newest wave stays open, up to a limit, and only its longest messages are.
const OVERLOAD_AFTER: Span = Span::from_secs(3);
const LONGEST_WAVE: Span = Span::from_secs(30);
/// How many streams lead a wave, and the longest message that may go with them.
const VANGUARD_STREAMS: u8 = 4;
const VANGUARD_MESSAGE_BYTES: u64 = 16 * 1024;
/// On a path with this window the vanguard is twice as long, or it would be gone before the last requests have come.
const FAST_WINDOW_BYTES: u64 = 64 * 1024;
/// A wave is well under way once it has a message for this seat.
const UNDER_WAY_STREAMS: u8 = 24;
/// So many of a wave's messages may go ahead on a guess. More are a burst whose paths are not alike.
const MOST_GUESSES: u8 = 6;

/// Numbers each wave by the microsecond in which it began.
#[derive(Debug, Default)]
pub(crate) struct Waves {
    current: u64,
    streams: u8,
    joined_at: Option<Time>,
    /// The wave's first stream carries bulk data. If not, it may be a late one whose packet was lost.
    begins_with_bulk: bool,
    /// The highest seat that has had a bulk message.
    furthest: u8,
    /// How many of its seats are [`Guess::Believed`], or one more than [`MOST_GUESSES`] once none is.
    guesses: u8,
}

/// A stream's wave, and how many were opened before it in that wave.
#[derive(Debug, Clone, Copy, Default)]
pub(crate) struct Seat {
    pub(crate) wave: u64,
    number: u8,
    guess: Guess,
}

/// What became of the guess that someone is waiting for a seat's message.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
enum Guess {
    #[default]
    NotMade,
    Believed,
    Wrong,
}

impl Seat {
    /// `class`, as one of a burst if its wave has shown it to be.
    pub(crate) fn correct(self, class: Class) -> Class {
        if self.guess == Guess::Wrong { class.in_burst() } else { class }
    }

    /// Moves it behind the rest of its wave, and ahead of the next.
    pub(crate) fn step_back(&mut self) {
        self.wave += 1;
    }
}

impl Waves {
    /// Seats a stream that is opened now, when the wave `oldest` still has data waiting.
    pub(crate) fn join(&mut self, now: Time, oldest: Option<u64>) -> Seat {
        let clock = (now - Time::START).as_micros();
        let age = |wave: u64| Span::from_micros(clock.saturating_sub(wave));
        let has_ended = match oldest.is_some_and(|wave| age(wave) > OVERLOAD_AFTER) {
            true => age(self.current) > LONGEST_WAVE,
            false => self.joined_at.is_none_or(|at| now - at > GAP) || self.streams >= MAX_STREAMS,
        };
        if has_ended {
            *self = Self { current: clock.max(self.current + 1), ..Self::default() };
        }
        self.joined_at = Some(now);
        self.streams = self.streams.saturating_add(1);
        Seat { wave: self.current, number: self.streams - 1, guess: Guess::NotMade }
    }

    pub(crate) fn current(&self) -> u64 {
        self.current
    }

    /// Counts the messages of a wave that [lead on a guess](Class::leads_on_a_guess). Returns whether this one is one too
    /// many, which shows the guess to be wrong for them all.
    pub(crate) fn count_guess(&mut self, seat: &mut Seat, class: Class) -> bool {
        if seat.wave < self.current {
            return false;
        }
        match (seat.guess, class.leads_on_a_guess()) {
            (Guess::NotMade, true) if self.guesses < MOST_GUESSES => {
                seat.guess = Guess::Believed;
                self.guesses += 1;
            }
            (Guess::NotMade, true) if self.guesses == MOST_GUESSES => {
                seat.guess = Guess::Wrong;
                self.guesses += 1;
                return true;
            }
            (_, true) if self.guesses > MOST_GUESSES => seat.guess = Guess::Wrong,
            (Guess::Believed, false) => {
                seat.guess = Guess::NotMade;
                self.guesses = self.guesses.saturating_sub(1);
            }
            _ => {}
        }
        false
    }

    /// Takes in a bulk message of `size` bytes. Returns whether it leads its wave, unsorted.
    ///
    /// The vanguard keeps the link busy until the wave is whole. Sorting any sooner would make a race of it:
    /// a message that is a packet short as shorter ones arrive waits for them all, so a stranger's loss could
    /// cost it 100 ms. A leader that comes when the wave is well under way, since it waited for a lost packet, is
    /// sorted like the rest. Otherwise those that have taken its place would now wait for it.
    pub(crate) fn on_bulk(&mut self, seat: Seat, size: u64, congestion_window: u64) -> bool {
        if seat.wave == self.current {
            self.begins_with_bulk |= seat.number == 0;
            self.furthest = self.furthest.max(seat.number);
            if self.furthest >= UNDER_WAY_STREAMS {
                return false;
            }
        }
        let leaders =
            if congestion_window < FAST_WINDOW_BYTES { VANGUARD_STREAMS } else { 2 * VANGUARD_STREAMS };
        seat.number < leaders + u8::from(!self.begins_with_bulk) && size <= VANGUARD_MESSAGE_BYTES
    }
}
