//! Random header lists that keep to conventions long enough to be learned, and then nearly miss them.

use larkwire_qpack::{Field, Minter, Sensitivity};
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};

pub(crate) const HEX: &str = "0123456789abcdef";
pub(crate) const BASE64: &str = "ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz0123456789-_";
const BASE32: &str = "0123456789ABCDEFGHJKMNPQRSTVWXYZ";

pub(crate) fn text(rng: &mut SmallRng, alphabet: &str, len: usize) -> String {
    (0..len).map(|_| char::from(*alphabet.as_bytes().choose(rng).unwrap())).collect()
}

pub(crate) fn random_uuid(rng: &mut SmallRng) -> String {
    uuid::Builder::from_random_bytes(rng.random()).into_uuid().to_string()
}

/// One app's header lists.
pub(crate) struct Lists {
    rng: SmallRng,
    minter: Minter,
    kinds: Vec<Kind>,
    clock: u64,
    trace: u128,
}

/// One field of the app.
struct Kind {
    name: Vec<u8>,
    /// Which convention each part of the value follows.
    parts: Vec<u8>,
    sensitivity: Sensitivity,
    presence: f64,
    change: f64,
    recent: Vec<Vec<u8>>,
}

const CONVENTIONS: u8 = 22;

impl Lists {
    pub(crate) fn new(seed: u64, minter: Minter) -> Self {
        let mut rng = SmallRng::seed_from_u64(seed);
        let count = *[1, 3, 6, 6, 12, 12, 24, 80].choose(&mut rng).unwrap();
        let kinds = (0..count).map(|_| Kind::new(&mut rng, count)).collect();
        Self { rng, minter, kinds, clock: 1_800_000_000_000, trace: 1 }
    }

    pub(crate) fn next(&mut self) -> Vec<Field> {
        self.clock += self.rng.random_range(0..2000);
        if self.rng.random_bool(0.2) {
            self.trace = self.rng.random::<u128>() >> self.rng.random_range(0..6);
        }
        if self.rng.random_bool(0.01) {
            let at = self.rng.random_range(0..self.kinds.len());
            self.kinds[at] = Kind::new(&mut self.rng, 1);
        }
        let mut kinds = std::mem::take(&mut self.kinds);
        let mut fields: Vec<_> = kinds.iter_mut().filter_map(|kind| self.field(kind)).collect();
        self.kinds = kinds;
        if !fields.is_empty() && self.rng.random_bool(0.1) {
            let (from, to) = (self.rng.random_range(0..fields.len()), self.rng.random_range(0..fields.len()));
            if self.rng.random() { fields.swap(from, to) } else { fields.insert(to, fields[from].clone()) }
        }
        fields
    }

    fn field(&mut self, kind: &mut Kind) -> Option<Field> {
        self.rng.random_bool(kind.presence).then_some(())?;
        if kind.recent.is_empty() || self.rng.random_bool(kind.change) {
            kind.recent.truncate(2);
            kind.recent.insert(0, kind.parts.iter().flat_map(|&part| self.part(part)).collect());
        }
        let mut value =
            if self.rng.random_bool(0.8) { &kind.recent[0] } else { kind.recent.choose(&mut self.rng)? }
                .clone();
        if self.rng.random_bool(0.05) {
            self.nearly_miss(&mut value);
        }
        let sensitivity = if self.rng.random_bool(0.01) { Sensitivity::NeverIndex } else { kind.sensitivity };
        Some(Field::new(kind.name.clone(), value).with_sensitivity(sensitivity))
    }

    fn part(&mut self, part: u8) -> Vec<u8> {
        let (rng, clock, trace) = (&mut self.rng, self.clock, self.trace);
        let seconds = clock / 1000 - 1_799_971_200;
        let (day, hour, minute, second) =
            (15 + seconds / 86_400 % 7, seconds / 3600 % 24, seconds / 60 % 60, seconds % 60);
        let weekday = ["Fri", "Sat", "Sun", "Mon", "Tue", "Wed", "Thu"][day as usize - 15];
        let len = rng.random_range(0..40);
        let spelled = match part {
            0 => clock.to_string(),
            1 => format!("{:05}", rng.random_range(0..100_000)),
            2 => (rng.random::<u64>() >> rng.random_range(0..64)).to_string(),
            3 => format!("{trace:032x}"),
            4 => format!("{trace:x}"),
            5 => format!("{:016X}", trace as u64),
            6 => (trace as u64).to_string(),
            7 => random_uuid(rng),
            8 => format!("{:X}", uuid::Uuid::from_bytes(self.minter.uuid())),
            9 => format!("{:016x}", u64::from_be_bytes(self.minter.span_id())),
            10 => format!("{weekday}, {day} Jan 2027 {hour:02}:{minute:02}:{second:02} GMT"),
            11 => format!("2027-01-{day}T{hour:02}:{minute:02}:{second:02}.{:03}Z", clock % 1000),
            12 => format!("202701{day}T{hour:02}{minute:02}{second:02}Z"),
            13 => format!("{:08x}{}", clock / 1000, text(rng, HEX, 24)),
            14 => format!("01MCB{}", text(rng, BASE32, 21)),
            15 => text(rng, BASE64, 43),
            16 => text(rng, BASE64, len).replace('-', "+").replace('_', "/"),
            17 => format!("{trace:x}{trace:x}"),
            18 => ["GET", "gzip", "0", "", "application/json"].choose(rng).unwrap().to_string(),
            19 => format!("{}m", rng.random_range(0..5000)),
            20 => text(rng, BASE64, len * len),
            21 => return (0..len).map(|_| rng.random()).collect(),
            _ => ["/", "-", "=", "&key=", "; ", ".", ":", "?page=", "/v2/"]
                [usize::from(part - CONVENTIONS) % 9]
                .to_owned(),
        };
        spelled.into()
    }

    fn nearly_miss(&mut self, value: &mut Vec<u8>) {
        let at = self.rng.random_range(0..=value.len());
        match (self.rng.random_range(0..8), value.get_mut(at)) {
            (0, Some(byte)) => *byte ^= 0x20,
            (1, Some(byte)) => *byte = byte.wrapping_add(1),
            (2, Some(byte)) => *byte = self.rng.random(),
            (3, Some(_)) => drop(value.remove(at)),
            (4, _) => value.truncate(at),
            (5, _) => value.make_ascii_uppercase(),
            (6, _) => value.insert(0, b'0'),
            _ => value.insert(at, *b"009-+ ".choose(&mut self.rng).unwrap()),
        }
    }
}

impl Kind {
    fn new(rng: &mut SmallRng, among: usize) -> Self {
        let known =
            [":path", ":method", "cookie", "authorization", "content-type", "date", "x-id", "X-Id", ""];
        let name = match rng.random_range(0..4) {
            0 => known.choose(rng).unwrap().as_bytes().to_vec(),
            1 => (0..rng.random_range(0..6)).map(|_| rng.random()).collect(),
            _ => format!("x-{}", text(rng, HEX, 3)).into(),
        };
        let parts = (0..*[1, 1, 1, 3, 3, 5, 9].choose(rng).unwrap()).map(|at| {
            match at % 2 == 0 || rng.random_bool(0.1) {
                true => rng.random_range(0..CONVENTIONS),
                false => rng.random_range(CONVENTIONS..=u8::MAX),
            }
        });
        Self {
            name,
            parts: parts.collect(),
            sensitivity: if rng.random_bool(0.1) { Sensitivity::Sensitive } else { Sensitivity::Normal },
            presence: if among > 24 { 0.15 } else { *[1.0, 1.0, 0.9, 0.3].choose(rng).unwrap() },
            change: *[0.0, 0.02, 0.2, 1.0, 1.0].choose(rng).unwrap(),
            recent: Vec::new(),
        }
    }
}
