//! Finds one pattern that fits several values.
//!
//! The values are cut at their delimiters, coarsest first, for as long as they all cut alike. A
//! token that is the same in all of them becomes constant text, and any other a hole of the
//! narrowest type that holds it. Text is shared by whole tokens only, so the size of a block does not
//! tell how much of a token was guessed. For the same reason, no choice here may depend on how near two numbers are.

use std::hash::{Hash, Hasher};
use std::time::Duration;

use rustc_hash::FxHasher;
use serde::{Deserialize, Serialize};

use crate::compact::alphabet::Alphabet;
use crate::compact::bits::scale_of;
use crate::compact::id::IdForm;
use crate::compact::number::Format;
use crate::compact::pattern::{Hole, MAX_HOLES, Pattern};
use crate::field::is_credential;

/// The pattern of `values`, oldest first, unless it has no holes or too many. `time` is counted from 1970.
pub(super) fn generalise(values: &[&[u8]], time: Option<Duration>) -> Option<Pattern> {
    let mut builder = Builder { time, ..Builder::default() };
    builder.cut(values, &DELIMITERS);
    let Builder { text, holes, .. } = builder;
    (1..=MAX_HOLES)
        .contains(&holes.len())
        .then(|| Pattern { holes: holes.into(), ..Pattern::constant(&text) })
}

static DELIMITERS: [ByteSet; 6] = [
    ByteSet::of(b"?&"),
    ByteSet::of(b";, \""),
    ByteSet::of(b"="),
    ByteSet::of(b"/"),
    ByteSet::of(b":|."),
    ByteSet::of(b"-_+~%"),
];
/// How many of the levels above cannot occur inside base64.
const HARD_LEVELS: usize = 3;
/// How many of them end a parameter.
const PARAMETER_LEVELS: usize = 2;

static TOKEN_ENDS: ByteSet = ByteSet::of(b"?&;, =");
static WORD_BYTES: ByteSet = ByteSet::of(b"abcdefghijklmnopqrstuvwxyz-_.");

/// Every byte of every sample is tested against several of these, which takes one load each.
struct ByteSet([bool; 256]);

impl ByteSet {
    const fn of(mut bytes: &[u8]) -> Self {
        let mut members = [false; 256];
        while let [byte, rest @ ..] = bytes {
            members[*byte as usize] = true;
            bytes = rest;
        }
        Self(members)
    }

    #[inline]
    fn contains(&self, byte: &u8) -> bool {
        self.0[usize::from(*byte)]
    }
}

/// Tells which values are likely to share a pattern.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub(super) struct Outline {
    delimiters: u64,
    words: u64,
}

impl Outline {
    pub(super) fn of(value: &[u8]) -> Self {
        let (mut delimiters, mut words) = (FxHasher::default(), FxHasher::default());
        let is_date = Format::HttpDate.parse(value).is_some();
        for token in value.split_inclusive(|byte| TOKEN_ENDS.contains(byte)).filter(|_| !is_date) {
            let blob = is_blob(token.strip_suffix(b"=").unwrap_or(token));
            for part in token.split_inclusive(|&byte| byte == b'/' && !blob) {
                let last = &part[part.len() - 1];
                let (word, delimiter) =
                    part.split_at(part.len() - usize::from(*last == b'/' || TOKEN_ENDS.contains(last)));
                delimiters.write(if blob && delimiter == b"/" { b"" } else { delimiter });
                word.iter().all(|byte| WORD_BYTES.contains(byte)).then_some(word).hash(&mut words);
            }
        }
        Self { delimiters: delimiters.finish(), words: words.finish() }
    }

    pub(super) fn same_delimiters(self, other: Self) -> bool {
        self.delimiters == other.delimiters
    }

    pub(super) fn same_words(self, other: Self) -> bool {
        self.same_delimiters(other) && self.words == other.words
    }
}

/// Whether `text` looks like random bytes in base64, whose slashes and hyphens delimit nothing.
fn is_blob(text: &[u8]) -> bool {
    let capitals = || text.iter().filter(|byte| byte.is_ascii_uppercase()).count();
    text.len() >= 16
        && (Alphabet::Base64.holds(text) || Alphabet::Base64Url.holds(text))
        && capitals() * 6 >= text.len()
        && text.iter().any(u8::is_ascii_lowercase)
}

#[derive(Default)]
struct Builder {
    text: Vec<u8>,
    holes: Vec<(u32, Hole)>,
    time: Option<Duration>,
}

/// The same token of each value.
type Tokens<'a, 'b> = &'a [&'b [u8]];

impl Builder {
    fn cut(&mut self, tokens: Tokens<'_, '_>, levels: &[ByteSet]) {
        if all_same(tokens.iter()) && !tokens[0].iter().any(u8::is_ascii_digit) {
            return self.text.extend_from_slice(tokens[0]);
        }
        let soft = levels.len() <= DELIMITERS.len() - HARD_LEVELS;
        if self.typed(tokens, levels, soft) {
            return;
        }
        let Some((delimiters, finer)) = levels.split_first() else { return self.number_with_unit(tokens) };
        if soft && tokens.iter().filter(|token| is_blob(token)).count() * 2 > tokens.len() {
            return self.opaque(tokens);
        }
        let is_delimiter = |byte: &u8| delimiters.contains(byte);
        let marks = |token| <[u8]>::iter(token).copied().filter(is_delimiter);
        let first_marks: Vec<_> = marks(tokens[0]).collect();
        if !tokens[1..].iter().all(|&token| marks(token).eq(first_marks.iter().copied())) {
            return self.middle(tokens);
        } else if first_marks.is_empty() {
            return self.cut(tokens, finer);
        }
        let mut parts: Vec<_> = tokens.iter().map(|token| token.split(is_delimiter)).collect();
        let mut secret = false;
        let mut part = Vec::with_capacity(tokens.len());
        for mark in first_marks.into_iter().map(Some).chain([None]) {
            part.clear();
            part.extend(parts.iter_mut().filter_map(Iterator::next));
            if secret {
                self.opaque(&part)
            } else {
                self.cut(&part, finer)
            }
            secret |= mark == Some(b'=') && names_secret(part[0]);
            self.text.extend(mark);
        }
    }

    /// Takes tokens that are identifiers or numbers, or that start with a time.
    fn typed(&mut self, tokens: Tokens<'_, '_>, levels: &[ByteSet], soft: bool) -> bool {
        if let Some(numbers) = parse_whole(tokens, Format::HttpDate) {
            self.number(Format::HttpDate, &numbers);
        } else if !soft {
            return false;
        } else if let Some((format, numbers, rests)) = leading_time(tokens) {
            self.number(format, &numbers);
            match format {
                Format::IsoDate | Format::BasicDate => self.cut(&rests, levels),
                _ => self.after_timestamp(&rests),
            }
        } else if let Some((format, numbers)) = self.plain_number(tokens) {
            self.number(format, &numbers);
        } else if let Some(form) = id_form(tokens) {
            self.hole(Hole::Id(form));
        } else {
            return false;
        }
        true
    }

    /// The random part of a time-ordered identifier. Datadog puts eight zeros before it.
    fn after_timestamp(&mut self, rests: Tokens<'_, '_>) {
        const ZEROS: &[u8] = b"00000000";
        let stripped: Option<Vec<_>> = rests.iter().map(|rest| rest.strip_prefix(ZEROS)).collect();
        self.text.extend_from_slice(if stripped.is_some() { ZEROS } else { b"" });
        self.opaque(stripped.as_deref().unwrap_or(rests));
    }

    /// Decimal numbers that are not so long as to be random identifiers.
    fn plain_number(&self, tokens: Tokens<'_, '_>) -> Option<(Format, Vec<u64>)> {
        if all_same(tokens.iter()) {
            return None;
        }
        let fraction = self.text.last() == Some(&b'.') && all_same(tokens.iter().map(|token| token.len()));
        let padded = fraction || tokens.iter().any(|token| token.len() > 1 && token[0] == b'0');
        let width = if padded { tokens.iter().map(|token| token.len()).min()? } else { 1 };
        let format = Format::Decimal(u8::try_from(width).ok().filter(|&width| width > 0)?);
        let numbers = parse_whole(tokens, format)?;
        let random = numbers.iter().any(|number| number >> 56 > 0);
        (padded || !random).then_some((format, numbers))
    }

    /// Short tokens such as `4999m` and `p64x64`: the same letters around different numbers.
    fn number_with_unit(&mut self, tokens: Tokens<'_, '_>) {
        let runs: Vec<Vec<_>> = tokens
            .iter()
            .map(|token| token.chunk_by(|a, b| a.is_ascii_digit() == b.is_ascii_digit()).collect())
            .collect();
        let letters = |run: &&'_ [u8]| (!run[0].is_ascii_digit()).then(|| run.to_vec());
        let alike = runs.iter().all(|token| token.iter().map(letters).eq(runs[0].iter().map(letters)));
        if !alike || !(2..=4).contains(&runs[0].len()) || tokens[0].len() > 12 || all_same(tokens.iter()) {
            return self.opaque(tokens);
        }
        for at in 0..runs[0].len() {
            self.cut(&runs.iter().map(|token| token[at]).collect::<Vec<_>>(), &[]);
        }
    }

    /// Tokens that do not cut alike: all that can be shared is whole tokens at either end.
    fn middle(&mut self, tokens: Tokens<'_, '_>) {
        let (first, shortest) = (tokens[0], tokens.iter().map(|token| token.len()).min().unwrap_or(0));
        // A secret ends only where its parameter does.
        let levels = if tokens.iter().any(|token| holds_secret(token)) { PARAMETER_LEVELS } else { 5 };
        let is_delimiter = |byte: u8| DELIMITERS[..levels].iter().any(|level| level.contains(&byte));
        let head = (0..shortest).take_while(|&at| all_same(tokens.iter().map(|token| token[at])));
        let head = head.filter(|&at| is_delimiter(first[at])).last().map_or(0, |at| at + 1);
        let tail = (1..=shortest - head)
            .take_while(|back| all_same(tokens.iter().map(|token| token[token.len() - back])));
        let tail = tail.filter(|back| is_delimiter(first[first.len() - back])).last().unwrap_or(0);
        self.text.extend_from_slice(&first[..head]);
        self.opaque(&tokens.iter().map(|token| &token[head..token.len() - tail]).collect::<Vec<_>>());
        self.text.extend_from_slice(&first[first.len() - tail..]);
    }

    /// Tokens that are matched whole or not at all.
    fn opaque(&mut self, tokens: Tokens<'_, '_>) {
        if let Some(form) = id_form(tokens) {
            return self.hole(Hole::Id(form));
        } else if all_same(tokens.iter()) {
            return self.text.extend_from_slice(tokens[0]);
        }
        for padding in [&b"__"[..], b"%3D"] {
            if let Some(unpadded) =
                tokens.iter().map(|token| token.strip_suffix(padding)).collect::<Option<Vec<_>>>()
            {
                self.opaque(&unpadded);
                return self.text.extend_from_slice(padding);
            }
        }
        let len = tokens[tokens.len() - 1].len().min(u16::MAX.into());
        let fixed = tokens.iter().all(|token| token.len() == len) && (len >= 8 || tokens.len() >= 4);
        self.hole(Hole::Run { alphabet: Alphabet::best(tokens), len: len as u16, fixed });
    }

    /// A base taken from earlier numbers would save bits, and let block sizes find those numbers by bisection.
    fn number(&mut self, format: Format, numbers: &[u64]) {
        if let Some(hole) = self.present_time(format, numbers) {
            return self.hole(hole);
        }
        let mut scales: Vec<_> = numbers.iter().map(|&number| scale_of(number as i64)).collect();
        scales.sort_unstable();
        self.hole(Hole::Number { format, base: 0, scale: scales[scales.len() / 2] });
    }

    /// A hole for numbers that are all the present time, in some unit. Its base and scale come from the encoder's own
    /// clock, which is no secret and which no value can move.
    fn present_time(&self, format: Format, numbers: &[u64]) -> Option<Hole> {
        const PRESENT_SECONDS: u64 = 600;
        const USUAL_SECONDS: u64 = 8;
        let time = self.time?;
        [1, 1_000, 1_000_000].into_iter().find_map(|per_second: u64| {
            let base = time.as_secs().checked_mul(per_second)?;
            let is_present =
                numbers.iter().all(|number| number.abs_diff(base) < PRESENT_SECONDS * per_second);
            is_present.then(|| Hole::Number {
                format,
                base,
                scale: scale_of((USUAL_SECONDS * per_second) as i64),
            })
        })
    }

    fn hole(&mut self, hole: Hole) {
        self.holes.push((self.text.len() as u32, hole));
    }
}

/// Whether the parameter called `key` conventionally holds a secret.
fn names_secret(key: &[u8]) -> bool {
    is_credential(key) || [&b"code"[..], b"sig", b"sid"].contains(&key)
}

fn holds_secret(text: &[u8]) -> bool {
    let mut parameters =
        text.split(|byte| DELIMITERS[..PARAMETER_LEVELS].iter().any(|level| level.contains(byte)));
    parameters.any(|parameter| parameter.rsplit(|&byte| byte == b'=').skip(1).any(names_secret))
}

/// The format of some times, their values, and what follows each.
type Times<'a> = (Format, Vec<u64>, Vec<&'a [u8]>);

/// A date, or the timestamp of a time-ordered identifier, at the start of each token.
fn leading_time<'a>(tokens: Tokens<'_, 'a>) -> Option<Times<'a>> {
    /// The years 2020 to 2050, in seconds.
    const NOW: std::ops::Range<u64> = 1_577_836_800..2_524_608_000;
    let len = tokens[0].len();
    let within = |alphabet: Alphabet| tokens.iter().all(|token| token.len() == len && alphabet.holds(token));
    // A version 7 UUID starts with the time in units of 2^16 ms.
    let is_hex_time =
        |number: u64| NOW.contains(&number) || len == 8 && NOW.contains(&((number << 16) / 1000));
    Format::ALL[1..].iter().find_map(|&format| {
        let (first, _) = format.parse(tokens[0])?;
        let plausible = match format {
            Format::IsoDate | Format::BasicDate => true,
            Format::LowerHex | Format::UpperHex => {
                let letters = || tokens.iter().copied().flatten().any(u8::is_ascii_alphabetic);
                is_hex_time(first) && letters() && (within(Alphabet::LowerHex) || within(Alphabet::UpperHex))
            }
            Format::UpperBase32 | Format::LowerBase32 => len == 26 && NOW.contains(&(first / 1000)),
            _ => false,
        };
        let parsed =
            tokens.iter().map(|token| format.parse(token).map(|(number, len)| (number, &token[len..])));
        let (numbers, rests): (Vec<_>, Vec<_>) = plausible.then(|| parsed.collect::<Option<_>>())??;
        // Random digits look like a time now and then, but not all of them.
        let hex = matches!(format, Format::LowerHex | Format::UpperHex);
        let random = hex && (!numbers.iter().copied().all(is_hex_time) || len > 8 && all_same(tokens.iter()));
        (!random).then_some((format, numbers, rests))
    })
}

fn id_form(tokens: Tokens<'_, '_>) -> Option<IdForm> {
    let longest = tokens.iter().map(|token| token.len()).max().filter(|len| (16..=36).contains(len))?;
    let hex = |upper, trimmed| {
        let digits = if trimmed { longest.next_multiple_of(16) } else { longest };
        (digits <= 32).then_some(IdForm::Hex { digits: digits as u8, upper, trimmed })
    };
    let forms = [IdForm::Uuid { upper: false }, IdForm::Uuid { upper: true }, IdForm::Decimal].into_iter();
    let zeros = tokens.iter().all(|token| token.iter().all(|&byte| byte == b'0'));
    forms.chain([hex(false, false), hex(true, false), hex(false, true)].into_iter().flatten()).find(|form| {
        !zeros
            && tokens.iter().all(|token| {
                token.len() + 3 >= longest && form.parse(token).is_some_and(|(_, len)| len == token.len())
            })
    })
}

fn parse_whole(tokens: Tokens<'_, '_>, format: Format) -> Option<Vec<u64>> {
    tokens
        .iter()
        .map(|token| format.parse(token).filter(|&(_, len)| len == token.len()).map(|(number, _)| number))
        .collect()
}

fn all_same<T: PartialEq>(mut items: impl Iterator<Item = T>) -> bool {
    items.next().is_none_or(|first| items.all(|item| item == first))
}
