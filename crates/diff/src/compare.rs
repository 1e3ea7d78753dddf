//! Sorts the factors of every series into causes.

use std::collections::{BTreeMap, BTreeSet};

use itertools::Itertools;
use ripplecast_wire::{DiffCause, Network};

use crate::chance::{Chance, Noise, Verdict};
use crate::change::{Change, Label, Part, joined};
use crate::common_steps::Lengths;
use crate::factors::{Factors, Pair};
use crate::flights::Flights;
use crate::links::{Affected, Links, slower_run};
use crate::scatter::Scatter;
use crate::stats::{common, relative_error, spread};
use crate::summary::{Kind, RankTime, TraceSummary};
use crate::thresholds::{LISTED_PART_SHARE, NAMED_PARTS, RANK_ERRORS};
use crate::uncovered::Uncovered;
use crate::waiting::AddedWaits;
use crate::{
    NEW, OLD, Plan, SIDES, Sample, UnlikeSteps, calls, common_steps, divided, like_steps, overlap,
    own_work, renames, words,
};

/// What differs between two runs.
#[derive(Debug)]
pub struct Comparison {
    runs: [TraceSummary; 2],
    factors: Vec<Factors>,
    noise: Noise,
    lengths: Lengths,
    added_waits: AddedWaits,
}

type Ranks = [Option<u32>; 2];

impl Comparison {
    pub fn new(mut runs: [TraceSummary; 2]) -> Result<Self, UnlikeSteps> {
        renames::align(&mut runs);
        divided::join(&mut runs);
        like_steps::choose(&mut runs)?;
        runs.iter_mut().for_each(own_work::take_lone_visits);
        let lengths = common_steps::align(&mut runs);
        own_work::take_recurring_delays(&mut runs);
        let added_waits = AddedWaits::new(&runs);
        calls::align(&mut runs);
        let all = runs.iter().flat_map(|run| &run.series);
        let keys = BTreeSet::from_iter(all.map(|series| (series.region.clone(), series.kind)));
        let noise = Noise::of(&runs);
        let factors =
            keys.into_iter().map(|key| Factors::new(runs.each_ref(), key, noise)).collect_vec();
        Ok(Self { runs, factors, noise, lengths, added_waits })
    }

    /// About the most memory that it and the making of its plan take.
    pub fn bytes(runs: &[TraceSummary; 2]) -> u64 {
        let times = runs.iter().flat_map(|run| &run.series).map(|series| series.ranks.len());
        (times.sum::<usize>() * (size_of::<Pair>() + size_of::<RankTime>())) as u64
    }

    /// What a baseline needs of the two runs, of which OLD is `trace`.
    pub fn sample(&self, trace: String) -> Sample {
        let [old, new] = self
            .runs
            .each_ref()
            .map(|run| relative_error(&Vec::from_iter(run.steps_ns.iter().map(|&ns| ns as f64))));
        let mean_steps_ns = self.runs.each_ref().map(TraceSummary::mean_step_ns);
        let possible_steps_ns = self.lengths.possible_steps_ns(&self.runs);
        Sample { trace, mean_steps_ns, possible_steps_ns, error: libm::hypot(old, new) }
    }

    /// By how much the calls in a step differ, as a logarithm. Of a job's several choices of steps, the like one has least.
    pub fn unlikeness(&self) -> f64 {
        let [old, new] = self.runs.each_ref().map(|run| {
            let calls =
                run.series.iter().filter(|it| it.kind == Kind::Calls).flat_map(|it| &it.ranks);
            (1. + calls.map(RankTime::weighed_pieces).sum::<f64>()) / run.rank_steps()
        });
        libm::log(new / old).abs()
    }

    fn affected(&self, side: usize) -> Option<Affected<'_>> {
        let has_same_ranks = self.runs[OLD].ranks.len() == self.runs[NEW].ranks.len();
        has_same_ranks.then(|| Affected::new(&self.runs[side], side, &self.factors))?
    }

    /// Whether the runs' networks could tell whether transfers changed, and whose links.
    pub fn needs_networks(&self) -> bool {
        SIDES.into_iter().any(|side| self.affected(side).is_some())
    }

    /// `has_events` says which runs can be replayed. The others have empty networks.
    pub fn plan(mut self, mut networks: [Network; 2], has_events: [bool; 2]) -> Plan {
        renames::align_network(&self.runs[OLD], &mut networks[OLD]);
        let between_nodes = networks.each_ref().map(|network| {
            network.routes.iter().filter(|route| !route.class.is_local).cloned().collect_vec()
        });
        let flights = SIDES.map(|side| Flights::new([&networks[side], &networks[1 - side]]));
        let links = SIDES.into_iter().filter_map(|side| {
            let affected = self.affected(side)?;
            let by_flights = || flights[side].slower_node().filter(|_| has_events == [true; 2]);
            affected
                .links(&between_nodes)
                .filter(|links| !links.may_be_of_late_ranks(&flights[side]))
                .or_else(|| affected.links_of(by_flights()?))
        });
        let links = links.collect_vec();
        let delayed = self.delayed_ranks();
        let (mut changes, mut chance_ns) = (Vec::new(), 0.);
        for factors in &self.factors {
            let mut parts = BTreeMap::<Label, BTreeMap<Ranks, Part>>::new();
            chance_ns += factors.chance_ns;
            self.sort(factors, (&links, &delayed), |verdict, label, part| {
                let label = match verdict {
                    Verdict::Chance => return chance_ns += part.ns() / factors.pairs.len() as f64,
                    Verdict::Noise => DiffCause::Noise.into(),
                    Verdict::Change => label,
                };
                if [part.factor, part.dealt] != [0.; 2]
                    || part.has_delays && part.pair.delay_ns() != 0.
                {
                    let known = parts.entry(label).or_default().entry(part.pair.ranks);
                    let known = known.or_insert(Part { factor: 0., dealt: 0., ..part });
                    known.dealt += part.dealt;
                    known.factor += part.factor;
                    known.has_delays |= part.has_delays;
                }
            });
            for (label, all) in parts {
                changes.push(Change::new(label, &factors.key, &all.into_values().collect_vec()));
            }
        }
        for change in changes.iter_mut().filter(|it| it.label.cause == DiffCause::Links) {
            let own = links.iter().filter(|links| Some(links.slower) == change.label.slower);
            change.culprits.extend(own.flat_map(|links| &links.ranks));
        }
        let region = |change: &Change| {
            change.region().filter(|_| change.label.cause != DiffCause::Noise).map(str::to_owned)
        };
        let changes = joined(changes, |change| (change.label, region(change)));
        // A host that is slow in both runs is no cause, whichever ranks it has.
        let mut changes = joined(changes, |it| {
            (Label { slower: None, ..it.label }, region(it), self.slower_hosts(it))
        });
        for change in changes.iter_mut().filter(|it| it.label.cause == DiffCause::Transfers) {
            change.uncovered = Uncovered::of(change, &self.runs, &flights);
            let (flights, keys) = (&flights[change.slower_run()], change.sizes_ns.keys());
            change.slower_ends = keys.flat_map(|key| flights.slower_ends(&key.0)).collect();
        }
        self.added_waits.hand_to(&mut changes);
        changes.extend(overlap::changes(&self.runs, &changes, has_events));
        let note = words::other_pieces(&self.runs, &self.factors);
        let has_other_pieces = note.is_some();
        self.runs[NEW].notes.extend(note);
        let scatters = self.factors.iter().filter_map(Scatter::of).collect();
        let mut plan = Plan::new(
            self.runs,
            (changes, scatters),
            Chance::new(chance_ns, self.noise, &self.factors),
            has_events,
        );
        (plan.has_other_pieces, plan.lengths) = (has_other_pieces, self.lengths);
        plan
    }

    /// Its hosts, or else the run in which they are slower if they have no names.
    fn slower_hosts(&self, change: &Change) -> Option<Result<BTreeSet<String>, usize>> {
        let side = change.label.slower?;
        let run = &self.runs[side];
        let ranks = match change.label.cause {
            DiffCause::Links => change.culprits.iter().collect_vec(),
            _ => change.ranks[side].keys().collect_vec(),
        };
        let nodes = ranks.iter().copied().map(|&rank| run.node_of(rank)).dedup();
        let hosts = BTreeSet::from_iter(nodes.map(|node| run.nodes[node as usize].1.clone()));
        let on_them = run.ranks.iter().filter(|it| hosts.contains(&run.nodes[it.node as usize].1));
        let is_whole = 2 * ranks.len() > on_them.count();
        Some(if is_whole && !hosts.contains("") { Ok(hosts) } else { Err(side) })
    }

    /// The ranks whose delays changed far more than the others' did, in either direction.
    fn delayed_ranks(&self) -> BTreeSet<Ranks> {
        let mut longer_ns = BTreeMap::<Ranks, f64>::new();
        for factors in self.factors.iter().filter(|factors| factors.key.1.is_computing()) {
            for pair in &factors.pairs {
                *longer_ns.entry(pair.ranks).or_default() += pair.delay_ns();
            }
        }
        let middle_ns = common(longer_ns.values().copied());
        let least_ns = (RANK_ERRORS * spread(longer_ns.values().map(|ns| ns - middle_ns)))
            .max(LISTED_PART_SHARE * self.runs[OLD].mean_step_ns())
            .max(self.noise.most_ns());
        // Rare noise leaves most ranks alone. The other run shows how large it is, but for two stalled nodes.
        let rare_ns = SIDES.map(|side| {
            let mut nodes = BTreeMap::<u32, f64>::new();
            for (ranks, ns) in longer_ns.iter().filter(|it| (*it.1 > 0.) == (side == NEW)) {
                let Some(rank) = ranks[side] else { continue };
                let most_ns = nodes.entry(self.runs[side].node_of(rank)).or_default();
                *most_ns = most_ns.max(ns.abs());
            }
            nodes.into_values().sorted_by(f64::total_cmp).nth_back(2).unwrap_or(0.)
        });
        longer_ns.retain(|_, ns| {
            let ns = *ns - middle_ns;
            ns.abs() > least_ns.max(RANK_ERRORS * rare_ns[usize::from(ns < 0.)])
        });
        longer_ns.into_keys().collect()
    }

    fn sort<'a>(
        &self,
        factors: &'a Factors,
        (links, delayed): (&[Links], &BTreeSet<Ranks>),
        mut add: impl FnMut(Verdict, Label, Part<'a>),
    ) {
        let (region, kind) = &factors.key;
        let of_counts = match kind {
            Kind::Files => DiffCause::Files,
            Kind::Tracer => DiffCause::Tracer,
            Kind::Compute if factors.has_moved => DiffCause::Imbalance,
            _ => DiffCause::Iterations,
        };
        for pair in &factors.pairs {
            let label = Label { is_count: *kind == Kind::Files, ..of_counts.into() };
            add(Verdict::Change, label, part(pair, pair.count, false));
            let waiting = Label { is_waiting: true, ..DiffCause::Iterations.into() };
            add(Verdict::Change, waiting, part(pair, pair.polls, false));
        }
        if kind.is_computing() {
            return self.sort_compute(factors, delayed, add);
        }
        let in_region = &self.factors[self.factors.partition_point(|it| it.key.0 < *region)..];
        let in_region = in_region.iter().take_while(|it| it.key.0 == *region);
        let together =
            in_region.filter(|it| it.key.1 == *kind || it.key.1.is_call() && kind.is_call());
        let verdict = self.noise.judge_together(together);
        for pair in &factors.pairs {
            let slower = slower_run(links, region, pair.ranks).filter(|_| kind.is_call());
            let cause = match slower {
                Some(_) => DiffCause::Links,
                None if kind.is_call() => DiffCause::Transfers,
                None => of_counts,
            };
            add(verdict, Label { slower, ..cause.into() }, part(pair, pair.pace(), true));
        }
    }

    fn sort_compute<'a>(
        &self,
        factors: &'a Factors,
        delayed: &BTreeSet<Ranks>,
        mut add: impl FnMut(Verdict, Label, Part<'a>),
    ) {
        let own_ns = |pair: &Pair| part(pair, pair.own, true).ns();
        let stands_out = |pair: &Pair| {
            let is_noise = pair.is_brief && own_ns(pair).abs() < self.noise.most_ns();
            pair.stands_out && !is_noise || delayed.contains(&pair.ranks)
        };
        let outliers = factors.pairs.iter().filter(|pair| stands_out(pair)).map(own_ns);
        let most_ns = outliers.fold([0f64; 2], |[old, new], ns| [old.max(-ns), new.max(ns)]);
        let nodes =
            |slower, is_brief| Label { slower: Some(slower), is_brief, ..DiffCause::Nodes.into() };
        let are_brief =
            factors.pairs.iter().filter(|pair| stands_out(pair)).all(|pair| pair.is_brief);
        let (shared, uneven) = match factors.key.1 {
            Kind::OffCpu => (DiffCause::Noise, DiffCause::Noise),
            _ if self.runs[OLD].ranks.len() != self.runs[NEW].ranks.len() => {
                (DiffCause::Compute, DiffCause::Compute)
            }
            _ => (DiffCause::Compute, DiffCause::Imbalance),
        };
        for pair in &factors.pairs {
            let judge = |factor, margin| self.noise.judge_factor(factors, pair, factor, margin);
            add(
                judge(pair.shared, factors.margins.shared()),
                shared.into(),
                part(pair, pair.shared, false),
            );
            let own = Part { dealt: pair.dealt, ..part(pair, pair.own, false) };
            let slower = usize::from(own_ns(pair) > 0.);
            if stands_out(pair) && NAMED_PARTS * own_ns(pair).abs() > most_ns[slower] {
                add(
                    Verdict::Change,
                    nodes(slower, pair.is_brief),
                    Part { has_delays: true, ..own },
                );
                continue;
            }
            add(Verdict::Noise, uneven.into(), part(pair, 0., true));
            if !factors.is_farm {
                add(judge(pair.own, factors.margins.wandering), uneven.into(), own);
            } else if most_ns == [0.; 2] {
                add(Verdict::Change, uneven.into(), own);
            } else {
                // They do the tasks that the slow workers leave.
                let label = nodes(usize::from(most_ns[NEW] > most_ns[OLD]), are_brief);
                add(
                    Verdict::Change,
                    label,
                    Part { factor: 0., dealt: pair.own + pair.dealt, ..own },
                );
            }
        }
    }
}

fn part(pair: &Pair, factor: f64, has_delays: bool) -> Part<'_> {
    Part { pair, factor, has_delays, dealt: 0. }
}
