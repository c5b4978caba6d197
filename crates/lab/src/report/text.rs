//! The report in words, for a terminal.

use std::fmt;

use super::{Report, WINDOW, grouped, wait_text};

/// The heading of the counts that only a specialist needs.
pub(super) const COUNTERS: &str = "Counters";

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(f, "Wait for the whole answer, in ms (interactive = rides and payments)")?;
        let width = self.rows().map(|(name, _)| name.len()).fold(18, usize::max);
        writeln!(f, "  {:<width$}{:>11}{:>11}{:>11}{:>11}", "", "requests", "median", "p99", "p99.9")?;
        for (name, waits) in self.rows() {
            let [p50, p99, p999] = [waits.p50, waits.p99, waits.p999].map(wait_text);
            writeln!(f, "  {name:<width$}{:>11}{p50:>11}{p99:>11}{p999:>11}", grouped(waits.count))?;
        }
        for (topic, lines) in self.findings() {
            writeln!(f, "\n{topic}")?;
            for line in lines {
                // A reason can quote a peer, which must not get to steer the terminal.
                writeln!(f, "  {}", line.replace(char::is_control, " "))?;
            }
        }
        Ok(())
    }
}

impl Report {
    /// Everything but the waits, as sentences under headings.
    pub(super) fn findings(&self) -> impl Iterator<Item = (&'static str, Vec<String>)> {
        let events = self.markers.iter().map(|m| format!("{:.1} s: {}", m.at_ms as f64 / 1e3, m.label));
        let counters =
            self.counters.iter().map(|(name, n)| format!("{}: {}", name.replace('_', " "), grouped(*n)));
        let topics = [
            ("Notes", self.notes.clone()),
            ("Requests", self.request_findings()),
            ("Headers", self.header_findings()),
            ("Payments", self.payment_findings()),
            ("Link", self.link_findings()),
            ("Events", events.collect()),
            (COUNTERS, counters.collect()),
        ];
        topics.into_iter().filter(|(_, lines)| !lines.is_empty())
    }

    fn request_findings(&self) -> Vec<String> {
        let right = self.requests.saturating_sub(self.failed + self.wrong + self.unfinished + self.cancelled);
        let [sent, right, failed, wrong, unfinished] =
            [self.requests, right, self.failed, self.wrong, self.unfinished].map(grouped);
        let summary = format!(
            "{sent} sent: {right} answered correctly, {failed} failed, {wrong} wrong, {unfinished} unfinished"
        );
        let reasons =
            self.failures.iter().map(|(reason, count)| format!("{} failed: {reason}", grouped(*count)));
        let cancelled = (self.cancelled > 0)
            .then(|| format!("{} were cancelled by the app, and waited until then", grouped(self.cancelled)));
        std::iter::once(summary).chain(cancelled).chain(reasons).collect()
    }

    fn header_findings(&self) -> Vec<String> {
        let headers = self.header_bytes;
        if headers.raw_median == 0 {
            return Vec::new();
        }
        let mut lines = vec![format!(
            "The median request has {} bytes of headers, sent as {} ({:.1}%); the mean sent is {:.1}",
            grouped(headers.raw_median),
            grouped(headers.median),
            100.0 * headers.median as f64 / headers.raw_median as f64,
            headers.mean,
        )];
        lines.extend(self.windows.iter().max_by_key(|window| window.header_bytes.median).map(|worst| {
            let (from, median) = (worst.at_ms / 1000, grouped(worst.header_bytes.median));
            format!("In the worst {WINDOW:?}, from {from}s on, the median was {median}")
        }));
        lines.push(format!(
            "On any one connection, at most {} streams waited for the table, and the decoder held {} bytes",
            self.blocked_streams_peak,
            grouped(self.decoder_bytes_peak),
        ));
        lines
    }

    fn payment_findings(&self) -> Vec<String> {
        let Some(payments) = self.payments else { return Vec::new() };
        let counts = [
            (Some(payments.sent), "sent"),
            (Some(payments.answered), "answered"),
            (payments.executed, "executed by the backend"),
            (payments.executed_twice, "executed twice"),
        ];
        let known = counts.iter().filter_map(|(count, what)| Some(format!("{} {what}", grouped((*count)?))));
        vec![known.collect::<Vec<_>>().join(", ")]
    }

    fn link_findings(&self) -> Vec<String> {
        let [up, down] = [self.link_bytes.up, self.link_bytes.down].map(|bytes| bytes as f64 / 1e6);
        let line =
            format!("{up:.2} MB up and {down:.2} MB down, with acknowledgements and every resent byte");
        let second = self
            .link_bytes
            .second
            .map(|bytes| format!("{:.2} MB of that on the second network", bytes as f64 / 1e6));
        (up + down > 0.0).then_some(line).into_iter().chain(second).collect()
    }
}
