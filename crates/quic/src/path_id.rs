//! The number of one of a connection's paths (RFC 10069).

/// How many paths a connection keeps state for at once: two in use, and one that is opening or closing.
pub(crate) const MAX_PATHS: usize = 3;

/// It is part of each packet's nonce, so no connection uses one twice.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct PathId(pub(crate) u32);

impl PathId {
    /// The handshake's path, and the only one of a connection without the extension.
    pub(crate) const FIRST: Self = Self(0);
    /// Our `initial_max_path_id`.
    pub(crate) const INITIAL_MAX: Self = Self(MAX_PATHS as u32 - 1);
}

impl From<PathId> for u64 {
    fn from(id: PathId) -> Self {
        id.0.into()
    }
}
