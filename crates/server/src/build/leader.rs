//! Leads a build: deals its tasks to the servers, and publishes the graph.
//!
//! A task whose server fails goes to another within the same attempt. A new attempt surveys again,
//! and finds in the caches the slices that the old one had not used up.

use std::ops::Range;
use std::sync::Arc;
use std::time::Instant;

use futures::stream::{self, FuturesUnordered};
use futures::{StreamExt, TryStreamExt};
use ripplecast_api::{ApiError, Finding, Health, TraceId, TraceSummary};
use ripplecast_control::{Attempt, Finished, Member};
use ripplecast_graph::{BuildError, Built, Groups, Input, Recipe, StretchReport, StretchSpec};
use ripplecast_graph::{Partners, Survey, SurveySpec, Workers};
use ripplecast_net::Request;
use ripplecast_store::SealedTrace;
use ripplecast_tile::Network;
use ripplecast_trace::{Nanos, RankId, ServerId};

use super::peers::{self, TASK_PATIENCE};
use super::placement::share;
use super::progress::Stage;
use super::ranks::SurveyGroups;
use super::slices::{BINS, Basis, SliceGroups, Sliced};
use super::stretches::RunStretch;
use super::{Graph, Placement, Published, api_error, build_error, encode, find_trace, room, save};
use crate::memory::room_bytes;
use crate::{Server, upgrade};

/// Less work than this is not worth another server.
pub(super) const SERVER_EVENTS: u64 = 250_000;

struct Leader {
    server: Arc<Server>,
    attempt: Attempt,
    trace: TraceId,
    sealed: SealedTrace,
    events: u64,
    placement: Placement,
    sliced: Option<Sliced>,
    /// The first window of each stretch, and the server that should run it.
    builders: Vec<(u32, ServerId)>,
}

pub(super) async fn lead(server: Arc<Server>, attempt: Attempt) -> Result<Finished, ApiError> {
    let trace = find_trace(&server, attempt.job.trace, |trace| !trace.seal.is_empty()).await?;
    room::check(&server, Input::least_bytes(trace.header.ranks)).map_err(api_error)?;
    let sealed = server.open_trace(&trace).await?;
    let input = input(&sealed, &trace).await?;
    let input = Input { accepted: upgrade::accepted(&server.control.catalogue(), &trace), ..input };
    let (placement, sliced, builders) = Default::default();
    let (trace, events) = (trace.id, input.events);
    let mut leader = Leader {
        server: server.clone(),
        attempt,
        trace,
        sealed,
        events,
        placement,
        sliced,
        builders,
    };
    let built = ripplecast_graph::build(&mut leader, &input).await;
    if let Some(sliced) =
        leader.sliced.as_ref().filter(|_| !matches!(built, Err(BuildError::Unavailable(_))))
    {
        let catalogue = server.control.catalogue();
        sliced.basis.forget(&server, catalogue.workers().map(|member| member.id), 0..BINS);
    }
    let built = built.map_err(|error| upgrade::word_failure(api_error(error), input.accepted))?;
    let (summary, sliced) = (summarise(&built), leader.sliced.expect("a build slices"));
    let (plan, placement, seams) = (Arc::new(built.plan), leader.placement, built.seams);
    let then = Some(crate::run::as_recorded(&plan));
    let graph = Graph {
        trace,
        plan,
        summary: summary.clone(),
        placement,
        sliced,
        seams,
        hashes: built.hashes,
    };
    let graph = save(&server, trace, Arc::new(graph)).await?;
    Ok(Finished { result: encode(&Published { summary, graph }), then })
}

async fn input(sealed: &SealedTrace, trace: &ripplecast_control::Trace) -> Result<Input, ApiError> {
    let (header, steps) = (trace.header.clone(), trace.steps.clone());
    let seal = sealed.seal();
    let events = Input::events_of(seal.events, seal.bytes, seal.missing_ranks == 0);
    if seal.missing_ranks == 0 {
        return Ok(Input { header, events, undeclared: Vec::new(), steps, ..Input::default() });
    }
    let manifests =
        stream::iter(0..seal.ranks).map(|rank| sealed.rank(RankId(rank))).buffered(1024);
    let undeclared =
        manifests.try_filter_map(|rank| async move { Ok((!rank.declared).then_some(rank.rank)) });

    Ok(Input {
        header,
        events,
        undeclared: undeclared.try_collect().await?,
        steps,
        ..Input::default()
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
    /// The servers that may take work, in an order of this trace's own, and how many it needs.
    fn servers(&self) -> Result<(Vec<Arc<Member>>, usize), BuildError> {
        let mut servers: Vec<Arc<Member>> =
            self.server.control.catalogue().workers().cloned().collect();
        servers.sort_by_key(|member| {
            (member.id != self.server.id, peers::draw(member.id, self.trace.0))
        });
        match (self.events.div_ceil(SERVER_EVENTS).max(1) as usize).min(servers.len()) {
            0 => Err(BuildError::Unavailable("no server is up".into())),
            count => Ok((servers, count)),
        }
    }

    /// The servers that are to build windows, all of which have the memory for one.
    fn window_builders(&self, recipe: &Recipe) -> Result<Vec<Arc<Member>>, BuildError> {
        let (mut servers, count) = self.servers()?;
        servers.retain(|member| room::fits(member, recipe.window_bytes()));
        servers.truncate(count);
        if servers.is_empty() {
            return Err(room::shortage(&self.server, recipe.window_bytes()));
        }
        Ok(servers)
    }

    /// Deals the groups evenly, each to a server that holds its chunks if one has room.
    fn deal_groups(&self) -> Result<Vec<(ServerId, Vec<u32>)>, BuildError> {
        let ((servers, count), groups) = (self.servers()?, Groups::of(self.sealed.seal().ranks));
        let cores: u32 = servers[..count].iter().map(|member| member.cores).sum();
        let fair = |index: usize| {
            (u64::from(groups.count()) * u64::from(servers[index].cores)).div_ceil(cores.into())
        };
        let (mut dealt, mut rest) = (vec![Vec::new(); servers.len()], Vec::new());
        let load = |dealt: &[Vec<u32>], index: usize| {
            (dealt[index].len() as u64 * 1024) / fair(index).max(1)
        };
        for group in 0..groups.count() {
            let holders = self.sealed.holders(RankId(groups.ranks(group).start));
            let holders = holders.iter().filter_map(|&id| servers.iter().position(|m| m.id == id));
            match holders
                .filter(|&index| load(&dealt, index) < 1024)
                .min_by_key(|&i| load(&dealt, i))
            {
                Some(index) => dealt[index].push(group),
                None => rest.push(group),
            }
        }
        for group in rest {
            let index = (0..count).min_by_key(|&index| load(&dealt, index)).unwrap_or(0);
            dealt[index].push(group);
        }
        let dealt = servers.iter().map(|member| member.id).zip(dealt);
        Ok(dealt.filter(|(_, groups)| !groups.is_empty()).collect())
    }

    /// Runs tasks that have so many pieces in all, and hands `take` each one's index, server and reply as it comes.
    async fn run<R, T>(
        &self,
        (doing, pieces): (&str, u32),
        tasks: &[(ServerId, R)],
        mut take: impl FnMut(usize, ServerId, T),
    ) -> Result<(), BuildError>
    where
        R: Request<Reply = Result<T, BuildError>>,
    {
        let (began, _stage) =
            (Instant::now(), Stage::begin(&self.server, &self.attempt, doing, pieces.into()));
        let mut running = FuturesUnordered::new();
        for (index, (id, request)) in tasks.iter().enumerate() {
            let reply =
                peers::call_any(&self.server, Some(*id), index as u64, request, TASK_PATIENCE);
            running.push(async move { reply.await.map(|(id, reply)| (index, id, reply)) });
        }
        while let Some((index, id, reply)) = running.try_next().await? {
            take(index, id, reply);
        }
        let took_ms = began.elapsed().as_millis() as u64;
        tracing::info!(trace = %self.trace, tasks = tasks.len(), took_ms, "done {doing}");
        Ok(())
    }
}

impl Workers for Leader {
    async fn survey(&mut self, spec: &SurveySpec) -> Result<Survey, BuildError> {
        let (fence, trace, spec) = (self.attempt.fence, self.trace, Arc::new(spec.clone()));
        let task = |(id, groups)| (id, SurveyGroups { fence, trace, spec: spec.clone(), groups });
        let tasks: Vec<_> = self.deal_groups()?.into_iter().map(task).collect();
        let mut all = Survey::default();
        let groups = Groups::of(self.sealed.seal().ranks).count();
        self.run(("reading the ranks", groups), &tasks, |_, _, survey| all.merge(survey)).await?;
        Ok(all)
    }

    async fn slice(
        &mut self,
        recipe: &Arc<Recipe>,
    ) -> Result<(Vec<Range<u32>>, Partners), BuildError> {
        self.window_builders(recipe)?;
        let saved = save(&self.server, self.trace, recipe.clone()).await.map_err(build_error)?;
        let (fence, basis) = (self.attempt.fence, Basis { trace: self.trace, recipe: saved });
        let task = |(id, groups)| (id, SliceGroups { fence, basis, groups });
        let tasks: Vec<_> = self.deal_groups()?.into_iter().map(task).collect();
        let mut slicers = vec![self.server.id; recipe.groups().count() as usize];
        let mut partners = Partners::default();
        let take = |index: usize, id, found| {
            partners.merge(found);
            tasks[index].1.groups.iter().for_each(|&group| slicers[group as usize] = id)
        };
        self.run(("numbering messages", recipe.groups().count()), &tasks, take).await?;
        self.sliced = Some(Sliced { basis, slicers: slicers.into() });

        let (servers, count) = self.servers()?;
        self.placement = Placement::new(recipe, &servers, count);
        let builders = self.window_builders(recipe)?;
        let at_once = |member: &Arc<Member>| {
            let room_bytes = room_bytes(member.memory_bytes);
            vec![
                member.id;
                recipe.stretches_at_once(member.cores, room_bytes, builders.len()) as usize
            ]
        };
        let seats: Vec<_> = builders.iter().flat_map(at_once).collect();
        let stretches = seats.len().min(recipe.windows().div_ceil(2) as usize);
        let windows: Vec<_> =
            (0..stretches).map(|index| share(recipe.windows(), stretches, index)).collect();
        let builder = |(index, windows): (usize, &Range<u32>)| {
            (windows.start, seats[index * seats.len() / stretches])
        };
        self.builders = windows.iter().enumerate().map(builder).collect();
        Ok((windows, partners))
    }

    async fn stretch(
        &mut self,
        _: &Arc<Recipe>,
        network: &Network,
        specs: Vec<StretchSpec>,
    ) -> Result<Vec<StretchReport>, BuildError> {
        let task = |spec: StretchSpec| {
            let seat = self.builders.partition_point(|&(first, _)| first < spec.windows.start);
            let (fence, placement) = (self.attempt.fence, self.placement.around(&spec.windows));
            let sliced = self.sliced.clone().expect("slicing comes first");
            (
                self.builders[seat].1,
                RunStretch { fence, sliced, network: *network, spec, placement },
            )
        };
        let windows = specs.iter().map(|spec| spec.windows.len() as u32).sum();
        let tasks: Vec<_> = specs.into_iter().map(task).collect();
        let mut reports = vec![StretchReport::default(); tasks.len()];
        self.run(("matching messages", windows), &tasks, |index, _, report| {
            reports[index] = report
        })
        .await?;
        Ok(reports)
    }

    async fn compute<T: Send + 'static>(&mut self, work: impl FnOnce() -> T + Send + 'static) -> T {
        self.server.compute(work).await
    }
}
