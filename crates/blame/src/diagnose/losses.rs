//! Gathers the table's entries into losses, each of which may become a finding.
//!
//! Ranks share a loss only if what they lost is alike, in its steps and its size. To overlap is not
//! enough. One that is wrongly left apart is still priced behind the other, but one that is wrongly
//! taken in is blamed for the other's fault.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use ripplecast_sim::Activity;
use ripplecast_tile::Phase;
use ripplecast_trace::RankId;

use super::spell::{self, Spell};
use crate::books::{Books, Replay};
use crate::excess::{Overrun, Slowdown};
use crate::thresholds::{ALIKE, CLOSE, FEW_RANKS, FEWEST, OTHER_KIND, TOGETHER_PARTS, USUAL_PARTS};
use crate::{Run, Summary};

/// A spell is compared with so many groups, those of the largest spells.
const OPEN_GROUPS: usize = 256;

#[derive(Clone, Debug)]
pub(super) struct Loss<'a> {
    spells: Vec<Spell<'a>>,
    /// Empty if it is nobody's.
    pub owners: BTreeSet<RankId>,
    /// The phases of its worst owner, ascending and apart, and what that lost in them.
    pub phases: Vec<Range<u32>>,
    pub excess_ns: f32,
    /// The part of that which its steps lost too. Mending it seldom gains more.
    pub cost_ns: f32,
    /// How often it came.
    pub times: usize,
}

impl<'a> Loss<'a> {
    fn of(spells: Vec<Spell<'a>>) -> Self {
        Self::by(spells, |own| own.owner)
    }

    /// Its phases and its size are those of the worst of the parts that `key` divides it into.
    fn by<K: Copy + Ord>(spells: Vec<Spell<'a>>, key: impl Fn(&Spell) -> K) -> Self {
        let mut sums = BTreeMap::<_, [f32; 2]>::new();
        for own in &spells {
            let sum = sums.entry(key(own)).or_default();
            *sum = [sum[0] + own.excess_ns, sum[1] + own.cost_ns];
        }
        let worst = sums.iter().max_by(|a, b| a.1[0].total_cmp(&b.1[0]));
        let (&worst, &[excess_ns, _]) = worst.expect("a loss has a spell");
        let own = || spells.iter().filter(|own| key(own) == worst);
        let mut phases = Vec::from_iter(own().map(|own| own.phases.clone()));
        phases.sort_by_key(|own| own.start);
        phases.dedup_by(|next, own| {
            let overlaps = next.start < own.end;
            own.end = if overlaps { own.end.max(next.end) } else { own.end };
            overlaps
        });
        let lasts = own().any(|own| !own.slowdowns.is_empty());
        Self {
            owners: spells.iter().filter_map(|own| own.owner).collect(),
            cost_ns: sums.values().map(|own| own[1]).fold(0., f32::max),
            times: if lasts { steps(&phases).max(FEWEST) } else { own().count() },
            excess_ns,
            phases,
            spells,
        }
    }

    pub fn overruns(&self) -> impl Iterator<Item = &'a Overrun> + Clone {
        self.spells.iter().flat_map(|own| own.overruns.iter().copied())
    }

    pub fn slowdowns(&self) -> impl Iterator<Item = &Slowdown> + Clone {
        self.spells.iter().flat_map(|own| &own.slowdowns)
    }

    /// Those whose work is in it, some of them several times.
    pub fn ranks(&self) -> impl Iterator<Item = RankId> {
        self.overruns().map(|own| own.rank).chain(self.slowdowns().map(|own| own.rank))
    }

    pub fn span(&self) -> Range<u32> {
        self.phases[0].start..self.phases[self.phases.len() - 1].end
    }

    pub fn steps(&self) -> usize {
        steps(&self.phases)
    }

    /// For each phase, the most that one owner lost in it.
    pub fn profile(&self, phases: usize) -> Vec<f32> {
        let (mut most, mut sums) = (vec![0f32; phases], vec![0.; phases]);
        let mut spells = Vec::from_iter(&self.spells);
        spells.sort_by_key(|own| own.owner);
        for own in spells.chunk_by(|a, b| a.owner == b.owner) {
            let each = || own.iter().flat_map(|it| it.phases.clone().map(move |at| (at, it)));
            each().for_each(|(at, it)| sums[at as usize] += it.a_step_ns());
            for at in each().map(|own| own.0 as usize) {
                most[at] = most[at].max(std::mem::take(&mut sums[at]));
            }
        }
        most
    }

    /// A rank is not frozen in one call after another, but a network stays slow.
    fn is_network(&self) -> bool {
        self.times >= FEWEST && (self.owners.is_empty() || self.is_in_calls())
    }

    fn is_in_calls(&self) -> bool {
        self.spells.iter().all(|own| own.activity == Activity::Calls)
    }
}

fn steps(phases: &[Range<u32>]) -> usize {
    phases.iter().map(|own| own.len()).sum()
}

fn shared(a: &Range<u32>, b: &Range<u32>) -> usize {
    (a.start.max(b.start)..a.end.min(b.end)).len()
}

/// Whether two spans have most of their steps in common.
fn coincide(a: &Range<u32>, b: &Range<u32>, within: f32) -> bool {
    within * shared(a, b) as f32 > a.len().max(b.len()) as f32
}

/// The costliest first. `ideal` has all work as expected. `is_notable` says whether a loss may be
/// worth a line; the parts of one that is not go back to their owners.
pub(super) fn gather<'a>(
    (run, books, ideal): (&Run, &'a Books, &Replay),
    is_notable: impl Fn(&Loss) -> bool,
) -> Vec<Loss<'a>> {
    let [hits, stretches] = spell::all(run, books, ideal);
    let (mut lasting, rest) = joint(stretches, &is_notable);
    lasting.extend(by_owner(rest, &is_notable));
    let (mut brief, rest) = joint(hits, &is_notable);
    let (noisy, rest) = noisy_nodes(&run.summary, rest);
    brief.extend(by_owner(rest, &is_notable));
    let network = [&mut lasting, &mut brief].map(|all| all.extract_if(.., |own| own.is_network()));
    let network = slow_networks(network.into_iter().flatten().collect(), &mut brief);
    let mut all = with_hits(lasting, noisy_together(brief), &is_notable);
    all = across_twins(&run.summary, all);
    all.extend(noisy);
    let mut networks = Vec::new();
    for mut own in network {
        let rank = own.ranks().next().unwrap_or_default();
        // Slow calls add up along a chain of ranks, so no one rank's excess bounds their cost.
        own.cost_ns = spell::felt_ns((run, books, ideal), rank, &own.span(), ideal.gain_ns as f32);
        networks.push(own);
    }
    all.extend(across_groups(&run.summary, networks));
    all.retain(is_notable);
    all.sort_by(|a, b| b.cost_ns.total_cmp(&a.cost_ns));
    all
}

/// Takes items in the order of their sizes, the largest first. Each joins the first group that it
/// `fits`, of those whose smallest is under `gap` times its own size.
fn chains<T>(
    mut items: Vec<T>,
    (size, gap): (impl Fn(&T) -> f32, f32),
    fits: impl Fn(&[T], &T) -> bool,
) -> Vec<Vec<T>> {
    items.sort_by(|a, b| size(b).total_cmp(&size(a)));
    let (mut open, mut closed) = (Vec::<Vec<T>>::new(), Vec::new());
    for own in items {
        closed.extend(open.extract_if(.., |it| size(&it[it.len() - 1]) > gap * size(&own)));
        match open.iter().position(|it| fits(it, &own)) {
            Some(at) => open[at].push(own),
            None if open.len() < OPEN_GROUPS => open.push(vec![own]),
            None => closed.push(vec![own]),
        }
    }
    closed.append(&mut open);
    closed
}

fn split_by<T, K: Ord>(items: Vec<T>, key: impl Fn(&T) -> K) -> impl Iterator<Item = Vec<T>> {
    let mut parts = BTreeMap::<K, Vec<T>>::new();
    items.into_iter().for_each(|own| parts.entry(key(&own)).or_default().push(own));
    parts.into_values()
}

/// The losses of several owners that are alike each time, and the other spells.
fn joint<'a>(
    spells: Vec<Spell<'a>>,
    is_notable: impl Fn(&Loss) -> bool,
) -> (Vec<Loss<'a>>, Vec<Spell<'a>>) {
    let (mut rest, owned): (Vec<_>, Vec<_>) = spells.into_iter().partition(|it| it.owner.is_none());
    let mut sizes = BTreeMap::<_, Vec<f32>>::new();
    owned.iter().for_each(|own| sizes.entry(own.owner).or_default().push(own.size));
    let mut occasions = Vec::new();
    for near in split_by(owned, |own| own.moment) {
        let alike = |spells, [steps, size]: [f32; 2]| {
            let fits =
                |group: &[Spell], own: &Spell| coincide(&group[0].phases, &own.phases, steps);
            chains(spells, (|own: &Spell<'a>| own.size, size), fits)
        };
        let closely = |group: Vec<Spell<'a>>| {
            // To begin and end together says more than to be of one size.
            let has_ends = group[0].slowdowns.iter().any(|own| !own.is_throughout);
            let within = [CLOSE, if has_ends { ALIKE } else { CLOSE }];
            if group.len() <= FEW_RANKS { alike(group, within) } else { vec![group] }
        };
        for group in alike(near, [ALIKE; 2]).into_iter().flat_map(closely) {
            match BTreeSet::from_iter(group.iter().map(|own| own.owner)) {
                owners if owners.len() > 1 => occasions.push((owners, group)),
                _ => rest.extend(group),
            }
        }
    }
    type Occasion<'a> = (BTreeSet<Option<RankId>>, Vec<Spell<'a>>);
    let has_same_owners = |series: &[Occasion], own: &Occasion| {
        let both = series[0].0.intersection(&own.0).count();
        let either = series[0].0.len() + own.0.len() - both;
        // Another rank may stall with them by chance, but is not slow with them so.
        let has_all =
            both == if own.1[0].slowdowns.is_empty() { series[0].0.len() } else { either };
        2 * both > either && (either > FEW_RANKS || has_all)
    };
    let mut found = Vec::new();
    let all = chains(occasions, (|own| own.1[0].size, OTHER_KIND), has_same_owners);
    for series in all.into_iter().flat_map(|own| repeated(own, |it| &it.1[0])) {
        let (mut counts, times) = (BTreeMap::<_, usize>::new(), series.len());
        series.iter().flat_map(|own| &own.0).for_each(|&own| *counts.entry(own).or_default() += 1);
        counts.retain(|_, count| 2 * *count > times);
        let (members, others): (Vec<_>, Vec<_>) =
            series.into_iter().flat_map(|own| own.1).partition(|it| counts.contains_key(&it.owner));
        rest.extend(others);
        // Ranks that often lose so much do so at once now and then, by chance.
        let size = crate::stats::median(members.iter().map(|own| own.size));
        let is_no_chance = |(owner, count): &(&Option<RankId>, &usize)| {
            let like = sizes[owner].iter().filter(|own| (size / ALIKE..size * ALIKE).contains(own));
            TOGETHER_PARTS * **count >= like.count()
        };
        if counts.len() < 2 || 2 * counts.iter().filter(is_no_chance).count() <= counts.len() {
            rest.extend(members);
            continue;
        }
        match Loss::of(members) {
            loss if is_notable(&loss) => found.push(loss),
            loss => rest.extend(loss.spells),
        }
    }
    (found, rest)
}

/// The losses of nodes on which hits of one size go from rank to rank in most steps of a span, and
/// the other hits.
fn noisy_nodes<'a>(summary: &Summary, hits: Vec<Spell<'a>>) -> (Vec<Loss<'a>>, Vec<Spell<'a>>) {
    let place = |own: &Spell| {
        let rank = own.owner.filter(|_| own.activity != Activity::Calls)?;
        Some((summary.plan.rank_node[rank.index()], own.moment.0))
    };
    let (mut found, mut rest) = (Vec::new(), Vec::new());
    for sort in
        split_by(hits, place).flat_map(|own| chains(own, (|own| own.size, ALIKE), |_, _| true))
    {
        let mut counts = BTreeMap::<_, usize>::new();
        sort.iter().for_each(|own| *counts.entry(own.owner).or_default() += 1);
        let moves = place(&sort[0]).is_some()
            && summary.plan.nodes.len() > 1
            && counts.len() > FEW_RANKS
            && counts.values().all(|&count| FEWEST * count <= sort.len())
            && sort[0].size < OTHER_KIND * sort[sort.len() - 1].size;
        let loss = Loss::by(sort, |_| ());
        // Ranks that are hit in the same steps hide each other, and are noisy together.
        let is_in_turn = 2 * loss.steps() > loss.span().len().max(loss.spells.len());
        if moves && is_in_turn {
            found.push(loss);
        } else {
            rest.extend(loss.spells);
        }
    }
    (found, rest)
}

/// A stall that came only twice is two stalls.
fn repeated<'a, T>(series: Vec<T>, spell: impl Fn(&T) -> &Spell<'a>) -> Vec<Vec<T>> {
    match series.len() < FEWEST && spell(&series[0]).slowdowns.is_empty() {
        true => series.into_iter().map(|own| vec![own]).collect(),
        false => vec![series],
    }
}

/// Divides spells at the gaps between their sizes. Stretches that are alike count with the mean of
/// their steps, so that a few steps at an odd pace bridge no gap.
fn sorts(spells: Vec<Spell>) -> Vec<Vec<Spell>> {
    if spells[0].slowdowns.is_empty() {
        return chains(spells, (|own| own.size, OTHER_KIND), |_, _| true);
    }
    let mean = |all: &[Spell]| {
        let steps: usize = all.iter().map(|own| own.phases.len()).sum();
        all.iter().map(|own| own.size * own.phases.len() as f32).sum::<f32>() / steps as f32
    };
    let alike = chains(spells, (|own| own.size, ALIKE), |_, _| true);
    let alike = alike.into_iter().map(|own| (mean(&own), own)).collect();
    let all = chains(alike, (|own| own.0, OTHER_KIND), |_, _| true);
    all.into_iter().map(|own| own.into_iter().flat_map(|it| it.1).collect()).collect()
}

/// Each owner's spells, divided at the gaps between their sizes. Those that are not notable by
/// themselves go with the next smaller ones.
fn by_owner<'a>(spells: Vec<Spell<'a>>, is_notable: impl Fn(&Loss) -> bool) -> Vec<Loss<'a>> {
    let mut found = Vec::new();
    for own in split_by(spells, |own| (own.owner, own.moment.0, own.is_throughout())) {
        let mut slight = Vec::new();
        for mut sort in sorts(own).into_iter().flat_map(|own| repeated(own, |it| it)) {
            sort.append(&mut slight);
            match Loss::of(sort) {
                loss if is_notable(&loss) || loss.times >= FEWEST => found.push(loss),
                loss => slight = loss.spells,
            }
        }
        found.extend((!slight.is_empty()).then(|| Loss::of(slight)));
    }
    found
}

/// Joins the ranks that are hit in most steps of one span, and by about as much in all, as on a
/// noisy node. Two such may be chance.
fn noisy_together(all: Vec<Loss>) -> Vec<Loss> {
    let is_dense = |own: &Loss| own.times >= FEWEST && 2 * own.steps() > own.span().len();
    let (dense, mut all): (Vec<_>, Vec<_>) = all.into_iter().partition(is_dense);
    let fits = |group: &[Loss], own: &Loss| coincide(&group[0].span(), &own.span(), ALIKE);
    for group in chains(dense, (|own| own.excess_ns, ALIKE), fits) {
        match group.len() < FEWEST {
            true => all.extend(group),
            false => all.push(Loss::of(group.into_iter().flat_map(|own| own.spells).collect())),
        }
    }
    all
}

/// Gives each lasting loss the hits that are part of it: those of its owners, within it, that are
/// frequent or small.
fn with_hits<'a>(
    mut lasting: Vec<Loss<'a>>,
    brief: Vec<Loss<'a>>,
    is_notable: impl Fn(&Loss) -> bool,
) -> Vec<Loss<'a>> {
    lasting.sort_by_key(Loss::steps);
    let (mut places, mut left) = (BTreeMap::<RankId, Vec<usize>>::new(), Vec::new());
    for (at, own) in lasting.iter().enumerate() {
        own.owners.iter().for_each(|&rank| places.entry(rank).or_default().push(at));
    }
    for Loss { mut spells, owners, .. } in brief {
        for &at in owners.first().and_then(|rank| places.get(rank)).into_iter().flatten() {
            let whole = &mut lasting[at];
            let is_within = |own: &mut Spell| {
                owners.is_subset(&whole.owners)
                    && whole.phases.iter().any(|it| it.contains(&own.phases.start))
            };
            let within = Vec::from_iter(spells.extract_if(.., is_within));
            let Some(mut part) = (!within.is_empty()).then(|| Loss::of(within)) else { continue };
            let is_small = part.excess_ns * (whole.steps() as f32)
                < OTHER_KIND * whole.excess_ns * part.steps() as f32;
            let is_frequent = part.times >= FEWEST && USUAL_PARTS * part.steps() >= whole.steps();
            // What some of its owners lose beyond the others is their own.
            let stays_alike = owners == whole.owners
                || part.excess_ns < (ALIKE - 1.) * whole.excess_ns
                    && (whole.owners.len() > FEW_RANKS || !is_notable(&part));
            // A few stalls that far exceed what it loses in any step anyway are no scatter of that.
            let stands_out = is_notable(&part)
                && FEWEST * part.steps() < whole.steps()
                && part.excess_ns * whole.steps() as f32
                    > ALIKE * whole.excess_ns * part.steps() as f32;
            let is_part = (is_small || is_frequent) && stays_alike && !stands_out;
            if is_part { &mut whole.spells } else { &mut spells }.append(&mut part.spells);
        }
        left.extend((!spells.is_empty()).then_some(spells));
    }
    lasting.into_iter().map(|own| own.spells).chain(left).map(Loss::of).collect()
}

/// Makes one loss of all the slow calls in a span, and takes in those of `others`.
fn slow_networks<'a>(mut parts: Vec<Loss<'a>>, others: &mut Vec<Loss<'a>>) -> Vec<Loss<'a>> {
    parts.sort_by(|a, b| b.cost_ns.total_cmp(&a.cost_ns).then(b.excess_ns.total_cmp(&a.excess_ns)));
    let (mut found, count) = (Vec::<Loss>::new(), parts.len());
    let calls = Vec::from_iter(others.extract_if(.., |own| own.is_in_calls()));
    for (at, mut own) in parts.into_iter().chain(calls).enumerate() {
        let span = own.span();
        let holds = |whole: &&mut Loss| {
            let near = whole.span().start.saturating_sub(1)..whole.span().end + 1;
            // One rank's far longer calls are its own, whatever the network did meanwhile.
            let is_apart = at >= count && !own.owners.is_empty() && own.excess_ns > whole.excess_ns;
            2 * shared(&near, &span) > span.len() && !is_apart
        };
        match found.iter_mut().find(holds) {
            Some(whole) => {
                let all = whole.span().start.min(span.start)..whole.span().end.max(span.end);
                (whole.phases, whole.excess_ns) = (vec![all], whole.excess_ns + own.excess_ns);
                whole.spells.append(&mut own.spells);
            }
            None if at < count => found.push(Loss { owners: BTreeSet::new(), ..own }),
            None => others.push(own),
        }
    }
    found
}

/// Groups that mark the same steps are one model, so what they lose alike in the same steps is one loss.
fn across_twins<'a>(summary: &Summary, parts: Vec<Loss<'a>>) -> Vec<Loss<'a>> {
    let groups = &summary.plan.groups;
    if groups.len() == 1 {
        return parts;
    }
    let group = |own: &Loss| summary.plan.group_at(Phase(own.span().start));
    let steps = |own: &Loss| {
        let first = groups[group(own)].start_up.0;
        Vec::from_iter(own.phases.iter().map(|it| (it.start - first, it.end - first)))
    };
    let fits = |all: &[Loss], own: &Loss| {
        all.iter().all(|it| group(it) != group(own) && !it.owners.is_empty())
            && !own.owners.is_empty()
            && groups[group(own)].steps.len() >= FEWEST
            && groups[group(&all[0])].steps == groups[group(own)].steps
    };
    let alike =
        split_by(parts, steps).flat_map(|own| chains(own, (|it| it.excess_ns, CLOSE), fits));
    let whole = |mut all: Vec<Loss<'a>>| match all.len() {
        1 => all.remove(0),
        _ => Loss::of(all.into_iter().flat_map(|own| own.spells).collect()),
    };
    alike.map(whole).collect()
}

/// Step groups share one network, so its losses in several of them at one time are one loss.
fn across_groups<'a>(summary: &Summary, parts: Vec<Loss<'a>>) -> Vec<Loss<'a>> {
    let place = |own: &Loss| {
        let (span, group) = (own.span(), summary.plan.group_at(Phase(own.span().start)));
        let end_ns = |phase: u32| summary.outline.phases[phase as usize].end.0;
        let is_first = summary.plan.groups[group].start_up.0 == span.start;
        (group, if is_first { 0 } else { end_ns(span.start - 1) }, end_ns(span.end - 1))
    };
    let mut found = Vec::<Loss>::new();
    for mut own in parts {
        let (group, from_ns, to_ns) = place(&own);
        let coincides = |whole: &&mut Loss| {
            let (other, start_ns, end_ns) = place(whole);
            let shorter_ns = (to_ns - from_ns).min(end_ns - start_ns);
            other != group && 2 * (to_ns.min(end_ns) - from_ns.max(start_ns)) > shorter_ns
        };
        match found.iter_mut().find(coincides) {
            Some(whole) => {
                whole.cost_ns = whole.cost_ns.max(own.cost_ns);
                whole.spells.append(&mut own.spells);
            }
            None => found.push(own),
        }
    }
    found
}
