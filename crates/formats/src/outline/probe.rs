//! Finds out what a type's decoder asks for at one place within it.
//!
//! A probe follows a path of fields and variants, and stops with an error that says what it has
//! found. It never completes a value, so it works for decoders that check what they are given.

use std::any::type_name;

use serde::de::value::StrDeserializer;
use serde::de::{self, DeserializeOwned, DeserializeSeed, Deserializer, Visitor};

/// What is at the end of a path.
#[derive(Debug, thiserror::Error)]
#[error("{self:?}")]
pub enum Found {
    /// A number, a string or the like. The name is empty for a value that takes no bytes.
    Plain(&'static str),
    /// An option, a list or a map, with so many types inside it.
    Container(&'static str, usize),
    /// So many values, one after another.
    Tuple(usize),
    /// The fields of a variant.
    Fields(&'static [&'static str]),
    /// A struct or an enum.
    Named {
        /// Which of the two.
        kind: &'static str,
        /// Its name without its module.
        name: &'static str,
        /// Tells it from other types of that name.
        identity: &'static str,
        /// Its fields or variants.
        members: &'static [&'static str],
    },
    /// No value was found for an earlier element of a tuple. A struct needs none.
    BadFiller,
    /// The decoder could not be followed.
    Failure(String),
}

impl de::Error for Found {
    fn custom<T: std::fmt::Display>(message: T) -> Found {
        Found::Failure(message.to_string())
    }
}

/// What is at `path` within a `T`. Each step is the position of a field, a variant or an element.
pub fn probe<T: DeserializeOwned>(path: &[usize]) -> Found {
    let ignored = || Found::Failure("its decoder ignores errors".to_owned());
    let attempt = |filler: Vec<u8>| T::deserialize(Probe { path, filler: &filler }).err();
    let mut findings = fillers().map(|filler| attempt(filler).unwrap_or_else(ignored));
    findings.find(|found| !matches!(found, Found::BadFiller)).unwrap_or(Found::BadFiller)
}

/// An element of a tuple is reached only through values for those before it. Zeros nearly always
/// decode as such a value. For a type that checks itself, short strings of zeros are tried, and
/// then patterns of zeros and ones.
fn fillers() -> impl Iterator<Item = Vec<u8>> {
    let patterns = (0..=u16::MAX).map(|bits| (0..16).map(|at| (bits >> at & 1) as u8).collect());
    (0..16).map(|length| vec![length]).chain(patterns).map(|start| [start, vec![0; 256]].concat())
}

#[derive(Clone, Copy)]
struct Probe<'p> {
    path: &'p [usize],
    filler: &'p [u8],
}

/// A probe on its way into one member of a value.
struct Step<'p> {
    /// How many members are still to be passed.
    position: usize,
    label: &'static str,
    rest: Probe<'p>,
}

impl<'p> Probe<'p> {
    fn step(self, here: Found) -> Result<Step<'p>, Found> {
        let Some((&position, path)) = self.path.split_first() else { return Err(here) };
        let label = match here {
            Found::Fields(members) | Found::Named { members, .. } => members[position],
            _ => "",
        };
        Ok(Step { position, label, rest: Probe { path, ..self } })
    }
}

impl<'de> Step<'de> {
    fn next<S: DeserializeSeed<'de>>(&mut self, seed: S) -> Result<S::Value, Found> {
        let Some(position) = self.position.checked_sub(1) else {
            return seed.deserialize(self.rest);
        };
        self.position = position;
        let filled = seed.deserialize(&mut postcard::Deserializer::from_bytes(self.rest.filler));
        filled.map_err(|_| Found::BadFiller)
    }
}

macro_rules! plain {
    ($($method:ident $name:literal)+) => {
        $(fn $method<V: Visitor<'de>>(self, _: V) -> Result<V::Value, Found> {
            Err(Found::Plain($name))
        })+
    };
}

type Names = &'static [&'static str];

impl<'de> Deserializer<'de> for Probe<'de> {
    type Error = Found;

    plain! {
        deserialize_bool "bool" deserialize_char "char" deserialize_f32 "f32" deserialize_f64 "f64"
        deserialize_i8 "i8" deserialize_i16 "i16" deserialize_i32 "i32" deserialize_i64 "i64"
        deserialize_u8 "u8" deserialize_u16 "u16" deserialize_u32 "u32" deserialize_u64 "u64"
        deserialize_i128 "i128" deserialize_u128 "u128" deserialize_unit ""
        deserialize_str "text" deserialize_string "text"
        deserialize_bytes "bytes" deserialize_byte_buf "bytes"
    }

    serde::forward_to_deserialize_any!(identifier ignored_any);

    fn is_human_readable(&self) -> bool {
        false
    }

    fn deserialize_any<V: Visitor<'de>>(self, _: V) -> Result<V::Value, Found> {
        Err(de::Error::custom("it needs an encoding that describes itself"))
    }

    fn deserialize_unit_struct<V: Visitor<'de>>(self, _: &str, to: V) -> Result<V::Value, Found> {
        self.deserialize_unit(to)
    }

    fn deserialize_newtype_struct<V: Visitor<'de>>(
        self,
        _: &str,
        to: V,
    ) -> Result<V::Value, Found> {
        to.visit_newtype_struct(self)
    }

    fn deserialize_option<V: Visitor<'de>>(self, to: V) -> Result<V::Value, Found> {
        to.visit_some(self.step(Found::Container("option", 1))?.rest)
    }

    fn deserialize_seq<V: Visitor<'de>>(self, to: V) -> Result<V::Value, Found> {
        to.visit_seq(self.step(Found::Container("list", 1))?)
    }

    /// A map is encoded like a list of pairs.
    fn deserialize_map<V: Visitor<'de>>(self, to: V) -> Result<V::Value, Found> {
        to.visit_map(self.step(Found::Container("list", 2))?)
    }

    fn deserialize_tuple<V: Visitor<'de>>(self, length: usize, to: V) -> Result<V::Value, Found> {
        to.visit_seq(self.step(Found::Tuple(length))?)
    }

    fn deserialize_tuple_struct<V: Visitor<'de>>(
        self,
        _: &str,
        length: usize,
        to: V,
    ) -> Result<V::Value, Found> {
        self.deserialize_tuple(length, to)
    }

    fn deserialize_struct<V: Visitor<'de>>(
        self,
        name: &'static str,
        members: Names,
        to: V,
    ) -> Result<V::Value, Found> {
        let identity = type_name::<V::Value>();
        let step = self.step(Found::Named { kind: "struct", name, identity, members })?;
        to.visit_map(Step { position: 0, ..step })
    }

    fn deserialize_enum<V: Visitor<'de>>(
        self,
        name: &'static str,
        members: Names,
        to: V,
    ) -> Result<V::Value, Found> {
        let identity = type_name::<V::Value>();
        to.visit_enum(self.step(Found::Named { kind: "enum", name, identity, members })?)
    }
}

impl<'de> de::SeqAccess<'de> for Step<'de> {
    type Error = Found;

    fn next_element_seed<S: DeserializeSeed<'de>>(
        &mut self,
        seed: S,
    ) -> Result<Option<S::Value>, Found> {
        self.next(seed).map(Some)
    }
}

/// A struct is shown as a map with only the wanted field.
impl<'de> de::MapAccess<'de> for Step<'de> {
    type Error = Found;

    fn next_key_seed<S: DeserializeSeed<'de>>(
        &mut self,
        seed: S,
    ) -> Result<Option<S::Value>, Found> {
        match self.label {
            "" => self.next(seed).map(Some),
            field => seed.deserialize(StrDeserializer::new(field)).map(Some),
        }
    }

    fn next_value_seed<S: DeserializeSeed<'de>>(&mut self, seed: S) -> Result<S::Value, Found> {
        self.next(seed)
    }
}

impl<'de> de::EnumAccess<'de> for Step<'de> {
    type Error = Found;
    type Variant = Probe<'de>;

    fn variant_seed<S: DeserializeSeed<'de>>(
        self,
        seed: S,
    ) -> Result<(S::Value, Probe<'de>), Found> {
        Ok((seed.deserialize(StrDeserializer::<Found>::new(self.label))?, self.rest))
    }
}

impl<'de> de::VariantAccess<'de> for Probe<'de> {
    type Error = Found;

    fn unit_variant(self) -> Result<(), Found> {
        Err(Found::Plain(""))
    }

    fn newtype_variant_seed<S: DeserializeSeed<'de>>(self, seed: S) -> Result<S::Value, Found> {
        seed.deserialize(self)
    }

    fn tuple_variant<V: Visitor<'de>>(self, length: usize, to: V) -> Result<V::Value, Found> {
        self.deserialize_tuple(length, to)
    }

    fn struct_variant<V: Visitor<'de>>(self, fields: Names, to: V) -> Result<V::Value, Found> {
        to.visit_map(Step { position: 0, ..self.step(Found::Fields(fields))? })
    }
}
