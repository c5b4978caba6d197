//! Text that stands for a number: counters, coordinates, clocks and dates.
//!
//! Each number has one spelling in each format, and only that spelling parses. Anything else
//! (another letter case, an extra zero, the wrong weekday) is left to travel as text.

use serde::{Deserialize, Serialize};
use time::{Date, Month, UtcDateTime};

use super::alphabet::Alphabet;
use crate::Fault;

/// A way to spell a number. The wire code is the position in [`Self::ALL`].
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(super) enum Format {
    /// Decimal digits, padded with zeros to this width.
    Decimal(u8),
    /// Eight hex digits, as in the seconds of an X-Ray trace ID.
    LowerHex,
    UpperHex,
    /// Ten base32 digits, as in the milliseconds of a ULID.
    UpperBase32,
    LowerBase32,
    /// Seconds since 1970, as in `Sun, 06 Nov 1994 08:49:37 GMT`.
    HttpDate,
    /// As in `1994-11-06T08:49:37`.
    IsoDate,
    /// As in `19941106T084937`.
    BasicDate,
}

/// Every number of this many digits fits in 64 bits.
pub(super) const MAX_DIGITS: usize = 19;

/// What the formats come down to.
enum Spelling {
    Decimal(usize),
    Fixed(Alphabet, usize),
    /// Lower-case letters stand for the year, month, name of the month, day, weekday, hour,
    /// minute and second.
    Date(&'static [u8]),
}

const MONTHS: [&[u8]; 12] =
    [b"Jan", b"Feb", b"Mar", b"Apr", b"May", b"Jun", b"Jul", b"Aug", b"Sep", b"Oct", b"Nov", b"Dec"];
const WEEKDAYS: [&[u8]; 7] = [b"Mon", b"Tue", b"Wed", b"Thu", b"Fri", b"Sat", b"Sun"];

impl Format {
    pub(super) const ALL: [Self; 8] = [
        Self::Decimal(1),
        Self::LowerHex,
        Self::UpperHex,
        Self::UpperBase32,
        Self::LowerBase32,
        Self::HttpDate,
        Self::IsoDate,
        Self::BasicDate,
    ];

    /// The number at the start of `text`, and the length of its spelling.
    #[inline]
    pub(super) fn parse(self, text: &[u8]) -> Option<(u64, usize)> {
        match self.spelling() {
            Spelling::Decimal(width) => {
                let len = Alphabet::Digits.span(text);
                let canonical = len <= MAX_DIGITS && (len == width || len > width && text[0] != b'0');
                Some((Alphabet::Digits.value(&text[..len]).filter(|_| canonical)?, len))
            }
            Spelling::Fixed(alphabet, len) => Some((alphabet.value(text.get(..len)?)?, len)),
            Spelling::Date(layout) => Some((parse_date(layout, text.get(..layout.len())?)?, layout.len())),
        }
    }

    /// Appends the spelling of `value`.
    pub(super) fn spell(self, value: u64, out: &mut Vec<u8>) -> Result<(), Fault> {
        let start = out.len();
        match self.spelling() {
            Spelling::Decimal(width) => {
                out.resize(start + width.max(value.checked_ilog10().unwrap_or(0) as usize + 1), 0);
                Alphabet::Digits.spell(value, &mut out[start..]);
            }
            Spelling::Fixed(alphabet, len) => {
                out.resize(start + len, 0);
                alphabet.spell(value, &mut out[start..]);
            }
            Spelling::Date(layout) => {
                out.extend_from_slice(layout);
                spell_date(value, layout, &mut out[start..]).ok_or(Fault::Malformed)?;
            }
        }
        Ok(())
    }

    #[inline]
    fn spelling(self) -> Spelling {
        match self {
            Self::Decimal(width) => Spelling::Decimal(width.into()),
            Self::LowerHex => Spelling::Fixed(Alphabet::LowerHex, 8),
            Self::UpperHex => Spelling::Fixed(Alphabet::UpperHex, 8),
            Self::UpperBase32 => Spelling::Fixed(Alphabet::UpperBase32, 10),
            Self::LowerBase32 => Spelling::Fixed(Alphabet::LowerBase32, 10),
            Self::HttpDate => Spelling::Date(b"www, dd nnn yyyy hh:ii:ss GMT"),
            Self::IsoDate => Spelling::Date(b"yyyy-mm-ddThh:ii:ss"),
            Self::BasicDate => Spelling::Date(b"yyyymmddThhiiss"),
        }
    }
}

fn parse_date(layout: &[u8], text: &[u8]) -> Option<u64> {
    if text.last().is_none_or(|last| !last.is_ascii_digit() && Some(last) != layout.last()) {
        return None;
    }
    let (mut year, mut month, mut day, mut seconds) = (0, 0, 0, 0);
    for (letter, range) in items(layout) {
        let number = || Alphabet::Digits.value(&text[range.clone()]);
        match letter {
            b'y' => year = number()? as i32,
            b'm' => month = number()? as u8,
            b'n' => month = MONTHS.iter().position(|&name| *name == text[range.clone()])? as u8 + 1,
            b'd' => day = number()? as u8,
            _ if b"his".contains(&letter) => seconds = seconds * 60 + number()?,
            _ => {}
        }
    }
    let midnight =
        Date::from_calendar_date(year, Month::try_from(month).ok()?, day).ok()?.midnight().as_utc();
    let value = u64::try_from(midnight.unix_timestamp()).ok()? + seconds;
    let mut buffer = [0; 32];
    let canonical = &mut buffer[..layout.len()];
    canonical.copy_from_slice(layout);
    spell_date(value, layout, canonical)?;
    (canonical == text).then_some(value)
}

/// Fills in `text`, a copy of `layout`.
fn spell_date(value: u64, layout: &[u8], text: &mut [u8]) -> Option<()> {
    let time = UtcDateTime::from_unix_timestamp(value.try_into().ok()?).ok()?;
    let (year, month, day) = time.to_calendar_date();
    for (letter, range) in items(layout) {
        let item = &mut text[range];
        match letter {
            b'w' => item.copy_from_slice(WEEKDAYS[usize::from(time.weekday().number_days_from_monday())]),
            b'n' => item.copy_from_slice(MONTHS[month as usize - 1]),
            b'y' => Alphabet::Digits.spell(year as u64, item),
            b'm' => Alphabet::Digits.spell(month as u64, item),
            b'd' => Alphabet::Digits.spell(day.into(), item),
            b'h' => Alphabet::Digits.spell(time.hour().into(), item),
            b'i' => Alphabet::Digits.spell(time.minute().into(), item),
            b's' => Alphabet::Digits.spell(time.second().into(), item),
            _ => {}
        }
    }
    Some(())
}

/// Each run of one letter in a layout.
fn items(layout: &[u8]) -> impl Iterator<Item = (u8, std::ops::Range<usize>)> {
    layout.chunk_by(u8::eq).scan(0, |end, run| {
        *end += run.len();
        Some((run[0], *end - run.len()..*end))
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn dates_parse_only_in_their_one_spelling() {
        assert_eq!(Format::HttpDate.parse(b"Sun, 06 Nov 1994 08:49:37 GMT"), Some((784_111_777, 29)));
        assert_eq!(Format::IsoDate.parse(b"1994-11-06T08:49:37.5Z"), Some((784_111_777, 19)));
        assert_eq!(Format::BasicDate.parse(b"19941106T084937Z"), Some((784_111_777, 15)));
        assert_eq!(Format::HttpDate.parse(b"Mon, 06 Nov 1994 08:49:37 GMT"), None);
        for near_miss in
            ["2016-12-31T23:59:60", "2027-02-29T00:00:00", "1969-12-31T23:59:59", "1994-11-06t08:49:37"]
        {
            assert_eq!(Format::IsoDate.parse(near_miss.as_bytes()), None, "{near_miss}");
        }
    }
}
