//! Gives a late part of a survey to its other holder too, since a slow disk still answers pings.

use std::time::Duration;

use tokio::sync::watch;
use tokio::time::{Instant, sleep_until};

/// No part is late sooner, and one that has no other to go by is late then.
const LEAST_PATIENCE: Duration = Duration::from_secs(1);
/// A part is late once it has taken so many times as long as the quicker half.
const LATE_FACTOR: u32 = 3;

/// Parts that begin together.
pub(super) struct Round {
    begun: Instant,
    parts: usize,
    /// How long each that has ended took.
    times: watch::Sender<Vec<Duration>>,
}

impl Round {
    pub fn new(parts: usize) -> Self {
        Self { begun: Instant::now(), parts, times: watch::Sender::default() }
    }

    async fn late(&self) {
        let (mut times, half) = (self.times.subscribe(), self.parts / 2);
        let usual =
            times.wait_for(|it| it.len() >= half).await.map(|it| it[..half].last().copied());
        let patience = usual.ok().flatten().unwrap_or_default() * LATE_FACTOR;
        sleep_until(self.begun + patience.max(LEAST_PATIENCE)).await;
    }

    /// A backup that fails changes nothing.
    pub async fn with_backup<T, E>(
        &self,
        part: impl Future<Output = Result<T, E>>,
        backup: Option<impl Future<Output = Result<T, E>>>,
    ) -> Result<T, E> {
        let backup = async {
            let backup = backup?;
            self.late().await;
            backup.await.ok()
        };
        let outcome = tokio::select! {
            biased;
            outcome = part => outcome,
            Some(result) = backup => Ok(result),
        };
        self.times.send_modify(|times| times.push(self.begun.elapsed()));
        outcome
    }
}

#[tokio::test(start_paused = true)]
async fn only_a_part_that_is_far_behind_the_others_ends_by_its_backup() {
    let work = async |seconds, is_backup| {
        tokio::time::sleep(Duration::from_secs(seconds)).await;
        Ok::<_, ()>(is_backup)
    };
    for (seconds, backed_up) in
        [(&[4, 5, 9, 100][..], &[false, false, false, true][..]), (&[100], &[true])]
    {
        let round = Round::new(seconds.len());
        let each =
            seconds.iter().map(|&it| round.with_backup(work(it, false), Some(work(1, true))));
        assert_eq!(futures::future::try_join_all(each).await.unwrap(), backed_up);
    }
}
