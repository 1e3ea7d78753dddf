//! A plain sequential replay, as the oracle for the engine.
//!
//! It takes one event at a time on one clock for the whole run, with no partitions, levels or
//! vectors, and reads its scenario from a struct of its own. It shares with the engine only
//! definitions: the tiles, the LogGPS formulas, where segments and detours fall, and the digest's weights.

use std::collections::{HashMap, HashSet};

use ripplecast_sim::{Digest, MemoryGraph, Model, Read, Scenario, Source};
use ripplecast_tile::{
    Action, GraphPlan, Link, LinkKind, LogGps, Network, Part, Phase, Tile, WindowId,
};
use ripplecast_trace::{Op, RankId, Step};

#[derive(Clone, Debug, Default)]
pub struct Case {
    /// Clauses of `--jitter` that select by rank or node only.
    pub jitter: Vec<&'static str>,
    /// A region, to which the first of them is limited.
    pub jitter_in: Option<&'static str>,
    /// The first and the last step, to which the first of them is limited.
    pub jitter_steps: Option<(u32, u32)>,
    /// Whether two of them are fine, so that work pays for each source's detours in full.
    pub stacks: bool,
    pub seed: u64,
    pub exact_clock: bool,
    /// A region, and a percentage.
    pub slow_comm: Option<(&'static str, i64)>,
    /// A rank, and a percentage.
    pub slow_compute: Option<(u32, i64)>,
    /// A rank, a step and nanoseconds.
    pub delay: Option<(u32, u32, i64)>,
    /// A step, to which `slow_compute` is limited.
    pub slow_in: Option<u32>,
    /// A rank, an event and nanoseconds.
    pub shorten: Option<(u32, u64, i64)>,
    /// Compute blocks and gaps over the first length take the second.
    pub trim: Option<(i64, i64)>,
    /// From this rank on, ranks share their compute evenly in each step.
    pub balance_from: Option<u32>,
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
            Self {
                jitter: vec!["share=3%,detour=20us", "rank=3,share=9%,detour=50us"],
                stacks: true,
                ..none()
            },
            Self {
                jitter: vec!["share=3%,detour=20us", "rank=3,share=29%,detour=150us"],
                ..none()
            },
            Self { jitter: vec!["share=2%,detour=100us,pattern=periodic,shared=node"], ..none() },
            Self {
                jitter: vec!["share=40%,detour=700us", "rank=2,share=30%,detour=30ms"],
                jitter_in: Some("halo"),
                ..none()
            },
            Self {
                jitter: vec!["share=50%", "rank=1,share=9%"],
                jitter_steps: Some((0, 0)),
                ..none()
            },
            Self {
                jitter: vec!["share=45%", "rank=1..2,share=9%,detour=60ms"],
                slow_compute: Some((1, 7)),
                ..none()
            },
            Self { slow_comm: Some(("halo", 20)), ..none() },
            Self { slow_compute: Some((17, 50)), more_latency_ns: 1000, ..none() },
            Self { delay: Some((5, 0, 300_000_000)), slow_compute: Some((2, -30)), ..none() },
            Self {
                jitter: vec!["share=30%,detour=2us", "rank=1,detour=3us,period=50us"],
                jitter_in: Some("halo"),
                slow_compute: Some((1, 7)),
                slow_in: Some(0),
                shorten: Some((3, 2, 5_000)),
                ..none()
            },
            Self { balance_from: Some(1), ..none() },
            Self { trim: Some((400_000, 250_000)), slow_compute: Some((1, 7)), ..none() },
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
        for (index, clause) in self.jitter.iter().enumerate() {
            let region = self.jitter_in.filter(|_| index == 0).map(|at| format!(",region={at}"));
            let steps = self.jitter_steps.filter(|_| index == 0);
            let steps = steps.map(|(first, last)| format!(",step={first}..{last}"));
            flags.push((
                "jitter",
                [Some(clause.to_string()), region, steps].into_iter().flatten().collect(),
            ));
        }
        let step = self.slow_in.map(|step| format!(",step={step}")).unwrap_or_default();
        flags.extend(
            self.shorten.map(|(r, e, ns)| ("shorten", format!("rank={r},event={e},by={ns}ns"))),
        );
        flags.extend(self.slow_comm.map(|(at, by)| ("slow-comm", format!("region={at},by={by}%"))));
        flags.extend(
            self.slow_compute.map(|(at, by)| ("slow-compute", format!("rank={at},by={by}%{step}"))),
        );
        flags.extend(
            self.delay.map(|(r, s, ns)| ("delay", format!("rank={r},step={s},for={ns}ns"))),
        );
        flags.extend(self.trim.map(|(over, to)| ("trim", format!("over={over}ns,to={to}ns"))));
        flags.extend(self.balance_from.map(|rank| ("balance", format!("rank={rank}.."))));
        flags.extend(self.exact_clock.then(|| ("noise-clock", "exact".into())));
        if self.more_latency_ns > 0 {
            flags.push(("network", format!("latency=+{}ns", self.more_latency_ns)));
        }
        if self.model_costs {
            flags.push(("costs", "model".into()));
            flags.push(("loggp", "L=2500ns,o=1500ns,g=1000ns,G=6ns,S=65535".into()));
        }
        flags
    }

    fn trimmed(&self, ns: i64) -> i64 {
        self.trim.filter(|&(over, _)| ns > over).map_or(ns, |(_, to)| to)
    }

    /// What is taken out of an entry that follows so many events of its rank.
    fn shortened(&self, id: RankId, events: u64, action: &Action) -> i64 {
        let own = events..events + u64::from(action.events);
        let here = self.shorten.filter(|(rank, event, _)| *rank == id.0 && own.contains(event));
        here.map_or(0, |(.., ns)| ns)
    }

    pub fn scenario(&self) -> Scenario {
        let mut scenario = Scenario::default();
        self.flags().iter().for_each(|(flag, text)| scenario.add_flag(flag, text).unwrap());
        scenario
    }
}

const HALF: i128 = 1 << 31;

/// Slow-downs are factors with 32 bits after the point. What is left of a nanosecond goes on to the
/// next event, until a wait.
fn slower(ns: i64, percent: i64, left: &mut i128) -> i64 {
    scaled(ns, 1. + percent as f64 / 100., left)
}

fn scaled(ns: i64, factor: f64, left: &mut i128) -> i64 {
    let factor = (factor * 4294967296.) as i128;
    let exact = i128::from(ns) * factor + *left;
    *left = exact % (1 << 32);
    (exact >> 32) as i64
}

/// The start and end of each rank's entries, with the two pieces of a divided event as one.
pub type Timeline = Vec<Vec<(i64, i64)>>;

struct Entry {
    index: usize,
    action: Action,
    phase: Phase,
    first_edge: usize,
    post: u32,
}

type Detours<'a> = Box<dyn Iterator<Item = (i64, i64)> + 'a>;

#[derive(Default)]
struct Rank<'a> {
    clock: i64,
    start: i64,
    /// What slow-downs have left over.
    left: i128,
    events: u64,
    shard: usize,
    /// The entries left in this window, last first.
    entries: Vec<Entry>,
    started: bool,
    /// The detours of each source that may still matter.
    detours: Vec<std::iter::Peekable<Detours<'a>>>,
    stacks: bool,
    /// If noise is drawn from waits: the sources that select the rank's phase.
    drawing: Vec<bool>,
}

struct Oracle<'a> {
    model: &'a Model,
    /// The segment's first window, and when it began.
    segment: (WindowId, i64),
    case: &'a Case,
    plan: &'a GraphPlan,
    network: Network,
    tiles: Vec<Tile>,
    values: HashMap<(usize, u32), i64>,
    delayed: HashSet<RankId>,
    /// By node: the sends of this window that have yet to book its NIC, last first, and its bookings.
    sends: HashMap<u32, Vec<Send>>,
    bookings: HashMap<u32, Vec<(i64, i64)>>,
    /// The start of each of those sends that has begun.
    begun: HashMap<(usize, u32), i64>,
    /// What takes each balanced rank's compute in a step to the mean.
    balanced: HashMap<(RankId, Phase), f64>,
    replayed: Replayed,
}

/// Its recorded start, its rank, its shard and slot, and how long it takes the NIC.
type Send = (i64, u32, (usize, u32), i64);

#[derive(Default)]
pub struct Replayed {
    pub digest: Digest,
    pub phase_ends: Vec<i64>,
    pub timeline: Timeline,
}

fn balanced(graph: &MemoryGraph, case: &Case) -> HashMap<(RankId, Phase), f64> {
    let (plan, mut steps) = (&*graph.plan, HashMap::<Phase, HashMap<RankId, i64>>::new());
    let Some(from) = case.balance_from else { return HashMap::new() };
    let mut events = vec![0; plan.rank_start.len()];
    for window in (0..plan.windows.len() as u32).map(WindowId) {
        let read = Read { window, shards: 0..plan.shards.len() as u32, part: Part::Detail };
        for (shard, bytes) in plan.shards.iter().zip(graph.read(&read).unwrap()) {
            let tile = Tile::decode(&bytes).unwrap();
            for (&rank, (spans, range)) in shard.ranks.iter().zip(tile.track_spans()) {
                let phases = spans.iter().flat_map(|span| vec![span.phase; span.entries as usize]);
                for (index, phase) in range.zip(phases) {
                    let (action, events) = (tile.action_of(index), &mut events[rank.index()]);
                    let body = tile.residual.get_ns(index) - case.shortened(rank, *events, action);
                    let block = if action.op == Op::Compute { body.max(0) } else { 0 };
                    let ns = case.trimmed(tile.gap.get_ns(index)) + case.trimmed(block);
                    *events += u64::from(action.events);
                    if ns > 0 && rank.0 >= from && plan.step_of(phase).is_some() {
                        *steps.entry(phase).or_default().entry(rank).or_default() += ns;
                    }
                }
            }
        }
    }
    let factors = steps.iter().flat_map(|(&phase, ranks)| {
        let mean = ranks.values().sum::<i64>() as f64 / ranks.len() as f64;
        ranks.iter().map(move |(&rank, &ns)| ((rank, phase), mean / ns as f64))
    });
    factors.collect()
}

pub fn replay(graph: &MemoryGraph, case: &Case) -> Replayed {
    let plan = &*graph.plan;
    let model = Model::new(graph.plan.clone(), &case.scenario()).unwrap();
    let mut network = plan.network;
    let mut recorded = Timeline::new();
    if case.model_costs {
        // No flag sets whether large messages have a handshake.
        let path = |fitted: LogGps| LogGps { skips_handshake: fitted.skips_handshake, ..MODEL };
        network =
            Network { on_node: path(network.on_node), off_node: path(network.off_node), ..network };
        recorded = replay(graph, &Case::default()).timeline;
    }
    network.off_node.latency_ns += case.more_latency_ns;
    let (tiles, values, delayed, sends, bookings, begun) = Default::default();
    let (phase_ends, timeline) = (vec![0; plan.phases()], vec![Vec::new(); plan.rank_start.len()]);
    let replayed = Replayed { phase_ends, timeline, ..Replayed::default() };
    let mut oracle = Oracle {
        model: &model,
        segment: (WindowId(0), 0),
        case,
        plan,
        network,
        tiles,
        values,
        delayed,
        sends,
        bookings,
        begun,
        balanced: balanced(graph, case),
        replayed,
    };
    let at = |start: i64| Rank { clock: start, left: HALF, stacks: case.stacks, ..Rank::default() };
    let mut ranks: Vec<Rank> = plan.rank_start.iter().map(|start| at(start.0)).collect();
    for segment in model.segments() {
        let first = WindowId(segment.start);
        let base =
            if first.0 == 0 { 0 } else { ranks.iter().map(|rank| rank.clock).max().unwrap() };
        for (id, rank) in (0..).zip(&mut ranks) {
            let source = |source| {
                if model.draws_from_waits() {
                    return no_detours();
                }
                let all = model.detours(source, RankId(id), first);
                let all: Detours<'_> =
                    Box::new(all.map(move |d| (base + d.start.0, base + d.end.0)));
                all.peekable()
            };
            rank.detours = (0..case.jitter.len()).map(source).collect();
            rank.drawing = vec![false; case.jitter.len()];
        }
        oracle.segment = (first, base);
        oracle.bookings.clear();
        for window in segment {
            oracle.open(graph, WindowId(window), &mut ranks, &recorded);
            oracle.run(&mut ranks);
        }
    }
    let ends = &mut oracle.replayed.phase_ends;
    for group in &plan.groups {
        for phase in group.start_up.index() + 1..=group.shut_down().index() {
            ends[phase] = ends[phase].max(ends[phase - 1]);
        }
    }
    oracle.replayed
}

fn no_detours<'a>() -> std::iter::Peekable<Detours<'a>> {
    (Box::new(std::iter::empty()) as Detours<'a>).peekable()
}

impl Rank<'_> {
    /// The first `quiet` sources do not apply.
    fn work(&mut self, mut now: i64, mut work: i64, quiet: usize) -> i64 {
        if self.stacks {
            return self.work_under_each(now, work, quiet);
        }
        loop {
            let next = self.detours.iter_mut().skip(quiet).filter_map(|source| {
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

    fn work_under_each(&mut self, now: i64, work: i64, quiet: usize) -> i64 {
        let (mut paid, mut done) = (vec![now; self.detours.len()], now + work);
        loop {
            let before = done;
            for (source, paid) in self.detours.iter_mut().zip(&mut paid).skip(quiet) {
                while let Some((start, end)) = source.next_if(|&(start, _)| start < done) {
                    done += (end - start.max(*paid)).max(0);
                    *paid = end.max(*paid);
                }
            }
            if done == before {
                return done;
            }
        }
    }
}

impl<'a> Oracle<'a> {
    /// A source's detours from an origin at `now`, without those that start before `since`.
    fn drawn(
        &self,
        (source, id): (usize, RankId),
        origin: Result<u64, Phase>,
        [since, now]: [i64; 2],
    ) -> std::iter::Peekable<Detours<'a>> {
        let all = self.model.drawn_detours((source, id, self.segment.0), origin);
        let all = all.map(move |own| (now + own.start.0, now + own.end.0));
        (Box::new(all.skip_while(move |own| own.0 < since)) as Detours<'a>).peekable()
    }

    /// Sources begin to draw as a rank enters their steps, and stop as it leaves them.
    fn enter(&self, (id, phase): (RankId, Phase), rank: &mut Rank<'a>) {
        for source in (0..rank.drawing.len()).filter(|_| self.model.draws_from_waits()) {
            let selects = !self.is_outside_steps(phase) || source > 0;
            if std::mem::replace(&mut rank.drawing[source], selects) != selects {
                let has_lead = self.model.begins_within_detours(source);
                let since = if has_lead { i64::MIN } else { self.segment.1 };
                rank.detours[source] = match selects {
                    true => self.drawn((source, id), Err(phase), [since, rank.clock]),
                    false => no_detours(),
                };
            }
        }
    }

    fn is_outside_steps(&self, phase: Phase) -> bool {
        let step = self.plan.step_of(phase);
        (self.case.jitter_steps)
            .is_some_and(|(first, last)| step.is_none_or(|it| !(first..=last).contains(&it.0)))
    }

    /// Each source draws afresh, unless the wait began within one of its detours.
    fn end_wait(&self, id: RankId, rank: &mut Rank<'a>, [start, ready]: [i64; 2]) {
        for source in (0..rank.drawing.len()).filter(|&source| rank.drawing[source]) {
            let own = &mut rank.detours[source];
            while own.next_if(|&(_, end)| end <= start).is_some() {}
            if own.peek().is_some_and(|&(first, _)| first >= start) {
                *own = self.drawn((source, id), Ok(rank.events), [start, ready]);
            }
        }
    }

    fn open(
        &mut self,
        graph: &MemoryGraph,
        window: WindowId,
        ranks: &mut [Rank],
        recorded: &Timeline,
    ) {
        let mut carried = HashMap::new();
        for shard in 0..self.tiles.len() {
            for (at, slot) in (0..).zip(self.tiles[shard].carry.clone()) {
                carried.insert((shard, at), self.value(shard, slot).unwrap());
            }
        }
        self.values = carried;
        let read = Read { window, shards: 0..self.plan.shards.len() as u32, part: Part::Detail };
        self.tiles =
            graph.read(&read).unwrap().iter().map(|tile| Tile::decode(tile).unwrap()).collect();
        for (shard, tile) in self.tiles.iter().enumerate() {
            let (mut first_edge, mut post) = (0, tile.carried);
            for (rank, (spans, range)) in
                self.plan.shards[shard].ranks.iter().zip(tile.track_spans())
            {
                let (id, rank) = (rank.index(), &mut ranks[rank.index()]);
                let mut number = self.replayed.timeline[id].len();
                rank.shard = shard;
                let phases = spans.iter().flat_map(|span| vec![span.phase; span.entries as usize]);
                for (index, phase) in range.zip(phases) {
                    let action = *tile.action_of(index);
                    rank.entries.push(Entry { index, action, phase, first_edge, post });
                    if self.case.model_costs && action.takes_nic() {
                        let gaps = i64::from(action.off_node_sends) * MODEL.gap_ns;
                        let busy = gaps + MODEL.transfer_ns(action.off_node_bytes);
                        let busy = slower(busy, self.comm(&action), &mut { HALF });
                        let send = (recorded[id][number].0, id as u32, (shard, post), busy);
                        self.sends.entry(self.plan.rank_node[id]).or_default().push(send);
                    }
                    number += usize::from(action.events > 0);
                    first_edge += action.edges as usize;
                    post += u32::from(action.posts);
                }
                rank.entries.reverse();
            }
        }
        self.sends.values_mut().for_each(|sends| sends.sort_by(|a, b| b.cmp(a)));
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

    /// Lets every rank do what it can, and every NIC take the sends that are next; and so on.
    fn run(&mut self, ranks: &mut [Rank<'a>]) {
        let mut moved = true;
        while std::mem::take(&mut moved) {
            for (id, rank) in (0..).zip(ranks.iter_mut()) {
                while self.step(RankId(id), rank).is_some() {
                    moved = true;
                }
            }
            for (node, sends) in &mut self.sends {
                let bookings = self.bookings.entry(*node).or_default();
                while let Some((.., slot, busy)) =
                    sends.pop_if(|send| self.begun.contains_key(&send.2))
                {
                    let mut taken = self.begun.remove(&slot).unwrap();
                    while let Some(&(_, end)) = bookings
                        .iter()
                        .rev()
                        .find(|&&(start, end)| start < taken + busy.max(1) && taken < end)
                    {
                        taken = end;
                    }
                    bookings.push((taken, taken + busy));
                    self.values.insert(slot, taken);
                    moved = true;
                }
            }
        }
        assert!(ranks.iter().all(|rank| rank.entries.is_empty()), "the graph has a cycle");
    }

    fn is_in(&self, action: &Action, region: &str) -> bool {
        self.plan.regions[action.region.index()].path.split('/').any(|name| name == region)
    }

    /// By how many percent a call is slower.
    fn comm(&self, action: &Action) -> i64 {
        self.case.slow_comm.filter(|(region, _)| self.is_in(action, region)).map_or(0, |(_, by)| by)
    }

    /// The length of a compute block or gap.
    fn compute(&self, (id, phase): (RankId, Phase), ns: i64, left: &mut i128) -> i64 {
        let now = self.case.slow_in.is_none_or(|step| self.plan.step_of(phase) == Some(Step(step)));
        let slow = self.case.slow_compute.filter(|&(rank, _)| now && rank == id.0);
        let trimmed = self.case.trimmed(ns);
        match self.balanced.get(&(id, phase)) {
            Some(&factor) => scaled(trimmed, factor, left),
            None => slower(trimmed, slow.map_or(0, |(_, by)| by), left),
        }
    }

    fn edge_ns(&self, link: &Link, anchored_ns: i64) -> Option<i64> {
        if !self.case.model_costs {
            return Some((anchored_ns + self.network.change_ns(&self.plan.network, link)).max(0));
        }
        let large = link.bytes > MODEL.eager_bytes;
        let synchronous = link.bytes <= self.plan.network.path(link.off_node).eager_bytes;
        let crossing = |times: i64| {
            let times = if self.network.path(link.off_node).skips_handshake { 1 } else { times };
            Some(MODEL.overhead_ns + times * MODEL.latency_ns + MODEL.transfer_ns(link.bytes))
        };
        match link.kind {
            LinkKind::Message => crossing(if large { 3 } else { 1 }),
            LinkKind::Probe | LinkKind::Collective(_) => Some(self.network.cost_ns(link)),
            LinkKind::File => Some(0),
            LinkKind::Synchronous => crossing(1),
            LinkKind::Rendezvous if large || synchronous => crossing(1),
            LinkKind::Pull if large || synchronous => crossing(2),
            _ => None,
        }
    }

    /// Starts or ends a rank's next entry, if it can.
    fn step(&mut self, id: RankId, rank: &mut Rank<'a>) -> Option<()> {
        let &Entry { index, action, phase, first_edge, post } = rank.entries.last()?;
        let (shard, before) = (rank.shard, rank.clock);
        let is_elsewhere = self.case.jitter_in.is_some_and(|at| !self.is_in(&action, at));
        let quiet = usize::from(is_elsewhere || self.is_outside_steps(phase));
        if !std::mem::replace(&mut rank.started, true) {
            self.enter((id, phase), rank);
            let gap =
                self.compute((id, phase), self.tiles[shard].gap.get_ns(index), &mut rank.left);
            if gap > 0 {
                rank.clock = rank.work(rank.clock, gap, quiet);
            }
            rank.start = if action.resumes { rank.start } else { rank.clock };
            if action.posts {
                let is_sent = self.case.model_costs && action.takes_nic();
                (if is_sent { &mut self.begun } else { &mut self.values })
                    .insert((shard, post), rank.clock);
            }
            self.replayed.digest.add_phase(id, phase, rank.clock - before);
            return Some(());
        }
        let (mut ready, mut received) = (rank.clock, 0);
        // The sends' overhead, which is added below, has passed by the time that a message arrives.
        let sending =
            i64::from(action.sends) * MODEL.overhead_ns * i64::from(self.case.model_costs);
        for edge in first_edge..first_edge + action.edges as usize {
            let tile = &self.tiles[shard];
            let (link, slot) = (*tile.link_of(edge), tile.edge_slot[edge]);
            if let Some(ns) = self.edge_ns(&link, tile.edge_cost.get_ns(edge)) {
                let ns = (ns - sending).max(0);
                ready = ready
                    .max(self.value(shard, slot)? + slower(ns, self.comm(&action), &mut { HALF }));
                received += i64::from(link.kind == LinkKind::Message);
            }
            rank.left = HALF;
        }
        let left = self.tiles[shard].residual.get_ns(index)
            - self.case.shortened(id, rank.events, &action);
        let (recorded, owed) = (left.max(0), -left.min(0));
        let keeps = matches!(action.op, Op::Named(_) | Op::Unmodelled(_) | Op::Resume);
        let taking_in = if self.case.model_costs { received * MODEL.overhead_ns } else { 0 };
        let mut residual = taking_in
            + match action.op {
                _ if action.events == 0 => 0,
                Op::Compute => self.compute((id, phase), recorded, &mut rank.left),
                Op::Flush | Op::OffCpu(_) | Op::Other => recorded,
                op if op.is_file_call() => recorded,
                op if self.case.model_costs && !keeps => {
                    let leads = matches!(op, Op::Collective(_)) && action.edges == 0;
                    let sends = i64::from(action.sends) + i64::from(leads);
                    slower(sends * MODEL.overhead_ns, self.comm(&action), &mut rank.left)
                }
                _ => slower(recorded, self.comm(&action), &mut rank.left),
            };
        if let Some((_, step, ns)) = self.case.delay.filter(|&(rank, ..)| rank == id.0) {
            let here = action.op == Op::Compute && self.plan.step_of(phase) == Some(Step(step));
            residual += if here && self.delayed.insert(id) { (ns - owed).max(0) } else { 0 };
        }
        if action.edges > 0 {
            self.end_wait(id, rank, [before, ready]);
        }
        if residual > 0 || action.edges > 0 {
            rank.clock = rank.work(ready, residual, quiet);
        }
        let Replayed { digest, phase_ends, timeline } = &mut self.replayed;
        digest.add_wait(id, rank.events, ready - before);
        digest.add_phase(id, phase, rank.clock - before);
        phase_ends[phase.index()] = phase_ends[phase.index()].max(rank.clock);
        timeline[id.index()].extend((action.events > 0).then_some((rank.start, rank.clock)));
        rank.events += u64::from(action.events);
        rank.started = false;
        rank.entries.pop().map(drop)
    }
}
