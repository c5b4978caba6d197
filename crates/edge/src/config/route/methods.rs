//! A list of methods.

use std::sync::Arc;

use http::Method;
use serde::Deserialize;

/// It has HEAD if it has GET.
#[derive(Clone, Deserialize)]
#[serde(try_from = "Vec<String>")]
pub(crate) struct Methods(Arc<[Method]>);

impl Methods {
    pub(super) fn reads() -> Self {
        Self([Method::GET, Method::HEAD].into())
    }

    pub(crate) fn has(&self, name: &[u8]) -> bool {
        self.0.iter().any(|method| method.as_str().as_bytes() == name)
    }

    /// For a method that a request names in place of its own, whose case backends ignore.
    pub(crate) fn has_override(&self, name: &str) -> bool {
        self.names().any(|own| own.eq_ignore_ascii_case(name))
    }

    pub(crate) fn names(&self) -> impl Iterator<Item = &str> {
        self.0.iter().map(Method::as_str)
    }
}

impl TryFrom<Vec<String>> for Methods {
    type Error = String;

    fn try_from(names: Vec<String>) -> Result<Self, String> {
        let mut methods = Vec::new();
        for name in names {
            let is_word = name.bytes().all(|byte| byte.is_ascii_alphabetic() || b"-_".contains(&byte));
            let method = match name.to_ascii_uppercase().parse() {
                Ok(method) if is_word => method,
                _ => return Err(format!("`{name}` is not one method, such as \"GET\"")),
            };
            let implied = (method == Method::GET).then_some(Method::HEAD);
            for method in [method].into_iter().chain(implied) {
                if !methods.contains(&method) {
                    methods.push(method);
                }
            }
        }
        if methods.is_empty() {
            return Err(
                "the list is empty: to refuse every request, write `respond = { status = 403 }`".into()
            );
        }
        Ok(Self(methods.into()))
    }
}
