//! Says what the edge would do with a URL, for `--check`.

use std::fmt::Write;

use http::Uri;

use super::table::Fault;
use crate::config::{Config, ConfigError, RouteConfig, host_name};
use crate::paths;
use crate::refusal::Refusal;

impl Config {
    /// Names the route that a read of `url` takes, where it goes from there, and the guards that it must pass.
    pub fn explain(&self, url: &str) -> Result<String, ConfigError> {
        let unfit = || ConfigError(format!("`{url}` is not a URL such as https://api.example.com/pay"));
        let uri: Uri = url.parse().map_err(|_| unfit())?;
        let host = uri.authority().filter(|_| uri.scheme().is_some()).map(host_name).ok_or_else(unfit)?;
        let choice = super::table_of(self).choose(host, uri.path(), false).map_err(|fault: Fault| {
            ConfigError(format!("{url} is refused with {}", Refusal::from(fault).describe()))
        })?;
        let route = &self.routes[choice.route];
        let rules = &route.settings;
        let mut text = format!("{url} takes the route {}\n", name(route));
        let target = uri.query().map_or_else(|| uri.path().into(), |query| format!("{}?{query}", uri.path()));
        if let Some(answer) = &rules.steps.respond {
            _ = writeln!(text, "  the edge answers with {}", answer.status.0.as_u16());
        } else if let Some(folder) = &route.files {
            let found = folder.find(&uri.path()[rules.path.len()..]);
            _ = writeln!(text, "  the edge answers with {}", if found.is_some() { "a file" } else { "404" });
        } else {
            let target = paths::rewrite(target.as_bytes(), rules.path.len(), rules.backend_prefix());
            _ = writeln!(text, "  the pool `{}` gets {}", route.pool, String::from_utf8_lossy(&target));
        }
        for canary in &rules.canary {
            _ = writeln!(text, "  or the canary `{}` does", canary.pool.as_ref());
        }
        for id in [choice.route].iter().chain(&choice.lookalikes).chain(&choice.owners).chain(&choice.guards)
        {
            let guard = &self.routes[*id];
            let guards = guard.settings.guards();
            if !guards.is_empty() {
                _ = writeln!(text, "  it must pass `{}` of the route {}", guards.join("`, `"), name(guard));
            }
        }
        Ok(text)
    }
}

fn name(route: &RouteConfig) -> String {
    match route.line {
        Some(line) => format!("{} on line {line}", route.settings.name()),
        None => route.settings.name(),
    }
}
