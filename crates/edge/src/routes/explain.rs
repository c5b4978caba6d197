//! Says what the edge would do with a URL, and what routes take from each other, for `--check`.

use std::fmt::Write;

use http::Uri;

use crate::config::table::{Choice, Fault, Say};
use crate::config::{Changed, Config, ConfigError, RouteConfig, host_name};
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
        } else if let Some(pool) = &route.pool {
            let target = paths::rewrite(target.as_bytes(), rules.path.len(), rules.backend_prefix());
            _ = writeln!(text, "  the pool `{pool}` gets {}", String::from_utf8_lossy(&target));
        }
        for canary in &rules.canary {
            _ = writeln!(text, "  or the canary `{}` does", canary.pool.as_ref());
        }
        for id in [choice.route].into_iter().chain(choice.others.iter().map(|(id, _)| *id)) {
            let guard = &self.routes[id];
            let guards = guard.settings.guards();
            if !guards.is_empty() {
                _ = writeln!(text, "  it must pass `{}` of the route {}", guards.join("`, `"), name(guard));
            }
        }
        for (other, lost) in self.losses_in(&choice) {
            _ = writeln!(text, "  it loses {lost} to the route {}", name(&self.routes[other]));
        }
        if let Some(&(owner, Say::Owner)) = choice.others.first() {
            _ = writeln!(text, "  a payment gets the terms of the route {}", name(&self.routes[owner]));
        }
        Ok(text)
    }

    /// A line for each route that loses settings where it leads to another route's handlers.
    pub fn lost_settings(&self) -> String {
        let table = super::table_of(self);
        let forwarding = || self.routes.iter().enumerate().filter(|(_, it)| !it.settings.steps.answers());
        let mut text = String::new();
        for (id, route) in forwarding() {
            let rules = &route.settings;
            // A wildcard matches its own spelling, which no route has for its one name.
            let host = rules.host.as_ref().map_or("", |hosts| hosts.as_str());
            for (other_id, other) in forwarding().filter(|(other_id, _)| *other_id != id) {
                let handlers = other.settings.backend_prefix();
                let own = rules.backend_prefix();
                if !paths::has_prefix(handlers.as_bytes(), own, b"/", <[u8]>::eq_ignore_ascii_case) {
                    continue;
                }
                let path = format!("{}{}/", *rules.path, &handlers[own.len()..]);
                let Ok(choice) = table.choose(host, &path, false) else { continue };
                if choice.route != id {
                    continue;
                }
                for (_, lost) in self.losses_in(&choice).filter(|(taker, _)| *taker == other_id) {
                    _ = writeln!(
                        text,
                        "the route {} loses {lost} under {path}, where it leads to the route {}",
                        name(route),
                        name(other)
                    );
                }
            }
        }
        text
    }

    /// Each route that takes settings away from the chosen one, with their names.
    fn losses_in(&self, choice: &Choice) -> impl Iterator<Item = (usize, String)> {
        let mut rules = self.routes[choice.route].settings.clone();
        choice.others.iter().filter_map(move |&(id, say)| {
            let mut changed = Changed::default();
            rules.meet(&self.routes[id].settings, say, &mut changed);
            (!changed.0.is_empty()).then(|| (id, format!("`{}`", changed.0.join("`, `"))))
        })
    }
}

fn name(route: &RouteConfig) -> String {
    match route.line {
        Some(line) => format!("{} on line {line}", route.settings.name()),
        None => route.settings.name(),
    }
}
