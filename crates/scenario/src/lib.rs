//! What a user asks to change, in the words that they used.
//!
//! Flags, TOML and JSON all make the same [`Scenario`]. Its values stay text until the simulator
//! reads them, so there is one parser, and a sweep only has to swap one text for another.

mod clause;

use std::collections::BTreeMap;
use std::fmt;
use std::str::FromStr;

use ripplecast_trace::{Nanos, RankId};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

pub use clause::{Clause, has_blank_value, read_values};

/// The flags that take a `file`, and the settings that hold its text.
const FILE_SETTINGS: [(&str, &str); 3] =
    [("jitter", "detours"), ("place", "hosts"), ("network", "topology")];

/// What is wrong with a scenario, and how to put it right.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{0}")]
pub struct ScenarioError(pub String);

pub fn refuse<T>(cause: impl Into<String>) -> Result<T, ScenarioError> {
    Err(ScenarioError(cause.into()))
}

pub fn whole<T: FromStr>(text: &str) -> Result<T, ScenarioError> {
    text.trim().parse().or_else(|_| refuse(format!("{text:?} is not a whole number in range")))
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
    /// Noise is drawn afresh at those waits and cuts where that changes no timeline's chance.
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

/// What takes some stalls' origins out of the recording, before any other change.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(default, deny_unknown_fields)]
pub struct Origins {
    /// For those that lie in single events.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub shorten: Vec<Clause>,
    /// For those that many events share.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub mend: Vec<Clause>,
}

impl Origins {
    /// The same changes with no others, where their order makes no difference.
    pub fn scenario(&self) -> Scenario {
        Scenario { shorten: self.shorten.clone(), mend: self.mend.clone(), ..Scenario::default() }
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(default, deny_unknown_fields)]
pub struct Scenario {
    /// Stalls of the recording to take out, each by `step`, and perhaps `rank` or `group`.
    #[serde(skip_serializing_if = "Vec::is_empty", deserialize_with = "clause::clauses")]
    #[serde(alias = "remove-stall")]
    pub remove_stall: Vec<Clause>,
    /// Where those began. The server finds that anew for each request.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub origins: Option<Origins>,
    #[serde(skip_serializing_if = "Vec::is_empty", deserialize_with = "clause::clauses")]
    pub jitter: Vec<Clause>,
    #[serde(skip_serializing_if = "Vec::is_empty", deserialize_with = "clause::clauses")]
    #[serde(alias = "slow-comm")]
    pub slow_comm: Vec<Clause>,
    #[serde(skip_serializing_if = "Vec::is_empty", deserialize_with = "clause::clauses")]
    #[serde(alias = "slow-compute")]
    pub slow_compute: Vec<Clause>,
    #[serde(skip_serializing_if = "Vec::is_empty", deserialize_with = "clause::clauses")]
    #[serde(alias = "slow-io")]
    pub slow_io: Vec<Clause>,
    #[serde(skip_serializing_if = "Vec::is_empty", deserialize_with = "clause::clauses")]
    pub delay: Vec<Clause>,
    #[serde(skip_serializing_if = "Vec::is_empty", deserialize_with = "clause::clauses")]
    pub shorten: Vec<Clause>,
    #[serde(skip_serializing_if = "Vec::is_empty", deserialize_with = "clause::clauses")]
    pub trim: Vec<Clause>,
    #[serde(skip_serializing_if = "Vec::is_empty", deserialize_with = "clause::clauses")]
    pub balance: Vec<Clause>,
    #[serde(skip_serializing_if = "Vec::is_empty", deserialize_with = "clause::clauses")]
    pub mend: Vec<Clause>,
    #[serde(skip_serializing_if = "Vec::is_empty", deserialize_with = "clause::clauses")]
    pub network: Vec<Clause>,
    #[serde(skip_serializing_if = "Vec::is_empty", deserialize_with = "clause::clauses")]
    pub loggp: Vec<Clause>,
    #[serde(skip_serializing_if = "Vec::is_empty", deserialize_with = "clause::clauses")]
    pub overlap: Vec<Clause>,
    #[serde(skip_serializing_if = "Vec::is_empty", deserialize_with = "clause::clauses")]
    pub drop: Vec<Clause>,
    #[serde(skip_serializing_if = "Vec::is_empty", deserialize_with = "clause::clauses")]
    pub merge: Vec<Clause>,
    #[serde(skip_serializing_if = "Vec::is_empty", deserialize_with = "clause::clauses")]
    pub place: Vec<Clause>,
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

/// A scenario's lists of clauses, in the order of its flags.
macro_rules! lists {
    ($own:ident, $($borrow:tt)+) => {
        [
            $($borrow)+ $own.jitter,
            $($borrow)+ $own.slow_comm,
            $($borrow)+ $own.slow_compute,
            $($borrow)+ $own.slow_io,
            $($borrow)+ $own.delay,
            $($borrow)+ $own.shorten,
            $($borrow)+ $own.trim,
            $($borrow)+ $own.balance,
            $($borrow)+ $own.mend,
            $($borrow)+ $own.network,
            $($borrow)+ $own.loggp,
            $($borrow)+ $own.overlap,
            $($borrow)+ $own.drop,
            $($borrow)+ $own.merge,
            $($borrow)+ $own.place,
        ]
    };
}

impl Scenario {
    /// The flags that take clauses.
    pub const CLAUSE_FLAGS: [&str; 15] = [
        "jitter",
        "slow-comm",
        "slow-compute",
        "slow-io",
        "delay",
        "shorten",
        "trim",
        "balance",
        "mend",
        "network",
        "loggp",
        "overlap",
        "drop",
        "merge",
        "place",
    ];

    /// Those of them that mend the trace before the others apply, unless they say `times=predicted`.
    pub const MENDS: [&str; 3] = ["shorten", "trim", "balance"];

    /// Those of them that change the graph itself, as `--network` does with `switch`.
    pub const RESHAPING: [&str; 4] = ["overlap", "drop", "merge", "place"];

    /// Each flag with its clauses, in the order of [`Self::CLAUSE_FLAGS`].
    pub fn clause_lists(&self) -> impl Iterator<Item = (&'static str, &Vec<Clause>)> {
        Self::CLAUSE_FLAGS.into_iter().zip(lists!(self, &))
    }

    /// Only the clauses that change the graph itself.
    #[must_use]
    pub fn reshaping(&self) -> Self {
        let mut own = Self::default();
        for (flag, clause) in self.clauses() {
            if Self::RESHAPING.contains(&flag) || clause.0.contains_key("switch") {
                own.add_clause(flag, clause.clone()).expect("it is a flag");
            }
        }
        own
    }

    pub fn clauses_mut(&mut self, flag: &str) -> Result<&mut Vec<Clause>, ScenarioError> {
        let lists = lists!(self, &mut);
        let wanted = flag.replace('_', "-");
        match Self::CLAUSE_FLAGS.into_iter().zip(lists).find(|(name, _)| *name == wanted) {
            Some((_, list)) => Ok(list),
            None => refuse(format!(
                "a scenario has no {flag:?}; it has {}",
                Self::CLAUSE_FLAGS.join(", ")
            )),
        }
    }

    /// Adds what `--flag text` says. The simulator checks what the settings mean.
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
            "remove-stall" => self.remove_stall.push(Clause::of_stall(text).map_err(named)?),
            "seed" => self.seed = Some(whole(text).map_err(named)?),
            "seeds" => self.seeds = Some(whole(text).map_err(named)?),
            "sweep" => {
                let Some((setting, values)) = text.split_once('=') else {
                    return refuse("write it as jitter.share=1%,2%,4%").map_err(named);
                };
                let values = clause::read_values(values);
                let sweep = Sweep { setting: setting.trim().to_owned(), values };
                let first = self.sweep.get_or_insert_with(|| sweep.clone());
                if *first != sweep {
                    let cause = format!("a run takes one sweep, and has one of {}", first.setting);
                    return refuse(cause).map_err(named);
                }
            }
            _ => self.add_clause(flag, text.parse().map_err(named)?)?,
        }
        Ok(())
    }

    /// Adds several flags. One that takes a single value may not come again with another.
    pub fn add_flags<'a>(
        &mut self,
        flags: impl IntoIterator<Item = (&'a str, &'a str)>,
    ) -> Result<(), ScenarioError> {
        let mut given = BTreeMap::new();
        for (flag, text) in flags {
            if ["costs", "noise-clock", "seed", "seeds"].contains(&flag)
                && let Some(first) = given.insert(flag, text).filter(|&first| first != text)
            {
                return refuse(format!("--{flag} is given as both {first} and {text}; keep one"));
            }
            self.add_flag(flag, text)?;
        }
        Ok(())
    }

    pub fn add_shorten(&mut self, Shorten { rank, event, gap, by }: Shorten) {
        let part = if gap { "gap" } else { "event" };
        let settings = [
            ("rank", rank.to_string()),
            ("event", event.to_string()),
            ("part", part.to_owned()),
            ("by", format!("{by}ns")),
        ];
        self.shorten.push(Clause(settings.map(|(key, value)| (key.to_owned(), value)).into()));
    }

    /// Each clause with its flag.
    pub fn clauses(&self) -> impl Iterator<Item = (&'static str, &Clause)> {
        self.clause_lists().flat_map(|(flag, list)| list.iter().map(move |clause| (flag, clause)))
    }

    pub fn add_clause(&mut self, flag: &str, clause: Clause) -> Result<(), ScenarioError> {
        self.clauses_mut(flag).map(|list| list.push(clause))
    }

    /// As replies spell it: each removed stall is a mend `of=stall`, since clients may refuse a key that they do not know.
    #[must_use]
    pub fn for_reply(mut self) -> Self {
        let mut stalls = std::mem::take(&mut self.remove_stall);
        stalls.iter_mut().for_each(|it| drop(it.0.insert("of".into(), "stall".into())));
        Self { origins: None, mend: [stalls, self.mend].concat(), ..self }
    }

    /// Undoes [`Self::for_reply`].
    pub fn read_stalls(&mut self) {
        let stalls = self.mend.extract_if(.., |it| it.0.get("of").is_some_and(|of| of == "stall"));
        self.remove_stall.extend(stalls.map(|mut clause| {
            clause.0.remove("of");
            clause
        }));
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
        if let Some(last) = self.mend.iter().map(Clause::round).max() {
            for clause in &mut mends.mend {
                clause.0.insert("round".to_owned(), (last + 1).to_string());
            }
        }
        self.and(&mends)
    }

    /// The command-line arguments that make it, but for the texts of files.
    pub fn words(&self) -> Vec<String> {
        let stalls = self.remove_stall.iter().map(|clause| ("remove-stall", clause));
        let clauses = stalls.chain(self.clauses()).map(|(flag, clause)| (flag, clause.to_string()));
        let others = [
            (self.costs == Some(Costs::Model)).then(|| ("costs", "model".to_owned())),
            (self.noise_clock == Some(NoiseClock::Exact))
                .then(|| ("noise-clock", "exact".to_owned())),
            self.seed.map(|seed| ("seed", seed.to_string())),
            self.seeds.map(|seeds| ("seeds", seeds.to_string())),
            self.sweep
                .as_ref()
                .map(|s| ("sweep", format!("{}={}", s.setting, clause::write_values(&s.values)))),
        ];
        let flags = clauses.chain(others.into_iter().flatten());
        flags.flat_map(|(flag, text)| [format!("--{flag}"), text]).collect()
    }

    /// Seeds times sweep values.
    pub fn variant_count(&self) -> usize {
        let values = self.sweep.as_ref().map_or(1, |sweep| sweep.values.len());
        self.seeds.unwrap_or(1) as usize * values
    }

    /// The seeds with which each sweep value is run.
    pub fn draws(&self) -> impl Iterator<Item = u64> + Clone + use<> {
        let first = self.seed.unwrap_or(0);
        (0..u64::from(self.seeds.unwrap_or(1))).map(move |draw| first.wrapping_add(draw))
    }

    /// The most that reading one with so much text takes: a short line of detours becomes five numbers,
    /// in several copies.
    pub fn reading_bytes(text_bytes: usize) -> u64 {
        text_bytes as u64 * 32
    }

    pub fn from_toml(text: &str) -> Result<Self, ScenarioError> {
        toml::from_str(text).map_err(|error| ScenarioError(error.to_string().trim_end().into()))
    }

    /// Puts the text of each `file=PATH` into the scenario, since servers cannot read it.
    pub fn inline_files<E>(
        &mut self,
        mut read: impl FnMut(&str) -> Result<String, E>,
    ) -> Result<(), E> {
        for (flag, setting) in FILE_SETTINGS {
            for clause in self.clauses_mut(flag).expect("it is a flag") {
                if let Some(path) = clause.0.remove("file") {
                    clause.0.insert(setting.to_owned(), read(&path)?);
                }
            }
        }
        Ok(())
    }
}

/// The flags that would make it, or "as recorded".
impl fmt::Display for Scenario {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let words = self.words();
        f.write_str(&if words.is_empty() { "as recorded".to_owned() } else { words.join(" ") })
    }
}
