//! Forwards a question to a server that holds the tiles it needs most.
//!
//! Every server chooses the same one, so an answer is computed and kept once. Any other gives the
//! same answer more slowly: the second holder is next, and the server that was asked is last.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::join_all;
use ripplecast_api::queries::Reply;
use ripplecast_api::{ApiError, ErrorKind, RunId};
use ripplecast_net::{Lane, Payload, Request, hedge};
use ripplecast_schedule::Link;
use ripplecast_trace::ServerId;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tokio::sync::watch;

use super::opened::Opened;
use super::questions::Question;
use super::shares;
use super::tables::LARGE_TABLE_EVENTS;
use crate::calls::NO_TIMEOUT;
use crate::memory::Holder;
use crate::{Server, memory};

/// After this long the second holder is asked too, in case the first has a slow disk. Behind a slow
/// link it is asked sooner.
const HEDGE_DELAY: Duration = Duration::from_millis(1_500);

/// Asks for a reply in JSON.
#[derive(Serialize, Deserialize)]
struct Forward<Q> {
    run: RunId,
    /// Of a catalogue in which the run is published.
    version: u64,
    question: Q,
}

impl<Q: Question> Request for Forward<Q> {
    const NAME: &'static str = Q::NAME;
    const LANE: Lane = Lane::Bulk;
    const CANCELLABLE: bool = true;
    type Reply = Result<Payload, ApiError>;
}

/// Takes such questions from other servers.
pub(crate) fn accept<Q: Question>(server: &Arc<Server>) {
    server.handle(|server, _, Forward::<Q> { run, version, question }| async move {
        let opened = Opened::for_peer(&server, run, version).await?;
        let bytes = question.reply_bytes(&opened.summary);
        let holding = memory::hold(&server, Holder::Peer, "this answer", bytes).await?;
        Ok(Payload(holding.tie_to(json(opened, question).await?)))
    });
}

async fn json(opened: Opened, question: impl Question) -> Result<Bytes, ApiError> {
    let reply = opened.reply_to(question).await?;
    let text = tokio::task::spawn_blocking(move || serde_json::to_vec(&reply)).await;
    Ok(text.map_err(ApiError::internal)?.map_err(ApiError::internal)?.into())
}

/// The reply to a question, in JSON.
pub async fn answer<Q: Question>(
    server: &Arc<Server>,
    run: RunId,
    question: Q,
) -> Result<Bytes, ApiError> {
    let opened = Opened::new(server, run).await?;
    let windows =
        question.windows(&opened.summary).filter(|own| !own.is_empty() && opened.detail.is_ok());
    let mut holders = windows.map_or(Vec::new(), |own| shares::holders(&opened.run.graph, &own));
    holders.retain(|&id| is_fit(server, id));
    holders.sort_by_key(|&id| link(server, id) >= Link::Slow);
    let request = Forward { run, version: server.control.catalogue().version, question };
    let ask = |id: ServerId| {
        let request = &request;
        async move {
            match id == server.id {
                true => json(Opened::new(server, run).await?, request.question.clone()).await,
                false => Ok(server.net.call(id, request, NO_TIMEOUT).await??.0),
            }
        }
    };
    // A large what-if's table outlasts the hedge's delay, and a second server would only ask for it again.
    let makes_table = opened.summary.plan.events() > LARGE_TABLE_EVENTS
        && opened.replayer().is_ok_and(|it| !it.model().has_recorded_table());
    let hedged = if Q::MAY_HEDGE && !makes_table { holders.len().saturating_sub(1) } else { 0 };
    holders.extend((!holders.contains(&server.id)).then_some(server.id));
    let outcome = ask_in_turn(
        (&holders, hedged),
        server.id,
        ask,
        |id| silence(server, id),
        |id| slowness(server, id),
    );
    memory::or_elsewhere(server, &request, outcome.await.map(Payload)).await.map(|reply| reply.0)
}

/// Asks wherever the question is best answered.
pub(crate) async fn ask_anywhere<Q: Question<Answer: DeserializeOwned>>(
    server: &Arc<Server>,
    run: RunId,
    question: Q,
) -> Result<Q::Answer, ApiError> {
    let json = answer(server, run, question).await?;
    let reply = server.compute(move || serde_json::from_slice::<Reply<Q::Answer>>(&json)).await;
    Ok(reply.map_err(ApiError::internal)?.body)
}

/// The first answer from `servers`, of which `own` is one. The next is asked when one fails or
/// falls silent, or is late and among the first `hedged`. It gives up once all have failed or are silent.
pub(crate) async fn ask_in_turn<
    T,
    A: Future<Output = Result<T, ApiError>>,
    S: Future<Output = ()>,
    L: Future<Output = ()>,
>(
    (servers, hedged): (&[ServerId], usize),
    own: ServerId,
    ask: impl Fn(ServerId) -> A,
    silence: impl Fn(ServerId) -> S,
    slowness: impl Fn(ServerId) -> L,
) -> Result<T, ApiError> {
    let failed = watch::Sender::new(Vec::new());
    let (mut own_error, mut passing_error) = (None, None);
    let is_late = async |id| {
        tokio::select! {
            () = silence(id) => {}
            _ = tokio::time::timeout(HEDGE_DELAY, slowness(id)), if servers[..hedged].contains(&id) => {}
        }
    };
    let take = |from, reply: Result<T, ApiError>| {
        let error = match reply {
            Err(error) if error.kind != ErrorKind::Invalid => error,
            reply => return Some(reply),
        };
        tracing::info!(server = %from, %error, "a server did not answer a question");
        failed.send_modify(|failed| failed.push(from));
        if from == own {
            own_error = Some(error);
        } else if error.is_transient() {
            passing_error = Some(error);
        }
        None
    };
    let hopeless = async {
        let fails = async |id| _ = failed.subscribe().wait_for(|it| it.contains(&id)).await;
        fails(own).await;
        join_all(
            servers
                .iter()
                .map(async |&id| tokio::select! { () = fails(id) => {}, () = silence(id) => {} }),
        )
        .await;
    };
    tokio::select! {
        biased;
        Some(reply) = hedge(servers.iter().copied(), ask, &is_late, take) => return reply,
        () = hopeless => {}
    }
    let unanswered = || ApiError::unavailable("no server that holds the steps answered");
    let passing_error =
        passing_error.or_else(|| (failed.borrow().len() < servers.len()).then(unanswered));
    match (own_error, passing_error) {
        // This server will never have the room, but another may.
        (Some(error), Some(other)) if error.kind == ErrorKind::Full && !error.is_transient() => {
            Err(other)
        }
        (own_error, _) => Err(own_error.unwrap_or_else(unanswered)),
    }
}

fn link(server: &Server, id: ServerId) -> Link {
    server.net.health(|health, now| health.link(now, id))
}

pub(crate) fn is_fit(server: &Server, id: ServerId) -> bool {
    id == server.id || server.control.catalogue().is_at_work(id) && link(server, id) < Link::Silent
}

/// Resolves once another server no longer answers pings.
pub(crate) async fn silence(server: &Server, id: ServerId) {
    link_reaches(server, id, Link::Silent).await;
}

async fn slowness(server: &Server, id: ServerId) {
    link_reaches(server, id, Link::Slow).await;
}

async fn link_reaches(server: &Server, id: ServerId, link: Link) {
    if id == server.id {
        return std::future::pending().await;
    }
    let is_bad =
        |health: &ripplecast_schedule::Health, now| (health.link(now, id) >= link).then_some(());
    server.net.watch(&[id], is_bad).await;
}

#[cfg(test)]
mod tests {
    use std::future::pending;

    use tokio::time::{Instant, sleep, sleep_until, timeout};

    use super::*;

    const OWN: ServerId = ServerId(0);
    const OTHER: ServerId = ServerId(1);

    fn no_room() -> ApiError {
        crate::memory::refusal("this question", 2 << 20, 1 << 20)
    }

    /// This server refuses at once. The other answers after 5 s, unless it is cut off after 3 s.
    async fn ask(servers: [ServerId; 2], refusal: ApiError, is_cut: bool) -> Result<(), ApiError> {
        let (cut, refusal) = (Instant::now() + Duration::from_secs(3), &refusal);
        let ask = |id| async move {
            match id {
                OWN => Err(refusal.clone()),
                _ if is_cut => pending().await,
                _ => {
                    sleep(Duration::from_secs(5)).await;
                    Ok(())
                }
            }
        };
        let silence = |id| async move {
            if id == OTHER && is_cut { sleep_until(cut).await } else { pending().await }
        };
        let reply = ask_in_turn((&servers, 1), OWN, ask, silence, |_| pending());
        timeout(Duration::from_secs(6), reply).await.expect("the question ends")
    }

    #[tokio::test(start_paused = true)]
    async fn the_second_holder_is_asked_as_soon_as_the_link_to_the_first_is_slow() {
        let (begun, soon) = (Instant::now(), Duration::from_millis(400));
        let ask = |id| async move { if id == OWN { Ok(()) } else { pending().await } };
        ask_in_turn((&[OTHER, OWN], 1), OWN, ask, |_| pending(), |_| sleep(soon)).await.unwrap();
        assert_eq!(begun.elapsed(), soon);
    }

    #[tokio::test(start_paused = true)]
    async fn a_refusal_here_leaves_the_question_to_a_holder_that_answers() {
        for servers in [[OTHER, OWN], [OWN, OTHER]] {
            for refusal in [no_room(), ApiError::unavailable("busy")] {
                ask(servers, refusal, false).await.unwrap();
            }
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_question_ends_when_the_last_holder_left_falls_silent_and_may_be_asked_again() {
        for servers in [[OTHER, OWN], [OWN, OTHER]] {
            let busy = ask(servers, ApiError::unavailable("busy"), true).await.unwrap_err();
            assert_eq!(busy.to_string(), ApiError::unavailable("busy").to_string());
            assert!(ask(servers, no_room(), true).await.unwrap_err().is_transient());
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_question_for_which_no_server_has_room_is_refused_for_good() {
        let ask = |_| async { Err::<(), _>(no_room()) };
        let error = ask_in_turn((&[OTHER, OWN], 1), OWN, ask, |_| pending(), |_| pending())
            .await
            .unwrap_err();
        assert_eq!((error.kind, error.is_transient()), (ErrorKind::Full, false));
    }
}
