//! What builds, runs and questions hold of one server's room. Each waits until its part fits.
//!
//! A run's members wait for each other, so a run waits only for builds and questions, which wait
//! for no run once they have their memory. Runs among themselves are bounded by their planner.

use std::time::Duration;

use tokio::sync::{Mutex, watch};

use super::room_bytes;
use crate::Server;

/// Work up to this size comes out of what a server keeps for itself, and never waits.
const SMALL_BYTES: u64 = 16 << 20;
/// Those who could give memory up look at different times, so that few more do than must.
const SHORTAGE_LOOK: Duration = Duration::from_millis(200);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum User {
    Run,
    /// A build or a question.
    Other,
}

#[derive(Default)]
struct Ledger {
    /// By [`User`].
    held_bytes: watch::Sender<[u64; 2]>,
    /// Keeps builds and questions in order, so that a large one is not passed for ever.
    line: Mutex<()>,
}

/// Gives its memory back when it is dropped.
pub(crate) struct Reservation {
    held_bytes: watch::Sender<[u64; 2]>,
    user: User,
    bytes: u64,
}

impl Drop for Reservation {
    fn drop(&mut self) {
        self.held_bytes.send_modify(|held| held[self.user as usize] -= self.bytes);
    }
}

impl Ledger {
    /// Work that is larger than the room goes alone.
    async fn reserve(&self, user: User, bytes: u64, room_bytes: u64) -> Reservation {
        let bytes = if bytes > SMALL_BYTES { bytes } else { 0 };
        let _turn = match user {
            User::Other if bytes > 0 => Some(self.line.lock().await),
            _ => None,
        };
        let take = |held: &mut [u64; 2]| {
            let [runs, others] = *held;
            let awaited = if user == User::Run { others } else { runs + others };
            let may_go = bytes == 0 || awaited == 0 || runs + others + bytes <= room_bytes;
            held[user as usize] += if may_go { bytes } else { 0 };
            may_go
        };
        let mut changes = self.held_bytes.subscribe();
        while !self.held_bytes.send_if_modified(take) {
            changes.changed().await.expect("the ledger has the sender");
        }
        Reservation { held_bytes: self.held_bytes.clone(), user, bytes }
    }

    async fn shortage(&self) {
        loop {
            tokio::time::sleep(SHORTAGE_LOOK).await;
            if self.line.try_lock().is_err() {
                return;
            }
        }
    }

    fn overdraw(&self, bytes: u64) -> Reservation {
        let (user, bytes) = (User::Other, if bytes > SMALL_BYTES { bytes } else { 0 });
        self.held_bytes.send_modify(|held| held[user as usize] += bytes);
        Reservation { held_bytes: self.held_bytes.clone(), user, bytes }
    }
}

/// Waits until the server has this much free. What questions have cached goes if memory gets short.
pub(crate) async fn reserve(server: &Server, user: User, bytes: u64) -> Reservation {
    let room_bytes = room_bytes(server.config.memory_bytes);
    drop_caches_for(server, server.state::<Ledger>().reserve(user, bytes, room_bytes).await)
}

/// For work that cannot wait, since those who hold the memory may be waiting for it. Caches go, and
/// later work waits for it.
pub(crate) fn reserve_now(server: &Server, bytes: u64) -> Reservation {
    drop_caches_for(server, server.state::<Ledger>().overdraw(bytes))
}

fn drop_caches_for(server: &Server, reservation: Reservation) -> Reservation {
    let (user, room_bytes) = (reservation.user, room_bytes(server.config.memory_bytes));
    if reservation.bytes > 0 && held_bytes(server) > room_bytes / 2 {
        crate::query::drop_cache(server);
        crate::run::drop_kept(server, if user == User::Run { free_bytes(server) } else { 0 });
    }
    reservation
}

pub(crate) fn held_bytes(server: &Server) -> u64 {
    server.state::<Ledger>().held_bytes.borrow().iter().sum()
}

pub(crate) fn free_bytes(server: &Server) -> u64 {
    room_bytes(server.config.memory_bytes).saturating_sub(held_bytes(server))
}

/// Resolves once a build or a question is waiting for memory.
pub(crate) async fn shortage(server: &Server) {
    server.state::<Ledger>().shortage().await;
}

/// Whether any work is waiting for memory.
pub(crate) fn is_wanted(server: &Server) -> bool {
    server.state::<Ledger>().held_bytes.receiver_count() > 0
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn memory_is_short_only_while_a_question_waits_for_it() {
        let ledger = Ledger::default();
        let reserve = |user, mib: u64| Box::pin(ledger.reserve(user, mib << 20, 800 << 20));
        let is_short =
            async || tokio::time::timeout(2 * SHORTAGE_LOOK, ledger.shortage()).await.is_ok();
        let (slab, _fitting) = (reserve(User::Run, 400).await, reserve(User::Other, 100).await);
        assert!(!is_short().await);
        let mut question = reserve(User::Other, 400);
        assert!((&mut question).now_or_never().is_none() && is_short().await);
        drop(slab);
        let _held = question.await;
        assert!(!is_short().await);
    }

    #[tokio::test]
    async fn work_that_cannot_wait_keeps_later_work_waiting() {
        let ledger = Ledger::default();
        let reserve = |user, mib: u64| Box::pin(ledger.reserve(user, mib << 20, 800 << 20));
        let (_run, rebuild) = (reserve(User::Run, 200).await, ledger.overdraw(700 << 20));
        let mut question = reserve(User::Other, 100);
        assert!((&mut question).now_or_never().is_none());
        drop(rebuild);
        assert!(question.now_or_never().is_some());
    }

    #[tokio::test]
    async fn work_waits_until_it_fits_and_runs_never_wait_for_each_other() {
        let ledger = Ledger::default();
        let reserve = |user, mib: u64| Box::pin(ledger.reserve(user, mib << 20, 800 << 20));
        let build = reserve(User::Other, 790).await;
        let (mut question, mut run) = (reserve(User::Other, 450), reserve(User::Run, 500));
        assert!((&mut question).now_or_never().is_none() && (&mut run).now_or_never().is_none());
        assert!(reserve(User::Other, 16).now_or_never().is_some());
        drop(build);
        let runs = (run.await, reserve(User::Run, 500).now_or_never().unwrap());
        assert!((&mut question).now_or_never().is_none());
        drop(runs);
        drop(question.await);
        assert_eq!(*ledger.held_bytes.borrow(), [0, 0]);
    }
}
