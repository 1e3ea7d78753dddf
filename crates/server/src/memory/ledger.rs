//! What builds, runs and questions hold of one server's room. Each waits until its part fits.
//!
//! A run's members wait for each other, so a run waits only for builds and questions, which wait
//! for no run once they have their memory. Runs among themselves are bounded by their planner. What a
//! run does ahead of need takes only spare room, and gives it up in a shortage.

use std::sync::Arc;
use std::time::Duration;

use tokio::sync::{Mutex, watch};

use super::room_bytes;
use crate::Server;

/// Work up to this size comes out of what a server keeps for itself, and never waits.
const SMALL_BYTES: u64 = 16 << 20;
/// Those who could give memory up look at different times, so that few more do than must.
const SHORTAGE_LOOK: Duration = Duration::from_millis(50);
const SPARE_LOOK: Duration = Duration::from_millis(10);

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

impl Reservation {
    pub fn shrink_to(&mut self, bytes: u64) {
        let freed = self.bytes.saturating_sub(bytes);
        self.bytes -= freed;
        self.held_bytes.send_modify(|held| held[self.user as usize] -= freed);
    }
}

impl Drop for Reservation {
    fn drop(&mut self) {
        self.shrink_to(0);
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

    /// It does not count as waiting, and takes nothing that a build or a question waits for.
    async fn reserve_spare(&self, bytes: u64, room_bytes: u64) -> Reservation {
        let (user, bytes) = (User::Run, if bytes > SMALL_BYTES { bytes } else { 0 });
        let take = |held: &mut [u64; 2]| {
            let fits =
                held.iter().sum::<u64>() + bytes <= room_bytes && self.line.try_lock().is_ok();
            held[user as usize] += if fits { bytes } else { 0 };
            fits
        };
        while bytes > 0 && !self.held_bytes.send_if_modified(take) {
            tokio::time::sleep(SPARE_LOOK).await;
        }
        Reservation { held_bytes: self.held_bytes.clone(), user, bytes }
    }

    async fn shortage(&self, room_bytes: u64) {
        loop {
            tokio::time::sleep(SHORTAGE_LOOK).await;
            let held_bytes: u64 = self.held_bytes.borrow().iter().sum();
            if held_bytes > room_bytes || self.line.try_lock().is_err() {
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

/// Waits until the server has this much free. Caches go if memory gets short.
pub(crate) async fn reserve(server: &Arc<Server>, user: User, bytes: u64) -> Reservation {
    let room_bytes = room_bytes(server.config.memory_bytes);
    with_room(server, server.state::<Ledger>().reserve(user, bytes, room_bytes).await)
}

/// For work that cannot wait, since those who hold the memory may be waiting for it. Caches go, and
/// later work waits for it.
pub(crate) fn reserve_now(server: &Arc<Server>, bytes: u64) -> Reservation {
    with_room(server, server.state::<Ledger>().overdraw(bytes))
}

/// For work that a run does ahead of need. It waits for other runs too, and must heed a [`shortage`].
pub(crate) async fn reserve_spare(server: &Arc<Server>, bytes: u64) -> Reservation {
    let room_bytes = room_bytes(server.config.memory_bytes);
    with_room(server, server.state::<Ledger>().reserve_spare(bytes, room_bytes).await)
}

fn with_room(server: &Arc<Server>, reservation: Reservation) -> Reservation {
    super::resident::make_room(server, reservation.bytes);
    reservation
}

pub(crate) fn held_bytes(server: &Server) -> u64 {
    server.state::<Ledger>().held_bytes.borrow().iter().sum()
}

pub(crate) fn free_bytes(server: &Server) -> u64 {
    room_bytes(server.config.memory_bytes).saturating_sub(held_bytes(server))
}

/// Resolves once a build or a question is waiting for memory, or runs have taken more than there is.
pub(crate) async fn shortage(server: &Server) {
    server.state::<Ledger>().shortage(room_bytes(server.config.memory_bytes)).await;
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
        let is_short = async || {
            tokio::time::timeout(2 * SHORTAGE_LOOK, ledger.shortage(800 << 20)).await.is_ok()
        };
        let (slab, _fitting) = (reserve(User::Run, 400).await, reserve(User::Other, 100).await);
        assert!(!is_short().await);
        let mut question = reserve(User::Other, 400);
        assert!((&mut question).now_or_never().is_none() && is_short().await);
        drop(slab);
        let _held = question.await;
        assert!(!is_short().await);
    }

    #[tokio::test(start_paused = true)]
    async fn work_ahead_of_need_takes_only_spare_room_and_hears_when_runs_overdraw() {
        let (ledger, room_bytes) = (Ledger::default(), 800 << 20);
        let soon = 2 * SHORTAGE_LOOK;
        let spare = async |mib: u64| {
            tokio::time::timeout(soon, ledger.reserve_spare(mib << 20, room_bytes)).await.ok()
        };
        let is_short =
            async || tokio::time::timeout(soon, ledger.shortage(room_bytes)).await.is_ok();
        let mut slab = spare(500).await.unwrap();
        assert!(spare(400).await.is_none());
        slab.shrink_to(350 << 20);
        let next = spare(400).await.unwrap();
        assert!(!is_short().await);
        let _task = ledger.reserve(User::Run, 200 << 20, room_bytes).await;
        assert!(is_short().await);
        drop(next);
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
