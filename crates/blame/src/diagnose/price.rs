//! Prices suspects by simulating the run without them, and joins those that hide each other.

use ripplecast_sim::Scenario;

use super::suspect::Suspect;
use crate::{Result, Run};

/// How many pairs are tried together, if the gains do not add up.
const MOST_PAIRS: usize = 3;

#[derive(Clone, Debug)]
pub(super) struct Priced {
    pub suspect: Suspect,
    pub gain_ns: i64,
}

/// Prices scenarios, each only once.
pub(super) struct Pricer<'a> {
    run: &'a Run,
    known: Vec<(Scenario, i64)>,
}

impl<'a> Pricer<'a> {
    pub fn new(run: &'a Run) -> Self {
        Self { run, known: vec![(Scenario::default(), 0)] }
    }

    pub fn gain_ns(&mut self, mend: &Scenario) -> Result<i64> {
        if let Some((_, ns)) = self.known.iter().find(|(own, _)| own == mend) {
            return Ok(*ns);
        }
        let gain_ns = self.run.gain_ns(mend)?;
        self.known.push((mend.clone(), gain_ns));
        Ok(gain_ns)
    }

    fn price(&mut self, suspect: Suspect) -> Result<Priced> {
        Ok(Priced { gain_ns: self.gain_ns(&suspect.mend)?, suspect })
    }

    pub fn price_all(&mut self, suspects: impl Iterator<Item = Suspect>) -> Result<Vec<Priced>> {
        suspects.map(|own| self.price(own)).collect()
    }

    /// Findings for the faults that gain little alone, since another hides them. Each is joined with
    /// the one that it gains most with.
    pub fn hidden(&mut self, faults: &[Priced], least_ns: i64) -> Result<Vec<Priced>> {
        let (listed, unlisted): (Vec<_>, Vec<_>) =
            faults.iter().cloned().partition(|own| own.gain_ns >= least_ns);
        let mut found = Vec::<Priced>::new();
        if unlisted.is_empty()
            || self.gain_ns(&together(faults))? - self.gain_ns(&together(&listed))? < least_ns
        {
            return Ok(found);
        }
        let pairs = unlisted.iter().flat_map(|own| faults.iter().map(move |other| (other, own)));
        let hides = |(other, own): &(&Priced, &Priced)| {
            other.suspect.excess_ns > own.suspect.excess_ns
                && other.suspect.kind.is_fault()
                && own.suspect.kind.is_fault()
        };
        for (other, own) in pairs.filter(hides).take(MOST_PAIRS) {
            let mut both = other.suspect.clone();
            both.absorb(own.suspect.clone());
            let both = self.price(both)?;
            let is_new =
                !found.iter().any(|known| known.suspect.ranks.is_superset(&own.suspect.ranks));
            found.extend(
                (is_new && both.gain_ns - other.gain_ns - own.gain_ns >= least_ns).then_some(both),
            );
        }
        Ok(found)
    }
}

pub(super) fn together(faults: &[Priced]) -> Scenario {
    faults.iter().fold(Scenario::default(), |all, own| all.and(&own.suspect.mend))
}
