//! Escapes text for HTML and SVG.

use std::fmt::{self, Display, Write};

/// Displays a string so that HTML and SVG take it for text.
pub(super) struct Text<'a>(pub(super) &'a str);

impl Display for Text<'_> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.chars().try_for_each(|character| match character {
            '&' => f.write_str("&amp;"),
            '<' => f.write_str("&lt;"),
            '>' => f.write_str("&gt;"),
            '"' => f.write_str("&quot;"),
            // XML has no way to write most of these.
            control if control.is_control() => f.write_char(' '),
            other => f.write_char(other),
        })
    }
}
