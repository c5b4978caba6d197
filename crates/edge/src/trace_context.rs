//! The `traceparent` header of W3C Trace Context.

use std::fmt;

pub(crate) const TRACEPARENT: &str = "traceparent";
/// The flag of a trace that its client records.
pub(crate) const SAMPLED: u8 = 1;

#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) struct TraceParent {
    pub(crate) trace_id: u128,
    pub(crate) parent_id: u64,
    pub(crate) flags: u8,
}

impl TraceParent {
    /// Section 3.2. A later version may add fields, and starts with the same.
    pub(crate) fn read(value: &[u8]) -> Option<Self> {
        let mut fields = value.trim_ascii().split(|&byte| byte == b'-');
        let mut number = |digits: usize| {
            let field =
                fields.next().filter(|it| it.len() == digits && it.iter().all(u8::is_ascii_hexdigit))?;
            u128::from_str_radix(str::from_utf8(field).ok()?, 16).ok()
        };
        let version = number(2)?;
        let parent = Self { trace_id: number(32)?, parent_id: number(16)? as u64, flags: number(2)? as u8 };
        let has_known_form = match version {
            0 => fields.next().is_none(),
            0xff => false,
            _ => true,
        };
        (has_known_form && parent.trace_id != 0 && parent.parent_id != 0).then_some(parent)
    }
}

impl fmt::Display for TraceParent {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "00-{:032x}-{:016x}-{:02x}", self.trace_id, self.parent_id, self.flags)
    }
}

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::{RngExt, SeedableRng};

    use super::*;

    const EXAMPLE: &str = "00-4bf92f3577b34da6a3ce929d0e0e4736-00f067aa0ba902b7-01";

    #[test]
    fn only_the_standards_forms_are_read() {
        let read = |text: &str| TraceParent::read(text.as_bytes()).map(|parent| parent.to_string());
        assert_eq!(read(EXAMPLE).as_deref(), Some(EXAMPLE));
        assert_eq!(read(&format!("cc{}-more", &EXAMPLE[2..])).as_deref(), Some(EXAMPLE));
        for wrong in [
            format!("{EXAMPLE}-more"),
            format!("ff{}", &EXAMPLE[2..]),
            EXAMPLE.replace("4bf92f3577b34da6a3ce929d0e0e4736", &"0".repeat(32)),
            EXAMPLE.replace("00f067aa0ba902b7", &"0".repeat(16)),
            EXAMPLE.replace("-4b", "-+b"),
            EXAMPLE[..52].into(),
        ] {
            assert_eq!(read(&wrong), None, "{wrong}");
        }
    }

    #[test]
    fn whatever_is_read_of_a_damaged_header_is_written_as_it_stood() {
        let mut random = StdRng::seed_from_u64(1);
        for _ in 0..100_000 {
            let mut text = EXAMPLE.as_bytes().to_vec();
            for _ in 0..random.random_range(1..3) {
                let at = random.random_range(0..text.len());
                text.splice(
                    at..at + random.random_range(0..2),
                    random.random_bool(0.8).then(|| random.random()),
                );
            }
            if let Some(parent) = TraceParent::read(&text) {
                assert!(parent.to_string().as_bytes()[2..].eq_ignore_ascii_case(&text.trim_ascii()[2..55]));
            }
        }
    }
}
