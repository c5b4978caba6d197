//! The three libraries behind one call. `journal/compression.md` has the measurements behind their levels.

use std::io::{self, Write};
use std::mem::take;

use brotli::CompressorWriter;
use bytes::Bytes;
use flate2::Compression;
use flate2::write::GzEncoder;

use crate::offer::Coding;

/// 256 KiB. The window is memory at both ends.
const WINDOW_LOG: u32 = 18;

#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Effort {
    /// For a body that is sent once.
    Quick,
    /// For one that the cache keeps.
    Thorough,
}

/// What follows the bytes that an encoder is given.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Then {
    More,
    /// The client must be able to decode them before more come.
    Flush,
    End,
}

/// It takes its memory when it is first used, and so on the thread that does the work.
pub(super) struct Encoder {
    coding: Coding,
    effort: Effort,
    length: Option<u64>,
    library: Option<Library>,
}

enum Library {
    Gzip(Box<GzEncoder<Vec<u8>>>),
    Brotli(Box<CompressorWriter<Vec<u8>>>),
    Zstd(zstd::Encoder<'static, Vec<u8>>),
}

impl Effort {
    /// The codings from the one that serves it best.
    pub(crate) fn order(self) -> [Coding; 3] {
        match self {
            Self::Quick => [Coding::Zstd, Coding::Brotli, Coding::Gzip],
            Self::Thorough => [Coding::Brotli, Coding::Zstd, Coding::Gzip],
        }
    }

    fn level(self, coding: Coding) -> u8 {
        match (self, coding) {
            (Self::Quick, Coding::Gzip) => 2,
            (Self::Quick, Coding::Brotli) => 2,
            (Self::Quick, Coding::Zstd) => 3,
            (Self::Thorough, Coding::Gzip) => 6,
            (Self::Thorough, Coding::Brotli) => 5,
            (Self::Thorough, Coding::Zstd) => 6,
        }
    }
}

impl Encoder {
    /// `length` must be the body's, if it is given.
    pub(super) fn new(coding: Coding, effort: Effort, length: Option<u64>) -> Self {
        Self { coding, effort, length, library: None }
    }

    /// Gives the coded bytes that are ready.
    pub(super) fn encode(&mut self, pieces: &[Bytes], then: Then) -> io::Result<Bytes> {
        let mut library = match self.library.take() {
            Some(library) => library,
            None => self.open()?,
        };
        for piece in pieces {
            library.writer().write_all(piece)?;
        }
        match then {
            Then::More => {}
            Then::Flush => library.writer().flush()?,
            Then::End => return library.finish().map(Bytes::from),
        }
        Ok(take(self.library.insert(library).output()).into())
    }

    fn open(&self) -> io::Result<Library> {
        let level = self.effort.level(self.coding);
        Ok(match self.coding {
            Coding::Gzip => Library::Gzip(GzEncoder::new(Vec::new(), Compression::new(level.into())).into()),
            Coding::Brotli => {
                Library::Brotli(CompressorWriter::new(Vec::new(), 4096, level.into(), WINDOW_LOG).into())
            }
            Coding::Zstd => {
                let mut encoder = zstd::Encoder::new(Vec::new(), level.into())?;
                encoder.set_pledged_src_size(self.length)?;
                encoder.window_log(WINDOW_LOG)?;
                Library::Zstd(encoder)
            }
        })
    }
}

impl Library {
    fn writer(&mut self) -> &mut dyn Write {
        match self {
            Self::Gzip(encoder) => encoder,
            Self::Brotli(encoder) => encoder,
            Self::Zstd(encoder) => encoder,
        }
    }

    fn output(&mut self) -> &mut Vec<u8> {
        match self {
            Self::Gzip(encoder) => encoder.get_mut(),
            Self::Brotli(encoder) => encoder.get_mut(),
            Self::Zstd(encoder) => encoder.get_mut(),
        }
    }

    fn finish(self) -> io::Result<Vec<u8>> {
        match self {
            Self::Gzip(encoder) => encoder.finish(),
            Self::Brotli(encoder) => encoder.finish(),
            Self::Zstd(encoder) => encoder.finish(),
        }
    }
}
