//! Keeps one route's guarded folder from being served by another.

use percent_encoding::{AsciiSet, NON_ALPHANUMERIC, percent_encode};

use super::{Config, RouteConfig};

const ESCAPED: &AsciiSet = &NON_ALPHANUMERIC.remove(b'/').remove(b'-').remove(b'.').remove(b'_').remove(b'~');

impl Config {
    /// Gives a route that serves a guarded file without its guards, and the cause.
    pub(super) fn exposed_file(&self) -> Option<(usize, String)> {
        let table = super::entries::table_of(self);
        let with_files =
            || self.routes.iter().enumerate().filter_map(|(id, it)| Some((id, it, it.files.as_ref()?)));
        for (_, guarded, private) in with_files().filter(|(_, route, _)| !callers(route).is_empty()) {
            for (id, other, public) in with_files() {
                let has_guards = callers(guarded).iter().all(|guard| callers(other).contains(guard));
                // An operator who names a part of the folder has opened that part, and may guard all of it in two ways.
                let is_meant = match public.root().strip_prefix(private.root()) {
                    Ok(part) => !part.as_os_str().is_empty() || !callers(other).is_empty(),
                    Err(_) => false,
                };
                if has_guards || is_meant {
                    continue;
                }
                let host = other.settings.host.as_ref().map_or("", |hosts| hosts.as_str());
                let names = public.names_of_files_in(private.root());
                let paths =
                    names.map(|name| format!("{}{}", *other.settings.path, percent_encode(name, ESCAPED)));
                let served =
                    paths.filter(|path| table.choose(host, path, false).is_ok_and(|it| it.route == id));
                if let Some(path) = served.min() {
                    let cause = format!(
                        "this route would serve {path} without the guards of the route {}: move {} out of this route's \
                         folder, or give this route the same guards",
                        guarded.settings.name(),
                        private.root().display()
                    );
                    return Some((id, cause));
                }
            }
        }
        None
    }
}

/// Spells each of a route's settings that say who may use it.
fn callers(route: &RouteConfig) -> Vec<String> {
    let steps = &route.settings.steps;
    let user = route.settings.user.as_ref();
    let guards = [
        steps.allow_from.as_deref().map(|networks| format!("allow_from {networks:?}")),
        steps.deny_from.as_deref().map(|networks| format!("deny_from {networks:?}")),
        steps.api_keys.as_ref().map(|keys| format!("api_keys {:?}", keys.file.as_ref())),
        steps.passwords.as_ref().map(|file| format!("passwords {:?}", file.get_ref())),
        user.map(|user| format!("user {:?}", (user.jwks.as_ref(), &user.issuer, &user.audience))),
    ];
    guards.into_iter().flatten().collect()
}
