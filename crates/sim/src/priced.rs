//! How long each event and edge of a tile takes under a scenario, before noise and without waiting.
//!
//! Runs need this only where a program cannot show a change. It needs no simulation, so a rank's
//! history costs one tile a window.

use ripplecast_tile::program::Class;
use ripplecast_tile::{
    Action, Lengths, Link, LinkKind, Network, ShardId, Tile, WindowId, WorkKind,
};
use ripplecast_trace::Op;

use crate::effects::{Effect, Effects, HALF, ONE, scale};
use crate::model::Rules;
use crate::scenario::changes::{Change, Times};
use crate::scenario::edits;
use crate::{Costs, Model};

/// The cost of an edge that model costs leave out.
pub(crate) const LEFT_OUT: i64 = -1;
const LEAST_STALL_NS: i64 = 100_000;

#[derive(Clone, Debug, Default)]
pub struct Priced {
    /// For each entry.
    pub gap_ns: Vec<i64>,
    /// For each entry, its residual and its dearest edge.
    pub body_ns: Vec<i64>,
}

impl Priced {
    /// In the model's first variant.
    pub fn new(model: &Model, (window, shard): (WindowId, ShardId), tile: &Tile) -> Self {
        let (rules, fractions) = (&model.variants[0], &mut vec![HALF; tile.tracks.len()]);
        let is_as_recorded = model.has_only_rules()
            && rules.in_shard(shard).all(|(_, rule)| matches!(rule.change, Change::Jitter { .. }));
        let Lengths { gap_ns, residual_ns, cost_ns } = match is_as_recorded {
            true => Lengths::of(tile),
            false => Pricing::new(model, rules, (window, shard), tile, fractions).lengths,
        };
        Self::of_lengths(tile, [gap_ns, residual_ns], &cost_ns)
    }

    /// Takes the gaps and the residuals.
    pub(crate) fn of_lengths(
        tile: &Tile,
        [gap_ns, mut body_ns]: [Vec<i64>; 2],
        cost_ns: &[i64],
    ) -> Self {
        let mut costs = cost_ns.iter();
        for (entry, body_ns) in body_ns.iter_mut().enumerate() {
            let own = costs.by_ref().take(tile.action_of(entry).edges as usize);
            *body_ns += own.fold(0, |dearest, &ns| ns.max(dearest));
        }
        Self { gap_ns, body_ns }
    }
}

#[derive(Debug, Default)]
pub(crate) struct Pricing {
    pub lengths: Lengths,
    /// For each entry, the sources of noise that apply.
    pub noise: Vec<u32>,
    /// Under model costs, for each entry that sends to other nodes, how long that takes the NIC.
    pub nic_ns: Vec<i64>,
    /// The most that model costs make of one call, apart from its edges.
    pub dearest_call_ns: f64,
}

impl Pricing {
    /// `fractions` are those that the tracks bring along, and then those that they leave with.
    pub fn new(
        model: &Model,
        rules: &Rules,
        (window, shard): (WindowId, ShardId),
        tile: &Tile,
        fractions: &mut [i64],
    ) -> Self {
        let classes_of = |action: &Action| {
            [WorkKind::Compute, WorkKind::of(action.op)]
                .map(|kind| Class { region: action.region, kind })
        };
        let classes: Vec<_> = tile.actions.iter().flat_map(classes_of).collect();
        let mut effects = Effects::new(rules, shard, &classes);
        let noise = Vec::with_capacity(tile.entries());
        let (place, mut owed) = ((&**model.plan(), (window, shard), tile), edits::Owed::new());
        let lengths = edits::recorded((rules, rules.rules.len()), place, &mut owed);
        let mut all = Self { lengths, noise, ..Self::default() };
        let Lengths { gap_ns, residual_ns, cost_ns } = &mut all.lengths;
        let (network, by_model) = (&rules.network, model.costs() == Costs::Model);
        let prices: Vec<_> = tile.links.iter().map(|link| link_price(model, rules, link)).collect();
        // For each action under model costs: its own time, and how long it takes the NIC.
        let modelled = |action: &Action| {
            let gaps_ns = i64::from(action.off_node_sends) * network.off_node.gap_ns;
            let nic_ns = || gaps_ns + network.off_node.transfer_ns(action.off_node_bytes);
            (
                overhead_ns(network, action).filter(|_| by_model),
                (by_model && action.takes_nic()).then(nic_ns),
            )
        };
        let modelled: Vec<_> = tile.actions.iter().map(modelled).collect();
        let (scales, keeps_stalls) = (effects.scales, by_model && model.plan().keeps_node_stalls);
        let (ranks, mut edge) = (&model.plan().shards[shard.index()].ranks, 0);
        let keeps_lengths = !scales && !by_model && fractions.iter().all(|&it| it == HALF);
        if keeps_lengths && prices.iter().any(|&ns| ns != Some(0)) {
            for (ns, &link) in cost_ns.iter_mut().zip(&tile.edge_link) {
                *ns = prices[link as usize].map_or(LEFT_OUT, |more_ns| (*ns + more_ns).max(0));
            }
        }
        for (track, ((spans, entries), fraction)) in tile.track_spans().zip(fractions).enumerate() {
            let mut own = entries.start..entries.start;
            for span in spans {
                own = own.end..own.end + span.entries as usize;
                let profile = effects.profile(rules, ranks[track], span.phase, &classes);
                if keeps_lengths && effects.is_plain() {
                    all.noise.resize(own.end, effects.of(profile, 0).noise);
                    continue;
                } else if keeps_lengths {
                    let actions = tile.action[own.clone()].iter();
                    all.noise
                        .extend(actions.map(|action| effects.of(profile, 2 * action + 1).noise));
                    continue;
                }
                for entry in own.clone() {
                    let (action, class) = (tile.action_of(entry), 2 * tile.action[entry]);
                    let (gap, body) = (effects.of(profile, class), effects.of(profile, class + 1));
                    let scaled = |ns, factor: i128, fraction: &mut i64| {
                        if factor == ONE.into() {
                            return ns;
                        }
                        let (ns, left) = scale(ns, factor, *fraction);
                        *fraction = left;
                        ns
                    };
                    let worked = |ns, effect: Effect, fraction: &mut i64| match scales {
                        true => scaled(ns, effect.any_work(), fraction),
                        false => ns,
                    };
                    gap_ns[entry] = worked(gap_ns[entry], gap, fraction);
                    let (own_ns, nic_ns) = modelled[tile.action[entry] as usize];
                    // A call's own time passes while it waits, but is replayed after its edges.
                    let (mut taking_in_ns, overlap_ns) = (0, own_ns.unwrap_or(0));
                    let edges = edge..edge + action.edges as usize;
                    let is_kept = keeps_stalls
                        && action.off_node_sends == 0
                        && !edges.clone().any(|edge| tile.link_of(edge).off_node)
                        && is_stall(residual_ns[entry], &cost_ns[edges]);
                    let own_ns = own_ns.map(|ns| ns + if is_kept { residual_ns[entry] } else { 0 });
                    for _ in 0..action.edges {
                        let number = tile.edge_link[edge] as usize;
                        let link = &tile.links[number];
                        cost_ns[edge] = prices[number].map_or(LEFT_OUT, |ns| {
                            let ns =
                                (ns + if by_model { -overlap_ns } else { cost_ns[edge] }).max(0);
                            scaled(ns, body.edge[usize::from(link.is_collective())].into(), &mut {
                                HALF
                            })
                        });
                        if by_model && link.kind == LinkKind::Message {
                            taking_in_ns += network.path(link.off_node).overhead_ns;
                        }
                        (edge, *fraction) = (edge + 1, HALF);
                    }
                    residual_ns[entry] =
                        worked(own_ns.unwrap_or(residual_ns[entry]), body, fraction);
                    residual_ns[entry] = residual_ns[entry].saturating_add(taking_in_ns);
                    all.noise.push(body.noise);
                    let nic_ns = nic_ns.map(|ns| scaled(ns, body.edge[0].into(), &mut { HALF }));
                    all.nic_ns.extend(nic_ns);
                    if own_ns.is_some() {
                        let call_ns = residual_ns[entry] as f64 + nic_ns.unwrap_or(0) as f64;
                        if call_ns > all.dearest_call_ns {
                            all.dearest_call_ns = call_ns;
                        }
                    }
                }
            }
        }
        edits::apply((&rules.rules, Times::Predicted), place, &mut all.lengths, &mut owed);
        for cuts in rules.cuts().skip(rules.removing_cuts()) {
            cuts.in_events(ranks, (window, tile), edits::shorten_piece, &mut all.lengths);
        }
        all
    }
}

/// Whether a call's residual is far more than a slow transfer of its messages could take.
fn is_stall(residual_ns: i64, costs_ns: &[i64]) -> bool {
    residual_ns > LEAST_STALL_NS + 8 * costs_ns.iter().max().unwrap_or(&0)
}

/// Under anchored costs, what a link's edges cost more than was recorded. Under model costs, what
/// they cost, unless they are left out.
pub(crate) fn link_price(model: &Model, rules: &Rules, link: &Link) -> Option<i64> {
    let recorded = &model.plan().network;
    match model.costs() {
        Costs::Anchored if !rules.changes_network(model.plan()) => Some(0),
        Costs::Anchored => Some(rules.links.change_ns(link)),
        Costs::Model => rules.network.demands(recorded, link).then(|| rules.network.cost_ns(link)),
    }
}

/// What a call costs its own processor under model costs, apart from the messages that it receives.
/// `None` if it keeps its recorded time.
fn overhead_ns(network: &Network, action: &Action) -> Option<i64> {
    let communicates = matches!(
        WorkKind::of(action.op),
        WorkKind::PointToPoint | WorkKind::Poll | WorkKind::Collective
    );
    let on_node = action.sends.saturating_sub(action.off_node_sends);
    // A member that waits for nobody, such as a broadcast's root, still sends.
    let leads = matches!(action.op, Op::Collective(_)) && action.edges == 0;
    (communicates && action.events > 0 && !matches!(action.op, Op::Named(_))).then(|| {
        i64::from(on_node) * network.on_node.overhead_ns
            + i64::from(action.off_node_sends + u32::from(leads)) * network.off_node.overhead_ns
    })
}
