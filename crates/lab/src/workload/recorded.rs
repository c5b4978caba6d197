//! A workload file in memory.
//!
//! Most headers repeat those of the phone's recent requests, so a request stores only their numbers.

use std::collections::{BTreeMap, HashMap, VecDeque};
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use http::Method;

use super::line::{Header, Line};
use super::{Answer, Class, Request, Start};

/// How many of a phone's distinct headers are searched for a repeat.
const RECENT_HEADERS: usize = 96;

#[derive(Debug)]
pub(super) struct Recorded {
    phones: BTreeMap<u32, Phone<Bytes>>,
    answers: HashMap<Bytes, Answer>,
    methods: Vec<Method>,
    has_stays: bool,
}

#[derive(Default)]
pub(super) struct Builder {
    /// Each phone, with the numbers of its recent headers, latest first.
    phones: BTreeMap<u32, (Phone<Vec<u8>>, VecDeque<u32>)>,
    answers: HashMap<Bytes, Answer>,
    methods: Vec<Method>,
    has_stays: bool,
}

#[derive(Debug, Default)]
struct Phone<Text> {
    /// Paths, names and values, end to end.
    text: Text,
    /// For each distinct header, where in `text` its name starts, its value starts and its value ends.
    headers: Vec<[u32; 3]>,
    /// The requests' header lists end to end, as indexes into `headers`.
    lists: Vec<u32>,
    requests: Vec<Stored>,
}

#[derive(Debug)]
struct Stored {
    at_micros: u64,
    path: Range<u32>,
    list: Range<u32>,
    request_bytes: u32,
    method: u8,
    class: Class,
    start: Option<Start>,
    cancel_after_ms: Option<u32>,
}

impl Recorded {
    pub(super) fn phones(&self) -> impl Iterator<Item = u32> {
        self.phones.keys().copied()
    }

    pub(super) fn last_start(&self) -> Duration {
        let last = self.phones.values().filter_map(|phone| phone.requests.last());
        Duration::from_micros(last.map(|request| request.at_micros).max().unwrap_or(0))
    }

    pub(super) fn answer(&self, path: &[u8]) -> Option<Answer> {
        self.answers.get(path).copied()
    }

    pub(super) fn has_stays(&self) -> bool {
        self.has_stays
    }

    pub(super) fn requests(self: Arc<Self>, phone: u32) -> impl Iterator<Item = Request> {
        (0..).map_while(move |index| self.request(phone, index))
    }

    fn request(&self, number: u32, index: usize) -> Option<Request> {
        let phone = self.phones.get(&number)?;
        let stored = phone.requests.get(index)?;
        let text = |range| phone.text.slice(widen(range));
        let headers = phone.lists[widen(stored.list.clone())].iter().map(|&header| {
            let [name, value, end] = phone.headers[header as usize];
            (text(name..value), text(value..end))
        });
        let path = text(stored.path.clone());
        Some(Request {
            phone: number,
            at: Duration::from_micros(stored.at_micros),
            method: self.methods[usize::from(stored.method)].clone(),
            headers: headers.collect(),
            request_bytes: stored.request_bytes.into(),
            response_bytes: self.answers[&path].bytes,
            path,
            class: stored.class,
            start: stored.start,
            cancel_after: stored.cancel_after_ms.map(|ms| Duration::from_millis(ms.into())),
        })
    }
}

impl Builder {
    pub(super) fn add(&mut self, line: &Line, at: Duration, method: Method) -> Result<(), String> {
        if !self.answers.contains_key(line.path.as_bytes()) {
            let answer = Answer {
                bytes: line.response_bytes,
                is_shareable: line.class == Class::Tile,
                has_length: !line.no_length,
            };
            self.answers.insert(Bytes::copy_from_slice(line.path.as_bytes()), answer);
        }
        self.has_stays |= line.start.is_some();
        let method = self.methods.iter().position(|known| *known == method).unwrap_or_else(|| {
            self.methods.push(method);
            self.methods.len() - 1
        });

        let (phone, recent) = self.phones.entry(line.phone).or_default();
        let list_start = phone.lists.len() as u32;
        for Header(name, value) in &line.headers {
            let repeat = recent.iter().position(|&header| phone.header_is(header, name, value));
            let header =
                repeat.and_then(|at| recent.remove(at)).unwrap_or_else(|| phone.add_header(name, value));
            recent.truncate(RECENT_HEADERS - 1);
            recent.push_front(header);
            phone.lists.push(header);
        }
        let path = phone.add_text(&line.path);
        if u32::try_from(phone.text.len().max(phone.lists.len())).is_err() {
            return Err(format!("phone {} has over 4 GiB of distinct headers and paths", line.phone));
        }
        phone.requests.push(Stored {
            at_micros: at.as_micros() as u64,
            path,
            list: list_start..phone.lists.len() as u32,
            request_bytes: line.request_bytes as u32,
            method: method.try_into().map_err(|_| "a workload may use at most 256 methods")?,
            class: line.class,
            start: line.start,
            cancel_after_ms: line.cancel_after_ms,
        });
        Ok(())
    }

    /// `None` if nothing was added.
    pub(super) fn finish(self) -> Option<Recorded> {
        let phones = self.phones.into_iter().map(|(number, (phone, _))| {
            let Phone { text, mut headers, mut lists, mut requests } = phone;
            requests.sort_by_key(|request| request.at_micros);
            requests.shrink_to_fit();
            headers.shrink_to_fit();
            lists.shrink_to_fit();
            (number, Phone { text: text.into_boxed_slice().into(), headers, lists, requests })
        });
        let recorded = Recorded {
            phones: phones.collect(),
            answers: self.answers,
            methods: self.methods,
            has_stays: self.has_stays,
        };
        (!recorded.phones.is_empty()).then_some(recorded)
    }
}

impl Phone<Vec<u8>> {
    fn header_is(&self, header: u32, name: &str, value: &str) -> bool {
        let [start, middle, end] = self.headers[header as usize];
        self.text[widen(middle..end)] == *value.as_bytes()
            && self.text[widen(start..middle)] == *name.as_bytes()
    }

    fn add_header(&mut self, name: &str, value: &str) -> u32 {
        let (name, value) = (self.add_text(name), self.add_text(value));
        self.headers.push([name.start, value.start, value.end]);
        self.headers.len() as u32 - 1
    }

    fn add_text(&mut self, text: &str) -> Range<u32> {
        let start = self.text.len() as u32;
        self.text.extend_from_slice(text.as_bytes());
        start..self.text.len() as u32
    }
}

fn widen(range: Range<u32>) -> Range<usize> {
    range.start as usize..range.end as usize
}
