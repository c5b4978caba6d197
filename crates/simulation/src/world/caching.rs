//! The settings of the tiles' cache that a seed draws for the whole fleet.

use std::fs;

use crate::draw::{below, one_in, pick};
use crate::world::EDGES;
use crate::world::net::Node;

/// In a response: the edge that the phone has it from.
pub(crate) const SERVED_BY: &str = "served-by";

#[derive(Debug)]
pub(crate) struct Caching {
    pub(crate) has_purge_list: bool,
    /// Otherwise the list stays empty. An edge that starts takes each of its lines for new, which hides a forgotten purge.
    pub(crate) lists_purges: bool,
    pub(crate) is_shared: bool,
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
        let has_purge_list = !one_in(3);
        Self {
            has_purge_list,
            lists_purges: has_purge_list && !one_in(3),
            is_shared: has_purge_list && !one_in(3),
            compresses: one_in(3),
            terms: pick(&[Terms::Nothing, Terms::DefaultTtl, Terms::Public]),
        }
    }

    /// Writes a directory for each edge that may be put in another city, and one for none.
    pub(crate) fn write_directories() {
        for apart in 0..=EDGES {
            let line = |edge| {
                format!("{} {}\n", Node::Edge(edge).address(), if edge == apart { "ayr" } else { "bath" })
            };
            fs::write(format!("directory-{apart}"), String::from_iter((0..EDGES).map(line)))
                .expect("the folder can be written in");
        }
    }

    /// For the top of an edge's file. The edges' directories often disagree.
    pub(crate) fn top_lines(&self) -> String {
        let apart = if one_in(4) { below(EDGES) } else { EDGES };
        match (self.has_purge_list, self.is_shared) {
            (true, true) => {
                format!("purge_list = 'purges'\nshare_cache = true\ndirectory = '../directory-{apart}'")
            }
            (true, false) => "purge_list = 'purges'".into(),
            (false, _) => String::new(),
        }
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
