//! Describes how types are encoded, so that a test can tell when that changes.
//!
//! Postcard writes no names, so any change of a field or a variant makes two releases misread each
//! other. This decodes made-up values, until it has been through every variant, and notes what was asked for.

use std::any::type_name;
use std::collections::{BTreeMap, BTreeSet};

use serde::de::value::{Error, U32Deserializer};
use serde::de::{self, DeserializeOwned, DeserializeSeed, Visitor};

const MOST_TRIES: usize = 100_000;

/// Full names of types are its keys.
#[derive(Default)]
pub struct Shapes {
    lines: BTreeSet<String>,
    /// For each enum, how often it was decoded and how many variants it has.
    visits: BTreeMap<&'static str, (usize, usize)>,
    /// The types that are being decoded, outermost first.
    open: Vec<&'static str>,
    /// What has been decoded, and is not yet part of a line.
    parts: Vec<String>,
}

/// Without paths, so that a type may move to another module.
fn short(name: &str) -> String {
    let pieces = name.split_inclusive(|it: char| !(it.is_alphanumeric() || "_:".contains(it)));
    pieces.filter_map(|piece| piece.rsplit("::").next()).collect()
}

impl Shapes {
    pub fn add<T: DeserializeOwned>(&mut self, purpose: &str) {
        for _ in 0..MOST_TRIES {
            if let Err(error) = T::deserialize(&mut *self) {
                panic!("{purpose} refuses a made-up value, in {:?}: {error}", self.open);
            }
            self.lines.insert(format!("{purpose}: {}", std::mem::take(&mut self.parts).concat()));
            if self.visits.values().all(|(visits, variants)| visits >= variants) {
                return;
            }
        }
        panic!("some variants of {purpose} were never reached");
    }

    /// One line for each purpose, struct and variant, sorted.
    pub fn text(&self) -> String {
        self.lines.iter().flat_map(|line| [line, "\n"]).collect()
    }

    /// Also gives the parts that `decode` has asked for.
    fn within<T>(
        &mut self,
        decode: impl FnOnce(&mut Self) -> Result<T, Error>,
    ) -> Result<(T, Vec<String>), Error> {
        let before = self.parts.len();
        Ok((decode(self)?, self.parts.split_off(before)))
    }

    fn unnamed<T>(
        &mut self,
        [open, close]: [&str; 2],
        decode: impl FnOnce(&mut Self) -> Result<T, Error>,
    ) -> Result<T, Error> {
        let (value, parts) = self.within(decode)?;
        let inner = match parts.len() > 4 && parts.iter().all(|part| *part == parts[0]) {
            true => format!("{}; {}", parts[0], parts.len()),
            false => parts.join(", "),
        };
        self.parts.push(format!("{open}{inner}{close}"));
        Ok(value)
    }

    fn named<T>(
        &mut self,
        variant: &str,
        decode: impl FnOnce(&mut Self) -> Result<T, Error>,
    ) -> Result<T, Error> {
        let (name, is_cut_short) = (short(type_name::<T>()), self.open.contains(&type_name::<T>()));
        self.open.push(type_name::<T>());
        let (value, parts) = self.within(decode)?;
        self.open.pop();
        if !is_cut_short && !self.recurs() {
            self.lines.insert(format!("{name}{variant} = {}", parts.concat()));
        }
        self.parts.push(name);
        Ok(value)
    }

    /// Whether a type is being decoded within itself. It then gets its smallest value.
    fn recurs(&self) -> bool {
        BTreeSet::from_iter(&self.open).len() < self.open.len()
    }

    fn fields<'de, V: Visitor<'de>>(
        &mut self,
        names: &[&str],
        visitor: V,
    ) -> Result<V::Value, Error> {
        let (value, parts) = self.within(|own| visitor.visit_seq(Items(own, names.len())))?;
        let fields = names.iter().zip(parts).map(|(name, part)| format!("{name}: {part}"));
        self.parts.push(format!("{{{}}}", Vec::from_iter(fields).join(", ")));
        Ok(value)
    }
}

macro_rules! plain {
    ($($method:ident $name:literal $visit:ident($($value:expr)?))*) => {$(
        fn $method<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
            self.parts.push($name.into());
            visitor.$visit($($value)?)
        }
    )*};
}

impl<'de> de::Deserializer<'de> for &mut Shapes {
    type Error = Error;

    // A run's id is the only text that is parsed.
    plain! {
        deserialize_bool "bool" visit_bool(false)
        deserialize_i8 "i8" visit_i8(1) deserialize_u8 "u8" visit_u8(1)
        deserialize_i16 "i16" visit_i16(1) deserialize_u16 "u16" visit_u16(1)
        deserialize_i32 "i32" visit_i32(1) deserialize_u32 "u32" visit_u32(1)
        deserialize_i64 "i64" visit_i64(1) deserialize_u64 "u64" visit_u64(1)
        deserialize_i128 "i128" visit_i128(1) deserialize_u128 "u128" visit_u128(1)
        deserialize_f32 "f32" visit_f32(1.) deserialize_f64 "f64" visit_f64(1.)
        deserialize_char "char" visit_char('1') deserialize_unit "()" visit_unit()
        deserialize_str "text" visit_str("run-1") deserialize_string "text" visit_str("run-1")
        deserialize_bytes "bytes" visit_bytes(&[]) deserialize_byte_buf "bytes" visit_bytes(&[])
    }

    serde::forward_to_deserialize_any! { identifier ignored_any }

    fn is_human_readable(&self) -> bool {
        false
    }

    fn deserialize_any<V: Visitor<'de>>(self, _: V) -> Result<V::Value, Error> {
        Err(de::Error::custom("postcard cannot decode it"))
    }

    fn deserialize_option<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        self.unnamed(["", "?"], |own| {
            if own.recurs() { visitor.visit_none() } else { visitor.visit_some(own) }
        })
    }

    fn deserialize_seq<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        let count = usize::from(!self.recurs());
        self.unnamed(["[", "]"], |own| visitor.visit_seq(Items(own, count)))
    }

    fn deserialize_map<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        let count = usize::from(!self.recurs());
        self.unnamed(["[(", ")]"], |own| visitor.visit_map(Items(own, count)))
    }

    fn deserialize_tuple<V: Visitor<'de>>(
        self,
        count: usize,
        visitor: V,
    ) -> Result<V::Value, Error> {
        self.unnamed(["(", ")"], |own| visitor.visit_seq(Items(own, count)))
    }

    fn deserialize_unit_struct<V: Visitor<'de>>(
        self,
        _: &str,
        visitor: V,
    ) -> Result<V::Value, Error> {
        self.deserialize_unit(visitor)
    }

    fn deserialize_newtype_struct<V: Visitor<'de>>(
        self,
        _: &str,
        visitor: V,
    ) -> Result<V::Value, Error> {
        self.named("", |own| visitor.visit_newtype_struct(own))
    }

    fn deserialize_tuple_struct<V: Visitor<'de>>(
        self,
        _: &str,
        count: usize,
        visitor: V,
    ) -> Result<V::Value, Error> {
        self.named("", |own| own.deserialize_tuple(count, visitor))
    }

    fn deserialize_struct<V: Visitor<'de>>(
        self,
        _: &str,
        names: &[&str],
        visitor: V,
    ) -> Result<V::Value, Error> {
        self.named("", |own| own.fields(names, visitor))
    }

    fn deserialize_enum<V: Visitor<'de>>(
        self,
        _: &str,
        variants: &[&str],
        visitor: V,
    ) -> Result<V::Value, Error> {
        let (name, mut at) = (type_name::<V::Value>(), 0);
        if !self.recurs() && !self.open.contains(&name) {
            let (visits, _) = self.visits.entry(name).or_insert((0, variants.len()));
            (at, *visits) = (*visits % variants.len(), *visits + 1);
        }
        self.named(&format!(" {at:02} {}", variants[at]), |own| {
            visitor.visit_enum(Variant(own, at))
        })
    }
}

/// So many more.
struct Items<'a>(&'a mut Shapes, usize);

impl<'de> de::SeqAccess<'de> for Items<'_> {
    type Error = Error;

    fn next_element_seed<S: DeserializeSeed<'de>>(
        &mut self,
        seed: S,
    ) -> Result<Option<S::Value>, Error> {
        let Some(left) = self.1.checked_sub(1) else { return Ok(None) };
        self.1 = left;
        seed.deserialize(&mut *self.0).map(Some)
    }
}

impl<'de> de::MapAccess<'de> for Items<'_> {
    type Error = Error;

    fn next_key_seed<S: DeserializeSeed<'de>>(
        &mut self,
        seed: S,
    ) -> Result<Option<S::Value>, Error> {
        de::SeqAccess::next_element_seed(self, seed)
    }

    fn next_value_seed<S: DeserializeSeed<'de>>(&mut self, seed: S) -> Result<S::Value, Error> {
        seed.deserialize(&mut *self.0)
    }
}

/// The one with this index.
struct Variant<'a>(&'a mut Shapes, usize);

impl<'de> de::EnumAccess<'de> for Variant<'_> {
    type Error = Error;
    type Variant = Self;

    fn variant_seed<S: DeserializeSeed<'de>>(self, seed: S) -> Result<(S::Value, Self), Error> {
        Ok((seed.deserialize(U32Deserializer::new(self.1 as u32))?, self))
    }
}

impl<'de> de::VariantAccess<'de> for Variant<'_> {
    type Error = Error;

    fn unit_variant(self) -> Result<(), Error> {
        de::Deserialize::deserialize(self.0)
    }

    fn newtype_variant_seed<S: DeserializeSeed<'de>>(self, seed: S) -> Result<S::Value, Error> {
        seed.deserialize(self.0)
    }

    fn tuple_variant<V: Visitor<'de>>(self, count: usize, visitor: V) -> Result<V::Value, Error> {
        de::Deserializer::deserialize_tuple(self.0, count, visitor)
    }

    fn struct_variant<V: Visitor<'de>>(
        self,
        names: &[&str],
        visitor: V,
    ) -> Result<V::Value, Error> {
        self.0.fields(names, visitor)
    }
}

#[test]
#[expect(dead_code, reason = "only their shapes matter")]
fn every_variant_of_nested_and_recursive_types_is_described() {
    #[derive(serde::Deserialize)]
    enum Outer {
        Stop,
        Again { inner: Option<Inner>, next: Box<Outer> },
    }
    #[derive(serde::Deserialize)]
    enum Inner {
        Hash([u8; 16]),
        List(Vec<(i64, String)>),
    }
    let mut shapes = Shapes::default();
    shapes.add::<Outer>("test");
    let expected = "Inner 00 Hash = (u8; 16)\nInner 01 List = [(i64, text)]\nOuter 00 Stop = ()\n\
        Outer 01 Again = {inner: Inner?, next: Outer}\ntest: Outer\n";
    assert_eq!(shapes.text(), expected);
}
