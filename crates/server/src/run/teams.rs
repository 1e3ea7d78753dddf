//! Spreads a pass over a large cluster in two levels, so that no server talks to all the others.
//!
//! The run's leader gives each **team** the segments whose tiles it holds. The team's head schedules
//! them as a leader would, and sends the results on in batches. One head at a time has a team's
//! windows, and what an earlier one sends is ignored, so each window is accepted once.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use futures::stream::FuturesUnordered;
use futures::{StreamExt, TryFutureExt};
use parking_lot::Mutex;
use ripplecast_api::{ApiError, RunId};
use ripplecast_net::{Frame, Request};
use ripplecast_schedule::{Backoff, Limits, Link};
use ripplecast_sim::Model;
use ripplecast_trace::ServerId;
use serde::{Deserialize, Serialize};
use tokio::sync::mpsc;
use tokio::time::timeout;
use tokio_util::sync::CancellationToken;

use super::leader::{Leader, Role, Shared};
use super::member;
use super::messages::{Address, Failure, Terms};
use super::pass;
use super::planner::Shape;
use super::record::{Stretch, Sums, TaskId};
use super::results::Results;
use super::rounds::{Chain, Trial};
use super::work::Work;
use crate::Server;
use crate::build::Placement;
use crate::calls::Until;

/// What a head has not yet sent is lost with it.
const NEWS_EVERY: Duration = Duration::from_millis(250);
const NEWS_TIMEOUT: Duration = Duration::from_secs(30);
/// After so many heads have failed, the run's leader heads the team itself.
const HEADS_TRIED: u32 = 3;
const RETRIES: Backoff = Backoff::from_millis(10, 1000);

/// Asks a server to head a team. The reply has the results that no [`News`] had.
#[derive(Serialize, Deserialize)]
struct Lead {
    terms: Terms,
    id: TaskId,
    servers: Vec<ServerId>,
    placement: Placement,
    passes_at_once: usize,
    work: Work,
    chain: Chain,
}

/// Tells a head of another trial that ends where its team's windows begin.
#[derive(Serialize, Deserialize)]
struct Before(Address, Trial);

impl Frame for Before {
    const NAME: &'static str = "run.trial_before";
}

impl Request for Lead {
    const NAME: &'static str = "run.lead_team";
    const CANCELLABLE: bool = true;
    type Reply = Result<Results, Failure>;
}

#[derive(Serialize, Deserialize)]
struct News {
    of: (RunId, TaskId),
    results: Results,
}

impl Request for News {
    const NAME: &'static str = "run.team_news";
    /// Whether the leader still listens.
    type Reply = bool;
}

#[derive(Default)]
struct Listeners(Mutex<BTreeMap<(RunId, TaskId), mpsc::UnboundedSender<Results>>>);

struct Listening(Arc<Listeners>, (RunId, TaskId));

impl Drop for Listening {
    fn drop(&mut self) {
        self.0.0.lock().remove(&self.1);
    }
}

pub(super) fn register(server: &Arc<Server>) {
    server.handle(|server, leader, lead: Lead| async move { head(&server, leader, lead).await });
    server.on_frame(|server, _, Before(address, trial)| {
        member::mailboxes(server, address).1.before.send_replace(Some(trial));
    });
    server.handle(|server, _, News { of, results }| async move {
        let listeners = server.state::<Listeners>();
        listeners.0.lock().get(&of).is_some_and(|listener| listener.send(results).is_ok())
    });
}

/// Some whole segments, and the servers that should simulate them.
#[derive(Debug, PartialEq, Eq)]
struct Team {
    windows: Range<u32>,
    servers: Vec<ServerId>,
}

/// Simulates all that is left of a pass: through teams, if the cluster and the pass are large enough.
pub(super) async fn simulate(
    leader: &Leader<'_>,
    model: &Model,
    work: Work,
) -> Result<(), ApiError> {
    let (shape, size) =
        (Shape::of(model, leader.spec, &work, false), leader.server.config.team_size);
    let fit = leader.fit(&shape)?;
    // Servers that share a row's cells would all be one team, though each task needs only one of them.
    let whole = shape.has_lone_tasks(fit.len()).then(|| leader.placement.of_whole_rows()).flatten();
    let placement = whole.as_ref().unwrap_or(leader.placement);
    let held = placement.teams(size);
    let holders: usize = held.iter().map(|(_, servers)| servers.len()).sum();
    if held.len() < 2 || !shape.keeps_busy(holders) {
        return pass::simulate(leader, model, work).await;
    }
    let catalogue = leader.server.control.catalogue();
    // Those that joined since the build have neither graph nor tiles, and would slow the holders.
    let spare =
        catalogue.bulk_workers().map(|member| member.id).filter(|_| shape.outweighs_fetching());
    let fit = Vec::from_iter(spare.filter(|id| fit.binary_search(id).is_ok()));
    let Range { start, end } = work.windows;
    let edge = |window: u32| {
        let is_wanted = |at: u32| !work.done.iter().any(|own| own.windows.contains(&at));
        let can_begin = |&at: &u32| {
            at == end
                || shape.windows[at as usize].starts_segment
                || work.goal.is_trials() && !is_wanted(at)
        };
        (start..=window.min(end)).rfind(can_begin).unwrap_or(start)
    };
    let teams = form(held, &fit, size, edge);
    let mut idle = Vec::from_iter(teams.iter().map(|team| (team, work.within(&team.windows))));
    let (mut busy, mut changes) =
        (FuturesUnordered::new(), leader.shared.lock().changes.subscribe());
    loop {
        for (team, work) in idle.extract_if(.., |(_, own)| !leader.has_done(own)) {
            busy.push(
                delegate(leader, (&shape, placement), team, work).map_ok(move |work| (team, work)),
            );
        }
        // A team's trials are due again if those of the team before it come to another end.
        tokio::select! {
            ended = busy.next() => match ended {
                Some(team) => idle.push(team?),
                None => return Ok(()),
            },
            _ = changes.changed(), if work.goal.is_trials() => {}
        }
    }
}

/// Moves the teams' edges to where tasks can begin. Servers that hold no tiles fill the teams up,
/// in turn, to twice their `size` at most.
fn form(
    held: Vec<(Range<u32>, Vec<ServerId>)>,
    fit: &[ServerId],
    size: usize,
    edge: impl Fn(u32) -> u32,
) -> Vec<Team> {
    let team = |(windows, servers): (Range<u32>, _)| Team {
        windows: edge(windows.start)..edge(windows.end),
        servers,
    };
    let mut teams = Vec::from_iter(held.into_iter().map(team).filter(|it| !it.windows.is_empty()));
    let mut taken = Vec::from_iter(teams.iter().flat_map(|team| team.servers.clone()));
    taken.sort_unstable();
    let count = teams.len();
    for (at, &spare) in fit.iter().filter(|id| taken.binary_search(id).is_err()).enumerate() {
        let servers = &mut teams[at % count].servers;
        servers.extend((servers.len() < 2 * size).then_some(spare));
    }
    teams
}

/// Has one head after another lead a team, until its windows are done.
async fn delegate(
    leader: &Leader<'_>,
    (shape, placement): (&Shape, &Placement),
    team: &Team,
    mut work: Work,
) -> Result<Work, ApiError> {
    let (server, mut failed) = (leader.server, Vec::new());
    while !leader.has_done(&work) {
        let tries = failed.len() as u32;
        let servers = staff(leader, &leader.fit(shape)?, team, &failed);
        // A leader keeps to one head, whose connections are then open, and other leaders have others.
        let mut heads = servers.clone();
        heads.rotate_left(server.id.0 as usize % servers.len().max(1));
        server.net.sort_by_health(&mut heads);
        let head = *heads.first().filter(|_| tries < HEADS_TRIED).unwrap_or(&server.id);
        let lead = Lead {
            terms: leader.terms.clone(),
            id: leader.next_task(),
            servers: if servers.is_empty() { leader.fit(shape)? } else { servers },
            placement: placement.around(&work.windows),
            passes_at_once: leader.passes_at_once,
            work: work.clone(),
            chain: match work.goal.is_trials() {
                true => leader.chain(work.pass, |own| own.within(&work.windows)),
                false => Chain::default(),
            },
        };
        let take = |results: Results| {
            let stretch = |own| Stretch::unsimulated(own, leader.terms.owner, Sums::Simulated);
            work.done.extend(results.other_windows().map(stretch));
            work.done.extend(results.stretches().cloned());
            leader.shared.lock().merge(results);
            leader.report("simulating".into());
        };
        let outcome = tokio::select! {
            outcome = follow(server, head, &lead, Limits { leniency: tries }, take) => outcome,
            never = tell_of_trials_before(leader, head, &lead) => match never {},
        };
        match outcome {
            Ok(()) => {
                assert!(work.goal.is_trials() || work.is_done(), "a team ended with windows left")
            }
            Err(Failure { error, .. }) if !error.may_pass_elsewhere() => return Err(error),
            Err(Failure { error, blame }) => {
                tracing::warn!(run = %leader.terms.run, %head, %error, "a team's head failed");
                blame.record(server);
                failed.push(head);
                tokio::time::sleep(RETRIES.after(tries)).await;
            }
        }
    }
    Ok(work)
}

/// A head that does not hear of one is given its windows again.
async fn tell_of_trials_before(leader: &Leader<'_>, head: ServerId, lead: &Lead) -> Infallible {
    let (Work { pass, windows, goal, .. }, address) = (&lead.work, lead.terms.address(lead.id));
    let mut told = lead.chain.before(windows.start).map(|own| own.stretch.task);
    let mut changes = leader.shared.lock().changes.subscribe();
    while goal.is_trials() && changes.changed().await.is_ok() {
        let before =
            leader.chain(*pass, |own| own.before(windows.start).map(Trial::without_tallies));
        if let Some(own) =
            before.filter(|own| told.replace(own.stretch.task) != Some(own.stretch.task))
        {
            let outlet = leader.server.net.outlet(head);
            outlet.and_then(|outlet| outlet.send(&Before(address, own))).ok();
        }
    }
    std::future::pending().await
}

/// The team's servers that seem well. If that is under half of them, others make up the number.
fn staff(leader: &Leader<'_>, fit: &[ServerId], team: &Team, failed: &[ServerId]) -> Vec<ServerId> {
    leader.server.net.health(|health, now| {
        let is_well = |id: &&ServerId| {
            fit.binary_search(id).is_ok()
                && failed.last() != Some(id)
                && health.link(now, **id) < Link::Silent
        };
        let mut servers = Vec::from_iter(team.servers.iter().filter(is_well).copied());
        if 2 * servers.len() < team.servers.len() {
            let (before, after) = fit.split_at(team.windows.start as usize % fit.len());
            let others = after.iter().chain(before).filter(is_well);
            let others = others.filter(|id| !team.servers.contains(id));
            servers.extend(others.take(team.servers.len() - servers.len()));
        }
        servers
    })
}

/// Hands over a head's results as they come, until it is done or beyond the `limits`.
async fn follow(
    server: &Server,
    head: ServerId,
    lead: &Lead,
    limits: Limits,
    mut take: impl FnMut(Results),
) -> Result<(), Failure> {
    let (sender, mut news) = mpsc::unbounded_channel();
    let listening = Listening(server.state(), (lead.terms.run, lead.id));
    listening.0.0.lock().insert(listening.1, sender);
    let mut ended = std::pin::pin!(async {
        let reply = server.call(head, lead, Until::SlowOrSilent(limits)).await;
        reply.map_err(Failure::of_link(server.id, head))?
    });
    let last = loop {
        tokio::select! {
            Some(results) = news.recv() => take(results),
            last = &mut ended => break last,
        }
    };
    drop(listening);
    std::iter::from_fn(|| news.try_recv().ok()).for_each(&mut take);
    last.map(take)
}

async fn head(server: &Arc<Server>, leader_id: ServerId, lead: Lead) -> Result<Results, Failure> {
    let Lead { terms, id, servers, placement, passes_at_once, work, chain } = lead;
    let (attempt, mailboxes) = member::mailboxes(server, terms.address(id));
    let prepared = attempt.prepare(server, &terms).await?;
    let (spec, graph, model) =
        (&prepared.spec, &prepared.graphs.recorded, &prepared.passes[work.pass as usize]);
    let (role, pass, end) = (Role::Team(id.number, &servers), work.pass, work.windows.end);
    let shared = Mutex::new(Shared { chains: [(pass, chain)].into(), ..Shared::default() });
    let leader =
        Leader { server, role, terms, spec, graph, placement: &placement, passes_at_once, shared };
    let (take, done) =
        (|| std::mem::take(&mut leader.shared.lock().results), CancellationToken::new());
    let simulating = async {
        let simulated = mailboxes.over.run_until_cancelled(pass::simulate(&leader, model, work));
        simulated.await.unwrap_or_else(|| Err(super::stopping::given_up()))?;
        done.cancel();
        Ok::<_, Failure>(())
    };
    // A batch that is on its way is heard before the reply.
    let telling = async {
        while done
            .run_until_cancelled(timeout(NEWS_EVERY, urgent_news(&leader, end)))
            .await
            .is_some()
        {
            let news = News { of: (leader.terms.run, id), results: take() };
            let heard = server.net.call(leader_id, &news, NEWS_TIMEOUT).await;
            if !heard.map_err(ApiError::from)? {
                return Err(super::stopping::given_up().into());
            }
        }
        Ok(())
    };
    let hearing = async {
        let mut before = mailboxes.before.subscribe();
        before.mark_changed();
        while let Some(Ok(())) = done.run_until_cancelled(before.changed()).await {
            if let Some(trial) = before.borrow_and_update().clone() {
                leader.chain(pass, |own| own.handle_trial(trial));
                leader.shared.lock().changes.send_replace(());
            }
        }
        Ok(())
    };
    tokio::try_join!(simulating, telling, hearing)?;
    Ok(take())
}

/// Ends once a head has results that another team waits for: a trial up to its own `end`, or the loss of a state.
async fn urgent_news(leader: &Leader<'_>, end: u32) {
    let mut changes = leader.shared.lock().changes.subscribe();
    let is_urgent = |Results { trials, lost_states, .. }: &Results| {
        !lost_states.is_empty() || trials.iter().any(|own| own.windows().end == end)
    };
    while !is_urgent(&leader.shared.lock().results) && changes.changed().await.is_ok() {}
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn teams_have_whole_segments_and_share_the_spare_servers() {
        let ids = |ids: &[u64]| Vec::from_iter(ids.iter().copied().map(ServerId));
        let held = vec![(0..10, ids(&[7, 1])), (10..14, ids(&[2, 3])), (14..30, ids(&[4, 5]))];
        let teams = form(held, &ids(&[1, 2, 3, 4, 5, 7, 8, 9, 10]), 2, |at| {
            if at == 30 { at } else { at / 8 * 8 }
        });
        let team = |windows, servers| Team { windows, servers: ids(servers) };
        assert_eq!(teams, [team(0..8, &[7, 1, 2, 8]), team(8..30, &[4, 5, 3, 9])]);
    }
}
