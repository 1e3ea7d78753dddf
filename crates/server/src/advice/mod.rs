//! `advise`: a [`search`] whose tries are ordinary runs.
//!
//! A search goes on between the calls that follow its progress. Nothing of it is stored: on another server,
//! or later, it submits the same runs, and so finds them published.

mod search;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use axum::Json;
use axum::extract::{Query, State};
use parking_lot::Mutex;
use ripplecast_api::queries::Reply;
use ripplecast_api::{Advice, AdviceRequest, ApiError, Progress, RunId, Wait};
use tokio::sync::watch;
use utoipa_axum::routes;

use self::search::{Search, SurveyCalls, SurveyLoads};
use crate::auth::{Auth, Caller};
use crate::http::describe::find_run;
use crate::http::{Answer, Routes, hold};
use crate::{Server, build, query, upgrade};

/// A search ends once no call has followed it for about so long. Its runs go on.
const UNFOLLOWED: Duration = Duration::from_secs(10);

#[derive(Clone)]
enum Stage {
    Going(Progress),
    Done(Result<Advice, ApiError>),
}

/// By the recorded run, and the user whose runs the tries are, with the token that submits them.
type Key = (RunId, String, Option<ripplecast_control::TokenHash>);

#[derive(Default)]
struct Searches(Mutex<BTreeMap<Key, watch::Sender<Stage>>>);

impl Searches {
    fn forget(&self, key: &Key, stage: &watch::Sender<Stage>) {
        self.0.lock().retain(|other, own| other != key || !own.same_channel(stage));
    }
}

pub(crate) fn register(server: &Arc<Server>) {
    query::accept::<SurveyCalls>(server);
    query::accept::<SurveyLoads>(server);
}

pub(crate) fn routes() -> Routes {
    Routes::new().routes(routes!(advise))
}

/// Tries the changes that a trace allows, and lists those that pay, best first.
///
/// It waits for a few runs. With `wait_ms` it replies after that long with its `progress`, and goes on
/// while it is asked again.
#[utoipa::path(
    post, path = "/v1/advise", tag = "runs",
    params(Wait), request_body = AdviceRequest,
    responses((status = OK, description = "The advice, with the recorded run", body = Reply<Advice>))
)]
async fn advise(
    State(server): State<Arc<Server>>,
    Auth(caller): Auth,
    Query(wait): Query<Wait>,
    Json(AdviceRequest { trace }): Json<AdviceRequest>,
) -> Answer<Reply<Advice>> {
    Ok(Json(advice(&server, &caller, trace, wait).await?))
}

pub(crate) async fn advice(
    server: &Arc<Server>,
    caller: &Caller,
    name: String,
    wait: Wait,
) -> Result<Reply<Advice>, ApiError> {
    caller.may_read()?;
    let catalogue = upgrade::catalogue_for(server, caller, &name).await?;
    let trace = catalogue.find_trace(caller, &name)?;
    trace.check_has_events()?;
    let (run, partial) =
        (find_run(&catalogue, caller, &name)?, build::summary(trace).and_then(|own| own.partial));
    let (searches, key) = (server.state::<Searches>(), (run, caller.user.clone(), caller.token));
    let start = || {
        let stage = watch::Sender::new(Stage::Going(Progress::default()));
        let search = Search {
            server: server.clone(),
            caller: caller.clone(),
            trace: trace.clone(),
            recorded: run,
            stage: stage.clone(),
        };
        server.spawn(while_followed(search, key.clone()));
        stage
    };
    let stage = searches.0.lock().entry(key.clone()).or_insert_with(start).clone();
    let mut follower = stage.subscribe();
    stage.send_modify(|_| ());
    let done = async {
        let done = follower.wait_for(|stage| matches!(stage, Stage::Done(_))).await;
        done.map(drop).map_err(ApiError::internal)
    };
    match wait.wait_ms {
        Some(_) => hold(server, wait, done).await?,
        None => done.await?,
    }
    let now = stage.borrow().clone();
    let body = match now {
        Stage::Going(progress) => Advice { progress: Some(progress), ..Advice::default() },
        Stage::Done(advice) => {
            searches.forget(&key, &stage);
            advice?
        }
    };
    Ok(Reply { run, trace: name, partial, body })
}

/// Searches, and keeps the result for the next call.
async fn while_followed(search: Search, key: Key) {
    let stage = &search.stage;
    let work = async {
        stage.send_replace(Stage::Done(search.advice().await));
        tokio::time::sleep(UNFOLLOWED).await;
    };
    // Each call touches the stage, and holds a receiver while it waits.
    let unfollowed = async {
        loop {
            stage.closed().await;
            let mut probe = stage.subscribe();
            if tokio::time::timeout(UNFOLLOWED, probe.changed()).await.is_err()
                && stage.receiver_count() == 1
            {
                break;
            }
        }
    };
    tokio::select! {
        biased;
        () = work => {}
        () = unfollowed => {
            stage.send_replace(Stage::Done(Err(ApiError::unavailable("the search was given up"))));
        }
    }
    search.server.state::<Searches>().forget(&key, stage);
}
