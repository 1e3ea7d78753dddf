//! Spaces out costly steps that share a thread with heartbeats.

use std::time::Duration;

use tokio::sync::Mutex;
use tokio::time::{Instant, sleep_until};

const GAP: Duration = Duration::from_millis(2);

/// A gap counts from when the last step really began, and grows by as much as that was late. So a
/// thread that falls behind gets fewer steps, where a fixed timetable would give it a burst.
#[derive(Default)]
pub struct Pacer(Mutex<Option<Instant>>);

impl Pacer {
    pub async fn wait(&self) {
        let mut next = self.0.lock().await;
        let mut late = Duration::ZERO;
        if let Some(due) = next.filter(|&due| due > Instant::now()) {
            sleep_until(due).await;
            late = due.elapsed().saturating_sub(GAP).min(50 * GAP);
        }
        *next = Some(Instant::now() + GAP + late);
    }
}
