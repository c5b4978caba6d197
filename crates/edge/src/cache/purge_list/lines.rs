//! The list's text, with a line `NUMBER PREFIX [HOST]` for each purge, and what is new in it. It has no I/O.

use std::collections::HashSet;

use http::uri::Authority;

pub(crate) const MOST_BYTES: usize = 16 << 20;
const FORM: &str = "write NUMBER PREFIX [HOST], such as `17 /tiles/v3 maps.example.com`";

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(super) struct Line {
    pub(super) number: u64,
    pub(super) prefix: String,
    /// In lower case, with no port.
    pub(super) host: Option<String>,
}

/// One reading of the list.
#[derive(Debug, Default)]
pub(super) struct List {
    pub(super) lines: Vec<Line>,
    /// What is wrong with its first bad line. The other lines count all the same, or one slip would stop every later purge.
    pub(super) fault: Option<String>,
    /// Its last line has no line break, and so may be half written.
    pub(super) is_open: bool,
}

/// The purges that a cache has had.
#[derive(Default)]
pub(super) struct Applied {
    lines: HashSet<Line>,
    position: u64,
    /// The highest number of a line that was surely whole.
    sure_position: u64,
}

#[derive(Debug, PartialEq)]
pub(super) enum News<'a> {
    Lines(Vec<&'a Line>),
    /// Lines may have come and gone unseen.
    Gap,
}

impl List {
    pub(super) fn parse(bytes: &[u8]) -> Self {
        let mut list = Self::default();
        let rows = bytes.split(|&byte| byte == b'\n').map(|row| row.strip_suffix(b"\r").unwrap_or(row));
        for (place, row) in (1..).zip(rows.flat_map(|row| row.split(|&byte| byte == b'\r'))) {
            let line = Line::parse(row);
            list.is_open = matches!(line, Ok(Some(_)));
            match line {
                Ok(line) => list.lines.extend(line),
                Err(cause) => _ = list.fault.get_or_insert_with(|| format!("line {place}: {cause}")),
            }
        }
        list
    }
}

impl Line {
    fn text(&self) -> String {
        format!("{} {}", self.prefix, self.host.as_deref().unwrap_or_default()).trim_end().into()
    }

    /// `None` for an empty line, a comment or a spreadsheet's heading.
    fn parse(row: &[u8]) -> Result<Option<Self>, String> {
        let row = match str::from_utf8(row) {
            Ok(row) if !row.contains('\0') => row,
            _ => return Err("it is not UTF-8 text: save the list as that".into()),
        };
        let mut words = words(row);
        if !has_failed_number(&words) {
            words.truncate(words.iter().position(|word| word.starts_with('#')).unwrap_or(words.len()));
        }
        let (number, prefix, host) = match words[..] {
            [] => return Ok(None),
            [first, second, ..] if second.eq_ignore_ascii_case("prefix") && first.parse::<u64>().is_err() => {
                return Ok(None);
            }
            [number, prefix] => (number, prefix, None),
            [number, prefix, host] => (number, prefix, Some(host)),
            _ => return Err(format!("{FORM}, with %20 for a space in a prefix")),
        };
        let Some(number) = number.parse().ok().filter(|&number| number > 0) else {
            return Err(format!("it does not begin with a whole number above 0: {FORM}"));
        };
        if !is_prefix(prefix.as_bytes()) {
            return Err(format!("a prefix begins with `/` and has no wildcard: {FORM}"));
        }
        Ok(Some(Self { number, prefix: prefix.into(), host: host.map(host_name).transpose()? }))
    }
}

/// A prefix may hold commas, so the columns are parted by whatever follows the first.
fn words(row: &str) -> Vec<&str> {
    // Files that were joined have a byte order mark in the middle.
    let row = row.trim_start_matches('\u{feff}').trim();
    let parting = row.chars().find(|&sign| sign.is_whitespace() || matches!(sign, ',' | ';'));
    let mut is_quoted = false;
    let cells = row.split(|sign: char| {
        is_quoted ^= sign == '"';
        !is_quoted && (sign.is_whitespace() || Some(sign) == parting)
    });
    let words =
        cells.map(|cell| cell.strip_prefix('"').and_then(|rest| rest.strip_suffix('"')).unwrap_or(cell));
    words.filter(|word| !word.is_empty()).collect()
}

/// Whether a line's number is what a spreadsheet writes for a formula that has failed, such as `#VALUE!` or `#NV`.
fn has_failed_number(words: &[&str]) -> bool {
    let ([number, prefix] | [number, prefix, _]) = words else { return false };
    number.starts_with('#')
        && number.chars().any(char::is_uppercase)
        && !number.chars().any(char::is_lowercase)
        && prefix.starts_with('/')
}

/// A star at the start of a segment, or at the end, was meant as a wildcard.
pub(crate) fn is_prefix(text: &[u8]) -> bool {
    text.starts_with(b"/") && !text.ends_with(b"*") && memchr::memmem::find(text, b"/*").is_none()
}

pub(crate) fn host_name(text: &str) -> Result<String, String> {
    let authority = text.parse::<Authority>();
    match authority.as_ref().map(|authority| authority.host().trim_end_matches('.')) {
        Ok(name) if !text.contains(['*', '@', ',', ';']) && !name.is_empty() => Ok(name.to_ascii_lowercase()),
        _ => {
            Err("its host is not one name such as `maps.example.com`: leave it out to purge every host"
                .into())
        }
    }
}

impl Applied {
    /// The highest number so far.
    pub(super) fn position(&self) -> u64 {
        self.position
    }

    /// Whether a reading lacks the last lines that have been applied, as while its file is being written.
    pub(super) fn is_ahead_of(&self, list: &List) -> bool {
        let is_cut = |line: &Line| {
            let begins = |whole: &Line| whole.number == line.number && whole.text().starts_with(&line.text());
            !self.lines.contains(line) && self.lines.iter().any(begins)
        };
        list.lines.iter().map(|line| line.number).max() < self.lines.iter().map(|line| line.number).max()
            || list.is_open && list.lines.last().is_some_and(is_cut)
    }

    /// Says what to purge for the latest reading.
    ///
    /// A line is known by all of its text. So one that was read half written, is corrected or comes late is not missed.
    pub(super) fn advance<'a>(&mut self, list: &'a List) -> News<'a> {
        let has_lost_lines = self.is_ahead_of(list);
        let lines = &list.lines;
        let known = std::mem::replace(&mut self.lines, lines.iter().cloned().collect());
        let numbers = lines.iter().map(|line| line.number);
        let Some((lowest, highest)) = numbers.clone().min().zip(numbers.max()) else {
            return if has_lost_lines { News::Gap } else { News::Lines(Vec::new()) };
        };
        self.position = highest;
        let is_cut = list.is_open && lines.last().is_some_and(|last| last.number == highest);
        let sure_position = std::mem::replace(&mut self.sure_position, highest - u64::from(is_cut));
        if has_lost_lines || lowest - 1 > sure_position {
            return News::Gap;
        }
        News::Lines(lines.iter().filter(|line| !known.contains(line)).collect())
    }
}

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::seq::IndexedRandom;
    use rand::{RngExt, SeedableRng};

    use super::*;

    fn any_line(random: &mut StdRng, number: u64) -> Line {
        let segments = ["/tiles", "/v3", "/1,2;3", "/caf\u{e9}", "/a%20b", "?x=1&y=%23", "/"];
        let more = (0..random.random_range(0..4)).map(|_| *segments.choose(random).unwrap());
        let prefix = format!("/{}", String::from_iter(more));
        Line {
            number,
            prefix,
            host: [None, Some("maps.example.com")].choose(random).unwrap().map(Into::into),
        }
    }

    #[test]
    fn a_list_reads_the_same_however_it_is_spelt_and_a_bad_line_costs_only_itself() {
        for seed in 0..2000 {
            let random = &mut StdRng::seed_from_u64(seed);
            let lines = Vec::from_iter((1..random.random_range(1..8)).map(|number| any_line(random, number)));
            let end = *["\n", "\r\n", "\r"].choose(random).unwrap();
            let parting = *[" ", "\t", "   ", ",", ";", ", "].choose(random).unwrap();
            let mut rows =
                vec![["", "\u{feff}", "# purges", "Number,Prefix,Host"].choose(random).unwrap().to_string()];
            for Line { number, prefix, host } in &lines {
                let prefix = if parting.trim().is_empty() { prefix.clone() } else { format!("\"{prefix}\"") };
                let host =
                    host.as_ref().map(|host| format!("{}.:443", host.to_uppercase())).unwrap_or_default();
                let remark = ["", " ", " # why, and when", " #URGENT!"].choose(random).unwrap();
                rows.push(format!("{number}{parting}{prefix}{parting}{host}{remark}"));
            }
            let list = List::parse(rows.join(end).as_bytes());
            assert_eq!((&list.lines, list.fault), (&lines, None), "{rows:?}");

            let bad = [
                "/tiles",
                "7",
                "0 /a",
                "-1 /a",
                "7 tiles",
                "7 /a/*",
                "7 /a *.test",
                "7 /a b c",
                "7 /a .",
                "7 https://a/b",
                "#VALUE! /a",
                "#N/A /a",
                "#NV /a",
            ];
            let place = random.random_range(1..=rows.len());
            rows.insert(place, bad.choose(random).unwrap().to_string());
            let list = List::parse(rows.join(end).as_bytes());
            assert_eq!(list.lines, lines);
            assert!(list.fault.unwrap().starts_with(&format!("line {}: ", place + 1)), "{rows:?}");
        }
    }

    #[test]
    fn no_purge_is_missed_whenever_the_list_is_read_and_none_is_repeated_while_it_only_grows() {
        for seed in 0..500 {
            let random = &mut StdRng::seed_from_u64(seed);
            let is_trimmed = seed % 2 == 0;
            let mut applied = Applied::default();
            let mut lines = Vec::new();
            let mut owed = Vec::new();
            for number in 1..60 {
                lines.push(any_line(random, number));
                owed.extend(lines.last().cloned());
                if is_trimmed && random.random_ratio(1, 4) {
                    lines.drain(..random.random_range(0..lines.len()));
                }
                if random.random_ratio(1, 4) {
                    let mut half_written = lines.clone();
                    half_written.last_mut().unwrap().prefix = "/til".into();
                    match applied.advance(&List { lines: half_written, fault: None, is_open: true }) {
                        News::Gap => _ = owed.drain(..owed.len() - 1),
                        News::Lines(news) => owed.retain(|line| !news.contains(&line)),
                    }
                }
                if random.random_ratio(1, 2) {
                    match applied.advance(&List { lines: lines.clone(), ..List::default() }) {
                        News::Gap => assert!(is_trimmed),
                        News::Lines(news) => assert!(news.into_iter().eq(&owed), "seed {seed}"),
                    }
                    owed.clear();
                    assert_eq!(applied.position(), number);
                }
            }
        }
    }

    #[test]
    fn a_list_that_has_lost_its_last_lines_purges_all_once() {
        for short in ["", "# purges\n", "1 /tiles\n", "1 /tiles\n2 /", "1 /tiles\n2 /fonts a.te"] {
            let mut applied = Applied::default();
            applied.advance(&List::parse(b"1 /tiles\n2 /fonts a.test\n"));
            let short = List::parse(short.as_bytes());
            assert!(applied.is_ahead_of(&short));
            assert_eq!(applied.advance(&short), News::Gap);
            assert_eq!(applied.advance(&short), News::Lines(Vec::new()));
        }
    }
}
