//! Shortens some ranks' work in a replay, after all that the run's other changes do to it.
//!
//! Most cuts rewrite a program's times just before it runs. Those that a program cannot show, and any
//! that come after another change, are made in a tile's single events, with the same result.

use std::hash::{DefaultHasher, Hash, Hasher};
use std::ops::{Range, RangeInclusive};
use std::sync::OnceLock;

use itertools::Itertools;
use ripplecast_tile::{
    GraphPlan, Lengths, Phase, Program, RegionId, ShardId, Tile, WindowId, WorkKind,
};
use ripplecast_trace::RankId;
use serde::{Deserialize, Serialize};

use super::column::TimeKind;
use super::thresholds::PAUSE_NS;
use crate::rewrite::{Edit, Kinds, Regions, rewrite};
use crate::scenario::edits::{Shorten, pieces_of};
use crate::scenario::select::{disjoint, overlaps};

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(super) enum Shortening {
    Trim {
        over_ns: i64,
        to_ns: i64,
    },
    /// Keeps a share of the pieces of up to some length.
    Scale {
        kept: f64,
        under_ns: i64,
    },
}

/// What a cut comes from. Cuts apply in this order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) enum Layer {
    Level,
    /// The long pieces of a rank without steps, which its level leaves alone.
    Pieces,
    /// Cells with their part of the level, in place of that level's cut.
    Cells,
    /// The same with their part of a slowdown, in place of that cut too.
    WholeCell,
    Slowdown,
    Share,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct Cut {
    pub layer: Layer,
    pub phases: RangeInclusive<Phase>,
    /// `None` is every region.
    pub region: Option<RegionId>,
    pub kind: TimeKind,
    pub by: Shortening,
    /// Whether only single events tell its time from other time.
    pub needs_events: bool,
}

impl Shortening {
    pub fn scale(kept: f64) -> Self {
        Self::Scale { kept, under_ns: i64::MAX }
    }
}

impl Cut {
    fn edit(&self) -> Edit<'static> {
        let regions = self.region.map_or(Regions::All, Regions::One);
        let all = Edit::keeping(Kinds::of_time(self.kind), regions, 1.);
        match self.by {
            Shortening::Trim { over_ns, to_ns } => Edit { over_ns, most_ns: to_ns, ..all },
            Shortening::Scale { kept, under_ns } => Edit { kept, under_ns, ..all },
        }
    }

    /// Of all but its phases.
    fn fingerprint(&self, whose: u64) -> u64 {
        let (is_trim, figures) = match self.by {
            Shortening::Trim { over_ns, to_ns } => (true, [over_ns as u64, to_ns as u64]),
            Shortening::Scale { kept, under_ns } => (false, [kept.to_bits(), under_ns as u64]),
        };
        let flags = [self.layer as u8, self.kind as u8, is_trim.into(), self.needs_events.into()];
        let place = u64::from(self.region.map_or(0, |it| it.0 + 1)) << 32
            | u64::from(u32::from_le_bytes(flags));
        hash([whose, place, figures[0], figures[1]])
    }

    fn replaces(&self, other: &Self) -> bool {
        let layers = (self.layer, other.layer);
        matches!(
            layers,
            (Layer::Cells | Layer::WholeCell, Layer::Level) | (Layer::WholeCell, Layer::Slowdown)
        ) && (self.region, self.kind) == (other.region, other.kind)
    }

    fn covers(&self, region: RegionId, kind: TimeKind) -> bool {
        self.kind == kind && self.region.is_none_or(|own| own == region)
    }
}

/// The cuts of one rank, or those that some ranks share.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
struct List {
    /// Those of one phase, ascending, and the others.
    single: Vec<Cut>,
    lasting: Vec<Cut>,
    /// The phases that each [`RUN`] of `lasting` spans. A long noisy job has thousands, mostly in order.
    #[serde(skip)]
    spans: OnceLock<Phases>,
}

const RUN: usize = 32;

impl PartialEq for List {
    fn eq(&self, other: &Self) -> bool {
        self.all().eq(other.all())
    }
}

impl List {
    fn new(mut lasting: Vec<Cut>) -> Self {
        let is_single = |cut: &mut Cut| cut.phases.start() == cut.phases.end();
        let mut single = Vec::from_iter(lasting.extract_if(.., is_single));
        single.sort_by_key(|cut| *cut.phases.start());
        Self { single, lasting, spans: OnceLock::new() }
    }

    fn all(&self) -> impl Iterator<Item = &Cut> {
        self.single.iter().chain(&self.lasting)
    }

    #[inline]
    fn add_in_phase<'a>(&'a self, phase: Phase, cuts: &mut Vec<&'a Cut>) {
        let first = self.single.partition_point(|cut| *cut.phases.start() < phase);
        let own = self.single[first..].iter().take_while(|cut| *cut.phases.start() == phase);
        own.for_each(|cut| cuts.push(cut));
        let mut add = |run: &'a [Cut]| {
            run.iter().filter(|cut| cut.phases.contains(&phase)).for_each(|cut| cuts.push(cut));
        };
        if self.lasting.len() <= RUN {
            return add(&self.lasting);
        }
        let runs = self.lasting.chunks(RUN);
        let spans = self.spans.get_or_init(|| runs.clone().map(span_of).collect());
        runs.zip(spans).filter(|(_, span)| span.contains(&phase)).for_each(|(run, _)| add(run));
    }
}

fn span_of(cuts: &[Cut]) -> RangeInclusive<Phase> {
    let widened = |all: RangeInclusive<Phase>, Cut { phases, .. }: &Cut| {
        *all.start().min(phases.start())..=*all.end().max(phases.end())
    };
    cuts.iter().fold(cuts[0].phases.clone(), widened)
}

/// Puts one rank's cuts in one phase into the order in which they apply, without those that others replace.
#[inline]
fn put_in_order(cuts: &mut Vec<&Cut>) {
    if cuts.iter().all(|cut| cut.layer == cuts[0].layer) {
        return;
    }
    cuts.sort_by_key(|cut| cut.layer);
    for at in (0..cuts.len()).rev() {
        let own = cuts[at];
        if matches!(own.layer, Layer::Level | Layer::Slowdown)
            && cuts.iter().any(|it| it.replaces(own))
        {
            cuts.remove(at);
        }
    }
}

fn hash(value: impl Hash) -> u64 {
    let mut hasher = DefaultHasher::new();
    value.hash(&mut hasher);
    hasher.finish()
}

type Phases = Vec<RangeInclusive<Phase>>;

/// For each rank, the windows that begin in a pause between two of its polls, ascending. A tile alone does
/// not tell such a pause from other compute.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct Paused(Vec<(RankId, Range<u32>)>);

impl Paused {
    pub fn new(mut all: Vec<(RankId, Range<u32>)>) -> Self {
        all.sort_by_key(|(rank, windows)| (*rank, windows.start));
        all.dedup_by(|next, last| {
            let touches = last.0 == next.0 && last.1.end >= next.1.start;
            last.1.end = if touches { last.1.end.max(next.1.end) } else { last.1.end };
            touches
        });
        Self(all)
    }

    fn has(&self, rank: RankId, window: u32) -> bool {
        let next = self.0.partition_point(|own| (own.0, own.1.end) <= (rank, window));
        self.0.get(next).is_some_and(|own| own.0 == rank && own.1.contains(&window))
    }

    fn only(&self, is_wanted: impl Fn(&(RankId, Range<u32>)) -> bool) -> Self {
        Self(self.0.iter().filter(|own| is_wanted(own)).cloned().collect())
    }
}

/// What some `--mend` clauses do to a run.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Cuts {
    /// Ascending.
    ranks: Vec<(RankId, List)>,
    /// Each with its ranks, ascending.
    shared: Vec<(Vec<RankId>, List)>,
    /// By shard: the phases that have any cut, those with one that needs single events, and those with one of transfers.
    reach: Vec<[Phases; 3]>,
    paused: Paused,
}

impl Cuts {
    pub(super) fn new(
        plan: &GraphPlan,
        ranks: Vec<(RankId, Vec<Cut>)>,
        shared: Vec<(Vec<RankId>, Vec<Cut>)>,
        paused: &Paused,
    ) -> Self {
        fn listed<T>(all: Vec<(T, Vec<Cut>)>) -> Vec<(T, List)> {
            let all = all.into_iter().filter(|(_, cuts)| !cuts.is_empty());
            all.map(|(whose, cuts)| (whose, List::new(cuts))).collect()
        }
        let (ranks, shared, places) = (listed(ranks), listed(shared), plan.rank_places());
        let mut reach = vec![<[Phases; 3]>::default(); plan.shards.len()];
        let each = ranks.iter().map(|(rank, list)| (std::slice::from_ref(rank), list));
        for (ranks, list) in each.chain(shared.iter().map(|(ranks, list)| (&ranks[..], list))) {
            let shards = ranks.iter().map(|rank| places[rank.index()].0);
            for shard in shards.dedup().sorted_unstable().dedup() {
                for cut in list.all() {
                    let counts = [true, cut.needs_events, cut.kind == TimeKind::Transfers];
                    for (known, _) in reach[shard.index()].iter_mut().zip(counts).filter(|it| it.1)
                    {
                        let holds = |last: &RangeInclusive<Phase>| {
                            last.start() <= cut.phases.start() && cut.phases.end() <= last.end()
                        };
                        if !known.last().is_some_and(holds) {
                            known.push(cut.phases.clone());
                        }
                    }
                }
            }
        }
        let paused = paused.only(|(rank, _)| !reach[places[rank.index()].0.index()][1].is_empty());
        Self {
            ranks,
            shared,
            paused,
            reach: reach.into_iter().map(|both| both.map(disjoint)).collect(),
        }
    }

    /// Without the cuts that lie in none of some windows.
    #[must_use]
    pub fn only(&self, plan: &GraphPlan, windows: impl Iterator<Item = u32>) -> Self {
        let windows = Vec::from_iter(windows);
        let held = plan.phases_in(windows.iter().copied());
        let (first, last) = windows.into_iter().minmax().into_option().unwrap_or_default();
        let only = |list: &List| {
            List::new(list.all().filter(|cut| overlaps(&held, &cut.phases)).cloned().collect())
        };
        let ranks = self.ranks.iter().map(|(rank, list)| (*rank, only(list)));
        Self {
            ranks: ranks.filter(|(_, list)| list.all().next().is_some()).collect(),
            shared: self.shared.iter().map(|(ranks, list)| (ranks.clone(), only(list))).collect(),
            reach: self.reach.clone(),
            paused: self.paused.only(|(_, own)| own.start <= last + 1 && first < own.end),
        }
    }

    /// In the order in which they apply.
    fn of(&self, rank: RankId, phase: Phase) -> Vec<&Cut> {
        let own = self.ranks.binary_search_by_key(&rank, |own| own.0).map(|at| &self.ranks[at].1);
        let shared = self.shared.iter().filter(|(ranks, _)| ranks.binary_search(&rank).is_ok());
        let lists = own.into_iter().chain(shared.map(|(_, list)| list));
        let mut cuts = Vec::new();
        lists.for_each(|list| list.add_in_phase(phase, &mut cuts));
        put_in_order(&mut cuts);
        cuts
    }

    /// For each of some ranges of windows, a hash of what they do there, or `None` if they do nothing.
    pub fn fingerprints(&self, plan: &GraphPlan, each: &[Range<u32>]) -> Vec<Option<u64>> {
        // The sum of the hashes in each phase, first as its change from the phase before.
        let mut sums = vec![0u64; plan.phases() + 1];
        let own = self.ranks.iter().map(|(rank, list)| (u64::from(rank.0), list));
        // Each share is rounded, so their order counts.
        let mut shares = 0;
        let shared = self.shared.iter().map(|(ranks, list)| {
            shares += list.all().take(1).filter(|cut| cut.layer == Layer::Share).count();
            (hash((shares, ranks)), list)
        });
        for (whose, list) in own.chain(shared) {
            for cut in list.all() {
                let (hash, [first, end]) = (
                    cut.fingerprint(whose),
                    [cut.phases.start().index(), cut.phases.end().index() + 1],
                );
                (sums[first], sums[end]) =
                    (sums[first].wrapping_add(hash), sums[end].wrapping_sub(hash));
            }
        }
        (1..sums.len()).for_each(|at| sums[at] = sums[at].wrapping_add(sums[at - 1]));
        let of_windows = |windows: &Range<u32>| {
            let held = plan.phases_in(windows.clone());
            let own =
                held.iter().map(|it| &sums[it.start().index()..=it.end().index()]).collect_vec();
            own.iter().copied().flatten().any(|&sum| sum != 0).then(|| hash(own))
        };
        each.iter().map(of_windows).collect()
    }

    fn meets(&self, plan: &GraphPlan, (window, shard): (WindowId, ShardId), which: usize) -> bool {
        let Some(reach) = self.reach.get(shard.index()) else { return false };
        plan.windows[window.index()].phases.iter().any(|held| overlaps(&reach[which], held))
    }

    pub(crate) fn reach(&self, plan: &GraphPlan, tile: (WindowId, ShardId)) -> bool {
        self.meets(plan, tile, 0)
    }

    pub(crate) fn need_events(&self, plan: &GraphPlan, tile: (WindowId, ShardId)) -> bool {
        self.meets(plan, tile, 1)
    }

    pub(crate) fn reach_transfers(&self, plan: &GraphPlan, tile: (WindowId, ShardId)) -> bool {
        self.meets(plan, tile, 2)
    }

    pub(crate) fn change_calls(&self) -> bool {
        let lists = self.ranks.iter().map(|own| &own.1).chain(self.shared.iter().map(|own| &own.1));
        lists.flat_map(List::all).any(|cut| cut.kind.is_call())
    }

    /// Whether they may change anything in these windows.
    pub fn touch(&self, plan: &GraphPlan, mut windows: Range<u32>) -> bool {
        let shards = || (0..self.reach.len() as u32).map(ShardId);
        windows.any(|at| shards().any(|shard| self.reach(plan, (WindowId(at), shard))))
    }

    /// The program of a tile with these ranks, in which no cut needs single events.
    pub(crate) fn in_program(&self, ranks: &[RankId], program: Program) -> Program {
        // Each track's lists follow those of the track before.
        let (mut lists, mut firsts) = (Vec::new(), vec![0]);
        let mut own = &self.ranks[self.ranks.partition_point(|own| own.0 < ranks[0])..];
        let mut sets = Vec::from_iter(self.shared.iter().map(|(set, list)| (&set[..], list)));
        for &rank in ranks {
            lists.extend(take_rank(&mut own, rank, |own| own.0).map(|own| &own.1));
            for (set, list) in &mut sets {
                lists.extend(take_rank(set, rank, |&rank| rank).map(|_| *list));
            }
            firsts.push(lists.len());
        }
        let mut cuts = Vec::new();
        rewrite(program, |track, phase, edits| {
            cuts.clear();
            for list in &lists[firsts[track]..firsts[track + 1]] {
                list.add_in_phase(phase, &mut cuts);
            }
            put_in_order(&mut cuts);
            edits.extend(cuts.iter().map(|cut| cut.edit()));
        })
    }

    pub(crate) fn in_events(
        &self,
        ranks: &[RankId],
        (window, tile): (WindowId, &Tile),
        shorten: Shorten,
        lengths: &mut Lengths,
    ) {
        let mut edge = 0;
        for ((spans, entries), &rank) in tile.track_spans().zip(ranks) {
            let mut end = entries.start;
            let spans = Vec::from_iter(spans.iter().map(|span| {
                end += span.entries as usize;
                (end - span.entries as usize..end, self.of(rank, span.phase))
            }));
            if spans.iter().any(|(_, cuts)| !cuts.is_empty()) {
                let paused = [0, 1].map(|next| self.paused.has(rank, window.0 + next));
                cut_pieces(tile, &spans, paused, shorten, lengths);
            }
            for (own, cuts) in spans {
                for action in own.map(|entry| tile.action_of(entry)) {
                    let costs = &mut lengths.cost_ns[edge..edge + action.edges as usize];
                    edge += action.edges as usize;
                    let transfers =
                        cuts.iter().filter(|cut| cut.covers(action.region, TimeKind::Transfers));
                    for ns in costs {
                        *ns =
                            transfers.clone().fold(*ns, |ns, cut| cut.edit().left_ns(ns)).min(*ns);
                    }
                }
            }
        }
    }
}

/// Takes the items up to a rank off an ascending list, and gives that rank's. It is mostly the first.
#[inline]
fn take_rank<'a, T>(
    all: &mut &'a [T],
    rank: RankId,
    rank_of: impl Fn(&T) -> RankId,
) -> Option<&'a T> {
    if rank_of(all.first()?) < rank {
        *all = &all[all.partition_point(|own| rank_of(own) < rank)..];
    }
    all.first().filter(|own| rank_of(own) == rank).and_then(|_| all.split_off_first())
}

/// Takes the entries and cuts of each span of a track, and whether that begins and ends between polls.
fn cut_pieces(
    tile: &Tile,
    spans: &[(Range<usize>, Vec<&Cut>)],
    [begins_paused, ends_paused]: [bool; 2],
    shorten: Shorten,
    lengths: &mut Lengths,
) {
    let pieces = spans.iter().flat_map(|(entries, cuts)| {
        pieces_of(tile, entries.clone(), lengths).into_iter().map(move |piece| (piece, cuts))
    });
    let pieces =
        Vec::from_iter(pieces.filter(|it| it.0.ns > 0 || it.0.class.kind != WorkKind::Compute));
    let is_poll = |at: usize, beyond: bool| {
        pieces.get(at).map_or(beyond, |(piece, _)| piece.class.kind == WorkKind::Poll)
    };
    for (at, (piece, cuts)) in pieces.iter().enumerate() {
        let kind = match TimeKind::of(piece.class.kind) {
            TimeKind::Compute
                if piece.ns <= PAUSE_NS
                    && is_poll(at.wrapping_sub(1), begins_paused)
                    && is_poll(at + 1, ends_paused) =>
            {
                TimeKind::Polling
            }
            kind => kind,
        };
        let own = cuts.iter().filter(|cut| cut.covers(piece.class.region, kind));
        let left_ns = own.fold(piece.ns, |ns, cut| cut.edit().left_ns(ns));
        shorten(piece, left_ns, lengths);
    }
}
