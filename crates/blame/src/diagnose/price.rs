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
        let gain = self.run.replayer.gain(mend, || self.run.go_on())?;
        self.known.push((mend.clone(), gain.0));
        Ok(gain.0)
    }

    pub fn price(&mut self, suspect: Suspect) -> Result<Priced> {
        Ok(Priced { gain_ns: self.gain_ns(&suspect.mend)?, suspect })
    }

    /// Joins two faults if mending either alone leaves most of what one of them costs.
    pub fn join_hidden(&mut self, faults: &mut Vec<Priced>, least_ns: i64) -> Result<()> {
        let mut tried = Vec::new();
        while tried.len() < MOST_PAIRS && faults.len() > 1 {
            let alone_ns: i64 = faults.iter().map(|own| own.gain_ns).sum();
            let hidden_ns = self.gain_ns(&together(faults))? - alone_ns;
            // The likeliest are those that gain least for what they lost, behind the largest.
            let lack_ns = |own: &Priced| own.suspect.excess_ns - 2 * own.gain_ns;
            let pairs = (0..faults.len()).flat_map(|a| (0..faults.len()).map(move |b| (a, b)));
            let is_open = |&(a, b): &(usize, usize)| {
                a != b && faults[b].gain_ns < hidden_ns && !tried.contains(&pair(faults, a, b).mend)
            };
            let likeliest = pairs
                .filter(is_open)
                .max_by_key(|&(a, b)| (lack_ns(&faults[b]), faults[a].suspect.excess_ns));
            let Some((a, b)) = likeliest.filter(|_| hidden_ns >= least_ns) else { break };
            let both = self.price(pair(faults, a, b))?;
            tried.push(both.suspect.mend.clone());
            let (own_ns, other_ns) = (faults[a].gain_ns, faults[b].gain_ns);
            if both.gain_ns - own_ns - other_ns >= least_ns.max(own_ns.min(other_ns)) {
                faults[a.min(b)] = both;
                faults.remove(a.max(b));
            }
        }
        Ok(())
    }
}

/// Under the name of the one that gains more alone.
fn pair(faults: &[Priced], a: usize, b: usize) -> Suspect {
    let [first, second] = [&faults[a.min(b)], &faults[a.max(b)]];
    let mut both = if first.gain_ns >= second.gain_ns { [first, second] } else { [second, first] }
        .map(|own| own.suspect.clone());
    let hidden = both[1].clone();
    both[0].absorb(hidden);
    let [both, _] = both;
    Suspect { mend: first.suspect.mend.and(&second.suspect.mend), ..both }
}

pub(super) fn together(faults: &[Priced]) -> Scenario {
    faults.iter().fold(Scenario::default(), |all, own| all.and(&own.suspect.mend))
}
