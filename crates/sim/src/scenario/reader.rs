//! Reads one clause's settings, and knows which ones its kind takes.

use serde::Serialize;
use utoipa::ToSchema;

use super::{Clause, ScenarioError, refuse};

/// A setting that a kind of clause reads.
#[derive(Clone, Debug, Serialize, ToSchema)]
pub(super) struct Setting {
    pub name: &'static str,
    pub required: bool,
    /// All its values, if it has only a few.
    pub choices: Vec<&'static str>,
}

/// Reads a clause's settings one by one, and then refuses any that nobody asked for.
pub(super) struct Reader<'a> {
    clause: &'a Clause,
    known: Vec<Setting>,
}

impl<'a> Reader<'a> {
    pub fn read<T>(
        flag: &str,
        clause: &'a Clause,
        read: impl FnOnce(&mut Self) -> Result<T, ScenarioError>,
    ) -> Result<T, ScenarioError> {
        let mut reader = Self { clause, known: Vec::new() };
        let value = read(&mut reader).and_then(|value| {
            let known = Vec::from_iter(reader.known.iter().map(|setting| setting.name));
            match clause.0.keys().find(|key| !known.contains(&key.as_str())) {
                Some(key) => refuse(format!(
                    "it has no {key:?}; use {}, and put a name that holds \",{key}=\" in double quotes",
                    known.join(", ")
                )),
                None => Ok(value),
            }
        });
        value.map_err(|cause| ScenarioError(format!("--{flag} {clause}: {cause}")))
    }

    /// The settings that `read` asks a clause for, and that a server takes.
    pub fn settings<T>(
        clause: &'a Clause,
        read: impl FnOnce(&mut Self) -> Result<T, ScenarioError>,
    ) -> Result<Vec<Setting>, ScenarioError> {
        let mut reader = Self { clause, known: Vec::new() };
        read(&mut reader)?;
        reader.known.retain(|setting| setting.name != "file");
        Ok(reader.known)
    }

    fn asked(&mut self, name: &'static str) -> &mut Setting {
        match self.known.iter().position(|setting| setting.name == name) {
            Some(at) => &mut self.known[at],
            None => self.known.push_mut(Setting { name, required: false, choices: Vec::new() }),
        }
    }

    pub fn maybe<T>(
        &mut self,
        key: &'static str,
        parse: impl FnOnce(&'a str) -> Result<T, ScenarioError>,
    ) -> Result<Option<T>, ScenarioError> {
        self.asked(key);
        // The what-if form finds its field by this ending.
        let named = |ScenarioError(cause)| match self.clause.0.len() {
            1 => ScenarioError(cause),
            _ => ScenarioError(format!("{cause} (in {key})")),
        };
        self.clause.0.get(key).map(|text| parse(text).map_err(named)).transpose()
    }

    pub fn need<T>(
        &mut self,
        key: &'static str,
        example: &str,
        parse: impl FnOnce(&'a str) -> Result<T, ScenarioError>,
    ) -> Result<T, ScenarioError> {
        self.asked(key).required = true;
        self.maybe(key, parse)?.ok_or_else(|| missing(key, example))
    }

    pub fn choice<T: Copy>(
        &mut self,
        key: &'static str,
        choices: &[(&'static str, T)],
    ) -> Result<Option<T>, ScenarioError> {
        let names = Vec::from_iter(choices.iter().map(|(name, _)| *name));
        self.asked(key).choices.clone_from(&names);
        self.maybe(key, |text| match choices.iter().find(|(name, _)| *name == text) {
            Some(&(_, value)) => Ok(value),
            None => refuse(format!("{key} is one of {}", names.join(", "))),
        })
    }
}

pub(super) fn missing(key: &str, example: &str) -> ScenarioError {
    ScenarioError(format!("it needs {key}, as in {key}={example}"))
}
