//! The settings of the tiles' cache that a seed draws for the whole fleet.

use crate::draw::{one_in, pick};

/// In a response: the edge that the phone has it from.
pub(crate) const SERVED_BY: &str = "served-by";

#[derive(Debug)]
pub(crate) struct Caching {
    pub(crate) has_purge_list: bool,
    pub(crate) compresses: bool,
    pub(crate) terms: Terms,
}

/// What the operator has said of tiles that are not marked as public.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum Terms {
    Nothing,
    /// Every call has credentials, so this must share none of them.
    DefaultTtl,
    /// They are the same for all, and their URLs have a token that is ignored.
    Public,
}

impl Caching {
    pub(crate) fn draw() -> Self {
        Self {
            has_purge_list: one_in(2),
            compresses: one_in(3),
            terms: pick(&[Terms::Nothing, Terms::DefaultTtl, Terms::Public]),
        }
    }

    /// For the top of an edge's file.
    pub(crate) fn top_lines(&self) -> &'static str {
        if self.has_purge_list { "purge_list = 'purges'" } else { "" }
    }

    pub(crate) fn route_lines(&self, edge: usize) -> String {
        let terms = match self.terms {
            Terms::Nothing => "",
            Terms::DefaultTtl => "cache_default_ttl = '1h'",
            Terms::Public => "cache_is_public = true\ncache_ignores_query = ['token']",
        };
        format!(
            "cache = true
            compress = {}
            response_headers = {{ set = {{ {SERVED_BY} = '{edge}' }} }}
            {terms}",
            self.compresses
        )
    }
}
