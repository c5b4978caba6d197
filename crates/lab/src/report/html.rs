//! The report as one web page, with no scripts and nothing loaded from outside.

use std::fmt::{self, Display};

use super::markup::Text;
use super::text::COUNTERS;
use super::{Chart, NEVER_MS, Report, WINDOW, Window, grouped, wait_text};

struct Page<'a> {
    title: &'a str,
    report: &'a Report,
}

impl Report {
    /// A self-contained web page: the text report, with distributions of waits and the run over time.
    pub fn to_html(&self, title: &str) -> String {
        Page { title, report: self }.to_string()
    }

    fn charts(&self) -> Vec<Chart> {
        let window = WINDOW.as_secs_f64();
        let markers: Vec<_> = self.markers.iter().map(|m| (m.at_ms as f64 / 1e3, m.label.clone())).collect();
        let end = self.windows.last().map_or(0.0, |last| last.at_ms as f64 / 1e3 + window);
        let end = markers.iter().fold(end, |end, marker| marker.0.max(end));
        // Each window is a level step. One with nothing to measure is left out.
        let line = |name: &str, value: fn(&Window) -> f64| {
            let steps = self.windows.iter().map(|w| (w.at_ms as f64 / 1e3, value(w)));
            let steps = steps.filter(|&(_, value)| value > 0.0 && value < NEVER_MS);
            (name.to_owned(), steps.flat_map(|(at, value)| [(at, value), (at + window, value)]).collect())
        };

        // Nearly all interactive requests are rides, so the two lines would hide each other.
        let classes = self.classes().filter(|(name, _)| *name != "interactive");
        let mut charts = vec![Chart::waits("How long requests waited", classes)];
        if self.header_bytes.raw_median > 0 {
            let lines = vec![
                line("sent, median", |w| w.header_bytes.median as f64),
                line("sent, mean", |w| w.header_bytes.mean),
                line("uncompressed, median", |w| w.header_bytes.raw_median as f64),
            ];
            charts.push(Chart::over_time("Header bytes per request", "Bytes", end, lines, markers.clone()));
        }
        if self.interactive_ms.count > 0 {
            let lines = vec![line("interactive, p99", |w| w.interactive_p99_ms)];
            let unanswered = self.windows.iter().filter(|w| w.interactive_p99_ms >= NEVER_MS);
            let unanswered =
                unanswered.map(|w| ((w.at_ms as f64 / 1e3) + window / 2.0, "over 1% unanswered".into()));
            let markers = unanswered.chain(markers).collect();
            charts.push(Chart::over_time("Wait by when requests started", "Wait, ms", end, lines, markers));
        }
        charts
    }
}

impl Display for Page<'_> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(
            f,
            r#"<!doctype html>
<html lang="en">
<meta charset="utf-8">
<meta name="viewport" content="width=device-width, initial-scale=1">
<meta http-equiv="Content-Security-Policy" content="default-src 'none'; style-src 'unsafe-inline'">
<title>{title}</title>
<style>
{style}</style>
<h1>{title}</h1>
<table>
<caption>Wait for the whole answer, in ms. Interactive requests are the rides and payments together.</caption>
<tr><td><th>requests<th>median<th>p99<th>p99.9<th>longest"#,
            title = Text(self.title),
            style = include_str!("page.css"),
        )?;
        for (name, waits) in self.report.rows() {
            let cells = [waits.p50, waits.p99, waits.p999, waits.max].map(wait_text).join("<td>");
            writeln!(f, r#"<tr><th scope="row">{name}<td>{}<td>{cells}"#, grouped(waits.count))?;
        }
        f.write_str("</table>\n")?;
        let (details, main): (Vec<_>, _) = self.report.findings().partition(|(topic, _)| *topic == COUNTERS);
        list(f, main)?;
        self.report.charts().iter().try_for_each(|chart| chart.fmt(f))?;
        list(f, details)
    }
}

fn list(f: &mut fmt::Formatter<'_>, findings: Vec<(&str, Vec<String>)>) -> fmt::Result {
    f.write_str("<dl>\n")?;
    for (topic, lines) in findings {
        writeln!(f, "<dt>{topic}")?;
        lines.iter().try_for_each(|line| writeln!(f, "<dd>{}", Text(line)))?;
    }
    f.write_str("</dl>\n")
}
