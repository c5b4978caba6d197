//! Line charts as SVG that needs no script, font or style sheet from outside.

use std::fmt::{self, Display};

use super::markup::Text;
use super::{Waits, grouped};

const WIDTH: f64 = 780.0;
const HEIGHT: f64 = 380.0;
/// The edges of the plotting area. The legend is to its right.
const LEFT: f64 = 68.0;
const RIGHT: f64 = 590.0;
const TOP: f64 = 44.0;
const BOTTOM: f64 = 328.0;
/// Okabe and Ito's colours, which colour-blind readers can tell apart, with grey for their yellow.
const COLOURS: [&str; 8] =
    ["#0072b2", "#d55e00", "#009e73", "#cc79a7", "#e69f00", "#56b4e9", "#000000", "#8c8c8c"];

/// A chart with a logarithmic vertical axis. It displays as an `<svg>` element, which is also a whole file.
#[derive(Debug, Clone)]
pub struct Chart {
    title: String,
    x_label: &'static str,
    y_label: &'static str,
    /// Positions and labels. The first is at 0, and the last ends the axis.
    x_ticks: Vec<(f64, String)>,
    lines: Vec<Line>,
    markers: Vec<(f64, String)>,
}

/// A name and its points.
pub(super) type Line = (String, Vec<(f64, f64)>);

impl Chart {
    /// Distributions of waits, with the tail stretched so that each further nine takes the same room.
    ///
    /// A line stops where the requests with no right answer begin.
    pub fn waits<'a>(title: &str, all: impl IntoIterator<Item = (&'a str, &'a Waits)>) -> Self {
        let points = |waits: &Waits| waits.curve.iter().map(|&(ms, slower)| (-slower.log10(), ms)).collect();
        let lines: Vec<Line> = all.into_iter().map(|(name, waits)| (name.into(), points(waits))).collect();
        let nines = lines.iter().flat_map(|line| &line.1).fold(2.0, |most, point| point.0.max(most)).ceil();
        let percentile =
            |n: usize| (n as f64, format!("{:.*}%", n.max(2) - 2, 100.0 - 100.0 / 10f64.powi(n as i32)));
        let mut x_ticks: Vec<_> = (0..=nines as usize).map(percentile).collect();
        x_ticks.insert(1, (2f64.log10(), "50%".into()));
        let (x_label, y_label) = ("Percentile of requests", "Wait, ms");
        Self { title: title.into(), x_label, y_label, x_ticks, lines, markers: Vec::new() }
    }

    /// Values over a run of `seconds`, with events marked.
    pub(super) fn over_time(
        title: &str,
        y_label: &'static str,
        seconds: f64,
        lines: Vec<Line>,
        markers: Vec<(f64, String)>,
    ) -> Self {
        let step = round_numbers(1.0).find(|step| step * 10.0 >= seconds).unwrap_or(seconds);
        let ticks = (0..=(seconds / step).ceil().max(1.0) as u32).map(|n| f64::from(n) * step);
        let x_ticks = ticks.map(|at| (at, grouped(at as u64))).collect();
        Self { title: title.into(), x_label: "Seconds into the run", y_label, x_ticks, lines, markers }
    }

    /// Round numbers that span every point.
    fn y_ticks(&self) -> Vec<f64> {
        let values = || self.lines.iter().flat_map(|line| &line.1).map(|point| point.1.max(1.0));
        let (least, most) = (values().reduce(f64::min).unwrap_or(1.0), values().fold(1.0, f64::max));
        let first = round_numbers(1.0).take_while(|&tick| tick <= least).last().unwrap_or(1.0);
        let mut ticks: Vec<_> = round_numbers(first).take_while(|&tick| tick <= most).collect();
        ticks.extend(round_numbers(1.0).find(|&tick| tick > most));
        ticks
    }
}

impl Display for Chart {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let y_ticks = self.y_ticks();
        let (low, high) = (y_ticks[0], y_ticks[y_ticks.len() - 1]);
        let x_end = self.x_ticks.last().map_or(1.0, |tick| tick.0);
        let x = |value: f64| (LEFT + (RIGHT - LEFT) * value / x_end).round();
        let y = |value: f64| (BOTTOM - (BOTTOM - TOP) * (value.max(low) / low).log(high / low)).round();

        writeln!(
            f,
            r##"<svg xmlns="http://www.w3.org/2000/svg" viewBox="0 0 {WIDTH} {HEIGHT}" role="img" font-family="sans-serif" font-size="12" fill="#222">"##
        )?;
        writeln!(
            f,
            r#"<title>{}</title><rect width="100%" height="100%" fill="white"/>"#,
            Text(&self.title)
        )?;
        label(f, (LEFT, 24.0), r#"font-size="15" font-weight="bold""#, &self.title)?;
        label(f, ((LEFT + RIGHT) / 2.0, BOTTOM + 40.0), r#"text-anchor="middle""#, self.x_label)?;
        label(
            f,
            (-(TOP + BOTTOM) / 2.0, 16.0),
            r#"text-anchor="middle" transform="rotate(-90)""#,
            self.y_label,
        )?;
        for (at, text) in &self.x_ticks {
            writeln!(f, r##"<path d="M{} {TOP}V{BOTTOM}" stroke="#e4e4e4"/>"##, x(*at))?;
            label(f, (x(*at), BOTTOM + 18.0), r#"text-anchor="middle""#, text)?;
        }
        for &at in &y_ticks {
            writeln!(f, r##"<path d="M{LEFT} {}H{RIGHT}" stroke="#e4e4e4"/>"##, y(at))?;
            label(f, (LEFT - 6.0, y(at) + 4.0), r#"text-anchor="end""#, &grouped(at as u64))?;
        }
        for (at, text) in &self.markers {
            writeln!(
                f,
                r##"<path d="M{} {TOP}V{BOTTOM}" stroke="#b00020" stroke-dasharray="4 3"/>"##,
                x(*at)
            )?;
            label(
                f,
                (TOP + 4.0, -x(*at) - 4.0),
                r##"fill="#b00020" font-size="11" transform="rotate(90)""##,
                text,
            )?;
        }
        for (index, (name, points)) in self.lines.iter().enumerate() {
            let row = TOP + 10.0 + 20.0 * index as f64;
            write!(f, r#"<path d="M{} {row}h18"#, RIGHT + 14.0)?;
            for (n, &(at, value)) in points.iter().enumerate() {
                // The step of no length makes a lone point show, as a dot.
                write!(f, "{}{} {}h0", if n == 0 { 'M' } else { 'L' }, x(at), y(value))?;
            }
            let colour = COLOURS[index % COLOURS.len()];
            let dashes = if index < COLOURS.len() { "none" } else { "2 5" };
            writeln!(
                f,
                r#"" fill="none" stroke="{colour}" stroke-width="2.5" stroke-linecap="round" stroke-linejoin="round" stroke-dasharray="{dashes}"/>"#
            )?;
            label(f, (RIGHT + 40.0, row + 4.0), "", name)?;
        }
        f.write_str("</svg>\n")
    }
}

fn label(f: &mut fmt::Formatter<'_>, (x, y): (f64, f64), attributes: &str, text: &str) -> fmt::Result {
    writeln!(f, r#"<text x="{x}" y="{y}" {attributes}>{}</text>"#, Text(text))
}

/// 1, 2, 5, 10, 20, 50 and so on, from `least`.
fn round_numbers(least: f64) -> impl Iterator<Item = f64> {
    (0..20)
        .flat_map(|power| [1.0, 2.0, 5.0].map(|digit| digit * 10f64.powi(power)))
        .filter(move |&n| n >= least)
}
