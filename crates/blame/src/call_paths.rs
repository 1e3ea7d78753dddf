//! Where in the program's source an origin or a finding lies, from the call paths in a recording's chunks.

use ripplecast_tile::{Phase, WindowId};
use ripplecast_trace::{CallPath, CallSite, ChunkBody, Measure, Op, RankId, Step};
use rustc_hash::FxHashMap;

use crate::answer::{Evidence, Finding, Origin, Outside, TimeSpent};
use crate::view::track_rows;
use crate::{Chunks, Result, Run};

/// A finding's paths are compared in up to so many of its steps, if each has no more windows than this.
const COMPARED_STEPS: usize = 3;
const MOST_WINDOWS: usize = 16;
const MOST_PATHS: usize = 3;

type Frames = Vec<CallSite>;

/// The innermost frames that all have.
fn shared(paths: impl IntoIterator<Item = Frames>) -> Frames {
    let both = |one: Frames, other: Frames| {
        let same = one.iter().zip(&other).take_while(|(a, b)| a == b).count();
        // Two lines of one function still name that.
        let fork = one
            .get(same)
            .zip(other.get(same))
            .filter(|(a, b)| (&a.function, &a.file) == (&b.function, &b.file));
        one[..same]
            .iter()
            .cloned()
            .chain(fork.map(|(a, _)| CallSite { line: None, ..a.clone() }))
            .collect()
    };
    paths.into_iter().reduce(both).unwrap_or_default()
}

/// Reads one rank's paths.
struct Paths<'a> {
    chunks: &'a dyn Chunks,
    rank: RankId,
    body: ChunkBody,
    spelt: FxHashMap<u64, Frames>,
}

impl Paths<'_> {
    /// Makes `body` the chunk with that event, and gives its index there.
    fn seek(&mut self, event: u64) -> Result<usize> {
        if event.wrapping_sub(self.body.first_event) >= self.body.len() as u64 {
            self.body = self.chunks.holding(self.rank, event)?;
        }
        Ok((event - self.body.first_event) as usize)
    }

    fn frames(&mut self, path: CallPath) -> Result<Frames> {
        let event = match path {
            CallPath::SameAs(event) => event,
            CallPath::Frames(frames) => return Ok(frames),
        };
        // Chunks are clients' data, and may name any event.
        if !self.spelt.contains_key(&event)
            && event < self.body.first_event + self.body.len() as u64
        {
            let body = self.chunks.holding(self.rank, event)?;
            for (index, path) in body.notes.paths {
                if let CallPath::Frames(frames) = path {
                    self.spelt.insert(body.first_event + u64::from(index), frames);
                }
            }
        }
        Ok(self.spelt.entry(event).or_default().clone())
    }

    /// The event itself, or for a mark of time off the processor, the call that it is about.
    fn unmarked(&mut self, event: u64) -> Result<u64> {
        let index = self.seek(event)?;
        Ok(event.saturating_sub(match self.body.event(index).op {
            Op::OffCpu(_) => 1,
            Op::Resume => 2,
            _ => 0,
        }))
    }

    fn of(&mut self, event: u64) -> Result<Frames> {
        let index = self.unmarked(event).and_then(|event| self.seek(event))?;
        let possible = Vec::from_iter(self.body.possible_paths(index).into_iter().cloned());
        Ok(shared(possible.into_iter().map(|path| self.frames(path)).collect::<Result<Vec<_>>>()?))
    }

    fn sampled(&mut self, event: u64) -> Result<Frames> {
        let mut of = |event| -> Result<_> {
            let index = self.seek(event)?;
            let path = |it: &Measure| {
                if let Measure::Sampled(path) = it { Some(path.clone()) } else { None }
            };
            Ok(self.body.measures(index).find_map(path))
        };
        let path = match of(event)? {
            Some(CallPath::SameAs(first)) if first < event => of(first)?,
            path => path,
        };
        Ok(if let Some(CallPath::Frames(frames)) = path { frames } else { Vec::new() })
    }

    /// Adds up the times of events by their paths.
    fn add_up(&mut self, events: Vec<(u64, i64)>, sums: &mut Vec<(Frames, i64)>) -> Result<()> {
        let mut places = FxHashMap::default();
        for (event, ns) in events {
            let event = self.unmarked(event)?;
            let index = self.seek(event)?;
            let key = match self.body.listed_path(index) {
                Some(&CallPath::SameAs(first)) => (first, None),
                Some(CallPath::Frames(_)) => (event, None),
                None => (self.body.first_event, Some(self.body.event(index).op)),
            };
            let place = match places.get(&key) {
                Some(&place) => place,
                None => {
                    let frames = self.of(event)?;
                    sums.iter().position(|sum| sum.0 == frames).unwrap_or_else(|| {
                        sums.push((frames, 0));
                        sums.len() - 1
                    })
                }
            };
            places.insert(key, place);
            sums[place].1 += ns;
        }
        Ok(())
    }
}

impl Run {
    fn paths(&self, rank: RankId) -> Option<Paths<'_>> {
        let chunks = self.chunks.as_deref().filter(|chunks| chunks.has_cpu_times())?;
        Some(Paths { chunks, rank, body: ChunkBody::default(), spelt: FxHashMap::default() })
    }

    /// The few paths that have most of the time of some ranks' events.
    pub(crate) fn costliest_paths<'a>(
        &self,
        each: impl Iterator<Item = &'a (RankId, Vec<(u64, i64)>)>,
    ) -> Result<Vec<Frames>> {
        let mut sums = Vec::new();
        for (rank, events) in each {
            let Some(mut paths) = self.paths(*rank) else { break };
            paths.add_up(events.clone(), &mut sums)?;
        }
        sums.sort_by_key(|sum| std::cmp::Reverse(sum.1));
        let least_ns = sums.first().map_or(0, |sum| sum.1 / 4);
        let large = sums.into_iter().filter(|sum| sum.1 >= least_ns && !sum.0.is_empty());
        Ok(large.take(MOST_PATHS).map(|sum| sum.0).collect())
    }

    /// Adds where in the source an origin lies, and what was measured there.
    pub(crate) fn add_source(&self, origin: &mut Origin) -> Result<()> {
        let Some(mut paths) = self.paths(origin.rank) else { return Ok(()) };
        let index = paths.unmarked(origin.event).and_then(|event| paths.seek(event))?;
        (origin.file_bytes, origin.work) = (paths.body.file_bytes(index), paths.body.work(index));
        origin.call_path = paths.of(origin.event)?;
        if paths.body.event(index).op == Op::Compute {
            origin.sampled_call_path = paths.sampled(origin.event)?;
            origin.previous_call_path =
                origin.event.checked_sub(1).map_or(Ok(Vec::new()), |event| paths.of(event))?;
        }
        Ok(())
    }

    /// Adds what the paths have in common in which its rank took longer than its reference did.
    pub(crate) fn add_sources(&self, finding: &mut Finding) -> Result<()> {
        let Some(evidence) = finding.evidence.first().filter(|_| finding.region_path.is_some())
        else {
            return Ok(());
        };
        let Some(rank) = evidence.rank.or(finding.ranks.first().copied()) else { return Ok(()) };
        let group = &self.summary.plan.groups[finding.group as usize];
        let phase = |step| group.phases_of(step, step).map(|phases| *phases.start());
        let steps = evidence
            .steps
            .iter()
            .flat_map(|&[first, last]| group.phases_of(Step(first), Step(last)));
        let mut phases =
            Vec::from_iter(steps.flat_map(|own| own.start().0..=own.end().0).map(Phase));
        phases.extend(match evidence.outside {
            Some(Outside::StartUp) => Some(group.start_up),
            Some(Outside::ShutDown) => Some(group.shut_down()),
            _ => None,
        });
        let mut sampled = Vec::new();
        let mut peers = evidence.peers.iter().flat_map(|&[first, last]| first..=last).map(RankId);
        let peer = peers.find(|peer| finding.ranks.binary_search(peer).is_err());
        let (usual, mut sums) = (evidence.usual_step.and_then(phase), Vec::new());
        let stride = phases.len().div_ceil(COMPARED_STEPS).max(1);
        for &own in phases.iter().skip(stride / 2).step_by(stride) {
            let reference = usual.map(|usual| (rank, usual)).or(peer.map(|peer| (peer, own)));
            for ((rank, phase), sign) in
                [((rank, own), 1)].into_iter().chain(reference.zip(Some(-1)))
            {
                let Some(mut paths) = self.paths(rank) else { return Ok(()) };
                let Some(events) = self.events_of(evidence, rank, phase, sign)? else {
                    return Ok(());
                };
                // Samples say where the excess lies only if that is most of one block.
                let spent_ns: i64 = events.iter().map(|it| it.1).sum();
                if sign > 0 && 3 * evidence.excess_ns.0 > 2 * evidence.spent_ns.0 {
                    let block = events.iter().find(|it| 3 * it.1 > 2 * spent_ns);
                    sampled.push(block.map_or(Ok(Vec::new()), |block| paths.sampled(block.0))?);
                }
                paths.add_up(events, &mut sums)?;
            }
        }
        // Without a reference, any of them may hold the excess.
        let most_ns =
            sums.iter().map(|sum| sum.1).max().filter(|_| usual.is_some() || peer.is_some());
        let least_ns = most_ns.unwrap_or(0).max(0) / 4;
        finding.call_path =
            shared(sums.into_iter().filter(|sum| sum.1 > least_ns).map(|sum| sum.0));
        sampled.dedup_by_key(|path| path.first().map(|site| site.function.clone()));
        finding.sampled_call_path = <[_; 1]>::try_from(sampled).map_or(Vec::new(), |[only]| only);
        Ok(())
    }

    /// A rank's events of the evidence's region and kind in one step, with their times by `sign`.
    /// None if the step is too long to look through.
    fn events_of(
        &self,
        evidence: &Evidence,
        rank: RankId,
        phase: Phase,
        sign: i64,
    ) -> Result<Option<Vec<(u64, i64)>>> {
        let (windows, (shard, track)) =
            (self.summary.windows_of(&(phase..=phase)), self.summary.place_of(rank));
        if windows.len() > MOST_WINDOWS {
            return Ok(None);
        }
        let is_of_kind = |op: Op| match evidence.time {
            TimeSpent::Compute => op == Op::Compute,
            TimeSpent::Files => op.is_file_call(),
            TimeSpent::OffCpu => matches!(op, Op::OffCpu(_)),
            _ => false,
        };
        let mut events = Vec::new();
        for window in windows {
            let sheet = self.sheet(WindowId(window), shard)?;
            let rows = track_rows(&sheet.tile, track).filter(|row| {
                row.phase == phase
                    && is_of_kind(row.action.op)
                    && self.summary.region_path(row.action.region) == evidence.region_path
            });
            events.extend(rows.map(|row| {
                (row.action.own_event(row.event), sign * sheet.priced.body_ns[row.entry])
            }));
        }
        Ok(Some(events))
    }
}
