//! One attempt at a build: turns its stages into tasks for the scheduler, and publishes the graph.
//!
//! It holds nothing that the workers do not. A new attempt goes through the same stages, and
//! [recalls](super::recall) the tasks that are done.

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;
use std::time::Instant;

use futures::future::OptionFuture;
use futures::{StreamExt, TryStreamExt, stream};
use ripplecast_api::{ApiError, Finding, Health, TraceId, TraceSummary};
use ripplecast_control::{Attempt, Finished, Member};
use ripplecast_graph::{
    BuildError, Built, Chunks, Groups, Input, Recipe, StretchReport, StretchSpec,
};
use ripplecast_graph::{Partners, Survey, SurveySpec, Workers};
use ripplecast_store::{Owner, SealedTrace};
use ripplecast_tile::LinkCosts;
use ripplecast_trace::{Nanos, RankId, ServerId};

use super::crowd::Crowd;
use super::finish::{Finish, finish};
use super::gather::Sliced;
use super::pass::{Pass, Seat, SetAside, Tasks};
use super::recall::{Roster, Rosters, StageKey};
use super::rest::Rest;
use super::slices::Basis;
use super::stages::{Matching, Reading};
use super::tasks::{self, Collect, Collected, Inputs, StageId};
use super::usage::Meter;
use super::{Graph, Placement, Published, api_error, build_error, encode, find_trace, save};
use super::{deal, earlier, peers, ranks, room};
use crate::memory::room_bytes;
use crate::{Server, upgrade};

/// Surveys that could not be collected are made again so often at most.
const MAX_COLLECTIONS: usize = 6;
/// The surveys of so many ranks take the leader a while, so it collects most of them while the last are made.
const EARLY_COLLECTION_RANKS: u32 = 8192;
/// Less work than this is not worth another server.
pub(crate) const SERVER_EVENTS: u64 = 250_000;
/// From this size on, a build's leader takes no tasks, so that its core is free and its loss loses nothing.
/// In a large build it does read the chunks that it holds.
const SPARE_LEADER_FROM: usize = 32;
/// However busy the cluster is, a build that goes on from a snapshot may have a seat for so many.
const MOST_SEAT_WINDOWS: usize = 8;
/// Matching a window of so many events takes a core about half a second.
const LONG_WINDOW_EVENTS: u64 = 1 << 20;

struct Leader {
    server: Arc<Server>,
    attempt: Attempt,
    trace: TraceId,
    sealed: SealedTrace,
    events: u64,
    crowd: Crowd,
    is_snapshot: bool,
    /// The latest.
    stage: StageId,
    set_aside: SetAside,
    rosters: Rosters,
    placement: Placement,
    rest: Rest,
    sliced: Option<Sliced>,
    /// The trace that has the job's chunks.
    job: TraceId,
    /// The snapshot that it goes on from.
    earlier: Option<Arc<Graph>>,
    /// The first window of each stretch, and the server that should build it.
    builders: Vec<(u32, ServerId)>,
}

pub(super) async fn lead(server: Arc<Server>, attempt: Attempt) -> Result<Finished, ApiError> {
    let trace = find_trace(&server, attempt.job.trace, |trace| !trace.seal.is_empty()).await?;
    room::check(&server, Input::least_bytes(trace.header.ranks)).map_err(api_error)?;
    let sealed = server.open_trace(&trace).await?;
    let (input, seal) = (input(&sealed, &trace).await?, *sealed.seal());
    let mut input = upgrade::as_built_before(&server.control.catalogue(), &trace, input);
    input.tuning.window_events =
        server.config.window_rank_calls.map(|calls| calls * u64::from(trace.header.ranks));
    (input.id, input.tuning.lead_in_ns) = (trace.id.0, server.config.lead_in_ns);
    let (job, earlier);
    (job, (earlier, input.earlier)) =
        (trace.chunks_of, earlier::find(&server, &trace).await.unzip());
    let (placement, sliced, builders, set_aside) = Default::default();
    let stage = StageId { fence: attempt.fence, number: 0, key: StageKey::of(&()) };
    let (trace, events) = (trace.id, input.events);
    let mut leader = Leader {
        server: server.clone(),
        rosters: Rosters::of(&server, &attempt),
        attempt,
        trace,
        sealed,
        events,
        crowd: Crowd::on(&server),
        is_snapshot: input.is_snapshot,
        stage,
        set_aside,
        placement,
        rest: Rest::Now,
        sliced,
        builders,
        job,
        earlier,
    };
    let built = ripplecast_graph::build(&mut leader, &input).await;
    let rest = leader.rest;
    let mut involved = BTreeSet::from_iter(leader.sliced.iter().flat_map(|it| it.slicers.to_vec()));
    let placements = leader.earlier.iter().map(|it| &it.placement).chain([&leader.placement]);
    let cells = placements.flat_map(|it| &it.rows).flat_map(|row| &row.cells);
    involved.extend(cells.flat_map(|cell| &cell.holders));
    let tell = |basis: Basis, rest: Rest| {
        let servers = Vec::from_iter(involved.iter().copied());
        let spent = (job, earlier::spent_generations(&server.control.catalogue(), job, basis));
        let told = finish(server.clone(), Finish { basis, rest, spent, servers });
        server.spawn(async { _ = told.await });
    };
    if let Some(sliced) = &leader.sliced
        && built.as_ref().is_err_and(|error| !peers::is_transient(error))
    {
        tell(sliced.basis, Rest::Now);
    }
    let built = built.map_err(|error| upgrade::word_failure(api_error(error), input.accepted))?;
    let (summary, sliced) = (summarise(&built), leader.sliced.expect("a build slices"));
    let (plan, placement, seams) = (Arc::new(built.plan), leader.placement, built.seams);
    let mut run = crate::run::as_recorded(&plan);
    let taken_over = plan.windows[..built.recipe.new_windows().start as usize].iter();
    run.needs.events = run.needs.events.saturating_sub(taken_over.map(|it| it.events).sum());
    let progress = match built.progress {
        Some(progress) => {
            let bytes = super::blocking(move || encode(&progress)).await;
            Some(server.store.put(Owner::Trace(trace.0), bytes).await?)
        }
        None => None,
    };
    let graph = Graph {
        derived: None,
        progress,
        earlier: leader
            .earlier
            .map(|it| (it.trace, built.recipe.new_windows().start))
            .filter(|it| it.1 > 0),
        trace,
        plan,
        summary: summary.clone(),
        placement,
        rest,
        sliced,
        seams,
        hashes: built.hashes,
    };
    let basis = graph.sliced.basis;
    let graph = save(&server, seal, trace, Arc::new(graph)).await?;
    tell(basis, rest);
    Ok(Finished { result: encode(&Published { summary, graph }), then: Some(run) })
}

async fn input(sealed: &SealedTrace, trace: &ripplecast_control::Trace) -> Result<Input, ApiError> {
    let (header, steps) = (trace.header.clone(), trace.steps.clone());
    let seal = sealed.seal();
    let events = Input::events_of(seal.events, seal.bytes, seal.missing_ranks == 0);
    let is_restepped = trace.is_restepped();
    let whole = Input { header, events, steps, is_restepped, ..Input::default() };
    if seal.missing_ranks == 0 {
        return Ok(whole);
    }
    let if_undeclared = |rank| async move {
        // Reading every manifest of a running job would take seconds.
        if seal.missing_ranks == seal.ranks {
            return Ok(Some(rank));
        }
        sealed.count(rank).await.map(|(_, is_declared)| (!is_declared).then_some(rank))
    };
    let ranks = stream::iter(0..seal.ranks).map(RankId).map(if_undeclared).buffered(1024);
    let undeclared = ranks.try_filter_map(|rank| std::future::ready(Ok(rank)));

    Ok(Input {
        undeclared: undeclared.try_collect().await?,
        is_snapshot: trace.snapshot.is_some(),
        ..whole
    })
}

fn summarise(Built { plan, report, .. }: &Built) -> TraceSummary {
    let finding = |found: &ripplecast_graph::Finding| {
        let ripplecast_graph::Finding { name, count, text, affects_answers } = found.clone();
        Finding { name, count, text, affects_answers }
    };
    TraceSummary {
        nodes: plan.nodes.len() as u32,
        events: plan.events(),
        steps: plan.main_group().steps.len() as u32,
        first_step: plan.main_group().steps.first().copied(),
        last_step: plan.main_group().steps.last().copied(),
        steps_from: report.steps_from.clone(),
        total_ns: plan.windows.last().map_or(Nanos::ZERO, |window| window.end),
        partial: report.partial.clone(),
        health: Health {
            messages: report.messages,
            unmatched: report.unmatched,
            repaired: report.repaired,
            findings: report.findings.iter().map(finding).collect(),
            costs: plan.evidence.clone(),
        },
    }
}

impl Leader {
    fn able_servers(&self) -> Vec<Arc<Member>> {
        let job = &self.attempt.job;
        room::with_disk(&self.server.control.catalogue(), job.needs.disk_bytes, job.attempt)
    }

    /// Whether the build is limited by the work of these servers, and not by its round trips.
    fn is_large(&self, servers: &[Arc<Member>]) -> bool {
        let cores: u64 = servers.iter().map(|member| u64::from(member.cores)).sum();
        self.events / cores.max(1) >= self.server.config.large_build_events
    }

    /// The servers that may take work now, in an order of this trace's own.
    fn servers(&self) -> Vec<Arc<Member>> {
        let mut servers = self.able_servers();
        // A crowd of builds has few leaders.
        let is_first = |id| id == self.server.id && self.crowd.is_none();
        servers.sort_by_key(|member| (!is_first(member.id), peers::draw(member.id, self.job.0)));
        if servers.len().min(self.servers_wanted()) >= SPARE_LEADER_FROM {
            servers.retain(|member| member.id != self.server.id);
        }
        servers
    }

    fn servers_wanted(&self) -> usize {
        let each = self.crowd.server_events(self.server.config.server_events);
        self.events.div_ceil(each).max(1) as usize
    }

    /// The servers that tasks are dealt to, and how many of them the trace needs.
    fn roster(&mut self, roster: Roster) -> Result<(Vec<Arc<Member>>, usize), BuildError> {
        let mut servers = self.servers();
        // Otherwise the two other holders of its chunks would each read half as much again, and all would wait.
        if matches!(roster, Roster::Readers)
            && self.earlier.is_none()
            && self.is_large(&servers)
            && servers.iter().all(|member| member.id != self.server.id)
        {
            servers.extend(self.able_servers().into_iter().filter(|it| it.id == self.server.id));
        }
        let servers = self.rosters.get(&self.server, roster, servers);
        match self.servers_wanted().min(servers.len()) {
            0 => Err(BuildError::Unavailable("no server is up".into())),
            count => Ok((servers, count)),
        }
    }

    /// The servers that have the memory to build a window, and how many of them are to do so.
    fn window_builders(
        &self,
        recipe: &Recipe,
        mut servers: Vec<Arc<Member>>,
    ) -> Result<(Vec<Arc<Member>>, usize), BuildError> {
        let fits = |member: &Arc<Member>| room::fits(member, recipe.window_bytes());
        servers.retain(fits);
        if servers.is_empty() && self.server.control.catalogue().workers().any(fits) {
            servers
                .extend(self.server.control.catalogue().workers().filter(|it| fits(it)).cloned());
        }
        match self.servers_wanted().min(servers.len()) {
            0 => Err(room::shortage(&self.server, recipe.window_bytes())),
            count => Ok((servers, count)),
        }
    }

    /// Begins a stage that reads every group.
    fn read(&mut self, inputs: Inputs) -> Result<(Reading, Vec<Seat>), BuildError> {
        let ((servers, count), groups) =
            (self.roster(Roster::Readers)?, Groups::of(self.sealed.seal().ranks));
        let holders = self.sealed.holders_if_up(servers.iter().map(|member| member.id));
        let holders = |group| holders(RankId(groups.ranks(group).start));
        let is_brief = match &inputs {
            Inputs::Survey { spec, .. } => spec.is_of_lead_in() || spec.resumes().is_some(),
            Inputs::Slice { recipe, .. } => recipe.first_new_block() > 0,
            Inputs::Match { .. } => false,
        };
        let (tasks, seats) =
            deal::groups((0..groups.count()).map(holders), (&servers, count), is_brief);
        self.begin(StageKey::of(&(&inputs, &tasks)), inputs)?;
        Ok((Reading::new(tasks), seats))
    }

    fn begin(&mut self, key: StageKey, inputs: Inputs) -> Result<(), BuildError> {
        self.stage = StageId { number: self.stage.number + 1, key, ..self.stage };
        tasks::begin(&self.server, self.stage, inputs)
    }

    /// Runs the tasks that are not `done`. Any of the `able` may stand in for a seat.
    async fn run(
        &mut self,
        doing: &str,
        (seats, able): (Vec<Seat>, &[Arc<Member>]),
        tasks: &mut impl Tasks,
        done: &[u32],
    ) -> Result<(), BuildError> {
        let mut spares = Vec::from_iter(able.iter().map(|member| member.id));
        spares.retain(|&id| seats.iter().all(|seat| seat.server != id));
        let Self { server, attempt, stage, events, set_aside, .. } = self;
        Pass { server, attempt, stage: *stage, doing, events: *events, seats, spares, set_aside }
            .run(tasks, done)
            .await
    }
}

impl Workers for Leader {
    async fn read_first_rank<T: Send + 'static>(
        &mut self,
        work: impl FnOnce(&dyn Chunks) -> Result<T, BuildError> + Send + 'static,
    ) -> Result<T, BuildError> {
        ranks::read(&self.server, &self.sealed, (0..1, None), work).await
    }

    async fn survey(&mut self, spec: &SurveySpec) -> Result<Survey, BuildError> {
        let inputs = Inputs::Survey { trace: self.trace, spec: Arc::new(spec.clone()) };
        let ((mut reading, seats), mut all) = (self.read(inputs)?, Collected::default());
        for _ in 0..MAX_COLLECTIONS {
            let servers = self.servers();
            let (server, stage) = (self.server.clone(), self.stage);
            let collect = |shares, is_last| {
                tasks::collect(server.clone(), Collect { stage, shares, is_last })
            };
            let is_wide = self.sealed.seal().ranks >= EARLY_COLLECTION_RANKS;
            let early_shares = (is_wide && all.tasks.is_empty()).then(|| reading.early_shares());
            let early = async {
                match OptionFuture::from(early_shares).await {
                    Some(Ok(shares)) => collect(shares, false).await,
                    _ => Ok(Collected::default()),
                }
            };
            let run = async {
                let seats = (seats.clone(), &servers[..]);
                self.run("reading the ranks", seats, &mut reading, &all.tasks).await?;
                reading.end();
                Ok(())
            };
            let ((), early) = tokio::try_join!(run, early)?;
            all.merge(early);
            all.tasks.sort_unstable();
            let mut shares = std::mem::take(&mut reading.shares);
            for tasks in shares.values_mut() {
                tasks.retain(|task| all.tasks.binary_search(task).is_err());
            }
            all.merge(collect(shares.clone(), true).await?);
            if all.tasks.len() == reading.groups.len() {
                return Ok(all.survey);
            }
            all.tasks.sort_unstable();
            for (server, tasks) in shares {
                if tasks.first().is_some_and(|task| all.tasks.binary_search(task).is_err()) {
                    tracing::info!(%server, "its survey did not arrive, and is made again");
                    self.set_aside.add(server);
                }
            }
        }
        Err(BuildError::Unavailable("the servers' surveys do not arrive".into()))
    }

    async fn slice(
        &mut self,
        recipe: &Arc<Recipe>,
    ) -> Result<(Vec<Range<u32>>, Partners), BuildError> {
        self.window_builders(recipe, self.servers())?;
        let saved = save(&self.server, *self.sealed.seal(), self.trace, recipe.clone())
            .await
            .map_err(build_error)?;
        let shared = recipe
            .reuse
            .map(|reuse| earlier::shared((self.job, self.trace), self.earlier.as_deref(), reuse));
        let (basis, began) = (Basis { trace: self.trace, recipe: saved, shared }, Instant::now());
        let (mut reading, seats) = self.read(Inputs::Slice { basis, recipe: recipe.clone() })?;
        self.run("numbering messages", (seats, &self.servers()), &mut reading, &[]).await?;
        self.sliced =
            Some(Sliced { basis, slicers: reading.readers().into(), took: began.elapsed() });

        let (servers, count) = self.roster(Roster::Builders)?;
        let new = recipe.new_windows();
        let before = self.earlier.as_ref().filter(|_| new.start > 0).map(|it| &it.placement);
        if before.is_some() {
            tracing::info!(trace = %self.trace, windows = ?new, "going on from a snapshot");
        }
        // Later snapshots rest on shared tiles, and nothing copies those of a temporary one.
        let waits = self.is_large(&servers[..count]) && shared.is_none() && count > 1;
        self.rest = if waits { Rest::Later } else { Rest::Now };
        self.placement = match shared {
            Some(_) => Placement::growing(before, recipe, &servers, count),
            None => Placement::new(recipe, (&servers, count), self.rest),
        };
        let (builders, count) = self.window_builders(recipe, servers)?;
        let at_once = |member: &Arc<Member>| {
            let room_bytes = room_bytes(member.memory_bytes);
            vec![member.id; recipe.stretches_at_once(member.cores, room_bytes, count) as usize]
        };
        let mut seats = Vec::from_iter(builders[..count].iter().flat_map(at_once));
        // A second window is cheap beside a seat's warm-up. But at the end of a wide job, its user waits for it.
        let is_wide = recipe.window_events() >= LONG_WINDOW_EVENTS;
        let is_awaited = is_wide && !self.is_snapshot;
        let fewest = if is_awaited { 1 } else { 2 };
        let wanted = new.len().div_ceil(fewest);
        if new.start > 0 && is_wide && wanted <= count {
            // The job's last snapshot may still be building, and no server has the memory for both.
            let first = if is_awaited { count - wanted } else { 0 };
            seats = builders[first..][..wanted].iter().map(|member| member.id).collect();
        } else if new.start > 0 && !is_awaited {
            // A seat's first window costs several later ones, so builds side by side share the seats out.
            let share = seats.len().div_ceil(self.server.control.catalogue().running_jobs().max(1));
            seats.truncate(share.max(new.len().div_ceil(MOST_SEAT_WINDOWS)));
        }
        let runs = Some(&self.placement).filter(|_| waits).and_then(|it| deal::as_held(it, &seats));
        let runs = runs.unwrap_or_else(|| deal::evenly(0..new.len() as u32, &seats, fewest));
        let (windows, firsts) = deal::windows(&runs);
        self.builders = firsts.into_iter().map(|(first, id)| (new.start + first, id)).collect();
        let windows =
            windows.into_iter().map(|own| new.start + own.start..new.start + own.end).collect();
        Ok((windows, reading.partners))
    }

    async fn stretch(
        &mut self,
        recipe: &Arc<Recipe>,
        network: &LinkCosts,
        specs: Vec<StretchSpec>,
    ) -> Result<Vec<StretchReport>, BuildError> {
        let sliced = self.sliced.clone().expect("slicing comes first");
        let key = StageKey::of(&(sliced.basis, network, &specs, &self.placement, self.rest));
        self.begin(key, Inputs::Match { sliced, network: network.clone().into() })?;
        let before = |window| specs.partition_point(|spec| spec.windows.start < window) as u32;
        let ends = self.builders.iter().skip(1).map(|&(first, _)| first).chain([u32::MAX]);
        let seat = |(&(first, server), end)| Seat::new(server, before(first)..before(end));
        let seats = self.builders.iter().zip(ends).map(seat).collect();
        let (able, _) = self.window_builders(recipe, self.servers())?;
        let cores = able.iter().map(|member| member.cores).fold(1, u32::max);
        let mut matching = Matching::new(recipe, specs, self.placement.clone(), self.rest, cores);
        self.run("matching messages", (seats, &able), &mut matching, &[]).await?;
        Ok(matching.reports())
    }

    async fn compute<T: Send + 'static>(&mut self, work: impl FnOnce() -> T + Send + 'static) -> T {
        let _meter = Meter::start(&self.server.net, std::any::type_name_of_val(&work));
        self.server.compute(work).await
    }
}
