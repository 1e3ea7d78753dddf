//! Finds the stretches in which all ranks' calls and transfers took longer, as on a congested network.
//!
//! The graph keeps a transfer's time in a residual or in an edge, as its fit decides. So the calls'
//! own times only say when. How much follows from the ranks' time that is neither work nor waiting.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use ripplecast_sim::{Activity, Shortening};
use ripplecast_tile::{Phase, RegionId};
use serde::{Deserialize, Serialize};

use super::epoch::{Epoch, Track};
use super::{Excess, Norms, Overrun, Slowdown, spells};
use crate::stats::{ByRegion, median};
use crate::thresholds::{ERRORS, FEWEST, LEAST_NS, SLOW_NETWORK_SHARE, SPIKE, USUAL_PARTS};
use crate::{Run, Summary};

/// One row, summed over the ranks.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
struct Sums {
    /// Of their time outside calls.
    work_ns: f64,
    calls: f64,
    calls_ns: f64,
    /// Of the logarithm of a call's mean time, less its mean in that rank and region, over so many
    /// cells. Neither a few long calls move it, nor which calls a step makes.
    logs: f64,
    cells: f64,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct Traffic(Vec<Sums>);

impl Traffic {
    /// With `norms`, the means are those of the whole run.
    pub fn of(epoch: &Epoch, tracks: &[Track], norms: Option<&Norms>) -> Self {
        let mut rows = vec![Sums::default(); epoch.step_rows().end as usize + 1];
        for track in tracks.iter().filter(|_| epoch.has_rows()) {
            for cell in track.of(Activity::Compute).iter().chain(track.of(Activity::Away)) {
                rows[cell.row as usize].work_ns += f64::from(cell.ns);
            }
            let (cells, mut means) = (track.of(Activity::Calls), ByRegion::<[f32; 2]>::default());
            let logs = Vec::from_iter(cells.iter().map(|own| own.log()));
            for (cell, log) in cells.iter().zip(&logs) {
                let own = means.entry(cell.region);
                *own = [own[0] + log, own[1] + 1.];
            }
            for (cell, log) in cells.iter().zip(logs) {
                let (own, pieces) = (&mut rows[cell.row as usize], cell.pieces as f32);
                let [sum, count] = *means.entry(cell.region);
                let mean =
                    norms.map_or(Some(sum / count), |it| it.of(track.rank).call_log(cell.region));
                if let Some(mean) = mean {
                    (own.logs, own.cells) = (own.logs + f64::from(log - mean), own.cells + 1.);
                }
                own.calls_ns += f64::from(cell.ns);
                own.calls += f64::from(pieces);
            }
        }
        Self(rows)
    }

    /// Takes in the epochs that follow. Between them lies no shut-down, and no start-up.
    pub fn append(&mut self, later: Self) {
        let is_first = self.0.pop().is_none();
        self.0.extend(later.0.into_iter().skip(usize::from(!is_first)));
    }

    /// Takes in other ranks of the same epoch.
    pub fn merge(&mut self, other: Self) {
        self.0.resize(other.0.len(), Sums::default());
        for (own, other) in self.0.iter_mut().zip(other.0) {
            (own.work_ns, own.calls) = (own.work_ns + other.work_ns, own.calls + other.calls);
            (own.logs, own.cells) = (own.logs + other.logs, own.cells + other.cells);
            own.calls_ns += other.calls_ns;
        }
    }
}

/// The usual one of some times, and the stretches of longer ones.
fn stretches(times: &[f32]) -> (f32, Vec<Range<usize>>) {
    let deviation = spells::flutter(times);
    // A few steps are enough to show a network that is many times as fast.
    let quick = spells::level_at(spells::spells(times, deviation).iter(), USUAL_PARTS);
    let (middle, far) = (median(times.iter().copied()), SPIKE.max((1. + deviation).powf(ERRORS)));
    // Times that are all far out make one spell, though they differ by more than usual ones do.
    let capped = &Vec::from_iter(times.iter().map(|own| own.min(middle * far)));
    let all = spells::spells(capped, deviation);
    let usual = spells::usual(&all, SLOW_NETWORK_SHARE, None);
    let usual = quick.filter(|own| own * far < usual).unwrap_or(usual);
    let mut slow = spells::slow((capped, &all), usual, [deviation, SLOW_NETWORK_SHARE]);
    // Beside such a spell, the cap makes ordinary times look like a part of it.
    for own in &mut slow {
        let least = (usual * median(times[own.clone()].iter().copied())).sqrt();
        let mut raised = own.clone().filter(|&at| least < middle * far || times[at] > middle * far);
        let first = raised.next().unwrap_or(own.start);
        *own = first..raised.next_back().unwrap_or(first) + 1;
    }
    (usual, slow)
}

impl Excess {
    /// Adds the long calls that come in a row on a rank without steps, however many they are. Its
    /// other overruns must be in the table.
    pub(super) fn add_slow_calls(&mut self, epoch: &Epoch, track: &Track) {
        let mut regions = BTreeMap::<_, Vec<_>>::new();
        track
            .of(Activity::Calls)
            .iter()
            .for_each(|it| regions.entry(it.region).or_default().push(it));
        for (region, cells) in regions {
            let is_here = |own: &&Overrun| (own.activity, own.region) == (Activity::Calls, region);
            let known = self.overruns.iter().filter(is_here).map(|own| own.longest_ns);
            let unknown_ns = epoch.least_ns..known.fold(f32::MAX, f32::min);
            if !cells.iter().any(|own| unknown_ns.contains(&own.ns)) {
                continue;
            }
            let lengths = Vec::from_iter(cells.iter().map(|own| own.ns + LEAST_NS));
            let deviation = spells::flutter(&lengths);
            let all = spells::spells(&lengths, deviation);
            let usual_ns = spells::usual(&all, SPIKE - 1., None);
            let slow = spells::slow((&lengths, &all), usual_ns, [deviation, SPIKE - 1.]);
            for cell in slow.into_iter().flat_map(|own| &cells[own]) {
                let (to_ns, of) = ((usual_ns - LEAST_NS).max(0.), (track.rank, Activity::Calls));
                let by = Shortening::Trim { over_ns: to_ns.midpoint(cell.ns), to_ns };
                if unknown_ns.contains(&cell.ns) && cell.ns > SPIKE * to_ns {
                    self.overruns.push(Overrun::new(epoch, of, cell, by, cell.ns - to_ns));
                }
            }
        }
    }

    /// Adds what the network took beyond the entries for single ranks' calls. `traffic` is that of
    /// all the group's ranks.
    pub(super) fn add_network(&mut self, run: &Run, epoch: &Epoch, traffic: &Traffic) {
        // A scenario's noise is neither work nor waiting either.
        let (summary, has_noise) = (&*run.summary, !run.replayer.scenario().jitter.is_empty());
        let rows =
            Vec::from_iter(epoch.step_rows().filter(|&at| traffic.0[at as usize].cells > 0.));
        let sums = |at: usize| traffic.0[rows[at] as usize];
        let paces = (0..rows.len()).map(|at| (sums(at).logs / sums(at).cells).exp() as f32);
        let paces = Vec::from_iter(paces);
        let ranks = Vec::from_iter(summary.plan.group_ranks(epoch.group));
        let (usual, mut slow) = stretches(&paces);
        let phases = |own: &Range<usize>| epoch.phases_of(rows[own.start]..=rows[own.end - 1]);
        let slowed = |rank, own: &Range<usize>, pace: f32, excess_ns: f32| Slowdown {
            rank,
            owner: None,
            activity: Activity::Calls,
            region: None,
            main_region: RegionId(0),
            phases: phases(own),
            repeats: own.len() as u32 * epoch.row_steps,
            pieces: 0,
            pace,
            overall_pace: pace,
            excess_ns,
            outside_steps_ns: 0.,
            is_throughout: false,
            is_ordinary: false,
        };
        self.disown(epoch, &Vec::from_iter(slow.iter().map(phases)));
        // All ranks' calls together show a stretch that some ranks' scatter too much to show.
        for own in &slow {
            let pace = median(paces[own.clone()].iter().copied()) / usual;
            let calls_ns = median(own.clone().map(|at| sums(at).calls_ns as f32));
            let a_row_ns = calls_ns * (1. - 1. / pace) / ranks.len() as f32;
            let span = phases(own);
            let known = self.slowdowns.iter().filter(|it| {
                let meets = it.phases.start() <= span.end() && span.start() <= it.phases.end();
                it.activity == Activity::Calls && meets
            });
            let known = BTreeSet::from_iter(known.map(|it| it.rank));
            let new =
                ranks.iter().filter(|it| !known.contains(it) && a_row_ns > epoch.least_ns / 2.);
            let excess_ns = a_row_ns * own.len() as f32;
            self.slowdowns.extend(
                new.map(|&rank| Slowdown { pieces: 1, ..slowed(rank, own, pace, excess_ns) }),
            );
        }
        let left_ns = self.transfers_ns(summary, (epoch, ranks.len()), traffic);
        let a_call_ns = |at: usize| (left_ns[rows[at] as usize] / sums(at).calls) as f32;
        // Residuals that are mostly nothing scatter too much to show a stretch, but can bear one out.
        // So can cuts, at which ranks that drift apart meet again.
        let (usual_ns, longer) =
            stretches(&Vec::from_iter((0..rows.len()).map(|at| a_call_ns(at).max(1.))));
        let mut unbounded = Vec::new();
        for own in longer {
            let cuts = summary.windows_of(&phases(&own)).filter(|&at| summary.ends_at_cut(at));
            let is_sure = !has_noise
                && cuts.count() >= FEWEST
                && median(own.clone().map(a_call_ns)) > SPIKE * usual_ns;
            let others = median(paces[..own.start].iter().chain(&paces[own.end..]).copied());
            let longer = paces[own.clone()].iter().filter(|&&it| it > SPIKE * others).count();
            let is_new = slow.iter().all(|it| it.end <= own.start || own.end <= it.start);
            let is_borne_out = 2 * longer > own.len();
            unbounded.extend((is_new && is_sure && !is_borne_out).then(|| own.clone()));
            slow.extend((is_new && (is_borne_out || is_sure)).then_some(own));
        }
        let others = (0..rows.len()).filter(|at| !slow.iter().any(|own| own.contains(at)));
        let usual_ns = median(others.map(a_call_ns));
        for own in slow.iter().filter(|_| usual_ns > 0.) {
            // A step's end is its last rank's, so ranks that drift apart would pass for transfers.
            let most = median(paces[own.clone()].iter().copied()) / usual;
            let most = if unbounded.contains(own) { f32::MAX } else { most * most };
            let pace = (median(own.clone().map(a_call_ns)) / usual_ns).min(most);
            let calls = own.clone().map(|at| sums(at).calls as f32).sum::<f32>();
            let excess_ns = (pace - 1.) * usual_ns * calls / ranks.len() as f32;
            let is_felt = excess_ns > epoch.least_ns * own.len() as f32 / 2.;
            let felt = ranks.iter().filter(|_| is_felt);
            self.slowdowns.extend(felt.map(|&rank| slowed(rank, own, pace, excess_ns)));
        }
    }

    /// For each row, the time of so many ranks that is not work, waiting or an entry already.
    fn transfers_ns(&self, summary: &Summary, of: (&Epoch, usize), traffic: &Traffic) -> Vec<f64> {
        let ((epoch, ranks), phases) = (of, &summary.outline.phases);
        let mut left_ns = Vec::from_iter(traffic.0.iter().map(|own| -own.work_ns));
        let mut add = |phase: u32, ns: f64| left_ns[epoch.row_of(Phase(phase)) as usize] += ns;
        for phase in epoch.steps.clone() {
            let [before, own] = [phase - 1, phase].map(|at| &phases[at as usize]);
            add(phase, (own.end - before.end).0 as f64 * ranks as f64 - own.waits.total().0 as f64);
        }
        for own in self.overruns.iter().filter(|own| own.activity == Activity::Calls) {
            add(own.phase.0, -f64::from(own.excess_ns));
        }
        let mut stretches_ns = BTreeMap::<_, f64>::new();
        for own in self.slowdowns.iter().filter(|own| own.activity == Activity::Calls) {
            *stretches_ns.entry((own.phases.start().0, own.phases.end().0)).or_default() +=
                f64::from(own.a_step_ns());
        }
        for ((first, last), ns) in stretches_ns {
            (first..=last).for_each(|phase| add(phase, -ns));
        }
        left_ns
    }
}
