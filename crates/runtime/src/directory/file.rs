//! The operator's list: one edge a line, as `HOST[:PORT] CITY [ZONE [REGION]]`.

use std::collections::HashMap;
use std::fmt;
use std::net::{IpAddr, SocketAddr};
use std::str::FromStr;

use crate::host::name_and_port;

pub const MOST_BYTES: usize = 16 << 20;
pub const MOST_EDGES: usize = 50_000;
pub const MOST_CITIES: usize = 2_000;
const MOST_NAME_BYTES: usize = 63;
const FORM: &str = "write HOST[:PORT] CITY [ZONE [REGION]], such as `192.0.2.7:443 new-york us-east-1a us`";

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Line {
    pub address: Address,
    pub site: Site,
}

/// Where phones reach an edge.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum Address {
    Literal(SocketAddr),
    Name(String, u16),
}

/// Where an edge stands.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Site {
    pub city: String,
    pub zone: Option<String>,
    pub region: Option<String>,
}

/// Reads the whole file, or names the first line that is wrong and why.
///
/// Spaces, tabs, commas and semicolons part the columns. A spreadsheet's heading and quotes are skipped.
pub fn parse(bytes: &[u8]) -> Result<Vec<Line>, String> {
    if bytes.len() > MOST_BYTES {
        return Err(format!("it is longer than {} MiB", MOST_BYTES >> 20));
    }
    let text = match str::from_utf8(bytes) {
        Ok(text) if !text.contains('\0') => text.replace("\r\n", "\n"),
        _ => return Err("it is not UTF-8 text: save it as that".into()),
    };
    let mut list = List::default();
    for (number, line) in (1..).zip(text.split(['\n', '\r'])) {
        let words = words(line).map_err(|cause| format!("line {number}: {cause}"))?;
        let is_heading = matches!(words[..], [first, city, ..] if city.eq_ignore_ascii_case("city") && !first.contains(['.', ':']));
        if !words.is_empty() && !is_heading {
            let added = Line::from_words(&words).and_then(|line| list.add(number, line));
            added.map_err(|cause| format!("line {number}: {cause}"))?;
        }
    }
    if list.lines.is_empty() {
        return Err(format!("it lists no edge: {FORM}"));
    }
    Ok(list.lines)
}

/// Where commas or semicolons part the columns, a name may hold spaces.
fn words(line: &str) -> Result<Vec<&str>, String> {
    // Files that were joined have a byte order mark in the middle.
    let line = line.trim_start_matches('\u{feff}');
    let line = line.split_once('#').map_or(line, |(before, _)| before);
    let cells: Vec<_> = if line.contains([',', ';']) {
        line.split([',', ';']).collect()
    } else {
        line.split_whitespace().collect()
    };
    let mut words = Vec::from_iter(cells.into_iter().map(|cell| unquoted(cell.trim())));
    while words.pop_if(|word| word.is_empty()).is_some() {}
    if words.contains(&"") {
        return Err(format!("a column is empty: {FORM}"));
    }
    Ok(words)
}

fn unquoted(cell: &str) -> &str {
    cell.strip_prefix('"').and_then(|rest| rest.strip_suffix('"')).unwrap_or(cell)
}

/// The lines so far, and the number of the first with each address and city.
#[derive(Default)]
struct List {
    lines: Vec<Line>,
    addresses: HashMap<Address, usize>,
    cities: HashMap<String, (usize, Option<String>)>,
}

impl List {
    fn add(&mut self, number: usize, line: Line) -> Result<(), String> {
        if let Some(first) = self.addresses.insert(line.address.clone(), number) {
            return Err(format!("{} is on line {first} too: list each edge once", line.address));
        }
        // A space in a name would otherwise shift the columns after it, unseen.
        if let Some(first) = self.lines.first()
            && first.site.columns() != line.site.columns()
        {
            let first = self.addresses[&first.address];
            return Err(format!(
                "it has other columns than line {first}: give every edge the same ones, with no space in a name"
            ));
        }
        let city = &line.site.city;
        let (first, region) =
            self.cities.entry(city.to_lowercase()).or_insert((number, line.site.region.clone()));
        if *region != line.site.region {
            return Err(format!("line {first} has {city} in another region: give two cities two names"));
        }
        if self.lines.len() == MOST_EDGES || self.cities.len() > MOST_CITIES {
            return Err(format!("a directory holds at most {MOST_EDGES} edges in {MOST_CITIES} cities"));
        }
        self.lines.push(line);
        Ok(())
    }
}

impl Line {
    fn from_words(words: &[&str]) -> Result<Self, String> {
        let address = words[0].parse()?;
        if words.len() > 4 {
            return Err(format!("it has {} columns: {FORM}", words.len()));
        }
        let mut names = words[1..].iter().map(|word| name(word));
        let city = names.next().ok_or_else(|| format!("it names no city: {FORM}"))??;
        let zone = names.next().transpose()?;
        let region = names.next().transpose()?;
        Ok(Self { address, site: Site { city, zone, region } })
    }
}

fn name(word: &str) -> Result<String, String> {
    if word.len() > MOST_NAME_BYTES || word.contains(|sign: char| sign.is_control() || "=\"".contains(sign)) {
        return Err(format!(
            "{} is no name of up to {MOST_NAME_BYTES} bytes without `=` or `\"`: {FORM}",
            shown(word)
        ));
    }
    Ok(word.into())
}

/// Short, and safe for a log.
fn shown(word: &str) -> String {
    format!("{:?}", String::from_iter(word.chars().take(80)))
}

impl Site {
    fn columns(&self) -> usize {
        1 + self.zone.iter().chain(&self.region).count()
    }
}

impl fmt::Display for Site {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&self.city)?;
        self.zone.iter().chain(&self.region).try_for_each(|name| write!(f, " {name}"))
    }
}

impl FromStr for Address {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let Some((name, port)) = text.parse().ok().as_ref().and_then(name_and_port) else {
            return Err(format!(
                "{} is not HOST or HOST:PORT, such as 192.0.2.7 or [2001:db8::1]:4433",
                shown(text)
            ));
        };
        match name.parse::<IpAddr>().map(|ip| ip.to_canonical()) {
            Ok(ip) if ip.is_unspecified() || ip.is_multicast() => {
                Err(format!("no phone can dial {ip}: write the address that phones reach the edge at"))
            }
            Ok(ip) => Ok(Self::Literal(SocketAddr::new(ip, port))),
            Err(_) => Ok(Self::Name(name, port)),
        }
    }
}

impl fmt::Display for Address {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Literal(address) => address.fmt(f),
            Self::Name(name, port) => write!(f, "{name}:{port}"),
        }
    }
}
