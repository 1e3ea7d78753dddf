//! The changes to single events: `--shorten`, `--trim` and `--delay`.
//!
//! An edit of recorded times comes before all scaling, so a mended trace answers any what-if as one
//! that never had the fault. An edit of predicted times comes after it.

use std::cell::OnceCell;
use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::ops::Range;

use ripplecast_tile::program::Class;
use ripplecast_tile::{Action, Edit, GraphPlan, Lengths, Phase, ShardId, Tile, WindowId, WorkKind};
use ripplecast_trace::{Op, RankId};

use super::changes::{Change, Times};
use crate::balance;
use crate::model::{Rule, Rules};
use crate::rewrite::Kinds;

/// What each `--shorten` found no time for, by entry and by whether it is in the gap. That comes
/// off a `--delay` in the same place, so that the two cancel.
pub(crate) type Owed = BTreeMap<(usize, bool), i64>;

/// A tile, and where it lies.
pub(crate) type TileAt<'a> = (&'a GraphPlan, (WindowId, ShardId), &'a Tile);

/// A tile's lengths before any scaling, as the first so many rules leave them.
pub(crate) fn recorded(
    (all, count): (&Rules, usize),
    place @ (plan, (window, shard), tile): TileAt<'_>,
    owed: &mut Owed,
) -> Lengths {
    let (rules, mut lengths) = (&all.rules[..count], Lengths::of(tile));
    apply((rules, Times::Removal), place, &mut lengths, &mut Owed::new());
    for cuts in all.cuts().take(all.removing_cuts()) {
        cuts.in_events(
            &plan.shards[shard.index()].ranks,
            (window, tile),
            level_piece,
            &mut lengths,
        );
    }
    apply((rules, Times::Recorded), place, &mut lengths, owed);
    balance::fill_idle(rules, (plan, shard, tile), &mut lengths);
    lengths
}

/// Applies those of the rules that edit events by these times, in their order, to the lengths of a tile's entries.
pub(crate) fn apply(
    (rules, times): (&[Rule], Times),
    (plan, at @ (_, shard), tile): TileAt<'_>,
    lengths: &mut Lengths,
    owed: &mut Owed,
) {
    let ranks = &plan.shards[shard.index()].ranks;
    let events = vec![OnceCell::new(); tile.tracks.len()];
    let applies = |it: &&Rule| it.times == times && it.edits() && it.selection.has_shard(shard);
    for rule in rules.iter().filter(applies) {
        if rule.trims_across_windows {
            // What this leaves of a piece is too short to be trimmed again below.
            rule.balance.divided(at).iter().for_each(|&(part, ns)| *part_ns(lengths, part) = ns);
        }
        let tracks = tile.track_spans().enumerate();
        for (track, (spans, entries)) in tracks.filter(|own| rule.selection.has_rank(ranks[own.0]))
        {
            let mut own = entries.start..entries.start;
            for span in spans {
                own = own.end..own.end + span.entries as usize;
                if rule.selection.has_any_phase(span.phase, span.phase) {
                    let place = Place {
                        tile,
                        rank: ranks[track],
                        track,
                        entries: entries.clone(),
                        own: own.clone(),
                        events: &events[track],
                    };
                    place.edit(rule, (plan, span.phase), lengths, owed);
                }
            }
        }
    }
}

/// Gives a nanosecond to each empty compute block in a rule's regions, in the ranks and phases that
/// are idle. A balance can then scale it to their share of the work. A rank with no such block gets
/// its emptied gaps back instead, so that its share lies where its work was.
pub(crate) fn fill_idle(
    (rule, is_idle): (&Rule, impl Fn(RankId, Phase) -> bool),
    (plan, shard, tile): (&GraphPlan, ShardId, &Tile),
    lengths: &mut Lengths,
) {
    for ((spans, mut entries), &rank) in tile.track_spans().zip(&plan.shards[shard.index()].ranks) {
        for span in spans {
            let (is_idle, is_selected) =
                (is_idle(rank, span.phase), |region| rule.selection.has_region(region));
            let lacks_blocks = |step| !plan.has_blocks(rank, step, is_selected);
            let fills_gaps = is_idle && plan.step_of(span.phase).is_some_and(lacks_blocks);
            for entry in entries.by_ref().take(span.entries as usize).filter(|_| is_idle) {
                let (action, ns) = (tile.action_of(entry), &mut lengths.residual_ns[entry]);
                let is_block = action.op == Op::Compute && action.events > 0;
                *ns += i64::from(is_block && *ns == 0 && is_selected(action.region));
                if fills_gaps && lengths.gap_ns[entry] == 0 && is_selected(action.region) {
                    lengths.gap_ns[entry] = tile.gap.get_ns(entry);
                }
            }
        }
    }
}

/// A piece of work as a program holds it.
pub(crate) struct EventPiece {
    pub class: Class,
    pub ns: i64,
    /// Its gaps and bodies, at twice their entries' numbers, and one more for a body.
    pub parts: Range<usize>,
}

pub(crate) fn part_ns(lengths: &mut Lengths, part: usize) -> &mut i64 {
    let all = if part.is_multiple_of(2) { &mut lengths.gap_ns } else { &mut lengths.residual_ns };
    &mut all[part / 2]
}

/// Where a trim's pieces end. A program's also end at posts, some of which only a window's end makes.
pub(crate) fn sends_or_waits(action: &Action) -> bool {
    action.sends > 0
        || action.edges > 0
        || matches!(action.op, Op::Collective(_) | Op::Icollective(_))
}

/// A program's pieces in the entries of one span.
pub(crate) fn pieces_of(tile: &Tile, entries: Range<usize>, lengths: &Lengths) -> Vec<EventPiece> {
    pieces_between(tile, entries, lengths, |action| action.posts || action.edges > 0)
}

/// The same, if the start of any call that `divides` ends one.
pub(crate) fn pieces_between(
    tile: &Tile,
    entries: Range<usize>,
    lengths: &Lengths,
    divides: impl Fn(&Action) -> bool,
) -> Vec<EventPiece> {
    let (mut pieces, mut is_open, mut seen) = (Vec::<EventPiece>::new(), false, Vec::new());
    for entry in entries {
        let action = tile.action_of(entry);
        seen.resize(seen.len().max(action.region.index() + 1), false);
        let is_first = !std::mem::replace(&mut seen[action.region.index()], true);
        let has_gap = tile.gap.get_ns(entry) > 0 || is_first && !action.resumes;
        let mut add = |is_open: bool, kind, part: usize, ns| {
            let class = Class { region: action.region, kind };
            match pieces.last_mut().filter(|last| is_open && last.class == class) {
                Some(last) => (last.ns, last.parts.end) = (last.ns + ns, part + 1),
                None => pieces.push(EventPiece { class, ns, parts: part..part + 1 }),
            }
        };
        if has_gap || lengths.gap_ns[entry] > 0 {
            add(is_open, WorkKind::Compute, 2 * entry, lengths.gap_ns[entry]);
            is_open = true;
        }
        is_open &= !divides(action);
        if action.has_residual() {
            add(is_open, WorkKind::of(action.op), 2 * entry + 1, lengths.residual_ns[entry]);
            is_open = true;
        }
    }
    pieces
}

/// Takes what is over `to_ns` out of the longest of a piece's parts, and first out of the earlier of equal ones.
pub(crate) fn shorten_parts<T>(parts: &mut [(T, i64)], to_ns: i64) {
    let mut more_ns = parts.iter().map(|part| part.1).sum::<i64>() - to_ns;
    parts.sort_by_key(|part| Reverse(part.1));
    for (_, ns) in parts {
        let taken_ns = more_ns.max(0).min(*ns);
        (*ns, more_ns) = (*ns - taken_ns, more_ns - taken_ns);
    }
}

/// A way to take a piece down to a length.
pub(crate) type Shorten = fn(&EventPiece, i64, &mut Lengths);

/// Takes its longest parts down to one length, so that later changes meet none that still looks stalled.
fn level_piece(piece: &EventPiece, mut left_ns: i64, lengths: &mut Lengths) {
    if piece.ns <= left_ns {
        return;
    }
    let mut parts = Vec::from_iter(piece.parts.clone());
    parts.sort_by_key(|&part| *part_ns(lengths, part));
    for (sharing, part) in (1..=parts.len() as i64).rev().zip(parts) {
        let ns = part_ns(lengths, part);
        *ns = (left_ns / sharing).min(*ns);
        left_ns -= *ns;
    }
}

pub(crate) fn shorten_piece(piece: &EventPiece, to_ns: i64, lengths: &mut Lengths) {
    if piece.ns > to_ns {
        let mut parts = Vec::from_iter(piece.parts.clone().map(|at| (at, *part_ns(lengths, at))));
        shorten_parts(&mut parts, to_ns);
        parts.into_iter().for_each(|(part, ns)| *part_ns(lengths, part) = ns);
    }
}

/// One span of one track.
struct Place<'a> {
    tile: &'a Tile,
    rank: RankId,
    track: usize,
    /// The track's, and the span's.
    entries: Range<usize>,
    own: Range<usize>,
    /// For each of the track's entries and for its end, the number of the next event.
    events: &'a OnceCell<Vec<u64>>,
}

impl Place<'_> {
    fn edit(
        &self,
        rule: &Rule,
        (plan, phase): (&GraphPlan, Phase),
        lengths: &mut Lengths,
        owed: &mut Owed,
    ) {
        let (entry, gap, more_ns) = match rule.change {
            Change::Delay { ns } if let Some(step) = plan.step_of(phase) => {
                let is_selected = |region| rule.selection.has_region(region);
                let has_block = rule.has_compute && plan.has_blocks(self.rank, step, is_selected);
                (self.delayed(rule, has_block), !has_block, ns)
            }
            Change::Shorten { event, gap: false, ns }
                if let Some(wait) = self.added_for(event, Op::Wait) =>
            {
                return self.shorten_wait(wait, ns, lengths);
            }
            Change::Shorten { event, gap, ns } => {
                let all = if gap { &self.tile.gap } else { &self.tile.residual };
                let moved = self.added_for(event, Op::Compute).filter(|&at| all.get_ns(at) > 0);
                (moved.or_else(|| self.entry_of(event, gap)), gap, -ns)
            }
            Change::ShortenCompute { share } => {
                let less = |ns| ns - libm::round(ns as f64 * share).min(ns as f64) as i64;
                return self.change_each(rule, lengths, |ns| less(ns).max(0));
            }
            Change::Trim { of, over_ns, to_ns } if let Some(kinds) = of.in_pieces() => {
                return self.trim_pieces((rule, kinds), (over_ns, to_ns), lengths);
            }
            Change::Trim { over_ns, to_ns, .. } => {
                let trimmed = |ns| if ns > over_ns { to_ns } else { ns };
                return self.change_each(rule, lengths, trimmed);
            }
            _ => return,
        };
        if let Some(entry) = entry {
            let ns = &mut if gap { &mut lengths.gap_ns } else { &mut lengths.residual_ns }[entry];
            let owed_ns = owed.entry((entry, gap)).or_default();
            let paid_ns = more_ns.clamp(0, *owed_ns);
            let left_ns = *ns + more_ns - paid_ns;
            (*ns, *owed_ns) = (left_ns.max(0), (*owed_ns - paid_ns).saturating_sub(left_ns.min(0)));
        }
    }

    fn trim_pieces(
        &self,
        (rule, of): (&Rule, Kinds),
        (over_ns, to_ns): (i64, i64),
        all: &mut Lengths,
    ) {
        for piece in pieces_between(self.tile, self.own.clone(), all, sends_or_waits) {
            let Class { region, kind } = piece.class;
            if piece.ns > over_ns && of.has(kind) && rule.selection.has_region(region) {
                shorten_piece(&piece, to_ns, all);
            }
        }
    }

    /// Changes every compute block and gap in the rule's regions.
    fn change_each(&self, rule: &Rule, all: &mut Lengths, to: impl Fn(i64) -> i64) {
        for entry in self.own.clone() {
            let action = self.tile.action_of(entry);
            if !rule.selection.has_region(action.region) {
                continue;
            }
            all.gap_ns[entry] = to(all.gap_ns[entry]);
            if action.op == Op::Compute {
                all.residual_ns[entry] = to(all.residual_ns[entry]);
            }
        }
    }

    /// The first entry of the step that the rule selects, if it is here.
    fn delayed(&self, rule: &Rule, has_block: bool) -> Option<usize> {
        let (tile, track) = (self.tile, &self.tile.tracks[self.track]);
        let wanted = |region, compute| rule.selection.has_region(region) && (compute || !has_block);
        let seen = &tile.seen[track.seen as usize];
        if self.own.start == self.entries.start
            && seen.iter().any(|own| wanted(own.region, own.compute))
        {
            return None;
        }
        let entry = self.own.clone().find(|&entry| {
            let action = tile.action_of(entry);
            action.edit != Edit::Added && wanted(action.region, action.op == Op::Compute)
        })?;
        // A block that a window divides is delayed once, in its opening piece.
        (!tile.action_of(entry).resumes).then_some(entry)
    }

    /// The wait or the block to which an overlap has moved an event's time, if it is here.
    fn added_for(&self, event: u64, op: Op) -> Option<usize> {
        self.own.clone().find(|&entry| {
            let action = self.tile.action_of(entry);
            (action.op == op && action.label.back > 0)
                && action.own_event(self.events()[entry - self.entries.start]) == event
        })
    }

    /// Such a wait has that time as its residual, or else in each of its edges.
    fn shorten_wait(&self, wait: usize, ns: i64, lengths: &mut Lengths) {
        let edges = |entry: usize| self.tile.action_of(entry).edges as usize;
        let (first, residual_ns) = ((0..wait).map(edges).sum(), &mut lengths.residual_ns[wait]);
        let all_ns = match residual_ns {
            0 => &mut lengths.cost_ns[first..][..edges(wait)],
            _ => std::slice::from_mut(residual_ns),
        };
        all_ns.iter_mut().filter(|own| **own > 0).for_each(|own| *own = (*own - ns).max(0));
    }

    fn events(&self) -> &[u64] {
        let tile = self.tile;
        self.events.get_or_init(|| {
            let mut next = tile.tracks[self.track].first_event;
            let counts = self.entries.clone().map(|entry| tile.action_of(entry).events).chain([0]);
            let after = |count| {
                next += u64::from(count);
                next - u64::from(count)
            };
            counts.map(after).collect()
        })
    }

    /// The entry that has an event's body or the gap before it, if it is here.
    fn entry_of(&self, event: u64, gap: bool) -> Option<usize> {
        let (tile, first, events) = (self.tile, self.entries.start, self.events());
        let [from, to] =
            [event, event.saturating_add(1)].map(|it| events.partition_point(|&own| own < it));
        // An overlap puts the gap before the rank's next call into a block of its own.
        let has_gap = |it: &Action| !it.resumes && (it.edit != Edit::Added || it.op == Op::Compute);
        let entry = match gap {
            true => (first + from..self.entries.end.min(first + to))
                .find(|&at| has_gap(tile.action_of(at)))?,
            false => first + to.checked_sub(1)?,
        };
        self.own.contains(&entry).then_some(entry)
    }
}
