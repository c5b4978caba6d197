//! State that an idle connection keeps in one short block, in place of a few hundred.

use serde::Serialize;
use serde::de::DeserializeOwned;

/// Most packed states are shorter.
const USUAL_BYTES: usize = 4096;

/// The bytes never leave the process, so their format is free to change.
pub(crate) enum Packable<T> {
    Open(Box<T>),
    Packed {
        bytes: Box<[u8]>,
        /// Through this pointer, a program that never packs has no code to unpack.
        unpack: fn(&[u8]) -> Box<T>,
    },
}

impl<T> Packable<T> {
    pub(crate) fn new(state: T) -> Self {
        Self::Open(Box::new(state))
    }

    /// The state, unless it is packed.
    #[inline]
    pub(crate) fn peek(&self) -> Option<&T> {
        match self {
            Self::Open(state) => Some(state),
            Self::Packed { .. } => None,
        }
    }

    #[inline]
    pub(crate) fn open(&mut self) -> &mut T {
        if let Self::Packed { bytes, unpack } = self {
            *self = Self::Open(unpack(bytes));
        }
        match self {
            Self::Open(state) => state,
            Self::Packed { .. } => unreachable!("it has just been unpacked"),
        }
    }
}

impl<T: Serialize + DeserializeOwned> Packable<T> {
    pub(crate) fn pack(&mut self) {
        let Self::Open(state) = self else { return };
        let bytes =
            postcard::to_extend(state, Vec::with_capacity(USUAL_BYTES)).expect("each list has a length");
        *self = Self::Packed {
            // An allocator may shrink a block without freeing any of it.
            bytes: bytes.as_slice().into(),
            unpack: |bytes| postcard::from_bytes(bytes).expect("these bytes were made from this type"),
        };
    }
}

/// The bytes hold minting keys, which are never shown.
impl<T: std::fmt::Debug> std::fmt::Debug for Packable<T> {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        self.peek().fmt(f)
    }
}
