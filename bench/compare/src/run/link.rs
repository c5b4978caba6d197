//! The links that stacks are compared on.

use std::fs;
use std::path::Path;

use anyhow::Context;
use serde::{Deserialize, Serialize};

const CONSTANT: [&str; 6] = ["city", "fading", "jittery", "distant", "rural", "clean"];
const PAIRS: &str = "pairs";
const GENERATED: [&str; 6] = ["steady", "walking", "driving", "highway", "subway", "weak"];

/// A radio's queue is deep enough to keep every packet of a stall.
const QUEUE: &str = "--queue-kb=1000";
const NO_LOSS: &str = "--loss-percent=0";
/// One of up to 20 s in every 90, so that half outlast a silence limit of 10 s.
const TUNNELS: &str = "--tunnels=90000:10000";
const RADIO_DELAYS: [&str; 4] = ["--grant-ms=20", "--batch-ms=10", "--retry-percent=10", "--retry-ms=8"];

#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub(super) struct Link {
    pub(super) name: String,
    pub(super) capacity: Capacity,
    pub(super) faults: Faults,
}

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(super) enum Capacity {
    /// One of the lab's named links.
    Constant,
    /// A pair of traces.
    Recorded,
    /// Two networks, each a pair of traces, that were recorded together.
    Paired,
    /// Drawn from the run's seed by the lab's generator.
    Generated,
}

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(super) enum Faults {
    /// A constant link's own, and otherwise those of `city`.
    Usual,
    NoLoss,
    /// No loss, but grants, batches and link-layer retries.
    RadioDelays,
    /// The usual ones, and tunnels.
    Tunnels,
}

impl Link {
    /// The lab's links, and one for each `NAME.down` or `NAME.down.xz` in `traces`.
    /// Those in its folder `pairs` are `NAME-a` for a phone's first network and `NAME-b` for its second.
    pub(super) fn all(traces: Option<&Path>) -> anyhow::Result<Vec<Self>> {
        let link = |name: &str, capacity| Self { name: name.into(), capacity, faults: Faults::Usual };
        let mut links = Vec::from(CONSTANT.map(|name| link(name, Capacity::Constant)));
        links.extend(GENERATED.map(|name| link(&format!("generated-{name}"), Capacity::Generated)));
        for name in traces.map(trace_names).transpose()?.unwrap_or_default() {
            anyhow::ensure!(
                links.iter().all(|link| link.name != name),
                "the trace {name} needs another name"
            );
            links.push(link(&name, Capacity::Recorded));
        }
        if let Some(pairs) = traces.map(|traces| traces.join(PAIRS)).filter(|pairs| pairs.is_dir()) {
            let names = trace_names(&pairs)?;
            links.extend(
                names.iter().filter_map(|name| Some(link(name.strip_suffix("-a")?, Capacity::Paired))),
            );
        }
        Ok(links)
    }

    pub(super) fn with(&self, faults: Faults) -> Self {
        Self { faults, ..self.clone() }
    }

    /// The flags of `larkwire link`.
    pub(super) fn flags(&self, traces: &Path) -> Vec<String> {
        let mut flags = match self.capacity {
            Capacity::Constant => vec![format!("--link={}", self.name)],
            Capacity::Recorded => recorded(&traces.join(&self.name)),
            Capacity::Paired => {
                let network = |suffix| recorded(&traces.join(PAIRS).join(format!("{}-{suffix}", self.name)));
                let second =
                    shlex::try_join(network("b").iter().map(String::as_str)).expect("a path has no NUL");
                [network("a"), vec![format!("--second-link={second}")]].concat()
            }
            Capacity::Generated => {
                let kind = self.name.trim_start_matches("generated-");
                vec!["--link=city".into(), format!("--radio={kind}"), QUEUE.into()]
            }
        };
        match self.faults {
            Faults::Usual => {}
            Faults::NoLoss => flags.push(NO_LOSS.into()),
            Faults::RadioDelays => flags.extend([NO_LOSS].into_iter().chain(RADIO_DELAYS).map(String::from)),
            Faults::Tunnels => flags.push(TUNNELS.into()),
        }
        flags
    }
}

/// The flags for the traces whose paths start with `stem`.
fn recorded(stem: &Path) -> Vec<String> {
    let trace = |direction| {
        let plain = stem.with_added_extension(direction);
        let file = if plain.exists() { plain } else { plain.with_added_extension("xz") };
        format!("--{direction}-trace={}", file.display())
    };
    vec!["--link=city".into(), trace("up"), trace("down"), QUEUE.into()]
}

fn trace_names(folder: &Path) -> anyhow::Result<Vec<String>> {
    let mut names = Vec::new();
    for entry in fs::read_dir(folder).with_context(|| format!("cannot read {}", folder.display()))? {
        let file = entry?.file_name().to_string_lossy().into_owned();
        names.extend(file.trim_end_matches(".xz").strip_suffix(".down").map(String::from));
    }
    anyhow::ensure!(!names.is_empty(), "{} has no NAME.down or NAME.down.xz", folder.display());
    names.sort();
    names.dedup();
    Ok(names)
}
