//! What a user asks to change, in the words that they used.
//!
//! Flags, TOML and JSON all make the same [`Scenario`]. Its values stay text until `changes` reads
//! them, so there is one parser, and a sweep only has to swap one text for another.

pub(crate) mod changes;
mod clause;
mod detours;
pub(crate) mod edits;
mod kinds;
pub(crate) mod limits;
pub(crate) mod select;
mod units;

use std::fmt;

use ripplecast_trace::{Nanos, RankId};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use changes::KINDS;
pub use clause::Clause;
pub use kinds::ClauseKind;
pub use units::{duration_ns, percent};

/// The most seeds times sweep values in one run.
const MAX_VARIANTS: usize = 256;
const MAX_CLAUSES: usize = 256;

/// What is wrong with a scenario, and how to put it right.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{0}")]
pub struct ScenarioError(pub String);

pub(crate) fn refuse<T>(cause: impl Into<String>) -> Result<T, ScenarioError> {
    Err(ScenarioError(cause.into()))
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Costs {
    /// The model's costs, held to what the trace recorded.
    #[default]
    Anchored,
    /// LogGPS alone, with one network card for each node.
    Model,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum NoiseClock {
    /// Noise restarts at cuts, as seldom as keeps the time that it adds within 1%.
    #[default]
    Restarted,
    /// One unbroken clock for the whole run. It is slower, and is there to check the other.
    Exact,
}

/// Several values for one setting.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Sweep {
    /// Such as `jitter.share`. It is set in the last clause of that kind.
    pub setting: String,
    #[serde(deserialize_with = "clause::texts")]
    pub values: Vec<String>,
}

/// Time taken out of one event, to see what a stall cost.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Shorten {
    pub rank: RankId,
    pub event: u64,
    /// Takes it from the gap before the event instead.
    pub gap: bool,
    pub by: Nanos,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(default, deny_unknown_fields)]
pub struct Scenario {
    #[serde(skip_serializing_if = "Vec::is_empty", deserialize_with = "clause::clauses")]
    pub jitter: Vec<Clause>,
    #[serde(skip_serializing_if = "Vec::is_empty", deserialize_with = "clause::clauses")]
    #[serde(alias = "slow-comm")]
    pub slow_comm: Vec<Clause>,
    #[serde(skip_serializing_if = "Vec::is_empty", deserialize_with = "clause::clauses")]
    #[serde(alias = "slow-compute")]
    pub slow_compute: Vec<Clause>,
    #[serde(skip_serializing_if = "Vec::is_empty", deserialize_with = "clause::clauses")]
    pub delay: Vec<Clause>,
    #[serde(skip_serializing_if = "Vec::is_empty", deserialize_with = "clause::clauses")]
    pub shorten: Vec<Clause>,
    #[serde(skip_serializing_if = "Vec::is_empty", deserialize_with = "clause::clauses")]
    pub trim: Vec<Clause>,
    #[serde(skip_serializing_if = "Vec::is_empty", deserialize_with = "clause::clauses")]
    pub balance: Vec<Clause>,
    #[serde(skip_serializing_if = "Vec::is_empty", deserialize_with = "clause::clauses")]
    pub network: Vec<Clause>,
    #[serde(skip_serializing_if = "Vec::is_empty", deserialize_with = "clause::clauses")]
    pub loggp: Vec<Clause>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub costs: Option<Costs>,
    #[serde(skip_serializing_if = "Option::is_none", alias = "noise-clock")]
    pub noise_clock: Option<NoiseClock>,
    /// The first draw of the noise. Left out, it is 0.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub seed: Option<u64>,
    /// How many draws, from `seed` on.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub seeds: Option<u32>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub sweep: Option<Sweep>,
}

/// One seed and one sweep value of a scenario.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Variant {
    /// The sweep's value, if there is a sweep.
    pub value: Option<String>,
    /// Has neither `seeds` nor `sweep`.
    pub scenario: Scenario,
}

impl Scenario {
    /// The flags that take clauses.
    pub const CLAUSE_FLAGS: [&str; KINDS.len()] = {
        let (mut flags, mut at) = ([""; KINDS.len()], 0);
        while at < flags.len() {
            (flags[at], at) = (KINDS[at].flag, at + 1);
        }
        flags
    };

    /// Those of them that mend the trace before the others apply, unless they say `times=predicted`.
    const MENDS: [&str; 3] = ["shorten", "trim", "balance"];

    fn clause_lists(&self) -> impl Iterator<Item = (&'static str, &Vec<Clause>)> {
        let Self {
            jitter,
            slow_comm,
            slow_compute,
            delay,
            shorten,
            trim,
            balance,
            network,
            loggp,
            ..
        } = self;
        let lists =
            [jitter, slow_comm, slow_compute, delay, shorten, trim, balance, network, loggp];
        Self::CLAUSE_FLAGS.into_iter().zip(lists)
    }

    fn clauses_mut(&mut self, flag: &str) -> Result<&mut Vec<Clause>, ScenarioError> {
        let Self {
            jitter,
            slow_comm,
            slow_compute,
            delay,
            shorten,
            trim,
            balance,
            network,
            loggp,
            ..
        } = self;
        let lists =
            [jitter, slow_comm, slow_compute, delay, shorten, trim, balance, network, loggp];
        let wanted = flag.replace('_', "-");
        match Self::CLAUSE_FLAGS.into_iter().zip(lists).find(|(name, _)| *name == wanted) {
            Some((_, list)) => Ok(list),
            None => refuse(format!(
                "a scenario has no {flag:?}; it has {}",
                Self::CLAUSE_FLAGS.join(", ")
            )),
        }
    }

    /// Adds what `--flag text` says. Call [`Scenario::check`] after the last one.
    pub fn add_flag(&mut self, flag: &str, text: &str) -> Result<(), ScenarioError> {
        let named = |ScenarioError(cause)| ScenarioError(format!("--{flag} {text}: {cause}"));
        match flag {
            "costs" => {
                self.costs = Some(match text {
                    "anchored" => Costs::Anchored,
                    "model" => Costs::Model,
                    _ => return refuse("use anchored or model").map_err(named),
                });
            }
            "noise-clock" => {
                self.noise_clock = Some(match text {
                    "restarted" => NoiseClock::Restarted,
                    "exact" => NoiseClock::Exact,
                    _ => return refuse("use restarted or exact").map_err(named),
                });
            }
            "seed" => self.seed = Some(units::whole(text).map_err(named)?),
            "seeds" => self.seeds = Some(units::whole(text).map_err(named)?),
            "sweep" => {
                let Some((setting, values)) = text.split_once('=') else {
                    return refuse("write it as jitter.share=1%,2%,4%").map_err(named);
                };
                let values = values.split(',').map(|value| value.trim().to_owned()).collect();
                self.sweep = Some(Sweep { setting: setting.trim().to_owned(), values });
            }
            _ => self.clauses_mut(flag)?.push(text.parse().map_err(named)?),
        }
        Ok(())
    }

    pub fn add_shorten(&mut self, Shorten { rank, event, gap, by }: Shorten) {
        let part = if gap { "gap" } else { "event" };
        let text = format!("rank={rank},event={event},part={part},by={by}ns");
        self.shorten.push(text.parse().expect("the clause is well formed"));
    }

    /// With another's clauses after its own.
    #[must_use]
    pub fn and(&self, other: &Self) -> Self {
        let mut both = self.clone();
        for (flag, clauses) in other.clause_lists() {
            both.clauses_mut(flag).expect("it is a flag").extend_from_slice(clauses);
        }
        both
    }

    /// With mends that were worked out from its own prediction, and so go by the predicted times.
    #[must_use]
    pub fn then(&self, mends: &Self) -> Self {
        let mut mends = mends.clone();
        let changes_lengths = self.costs == Some(Costs::Model)
            || self.clause_lists().any(|(flag, list)| flag != "jitter" && !list.is_empty());
        for flag in Self::MENDS.into_iter().filter(|_| changes_lengths) {
            for clause in mends.clauses_mut(flag).expect("it is a flag") {
                clause.0.insert("times".to_owned(), "predicted".to_owned());
            }
        }
        self.and(&mends)
    }

    /// The command-line arguments that make it, but for the text of measured detours.
    pub fn words(&self) -> Vec<String> {
        let clauses = self
            .clause_lists()
            .flat_map(|(flag, list)| list.iter().map(move |clause| (flag, clause.to_string())));
        let others = [
            (self.costs == Some(Costs::Model)).then(|| ("costs", "model".to_owned())),
            (self.noise_clock == Some(NoiseClock::Exact))
                .then(|| ("noise-clock", "exact".to_owned())),
            self.seed.map(|seed| ("seed", seed.to_string())),
            self.seeds.map(|seeds| ("seeds", seeds.to_string())),
            self.sweep.as_ref().map(|s| ("sweep", format!("{}={}", s.setting, s.values.join(",")))),
        ];
        let flags = clauses.chain(others.into_iter().flatten());
        flags.flat_map(|(flag, text)| [format!("--{flag}"), text]).collect()
    }

    pub fn from_toml(text: &str) -> Result<Self, ScenarioError> {
        toml::from_str(text).map_err(|error| ScenarioError(error.to_string().trim_end().into()))
    }

    /// Puts the text of each `--jitter file=PATH` into the scenario, since servers cannot read it.
    pub fn inline_files<E>(
        &mut self,
        mut read: impl FnMut(&str) -> Result<String, E>,
    ) -> Result<(), E> {
        for clause in &mut self.jitter {
            if let Some(path) = clause.0.remove("file") {
                clause.0.insert("detours".to_owned(), read(&path)?);
            }
        }
        Ok(())
    }

    /// Finds all that is wrong with it, short of selectors that match nothing in a trace.
    pub fn check(&self) -> Result<(), ScenarioError> {
        self.identity().map(drop)
    }

    /// A text that is equal for scenarios that say the same, whatever units they say it in.
    pub fn identity(&self) -> Result<String, ScenarioError> {
        let variants = self.variants()?;
        let changes = variants.iter().map(|variant| changes::Changes::read(&variant.scenario));
        Ok(format!("{:?}", changes.collect::<Result<Vec<_>, _>>()?))
    }

    /// Every seed of the first sweep value, then of the second, and so on. There is at least one.
    pub fn variants(&self) -> Result<Vec<Variant>, ScenarioError> {
        let seeds = self.seeds.unwrap_or(1);
        let count = seeds as usize * self.sweep.as_ref().map_or(1, |sweep| sweep.values.len());
        if !(1..=MAX_VARIANTS).contains(&count) {
            return refuse(format!(
                "seeds times sweep values make {count}; a run takes 1 to {MAX_VARIANTS}"
            ));
        }
        let clauses: usize = self.clause_lists().map(|(_, list)| list.len()).sum();
        if clauses > MAX_CLAUSES {
            return refuse(format!("it has {clauses} clauses; the limit is {MAX_CLAUSES}"));
        }
        let single = Self { seeds: None, sweep: None, ..self.clone() };
        let values = match &self.sweep {
            None => vec![Variant { value: None, scenario: single }],
            Some(Sweep { setting, values }) => {
                let variant = |value: &String| {
                    Ok(Variant {
                        value: Some(value.clone()),
                        scenario: single.with(setting, value)?,
                    })
                };
                values.iter().map(variant).collect::<Result<_, _>>()?
            }
        };
        if count * self.balance.len() > changes::MAX_BALANCES {
            return refuse(format!(
                "a run takes {} --balance clauses, counting each seed and sweep value",
                changes::MAX_BALANCES
            ));
        }
        if seeds > 1 && values[0].scenario.jitter.is_empty() {
            return refuse("without noise every seed gives the same run; add --jitter");
        }
        let first = self.seed.unwrap_or(0);
        let draws = values.iter().flat_map(|variant| {
            (0..u64::from(seeds)).map(move |draw| {
                let mut variant = variant.clone();
                variant.scenario.seed = Some(first.wrapping_add(draw));
                variant
            })
        });
        Ok(draws.collect())
    }

    fn with(&self, setting: &str, value: &str) -> Result<Self, ScenarioError> {
        let Some((flag, key)) = setting.split_once('.') else {
            return refuse(format!("cannot sweep {setting:?}; name a setting, as in jitter.share"));
        };
        let mut scenario = self.clone();
        let clauses = scenario.clauses_mut(flag)?;
        let mut clause = clauses.pop().unwrap_or_default();
        clause.0.insert(key.to_owned(), value.to_owned());
        clauses.push(clause);
        Ok(scenario)
    }
}

/// The flags that would make it, or "as recorded".
impl fmt::Display for Scenario {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let words = self.words();
        f.write_str(&if words.is_empty() { "as recorded".to_owned() } else { words.join(" ") })
    }
}
