//! A scenario's seeds and sweep values, the limits on its size, and its canonical form.
//!
//! A scenario may be a megabyte of text, so no more than one value's copy of it is made at a time.

use super::changes::{Changes, MAX_BALANCES};
use super::{Clause, Scenario, ScenarioError, Sweep, refuse};

/// The most seeds times sweep values in one run.
const MAX_VARIANTS: usize = 256;
/// Clauses that take time out have room beyond the others. Those of `--mend`, which `diagnose` adds to a
/// run's own, have as much again.
const MAX_CHANGES: usize = 256;
pub const MAX_CLAUSES: usize = 1024;

type Read<T> = Result<T, ScenarioError>;

/// What only the parser can tell of a scenario.
pub trait Variants {
    /// Finds all that is wrong with it, short of selectors that match nothing in a trace.
    fn check(&self) -> Read<()>;

    /// Refuses a change of the network that names no new value. Stored runs may have one, so reading takes it.
    fn check_not_blank(&self) -> Read<()>;

    /// A hash that is equal for scenarios that say the same, whatever units they say it in. A sweep's
    /// setting and values count as they are written, since they name the rows of its result.
    fn identity(&self) -> Read<String>;

    /// Whether it asks for no change at all.
    fn is_as_recorded(&self) -> bool;

    /// The first seed of the first sweep value, whose timeline is the run's.
    fn first_variant(&self) -> Read<Scenario>;

    /// Each sweep value's scenario with the first seed, and neither `seeds` nor `sweep`.
    fn each_value(&self) -> Read<impl Iterator<Item = Read<Scenario>>>;
}

impl Variants for Scenario {
    fn check(&self) -> Read<()> {
        self.identity()?;
        self.check_not_blank()
    }

    fn check_not_blank(&self) -> Read<()> {
        let Ok(own) = self.first_variant() else { return Ok(()) };
        let is_blank = |clause: &&Clause| {
            clause.0.keys().all(|key| ["node", "switch", "topology"].contains(&&**key))
        };
        if let Some(clause) = own.network.iter().find(is_blank) {
            return refuse(format!(
                "--network {clause}: it needs latency or bandwidth, as in latency=+1us"
            ));
        }
        match own.loggp.iter().any(|clause| clause.0.is_empty()) {
            true => refuse("--loggp needs a parameter, as in L=2500ns"),
            false => Ok(()),
        }
    }

    fn identity(&self) -> Read<String> {
        check_size(self)?;
        let mut hash = blake3::Hasher::new();
        hash.update(&encode(&(self.draws().count(), &self.sweep)));
        for value in self.each_value()? {
            hash.update(&encode(&Changes::read(&value?)?));
        }
        Ok(hash.finalize().to_string())
    }

    fn is_as_recorded(&self) -> bool {
        self.first_variant().and_then(|own| Changes::read(&own)) == Changes::read(&Self::default())
    }

    fn first_variant(&self) -> Read<Self> {
        self.each_value()?.next().expect("a scenario has a variant")
    }

    fn each_value(&self) -> Read<impl Iterator<Item = Read<Self>>> {
        let (count, seeds) = (self.variant_count(), self.seeds.unwrap_or(1) as usize);
        if !(1..=MAX_VARIANTS).contains(&count) {
            return refuse(format!(
                "seeds times sweep values make {count}; a run takes 1 to {MAX_VARIANTS}"
            ));
        }
        Ok((0..count / seeds).map(move |at| {
            let seed = Some(self.seed.unwrap_or(0));
            let mut own = Self { seed, seeds: None, sweep: None, ..self.clone() };
            if let Some(Sweep { setting, values }) = &self.sweep {
                set(&mut own, setting, &values[at])?;
            }
            if seeds > 1 && own.jitter.is_empty() {
                return refuse("without noise every seed gives the same run; add --jitter");
            }
            Ok(own)
        }))
    }
}

/// These limits hold for what users submit. A question adds clauses of its own to a run's.
fn check_size(scenario: &Scenario) -> Read<()> {
    let clauses = (scenario.clauses().count() - scenario.mend.len()).max(scenario.mend.len());
    if clauses > MAX_CLAUSES {
        return refuse(format!("it has {clauses} clauses; the limit is {MAX_CLAUSES}"));
    }
    let changes = scenario.clauses().filter(|&(flag, clause)| !is_mend(flag, clause)).count();
    if changes > MAX_CHANGES {
        return refuse(format!(
            "it has {changes} clauses besides those that take time out; the limit is {MAX_CHANGES}"
        ));
    }
    if scenario.variant_count() * scenario.balance.len() > MAX_BALANCES {
        return refuse(format!(
            "a run takes {MAX_BALANCES} --balance clauses, counting each seed and sweep value"
        ));
    }
    Ok(())
}

fn set(scenario: &mut Scenario, setting: &str, value: &str) -> Read<()> {
    let Some((flag, key)) = setting.split_once('.') else {
        return refuse(format!("cannot sweep {setting:?}; name a setting, as in jitter.share"));
    };
    let clauses = scenario.clauses_mut(flag)?;
    let mut clause = clauses.pop().unwrap_or_default();
    clause.0.insert(key.to_owned(), value.to_owned());
    clauses.push(clause);
    Ok(())
}

/// Whether it takes time out, as those of `diagnose` do.
fn is_mend(flag: &str, clause: &Clause) -> bool {
    match flag {
        "slow-compute" | "slow-comm" | "slow-io" => {
            clause.0.get("by").is_some_and(|by| by.starts_with('-'))
        }
        "mend" => true,
        _ => Scenario::MENDS.contains(&flag),
    }
}

fn encode(value: &impl serde::Serialize) -> Vec<u8> {
    postcard::to_stdvec(value).expect("changes serialise")
}
