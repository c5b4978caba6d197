//! Turns the routes' settings into their [table](super::table).

use super::table::{Action, Entry, Table};
use super::{Config, RouteSettings};

pub(crate) fn table_of(config: &Config) -> Table {
    let number = |pool: &String| config.pools.keys().position(|name| name == pool).expect("it was checked");
    Table::new(config.routes.iter().enumerate().map(|(id, route)| {
        let canaries = route.settings.canary.iter().map(|canary| canary.pool.as_ref());
        let pools = match &route.pool {
            Some(own) => canaries.chain([own]).map(number).collect(),
            None => (0..config.pools.len()).collect(),
        };
        entry(id, &route.settings, pools)
    }))
}

pub(crate) fn entry(id: usize, rules: &RouteSettings, pools: Vec<usize>) -> Entry {
    let action = match (&rules.steps.respond, &rules.steps.rewrite_prefix) {
        (Some(answer), _) if answer.is_error() => Action::Close,
        (Some(_), _) => Action::Answer,
        _ if rules.steps.files.is_some() => Action::Files,
        (_, Some(prefix)) => Action::Rewrite(prefix.0.clone()),
        (_, None) => Action::Forward,
    };
    Entry {
        id,
        host: rules.host.clone(),
        path: rules.exact_path.as_deref().unwrap_or(&rules.path).clone(),
        is_exact: rules.exact_path.is_some(),
        action,
        pools,
        settle_prefix: rules.payments.settle_path.as_ref().map(|path| path.prefix().into()),
        requires_key: rules.payments.require_key,
        has_users: rules.user.is_some(),
    }
}
