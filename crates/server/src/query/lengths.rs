//! Counts the bytes of an export, for a caller that must be told its length first.
//!
//! A proxy may give up on the silence meanwhile. So a count outlives its callers for a while, as
//! long as it is in nobody's way, and their next try joins it or finds its result.

use std::collections::hash_map::Entry;
use std::sync::Arc;
use std::time::Duration;

use futures::TryStreamExt;
use parking_lot::Mutex;
use ripplecast_api::queries::ExportQuery;
use ripplecast_api::{ApiError, ErrorKind, RunId};
use ripplecast_control::Catalogue;
use rustc_hash::FxHashMap;
use tokio::sync::watch;
use tokio::time::{Instant, sleep};

use super::{export, pipe};
use crate::Server;

/// With no caller, a count goes on for so many times as long as it has run, and for `KEPT` at most.
const GRACE: u32 = 10;
/// How long a length is kept, unless it took under `WORTH_KEEPING` to count.
const KEPT: Duration = Duration::from_secs(600);
const WORTH_KEEPING: Duration = Duration::from_secs(1);
const LOOK_EVERY: Duration = Duration::from_millis(100);

type Counted = Result<u64, ApiError>;
type Outcome = watch::Sender<Option<Counted>>;

pub async fn export_length(server: &Arc<Server>, run: RunId, query: ExportQuery) -> Counted {
    let request = request(&server.control.catalogue(), run, &query);
    let start = |count: Count| {
        let (own, asked) = (server.clone(), count.request.clone());
        server.spawn(async move {
            let length = async {
                let pieces = export(&own, run, query.clone()).await?;
                pieces.try_fold(0, async |sum, piece| Ok(sum + piece.len() as u64)).await
            };
            let is_gone = || self::request(&own.control.catalogue(), run, &query) != asked;
            count.see_through(length, || pipe::is_crowded(&own) || is_gone()).await;
        });
    };
    server.state::<Lengths>().get(request, start).await
}

/// What a length is kept under. It changes if the run is deleted, or another history has its id.
fn request(catalogue: &Catalogue, run: RunId, query: &ExportQuery) -> String {
    format!("{:?} {query:?}", (!catalogue.run_is_deleted(run)).then(|| catalogue.run_owner(run)))
}

/// By request, the counts that are going on or are kept.
#[derive(Default)]
struct Lengths(Mutex<FxHashMap<String, Outcome>>);

impl Lengths {
    async fn get(self: Arc<Self>, request: String, start: impl FnOnce(Count)) -> Counted {
        let (mut heard, fresh) = match self.0.lock().entry(request.clone()) {
            Entry::Occupied(known) => (known.get().subscribe(), None),
            Entry::Vacant(place) => {
                let (outcome, heard) = watch::channel(None);
                (heard, Some(place.insert(outcome).clone()))
            }
        };
        if let Some(outcome) = fresh {
            start(Count { all: self, request, outcome });
        }
        let counted = heard.wait_for(Option::is_some).await.ok().and_then(|own| own.clone());
        let given_up = || ApiError::new(ErrorKind::Unavailable, "the export's count was given up");
        counted.unwrap_or_else(|| Err(given_up().cure("try again")))
    }
}

/// A request's place among the [`Lengths`], for as long as it lives.
struct Count {
    all: Arc<Lengths>,
    request: String,
    outcome: Outcome,
}

impl Drop for Count {
    fn drop(&mut self) {
        self.all.0.lock().remove(&self.request);
    }
}

impl Count {
    async fn see_through(
        self,
        length: impl Future<Output = Counted>,
        is_crowded: impl Fn() -> bool,
    ) {
        let began = Instant::now();
        let counted = tokio::select! {
            counted = length => counted,
            () = self.abandoned(began, is_crowded) => return,
        };
        let is_kept = counted.is_ok() && began.elapsed() >= WORTH_KEEPING;
        self.outcome.send_replace(Some(counted));
        if is_kept {
            sleep(KEPT).await;
        }
    }

    async fn abandoned(&self, began: Instant, is_crowded: impl Fn() -> bool) {
        loop {
            self.outcome.closed().await;
            let until = Instant::now() + (began.elapsed() * GRACE).min(KEPT);
            while self.outcome.is_closed() {
                if Instant::now() >= until || is_crowded() {
                    return;
                }
                sleep(LOOK_EVERY).await;
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use ripplecast_control::{Caller, Change, Command, Finished, Profile};
    use tokio::time::timeout;

    use super::*;

    /// Waits so many seconds for a count that takes so many, and gives `length` if it begins now.
    async fn ask(
        lengths: &Arc<Lengths>,
        (patience, takes): (u64, u64),
        length: Counted,
        is_crowded: bool,
    ) -> Option<Counted> {
        let length = async move {
            sleep(Duration::from_secs(takes)).await;
            length
        };
        let start =
            |count: Count| drop(tokio::spawn(count.see_through(length, move || is_crowded)));
        let asked = lengths.clone().get("run-1".into(), start);
        timeout(Duration::from_secs(patience), asked).await.ok()
    }

    #[tokio::test(start_paused = true)]
    async fn the_next_try_joins_a_count_or_finds_its_length() {
        for pause in [0, 50, 500] {
            let lengths = Arc::default();
            assert!(ask(&lengths, (60, 100), Ok(1), false).await.is_none());
            sleep(Duration::from_secs(pause)).await;
            assert!(matches!(ask(&lengths, (60, 100), Ok(2), false).await, Some(Ok(1))));
            sleep(KEPT * 2).await;
            assert!(lengths.0.lock().is_empty());
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_count_without_callers_ends_in_time_and_gives_way() {
        for (patience, is_crowded, ends_in) in [(2, false, 21), (300, false, 601), (60, true, 1)] {
            let lengths = Arc::default();
            assert!(ask(&lengths, (patience, 9_000), Ok(1), is_crowded).await.is_none());
            sleep(Duration::from_secs(ends_in)).await;
            assert!(lengths.0.lock().is_empty());
            assert!(matches!(ask(&lengths, (900, 800), Ok(2), is_crowded).await, Some(Ok(2))));
        }
    }

    #[test]
    fn a_length_is_not_that_of_a_deleted_run_or_of_another_historys() {
        let apply = |catalogue: &mut Catalogue, command| {
            catalogue.apply(&Change { unix_ms: 0, command }).unwrap();
        };
        let led_by = |tag: u32| {
            let mut empty = serde_json::to_value(Catalogue::default()).unwrap();
            empty[0]["tag"] = tag.into();
            let (mut own, by) = (serde_json::from_value(empty).unwrap(), Caller::admin);
            let profile = Profile { cores: 1, memory_bytes: 1 << 30, ..Profile::default() };
            apply(&mut own, Command::Join { profile, free_disk_bytes: 1 << 30 });
            let (header, seal, stored_bytes, needs) = Default::default();
            apply(&mut own, Command::CreateTrace { by: by(), name: "t".into(), header });
            let trace = *own.traces.keys().next().unwrap();
            apply(&mut own, Command::SealTrace { by: by(), trace, seal, stored_bytes, needs });
            let fence = own.jobs.values().next().unwrap().fence();
            let built = Finished { then: Some(Default::default()), ..Finished::default() };
            apply(&mut own, Command::End { fence, ending: Ok(built) });
            (own, Command::DeleteTrace { by: by(), trace })
        };
        let name = |own: &Catalogue| request(own, RunId(1), &ExportQuery::default());
        let (mut own, delete) = led_by(1);
        let before = name(&own);
        assert_eq!(before, name(&led_by(1).0));
        assert_ne!(before, name(&led_by(2).0));
        apply(&mut own, delete);
        assert_ne!(before, name(&own));
    }

    #[tokio::test(start_paused = true)]
    async fn a_failure_is_told_and_not_kept() {
        let (lengths, failure) = (Arc::default(), Err(ApiError::internal("a bad chunk")));
        assert!(matches!(ask(&lengths, (60, 5), failure, false).await, Some(Err(_))));
        assert!(matches!(ask(&lengths, (60, 5), Ok(2), false).await, Some(Ok(2))));
    }
}
