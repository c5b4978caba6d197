//! Which content codings a request lets the edge apply to its response (RFC 9110 section 12.5.3).

use http::Method;
use larkwire_h3::Field;

use crate::fields::Fields;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Coding {
    Gzip,
    Brotli,
    Zstd,
}

/// What a request on a route with `compress` says, as its client sent it.
#[derive(Clone, Copy)]
pub(crate) struct Offer {
    /// Whether each of [`Coding::ALL`] is among those that it likes best.
    liked: [bool; Coding::ALL.len()],
    pub(crate) has_credentials: bool,
    /// It asks whether a response with a weak tag still holds, as it would of one that the edge has compressed.
    pub(crate) has_weak_tag: bool,
}

impl Coding {
    pub(crate) const ALL: [Self; 3] = [Self::Gzip, Self::Brotli, Self::Zstd];

    pub(crate) fn name(self) -> &'static str {
        match self {
            Self::Gzip => "gzip",
            Self::Brotli => "br",
            Self::Zstd => "zstd",
        }
    }
}

impl Offer {
    pub(crate) fn of(method: &Method, fields: &[Field], has_credentials: bool) -> Self {
        // A range is of the plain bytes, and a HEAD is how a client learns their length.
        let wants_plain = *method == Method::HEAD || fields.has("range") || forbids_transforms(fields);
        Self {
            liked: if wants_plain { Default::default() } else { Self::liked(fields) },
            has_credentials,
            has_weak_tag: fields.list("if-none-match").any(|tag| tag.starts_with(b"W/")),
        }
    }

    pub(crate) fn only(coding: Coding, has_credentials: bool) -> Self {
        Self { liked: Coding::ALL.map(|it| it == coding), has_credentials, has_weak_tag: false }
    }

    /// Whether the start that a request's `range` goes on from may be of compressed bytes. Only a strong tag rules that out.
    pub(crate) fn may_resume_coded(fields: &[Field]) -> bool {
        fields.values("if-range").any(|validator| !validator.starts_with(b"\""))
            && Self::liked(fields).contains(&true)
    }

    fn liked(fields: &[Field]) -> [bool; Coding::ALL.len()] {
        let weight_of = |name: &str| weight(fields.list("accept-encoding"), name.as_bytes());
        let weights = Coding::ALL.map(|coding| match weight_of(coding.name()) {
            Some(stated) => stated,
            // Those who send a wildcard mean the codings of their day.
            None if coding == Coding::Gzip => weight_of("*").unwrap_or(0.0),
            None => 0.0,
        });
        let best = weights.into_iter().fold(weight_of("identity").unwrap_or(0.0), f32::max);
        weights.map(|weight| weight > 0.0 && weight == best)
    }

    /// The first in the edge's own `order` of those that the client likes best.
    pub(crate) fn choose(&self, order: [Coding; 3]) -> Option<Coding> {
        order.into_iter().find(|&coding| self.liked[coding as usize])
    }
}

/// The weight that the `items` of an `accept-encoding` give to `name`, if they have it.
pub(crate) fn weight<'a>(mut items: impl Iterator<Item = &'a [u8]>, name: &[u8]) -> Option<f32> {
    items.find_map(|item| {
        let mut parts = str::from_utf8(item).ok()?.split([';', '=']).map(str::trim);
        let is_named = parts.next()?.as_bytes().eq_ignore_ascii_case(name);
        is_named.then(|| parts.nth(1).map_or(1.0, |weight| weight.parse().unwrap_or(0.0)))
    })
}

/// RFC 9111 sections 5.2.1.6 and 5.2.2.6.
pub(crate) fn forbids_transforms(fields: &(impl Fields + ?Sized)) -> bool {
    fields.list("cache-control").any(|directive| directive.eq_ignore_ascii_case(b"no-transform"))
}
