//! Lets a burst of requests go at once, and after that one in each period.

use std::time::{Duration, Instant};

#[derive(Clone, Debug)]
pub struct Ration {
    burst: u32,
    /// When the whole burst is available again.
    refilled: Option<Instant>,
}

impl Ration {
    pub fn new(burst: u32) -> Self {
        Self { burst, refilled: None }
    }

    /// Pays for one request, and says how long that has to wait.
    pub fn take(&mut self, now: Instant, period: Duration) -> Duration {
        let owed = self.refilled.map_or(Duration::ZERO, |it| it.saturating_duration_since(now));
        // The period may have become shorter since the last.
        let owed = owed.min(period * self.burst) + period;
        self.refilled = Some(now + owed);
        owed.saturating_sub(period * self.burst)
    }
}

#[test]
fn a_burst_goes_at_once_and_the_rest_a_period_apart_until_there_is_a_rest() {
    let (mut ration, mut now, period) = (Ration::new(3), Instant::now(), Duration::from_secs(10));
    let waits = [0, 0, 0, 0, 4, 100, 0, 0, 0].map(|rest_s| {
        now += Duration::from_secs(rest_s);
        let wait = ration.take(now, period);
        now += wait;
        wait.as_secs()
    });
    assert_eq!(waits, [0, 0, 0, 10, 6, 0, 0, 0, 10]);
}
