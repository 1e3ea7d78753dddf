//! Finds threads and ranks that took turns on a core, and prices the run with a core for each.
//!
//! All ranks may suffer alike, so no comparison of their times shows it. The evidence is the kernel's own: busy
//! threads outnumber the cores that they may use, and queue. Waits for other jobs' processes are no part of it.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use itertools::Itertools;
use ripplecast_sim::Costs;
use ripplecast_sim::loss::{Stage, TimeKind};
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
const MOST_LISTED: usize = 64;
const COMPUTE: [TimeKind; 2] = [TimeKind::Compute, TimeKind::Polling];
const CALLS: [TimeKind; 3] = [TimeKind::Calls, TimeKind::Transfers, TimeKind::OffCpu];

type Ranked<'a> = (RankId, &'a ThreadTotals);

/// Some cores of a host, with all the busy threads that may run only there.
struct Crowd<'a> {
    cores: CoreSet,
    /// Whether a CPU quota has let them use fewer.
    is_throttled: bool,
    threads: Vec<(RankId, &'a ThreadUse)>,
}

fn busy((rank, totals): Ranked<'_>) -> impl Iterator<Item = (RankId, &ThreadUse)> {
    let is_busy = |it: &&ThreadUse| BUSY_PARTS * u64::from(it.cpu_ms) > totals.over_ms.into();
    totals.each.iter().filter(is_busy).map(move |thread| (rank, thread))
}

/// All on which some ranks' busy threads may run.
fn cores_of(ranks: &[Ranked]) -> CoreSet {
    let runs = ranks.iter().copied().flat_map(busy).flat_map(|(_, thread)| &thread.cores.0);
    CoreSet::of_ascending(runs.unique().flat_map(|&[first, last]| first..=last).sorted().dedup())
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
        if !threads.is_empty() && ranks.iter().any(|(_, totals)| totals.allocation == 0) {
            return vec![Self { cores: cores_of(ranks), is_throttled: true, threads }];
        }
        let sets = BTreeSet::from_iter(threads.iter().map(|(_, it)| (it.cores.count(), &it.cores)));
        let crowds = sets.into_iter().filter(|(count, _)| *count > 0).map(|(_, cores)| {
            let confined = threads.iter().filter(|(_, thread)| cores.covers(&thread.cores));
            Self { cores: cores.clone(), is_throttled: false, threads: confined.copied().collect() }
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
        let is_known = totals.each[0].cores == self.cores && !self.is_throttled;
        if is_known { (used_ms / self.sum_ms(|it| it.cpu_ms) as f64).max(1.) } else { 1. }
    }

    /// What a core for each thread would take off a rank's compute, which was this part of its time.
    /// Its work stays so many times as long by `stretch`.
    fn compute_share(totals: &ThreadTotals, computing: f64, stretch: f64) -> f64 {
        let (main_ms, compute_ms) =
            (f64::from(totals.each[0].cpu_ms), computing * f64::from(totals.over_ms));
        let on_core_ms =
            |it: &MainThread| [it.working_ms, it.spinning_ms, it.in_mpi_ms].map(f64::from);
        let other_ms = f64::from(totals.each[1..].iter().map(|it| it.cpu_ms).max().unwrap_or(0));
        let has_any = |it: &MainThread| *it != MainThread::default();
        let needed_ms = match totals.sampled.filter(has_any) {
            Some(sampled) => {
                let parts_ms = on_core_ms(&sampled);
                let [work_ms, spin_ms, mpi_ms] =
                    parts_ms.map(|ms| main_ms * ms / parts_ms.iter().sum::<f64>().max(1.));
                // A thread with more work than the main one holds it up. If the main one spins, so does that,
                // also while the main one is in MPI.
                let spun_ms = 2. * spin_ms + mpi_ms.min(4. * spin_ms);
                let waited_ms = spin_ms + f64::from(sampled.joining_ms);
                let held_ms = (other_ms - spun_ms - work_ms).clamp(0., waited_ms);
                stretch * (work_ms + held_ms) + f64::from(sampled.blocked_ms)
            }
            None => stretch * main_ms.max(other_ms) * computing,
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
        let quota = if self.is_throttled { ", under a CPU quota" } else { "" };
        format!("{who} on {cores} {} of {host}{quota}", self.cores)
    }
}

fn text(crowds: &[(&str, Crowd)]) -> String {
    let ranks = crowds.iter().flat_map(|(_, crowd)| crowd.ranks()).sorted().dedup();
    let sum_ms = |of| crowds.iter().map(|(_, crowd)| crowd.sum_ms(of)).sum::<i64>();
    let [cpu_ms, queued_ms] = [sum_ms(|it| it.cpu_ms), sum_ms(|it| it.queued_ms)];
    let are_threads = crowds.iter().any(|(_, crowd)| crowd.threads.len() > crowd.ranks().count());
    let bindings = crowds.iter().take(2).map(|(host, crowd)| crowd.in_words(host));
    let more = (crowds.len() > 2).then(|| format!("{} more like these", crowds.len() - 2));
    format!(
        "{}{} took turns on too few cores, and waited for one for {}% of the time that they could run: {}",
        if are_threads { "threads of " } else { "" },
        words::ranks(ranks.map(|rank| rank.0)),
        100 * queued_ms / (cpu_ms + queued_ms).max(1),
        bindings.chain(more).join("; ")
    )
}

/// What to do about it, given each host's ranks.
fn cure(hosts: &Hosts, crowds: &[(&str, Crowd)]) -> String {
    if let Some((host, _)) = crowds.iter().find(|(_, crowd)| crowd.is_throttled) {
        return format!(
            "A CPU quota throttled the job on {host}. Raise it to {}, as by `docker --cpus` or a Kubernetes \
             limit, or run fewer threads or ranks.",
            counted(hosts[host].iter().copied().flat_map(busy).count() as u64, "core")
        );
    }
    let needs = crowds.iter().map(|(host, _)| *host).dedup().map(|host| {
        let cores = hosts[host].iter().map(|(_, totals)| totals.allocation).max().unwrap_or(0);
        let cores = usize::from(cores).max(cores_of(&hosts[host]).count());
        (host, hosts[host].iter().copied().flat_map(busy).count() as u64, cores as u64)
    });
    let threads = hosts.values().flatten().map(|&rank| busy(rank).count()).max().unwrap_or(1);
    match needs
        .filter(|(_, threads, cores)| threads > cores)
        .max_by_key(|(_, threads, cores)| threads - cores)
    {
        Some((host, threads, cores)) => format!(
            "The job has {} on {host}, and was seen to have only {} there. Give it more cores, or run fewer \
             threads or ranks, which gains the time that they now spin for each other.",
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

type Hosts<'a> = BTreeMap<&'a str, Vec<Ranked<'a>>>;

fn crowds_of<'a>(hosts: &Hosts<'a>) -> Vec<(&'a str, Crowd<'a>)> {
    let of_host = |(&host, ranks): (_, &Vec<_>)| {
        Crowd::all_among(ranks).into_iter().map(move |it| (host, it))
    };
    hosts.iter().flat_map(of_host).collect()
}

/// The parts of a run that are judged by themselves, since a program may set up with other threads than it steps with.
#[derive(Clone, Copy)]
enum Scope {
    Whole,
    StartUp,
    AfterStartUp,
    Steps(Interval),
}

struct Part<'a> {
    scope: Scope,
    span_ns: Range<i64>,
    stretches: &'a [Option<ThreadTotals>],
    hosts: Hosts<'a>,
    crowds: Vec<(&'a str, Crowd<'a>)>,
}

impl Run {
    /// One clause for each group of ranks with about the same share.
    fn mends_by_share(
        &self,
        shares: impl Iterator<Item = (RankId, f64)>,
        (kinds, scope): (&[TimeKind], Scope),
    ) -> Result<Vec<Mend>> {
        let plan = &self.summary.plan;
        let step = |(_, share): &(RankId, f64)| (share / SHARE_STEP).round() as i64;
        let groups = shares.filter(|it| step(it) > 0).into_group_map_by(step).into_iter();
        let mends = |(_, own): (i64, Vec<(RankId, f64)>)| {
            let share = own.iter().map(|it| it.1).sum::<f64>() / own.len() as f64;
            let ranks = Vec::from_iter(own.iter().map(|it| it.0));
            let mend =
                || Mend::by((1000. * share).round() / 1000.).ranks(plan, &ranks).kinds(kinds);
            Ok(match scope {
                Scope::Whole => vec![mend()],
                Scope::StartUp => vec![mend().stage(Stage::StartUp)],
                Scope::AfterStartUp => {
                    vec![mend().stage(Stage::Steps), mend().stage(Stage::ShutDown)]
                }
                Scope::Steps(steps) => {
                    vec![mend().steps(plan, self.summary.phases_in_all_groups(Some(steps))?)]
                }
            })
        };
        groups.sorted_by_key(|group| group.0).map(mends).flatten_ok().collect()
    }

    /// The part of a rank's time in a scope that was compute. All steps stand for any of them.
    fn computing(&self, rank: RankId, scope: Scope) -> Result<f64> {
        let (table, summary) = (self.losses()?, &self.summary);
        let columns = table.totals_of(rank).iter().zip(table.in_steps_of(rank));
        let compute = columns.filter(|((column, _), _)| COMPUTE.contains(&column.kind));
        let (all_ns, in_steps_ns) = compute
            .fold((0, 0), |sums, (all, steps)| (sums.0 + all.1.ns, sums.1 + steps.amount.ns));
        let span_ns = (summary.outline.total() - summary.plan.rank_start[rank.index()]).0;
        let [first, last] =
            [summary.group().start_up.index(), summary.group().shut_down().index() - 1];
        let steps_ns = (summary.outline.phases[last].end - summary.outline.phases[first].end).0;
        let (compute_ns, of_ns) = match scope {
            Scope::Whole => (all_ns, span_ns),
            Scope::StartUp => (all_ns - in_steps_ns, span_ns - steps_ns),
            Scope::AfterStartUp | Scope::Steps(_) => (in_steps_ns, steps_ns),
        };
        Ok((compute_ns as f64 / of_ns.max(1) as f64).min(1.))
    }

    /// `crowds` are those that it tells of.
    fn shared_core_finding(&self, parts: &[Part], crowds: &[(&str, Crowd)]) -> Result<Finding> {
        let (plan, total_ns) = (&self.summary.plan, self.summary.outline.total());
        let (mut likely, mut ranks, mut unhindered_ns) = (vec![], BTreeSet::new(), 0);
        for part in parts.iter().filter(|part| !part.crowds.is_empty()) {
            let (mut shares, mut longest_ns) = (BTreeMap::new(), 0f64);
            let members =
                part.crowds.iter().flat_map(|(_, it)| it.ranks().map(move |rank| (it, rank)));
            for (crowd, rank) in members {
                let Some(totals) = &part.stretches[rank.index()] else {
                    continue;
                };
                let computing = self.computing(rank, part.scope)?;
                let [share, most] = [crowd.stretch(totals), 1.]
                    .map(|by| Crowd::compute_share(totals, computing, by));
                shares.entry(rank).or_insert([share, crowd.call_share(totals)]);
                let span_ns =
                    part.span_ns.end - part.span_ns.start.max(plan.rank_start[rank.index()].0);
                longest_ns = longest_ns.max((1. - most) * computing * span_ns as f64);
            }
            let mends = |at: usize, kinds: &[TimeKind]| {
                self.mends_by_share(
                    shares.iter().map(|(&rank, own)| (rank, own[at])),
                    (kinds, part.scope),
                )
            };
            likely.extend([mends(0, &COMPUTE)?, mends(1, &CALLS)?].concat());
            ranks.extend(shares.into_keys());
            unhindered_ns += part.span_ns.end - part.span_ns.start - longest_ns as i64;
        }
        let gain_ns = self.gains_of_cuts(vec![self.cuts(&likely)?])?[0];
        let node_of = |rank| (plan.node_of(rank).id, plan.node_of(rank).host.clone());
        let finding = Finding::of_ranks(FindingKind::Binding, ranks.into_iter().collect(), node_of);
        let binding = crowds.iter().take(MOST_LISTED).map(|(host, crowd)| SharedCores {
            host: (*host).to_owned(),
            cores: crowd.cores.to_string(),
            ranks: crowd.ranks().collect(),
            threads: crowd.threads.len() as u32,
            cpu_ns: of_ms(crowd.sum_ms(|it| it.cpu_ms)),
            queued_ns: of_ms(crowd.sum_ms(|it| it.queued_ms)),
        });
        // The replay shortens all blocks alike, though turns fell on only some. At best no rank would wait, for the
        // job or for strangers. Nothing bounds the gain from below: side by side, the work may fight over memory.
        let most_ns = (gain_ns / 100 * 115).max(unhindered_ns);
        let range_ns = [0, most_ns.min(total_ns.0)];
        Ok(Finding {
            text: text(crowds),
            cause: Some(OffCpuCause::SharedCore),
            binding: binding.collect(),
            gain_ns: Nanos(gain_ns),
            alone_ns: Nanos(gain_ns),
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
        let (plan, total_ns) = (&self.summary.plan, self.summary.outline.total().0);
        let start_up_ns = self.summary.span_ns(&self.start_up_phases()).end;
        let has_both = LEAST_PARTS * start_up_ns.min(total_ns - start_up_ns) > total_ns;
        let (scopes, times_ns) = match steps {
            Some(steps) => {
                let span_ns = self.summary.span_ns(&self.summary.phases(Some(steps))?);
                (vec![Scope::Steps(steps)], vec![span_ns.start, span_ns.end])
            }
            None if has_both => {
                (vec![Scope::StartUp, Scope::AfterStartUp], vec![0, start_up_ns, total_ns])
            }
            None => (vec![Scope::Whole], vec![0, total_ns]),
        };
        let stretches = self.stretches(recording, &times_ns)?;
        let each = itertools::izip!(scopes, times_ns.windows(2), &stretches);
        let parts = Vec::from_iter(each.map(|(scope, ends_ns, stretches)| {
            let mut hosts = Hosts::new();
            for (rank, stretch) in (0..).map(RankId).zip(stretches) {
                let own = stretch.as_ref().map(|totals| (rank, totals));
                hosts.entry(&plan.node_of(rank).host).or_default().extend(own);
            }
            Part {
                scope,
                span_ns: ends_ns[0]..ends_ns[1],
                stretches,
                crowds: crowds_of(&hosts),
                hosts,
            }
        }));
        let queued_ms =
            |part: &&Part| part.crowds.iter().map(|it| it.1.sum_ms(|it| it.queued_ms)).sum::<i64>();
        let worst = parts.iter().filter(|part| !part.crowds.is_empty()).max_by_key(queued_ms);
        let Some(Part { hosts, crowds, .. }) = worst else { return Ok(()) };
        let mut finding = self.shared_core_finding(&parts, crowds)?;
        if let Some([_, most_ns]) = &mut finding.gain_range_ns {
            *most_ns = diagnosis.judged_ns.min(*most_ns).max(finding.gain_ns);
        }
        if LEAST_PARTS * finding.gain_ns.0 >= diagnosis.judged_ns.0.max(1) {
            diagnosis.notes.insert(0, cure(hosts, crowds));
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
        "core for each would give back at most {}. A replay in which the work takes as long side by side gains {}. \
         Work that shares memory gains less, and can even lose, which only a recording with those cores shows",
        with_share(
            finding.gain_range_ns.map_or(finding.gain_ns, |[_, most]| most),
            diagnosis.judged_ns
        ),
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
        ThreadTotals {
            over_ms: 3000,
            each: each.collect(),
            allocation: 8,
            ..ThreadTotals::default()
        }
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
    fn a_quota_is_shared_by_all_of_a_hosts_threads_and_a_job_has_the_cores_that_it_ran_on() {
        let throttled = |core| ThreadTotals { allocation: 0, ..rank(&[([core; 2], 750, 2250)]) };
        assert_eq!(
            crowds(&[0, 1, 2, 3].map(throttled)),
            ["ranks 0..3 on cores 0-3 of h, under a CPU quota"]
        );
        let bound = [0, 1]
            .map(|core| ThreadTotals { allocation: 1, ..rank(&[([core; 2], 1500, 1500); 2]) });
        let hosts = BTreeMap::from([("h", Vec::from_iter((0..).map(RankId).zip(&bound)))]);
        assert!(
            cure(&hosts, &crowds_of(&hosts))
                .contains("4 busy threads on h, and was seen to have only 2 cores")
        );
    }

    #[test]
    fn the_gain_leaves_the_longest_threads_work_and_what_strangers_took() {
        let share = |threads: &[_], sampled| {
            let totals = ThreadTotals { sampled: Some(sampled), ..rank(threads) };
            let stretch = Crowd::all_among(&[(RankId(0), &totals)])[0].stretch(&totals);
            (100. * Crowd::compute_share(&totals, 1., stretch)).round()
        };
        let working = MainThread { working_ms: 1000, ..MainThread::default() };
        assert_eq!(share(&[([0, 0], 1000, 2000); 3], working), 67.);
        assert_eq!(share(&[([0, 0], 500, 2500); 3], working), 67.);
        assert_eq!(
            share(&[([0, 0], 1000, 2000); 3], MainThread { spinning_ms: 1000, ..working }),
            83.
        );
        let pool =
            [([0, 0], 2, 5), ([0, 0], 1000, 2000), ([0, 0], 1000, 2000), ([0, 0], 1000, 2000)];
        assert_eq!(share(&pool, MainThread { joining_ms: 2990, ..MainThread::default() }), 67.);
        let uneven = [([0, 0], 1000, 1000), ([0, 0], 2000, 1000)];
        assert_eq!(share(&uneven, MainThread { joining_ms: 1000, ..working }), 33.);
    }
}
