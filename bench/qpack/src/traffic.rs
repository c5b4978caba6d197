//! Reads workloads and QIF files as one list of messages for each connection.

use std::collections::BTreeMap;
use std::path::Path;

use anyhow::Context;
use larkwire_qpack::Field;

use crate::link::Message;

#[derive(serde::Deserialize)]
struct Request {
    phone: u32,
    at_ms: u64,
    method: String,
    path: String,
    headers: Vec<(String, String)>,
}

const BURST_MS: u64 = 50;

pub(crate) fn read(path: &Path) -> anyhow::Result<Vec<Vec<Message>>> {
    let text = std::fs::read_to_string(path).with_context(|| format!("cannot read {}", path.display()))?;
    if path.extension().is_some_and(|extension| extension == "qif") {
        return Ok(vec![(0..).zip(text.split_terminator("\n\n")).map(qif_list).collect()]);
    }
    let mut phones = BTreeMap::<_, Vec<_>>::new();
    for line in text.lines() {
        let Request { phone, at_ms, method, path, headers } = serde_json::from_str(line)?;
        let messages: &mut Vec<Message> = phones.entry(phone).or_default();
        // With no priority, a request counts as interactive unless it is part of a burst.
        let alone = messages.iter().nth_back(1).is_none_or(|earlier| earlier.at_ms + BURST_MS < at_ms);
        let interactive = headers
            .iter()
            .find(|(name, _)| name == "priority")
            .map_or(alone, |(_, value)| value.as_str() < "u=3");
        let start = [
            (":method", &*method),
            (":scheme", "https"),
            (":authority", "api.larkspur.example"),
            (":path", &path),
        ];
        let start = start.into_iter().map(|(name, value)| Field::new(name, value.to_owned()));
        let fields = start.chain(headers.into_iter().map(|(name, value)| Field::new(name, value))).collect();
        messages.push(Message { at_ms, interactive, fields });
    }
    Ok(phones.into_values().collect())
}

fn qif_list((at_ms, text): (u64, &str)) -> Message {
    let fields = text.lines().filter_map(|line| line.split_once('\t'));
    let fields = fields.map(|(name, value)| Field::new(name.to_owned(), value.to_owned())).collect();
    Message { at_ms, interactive: false, fields }
}
