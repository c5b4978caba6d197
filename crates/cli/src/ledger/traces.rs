//! Looks for keys anywhere in an export, however its rows were understood.
//!
//! A key that a row holds in another column, or that the export has changed, is not one that the records lack.
//! This finds it even where the changed key is that of a payment which the export leaves out.

use aho_corasick::AhoCorasick;
use percent_encoding::{AsciiSet, NON_ALPHANUMERIC, percent_encode};

const ESCAPED_IN_URLS: &AsciiSet = &NON_ALPHANUMERIC.remove(b'-').remove(b'_').remove(b'.').remove(b'~');
/// What a spreadsheet keeps of a number.
const SPREADSHEET_DIGITS: usize = 15;

pub(super) struct Traces<'a> {
    keys: Vec<&'a [u8]>,
    finder: AhoCorasick,
    /// The finder's patterns, sorted, each with its key's place in `keys`.
    patterns: Vec<(Vec<u8>, usize)>,
    found: Vec<bool>,
    /// The length of the longest key in the export.
    widest: usize,
    /// For each of `keys`, the length of the longest key in the export that is just its beginning.
    beginnings: Vec<Option<usize>>,
}

impl<'a> Traces<'a> {
    pub(super) fn of(keys: impl Iterator<Item = &'a [u8]>) -> anyhow::Result<Self> {
        let mut keys: Vec<_> = keys.collect();
        keys.sort();
        keys.dedup();
        let mut patterns: Vec<_> = keys
            .iter()
            .enumerate()
            .flat_map(|(at, key)| forms(key).into_iter().map(move |it| (it, at)))
            .collect();
        patterns.sort();
        let finder = AhoCorasick::new(patterns.iter().map(|(form, _)| form))?;
        let (found, beginnings) = (vec![false; keys.len()], vec![None; keys.len()]);
        Ok(Self { keys, finder, patterns, found, widest: 0, beginnings })
    }

    /// Searches a row for all keys but `own`, which the row was understood to be about.
    pub(super) fn search(&mut self, row: &[u8], own: &[u8]) {
        for text in [row, own] {
            let places: Vec<_> = (0..text.len()).filter(|&at| text[at].is_ascii_alphanumeric()).collect();
            for found in self.finder.find_overlapping_iter(&letters_and_digits(text)) {
                // `order-1` is not in `order-12`.
                let goes_on =
                    found.end() > 0 && places.get(found.end()) == Some(&(places[found.end() - 1] + 1));
                let owner = self.patterns[found.pattern().as_usize()].1;
                self.found[owner] |= !goes_on && self.keys[owner] != own;
            }
        }
        if own.len() >= self.widest {
            self.widest = own.len();
            let beginning = letters_and_digits(own);
            let later = &self.patterns[self.patterns.partition_point(|(form, _)| *form < beginning)..];
            let longer = later.iter().take_while(|(form, _)| form.starts_with(&beginning));
            for &(_, at) in longer.filter(|&&(_, at)| self.keys[at] != own) {
                self.beginnings[at] = Some(own.len());
            }
        }
    }

    /// Whether another key's row has `key`, or a column too narrow for any longer key has its beginning.
    pub(super) fn has(&self, key: &[u8]) -> bool {
        self.keys
            .binary_search(&key)
            .is_ok_and(|at| self.found[at] || self.beginnings[at] == Some(self.widest))
    }
}

/// What exports make of a key: they escape it, write it as bytes, or take it for a number.
fn forms(key: &[u8]) -> Vec<Vec<u8>> {
    let mut forms = vec![
        String::from_utf8_lossy(key).into_owned(),
        key.escape_ascii().to_string(),
        String::from_utf8_lossy(key).trim_start_matches('0').to_owned(),
        percent_encode(key, ESCAPED_IN_URLS).to_string(),
        key.iter().map(|byte| format!("{byte:02x}")).collect(),
    ];
    if key.iter().all(u8::is_ascii_digit) {
        let digits = forms[0].trim_start_matches('0').to_owned();
        let (number, width) = (digits.parse::<f64>().unwrap_or_default(), digits.len());
        let rounded = format!("{number:.*e}", SPREADSHEET_DIGITS - 1).replace('.', "");
        let kept = [&digits, &rounded].map(|it| format!("{it:0<width$.*}", SPREADSHEET_DIGITS.min(width)));
        forms.extend(kept.into_iter().chain([number.to_string(), format!("{number:.0}"), digits]));
    }
    let mut forms: Vec<_> = forms.iter().map(|form| letters_and_digits(form.as_bytes())).collect();
    forms.sort();
    forms.dedup();
    forms
}

/// What is left of a key in an export that changes its case, drops its dashes or puts marks around it.
fn letters_and_digits(text: &[u8]) -> Vec<u8> {
    text.iter().filter(|byte| byte.is_ascii_alphanumeric()).map(u8::to_ascii_lowercase).collect()
}
