//! The entries of consecutive epochs, before anything is judged that needs the whole run.
//!
//! Pages merge in their order but in any grouping, and their size is bounded. Once all are in, they
//! are bound into the table, in which nothing shows where an epoch ended.

use std::collections::BTreeMap;

use ripplecast_sim::Activity;
use ripplecast_tile::Phase;
use ripplecast_trace::RankId;
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

use super::deals::Soundings;
use super::network::Traffic;
use super::{Epoch, Excess, Slowdown};
use crate::Run;
use crate::thresholds::ALIKE;

/// Pages keep so many of their largest entries of each sort, and so many of each step's besides.
const MOST_ENTRIES: usize = 1 << 18;
const STEP_ENTRIES: usize = 8;

/// A slowdown that may go on through several epochs.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
struct Stretch {
    /// Its paces are still those of its first epoch.
    slow: Slowdown,
    last_pace: f32,
    /// Its excess, and what was expected in its region and in all. None if it has one epoch only.
    sums_ns: Option<[i64; 3]>,
}

impl Stretch {
    fn sums_ns(&self) -> [i64; 3] {
        let Slowdown { excess_ns, pace, overall_pace, .. } = self.slow;
        let own = [excess_ns, excess_ns / (pace - 1.), excess_ns / (overall_pace - 1.)];
        self.sums_ns.unwrap_or(own.map(|ns| ns as i64))
    }

    /// One pace must do for all of it, so a pace that drifts is divided wherever its excess doubles.
    fn goes_on_in(&self, next: &Self) -> bool {
        let [own, its] = [self.last_pace, next.slow.overall_pace].map(|pace| pace - 1.);
        let is_alike = 4. * (own - its).abs() < own.max(its);
        let is_alike = is_alike && self.slow.is_ordinary == next.slow.is_ordinary;
        self.slow.is_throughout || is_alike && own.log2().round() == its.log2().round()
    }

    fn extend(&mut self, next: &Self) {
        let (own, its) = (self.sums_ns(), next.sums_ns());
        (self.sums_ns, self.last_pace) =
            (Some([0, 1, 2].map(|at| own[at] + its[at])), next.last_pace);
        self.slow.phases = *self.slow.phases.start()..=*next.slow.phases.end();
        self.slow.region.take_if(|own| Some(*own) != next.slow.region);
        self.slow.repeats += next.slow.repeats;
        self.slow.outside_steps_ns += next.slow.outside_steps_ns;
    }

    fn whole(self) -> Slowdown {
        let Some([excess_ns, region_ns, all_ns]) = self.sums_ns else { return self.slow };
        let pace = |usual_ns: i64| 1. + excess_ns as f32 / usual_ns.max(1) as f32;
        Slowdown {
            pace: pace(if self.slow.region.is_some() { region_ns } else { all_ns }),
            overall_pace: pace(all_ns),
            excess_ns: excess_ns as f32,
            ..self.slow
        }
    }
}

#[derive(Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Pages {
    /// Its slowdowns are among the stretches.
    table: Excess,
    stretches: Vec<Stretch>,
    /// By step group.
    traffic: BTreeMap<usize, Traffic>,
    soundings: Soundings,
}

impl Pages {
    pub(super) fn new(
        epoch: &Epoch,
        mut table: Excess,
        traffic: Traffic,
        soundings: Soundings,
    ) -> Self {
        let stretch =
            |slow: Slowdown| Stretch { last_pace: slow.overall_pace, sums_ns: None, slow };
        let stretches = table.slowdowns.drain(..).map(stretch).collect();
        let mut own =
            Self { table, stretches, traffic: [(epoch.group, traffic)].into(), soundings };
        own.thin();
        own
    }

    /// Takes in those of the epochs that follow.
    pub fn merge(&mut self, later: Self) {
        let key = |own: &Slowdown, at: Phase| {
            (own.rank, own.activity, (!own.is_throughout).then_some(at))
        };
        let ends = self.stretches.iter().map(|it| key(&it.slow, Phase(it.slow.phases.end().0 + 1)));
        let ends: FxHashMap<_, usize> = ends.zip(0..).collect();
        for next in later.stretches {
            match ends.get(&key(&next.slow, *next.slow.phases.start())) {
                Some(&at) if self.stretches[at].goes_on_in(&next) => {
                    self.stretches[at].extend(&next)
                }
                _ => self.stretches.push(next),
            }
        }
        self.table.append(later.table);
        self.soundings.merge(later.soundings);
        for (group, own) in later.traffic {
            self.traffic.entry(group).or_default().append(own);
        }
        self.thin();
    }

    fn thin(&mut self) {
        let Self { table, stretches, .. } = self;
        let most_ns = [
            keep_largest(&mut table.overruns, |own| (*own.phases.start(), own.excess_ns)),
            keep_largest(stretches, |own| (*own.slow.phases.start(), own.sums_ns()[0] as f32)),
        ];
        keep_largest(&mut table.heavier, |own| (*own.phases.start(), own.excess_ns));
        table.left_out_ns = most_ns.into_iter().fold(table.left_out_ns, f32::max);
    }

    /// The table of all `epochs`, with each entry's owner and the network's own entries.
    pub fn bind(self, run: &Run, epochs: &[Epoch]) -> Excess {
        let Self { mut table, stretches, traffic, soundings } = self;
        let groups = Vec::from_iter(epochs.chunk_by(|a, b| a.group == b.group));
        let mut parts = vec![Excess::default(); groups.len()];
        let place =
            |phase: &Phase| groups.partition_point(|own| own[0].phases.start() <= phase) - 1;
        for own in table.overruns.drain(..) {
            parts[place(own.phases.start())].overruns.push(own);
        }
        for own in stretches.into_iter().map(Stretch::whole) {
            parts[place(own.phases.start())].slowdowns.push(own);
        }
        for (mut part, epochs) in parts.into_iter().zip(groups) {
            let whole = Epoch::joined(epochs);
            part.mend_seams(epochs);
            part.settle_moved(&whole, &soundings);
            part.settle(&run.summary.plan, &whole);
            if whole.has_rows() {
                part.add_network(run, &whole, &traffic[&whole.group]);
            }
            table.append(part);
        }
        table
    }
}

impl Excess {
    /// The few steps of a stretch that lie in the next epoch, or in the last, are overruns there.
    fn mend_seams(&mut self, epochs: &[Epoch]) {
        let (whole, mut rows) =
            (Epoch::joined(epochs), FxHashMap::<(RankId, Activity, u32), f32>::default());
        let seams = Vec::from_iter(epochs[1..].iter().map(|own| whole.row_of(*own.phases.start())));
        if seams.is_empty() || !whole.has_rows() {
            return;
        }
        for own in &self.overruns {
            *rows.entry((own.rank, own.activity, whole.row_of(own.phase))).or_default() +=
                own.excess_ns;
        }
        for own in self.slowdowns.iter_mut().filter(|own| !own.is_throughout) {
            let [mut first, mut last] =
                [own.phases.start(), own.phases.end()].map(|it| whole.row_of(*it));
            let (row_ns, count) = (own.a_step_ns() * whole.row_steps as f32, last - first);
            let mut take = |row: u32| {
                let key = (own.rank, own.activity, row);
                let is_like = |ns: &f32| (row_ns / ALIKE..row_ns * ALIKE).contains(ns);
                whole.step_rows().contains(&row)
                    && rows.get(&key).is_some_and(is_like)
                    && rows.remove(&key).is_some()
            };
            if seams.binary_search(&first).is_ok() {
                while take(first - 1) {
                    first -= 1;
                }
            }
            if seams.binary_search(&(last + 1)).is_ok() {
                while take(last + 1) {
                    last += 1;
                }
            }
            own.phases = whole.phases_of(first..=last);
            own.excess_ns += row_ns * (last - first - count) as f32;
            own.repeats += (last - first - count) * whole.row_steps;
        }
        self.overruns
            .retain(|own| rows.contains_key(&(own.rank, own.activity, whole.row_of(own.phase))));
    }
}

/// `of` gives an entry's step and size. The order of those that stay does not change, and equals stay
/// in their order. It gives the size of the largest that goes.
fn keep_largest<T>(all: &mut Vec<T>, of: impl Fn(&T) -> (Phase, f32)) -> f32 {
    if all.len() <= MOST_ENTRIES {
        return 0.;
    }
    let mut ranked = Vec::from_iter(all.iter().map(of).enumerate());
    ranked.sort_by(|a, b| b.1.1.total_cmp(&a.1.1));
    let (mut counts, mut stays, mut most) =
        (FxHashMap::<Phase, usize>::default(), vec![true; all.len()], 0f32);
    for (place, (at, (phase, size))) in ranked.into_iter().enumerate() {
        let count = counts.entry(phase).or_default();
        *count += 1;
        if place >= MOST_ENTRIES && *count > STEP_ENTRIES {
            (stays[at], most) = (false, most.max(size));
        }
    }
    let mut stays = stays.into_iter();
    all.retain(|_| stays.next() == Some(true));
    most
}

#[cfg(test)]
mod tests {
    use ripplecast_tile::RegionId;

    use super::super::{Heavier, Speciality, Totals};
    use super::*;

    /// Pages with half as many entries as they keep, many of them of one size, and a slow rank.
    fn pages(part: u32) -> Pages {
        let heavier = (0..MOST_ENTRIES as u32 / 2).map(|at| Heavier {
            phases: Phase(part)..=Phase(at),
            region: RegionId(0),
            excess_ns: (at * (part + 3) % 7) as f32,
            pieces: 1,
            usual_pieces: 1,
        });
        let (rank, ns, pace) = (RankId(part % 2), 1 << part, 1.2 + part as f32 / 100.);
        let slow = Slowdown {
            rank: RankId(0),
            owner: None,
            activity: Activity::Compute,
            region: None,
            main_region: RegionId(0),
            phases: Phase(10 * part)..=Phase(10 * part + 9),
            repeats: 10,
            pieces: 1,
            pace,
            overall_pace: pace,
            excess_ns: 1e6 * (pace - 1.),
            outside_steps_ns: 0.,
            is_throughout: false,
            is_ordinary: false,
        };
        let table = Excess {
            heavier: heavier.collect(),
            specialities: vec![Speciality {
                ranks: vec![rank],
                region: None,
                busy_ns: ns,
                beyond_ns: 0,
            }],
            totals: [(rank, Totals { busy_ns: ns, ..Totals::default() })].into(),
            uneven_ns: [((0, None), ns)].into(),
            ..Excess::default()
        };
        let stretches = vec![Stretch { slow, last_pace: pace, sums_ns: None }];
        Pages { table, stretches, ..Pages::default() }
    }

    #[test]
    fn pages_merge_alike_in_any_grouping() {
        let merged = |mut all: Pages, other| {
            all.merge(other);
            all
        };
        let in_turn = (1..5).map(pages).fold(pages(0), merged);
        let from_the_end = (0..4).rev().map(pages).fold(pages(4), |all, own| merged(own, all));
        let halves = [0..2, 2..5].map(|own| own.map(pages).fold(Pages::default(), merged));
        assert!(in_turn == from_the_end && halves.into_iter().reduce(merged).unwrap() == in_turn);
        let Pages { table, stretches, .. } = in_turn;
        // All of the last step's are nothing, and it keeps its few.
        assert_eq!(table.heavier.len(), MOST_ENTRIES + STEP_ENTRIES);
        assert!(table.heavier[..MOST_ENTRIES].iter().all(|own| own.excess_ns >= 3.));
        assert_eq!(table.uneven_ns[&(0, None)], 31);
        assert_eq!((table.totals[&RankId(1)].busy_ns, table.specialities[0].busy_ns), (10, 21));
        let [slow] = <[_; 1]>::try_from(stretches).unwrap().map(Stretch::whole);
        assert!(slow.steps() == 50 && (slow.pace - 1.22).abs() < 1e-4, "{slow:?}");
    }
}
