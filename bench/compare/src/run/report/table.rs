//! A Markdown table that also lines up as plain text.

use std::fmt::{self, Display};

/// Its lines, the heading first.
pub(super) struct Table(Vec<Vec<String>>);

impl Table {
    pub(super) fn new(heading: impl IntoIterator<Item: ToString>) -> Self {
        Self(vec![heading.into_iter().map(|cell| cell.to_string()).collect()])
    }

    pub(super) fn push(&mut self, first: impl ToString, rest: impl IntoIterator<Item = String>) {
        self.0.push([first.to_string()].into_iter().chain(rest).collect());
    }
}

impl Display for Table {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let width = |column: usize| self.0.iter().map(|line| line[column].len()).max().unwrap_or(0);
        let widths: Vec<_> = (0..self.0[0].len()).map(width).collect();
        let rule = widths.iter().map(|&width| "-".repeat(width)).collect();
        for line in [&self.0[0], &rule].into_iter().chain(&self.0[1..]) {
            line.iter().zip(&widths).try_for_each(|(cell, width)| write!(f, "| {cell:width$} "))?;
            writeln!(f, "|")?;
        }
        Ok(())
    }
}
