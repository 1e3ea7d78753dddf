//! Drives the partitions of a task within one process, in rounds.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex, MutexGuard};

use bytes::Bytes;
use rayon::prelude::*;
use ripplecast_tile::{Decoder, End, GraphPlan, ShardId, Tile, WindowId};

use crate::detail::Structures;
use crate::reshape::{Cache, Plans, Recording, Reshape, Reshaped, Reshaper};
use crate::{
    Calibration, Checkpoint, Frame, Model, Outline, Output, Partition, Poll, Protocol, Read,
    Replayer, Scenario, SimError, Source, Task, Totals, Traffic, Variants, Workspace, partition,
};

/// For the changed graphs of a [`MemoryGraph`].
const RESHAPED_BYTES: usize = 1 << 30;
const SURVEY_PARTS: u32 = 4;

type Kept = BTreeMap<WindowId, Checkpoint>;

/// What finished tasks leave to later ones, so that those need not decode or allocate it again.
#[derive(Debug, Default)]
pub struct Workspaces {
    all: Mutex<Vec<Workspace>>,
    pub(crate) structures: Arc<Structures>,
}

impl Workspaces {
    /// The same as [`Tile::decode`], and quicker where tiles repeat their structure.
    pub fn decode(&self, tile: &Bytes) -> Result<Tile, SimError> {
        Ok(self.structures.detail(Decoder::default().program(ShardId(0), tile)?, tile)?.tile)
    }

    fn lock(&self) -> MutexGuard<'_, Vec<Workspace>> {
        self.all.lock().expect("nothing panics with it")
    }
}

/// Runs a task to its end on rayon's current pool. Also returns the checkpoints that it made.
pub fn run_task(
    model: &Arc<Model>,
    task: Task,
    start: Option<&Checkpoint>,
    source: &dyn Source,
) -> Result<(Output, Kept), SimError> {
    run_task_in(&Workspaces::default(), (model, task), start, source)
}

pub(crate) fn run_task_in(
    workspaces: &Workspaces,
    (model, task): (&Arc<Model>, Task),
    start: Option<&Checkpoint>,
    source: &dyn Source,
) -> Result<(Output, Kept), SimError> {
    model.measure_mends_from(source)?;
    let model = &model.balanced_in(&task.windows, &|read| source.read(read))?;
    let task = Arc::new(task);
    let mut members: Vec<(Box<dyn Partition>, Poll)> = (0..task.partitions())
        .map(|index| Ok((partition(model, &task, index, start)?, Poll::Worked)))
        .collect::<Result<_, SimError>>()?;
    for (member, _) in members.iter_mut().rev() {
        member.swap_workspace(&mut workspaces.lock().pop().unwrap_or_default());
    }
    let mut kept = Kept::new();
    while members.iter().any(|(_, poll)| *poll != Poll::Done) {
        let turn = |(member, poll): &mut (Box<dyn Partition>, Poll)| {
            while *poll == Poll::Worked {
                *poll = member.advance()?;
            }
            Ok(member.poll_frames(*poll == Poll::Idle))
        };
        // Waking the pool costs more than a short turn, and a serial chain has thousands.
        let can_work = members.iter().filter(|(_, poll)| *poll == Poll::Worked).count();
        let together = if can_work > 1 { 1 } else { members.len() };
        let turns = members.par_iter_mut().with_min_len(together).map(turn);
        let sent: Vec<Vec<(u32, Frame)>> = turns.collect::<Result<_, SimError>>()?;
        // A source may block, so it is asked from this thread, and not from the pool's.
        let needs = members
            .iter()
            .flat_map(|(_, poll)| if let Poll::Needs(reads) = poll { &reads[..] } else { &[] });
        let mut tiles = read_all(source, needs)?.into_iter();
        for (member, poll) in &mut members {
            while let Some((window, part)) = member.poll_checkpoint() {
                match kept.get_mut(&window) {
                    Some(whole) => whole.merge(part),
                    None => _ = kept.insert(window, part),
                }
            }
            if let Poll::Needs(reads) = poll {
                let count = reads.iter().map(|read| read.shards.len()).sum();
                member.handle_tiles(tiles.by_ref().take(count).collect())?;
                *poll = Poll::Worked;
            }
        }
        for (to, frame) in sent.into_iter().flatten() {
            let (member, poll) = &mut members[to as usize];
            member.handle_frame(frame)?;
            if *poll == Poll::Idle {
                *poll = Poll::Worked;
            }
        }
        let stuck = |(_, poll): &(_, Poll)| matches!(poll, Poll::Idle | Poll::Done);
        if members.iter().all(stuck) && members.iter().any(|(_, poll)| *poll == Poll::Idle) {
            return Err(SimError::Inconsistent("the graph has a cycle"));
        }
    }
    for (member, _) in &mut members {
        let mut workspace = Workspace::default();
        member.swap_workspace(&mut workspace);
        workspaces.lock().push(workspace);
    }
    let outputs = members.into_par_iter().map(|(member, _)| member.finish()).collect();
    Ok((Output::merge(outputs), kept))
}

/// Runs a partition that has every shard to its end.
pub fn run_alone(
    mut partition: Box<dyn Partition>,
    source: &dyn Source,
) -> Result<Output, SimError> {
    loop {
        match partition.advance()? {
            Poll::Worked => {}
            Poll::Needs(reads) => partition.handle_tiles(read_all(source, reads.iter())?)?,
            Poll::Idle => return Err(SimError::Inconsistent("the graph has a cycle")),
            Poll::Done => return Ok(partition.finish()),
        }
    }
}

/// Reads that follow each other go to the source as one.
fn read_all<'a>(
    source: &dyn Source,
    reads: impl Iterator<Item = &'a Read>,
) -> Result<Vec<Bytes>, SimError> {
    let mut joined = Vec::<Read>::new();
    for read in reads {
        match joined.last_mut() {
            Some(last)
                if (last.window, last.part, last.shards.end)
                    == (read.window, read.part, read.shards.start) =>
            {
                last.shards.end = read.shards.end;
            }
            _ => joined.push(read.clone()),
        }
    }
    Ok(joined.iter().map(|read| source.read(read)).collect::<Result<Vec<_>, _>>()?.concat())
}

/// A small graph held in memory, for tests and tools.
#[derive(Clone, Debug)]
pub struct MemoryGraph {
    pub plan: Arc<GraphPlan>,
    /// By window, then by shard.
    tiles: Arc<Vec<Vec<Bytes>>>,
    checkpoints: Arc<Kept>,
    /// If the tiles are only those from which its own are made.
    reshaped: Option<Arc<Reshaped>>,
}

/// A run of a [`MemoryGraph`].
#[derive(Clone)]
pub struct LocalRun {
    /// One for each variant.
    pub outlines: Vec<Outline>,
    /// The first variant at the ends of its range, if it has one.
    pub range: Option<[Outline; 2]>,
    pub totals: Totals,
    pub traffic: Traffic,
    pub replayer: Replayer,
}

impl MemoryGraph {
    /// Takes the tiles by window, then by shard.
    pub fn encoded(plan: GraphPlan, tiles: Vec<Vec<Bytes>>) -> Self {
        let (checkpoints, reshaped) = Default::default();
        Self { plan: Arc::new(plan), tiles: Arc::new(tiles), checkpoints, reshaped }
    }

    /// It is surveyed in several parts, as on a cluster.
    fn reshaped(
        &self,
        reshape: &Reshape,
        recording: &Recording,
        likeliest: Option<&Reshaped>,
    ) -> Result<Self, SimError> {
        let count = self.plan.windows.len() as u32;
        let reshaper = Reshaper::new(recording.clone(), reshape, likeliest)?;
        let parts =
            (0..SURVEY_PARTS).map(|at| count * at / SURVEY_PARTS..count * (at + 1) / SURVEY_PARTS);
        let parts = Vec::from_iter(parts.filter(|own| !own.is_empty()));
        let survey = reshaper.survey_alone(&parts, &|read| self.read(read))?;
        let reshaped = Arc::new(reshaper.finish(Arc::new(survey))?);
        Ok(Self { plan: reshaped.plan().clone(), reshaped: Some(reshaped), ..self.clone() })
    }

    pub fn run(
        &self,
        scenario: &Scenario,
        partitions: u32,
        protocol: Protocol,
    ) -> Result<LocalRun, SimError> {
        let mut outlines = Vec::new();
        let mut first = None;
        let plan = match Calibration::matters(&self.plan, scenario) {
            true => Calibration::of(&self.plan, self)?.applied_to(&self.plan),
            false => self.plan.clone(),
        };
        let (mut plans, mut graphs) = (Plans::from(&plan), Vec::new());
        let recording = std::cell::LazyCell::new(|| {
            let pool = rayon::ThreadPoolBuilder::new().num_threads(rayon::current_num_threads());
            let workshop = Arc::new(pool.build().expect("threads can be started"));
            let (plan, cache) = (self.plan.clone(), Arc::new(Cache::new(RESHAPED_BYTES)));
            Recording { plan, key: 0, topology: None, cache, workshop }
        });
        for reshape in Reshape::all_of(scenario)? {
            let likeliest = self.reshaped(&reshape, &recording, None)?;
            let own = likeliest.reshaped.as_deref();
            for end in End::ALL.into_iter().filter(|&end| own.is_some_and(|it| it.has_end(end))) {
                let reshape = reshape.at(Some(end));
                graphs.push((self.reshaped(&reshape, &recording, own)?, reshape));
            }
            graphs.push((likeliest, reshape));
        }
        plans.reshaped.extend(graphs.iter().map(|(graph, own)| (own.clone(), graph.plan.clone())));
        let graph_of = |plan| {
            let own = graphs.iter().map(|own| &own.0).find(|it| Arc::ptr_eq(&it.plan, &plan));
            own.unwrap_or(self)
        };
        let ends = Model::ends(plans.clone(), scenario)?;
        let plan = plans.of(&scenario.first_variant()?, None).clone();
        for model in Model::each_pass(plans, scenario, protocol.variants(), &ends)? {
            let model = Arc::new(model?);
            let windows = 0..self.plan.windows.len() as u32;
            let task = Task { protocol, ..Task::new(&model, windows, partitions) };
            let (output, kept) = run_task(&model, task, None, graph_of(model.plan().clone()))?;
            for tally in &output.tallies {
                outlines.push(Outline::join(&model, tally)?);
            }
            first.get_or_insert((output, kept));
        }
        let (Output { totals, traffic, .. }, kept) = first.expect("a scenario has a variant");
        let source =
            Arc::new(Self { checkpoints: Arc::new(kept), ..graph_of(plan.clone()).clone() });
        let outline = Arc::new(outlines[0].clone());
        let replayer = Replayer::new(plan, scenario, outline, source)?;
        let count = scenario.variant_count();
        let at = |end| ends.iter().position(|&own| own == end).map_or(0, |at| (at + 1) * count);
        let range = (!ends.is_empty()).then(|| End::ALL.map(|end| outlines[at(end)].clone()));
        outlines.truncate(count);
        Ok(LocalRun { outlines, range, totals, traffic, replayer })
    }
}

impl MemoryGraph {
    fn stored(&self, Read { window, shards, part }: &Read) -> Result<Vec<Bytes>, SimError> {
        let tiles = self
            .tiles
            .get(window.index())
            .and_then(|all| all.get(shards.start as usize..shards.end as usize));
        let cut = |tile: &Bytes| Ok(tile.slice(..part.end(tile)?));
        tiles.ok_or(SimError::Inconsistent("no such tile"))?.iter().map(cut).collect()
    }
}

impl Source for MemoryGraph {
    fn read(&self, read: &Read) -> Result<Vec<Bytes>, SimError> {
        match &self.reshaped {
            Some(reshaped) => reshaped.read(read, &|read| self.stored(read)),
            None => self.stored(read),
        }
    }

    fn checkpoint(&self, window: WindowId) -> Option<Checkpoint> {
        self.checkpoints.get(&window).cloned()
    }
}
