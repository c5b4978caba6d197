//! Settings that several routes share: `[preset.NAME]`, which a route names in `presets`.

use std::collections::BTreeMap;
use std::ops::Range;

use serde::de::MapAccess;
use toml::Spanned;

use super::RouteSettings;

/// What tells one route from another.
const OWN: [&str; 3] = ["path", "exact_path", "presets"];

/// The names of the settings that a table has. It is read as a concern that has none itself.
#[derive(Clone, Default)]
pub(crate) struct Stated(Vec<String>);

impl Stated {
    pub(super) fn names() -> Vec<&'static str> {
        Vec::new()
    }

    pub(super) fn read<'de, T: MapAccess<'de>>(&mut self, name: &str, _: &mut T) -> Result<(), T::Error> {
        self.0.push(name.into());
        Ok(())
    }

    pub(super) fn copy(&mut self, _: &str, _: &Self) {}
}

/// Gives each route what its presets state and it does not. Of two presets, the later wins. An error has its place.
pub(in crate::config) fn apply(
    presets: &BTreeMap<String, Spanned<RouteSettings>>,
    routes: &mut [Spanned<RouteSettings>],
) -> Result<(), (Range<usize>, String)> {
    for preset in presets.values() {
        if let Some(name) = preset.as_ref().stated.0.iter().find(|name| OWN.contains(&name.as_str())) {
            return Err((preset.span(), format!("a preset cannot have `{name}`")));
        }
    }
    for route in routes.iter_mut().map(Spanned::get_mut) {
        let Stated(own) = std::mem::take(&mut route.stated);
        for name in std::mem::take(&mut route.presets) {
            let Some(preset) = presets.get(name.as_ref()).map(Spanned::get_ref) else {
                return Err((name.span(), format!("the file has no `[preset.{}]`", name.as_ref())));
            };
            preset
                .stated
                .0
                .iter()
                .filter(|name| !own.contains(name))
                .for_each(|name| route.copy(name, preset));
        }
    }
    Ok(())
}
