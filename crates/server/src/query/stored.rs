//! Keeps the answers that read all of a run beside its loss table, on a few servers' disks.
//!
//! They then outlast a server's memory, and each command in an embedded home. One that is lost is worked out again.

use std::sync::{Arc, LazyLock};

use ripplecast_api::ApiError;
use ripplecast_store::Owner;
use serde::Serialize;
use serde::de::DeserializeOwned;

use super::opened::Opened;
use super::questions::Question;
use crate::Server;
use crate::run::Keepers;

/// An answer about fewer events is worked out about as soon as it is fetched.
const LEAST_EVENTS: u64 = 500_000;

/// Builds between two releases have the same number, and may answer differently.
static BINARY_BYTES: LazyLock<u64> =
    LazyLock::new(|| std::fs::metadata("/proc/self/exe").map_or(0, |file| file.len()));

/// Names something that only this program may read back.
pub(crate) fn name_in_this_build(server: &Server, name: impl Serialize) -> blake3::Hash {
    let name = (name, &server.config.release, *BINARY_BYTES);
    blake3::hash(&postcard::to_stdvec(&name).expect("it is plain data"))
}

impl Opened {
    /// What `work_out` gives, unless any server of this release has stored that.
    pub(crate) async fn stored<Q, F>(
        self,
        question: &Q,
        work_out: impl FnOnce(Self) -> F,
    ) -> Result<Q::Answer, ApiError>
    where
        Q: Question<Answer: DeserializeOwned + Clone + Sync>,
        F: Future<Output = Result<Q::Answer, ApiError>>,
    {
        let (key, desk) = ((self.run.key, self.answer_key(question)), self.desk.clone());
        let is_worth_it = self.summary.plan.events() >= LEAST_EVENTS
            && self.detail.is_ok()
            && !self.trace.is_temporary();
        if !is_worth_it {
            return work_out(self).await;
        } else if let Some(known) = desk.known_answer(&key) {
            return Ok(known);
        }
        let name = name_in_this_build(&self.server, key.1.as_bytes());
        let keepers =
            Keepers::new(&self.server, &self.run.graph, Owner::Run(self.run.key)).of_answer(name);
        // JSON is an answer's only encoding.
        if let Some(json) = keepers.load_answer::<String>().await
            && let Ok(answer) = serde_json::from_str::<Q::Answer>(&json)
        {
            desk.keep_answer(&key, answer.clone(), json.len());
            return Ok(answer);
        }
        let answer = work_out(self).await?;
        keepers
            .save_answer(Arc::new(serde_json::to_string(&answer).map_err(ApiError::internal)?))
            .await;
        Ok(answer)
    }
}

#[cfg(test)]
mod tests {
    use ripplecast_api::queries::{DiagnosisQuery, Interval};
    use ripplecast_synth::{Pattern, Spec};

    use super::*;

    #[tokio::test(flavor = "multi_thread", worker_threads = 2)]
    async fn a_diagnosis_outlasts_the_memory_of_its_server_and_answers_no_other_question() {
        let (folder, spec) = (tempfile::tempdir().unwrap(), Spec::new(Pattern::Ocean, 256, 30, 1));
        let (server, trace) = crate::testing::server_with(folder.path(), &spec).await;
        let summary =
            |all: &Arc<ripplecast_control::Catalogue>| all.traces[&trace.id].summary.clone();
        server.control.until(summary).await;
        let (run, whole) = (trace.recorded_run.unwrap(), DiagnosisQuery::default());
        let first = crate::query::ask(&server, run, whole).await.unwrap().body;
        let from_disk = async |query: &DiagnosisQuery| {
            let opened = Opened::new(&server, run).await.unwrap();
            opened.desk.forget_answers();
            opened.stored(query, async |_| Err(ApiError::internal("it is not stored"))).await.ok()
        };
        assert_eq!(from_disk(&whole).await, Some(first));
        let steps = Some(Interval { first: 3, last: 9 });
        assert_eq!(from_disk(&DiagnosisQuery { steps, ..whole }).await, None);
        server.stop().await;
    }
}
