//! Makes a backend's short HTTP/2 frames harmless, on their way from the socket to h2.
//!
//! h2 reads for as long as bytes come, and keeps each frame in some 250 bytes until its stream gathers it. So reading
//! pauses after a number of frames, and the streams get their turn.
//!
//! h2 also ends a connection at the 101st empty DATA frame in its life. Those are legal, and serve some backends as
//! heartbeats. Each is given a type that has no meaning, and so is ignored (RFC 9113 section 4.1).

const FRAMES_PER_TURN: usize = 128;
const HEADER_BYTES: usize = 9;
const DATA: u8 = 0;
const END_STREAM: u8 = 1;
const UNKNOWN_TYPE: u8 = 0xfe;

/// Follows the frames of one connection.
#[derive(Default)]
pub(super) struct ShortFrames {
    /// How much of the next header has passed.
    header_read: usize,
    /// How much of the frame's payload has yet to.
    payload: usize,
    /// How many have passed in this turn.
    frames: usize,
}

impl ShortFrames {
    /// Whether other tasks should run before the next read.
    pub(super) fn ends_turn(&mut self) -> bool {
        let is_over = self.frames >= FRAMES_PER_TURN;
        if is_over {
            self.frames = 0;
        }
        is_over
    }

    /// Takes the next bytes that were read. A frame is left as it is if they end within its first five.
    pub(super) fn pass(&mut self, mut bytes: &mut [u8]) {
        while !bytes.is_empty() {
            let mut passed = 1;
            if self.header_read == HEADER_BYTES {
                passed = self.payload.min(bytes.len());
                self.payload -= passed;
            } else {
                match (self.header_read, &mut *bytes) {
                    (0, [0, 0, 0, kind @ DATA, flags, ..]) if *flags & END_STREAM == 0 => {
                        *kind = UNKNOWN_TYPE
                    }
                    (..3, [byte, ..]) => self.payload = self.payload << 8 | usize::from(*byte),
                    _ => {}
                }
                self.header_read += 1;
            }
            if self.header_read == HEADER_BYTES && self.payload == 0 {
                (self.header_read, self.frames) = (0, self.frames + 1);
            }
            bytes = &mut bytes[passed..];
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_empty_data_frames_change_however_the_bytes_are_split() {
        let (empty, end) = ([0, 0, 0, DATA, 0, 0, 0, 0, 1], [0, 0, 0, DATA, END_STREAM, 0, 0, 0, 1]);
        let zeros = [&[0, 1, 2, DATA, 0, 0, 0, 0, 1][..], &[0; 258]].concat();
        let frames = [&zeros[..], &empty, &zeros, &end].concat();
        for split in 0..frames.len() {
            let (mut bytes, mut expected, mut filter) =
                (frames.clone(), frames.clone(), ShortFrames::default());
            let (first, second) = bytes.split_at_mut(split);
            filter.pass(first);
            filter.pass(second);
            if !(zeros.len() + 1..zeros.len() + 5).contains(&split) {
                expected[zeros.len() + 3] = UNKNOWN_TYPE;
            }
            assert_eq!(bytes, expected, "{split}");
        }
    }
}
