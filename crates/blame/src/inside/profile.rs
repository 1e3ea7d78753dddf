//! `profile`: the critical path's compute by the functions and lines that were sampled in it.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::ops::{Range, RangeInclusive};
use std::sync::Arc;

use itertools::Itertools;
use rayon::prelude::*;
use ripplecast_sim::Scenario;
use ripplecast_tile::{Phase, RegionId, ShardId, WindowId};
use ripplecast_trace::inside::{Code, ThreadTotals};
use ripplecast_trace::setup::UNSAMPLED;
use ripplecast_trace::words::{counted, time};
use ripplecast_trace::{CallSite, Nanos, Op, RankId, RegionKey};
use rustc_hash::FxHashMap;

use super::sampled::{Place, Sampled};
use super::{Recording, of_ms, with_share};
use crate::answer::{
    Activity, Profile, ProfileQuery, ProfiledFunction, ProfiledLine, RankThreads, ThreadTime,
};
use crate::path::Piece;
use crate::view::track_rows;
use crate::{BlameError, Result, Run};

const MOST_FUNCTIONS: usize = 1000;
const MOST_LINES: usize = 8;
const MOST_RANKS: usize = 64;
/// With fewer on the path, a function of a tenth of it is known only to a third.
const FEW_SAMPLES: u64 = 100;

/// Where some of a critical path went.
#[derive(Default)]
struct Path {
    mpi_ns: i64,
    compute_ns: BTreeMap<RegionId, i64>,
    /// Runs of a rank's events whose compute blocks are all on it, from the last.
    events: Vec<(RankId, RangeInclusive<u64>)>,
    /// Whether the next piece back is the event before the last run.
    goes_on: bool,
}

impl Path {
    fn add(&mut self, piece: Piece, ns: i64) {
        *match piece.is_compute() {
            true => self.compute_ns.entry(piece.region).or_default(),
            false => &mut self.mpi_ns,
        } += ns;
        let last = self.events.last_mut().filter(|last| self.goes_on && last.0 == piece.rank());
        match last {
            _ if piece.gap || ns == 0 || piece.op != Op::Compute => {}
            Some((_, events)) => *events = piece.event..=*events.end(),
            None => {
                self.events.push((piece.rank(), piece.event..=piece.event));
                self.goes_on = true;
            }
        }
        // A loop of polls holds blocks that are waiting.
        self.goes_on &= piece.hop.is_none() && !piece.is_loop;
        self.goes_on &= self.events.last().is_some_and(|last| last.0 == piece.rank());
    }
}

/// By function and activity, and then by line: the time on the path, and that of all ranks.
type Functions = BTreeMap<(Arc<Code>, Activity), BTreeMap<u32, [i64; 2]>>;

fn listed(functions: Functions) -> Vec<ProfiledFunction> {
    let each = functions.into_iter().map(|((code, activity), lines)| {
        let sum = |at: usize| Nanos(lines.values().map(|times_ns| times_ns[at]).sum());
        let (critical_ns, total_ns) = (sum(0), sum(1));
        let known = lines.into_iter().filter(|it| it.0 > 0).sorted_by_key(|it| Reverse(it.1));
        let lines = Vec::from_iter(known.take(MOST_LINES).map(|(line, times_ns)| {
            let [critical_ns, total_ns] = times_ns.map(Nanos);
            ProfiledLine { line, critical_ns, total_ns }
        }));
        let (Code { function, file }, line) = ((*code).clone(), lines.first().map(|it| it.line));
        ProfiledFunction { function, file, line, activity, critical_ns, total_ns, lines }
    });
    each.sorted_by_key(|it| Reverse((it.critical_ns, it.total_ns))).take(MOST_FUNCTIONS).collect()
}

fn named(it: &ProfiledFunction) -> String {
    let site = CallSite { function: it.function.clone(), file: it.file.clone(), line: it.line };
    match it.activity {
        Activity::Compute => site.to_string(),
        Activity::FileIo => format!("file I/O in {site}"),
        Activity::ThreadWait => format!("waiting for threads in {site}"),
        Activity::Sleeping => format!("sleeping in {site}"),
        Activity::Kernel => format!("the kernel's work for {site}"),
    }
}

fn answer(profile: &Profile) -> String {
    let of_path = |part| with_share(part, profile.path_ns);
    let mut text = format!("The critical path took {}.", time(profile.path_ns));
    let lead = profile.functions.first().filter(|it| it.critical_ns > Nanos::ZERO);
    if let Some(lead) = lead {
        text += &format!(
            " Its largest part outside MPI is {}, with {}.",
            named(lead),
            of_path(lead.critical_ns)
        );
        let flat = profile.functions.iter().max_by_key(|it| it.total_ns).unwrap_or(lead);
        if 2 * flat.critical_ns.0 < lead.critical_ns.0 {
            text += &format!(
                " All ranks together spent most on {}, but that has only {} of the path.",
                named(flat),
                of_path(flat.critical_ns)
            );
        }
    }
    text += &format!(" MPI has {}", of_path(profile.mpi_ns));
    match 100 * profile.file_io_ns.0 >= profile.path_ns.0.max(1) {
        true => format!("{text}, and plain file I/O {}.", of_path(profile.file_io_ns)),
        false => text + ".",
    }
}

/// No sample finds a rank that is off its core, so nothing says in which function that was.
fn waits_for_a_core(threads: &[RankThreads]) -> Option<String> {
    let percent = |it: &ThreadTime| 100 * it.queued_ns.0 / (it.cpu_ns + it.queued_ns).0.max(1);
    let each =
        threads.iter().filter_map(|it| Some((percent(it.threads.first()?), Reverse(it.rank))));
    let (percent, Reverse(rank)) = each.max().filter(|it| it.0 >= 10)?;
    Some(format!(
        "Rank {rank} waited for a core for {percent}% of the time that it could run. Samples cannot place such \
         waits, so functions that alternate within 0.2 s share them by their time on a core."
    ))
}

fn notes(profile: &Profile, recording: &dyn Recording) -> Vec<String> {
    let (refused, has_any) = (recording.counted(UNSAMPLED), !profile.functions.is_empty());
    let refused = (refused > 0).then(|| {
        format!(
            "{} could not be sampled. That needs kernel.perf_event_paranoid at 2 or less, and a container \
             that allows perf_event_open.",
            counted(refused, "rank")
        )
    });
    let few = match has_any {
        false if refused.is_some() || profile.path_ns == Nanos::ZERO => None,
        false => Some(
            "This time has no samples. Recordings have up to 100 for each second of a rank, since release 0.7.0."
                .to_owned(),
        ),
        true => (profile.samples < FEW_SAMPLES).then(|| {
            format!("The path has only {}, so its shares are rough.", counted(profile.samples, "sample"))
        }),
    };
    let unsampled = (has_any && 20 * profile.unsampled_ns.0 > profile.path_ns.0).then(|| {
        format!("{} of the path has no samples.", with_share(profile.unsampled_ns, profile.path_ns))
    });
    let without_lines =
        profile.functions.iter().filter(|it| it.line.is_none() && it.file.is_some());
    let lineless = (2 * without_lines.map(|it| it.critical_ns.0).sum::<i64>() > profile.path_ns.0)
        .then(|| "Compile with -g to see source lines.".to_owned());
    let queued = waits_for_a_core(&profile.threads).filter(|_| has_any);
    [refused, few, unsampled, lineless, queued].into_iter().flatten().collect()
}

impl Run {
    /// By rank, the numbers of its events in some phases.
    fn events_by_rank(&self, phases: &RangeInclusive<Phase>) -> Result<Vec<Range<u64>>> {
        let (plan, windows) = (&self.summary.plan, self.summary.windows_of(phases));
        let groups = plan.group_at(*phases.start())..=plan.group_at(*phases.end());
        let of_shard = |shard: usize| {
            let ranks = &plan.shards[shard].ranks;
            let mut ends = vec![[None; 2]; ranks.len()];
            let tracks = || {
                (0..ranks.len())
                    .filter(|&at| groups.contains(&plan.rank_group[ranks[at].index()].into()))
            };
            for (side, order) in [windows.clone().collect_vec(), windows.clone().rev().collect()]
                .into_iter()
                .enumerate()
            {
                for window in order {
                    let lacking =
                        tracks().filter(|&track| ends[track][side].is_none()).collect_vec();
                    if lacking.is_empty() {
                        break;
                    }
                    let sheet = self.read_sheet(WindowId(window), ShardId(shard as u32))?;
                    for track in lacking {
                        let mut rows = track_rows(&sheet.tile, track)
                            .filter(|row| phases.contains(&row.phase));
                        ends[track][side] = match side {
                            0 => rows.next().map(|row| row.event),
                            _ => rows.last().map(|row| row.event + u64::from(row.action.events)),
                        };
                    }
                }
            }
            Ok(ends)
        };
        let shards: Vec<_> =
            (0..plan.shards.len()).into_par_iter().map(of_shard).collect::<Result<_>>()?;
        let of_rank = |rank| {
            let (shard, track) = self.summary.place_of(RankId(rank));
            let [first, end] = shards[shard.index()][track].map(Option::unwrap_or_default);
            first..end
        };
        Ok((0..plan.ranks()).map(of_rank).collect())
    }

    fn rank_threads(&self, (rank, totals): (RankId, ThreadTotals)) -> RankThreads {
        let threads = totals.each.iter().map(|it| ThreadTime {
            cores: it.cores.to_string(),
            cpu_ns: of_ms(it.cpu_ms),
            queued_ns: of_ms(it.queued_ms),
        });
        RankThreads {
            rank,
            host: self.summary.plan.node_of(rank).host.clone(),
            threads: threads.collect(),
        }
    }

    fn profiled_phases(
        &self,
        recording: &dyn Recording,
        query: &ProfileQuery,
    ) -> Result<RangeInclusive<Phase>> {
        let refuse = |cause: &str| Err(BlameError::Invalid(cause.into()));
        match (query.start_up == Some(true), query.steps) {
            _ if !recording.is_recorded() => refuse(
                "only traces from `ripplecast record` have samples; `waits` gives this one's critical path by region",
            ),
            _ if self.replayer.scenario().reshaping() != Scenario::default() => refuse(
                "a run of another program or placement has no samples; profile the recording",
            ),
            (true, Some(_)) => refuse("start-up has no steps; ask for one of the two"),
            (true, None) => Ok(self.start_up_phases()),
            (false, steps) => self.summary.phases(steps),
        }
    }

    /// Reads all chunks of the ranks that it is about.
    pub fn profile(&self, recording: &dyn Recording, query: &ProfileQuery) -> Result<Profile> {
        let (plan, phases) = (&self.summary.plan, self.profiled_phases(recording, query)?);
        let (mut profile, mut path_ns) =
            (Profile::default(), FxHashMap::<RegionKey, i64>::default());
        let mut critical = vec![Vec::new(); plan.ranks() as usize];
        for part in self.fold_path(&phases, Path::add)? {
            profile.mpi_ns.0 += part.mpi_ns;
            for (region, ns) in part.compute_ns {
                *path_ns.entry(RegionKey::of(self.summary.region_path(region))).or_default() += ns;
            }
            part.events
                .into_iter()
                .rev()
                .for_each(|(rank, events)| critical[rank.index()].push(events));
        }
        let ranks = self.events_by_rank(&phases)?.into_par_iter().zip(&critical).enumerate();
        let each = ranks.filter(|(_, (events, _))| !events.is_empty()).map(
            |(rank, (events, critical))| {
                self.go_on()?;
                Sampled::of_rank(recording, RankId(rank as u32), (events, critical))
            },
        );
        let sampled =
            each.try_reduce(Sampled::default, |all, own| Ok(all.merged(own, MOST_RANKS)))?;
        let regions =
            FxHashMap::from_iter(plan.regions.iter().map(|it| (RegionKey::of(&it.path), &it.path)));
        let mut functions = Functions::new();
        for (&(region, is_critical), blocks) in &sampled.blocks {
            // The path has the run's own times, which a what-if changes.
            let own_ns =
                if is_critical { path_ns.get(&region).copied().unwrap_or(0) } else { blocks.ns };
            profile.total_ns.0 += own_ns;
            profile.samples += blocks.samples * u64::from(is_critical);
            for (Place { code, activity, line }, ns) in blocks.times_ns() {
                let code = match regions.get(&region).filter(|path| !path.is_empty()) {
                    _ if !code.function.is_empty() => code.clone(),
                    Some(path) => {
                        Arc::new(Code { function: format!("(unknown code, {path})"), file: None })
                    }
                    None => Arc::new(Code { function: "(unknown code)".into(), file: None }),
                };
                let ns =
                    (i128::from(ns) * i128::from(own_ns) / i128::from(blocks.ns.max(1))) as i64;
                let critical_ns = ns * i64::from(is_critical);
                let sums_ns =
                    functions.entry((code, *activity)).or_default().entry(*line).or_default();
                *sums_ns = [sums_ns[0] + critical_ns, sums_ns[1] + ns];
                profile.unsampled_ns.0 -= critical_ns;
                profile.file_io_ns.0 += critical_ns * i64::from(*activity == Activity::FileIo);
            }
        }
        let compute_ns = Nanos(path_ns.values().sum());
        profile.path_ns = profile.mpi_ns + compute_ns;
        profile.unsampled_ns += compute_ns;
        profile.functions = listed(functions);
        profile.threads = sampled.threads.into_iter().map(|own| self.rank_threads(own)).collect();
        Ok(Profile { answer: answer(&profile), notes: notes(&profile, recording), ..profile })
    }
}
