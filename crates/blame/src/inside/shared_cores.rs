//! Finds threads and ranks that took turns on a core, and prices the run with a core for each.
//!
//! All ranks may suffer alike, so no comparison of their times shows it. The evidence is the kernel's own: busy
//! threads outnumber the cores that they may use, and queue. Waits for other jobs' processes are no part of it.

use std::collections::{BTreeMap, BTreeSet};

use itertools::Itertools;
use ripplecast_sim::Costs;
use ripplecast_sim::loss::TimeKind;
use ripplecast_trace::inside::{CoreSet, MainThread, ThreadTotals, ThreadUse};
use ripplecast_trace::setup::SHORT_OF_CORES;
use ripplecast_trace::words::{self, counted, time};
use ripplecast_trace::{Nanos, RankId};

use super::{Recording, of_ms, with_share};
use crate::answer::{Diagnosis, Finding, FindingKind, Interval, OffCpuCause, SharedCores};
use crate::{Mend, Result, Run};

/// A thread is busy if it was on a core for this part of the run.
const BUSY_PARTS: u64 = 50;
/// Cores are shared if the threads beyond their number have this part of all those threads' time.
/// A finding needs this part of the run too, since its gain rests on samples.
const LEAST_PARTS: i64 = 20;
/// Ranks whose shares lie so close have one clause.
const SHARE_STEP: f64 = 0.04;
/// Where ranks take turns, nearly all of a call is waiting for a partner's turn.
const OF_CALLS_BETWEEN_RANKS: f64 = 0.95;
/// Side by side, threads share memory, and perhaps a physical core. A trace in which they took turns cannot
/// show what that costs, so the least gain lets their work take so many times as long.
const SIDE_BY_SIDE: f64 = 1.5;
const MOST_LISTED: usize = 64;

type Ranked<'a> = (RankId, &'a ThreadTotals);

/// Some cores of a host, with all the busy threads that may run only there.
struct Crowd<'a> {
    cores: &'a CoreSet,
    threads: Vec<(RankId, &'a ThreadUse)>,
}

fn busy((rank, totals): Ranked<'_>) -> impl Iterator<Item = (RankId, &ThreadUse)> {
    let is_busy = |it: &&ThreadUse| BUSY_PARTS * u64::from(it.cpu_ms) > totals.over_ms.into();
    totals.each.iter().filter(is_busy).map(move |thread| (rank, thread))
}

impl<'a> Crowd<'a> {
    fn sum_ms(&self, of: fn(&ThreadUse) -> u32) -> i64 {
        self.threads.iter().map(|(_, thread)| i64::from(of(thread))).sum()
    }

    fn ranks(&self) -> impl Iterator<Item = RankId> {
        self.threads.iter().map(|(rank, _)| *rank).dedup()
    }

    /// Threads that hand work on in turn need no more cores, and do not queue.
    fn takes_turns(&self) -> bool {
        let cpu_ms = self.threads.iter().map(|(_, thread)| i64::from(thread.cpu_ms)).sorted().rev();
        let excess_ms = cpu_ms.skip(self.cores.count()).sum::<i64>();
        LEAST_PARTS * excess_ms > self.sum_ms(|it| it.cpu_ms)
            && 2 * self.sum_ms(|it| it.queued_ms) >= excess_ms
    }

    /// Those of one host's ranks, narrowest first. Each has a rank that no narrower one has.
    fn all_among(ranks: &[Ranked<'a>]) -> Vec<Self> {
        let threads = Vec::from_iter(ranks.iter().copied().flat_map(busy));
        let sets = BTreeSet::from_iter(threads.iter().map(|(_, it)| (it.cores.count(), &it.cores)));
        let crowds = sets.into_iter().filter(|(count, _)| *count > 0).map(|(_, cores)| {
            let confined = threads.iter().filter(|(_, thread)| cores.covers(&thread.cores));
            Self { cores, threads: confined.copied().collect() }
        });
        let mut seen = BTreeSet::new();
        crowds
            .filter(|it| {
                it.takes_turns() && it.ranks().filter(|&rank| seen.insert(rank)).count() > 0
            })
            .collect()
    }

    /// By how much other processes stretched its time on those cores. They would on other cores too.
    fn stretch(&self, totals: &ThreadTotals) -> f64 {
        let used_ms =
            f64::from(totals.over_ms.saturating_sub(totals.idle_ms)) * self.cores.count() as f64;
        let is_known = totals.each[0].cores == *self.cores;
        if is_known { (used_ms / self.sum_ms(|it| it.cpu_ms) as f64).max(1.) } else { 1. }
    }

    /// What a core for each thread would take off a rank's compute, which was this part of its time.
    fn compute_share(&self, totals: &ThreadTotals, computing: f64) -> f64 {
        let (main_ms, compute_ms) =
            (f64::from(totals.each[0].cpu_ms), computing * f64::from(totals.over_ms));
        let on_core_ms =
            |it: &MainThread| [it.working_ms, it.spinning_ms, it.in_mpi_ms].map(f64::from);
        let needed_ms = match totals.sampled.filter(|it| on_core_ms(it).iter().sum::<f64>() > 0.) {
            Some(sampled) => {
                let parts_ms = on_core_ms(&sampled);
                let [work_ms, spin_ms, mpi_ms] =
                    parts_ms.map(|ms| main_ms * ms / parts_ms.iter().sum::<f64>());
                // A thread with more work than the main one holds it up. If the main one spins, so does that,
                // also while the main one is in MPI.
                let other_ms = totals.each[1..].iter().map(|it| it.cpu_ms).max().unwrap_or(0);
                let spun_ms = 2. * spin_ms + mpi_ms.min(4. * spin_ms);
                let waited_ms = spin_ms + f64::from(sampled.joining_ms);
                let held_ms = (f64::from(other_ms) - spun_ms - work_ms).clamp(0., waited_ms);
                self.stretch(totals) * (work_ms + held_ms) + f64::from(sampled.blocked_ms)
            }
            None => self.stretch(totals) * main_ms * computing,
        };
        (1. - needed_ms / compute_ms.max(1.)).max(0.)
    }

    /// The same for its time in calls. Among a rank's threads, its waits for a core fall evenly.
    fn call_share(&self, totals: &ThreadTotals) -> f64 {
        if self.ranks().count() > self.cores.count() {
            return OF_CALLS_BETWEEN_RANKS;
        }
        let [cpu_ms, queued_ms] = [totals.each[0].cpu_ms, totals.each[0].queued_ms].map(f64::from);
        (1. - self.stretch(totals) * cpu_ms / (cpu_ms + queued_ms).max(1.)).max(0.)
    }

    fn in_words(&self, host: &str) -> String {
        let (threads, ranks) = (self.threads.len(), words::ranks(self.ranks().map(|rank| rank.0)));
        let who = if threads == self.ranks().count() {
            ranks
        } else {
            format!("{threads} threads of {ranks}")
        };
        let cores = if self.cores.count() == 1 { "core" } else { "cores" };
        format!("{who} on {cores} {} of {host}", self.cores)
    }
}

fn text(crowds: &[(&str, Crowd)], ranks: &[RankId]) -> String {
    let sum_ms = |of| crowds.iter().map(|(_, crowd)| crowd.sum_ms(of)).sum::<i64>();
    let [cpu_ms, queued_ms] = [sum_ms(|it| it.cpu_ms), sum_ms(|it| it.queued_ms)];
    let are_threads = crowds.iter().any(|(_, crowd)| crowd.threads.len() > crowd.ranks().count());
    let bindings = crowds.iter().take(2).map(|(host, crowd)| crowd.in_words(host));
    let more = (crowds.len() > 2).then(|| format!("{} more like these", crowds.len() - 2));
    format!(
        "{}{} took turns on too few cores, and waited for one for {}% of the time that they could run: {}",
        if are_threads { "threads of " } else { "" },
        words::ranks(ranks.iter().map(|rank| rank.0)),
        100 * queued_ms / (cpu_ms + queued_ms).max(1),
        bindings.chain(more).join("; ")
    )
}

/// What to do about it, given each host's ranks.
fn cure(hosts: &BTreeMap<&str, Vec<Ranked>>, crowds: &[(&str, Crowd)]) -> String {
    let needs = crowds.iter().map(|(host, _)| *host).dedup().map(|host| {
        let cores = hosts[host].iter().map(|(_, totals)| totals.allocation).max().unwrap_or(0);
        (host, hosts[host].iter().copied().flat_map(busy).count() as u64, u64::from(cores))
    });
    let threads = hosts.values().flatten().map(|&rank| busy(rank).count()).max().unwrap_or(1);
    match needs
        .filter(|(_, threads, cores)| threads > cores)
        .max_by_key(|(_, threads, cores)| threads - cores)
    {
        Some((host, threads, cores)) => format!(
            "The job has {} on {host}, and was seen to have only {} there. The gain needs more cores, and fewer \
             threads or ranks would gain less.",
            counted(threads, "busy thread"),
            counted(cores, "core")
        ),
        None => format!(
            "Give each rank {} of its own: `--cpus-per-task={threads}` for srun, `--map-by slot:PE={threads}` for \
             Open MPI, or `--bind-to core:{threads}` for MPICH. Pinning within the program must keep to them.",
            counted(threads as u64, "core")
        ),
    }
}

impl Run {
    /// One clause for each group of ranks with about the same share.
    fn mends_by_share(
        &self,
        shares: impl Iterator<Item = (RankId, f64)>,
        (kinds, steps): (&[TimeKind], Option<Interval>),
    ) -> Result<Vec<Mend>> {
        let (plan, phases) = (&self.summary.plan, self.summary.phases_in_all_groups(steps)?);
        let step = |(_, share): &(RankId, f64)| (share / SHARE_STEP).round() as i64;
        let groups = shares.filter(|it| step(it) > 0).into_group_map_by(step).into_iter();
        let mend = |(_, own): (i64, Vec<(RankId, f64)>)| {
            let share = own.iter().map(|it| it.1).sum::<f64>() / own.len() as f64;
            let ranks = Vec::from_iter(own.iter().map(|it| it.0));
            let mend = Mend::by((1000. * share).round() / 1000.).ranks(plan, &ranks).kinds(kinds);
            if steps.is_some() { mend.steps(plan, phases.clone()) } else { mend }
        };
        Ok(groups.sorted_by_key(|group| group.0).map(mend).collect())
    }

    fn shared_core_finding(
        &self,
        (crowds, threads): (&[(&str, Crowd)], &[Option<ThreadTotals>]),
        steps: Option<Interval>,
    ) -> Result<Finding> {
        const COMPUTE: [TimeKind; 2] = [TimeKind::Compute, TimeKind::Polling];
        const CALLS: [TimeKind; 3] = [TimeKind::Calls, TimeKind::Transfers, TimeKind::OffCpu];
        let (plan, table, total_ns) =
            (&self.summary.plan, self.losses()?, self.summary.outline.total());
        let (mut shares, mut longest_ns) = (BTreeMap::new(), 0f64);
        for (crowd, rank) in
            crowds.iter().flat_map(|(_, crowd)| crowd.ranks().map(move |rank| (crowd, rank)))
        {
            let Some(totals) = &threads[rank.index()] else { continue };
            let columns =
                table.totals_of(rank).iter().filter(|(column, _)| COMPUTE.contains(&column.kind));
            let span_ns = (total_ns - plan.rank_start[rank.index()]).0.max(1);
            let computing =
                columns.map(|(_, amount)| amount.ns).sum::<i64>() as f64 / span_ns as f64;
            let own = [crowd.compute_share(totals, computing), crowd.call_share(totals)];
            let [share, _] = *shares.entry(rank).or_insert(own);
            longest_ns = longest_ns.max((1. - share) * computing * span_ns as f64);
        }
        let mends = |share: fn(&[f64; 2]) -> f64, kinds: &[TimeKind]| {
            self.mends_by_share(
                shares.iter().map(|(&rank, own)| (rank, share(own))),
                (kinds, steps),
            )
        };
        let least = mends(|own| (1. - SIDE_BY_SIDE * (1. - own[0])).max(0.), &COMPUTE)?;
        let likely = [mends(|own| own[0], &COMPUTE)?, mends(|own| own[1], &CALLS)?].concat();
        let cuts = [&least, &likely].map(|mends| self.cuts(mends));
        let gains_ns = self.gains_of_cuts(cuts.into_iter().try_collect()?)?;
        let node_of = |rank| (plan.node_of(rank).id, plan.node_of(rank).host.clone());
        let finding =
            Finding::of_ranks(FindingKind::Binding, shares.into_keys().collect(), node_of);
        let binding = crowds.iter().take(MOST_LISTED).map(|(host, crowd)| SharedCores {
            host: (*host).to_owned(),
            cores: crowd.cores.to_string(),
            ranks: crowd.ranks().collect(),
            threads: crowd.threads.len() as u32,
            cpu_ns: of_ms(crowd.sum_ms(|it| it.cpu_ms)),
            queued_ns: of_ms(crowd.sum_ms(|it| it.queued_ms)),
        });
        // The replay shortens all blocks alike, though turns fell on only some. At best, no rank would wait.
        let most_ns = (gains_ns[1] / 100 * 115).max(total_ns.0 - longest_ns as i64);
        let range_ns = [gains_ns[0], most_ns.min(total_ns.0)];
        Ok(Finding {
            text: text(crowds, &finding.ranks),
            cause: Some(OffCpuCause::SharedCore),
            binding: binding.collect(),
            gain_ns: Nanos(gains_ns[1]),
            alone_ns: Nanos(gains_ns[1]),
            gain_range_ns: Some(range_ns.map(Nanos)),
            scenario: Mend::scenario(&likely).words(),
            ..finding
        })
    }

    /// Adds the finding to a recording's diagnosis of some `steps`, if there is one.
    pub fn add_shared_cores(
        &self,
        recording: &dyn Recording,
        (diagnosis, steps): (&mut Diagnosis, Option<Interval>),
    ) -> Result<()> {
        let is_what_if = self.replayer.scenario().clauses().next().is_some()
            || self.replayer.scenario().costs == Some(Costs::Model);
        if is_what_if || recording.counted(SHORT_OF_CORES) == 0 {
            return Ok(());
        }
        let (plan, threads) = (&self.summary.plan, recording.threads()?);
        let mut hosts = BTreeMap::<&str, Vec<Ranked>>::new();
        for (rank, totals) in (0..).map(RankId).zip(&threads) {
            hosts
                .entry(&plan.node_of(rank).host)
                .or_default()
                .extend(totals.as_ref().map(|it| (rank, it)));
        }
        let of_host = |(&host, ranks): (_, &Vec<_>)| {
            Crowd::all_among(ranks).into_iter().map(move |it| (host, it))
        };
        let crowds = Vec::from_iter(hosts.iter().flat_map(of_host));
        if crowds.is_empty() {
            return Ok(());
        }
        let mut finding = self.shared_core_finding((&crowds, &threads), steps)?;
        if let Some([_, most_ns]) = &mut finding.gain_range_ns {
            *most_ns = diagnosis.judged_ns.min(*most_ns).max(finding.gain_ns);
        }
        if LEAST_PARTS * finding.gain_ns.0 >= diagnosis.judged_ns.0.max(1) {
            diagnosis.notes.insert(0, cure(&hosts, &crowds));
            insert(finding, diagnosis);
        }
        Ok(())
    }
}

fn insert(finding: Finding, diagnosis: &mut Diagnosis) {
    // Their hosts are sound.
    diagnosis.exclude.retain(|host| !finding.hosts.contains(host));
    for other in &mut diagnosis.findings {
        let is_of_them = other.ranks.iter().all(|rank| finding.ranks.binary_search(rank).is_ok());
        if is_of_them && other.cause == Some(OffCpuCause::Preempted) {
            other.cause = finding.cause;
        }
    }
    let (mut text, others) = (finding.text.clone(), &diagnosis.findings);
    text[..1].make_ascii_uppercase();
    let gain = format!(
        "core for each would give back about {}",
        with_share(finding.gain_ns, diagnosis.judged_ns)
    );
    let place = others.iter().take_while(|it| it.shown_gain_ns() > finding.gain_ns).count();
    let is_fault = |it: &Finding| it.kind.is_fault() && it.cause != finding.cause;
    diagnosis.answer = match (others[..place].iter().any(is_fault), diagnosis.steps) {
        (true, _) => format!("{} {text}. A {gain}.", diagnosis.answer),
        (false, None) => {
            format!("{text}. The run took {}, and a {gain}.", time(diagnosis.total_ns))
        }
        (false, Some([first, last])) => {
            format!(
                "{text}. Steps {first}..{last} took {}, and a {gain}.",
                time(diagnosis.judged_ns)
            )
        }
    };
    // Any other finding was measured with the cores shared, so it does not add to this one.
    if finding.gain_ns > diagnosis.gain_ns {
        (diagnosis.gain_ns, diagnosis.scenario) = (finding.gain_ns, finding.scenario.clone());
        if finding.gain_ns > diagnosis.lost_ns {
            (diagnosis.lost_ns, diagnosis.lost_scenario) =
                (finding.gain_ns, finding.scenario.clone());
        }
        diagnosis.unexplained_ns = diagnosis.lost_ns - diagnosis.gain_ns;
    }
    finding.insert_into(&mut diagnosis.findings, place);
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A rank of a run of 3 s, with each thread's cores, time on them, and time queued.
    fn rank(threads: &[([u16; 2], u32, u32)]) -> ThreadTotals {
        let each = threads.iter().map(|&(run, cpu_ms, queued_ms)| ThreadUse {
            cores: CoreSet(vec![run]),
            cpu_ms,
            queued_ms,
        });
        ThreadTotals { over_ms: 3000, each: each.collect(), ..ThreadTotals::default() }
    }

    fn crowds(ranks: &[ThreadTotals]) -> Vec<String> {
        let ranks = Vec::from_iter((0..).map(RankId).zip(ranks));
        Crowd::all_among(&ranks).iter().map(|crowd| crowd.in_words("h")).collect()
    }

    #[test]
    fn only_a_jobs_own_threads_that_queue_for_too_few_cores_share_them() {
        let [bound, spread] = [[3, 3], [4, 6]].map(|cores| rank(&[(cores, 1000, 2000); 3]));
        assert_eq!(crowds(&[bound, spread]), ["3 threads of rank 0 on core 3 of h"]);
        assert_eq!(
            crowds(&vec![rank(&[([0, 1], 1500, 1500)]); 4]),
            ["ranks 0..3 on cores 0-1 of h"]
        );
        let in_turn = rank(&[([0, 0], 1500, 10); 2]);
        let behind_a_stranger = rank(&[([1, 1], 1400, 1500), ([1, 1], 62, 900)]);
        assert_eq!(crowds(&[in_turn, behind_a_stranger]), [""; 0]);
    }

    #[test]
    fn the_gain_leaves_the_longest_threads_work_and_what_strangers_took() {
        let share = |threads: &[_], sampled| {
            let totals = ThreadTotals { sampled: Some(sampled), ..rank(threads) };
            (100. * Crowd::all_among(&[(RankId(0), &totals)])[0].compute_share(&totals, 1.)).round()
        };
        let working = MainThread { working_ms: 1000, ..MainThread::default() };
        assert_eq!(share(&[([0, 0], 1000, 2000); 3], working), 67.);
        assert_eq!(share(&[([0, 0], 500, 2500); 3], working), 67.);
        assert_eq!(
            share(&[([0, 0], 1000, 2000); 3], MainThread { spinning_ms: 1000, ..working }),
            83.
        );
        let uneven = [([0, 0], 1000, 1000), ([0, 0], 2000, 1000)];
        assert_eq!(share(&uneven, MainThread { joining_ms: 1000, ..working }), 33.);
    }
}
