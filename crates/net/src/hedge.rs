//! Hedged requests: asks candidates in turn, and does not wait for one that is late.
//!
//! A call that was overtaken goes on, since it may still be the first to answer.

use futures::future::OptionFuture;
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};

/// The first outcome that `take` makes of a reply. None once every candidate has replied in vain.
///
/// The next is asked when the one that was asked last replies in vain, or `is_late`.
pub async fn hedge<C: Copy, T, R, A: Future<Output = T>, L: Future<Output = ()>>(
    candidates: impl IntoIterator<Item = C>,
    ask: impl Fn(C) -> A,
    is_late: impl Fn(C) -> L,
    mut take: impl FnMut(C, T) -> Option<R>,
) -> Option<R> {
    let (mut rest, mut asked) = (candidates.into_iter().enumerate(), FuturesUnordered::new());
    loop {
        let latest = rest.next();
        asked.extend(latest.map(|(at, own)| ask(own).map(move |reply| (at, own, reply))));
        let mut late = std::pin::pin!(OptionFuture::from(latest.map(|(_, own)| is_late(own))));
        loop {
            let (at, candidate, reply) = tokio::select! {
                biased;
                reply = asked.next() => reply?,
                Some(()) = &mut late, if latest.is_some() => break,
            };
            if let outcome @ Some(_) = take(candidate, reply) {
                return outcome;
            }
            if latest.is_some_and(|(latest, _)| latest == at) {
                break;
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use tokio::time::{Instant, sleep};

    use super::*;

    /// Each candidate replies after so many seconds, and is late after 10. Gives who won, and when.
    async fn race(candidates: &[(u64, bool)]) -> (Option<u64>, u64) {
        let begun = Instant::now();
        let ask = |(seconds, _)| sleep(Duration::from_secs(seconds));
        let is_late = |_| sleep(Duration::from_secs(10));
        let take = |(seconds, has_it): (_, bool), ()| has_it.then_some(seconds);
        (hedge(candidates.iter().copied(), ask, is_late, take).await, begun.elapsed().as_secs())
    }

    #[tokio::test(start_paused = true)]
    async fn the_next_is_asked_when_the_last_fails_or_is_late_and_late_ones_still_count() {
        assert_eq!(race(&[(3, true), (1, true)]).await, (Some(3), 3));
        assert_eq!(race(&[(3, false), (1, true)]).await, (Some(1), 4));
        assert_eq!(race(&[(30, true), (1, true)]).await, (Some(1), 11));
        assert_eq!(race(&[(30, true), (1, false)]).await, (Some(30), 30));
        assert_eq!(race(&[(12, false), (5, true), (1, true)]).await, (Some(5), 15));
        assert_eq!(race(&[(30, false), (1, false)]).await, (None, 30));
        assert_eq!(race(&[]).await, (None, 0));
    }
}
