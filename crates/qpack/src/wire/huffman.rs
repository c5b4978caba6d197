//! The Huffman code of RFC 7541 appendix B.
//!
//! The code is canonical, so every table here is derived from the code lengths at compile time.

/// The coded length of `text`, in bits and without padding.
pub(crate) fn bit_len(text: &[u8]) -> usize {
    text.iter().map(|&byte| usize::from(LENGTHS[usize::from(byte)])).sum()
}

/// Appends the code for `text`, padded to a whole byte.
pub(crate) fn encode(text: &[u8], out: &mut Vec<u8>) {
    let (mut pending, mut count) = (0u64, 0);
    for &byte in text {
        let (code, len) = code(byte);
        pending = pending << len | code;
        count += len;
        if count >= 32 {
            count -= 32;
            out.extend_from_slice(&((pending >> count) as u32).to_be_bytes());
        }
    }
    let padded = (pending << (32 - count)) as u32 | u32::MAX >> count;
    out.extend_from_slice(&padded.to_be_bytes());
    out.truncate(out.len() - 4 + count.div_ceil(8) as usize);
}

/// Appends the text that `coded` stands for. `None` if it is badly padded or holds the
/// end-of-string symbol (RFC 7541 section 5.2).
pub(crate) fn decode(mut coded: &[u8], out: &mut Vec<u8>) -> Option<()> {
    // One spare byte lets every step write a pair and keep only what is real.
    let mut end = out.len();
    out.resize(end + coded.len() * 8 / SHORTEST + 1, 0);
    let (mut window, mut count) = (0u64, 0);
    loop {
        if count < 32 {
            if let Some((word, rest)) = coded.split_first_chunk() {
                window |= u64::from(u32::from_be_bytes(*word)) << (32 - count);
                (count, coded) = (count + 32, rest);
            } else {
                for &byte in std::mem::take(&mut coded) {
                    window |= u64::from(byte) << (56 - count);
                    count += 8;
                }
            }
        }
        let step = STEPS[(window >> (64 - STEP_BITS)) as usize];
        let len = if step.symbols > 0 && u32::from(step.len) <= count {
            out[end..end + 2].copy_from_slice(&step.text);
            end += usize::from(step.symbols);
            step.len.into()
        } else if count < 8 && window == !(u64::MAX >> count) {
            out.truncate(end);
            return Some(());
        } else {
            let (byte, len) = symbol(window).filter(|&(_, len)| len <= count)?;
            out[end] = byte;
            end += 1;
            len
        };
        window <<= len;
        count -= len;
    }
}

/// The code for one byte, and its length in bits.
pub(crate) fn code(byte: u8) -> (u64, u32) {
    (CODE.codes[usize::from(byte)].into(), LENGTHS[usize::from(byte)].into())
}

/// The byte whose code starts `window`, and the length of that code. `None` for end-of-string.
pub(crate) const fn symbol(window: u64) -> Option<(u8, u32)> {
    let mut len = SHORTEST;
    loop {
        let rank = (window >> (64 - len)) as u32 - CODE.first_code[len];
        if rank < CODE.count[len] {
            let symbol = CODE.symbols[(CODE.first_rank[len] + rank) as usize];
            return if symbol > 255 { None } else { Some((symbol as u8, len as u32)) };
        }
        len += 1;
    }
}

const SHORTEST: usize = 5;
const LONGEST: usize = 30;
const STEP_BITS: u32 = 13;

/// A canonical code: symbols take consecutive codes in order of length, then of value.
struct Code {
    codes: [u32; 257],
    symbols: [u16; 257],
    first_code: [u32; LONGEST + 1],
    first_rank: [u32; LONGEST + 1],
    count: [u32; LONGEST + 1],
}

static CODE: Code = {
    let zeros = [0; LONGEST + 1];
    let mut table =
        Code { codes: [0; 257], symbols: [0; 257], first_code: zeros, first_rank: zeros, count: zeros };
    let (mut len, mut code, mut rank) = (SHORTEST, 0, 0);
    while len <= LONGEST {
        (table.first_code[len], table.first_rank[len]) = (code, rank);
        let mut symbol = 0;
        while symbol < LENGTHS.len() {
            if LENGTHS[symbol] as usize == len {
                table.codes[symbol] = code;
                table.symbols[rank as usize] = symbol as u16;
                table.count[len] += 1;
                (code, rank) = (code + 1, rank + 1);
            }
            symbol += 1;
        }
        (len, code) = (len + 1, code << 1);
    }
    table
};

/// The whole symbols, at most two, at the start of a window of `STEP_BITS` bits.
#[derive(Clone, Copy)]
struct Step {
    text: [u8; 2],
    symbols: u8,
    len: u8,
}

static STEPS: [Step; 1 << STEP_BITS] = {
    let mut steps = [Step { text: [0; 2], symbols: 0, len: 0 }; 1 << STEP_BITS];
    let mut bits = 0;
    while bits < steps.len() {
        let step = &mut steps[bits];
        while step.symbols < 2 {
            match symbol((bits as u64) << (64 - STEP_BITS) << step.len) {
                Some((byte, len)) if step.len as u32 + len <= STEP_BITS => {
                    step.text[step.symbols as usize] = byte;
                    step.symbols += 1;
                    step.len += len as u8;
                }
                _ => break,
            }
        }
        bits += 1;
    }
    steps
};

/// The code length of each byte, then of the end-of-string symbol.
#[rustfmt::skip]
static LENGTHS: [u8; 257] = [
    13, 23, 28, 28, 28, 28, 28, 28, 28, 24, 30, 28, 28, 30, 28, 28,
    28, 28, 28, 28, 28, 28, 30, 28, 28, 28, 28, 28, 28, 28, 28, 28,
    6, 10, 10, 12, 13, 6, 8, 11, 10, 10, 8, 11, 8, 6, 6, 6,
    5, 5, 5, 6, 6, 6, 6, 6, 6, 6, 7, 8, 15, 6, 12, 10,
    13, 6, 7, 7, 7, 7, 7, 7, 7, 7, 7, 7, 7, 7, 7, 7,
    7, 7, 7, 7, 7, 7, 7, 7, 8, 7, 8, 13, 19, 13, 14, 6,
    15, 5, 6, 5, 6, 5, 6, 6, 6, 5, 7, 7, 6, 6, 6, 5,
    6, 7, 6, 5, 5, 6, 7, 7, 7, 7, 7, 15, 11, 14, 13, 28,
    20, 22, 20, 20, 22, 22, 22, 23, 22, 23, 23, 23, 23, 23, 24, 23,
    24, 24, 22, 23, 24, 23, 23, 23, 23, 21, 22, 23, 22, 23, 23, 24,
    22, 21, 20, 22, 22, 23, 23, 21, 23, 22, 22, 24, 21, 22, 23, 23,
    21, 21, 22, 21, 23, 22, 23, 23, 20, 22, 22, 22, 23, 22, 22, 23,
    26, 26, 20, 19, 22, 23, 22, 25, 26, 26, 26, 27, 27, 26, 24, 25,
    19, 21, 26, 27, 27, 26, 27, 24, 21, 21, 26, 26, 28, 27, 27, 27,
    20, 24, 20, 21, 22, 21, 21, 23, 22, 22, 25, 25, 24, 24, 26, 23,
    26, 27, 26, 26, 27, 27, 27, 27, 27, 28, 27, 27, 27, 27, 27, 26,
    30,
];

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    fn decoded(coded: &[u8]) -> Option<Vec<u8>> {
        let mut text = Vec::new();
        decode(coded, &mut text).map(|()| text)
    }

    #[test]
    fn matches_the_example_of_rfc_7541() {
        let mut coded = Vec::new();
        encode(b"www.example.com", &mut coded);
        assert_eq!(coded, b"\xf1\xe3\xc2\xe5\xf2\x3a\x6b\xa0\xab\x90\xf4\xff");
    }

    #[test]
    fn bad_padding_and_end_of_string_are_rejected() {
        assert_eq!(decoded(&[0b0001_1111]).unwrap(), b"a");
        assert_eq!(decoded(&[0b0001_1110]), None);
        assert_eq!(decoded(&[0b0001_1111, 0xff]), None);
        assert_eq!(decoded(&[0xff; 4]), None);
    }

    /// Section 5.2 to the letter, a bit at a time.
    fn decoded_slowly(coded: &[u8]) -> Option<Vec<u8>> {
        let (mut text, mut pending, mut len) = (Vec::new(), 0, 0);
        for bit in coded.iter().flat_map(|byte| (0..8).rev().map(move |at| byte >> at & 1)) {
            (pending, len) = (pending << 1 | u64::from(bit), len + 1);
            if let Some(byte) = (0..=u8::MAX).find(|&byte| code(byte) == (pending, len)) {
                text.push(byte);
                (pending, len) = (0, 0);
            }
        }
        (len < 8 && pending == (1 << len) - 1).then_some(text)
    }

    #[test]
    fn every_input_of_up_to_two_bytes_is_read_as_the_rfc_says() {
        for pair in (0..=u16::MAX).map(u16::to_be_bytes) {
            assert_eq!(decoded(&pair), decoded_slowly(&pair));
            assert_eq!(decoded(&pair[..1]), decoded_slowly(&pair[..1]));
        }
        assert_eq!(decoded(&[]).unwrap(), b"");
    }

    proptest! {
        #[test]
        fn any_ending_is_read_as_the_rfc_says(
            text in "[ -~]{0,40}",
            cut in 0..3usize,
            ending in prop::collection::vec(prop_oneof![Just(0xff), Just(0), any::<u8>()], 0..6),
        ) {
            let mut coded = Vec::new();
            encode(text.as_bytes(), &mut coded);
            coded.truncate(coded.len().saturating_sub(cut));
            coded.extend(ending);
            prop_assert_eq!(decoded(&coded), decoded_slowly(&coded));
        }

        #[test]
        fn any_bytes_round_trip(text: Vec<u8>) {
            let mut coded = Vec::new();
            encode(&text, &mut coded);
            prop_assert_eq!(coded.len(), bit_len(&text).div_ceil(8));
            prop_assert_eq!(decoded(&coded), Some(text));
        }
    }
}
