//! A plain sequential replay, as the oracle for the engine.
//!
//! It has one clock for the whole run, no partitions, no lanes and no lookahead, and reads its
//! scenario from a struct of its own. It shares with the engine only definitions: the tiles, the
//! LogGPS formulas, where segments and detours fall, and the digest's weights.

use std::collections::{HashMap, HashSet};

use ripplecast_sim::{Digest, MemoryGraph, Model, Scenario, Source};
use ripplecast_tile::{Action, GraphPlan, Link, LinkKind, LogGps, Network, Phase, Tile, WindowId};
use ripplecast_trace::{Op, RankId, Step};

#[derive(Clone, Debug, Default)]
pub struct Case {
    /// Clauses of `--jitter` that select by rank or node only.
    pub jitter: Vec<&'static str>,
    pub seed: u64,
    /// A region, and a percentage.
    pub slow_comm: Option<(&'static str, i64)>,
    /// A rank, and a percentage.
    pub slow_compute: Option<(u32, i64)>,
    /// A rank, a step and nanoseconds.
    pub delay: Option<(u32, u32, i64)>,
    pub more_latency_ns: i64,
    pub model_costs: bool,
}

const MODEL: LogGps = LogGps {
    latency_ns: 2500,
    overhead_ns: 1500,
    gap_ns: 1000,
    per_byte_fs: 6_000_000,
    eager_bytes: 65535,
    skips_handshake: false,
    crowding_fs: 0,
};

impl Case {
    pub fn all() -> Vec<Self> {
        let none = Self::default;
        vec![
            none(),
            Self { jitter: vec!["node=1,share=2%"], seed: 7, ..none() },
            Self { jitter: vec!["share=3%,detour=20us", "rank=3,share=9%,detour=50us"], ..none() },
            Self { jitter: vec!["share=2%,detour=100us,pattern=periodic,shared=node"], ..none() },
            Self { slow_comm: Some(("halo", 20)), ..none() },
            Self { slow_compute: Some((17, 50)), more_latency_ns: 1000, ..none() },
            Self { delay: Some((5, 0, 300_000_000)), slow_compute: Some((2, -30)), ..none() },
            Self { model_costs: true, ..none() },
            Self {
                model_costs: true,
                jitter: vec!["share=2%"],
                delay: Some((9, 0, 5_000_000)),
                ..none()
            },
        ]
    }

    pub fn flags(&self) -> Vec<(&'static str, String)> {
        let mut flags = vec![("seed", self.seed.to_string())];
        flags.extend(self.jitter.iter().map(|&clause| ("jitter", clause.to_owned())));
        flags.extend(self.slow_comm.map(|(at, by)| ("slow-comm", format!("region={at},by={by}%"))));
        flags.extend(
            self.slow_compute.map(|(at, by)| ("slow-compute", format!("rank={at},by={by}%"))),
        );
        flags.extend(
            self.delay.map(|(r, s, ns)| ("delay", format!("rank={r},step={s},for={ns}ns"))),
        );
        if self.more_latency_ns > 0 {
            flags.push(("network", format!("latency=+{}ns", self.more_latency_ns)));
        }
        if self.model_costs {
            flags.push(("costs", "model".into()));
            flags.push(("loggp", "L=2500ns,o=1500ns,g=1000ns,G=6ns,S=65535".into()));
        }
        flags
    }

    pub fn scenario(&self) -> Scenario {
        let mut scenario = Scenario::default();
        self.flags().iter().for_each(|(flag, text)| scenario.add_flag(flag, text).unwrap());
        scenario
    }
}

/// Slow-downs are factors with 32 bits after the point, and round to the nearest nanosecond.
fn slower(ns: i64, percent: i64) -> i64 {
    let factor = ((1. + percent as f64 / 100.) * 4294967296.) as i128;
    ((i128::from(ns) * factor + (1 << 31)) >> 32) as i64
}

struct Entry {
    index: usize,
    action: Action,
    phase: Phase,
    first_edge: usize,
    post: u32,
}

#[derive(Default)]
struct Rank {
    clock: i64,
    last_end: i64,
    events: u64,
    shard: usize,
    /// The entries left in this window, last first.
    entries: Vec<Entry>,
    started: bool,
    wants_card: bool,
    /// The detours of each source that may still matter, and those that follow them.
    detours: Vec<std::iter::Peekable<std::vec::IntoIter<(i64, i64)>>>,
}

struct Oracle<'a> {
    case: &'a Case,
    plan: &'a GraphPlan,
    network: Network,
    tiles: Vec<Tile>,
    values: HashMap<(usize, u32), i64>,
    delayed: HashSet<RankId>,
    digest: Digest,
    phase_ends: Vec<i64>,
}

/// The run's digest, and when each phase ended.
pub fn replay(graph: &MemoryGraph, case: &Case) -> (Digest, Vec<i64>) {
    let plan = &*graph.plan;
    let model = Model::new(graph.plan.clone(), &case.scenario()).unwrap();
    let mut network = plan.network;
    if case.model_costs {
        network = Network { on_node: MODEL, off_node: MODEL };
    }
    network.off_node.latency_ns += case.more_latency_ns;
    let (tiles, values, delayed, digest) = Default::default();
    let phase_ends = vec![0; plan.phases()];
    let mut oracle = Oracle { case, plan, network, tiles, values, delayed, digest, phase_ends };
    let at = |start: i64| Rank { clock: start, last_end: start, ..Rank::default() };
    let mut ranks: Vec<Rank> = plan.rank_start.iter().map(|start| at(start.0)).collect();
    for segment in model.segments() {
        let (first, last) = (WindowId(segment.start), segment.end as usize - 1);
        let base =
            if first.0 == 0 { 0 } else { ranks.iter().map(|rank| rank.clock).max().unwrap() };
        let horizon = 40 * (plan.windows[last].end - plan.window_start(first)).0
            + case.delay.map_or(0, |(.., ns)| ns)
            + 100_000_000;
        for (id, rank) in (0..).zip(&mut ranks) {
            let source = |source| {
                let all = model.detours(source, RankId(id), first).take(20_000);
                let soon = all.take_while(|detour| detour.start.0 < horizon);
                let spans: Vec<_> = soon.map(|d| (base + d.start.0, base + d.end.0)).collect();
                spans.into_iter().peekable()
            };
            rank.detours = (0..case.jitter.len()).map(source).collect();
        }
        for window in segment {
            oracle.open(graph, WindowId(window), &mut ranks);
            oracle.run(&mut ranks);
        }
    }
    for phase in 1..oracle.phase_ends.len() {
        oracle.phase_ends[phase] = oracle.phase_ends[phase].max(oracle.phase_ends[phase - 1]);
    }
    (oracle.digest, oracle.phase_ends)
}

impl Rank {
    fn work(&mut self, mut now: i64, mut work: i64) -> i64 {
        loop {
            let next = self.detours.iter_mut().filter_map(|source| {
                while source.next_if(|&(_, end)| end <= now).is_some() {}
                source.peek().copied()
            });
            match next.min() {
                Some((start, end)) if start < now + work => {
                    work -= (start - now).max(0);
                    now = end;
                }
                _ => return now + work,
            }
        }
    }
}

impl Oracle<'_> {
    fn open(&mut self, graph: &MemoryGraph, window: WindowId, ranks: &mut [Rank]) {
        let mut carried = HashMap::new();
        for shard in 0..self.tiles.len() {
            for (at, slot) in (0..).zip(self.tiles[shard].carry.clone()) {
                carried.insert((shard, at), self.value(shard, slot).unwrap());
            }
        }
        self.values = carried;
        self.tiles =
            graph.tiles(window).unwrap().iter().map(|t| Tile::decode(t).unwrap()).collect();
        for (shard, tile) in self.tiles.iter().enumerate() {
            let (mut first_edge, mut post) = (0, tile.carried);
            for (rank, (spans, range)) in
                self.plan.shards[shard].ranks.iter().zip(tile.track_spans())
            {
                let rank = &mut ranks[rank.index()];
                rank.shard = shard;
                let phases = spans.iter().flat_map(|span| vec![span.phase; span.entries as usize]);
                for (index, phase) in range.zip(phases) {
                    let action = *tile.action_of(index);
                    rank.entries.push(Entry { index, action, phase, first_edge, post });
                    first_edge += action.edges as usize;
                    post += u32::from(action.posts);
                }
                rank.entries.reverse();
            }
        }
    }

    fn value(&mut self, shard: usize, slot: u32) -> Option<i64> {
        let tile = &self.tiles[shard];
        if slot < tile.first_inlet_slot() || self.values.contains_key(&(shard, slot)) {
            return self.values.get(&(shard, slot)).copied();
        }
        let value = if let Some(join) = slot.checked_sub(tile.first_join_slot()) {
            let first = tile.join_inputs[..join as usize].iter().sum::<u32>() as usize;
            let inputs =
                tile.join_slot[first..][..tile.join_inputs[join as usize] as usize].to_vec();
            inputs
                .into_iter()
                .try_fold(0, |latest, input| Some(latest.max(self.value(shard, input)?)))?
        } else {
            let mut places = tile.inlets.iter().flat_map(|i| (0..i.values).map(|at| (i.from, at)));
            let (from, at) = places.nth((slot - tile.first_inlet_slot()) as usize).unwrap();
            let sender = &self.tiles[from.index()];
            let before = sender.outlets.iter().take_while(|outlet| outlet.to.index() != shard);
            let first: u32 = before.map(|outlet| outlet.values).sum();
            self.value(from.index(), sender.outlet_slot[(first + at) as usize])?
        };
        self.values.insert((shard, slot), value);
        Some(value)
    }

    /// Lets every rank do what it can; then gives a card to the earliest send of all; and so on.
    fn run(&mut self, ranks: &mut [Rank]) {
        let mut cards: HashMap<u32, i64> = HashMap::new();
        loop {
            let mut moved = false;
            for (id, rank) in (0..).zip(ranks.iter_mut()) {
                while self.step(RankId(id), rank).is_some() {
                    moved = true;
                }
            }
            if moved {
                continue;
            }
            let queued = (0..ranks.len()).filter(|&id| ranks[id].wants_card);
            let Some(id) = queued.min_by_key(|&id| (ranks[id].clock, id)) else { break };
            let rank = &mut ranks[id];
            let Entry { action, post, .. } = rank.entries.last().unwrap();
            let free = cards.entry(self.plan.rank_node[id]).or_default();
            let taken = rank.clock.max(*free);
            let busy = i64::from(action.off_node_sends) * MODEL.gap_ns;
            *free = taken + self.comm(action, busy + MODEL.transfer_ns(action.off_node_bytes));
            if action.posts {
                self.values.insert((rank.shard, *post), taken);
            }
            rank.wants_card = false;
        }
        assert!(ranks.iter().all(|rank| rank.entries.is_empty()), "the graph has a cycle");
    }

    fn comm(&self, action: &Action, ns: i64) -> i64 {
        let path = &self.plan.regions[action.region.index()].path;
        match self.case.slow_comm {
            Some((region, by)) if path.split('/').any(|name| name == region) => slower(ns, by),
            _ => ns,
        }
    }

    fn compute(&self, id: RankId, ns: i64) -> i64 {
        self.case
            .slow_compute
            .filter(|&(rank, _)| rank == id.0)
            .map_or(ns, |(_, by)| slower(ns, by))
    }

    fn edge_ns(&self, link: &Link, anchored_ns: i64) -> Option<i64> {
        if !self.case.model_costs {
            return Some(anchored_ns + self.network.change_ns(&self.plan.network, link));
        }
        let large = link.bytes > MODEL.eager_bytes;
        let synchronous = link.bytes <= self.plan.network.path(link.off_node).eager_bytes;
        let crossing = |times: i64| {
            Some(MODEL.overhead_ns + times * MODEL.latency_ns + MODEL.transfer_ns(link.bytes))
        };
        match link.kind {
            LinkKind::Message => crossing(if large { 3 } else { 1 }),
            LinkKind::Probe | LinkKind::Collective(_) => Some(self.network.cost_ns(link).max(1)),
            LinkKind::Synchronous => crossing(1),
            LinkKind::Rendezvous if large || synchronous => crossing(1),
            LinkKind::Pull if large || synchronous => crossing(2),
            _ => None,
        }
    }

    /// Starts or ends a rank's next entry, if it can.
    fn step(&mut self, id: RankId, rank: &mut Rank) -> Option<()> {
        let &Entry { index, action, phase, first_edge, post } = rank.entries.last()?;
        let shard = rank.shard;
        if !rank.started {
            rank.started = true;
            if !action.resumes {
                rank.clock =
                    rank.work(rank.clock, self.compute(id, self.tiles[shard].gap.get_ns(index)));
            }
            rank.wants_card = self.case.model_costs && action.off_node_sends > 0;
            if action.posts && !rank.wants_card {
                self.values.insert((shard, post), rank.clock);
            }
            return Some(());
        }
        if rank.wants_card {
            return None;
        }
        let (mut ready, mut received) = (rank.clock, 0);
        for edge in first_edge..first_edge + action.edges as usize {
            let tile = &self.tiles[shard];
            let (link, slot) = (*tile.link_of(edge), tile.edge_slot[edge]);
            if let Some(ns) = self.edge_ns(&link, tile.edge_cost.get_ns(edge)) {
                ready = ready.max(self.value(shard, slot)? + self.comm(&action, ns));
                received += i64::from(link.kind == LinkKind::Message);
            }
        }
        let recorded = self.tiles[shard].residual.get_ns(index);
        let mut residual = match action.op {
            Op::Compute => self.compute(id, recorded),
            Op::Flush => recorded,
            op if self.case.model_costs && op != Op::Other => {
                let leads =
                    matches!(op, Op::Collective(_)) && action.edges == 0 && action.events > 0;
                let sends = i64::from(action.sends) + i64::from(leads);
                self.comm(&action, sends * MODEL.overhead_ns) + received * MODEL.overhead_ns
            }
            _ => self.comm(&action, recorded),
        };
        if let Some((_, step, ns)) = self.case.delay.filter(|&(rank, ..)| rank == id.0) {
            let here = action.op == Op::Compute && self.plan.step_of(phase) == Some(Step(step));
            residual += if here && self.delayed.insert(id) { ns } else { 0 };
        }
        rank.clock = rank.work(ready, residual);
        if action.events > 0 {
            self.digest.add_event(id, rank.events, rank.clock - rank.last_end);
            self.phase_ends[phase.index()] = self.phase_ends[phase.index()].max(rank.clock);
            rank.events += u64::from(action.events);
            rank.last_end = rank.clock;
        }
        rank.started = false;
        rank.entries.pop().map(drop)
    }
}
