//! Lets several structs share one TOML table. Serde's `flatten` would lose each error's line, and pass unknown names.

use serde::de::{self, Deserialize, DeserializeSeed, Deserializer};

/// Declares the settings of one concern. Each has its type's default, unless `= value` gives another.
///
/// Those after `parts` are other concerns, whose settings are written in the same table.
macro_rules! concern {
    (
        $(#[$doc:meta])*
        struct $name:ident { $($(#[$field_doc:meta])* $vis:vis $field:ident: $type:ty $(= $default:expr)?,)* }
        $(parts { $($part:ident: $part_type:ty,)* })?
    ) => {
        $(#[$doc])*
        #[derive(Clone)]
        pub(crate) struct $name {
            $($(#[$field_doc])* $vis $field: $type,)*
            $($(pub(crate) $part: $part_type,)*)?
        }

        impl Default for $name {
            fn default() -> Self {
                Self {
                    $($field: concern!(@default $($default)?),)*
                    $($($part: <$part_type>::default(),)*)?
                }
            }
        }

        impl $name {
            pub(super) fn names() -> Vec<&'static str> {
                [vec![$(stringify!($field)),*], $($(<$part_type>::names()),*)?].concat()
            }

            /// Takes the table's next value, if `name` is one of its own.
            pub(super) fn read<'de, T: serde::de::MapAccess<'de>>(
                &mut self,
                name: &str,
                table: &mut T,
            ) -> Result<(), T::Error> {
                $(if name == stringify!($field) {
                    self.$field = table.next_value()?;
                })*
                $($(self.$part.read(name, table)?;)*)?
                Ok(())
            }

            /// Takes the setting `name` from `other`, if it is one of its own.
            pub(super) fn copy(&mut self, name: &str, other: &Self) {
                $(if name == stringify!($field) {
                    self.$field.clone_from(&other.$field);
                })*
                $($(self.$part.copy(name, &other.$part);)*)?
            }
        }
    };
    (@default) => { Default::default() };
    (@default $value:expr) => { $value };
}

pub(super) use concern;

/// Reads a key that must be among these. It fails while the key is read, so that the error has the key's line.
pub(super) struct OneOf<'a>(pub(super) &'a [&'static str]);

impl<'de> DeserializeSeed<'de> for OneOf<'_> {
    type Value = String;

    fn deserialize<D: Deserializer<'de>>(self, deserializer: D) -> Result<String, D::Error> {
        let name = String::deserialize(deserializer)?;
        if self.0.contains(&name.as_str()) {
            return Ok(name);
        }
        Err(de::Error::custom(format!("unknown field `{name}`, expected one of `{}`", self.0.join("`, `"))))
    }
}
