//! Prices suspects by simulating the run without them: each alone, or behind one that hides it.

use ripplecast_sim::Scenario;

use super::MOST_CLAUSES;
use super::suspect::Suspect;
use crate::answer::FindingKind;
use crate::thresholds::{ALIKE, CLOSE, LEAST_PARTS};
use crate::{Result, Run};

#[derive(Clone, Debug)]
pub(super) struct Priced {
    pub suspect: Suspect,
    pub gain_ns: i64,
    /// The place of the one that must be mended first, and the mends of that and of all before it.
    pub behind: Option<usize>,
    pub before: Scenario,
}

impl Priced {
    pub fn scenario(&self) -> Scenario {
        self.before.and(&self.suspect.mend)
    }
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

    /// Prices those of some mends that are new, in one pass over the run.
    pub fn learn<'s>(&mut self, mends: impl IntoIterator<Item = &'s Scenario>) -> Result<()> {
        let mut new = Vec::new();
        for mend in mends.into_iter().filter(|&it| self.known.iter().all(|own| own.0 != *it)) {
            new.extend((!new.contains(mend)).then(|| mend.clone()));
        }
        let gains_ns = if new.is_empty() { Vec::new() } else { self.run.gains_ns(&new)? };
        self.known.extend(new.into_iter().zip(gains_ns));
        Ok(())
    }

    pub fn gain_ns(&mut self, mend: &Scenario) -> Result<i64> {
        self.learn([mend])?;
        Ok(self.known.iter().find(|own| own.0 == *mend).map_or(0, |own| own.1))
    }

    pub fn price_all(&mut self, suspects: impl Iterator<Item = Suspect>) -> Result<Vec<Priced>> {
        let suspects = Vec::from_iter(suspects);
        self.learn(suspects.iter().map(|own| &own.mend))?;
        let price = |suspect: Suspect| {
            let gain_ns = self.gain_ns(&suspect.mend)?;
            Ok(Priced { suspect, gain_ns, behind: None, before: Scenario::default() })
        };
        suspects.into_iter().map(price).collect()
    }

    /// Prices again each fault that gains too little alone, with the costlier one mended that
    /// lost as much in the same steps. If that gains nothing alone either, the two are one finding.
    /// `profiles` say what each lost in each phase, and `least_ns` what it must gain to be listed.
    pub fn look_behind(
        &mut self,
        (faults, profiles): (&mut [Priced], &[Vec<f32>]),
        least_ns: impl Fn(&Suspect) -> i64,
    ) -> Result<()> {
        let share_ns = self.run.summary.outline.total().0 / LEAST_PARTS;
        // Where each has gone, if another took it in.
        let mut places = Vec::from_iter(0..faults.len());
        let first_stall = faults.iter().position(|own| own.suspect.kind == FindingKind::Stall);
        for at in 1..faults.len() {
            // `stalls` leads with the costliest stall, so that one is worth a line however it is hidden.
            let share_ns =
                if Some(at) == first_stall { least_ns(&faults[at].suspect) } else { share_ns };
            let shared_ns =
                Vec::from_iter(profiles[..at].iter().map(|other| {
                    other.iter().zip(&profiles[at]).map(|(a, &b)| a.min(b)).sum::<f32>()
                }));
            let (own, most_ns) = (&faults[at], shared_ns.iter().copied().fold(0., f32::max));
            // The last of several is itself behind the others.
            let hider = shared_ns.iter().rposition(|ns| ns * ALIKE.sqrt() > most_ns);
            let is_hidden =
                own.gain_ns < least_ns(&own.suspect) && most_ns as i64 + own.gain_ns >= share_ns;
            // Of two that lose about as much in the same steps, each hides a part of the other.
            let all_ns = |at: usize| profiles[at].iter().sum::<f32>();
            let is_twin = |&other: &usize| ALIKE * shared_ns[other] > all_ns(other).max(all_ns(at));
            let is_short = (ALIKE * own.gain_ns as f32) < all_ns(at);
            let twin = (0..at)
                .rfind(is_twin)
                .filter(|_| is_short && own.gain_ns >= least_ns(&own.suspect));
            let Some(hider) = hider.filter(|_| is_hidden).or(twin) else { continue };
            let (hider, before) = (places[hider], faults[places[hider]].scenario());
            let both = before.and(&own.suspect.mend);
            if super::clauses(&both) > MOST_CLAUSES {
                continue;
            }
            let gain_ns = self.gain_ns(&both)? - self.gain_ns(&before)?;
            if twin.is_some() && (gain_ns as f32) < CLOSE * own.gain_ns as f32 {
                continue;
            }
            if twin.is_none() && faults[hider].gain_ns < least_ns(&faults[hider].suspect) {
                let suspect = own.suspect.clone();
                faults[hider].suspect.absorb(suspect);
                faults[hider].gain_ns += gain_ns;
                (faults[at].gain_ns, places[at]) = (0, hider);
            } else if gain_ns >= share_ns.max(least_ns(&own.suspect)) {
                (faults[at].gain_ns, faults[at].behind) = (gain_ns, Some(hider));
                faults[at].before = before;
                // It would be listed ahead of the slower ranks, though they lose all that time too.
                let [own, slower] = [at, hider].map(|it| &faults[it]);
                let are_slow = [own, slower].iter().all(|it| it.suspect.kind == FindingKind::Slow);
                if is_hidden && are_slow && gain_ns as f32 > CLOSE * slower.gain_ns as f32 {
                    let ranks = slower.suspect.ranks.clone();
                    faults[at].suspect.share_with(ranks);
                }
            }
        }
        Ok(())
    }
}
