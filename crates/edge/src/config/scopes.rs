//! Keeps a reload from moving keys to another scope, where those that have run would look new.

use super::{Config, ConfigError};

/// Each set of routes that an edge has served by. A route that was removed may come back, so none is forgotten.
pub(crate) struct Scopes(Vec<Vec<Scope>>);

/// A route, and the claim that names the user whom its keys belong to.
#[derive(PartialEq)]
struct Scope {
    host: Option<String>,
    path: String,
    claim: Option<String>,
}

impl Scopes {
    pub(crate) fn of(config: &Config) -> Self {
        Self(vec![scopes(config)])
    }

    /// Adds the routes of `config`, unless they give some request's key another scope than it has had.
    pub(crate) fn extend(&mut self, config: &Config) -> Result<(), ConfigError> {
        let new = scopes(config);
        if !self.0.contains(&new) {
            self.0.iter().try_for_each(|old| compare(old, &new))?;
            self.0.push(new);
        }
        Ok(())
    }
}

fn scopes(config: &Config) -> Vec<Scope> {
    let scopes = config.routes.iter().map(|route| Scope {
        host: route.settings.host.as_ref().map(|host| host.to_ascii_lowercase()),
        path: route.settings.path.to_ascii_lowercase(),
        claim: route.settings.user.as_ref().map(|user| user.claim().into()),
    });
    scopes.collect()
}

/// Any request takes the same routes as one of the hosts and prefixes that the routes name.
fn compare(old: &[Scope], new: &[Scope]) -> Result<(), ConfigError> {
    let all = || old.iter().chain(new);
    let mut hosts: Vec<_> = all().map(|scope| scope.host.as_deref()).collect();
    hosts.sort_unstable();
    hosts.dedup();
    for (host, path) in hosts.into_iter().flat_map(|host| all().map(move |scope| (host, &scope.path))) {
        if let (Some(old), Some(new)) = (find(old, host, path), find(new, host, path))
            && old.claim != new.claim
        {
            let [old, new] = [old, new].map(|it| {
                it.claim.as_ref().map_or("no `user`".into(), |claim| format!("a `user` by {claim:?}"))
            });
            return Err(ConfigError(format!(
                "{}{path}/ has had {old} and would get {new}, so payments that have run there could look new. \
                 Give its route the same `user`, or restart the edge to change it",
                host.unwrap_or_default()
            )));
        }
    }
    Ok(())
}

fn find<'a>(scopes: &'a [Scope], host: Option<&str>, path: &str) -> Option<&'a Scope> {
    let fits = |scope: &&Scope| {
        scope.host.as_deref().is_none_or(|name| Some(name) == host)
            && path.strip_prefix(&scope.path).is_some_and(|rest| rest.is_empty() || rest.starts_with('/'))
    };
    scopes.iter().filter(fits).max_by_key(|scope| (scope.host.is_some(), scope.path.len()))
}
