//! One variant of a scenario with its values read and checked, before it meets a trace.

use std::cmp::Reverse;
use std::mem::discriminant;

use itertools::Itertools;
use ripplecast_tile::{LogGps, Network, Rival, WorkKind};
use serde::Serialize;

use super::reader::{Reader, missing};
use super::reshaping::{self, Edits, Reshape, SwitchChange};
use super::select::Selector;
use super::units::{self, duration_ns, length_ns, percent, whole};
use super::{Costs, NoiseClock, Scenario, ScenarioError, detours, refuse};
use crate::loss::{Mended, Scope, Stage, TimeKind};
use crate::noise::{Pattern, Sharing};
use crate::rewrite::Kinds;

const DEFAULT_DETOUR_NS: i64 = 1_000_000;
const LEAST_DETOUR_NS: i64 = 1_000;
const LEAST_SHARE: f64 = 0.999e-6;
/// A rank's sources of noise are the bits of one word.
const MAX_JITTERS: usize = 32;
/// Each keeps a table of ranks by steps.
pub(super) const MAX_BALANCES: usize = 8;
/// Each round of `--mend` reads the whole trace.
const MAX_ROUNDS: u32 = 64;
/// That of the mends which remove stalls. It comes before all other changes.
pub(crate) const REMOVING_ROUND: u32 = 0;
/// A second for each kilobyte.
const MAX_PER_BYTE_FS: i64 = 1_000_000_000_000;
const MAX_LATENCY_NS: i64 = 86_400_000_000_000;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
pub(crate) enum CommKind {
    PointToPoint,
    Collective,
    /// The calls' own time, without the transfers that they wait for.
    Residual,
}

/// Which events `--trim` cuts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
pub(crate) enum Trimmed {
    /// Blocks and gaps.
    Compute,
    /// Those of them that follow each other in one region, as one.
    Work,
    /// The residuals of calls, likewise.
    Calls,
    Tracer,
    OffCpu,
    /// The residuals of file calls.
    Io,
}

impl Trimmed {
    /// Whose pieces it cuts, if those are the pieces of work that a program holds.
    pub fn in_pieces(self) -> Option<Kinds> {
        match self {
            Self::Work => Some(Kinds::of(WorkKind::Compute)),
            Self::Calls => Some(Kinds::CALLS),
            Self::Tracer => Some(Kinds::of(WorkKind::Tracer)),
            Self::OffCpu => Some(Kinds::of(WorkKind::OffCpu)),
            Self::Io => Some(Kinds::of(WorkKind::File)),
            Self::Compute => None,
        }
    }
}

/// The lengths that a `--shorten`, `--trim` or `--balance` goes by.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
pub(crate) enum Times {
    /// It takes a stall's origin out of the trace, before anything else.
    Removal,
    /// It mends the trace, and the other changes apply to what is left.
    Recorded,
    /// It mends what the other changes have made of the trace, before noise.
    Predicted,
    /// An end of the range has it besides the scenario's own, and no `--mend` is measured with it.
    Doubted,
}

#[derive(Clone, Debug, PartialEq, Serialize)]
pub(crate) enum Change {
    Jitter { pattern: Pattern, sharing: Sharing },
    SlowComm { factor: f64, kind: Option<CommKind> },
    SlowCompute { factor: f64 },
    Delay { ns: i64 },
    Shorten { event: u64, gap: bool, ns: i64 },
    ShortenCompute { share: f64 },
    Trim { of: Trimmed, over_ns: i64, to_ns: i64 },
    Balance,
    SlowIo { factor: f64 },
    Mend(Scope),
}

impl Change {
    /// Those of one flag apply in this order, however they were written. Jitters and balances keep theirs.
    fn order(&self) -> (u64, i64, i64) {
        match *self {
            // Products and shares are rounded.
            Self::SlowComm { factor, .. }
            | Self::SlowCompute { factor }
            | Self::SlowIo { factor }
            | Self::ShortenCompute { share: factor }
            | Self::Mend(Scope { of: Mended::Share(factor), .. }) => (factor.to_bits(), 1, 0),
            // Of the trims that a length is over, the shortest so holds.
            Self::Trim { of, over_ns, to_ns } => (of.in_pieces().is_some().into(), to_ns, over_ns),
            _ => (0, 0, 0),
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
pub(crate) enum PathChange {
    AddLatency(i64),
    ScaleLatency(f64),
    ScaleBandwidth(f64),
    Latency(i64),
    Overhead(i64),
    Gap(i64),
    PerByteFs(f64),
    EagerBytes(u64),
}

/// What a scenario does to the paths on a node, and to those between nodes.
#[derive(Clone, Debug, Default, PartialEq, Serialize)]
pub(crate) struct PathChanges([Vec<PathChange>; 2]);

impl PathChanges {
    pub fn is_empty(&self) -> bool {
        self.0.iter().all(Vec::is_empty)
    }

    /// Takes in another `--network` for the same links.
    pub(super) fn add(&mut self, Self([_, more]): Self) -> Read<()> {
        self.0[1].extend(more);
        PathChange::put_in_order(&mut self.0[1], "network")
    }

    pub fn rival(&self, recorded: Network) -> Rival {
        let mut changed = recorded;
        for (changes, path) in self.0.iter().zip([&mut changed.on_node, &mut changed.off_node]) {
            changes.iter().for_each(|change| change.apply(path));
        }
        Rival { recorded, changed }
    }
}

impl PathChange {
    /// Values are set, then scaled and then added to, however the flags were written.
    fn put_in_order(all: &mut [Self], flag: &str) -> Read<()> {
        let order = |change: &Self| match *change {
            Self::ScaleLatency(by) | Self::ScaleBandwidth(by) => Some((0, by.to_bits() as i64)),
            Self::AddLatency(ns) => Some((1, ns)),
            _ => None,
        };
        // The largest come first, so that nothing is rounded or held to zero on the way.
        all.sort_by_key(|change| order(change).map(|(stage, size)| (stage, Reverse(size))));
        let set = all.iter().filter(|change| order(change).is_none());
        if set.array_combinations().any(|[a, b]| discriminant(a) == discriminant(b) && a != b) {
            return refuse(format!(
                "two --{flag} flags set one cost to different values; keep one"
            ));
        }
        Ok(())
    }

    fn apply(self, path: &mut LogGps) {
        let per_byte = |fs: f64| libm::round(fs) as i64;
        match self {
            Self::AddLatency(ns) => path.latency_ns = (path.latency_ns + ns).max(0),
            Self::ScaleLatency(by) => {
                path.latency_ns = libm::round(path.latency_ns as f64 * by) as i64;
            }
            Self::ScaleBandwidth(by) => path.per_byte_fs = per_byte(path.per_byte_fs as f64 / by),
            Self::Latency(ns) => path.latency_ns = ns,
            Self::Overhead(ns) => path.overhead_ns = ns,
            Self::Gap(ns) => path.gap_ns = ns,
            Self::PerByteFs(fs) => path.per_byte_fs = per_byte(fs),
            Self::EagerBytes(bytes) => path.eager_bytes = bytes,
        }
    }
}

#[derive(Clone, Debug, PartialEq, Serialize)]
pub(crate) struct Changes {
    pub rules: Vec<(Selector, Change, Times)>,
    pub costs: Costs,
    pub seed: u64,
    pub noise_clock: NoiseClock,
    both_paths: Vec<PathChange>,
    off_node: Vec<PathChange>,
    /// For the links of some nodes, after all the others.
    #[serde(skip_serializing_if = "Option::is_none")]
    of_nodes: Option<(Selector, Vec<PathChange>)>,
    /// What makes another graph, to which all the rest applies.
    #[serde(skip_serializing_if = "Edits::is_empty")]
    pub edits: Edits,
}

type Read<T> = Result<T, ScenarioError>;

/// A kind of clause, and how it is read.
pub(super) struct Kind {
    pub flag: &'static str,
    pub title: &'static str,
    /// It suits any trace, and needs no more than any clause of its kind does.
    pub example: &'static str,
    parser: Parser,
}

enum Parser {
    Rule(fn(&mut Reader<'_>) -> Read<Change>),
    BothPaths(fn(&mut Reader<'_>) -> Read<Vec<PathChange>>),
    OffNode(fn(&mut Reader<'_>) -> Read<Vec<PathChange>>),
    Graph(fn(&mut Reader<'_>) -> Read<Reshape>),
}

pub(super) enum Meaning {
    Rule(Selector, Change, Times),
    BothPaths(Vec<PathChange>),
    OffNode(Option<Selector>, Vec<PathChange>),
    Graph(Reshape),
}

/// In the order of a [`Scenario`]'s lists of clauses.
pub(super) const KINDS: [Kind; Scenario::CLAUSE_FLAGS.len()] = {
    use Parser::{BothPaths, Graph, OffNode, Rule};
    [
        Kind::new("jitter", "OS jitter", "share=2%,detour=1ms", Rule(jitter)),
        Kind::new("slow-comm", "Slower communication", "by=20%", Rule(slow_comm)),
        Kind::new("slow-compute", "Slower compute", "by=10%", Rule(slow_compute)),
        Kind::new("slow-io", "Slower file calls", "by=50%", Rule(slow_io)),
        Kind::new("delay", "A delay", "for=300ms,rank=0", Rule(delay)),
        Kind::new("shorten", "Time taken out", "by=10%,rank=0", Rule(shorten)),
        Kind::new("trim", "Long work cut", "to=2ms", Rule(trim)),
        Kind::new("balance", "Balanced work", "", Rule(|_| Ok(Change::Balance))),
        Kind::new("mend", "Lost time mended", "of=delays", Rule(mend)),
        Kind::new("network", "Another network", "latency=+1us,bandwidth=50%", OffNode(network)),
        Kind::new("loggp", "LogGPS parameters", "L=2500ns", BothPaths(loggp)),
        Kind::new("overlap", "Overlapped communication", "share=100%", Graph(reshaping::overlap)),
        Kind::new("drop", "Fewer collectives", "keep=10", Graph(reshaping::drop)),
        Kind::new("merge", "Merged exchanges", "every=2", Graph(reshaping::merge)),
        Kind::new("place", "Another placement", "order=cyclic", Graph(reshaping::place)),
    ]
};

impl Kind {
    const fn new(
        flag: &'static str,
        title: &'static str,
        example: &'static str,
        parser: Parser,
    ) -> Self {
        Self { flag, title, example, parser }
    }

    pub fn read(&self, reader: &mut Reader<'_>) -> Read<Meaning> {
        Ok(match self.parser {
            Parser::Rule(change) => {
                Meaning::Rule(Selector::read(reader)?, change(reader)?, times(self.flag, reader)?)
            }
            Parser::BothPaths(changes) => Meaning::BothPaths(changes(reader)?),
            Parser::OffNode(changes) => {
                let (mut changes, nodes) = (changes(reader)?, Selector::read_nodes(reader)?);
                match reshaping::switch(reader)? {
                    Some(_) if nodes.is_some() => return refuse("give node or switch, not both"),
                    Some((name, topology)) => {
                        PathChange::put_in_order(&mut changes, "network")?;
                        let changes = PathChanges([Vec::new(), changes]);
                        Meaning::Graph(Reshape::Switch(SwitchChange { name, topology, changes }))
                    }
                    None => Meaning::OffNode(nodes, changes),
                }
            }
            Parser::Graph(reshape) => Meaning::Graph(reshape(reader)?),
        })
    }
}

impl Changes {
    pub fn read(scenario: &Scenario) -> Read<Self> {
        let costs = scenario.costs.unwrap_or_default();
        if costs != Costs::Model && !scenario.loggp.is_empty() {
            return refuse("--loggp needs --costs model; to change anchored costs, use --network");
        }
        if scenario.jitter.len() > MAX_JITTERS {
            return refuse(format!(
                "the limit is {MAX_JITTERS} --jitter clauses; one can list many, as in node=1,5,9"
            ));
        }
        let seed = if scenario.jitter.is_empty() { 0 } else { scenario.seed.unwrap_or(0) };
        let noise_clock =
            scenario.noise_clock.filter(|_| !scenario.jitter.is_empty()).unwrap_or_default();
        let (rules, both_paths, off_node, of_nodes, edits) = Default::default();
        let mut changes =
            Self { rules, costs, seed, noise_clock, both_paths, off_node, of_nodes, edits };
        for (kind, (flag, clauses)) in KINDS.iter().zip(scenario.clause_lists()) {
            let first = changes.rules.len();
            for clause in clauses {
                match Reader::read(flag, clause, |reader| kind.read(reader))? {
                    Meaning::Rule(selector, change, times) => {
                        changes.rules.push((selector, change, times));
                    }
                    Meaning::BothPaths(own) => changes.both_paths.extend(own),
                    Meaning::OffNode(None, own) => changes.off_node.extend(own),
                    Meaning::OffNode(Some(nodes), own) => changes.add_for_nodes(nodes, own)?,
                    Meaning::Graph(own) => changes.edits.add(own, format!("--{flag} {clause}"))?,
                }
            }
            changes.rules[first..].sort_by_key(|(_, change, _)| change.order());
        }
        if costs == Costs::Model && !changes.edits.is_empty() {
            return refuse(
                "--overlap, --drop, --merge, --place and --network switch= change recorded costs; leave \
                 out --costs model, and change the network with --network",
            );
        }
        PathChange::put_in_order(&mut changes.both_paths, "loggp")?;
        PathChange::put_in_order(&mut changes.off_node, "network")?;
        if let Some((_, own)) = &mut changes.of_nodes {
            PathChange::put_in_order(own, "network")?;
            let scales_transfers = |change: &Change| matches!(change, Change::Mend(Scope { of: Mended::Share(_), kinds, .. }) if kinds.contains(&TimeKind::Transfers));
            if changes.rules.iter().any(|(_, change, _)| scales_transfers(change)) {
                return refuse(
                    "--mend takes no share off what --network node= adds; use --slow-comm with a negative share",
                );
            }
        }
        if let Some(origins) = &scenario.origins {
            let mut removals = Self::read(&origins.scenario())?.rules;
            for (_, change, times) in &mut removals {
                *times = Times::Removal;
                if let Change::Mend(scope) = change {
                    scope.round = REMOVING_ROUND;
                }
            }
            // Sources of noise stay the first rules.
            changes.rules.splice(scenario.jitter.len()..scenario.jitter.len(), removals);
        }
        let cuts = |change: &Change| matches!(change, Change::Shorten { .. } | Change::Trim { .. });
        if changes.edits.divides_compute() && changes.rules.iter().any(|rule| cuts(&rule.1)) {
            return refuse(
                "--overlap share= divides compute blocks, so --remove-stall, --trim and --shorten event= \
                 would take only a part; leave out share=, or use --mend",
            );
        }
        Ok(changes)
    }

    fn add_for_nodes(&mut self, nodes: Selector, changes: Vec<PathChange>) -> Read<()> {
        if self.costs == Costs::Model {
            return refuse("--network node= changes recorded costs; leave out --costs model");
        }
        let (known, all) = self.of_nodes.get_or_insert_with(|| (nodes.clone(), Vec::new()));
        if *known != nodes {
            return refuse("each --network node= must name the same nodes, as in node=1,5,9");
        }
        all.extend(changes);
        Ok(())
    }

    /// Those whose links have changes of their own.
    pub fn nodes(&self) -> Option<&Selector> {
        self.of_nodes.as_ref().map(|(nodes, _)| nodes)
    }

    fn node_changes(&self) -> impl Iterator<Item = &PathChange> {
        self.of_nodes.iter().flat_map(|(_, changes)| changes)
    }

    /// The network of those links.
    pub fn node_network(&self, fitted: Network) -> Network {
        self.of_node_links().rival(fitted).changed
    }

    pub(crate) fn of_node_links(&self) -> PathChanges {
        let PathChanges([on_node, mut off_node]) = self.of_all_links();
        off_node.extend(self.node_changes());
        PathChanges([on_node, off_node])
    }

    pub(crate) fn of_all_links(&self) -> PathChanges {
        PathChanges([self.both_paths.clone(), [&self.both_paths[..], &self.off_node].concat()])
    }

    /// The network that this variant supposes, given the one that was fitted.
    pub fn network(&self, fitted: Network) -> Network {
        self.of_all_links().rival(fitted).changed
    }

    /// Refuses a network past the limits, and says where one could not be given all that was asked.
    pub fn check_network(&self, fitted: Network) -> Read<Option<String>> {
        let (mut path, mut note) = (fitted.off_node, None);
        for change in self.both_paths.iter().chain(&self.off_node).chain(self.node_changes()) {
            if let PathChange::AddLatency(ns) = *change
                && path.latency_ns + ns < 0
            {
                note = Some(format!(
                    "The latency between nodes is only {} ns, so --network takes off no more.",
                    path.latency_ns
                ));
            }
            change.apply(&mut path);
            if path.latency_ns > MAX_LATENCY_NS.max(fitted.off_node.latency_ns) {
                return refuse("the latency would be over the limit of a day");
            }
            if path.per_byte_fs > MAX_PER_BYTE_FS.max(fitted.off_node.per_byte_fs) {
                return refuse("the bandwidth would be under the limit of 1 kB/s");
            }
        }
        Ok(note)
    }

    /// The least and the most by which `--network` may scale a transfer whose costs are not known.
    pub fn network_factors(&self) -> Option<[f64; 2]> {
        let (mut latency, mut per_byte, mut least) = (1f64, 1., 1.);
        for change in self.off_node.iter().chain(self.node_changes()) {
            match *change {
                PathChange::ScaleLatency(by) => latency *= by,
                PathChange::ScaleBandwidth(by) => per_byte /= by,
                PathChange::AddLatency(0..) => {}
                _ => least = 0.,
            }
        }
        let factors = [latency.min(per_byte).min(least), latency.max(per_byte).max(1.)];
        self.changes_off_node_path().then_some(factors)
    }

    pub fn changes_off_node_path(&self) -> bool {
        self.off_node.iter().chain(self.node_changes()).next().is_some()
    }
}

fn factor(reader: &mut Reader<'_>) -> Read<f64> {
    Ok(1. + reader.need("by", "20%", |text| percent(text, -100.0..=100_000.))?)
}

fn slow_compute(reader: &mut Reader<'_>) -> Read<Change> {
    Ok(Change::SlowCompute { factor: factor(reader)? })
}

fn slow_io(reader: &mut Reader<'_>) -> Read<Change> {
    Ok(Change::SlowIo { factor: factor(reader)? })
}

fn delay(reader: &mut Reader<'_>) -> Read<Change> {
    Ok(Change::Delay { ns: reader.need("for", "300ms", length_ns)? })
}

fn slow_comm(reader: &mut Reader<'_>) -> Read<Change> {
    let kinds = [
        ("p2p", CommKind::PointToPoint),
        ("collective", CommKind::Collective),
        ("residual", CommKind::Residual),
    ];
    Ok(Change::SlowComm { kind: reader.choice("kind", &kinds)?, factor: factor(reader)? })
}

fn times(flag: &str, reader: &mut Reader<'_>) -> Read<Times> {
    if !Scenario::MENDS.contains(&flag) {
        return Ok(Times::Predicted);
    }
    let times = [("recorded", Times::Recorded), ("predicted", Times::Predicted)];
    Ok(reader.choice("times", &times)?.unwrap_or(Times::Recorded))
}

fn shorten(reader: &mut Reader<'_>) -> Read<Change> {
    let share = |text: &str| text.ends_with('%').then(|| percent(text, 0.0..=100.)).transpose();
    if let Some(share) = reader.need("by", "300ms", share)? {
        return Ok(Change::ShortenCompute { share });
    }
    reader.need("rank", "7", whole::<u32>)?;
    Ok(Change::Shorten {
        event: reader.need("event", "1234", whole)?,
        gap: reader.choice("part", &[("event", false), ("gap", true)])?.unwrap_or(false),
        ns: reader.need("by", "300ms", length_ns)?,
    })
}

fn trim(reader: &mut Reader<'_>) -> Read<Change> {
    let kinds = [
        ("compute", Trimmed::Compute),
        ("work", Trimmed::Work),
        ("calls", Trimmed::Calls),
        ("io", Trimmed::Io),
        ("tracer", Trimmed::Tracer),
        ("off-cpu", Trimmed::OffCpu),
    ];
    let of = reader.choice("of", &kinds)?.unwrap_or(Trimmed::Compute);
    let to_ns = reader.need("to", "2ms", length_ns)?;
    match reader.maybe("over", length_ns)?.unwrap_or(to_ns) {
        over_ns if over_ns < to_ns => refuse("over must be at least as long as to"),
        over_ns => Ok(Change::Trim { of, over_ns, to_ns }),
    }
}

fn mend(reader: &mut Reader<'_>) -> Read<Change> {
    let entries = [
        ("delays", Mended::Delays),
        ("levels", Mended::Levels),
        ("slowdowns", Mended::Slowdowns),
        ("all", Mended::All),
    ];
    let share = reader.maybe("by", |text| percent(text, 0.0..=100.))?;
    let of = match (reader.choice("of", &entries)?, share) {
        (Some(_), Some(_)) => return refuse("give of or by, not both"),
        (of, share) => of.or(share.map(Mended::Share)).ok_or_else(|| missing("of", "delays"))?,
    };
    let kind = |name: &str| match TimeKind::ALL.into_iter().find(|kind| kind.name() == name.trim())
    {
        Some(kind) => Ok(kind),
        None => {
            refuse(format!("time lists some of {}", TimeKind::ALL.map(TimeKind::name).join(", ")))
        }
    };
    let kinds = reader.maybe("time", |text| text.split(',').map(kind).collect::<Read<Vec<_>>>())?;
    let mut kinds = kinds.unwrap_or_else(|| {
        TimeKind::ALL.into_iter().filter(|kind| share.is_none() || kind.is_compute()).collect()
    });
    kinds.sort_unstable();
    kinds.dedup();
    let stage = reader.choice("in", &Stage::ALL.map(|stage| (stage.name(), stage)))?;
    let [over_ns, under_ns] = [reader.maybe("over", length_ns)?, reader.maybe("under", length_ns)?];
    if over_ns.or(under_ns).is_some() && !matches!(of, Mended::Delays | Mended::Slowdowns) {
        return refuse("over and under go with of=delays or of=slowdowns");
    }
    let lost_ns = over_ns.unwrap_or(0)..under_ns.unwrap_or(i64::MAX);
    match reader.maybe("round", whole)?.unwrap_or(1) {
        _ if lost_ns.is_empty() => refuse("under must be longer than over"),
        round @ 1..=MAX_ROUNDS => Ok(Change::Mend(Scope { of, kinds, stage, lost_ns, round })),
        _ => refuse(format!("round is 1 to {MAX_ROUNDS}")),
    }
}

fn jitter(reader: &mut Reader<'_>) -> Read<Change> {
    let share = reader.maybe("share", |text| percent(text, 0.0..=90.))?;
    if share.is_some_and(|share| share > 0. && share < LEAST_SHARE) {
        return refuse("a share is 0% or at least 0.0001%");
    }
    let detour_ns = reader.maybe("detour", duration_ns)?;
    let period_ns = reader.maybe("period", duration_ns)?;
    let measured = reader.maybe("detours", detours::read)?;
    let patterns = [("random", None), ("periodic", Some(Sharing::Rank))];
    let patterns = [patterns[0], patterns[1], ("coscheduled", Some(Sharing::All))];
    let periodic = reader.choice("pattern", &patterns)?;
    let sharings = [("rank", Sharing::Rank), ("node", Sharing::Node), ("all", Sharing::All)];
    let sharing =
        reader.choice("shared", &sharings)?.or(periodic.flatten()).unwrap_or(Sharing::Rank);
    reader
        .maybe("file", |_| refuse::<()>("a server cannot read file; send its text as detours"))?;

    if let Some(detours) = measured {
        if share.is_some() || detour_ns.is_some() {
            return refuse("measured detours set their own share and length; leave those out");
        }
        let (first_ns, last) = (detours[0].0, detours[detours.len() - 1]);
        // Without a period, the list repeats after a pause of the average length.
        let pause_ns = match detours.len() as i64 - 1 {
            0 if period_ns.is_none() => return Err(missing("period", "1s")),
            0 => 0,
            pauses => (last.0 - first_ns) / pauses,
        };
        let detours = detours.iter().map(|&(at, ns)| (at - first_ns, ns)).collect();
        let period_ns =
            period_ns.unwrap_or((last.0 - first_ns + pause_ns).max(last.0 - first_ns + last.1));
        return Ok(Change::Jitter { pattern: Pattern::cycle(detours, period_ns)?, sharing });
    }
    let from_period = share.zip(period_ns).map(|(share, ns)| libm::round(share * ns as f64) as i64);
    if from_period.is_some() && detour_ns.is_some() {
        return refuse("give two of share, detour and period");
    }
    let detour_ns = detour_ns.or(from_period).unwrap_or(DEFAULT_DETOUR_NS);
    if detour_ns < LEAST_DETOUR_NS {
        return refuse("a detour lasts at least 1us; for finer noise use --slow-compute");
    }
    let pattern = match (share, period_ns, periodic) {
        (_, Some(_), Some(None)) => return refuse("random detours have no period"),
        (_, Some(period_ns), _) => Pattern::cycle(vec![(0, detour_ns)], period_ns)?,
        (None, None, _) => return Err(missing("share", "2%")),
        (Some(share), None, Some(Some(_))) if share > 0. => {
            Pattern::cycle(vec![(0, detour_ns)], libm::round(detour_ns as f64 / share) as i64)?
        }
        (Some(share), None, _) => Pattern::random(share, detour_ns),
    };
    Ok(Change::Jitter { pattern, sharing })
}

fn network(reader: &mut Reader<'_>) -> Read<Vec<PathChange>> {
    let latency = reader.maybe("latency", |text| {
        let relative = text.starts_with(['+', '-']);
        Ok(match (text.ends_with('%'), relative) {
            (true, true) => PathChange::ScaleLatency(1. + percent(text, -100.0..=1e6)?),
            (true, false) => PathChange::ScaleLatency(percent(text, 0.0..=1e6)?),
            (false, true) => PathChange::AddLatency(units::signed_ns(text)?),
            (false, false) => PathChange::Latency(duration_ns(text)?),
        })
    })?;
    let bandwidth = reader.maybe("bandwidth", |text| {
        Ok(match (text.ends_with('%'), text.starts_with(['+', '-'])) {
            (true, true) => PathChange::ScaleBandwidth(1. + percent(text, -99.99..=1e6)?),
            (true, false) => PathChange::ScaleBandwidth(percent(text, 0.01..=1e6)?),
            (false, _) => PathChange::PerByteFs(1e15 / units::bytes_per_second(unsigned(text)?)?),
        })
    })?;
    Ok([latency, bandwidth].into_iter().flatten().collect())
}

/// A value that is set. A sign would read as adding to the present one, as in `latency=+1us`.
fn unsigned(text: &str) -> Read<&str> {
    if text.starts_with('+') {
        return refuse(format!("{text:?} cannot be added here; give the new value without a sign"));
    }
    Ok(text)
}

fn loggp(reader: &mut Reader<'_>) -> Read<Vec<PathChange>> {
    let time = |text| duration_ns(unsigned(text)?);
    let per_byte = |text| time(text).and(units::exact_ns(text));
    let changes = [
        reader.maybe("L", time)?.map(PathChange::Latency),
        reader.maybe("o", time)?.map(PathChange::Overhead),
        reader.maybe("g", time)?.map(PathChange::Gap),
        reader.maybe("G", per_byte)?.map(|ns| PathChange::PerByteFs(ns * 1e6)),
        reader.maybe("S", |text| whole(unsigned(text)?))?.map(PathChange::EagerBytes),
    ];
    Ok(changes.into_iter().flatten().collect())
}
