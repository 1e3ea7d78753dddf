//! A scenario applied to one tile.
//!
//! Each entry gets a [`Code`], which says all that the kernel needs apart from recorded times.
//! Entries that the scenario treats alike share one, so this costs next to nothing for each entry.

use ripplecast_tile::{Action, Link, LinkKind, Network, Phase, ShardId, Tile};
use ripplecast_trace::{Op, RankId};

use super::board::Times;
use crate::model::{Lane, Rule};
use crate::scenario::changes::{Change, CommKind, MAX_FACTOR};
use crate::{Costs, Model, WaitKind};

/// Factors have 32 bits after the point.
const ONE: i64 = 1 << 32;

#[inline]
pub(super) fn scale(ns: i64, factor: i64) -> i64 {
    ((i128::from(ns) * i128::from(factor) + i128::from(ONE / 2)) >> 32) as i64
}

#[derive(Clone, Copy, Debug)]
#[repr(align(32))]
pub(super) struct Code {
    pub events: u32,
    pub edges: u32,
    pub region: u32,
    pub posts: bool,
    pub compute: bool,
    /// Whether its sends go through the node's network card.
    pub card: bool,
    /// Whether its times are as recorded, so that its [`Effect`] matters only for noise.
    pub plain: bool,
    /// Whether it is one event that waits for nothing and takes equally long in every lane.
    pub simple: bool,
}

/// `max(0, recorded * factor + add)`.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) struct Linear<const L: usize> {
    factor: Times<L>,
    add: Times<L>,
}

impl<const L: usize> Linear<L> {
    const SAME: Self = Self { factor: [ONE; L], add: [0; L] };

    fn is_alike(&self) -> bool {
        self.factor == [self.factor[0]; L] && self.add == [self.add[0]; L]
    }

    #[inline]
    pub fn in_lane(&self, lane: usize, ns: i64) -> i64 {
        (scale(ns, self.factor[lane]) + self.add[lane]).max(0)
    }

    #[inline]
    pub fn of(&self, ns: i64) -> Times<L> {
        std::array::from_fn(|lane| self.in_lane(lane, ns))
    }
}

#[derive(Clone, Copy, Debug)]
pub(super) struct Effect<const L: usize> {
    pub gap: Linear<L>,
    pub residual: Linear<L>,
    /// Factors for point-to-point edges, and for those of collectives.
    edge: [Times<L>; 2],
    /// For each lane, a bit for each source of noise that applies.
    pub noise: [u32; L],
    /// How long its sends keep the card busy.
    pub card_ns: i64,
}

/// The price of a link before any slow-down.
#[derive(Clone, Copy, Debug)]
pub(super) struct Price<const L: usize> {
    pub kind: WaitKind,
    collective: bool,
    /// Model costs leave some edges out.
    pub counts: bool,
    add: Times<L>,
    /// Processor time for taking the message in.
    pub overhead_ns: i64,
}

#[derive(Debug)]
pub(super) struct Program<const L: usize> {
    pub codes: Vec<Code>,
    /// One for each code.
    pub effects: Vec<Effect<L>>,
    /// One for each link.
    pub prices: Vec<Price<L>>,
    /// Each entry's code. `None` if that is its action's number.
    recoded: Option<Vec<u32>>,
    /// Whether any simple code is not plain.
    pub scales: bool,
    model_costs: bool,
}

/// Which rules select one rank in one phase, by lane.
type Active = Vec<(usize, usize)>;

impl<const L: usize> Program<L> {
    pub fn new(model: &Model, shard: ShardId, tile: &Tile) -> Self {
        let model_costs = model.costs() == Costs::Model;
        let prices = tile.links.iter().map(|link| price(model, link)).collect();
        let (codes, effects) = (Vec::new(), Vec::new());
        let mut program =
            Self { codes, effects, prices, recoded: None, scales: false, model_costs };
        let ranks = &model.plan().shards[shard.index()].ranks;
        let mut profiles: Vec<(Active, u32)> = Vec::new();
        let mut active = Active::new();
        for ((rank, track), (spans, entries)) in ranks.iter().zip(0..).zip(tile.track_spans()) {
            let mut first = entries.start;
            for span in spans {
                let own = first..first + span.entries as usize;
                first = own.end;
                select(model, L, *rank, span.phase, &mut active);
                let known = profiles.iter().find(|(known, _)| *known == active);
                let offset = known.map(|(_, offset)| *offset).unwrap_or_else(|| {
                    profiles.push((active.clone(), program.codes.len() as u32));
                    tile.actions.iter().for_each(|action| program.add_code(model, &active, action));
                    profiles[profiles.len() - 1].1
                });
                if offset > 0 {
                    program.recoded(tile)[own.clone()].iter_mut().for_each(|code| *code += offset);
                }
                for &(lane, rule) in &active {
                    let rule = &lane_of(model, lane).rules[rule];
                    let place = Place { tile, track, first: entries.start, own: own.clone() };
                    if let Some((entry, gap, ns)) = place.one_off(rule, model, span.phase) {
                        program.add_to_entry(tile, entry, lane, gap, ns);
                    }
                }
            }
        }
        program.scales = program.codes.iter().any(|code| code.simple && !code.plain);
        program
    }

    #[inline]
    pub fn entry_codes<'a>(&'a self, tile: &'a Tile) -> &'a [u32] {
        self.recoded.as_deref().unwrap_or(&tile.action)
    }

    /// An edge's cost for an entry whose code is not plain.
    #[inline]
    pub fn edge_cost(&self, code: usize, price: &Price<L>, recorded_ns: i64) -> Times<L> {
        let factors = &self.effects[code].edge[usize::from(price.collective)];
        // An edge under model costs takes time, so a card never owes a turn to its own effects.
        let (base_ns, least_ns) = if self.model_costs { (0, 1) } else { (recorded_ns, 0) };
        std::array::from_fn(|lane| scale(base_ns + price.add[lane], factors[lane]).max(least_ns))
    }

    /// For each entry, its track's work before it starts, in the first lane and without noise.
    pub fn work_ns(&self, tile: &Tile) -> Vec<i64> {
        let (codes, mut work_ns) = (self.entry_codes(tile), Vec::with_capacity(tile.entries()));
        for (_, entries) in tile.track_spans() {
            let mut done_ns = 0;
            work_ns.extend(entries.map(|entry| {
                let effect = &self.effects[codes[entry] as usize];
                let start_ns = done_ns + effect.gap.in_lane(0, tile.gap.get_ns(entry));
                done_ns = start_ns + effect.residual.in_lane(0, tile.residual.get_ns(entry));
                start_ns
            }));
        }
        work_ns
    }

    fn recoded(&mut self, tile: &Tile) -> &mut [u32] {
        self.recoded.get_or_insert_with(|| tile.action.clone())
    }

    fn add_to_entry(&mut self, tile: &Tile, entry: usize, lane: usize, gap: bool, ns: i64) {
        let fresh = self.codes.len() as u32;
        let old = std::mem::replace(&mut self.recoded(tile)[entry], fresh) as usize;
        let mut effect = self.effects[old];
        (if gap { &mut effect.gap } else { &mut effect.residual }).add[lane] += ns;
        self.codes.push(Code { plain: false, simple: false, ..self.codes[old] });
        self.effects.push(effect);
    }

    fn add_code(&mut self, model: &Model, active: &Active, action: &Action) {
        let (mut compute, mut call, mut edge) = ([1.; L], [1.; L], [[1.; L]; 2]);
        let mut noise = [0; L];
        for &(lane, index) in active {
            let rule = &lane_of(model, lane).rules[index];
            match rule.change {
                _ if !rule.selection.has_region(action.region) => {}
                Change::Jitter { .. } => noise[lane] |= 1 << index,
                Change::SlowCompute { factor } => compute[lane] *= factor,
                Change::SlowComm { factor, kind } => {
                    if kind.is_none() || kind == comm_kind(action.op) {
                        call[lane] *= factor;
                    }
                    for (own, edge) in
                        [CommKind::PointToPoint, CommKind::Collective].iter().zip(&mut edge)
                    {
                        if kind.is_none_or(|kind| kind == *own) {
                            edge[lane] *= factor;
                        }
                    }
                }
                Change::Delay { .. } | Change::Shorten { .. } => {}
            }
        }
        let fixed = |factors: [f64; L]| factors.map(|f| (f.min(MAX_FACTOR) * ONE as f64) as i64);
        let gap = Linear { factor: fixed(compute), add: [0; L] };
        let network = &model.lanes[0].network;
        let residual = match action.op {
            Op::Compute => gap,
            Op::Flush | Op::OffCpu(_) => Linear::SAME,
            op if self.model_costs && comm_kind(op).is_some() && !matches!(op, Op::Named(_)) => {
                let ns = model_overhead_ns(network, action);
                Linear { factor: [0; L], add: fixed(call).map(|factor| scale(ns, factor)) }
            }
            _ => Linear { factor: fixed(call), add: [0; L] },
        };
        let edge = edge.map(fixed);
        let same_prices = !self.model_costs && self.prices.iter().all(|price| price.add == [0; L]);
        let same_edges = action.edges == 0 || same_prices && edge == [[ONE; L]; 2];
        let path = &network.off_node;
        let card_ns = i64::from(action.off_node_sends) * path.gap_ns
            + path.transfer_ns(action.off_node_bytes);
        self.effects.push(Effect {
            gap,
            residual,
            edge,
            noise,
            card_ns: scale(card_ns, edge[0][0]),
        });
        let card = self.model_costs && action.off_node_sends > 0;
        let alike = gap.is_alike() && residual.is_alike();
        self.codes.push(Code {
            simple: action.events == 1 && action.edges == 0 && !card && alike,
            events: action.events,
            edges: action.edges,
            region: action.region.0,
            posts: action.posts,
            compute: action.op == Op::Compute,
            card,
            plain: gap == Linear::SAME && residual == Linear::SAME && same_edges,
        });
    }
}

/// Lanes that no variant needs repeat the last.
pub(super) fn lane_of(model: &Model, lane: usize) -> &Lane {
    &model.lanes[lane.min(model.lanes.len() - 1)]
}

fn select(model: &Model, lanes: usize, rank: RankId, phase: Phase, active: &mut Active) {
    active.clear();
    for lane in 0..lanes {
        for (index, Rule { selection, .. }) in lane_of(model, lane).rules.iter().enumerate() {
            if selection.has_rank(rank) && selection.has_any_phase(phase, phase) {
                active.push((lane, index));
            }
        }
    }
}

/// One span of one track.
struct Place<'a> {
    tile: &'a Tile,
    track: usize,
    /// The track's first entry.
    first: usize,
    own: std::ops::Range<usize>,
}

impl Place<'_> {
    /// The entry here, if any, to which a rule adds time: whether to its gap, and how much.
    fn one_off(mut self, rule: &Rule, model: &Model, phase: Phase) -> Option<(usize, bool, i64)> {
        let (tile, track) = (self.tile, &self.tile.tracks[self.track]);
        match rule.change {
            Change::Delay { ns } => {
                model.plan().step_of(phase)?;
                let wanted = |region, compute| {
                    rule.selection.has_region(region) && (compute || !rule.has_compute)
                };
                let seen = &tile.seen[track.seen as usize];
                if self.own.start == self.first && seen.iter().any(|s| wanted(s.region, s.compute))
                {
                    return None;
                }
                let entry = self.own.find(|&entry| {
                    let action = tile.action_of(entry);
                    wanted(action.region, action.op == Op::Compute)
                })?;
                // A block that a window divides is delayed once, in its opening piece.
                (!tile.action_of(entry).resumes).then_some((entry, !rule.has_compute, ns))
            }
            Change::Shorten { event, gap, ns } => {
                let mut next = track.first_event;
                let entry = (self.first..self.own.end).find(|&entry| {
                    let (action, first) = (tile.action_of(entry), next);
                    next += u64::from(action.events);
                    if gap {
                        first == event && !action.resumes
                    } else {
                        (first..next).contains(&event)
                    }
                })?;
                self.own.contains(&entry).then_some((entry, gap, -ns))
            }
            _ => None,
        }
    }
}

fn comm_kind(op: Op) -> Option<CommKind> {
    match op {
        Op::Compute | Op::Flush | Op::Other | Op::Unmodelled(_) | Op::OffCpu(_) | Op::Resume => {
            None
        }
        Op::Collective(_) | Op::Icollective(_) | Op::Named(_) => Some(CommKind::Collective),
        _ => Some(CommKind::PointToPoint),
    }
}

/// What a call costs its own processor under model costs, apart from the messages that it receives.
fn model_overhead_ns(network: &Network, action: &Action) -> i64 {
    let on_node = action.sends.saturating_sub(action.off_node_sends);
    // A member that waits for nobody, such as a broadcast's root, still sends.
    let leads = matches!(action.op, Op::Collective(_)) && action.edges == 0 && action.events > 0;
    i64::from(on_node) * network.on_node.overhead_ns
        + i64::from(action.off_node_sends + u32::from(leads)) * network.off_node.overhead_ns
}

fn price<const L: usize>(model: &Model, link: &Link) -> Price<L> {
    let kind = WaitKind::of(link.kind);
    let collective = matches!(link.kind, LinkKind::Collective(_) | LinkKind::Relay(_));
    let recorded = &model.plan().network;
    if model.costs() == Costs::Anchored {
        let add =
            std::array::from_fn(|lane| lane_of(model, lane).network.change_ns(recorded, link));
        return Price { kind, collective, counts: true, add, overhead_ns: 0 };
    }
    let network = &model.lanes[0].network;
    let takes_in = link.kind == LinkKind::Message;
    Price {
        kind,
        collective,
        counts: network.demands(recorded, link),
        add: [network.cost_ns(link); L],
        overhead_ns: if takes_in { network.path(link.off_node).overhead_ns } else { 0 },
    }
}
