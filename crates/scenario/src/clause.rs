//! One flag's settings, such as `node=417,share=2%`, from text or from a table.

use std::collections::BTreeMap;
use std::fmt;
use std::str::FromStr;

use serde::de::{Deserializer, Error};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use super::{FILE_SETTINGS, ScenarioError, refuse, whole};

/// Settings by name. It can also be given as the flag's text, `node=417,share=2%`.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, ToSchema)]
pub struct Clause(pub BTreeMap<String, String>);

impl Clause {
    /// That of `--remove-stall`, where a number alone is a step.
    pub fn of_stall(text: &str) -> Result<Self, ScenarioError> {
        if text.parse::<u32>().is_ok() { format!("step={text}").parse() } else { text.parse() }
    }

    /// That of a `--mend`.
    pub fn round(&self) -> u32 {
        self.0.get("round").and_then(|text| whole(text).ok()).unwrap_or(1)
    }

    /// The value of a setting that lists these texts.
    pub fn list(texts: &[String]) -> String {
        let write = |text: &String| match text.is_empty() {
            true => "\"\"".to_owned(),
            false => write_value(text, |_| true),
        };
        Vec::from_iter(texts.iter().map(write)).join(",")
    }
}

impl FromStr for Clause {
    type Err = ScenarioError;

    fn from_str(text: &str) -> Result<Self, ScenarioError> {
        let (mut clause, mut rest) = (Self::default(), Some(text).filter(|text| !text.is_empty()));
        while let Some(text) = rest {
            let Some((key, text)) = named(text) else {
                return refuse("write it as name=value,name=value");
            };
            let value;
            (value, rest) = read_value(text, begins_a_setting);
            if clause.0.insert(key.to_owned(), value).is_some() {
                return refuse(format!("it gives {key} twice"));
            }
        }
        Ok(clause)
    }
}

impl fmt::Display for Clause {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let setting =
            |(key, value): (&String, &String)| match FILE_SETTINGS.iter().any(|own| own.1 == key) {
                true => {
                    format!("{key}=({} lines)", value.lines().count())
                }
                false => format!("{key}={}", write_value(value, begins_a_setting)),
            };
        f.write_str(&self.0.iter().map(setting).collect::<Vec<_>>().join(","))
    }
}

/// The name of the setting with which a text begins, and what follows its `=`.
fn named(text: &str) -> Option<(&str, &str)> {
    let (key, rest) = text.split_at(text.find(['=', ','])?);
    Some((key.trim(), rest.strip_prefix('=')?)).filter(|it| is_name(it.0))
}

fn is_name(text: &str) -> bool {
    text == "per-node" || text.chars().all(char::is_alphabetic)
}

/// A list of ranks, or the name of a C++ function, has commas of its own.
fn begins_a_setting(text: &str) -> bool {
    named(text).is_some()
}

/// The JSON string that is the first item of a text, and what follows its comma.
fn quoted(text: &str) -> Option<(String, Option<&str>)> {
    let mut strings = serde_json::Deserializer::from_str(text).into_iter::<String>();
    let value = strings.next()?.ok()?;
    let rest = text[strings.byte_offset()..].trim_start();
    (rest.is_empty() || rest.starts_with(',')).then(|| (value, rest.strip_prefix(',')))
}

/// The value with which a text begins, and what follows the comma that ends it. That is the first one
/// outside quoted items before a text that `is_next`. A value of one quoted item loses its quotes.
fn read_value(text: &str, is_next: fn(&str) -> bool) -> (String, Option<&str>) {
    if let Some(whole) = quoted(text).filter(|(_, rest)| rest.is_none_or(is_next)) {
        return whole;
    }
    let after_item = |text| match quoted(text) {
        Some((_, rest)) => rest,
        None => text.split_once(',').map(|(_, rest)| rest),
    };
    let mut rests = std::iter::successors(after_item(text), |rest| after_item(rest));
    let rest = rests.find(|rest| is_next(rest));
    let length = text.len() - rest.map_or(0, |rest| rest.len() + 1);
    (text[..length].trim().to_owned(), rest)
}

/// In quotes, unless it is read back as it is whatever follows, and a command line can hold it.
fn write_value(value: &str, is_next: fn(&str) -> bool) -> String {
    let is_plain = !value.split(',').any(|item| item.trim_start().starts_with('"'))
        && !value.contains(char::is_control)
        && read_value(value, is_next) == (value.to_owned(), None);
    if is_plain { value.to_owned() } else { serde_json::Value::from(value).to_string() }
}

/// A sweep's values, which every comma outside quotes divides.
pub fn read_values(text: &str) -> Vec<String> {
    let read = |text| read_value(text, |_| true);
    let all = std::iter::successors(Some(read(text)), |(_, rest)| rest.map(read));
    all.map(|(value, _)| value).collect()
}

/// Whether one of a list's values is left out, and not even written as `""`.
pub fn has_blank_value(text: &str) -> bool {
    let mut rests = std::iter::successors(Some(text), |rest| read_value(rest, |_| true).1);
    rests.any(|rest| rest.trim().is_empty() || rest.trim_start().starts_with(','))
}

pub(super) fn write_values(values: &[String]) -> String {
    Vec::from_iter(values.iter().map(|value| write_value(value, |_| true))).join(",")
}

#[derive(Deserialize)]
#[serde(untagged)]
enum Value {
    Text(String),
    Whole(i64),
    Real(f64),
    List(Vec<Value>),
    Table(BTreeMap<String, Value>),
}

impl Value {
    fn text<E: Error>(self) -> Result<String, E> {
        match self {
            Self::Text(text) => Ok(text),
            Self::Whole(number) => Ok(number.to_string()),
            Self::Real(number) => Ok(number.to_string()),
            Self::List(list) => Ok(Self::texts(list)?.join(",")),
            Self::Table(_) => Err(E::custom("a setting is a text, a number or a list of them")),
        }
    }

    fn texts<E: Error>(list: Vec<Self>) -> Result<Vec<String>, E> {
        list.into_iter().map(Self::text).collect()
    }

    fn clause<E: Error>(self) -> Result<Clause, E> {
        match self {
            Self::Table(table) => {
                let settings = table.into_iter().map(|(key, value)| Ok((key, value.text()?)));
                settings.collect::<Result<_, E>>().map(Clause)
            }
            other => other.text::<E>()?.parse().map_err(E::custom),
        }
    }
}

impl<'de> Deserialize<'de> for Clause {
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        Value::deserialize(from)?.clause()
    }
}

/// One clause or a list of them, so that both `[jitter]` and `[[jitter]]` work.
pub(super) fn clauses<'de, D: Deserializer<'de>>(from: D) -> Result<Vec<Clause>, D::Error> {
    match Value::deserialize(from)? {
        Value::List(list) => list.into_iter().map(Value::clause).collect(),
        one => Ok(vec![one.clause()?]),
    }
}

pub(super) fn texts<'de, D: Deserializer<'de>>(from: D) -> Result<Vec<String>, D::Error> {
    Value::texts(Vec::deserialize(from)?)
}
