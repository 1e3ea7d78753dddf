//! The critical path from the start of a job's processes to its first step.
//!
//! A trace begins at the end of `MPI_Init`. What came before is known as lengths on each rank's own clock, which
//! are laid back from its first event.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use itertools::Itertools;
use ripplecast_sim::loss::{Stage, TimeKind};
use ripplecast_tile::RegionId;
use ripplecast_trace::inside::ProcessStart;
use ripplecast_trace::words::{self, counted, time};
use ripplecast_trace::{Nanos, RankId};
use serde::{Deserialize, Serialize};

use super::{Recording, with_share};
use crate::answer::{Diagnosis, Finding, FindingKind, StartUpChange, StartUpDiff};
use crate::path::Piece;
use crate::stats::median_ns;
use crate::{Mend, Result, Run};

/// A part is listed from one in so many of the start-up.
const LEAST_PARTS: i64 = 100;
const MOST_LISTED: usize = 12;
/// A diff speaks of a change from one in so many of the start-up, if that is also `LEAST_PARTS` of the run.
const CHANGE_PARTS: i64 = 10;

/// What a diff needs of one run's start-up.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct StartUp {
    /// By name, the parts before the first event. Empty if the trace does not tell them.
    before_ns: BTreeMap<String, i64>,
    regions_ns: BTreeMap<String, i64>,
}

impl StartUp {
    /// `run_ns` is the length of the old run's trace.
    pub fn diff(mut sides: [Self; 2], run_ns: Nanos) -> StartUpDiff {
        let is_whole = sides.iter().all(|side| !side.before_ns.is_empty());
        for side in sides.iter_mut().filter(|_| is_whole) {
            side.regions_ns.append(&mut side.before_ns);
        }
        let names = sides.iter().flat_map(|side| side.regions_ns.keys()).unique();
        let regions = names.map(|name| {
            let [old_ns, new_ns] =
                sides.each_ref().map(|it| Nanos(it.regions_ns.get(name).copied().unwrap_or(0)));
            StartUpChange { region: name.clone(), old_ns, new_ns }
        });
        let regions = regions.sorted_by_key(|it| -(it.new_ns - it.old_ns).0.abs()).collect_vec();
        let [old_ns, new_ns] = sides.each_ref().map(|side| Nanos(side.regions_ns.values().sum()));
        let change_ns = (new_ns - old_ns).0;
        let most =
            regions.iter().find(|it| (it.new_ns - it.old_ns).0.signum() == change_ns.signum());
        let is_told =
            CHANGE_PARTS * change_ns.abs() > old_ns.0 && LEAST_PARTS * change_ns.abs() > run_ns.0;
        let text = most.filter(|_| is_told).map(|most| {
            format!(
                "From {} to the first step took {} against {}. The largest change is {}: {} against {}.",
                if is_whole { "the processes' start" } else { "the trace's start" },
                time(new_ns),
                time(old_ns),
                if most.region.is_empty() { "outside every region" } else { &most.region },
                time(most.new_ns),
                time(most.old_ns)
            )
        });
        StartUpDiff { old_ns, new_ns, text, regions }
    }
}

/// A stretch of the path before the trace's first event.
struct Early {
    name: &'static str,
    ns: i64,
    rank: RankId,
    /// As a finding has it.
    text: String,
}

/// One region's time on the path.
#[derive(Default)]
struct InRegion {
    compute_ns: i64,
    ranks_ns: BTreeMap<RankId, i64>,
}

impl InRegion {
    fn ns(&self) -> i64 {
        self.ranks_ns.values().sum()
    }
}

#[derive(Default)]
struct Parts {
    early: Vec<Early>,
    regions: BTreeMap<RegionId, InRegion>,
    /// How many ranks do not tell how they started.
    unknown: u64,
}

impl Parts {
    fn add(&mut self, piece: Piece, ns: i64) {
        let region = self.regions.entry(piece.region).or_default();
        region.compute_ns += ns * i64::from(piece.is_compute());
        *region.ranks_ns.entry(piece.rank()).or_default() += ns;
    }

    fn traced_ns(&self) -> i64 {
        self.regions.values().map(InRegion::ns).sum()
    }
}

/// Chunks are clients' data, and sums of any times could overflow.
fn is_plausible(start: &ProcessStart) -> bool {
    [start.loading, start.before_init, start.init].iter().all(|time| (0..1 << 56).contains(&time.0))
}

/// Takes each rank with its first event's time, and the time at which the path comes out of `MPI_Init`.
fn before_trace(ranks: &[(RankId, Nanos, ProcessStart)], path_start: Nanos) -> Option<Vec<Early>> {
    let entered = |&(_, first, start): &(RankId, Nanos, ProcessStart)| first - start.init;
    let started =
        |it: &(RankId, Nanos, ProcessStart)| entered(it) - it.2.before_init - it.2.loading;
    let last = ranks
        .iter()
        .filter(|it| entered(it) <= path_start)
        .max_by_key(|it| (entered(it), Reverse(it.0)))?;
    let (&(rank, _, own), first) = (last, ranks.iter().map(started).min()?);
    let usual =
        |of: fn(&ProcessStart) -> Nanos| time(Nanos(median_ns(ranks.iter().map(|it| of(&it.2).0))));
    let (late, init) = (started(last) - first, path_start - entered(last));
    let loading = format!(
        "rank {rank} took {} to load its program and libraries, with any script before them; the median rank took {}",
        time(own.loading),
        usual(|it| it.loading)
    );
    let before = format!(
        "rank {rank} took {} before it called MPI_Init, and had by then run for {}{}; the median rank took {}",
        time(own.before_init),
        time(own.cpu),
        match own.read_bytes / 1_000_000 {
            0 => String::new(),
            megabytes => format!(" and read {} MB", words::count(megabytes)),
        },
        usual(|it| it.before_init)
    );
    let parts = [
        (
            "(launch)",
            late,
            format!("the process of rank {rank} was started {} after the first", time(late)),
        ),
        ("(loading)", own.loading, loading),
        ("(before MPI_Init)", own.before_init, before),
        (
            "(MPI_Init)",
            init,
            format!("MPI_Init took {} once the last rank had called it", time(init)),
        ),
    ];
    Some(parts.map(|(name, time, text)| Early { name, ns: time.0, rank, text }).into())
}

impl Run {
    fn start_up_parts(&self, recording: &dyn Recording) -> Result<Parts> {
        let (plan, phases, mut all) =
            (&self.summary.plan, self.start_up_phases(), Parts::default());
        // Without steps, all of a trace would be start-up.
        let has_steps = !self.summary.group().steps.is_empty();
        let parts = if has_steps { self.fold_path(&phases, Parts::add)? } else { Vec::new() };
        for (region, own) in parts.into_iter().flat_map(|part| part.regions) {
            let sum = all.regions.entry(region).or_default();
            sum.compute_ns += own.compute_ns;
            own.ranks_ns
                .into_iter()
                .for_each(|(rank, ns)| *sum.ranks_ns.entry(rank).or_default() += ns);
        }
        all.regions.retain(|_, region| region.ns() > 0);
        let starts = if recording.is_recorded() { recording.starts()? } else { Vec::new() };
        let known = (0..).map(RankId).zip(&plan.rank_start).zip(starts);
        let known = Vec::from_iter(known.filter_map(|((rank, &first), start)| {
            Some((rank, first, start.filter(is_plausible)?))
        }));
        let path_start = match has_steps {
            true => Nanos(self.summary.span_ns(&phases).end - all.traced_ns()),
            false => plan.rank_start.iter().copied().max().unwrap_or_default(),
        };
        all.unknown = u64::from(plan.ranks()) - known.len() as u64;
        Ok(Parts { early: before_trace(&known, path_start).unwrap_or_default(), ..all })
    }

    /// None if the trace has no steps.
    pub fn start_up(&self, recording: &dyn Recording) -> Result<Option<StartUp>> {
        if self.summary.group().steps.is_empty() {
            return Ok(None);
        }
        let Parts { early, regions, .. } = self.start_up_parts(recording)?;
        let regions =
            regions.iter().map(|(&id, own)| (self.summary.region_path(id).to_owned(), own.ns()));
        let before_ns = early.iter().map(|part| (part.name.to_owned(), part.ns)).collect();
        Ok(Some(StartUp { before_ns, regions_ns: regions.collect() }))
    }

    fn start_up_finding(&self, ranks: Vec<RankId>, text: String, gain_ns: i64) -> Finding {
        let plan = &self.summary.plan;
        let node_of = |rank| (plan.node_of(rank).id, plan.node_of(rank).host.clone());
        let finding = Finding::of_ranks(FindingKind::StartUp, ranks, node_of);
        Finding { text, gain_ns: Nanos(gain_ns), alone_ns: Nanos(gain_ns), ..finding }
    }

    /// Priced by a replay in which the region takes no time during start-up.
    fn region_finding(&self, (region, own): (RegionId, &InRegion), mend: &Mend) -> Result<Finding> {
        let ranks =
            own.ranks_ns.iter().filter(|(_, ns)| **ns > 0).map(|(rank, _)| *rank).collect_vec();
        let name = Some(self.summary.region_name(region)).filter(|name| !name.is_empty());
        let text = format!(
            "{} spent {} of the critical path {}, {}% of it outside MPI",
            words::ranks(ranks.iter().map(|rank| rank.0)),
            time(Nanos(own.ns())),
            match name {
                Some(name) if name.starts_with("before ") => name.to_owned(),
                Some(name) => format!("in {name}"),
                None => "outside every region".to_owned(),
            },
            100 * i128::from(own.compute_ns) / i128::from(own.ns())
        );
        let gain_ns = self.gains_of_cuts(vec![self.cuts(std::slice::from_ref(mend))?])?[0];
        let mut finding = self.start_up_finding(ranks, text, gain_ns);
        finding.set_region(Some(self.summary.region_path(region).to_owned()));
        Ok(Finding { scenario: self.arguments(&Mend::scenario([mend])), ..finding })
    }

    /// Lists what the time from the processes' start to the first step went to.
    pub fn diagnose_start_up(&self, recording: &dyn Recording) -> Result<Diagnosis> {
        let (plan, parts) = (&self.summary.plan, self.start_up_parts(recording)?);
        let early_ns = Nanos(parts.early.iter().map(|part| part.ns).sum());
        let total_ns = early_ns + Nanos(parts.traced_ns());
        let is_listed = |ns: i64| LEAST_PARTS * ns >= total_ns.0.max(1);
        let regions = parts.regions.iter().filter(|(_, own)| is_listed(own.ns()));
        let (mut findings, mut mends) = (Vec::new(), Vec::new());
        for (&region, own) in regions.sorted_by_key(|(_, own)| -own.ns()).take(MOST_LISTED) {
            let mend =
                Mend::by(1.).stage(Stage::StartUp).regions(plan, &[region]).kinds(&TimeKind::ALL);
            findings.push((own.ns(), self.region_finding((region, own), &mend)?));
            mends.push(mend);
        }
        for Early { ns, rank, text, .. } in parts.early.iter().filter(|part| is_listed(part.ns)) {
            findings.push((*ns, self.start_up_finding(vec![*rank], text.clone(), *ns)));
        }
        let has_steps = !self.summary.group().steps.is_empty();
        let whole_ns = self.summary.outline.total() + Nanos(parts.traced_ns()) + early_ns
            - Nanos(if has_steps {
                self.summary.span_ns(&self.start_up_phases()).end
            } else {
                parts.traced_ns()
            });
        let mut answer = format!(
            "From {} to {} took {} of the job.",
            if parts.early.is_empty() { "the trace's start" } else { "the processes' start" },
            if has_steps { "the first step" } else { "the end of MPI_Init" },
            with_share(total_ns, whole_ns)
        );
        if has_steps && !parts.early.is_empty() {
            answer += &format!(" {} of that came before the end of MPI_Init.", time(early_ns));
        }
        if let Some((_, largest)) = findings.iter().max_by_key(|(ns, _)| *ns) {
            answer += &format!(" The largest part: {}.", largest.text);
        }
        let unknown = match (parts.early.is_empty(), parts.unknown) {
            (true, _) => Some("The trace does not tell when its processes started. Recordings do since release 0.7.0.".into()),
            (false, 0) => None,
            (false, count) => Some(format!("The start of {} is not known.", counted(count, "rank"))),
        };
        let early = (!parts.early.is_empty()).then(|| {
            "Parts before the end of MPI_Init have no flags, and their gain is their length, which is the most that \
             they could give back. `ripplecast profile --start-up` names the functions after it."
                .to_owned()
        });
        let stepless = (!has_steps)
            .then(|| "The trace has no steps, so it does not show where start-up ends.".to_owned());
        let gain_ns =
            if mends.is_empty() { 0 } else { self.gains_of_cuts(vec![self.cuts(&mends)?])?[0] };
        Ok(Diagnosis {
            answer,
            total_ns,
            judged_ns: total_ns,
            findings: findings
                .into_iter()
                .map(|it| it.1)
                .sorted_by_key(|it| Reverse(it.gain_ns))
                .collect(),
            gain_ns: Nanos(gain_ns),
            scenario: self.arguments(&Mend::scenario(&mends)),
            notes: [unknown, early, stepless].into_iter().flatten().collect(),
            ..Diagnosis::default()
        })
    }
}

#[test]
fn the_time_before_a_trace_is_that_of_the_rank_that_came_last_to_mpi() {
    let start = |[loading, before_init, init]: [i64; 3]| {
        let [loading, before_init, init] = [loading, before_init, init].map(Nanos);
        ProcessStart { loading, before_init, init, ..ProcessStart::default() }
    };
    let ranks =
        [(RankId(0), Nanos(0), start([10, 20, 970])), (RankId(1), Nanos(5), start([30, 800, 105]))];
    let parts = before_trace(&ranks, Nanos(5)).unwrap();
    assert_eq!(
        Vec::from_iter(parts.iter().map(|it| (it.rank.0, it.ns))),
        [(1, 70), (1, 30), (1, 800), (1, 105)]
    );
}
