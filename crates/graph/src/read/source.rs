//! One rank's chunks in order, decoded, on the repaired clock, with steps, and trimmed.
//!
//! Times and steps that come out of here never go back.

use bytes::Bytes;
use ripplecast_trace::{
    ChunkBody, ChunkHash, Collective, Nanos, Part, PartKind, RankId, Step, with_newer_instructions,
};
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

use super::resume::Place;
use super::{Fates, Role, remnant};
use crate::BuildError;
use crate::clock::Clock;
use crate::habits::Library;
use crate::steps::{Labeller, Rule};
use crate::survey::{CheckpointId, Series};
use crate::trim::{self, Trim};

/// Further from zero than this, differences between times could overflow.
const MAX_TIME_NS: i64 = 1 << 61;

/// Where a task finds the trace.
pub trait Chunks: Sync {
    /// `None` past the rank's last chunk.
    fn chunk(&self, rank: RankId, number: u32) -> Result<Option<Bytes>, BuildError>;

    /// How many chunks the rank has, up to `most`, and their chained hash.
    fn prefix(&self, rank: RankId, most: u32) -> Result<(u32, ChunkHash), BuildError>;

    /// What was kept under this name, if it is at hand. Its loss costs only time.
    fn checkpoint(&self, id: CheckpointId, rank: RankId) -> Option<Bytes>;

    fn keep_checkpoint(&self, id: CheckpointId, rank: RankId, bytes: &[u8]);
}

/// How to read the trace. Each survey may add to it.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Reading {
    pub ranks: u32,
    pub partial: bool,
    /// By rank, or empty if no clock needs repair.
    pub clocks: Vec<Clock>,
    /// If any of those was estimated, how far they may still be off from each other.
    pub clock_slack_ns: Option<i64>,
    /// For a trace whose steps are not its own marks.
    pub rule: Option<Rule>,
    /// By rank, or empty if all is kept.
    pub trims: Vec<Trim>,
    /// By rank, until when it goes on beyond its trim.
    pub remnants: FxHashMap<u32, i64>,
    /// Whether the job goes on, so that members which a collective lacks are only late.
    pub is_running: bool,
    /// Whether a release before 0.5 has built these events. Their clocks are then set as they were.
    pub was_accepted: bool,
    /// For channels whose sides differ in length, how many of their halves have partners.
    pub limits: FxHashMap<u64, u32>,
    pub fates: Fates,
    pub library: Library,
    /// Ascending. In these, every member counts as having data for every other.
    pub holding: Vec<Series>,
}

impl Reading {
    /// How many of a channel's halves count as having partners.
    pub(super) fn limit(&self, role: Role, channel: u64) -> u32 {
        let may_fill = self.is_running && role.is_of_collective();
        self.limits.get(&channel).filter(|_| !may_fill).map_or(u32::MAX, |&limit| limit)
    }

    /// Whether the members of such collectives take part whatever their shares.
    pub fn holds_all(&self, series: Series) -> bool {
        match series.kind {
            // An empty member that leaves before the root came gets no edge in any case.
            Collective::Bcast | Collective::Scatter => {
                self.library.ignores_empty_shares(series.kind, series.has_request)
            }
            _ => self.holding.binary_search(&series).is_ok(),
        }
    }
}

#[derive(Clone)]
pub(crate) struct Source<'a> {
    pub rank: RankId,
    pub reading: &'a Reading,
    pub next_chunk: u32,
    chunks: &'a dyn Chunks,
    labeller: Option<Labeller>,
    /// In a running job, as it was before the latest call of [`Self::next`].
    pub(super) labeller_before: Option<Labeller>,
    first_start: Option<Nanos>,
    last_end: Nanos,
    step: Step,
    /// The latest step that is not [`Step::NONE`].
    last_step: Option<Step>,
    /// How many of those that its trim counts have been read.
    collectives: u32,
    is_past_trim: bool,
    /// The chunk and the index of the first event that its trim leaves out, or unfinished.
    cut_at: Option<(u32, usize)>,
    /// By request, the first part from there on that names it.
    beyond: Option<FxHashMap<u64, Part>>,
    ended: bool,
}

impl<'a> Source<'a> {
    pub fn new(rank: RankId, reading: &'a Reading, chunks: &'a dyn Chunks) -> Self {
        let (last_end, step) = (Nanos(i64::MIN), Step::NONE);
        let labeller = reading.rule.as_ref().map(|rule| rule.labeller(rank));
        Self {
            rank,
            reading,
            next_chunk: 0,
            chunks,
            labeller,
            labeller_before: None,
            first_start: None,
            last_end,
            step,
            last_step: None,
            collectives: 0,
            is_past_trim: false,
            cut_at: None,
            beyond: None,
            ended: false,
        }
    }

    /// The same rank from its first chunk.
    pub fn rewound(&self) -> Self {
        Self::new(self.rank, self.reading, self.chunks)
    }

    /// The steps that the trace marks in the last chunk, if a rule has taken them away.
    pub(crate) fn erased_steps(&self) -> Option<&[Step]> {
        Some(&self.labeller.as_ref()?.erased[..]).filter(|steps| !steps.is_empty())
    }

    /// Goes on after the chunks up to `place`, unless its trim lies among those.
    pub(super) fn skip_to(&mut self, place: Place, labeller: Option<Labeller>) -> bool {
        (self.next_chunk, self.last_step) = (place.chunks, place.last_step);
        (self.last_end, self.step) = place.last.unwrap_or((self.last_end, self.step));
        let has_same_steps = match (&mut self.labeller, labeller) {
            (Some(own), Some(earlier)) => own.go_on_from(earlier),
            (own, earlier) => own.is_none() && earlier.is_none(),
        };
        has_same_steps
            && self.trim().is_none_or(|trim| match trim {
                Trim::Step(last) => self.last_step.is_none() || self.step <= last,
                Trim::Time(until_ns) => self.last_end.0 <= until_ns,
                Trim::Elapsed(_) | Trim::Collectives { .. } => false,
            })
    }

    pub fn has_ended(&self) -> bool {
        self.ended || self.is_past_trim
    }

    /// Fills `body` with the next chunk, and says whether there was one.
    pub fn next(&mut self, body: &mut ChunkBody) -> Result<bool, BuildError> {
        if self.reading.is_running && !self.ended {
            self.labeller_before.clone_from(&self.labeller);
        }
        let bytes =
            if self.ended { None } else { self.chunks.chunk(self.rank, self.next_chunk)? };
        let Some(bytes) = bytes else {
            self.ended = true;
            return Ok(false);
        };
        body.decode_from(&bytes).map_err(|error| {
            let what =
                format!("has a chunk, number {}, that is unusable: {error}", self.next_chunk);
            let cure = "if a later release wrote it, upgrade the servers, which then build it";
            match error.is_of_later_release() {
                true => BuildError::refused(format!("rank {} {what}", self.rank), cure),
                false => self.refuse(&what),
            }
        })?;
        self.next_chunk += 1;
        if let Some(labeller) = &mut self.labeller {
            labeller.label(body);
        }
        let beyond_steps = if self.is_past_trim { Some(0) } else { self.check_steps(body)? };
        if let Some(index) = beyond_steps.filter(|_| !self.reading.is_running) {
            // What a killed job wrote after its last whole step need not be sound.
            self.end_before(index, body);
            return self.set_clock(body).map(|()| true);
        }
        self.set_clock(body)?;
        if let Some(index) = beyond_steps.or_else(|| self.first_beyond_trim(body)) {
            self.end_before(index, body);
        }
        Ok(true)
    }

    fn first_beyond_trim(&mut self, body: &ChunkBody) -> Option<usize> {
        let after = |until_ns: i64| {
            Some(body.end.partition_point(|end| end.0 <= until_ns)).filter(|&at| at < body.len())
        };
        match self.trim()? {
            Trim::Step(_) => None,
            Trim::Time(until_ns) => after(until_ns),
            Trim::Elapsed(length_ns) => {
                after(self.first_start.get_or_insert(*body.start.first()?).0 + length_ns)
            }
            Trim::Collectives { comm, count } => {
                let comms = trim::collective_comms(body);
                let is_last = |&shape: &u32| {
                    self.collectives += u32::from(comms[shape as usize] == Some(comm));
                    self.collectives == count
                };
                body.shape.iter().position(is_last).map(|last| last + 1)
            }
        }
    }

    /// The part that says whom a receive matched, if that is open where a snapshot ends.
    pub fn matched_beyond_end(&mut self, request: u64) -> Result<Option<Part>, BuildError> {
        let Some((mut number, mut first)) = self.cut_at.filter(|_| self.reading.is_running) else {
            return Ok(None);
        };
        if self.beyond.is_none() {
            let (beyond, mut body) =
                (self.beyond.insert(FxHashMap::default()), ChunkBody::default());
            while let Some(bytes) = self.chunks.chunk(self.rank, number)?
                && body.decode_from(&bytes).is_ok()
            {
                for part in body.events().skip(first).flat_map(|event| event.parts) {
                    part.request.into_iter().for_each(|it| _ = beyond.entry(it).or_insert(*part));
                }
                (number, first) = (number + 1, 0);
            }
        }
        let first = self.beyond.as_ref().and_then(|beyond| beyond.get(&request));
        Ok(first.copied().filter(|part| part.kind == PartKind::Matched))
    }

    fn trim(&self) -> Option<Trim> {
        self.reading.trims.get(self.rank.index()).copied()
    }

    /// Leaves out the event at `index`, and all that follows, but for the remnant.
    fn end_before(&mut self, index: usize, body: &mut ChunkBody) {
        self.is_past_trim = true;
        let until_ns = self.reading.remnants.get(&self.rank.0).copied().unwrap_or(i64::MIN);
        let Some((whole, index)) = remnant::keep_until(until_ns, body, index) else { return };
        (self.cut_at, self.ended) = (Some((self.next_chunk - 1, whole)), true);
        body.shape.truncate(index);
        body.step.truncate(index);
        body.start.truncate(index);
        body.end.truncate(index);
    }

    /// Gives the first event that lies beyond a trim by steps.
    fn check_steps(&mut self, body: &ChunkBody) -> Result<Option<usize>, BuildError> {
        let mut index = 0;
        loop {
            let is_same =
                |steps: &&[Step; 16]| steps.iter().fold(true, |all, &it| all & (it == self.step));
            index += 16 * body.step[index..].as_chunks().0.iter().take_while(is_same).count();
            index += body.step[index..].iter().take_while(|&&step| step == self.step).count();
            let Some(&step) = body.step.get(index) else { break };
            if let Some(last) = self.last_step
                && (self.step == Step::NONE || step < last)
            {
                return Err(
                    self.refuse(&format!("goes on to step {step} after it left step {last}"))
                );
            }
            if matches!(self.trim(), Some(Trim::Step(last)) if step > last) {
                return Ok(Some(index));
            }
            self.step = step;
            self.last_step = if step == Step::NONE { self.last_step } else { Some(step) };
        }
        Ok(None)
    }

    fn set_clock(&mut self, body: &mut ChunkBody) -> Result<(), BuildError> {
        let (Some(&first), Some(&last)) = (body.start.first(), body.end.last()) else {
            return Ok(());
        };
        if first.0 < -MAX_TIME_NS || last.0 > MAX_TIME_NS {
            return Err(self.refuse(&format!("has times beyond {MAX_TIME_NS} ns")));
        }
        match self.reading.clocks.get(self.rank.index()).filter(|clock| !clock.is_exact()) {
            None if first < self.last_end => {
                let text = format!("has an event at {first} ns after one at {} ns", self.last_end);
                return Err(self.refuse(&text));
            }
            None => self.last_end = last,
            Some(clock) => with_newer_instructions(
                #[inline(always)]
                || {
                    clock.convert(&mut body.start);
                    clock.convert(&mut body.end);
                    self.keep_order(body);
                },
            ),
        }
        Ok(())
    }

    /// Moves converted times forward where they would go back, and into their range.
    #[inline(always)]
    fn keep_order(&mut self, ChunkBody { start, end, .. }: &mut ChunkBody) {
        let none_later =
            |a: &[Nanos], b: &[Nanos]| a.iter().zip(b).fold(true, |all, (a, b)| all & (a <= b));
        let (least, last) = (self.last_end.max(Nanos(-MAX_TIME_NS)), end[end.len() - 1]);
        if least <= start[0]
            && last.0 <= MAX_TIME_NS
            && none_later(start, end)
            && none_later(end, &start[1..])
        {
            return self.last_end = last;
        }
        for time in start.iter_mut().zip(end).flat_map(<[_; 2]>::from) {
            self.last_end = self.last_end.max(Nanos(time.0.clamp(-MAX_TIME_NS, MAX_TIME_NS)));
            *time = self.last_end;
        }
    }

    pub fn refuse(&self, what: &str) -> BuildError {
        let cure = "check the tool that wrote the trace, and import it again";
        BuildError::refused(format!("rank {} {what}", self.rank), cure)
    }

    pub fn missing_peer(&self, peer: u32) -> BuildError {
        let (rank, ranks) = (self.rank, self.reading.ranks);
        BuildError::refused(
            format!("ranks are missing: rank {rank} names rank {peer}, and the trace has {ranks}"),
            "import all ranks, or pass --partial to use those that are there",
        )
    }
}
