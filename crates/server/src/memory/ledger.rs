//! What builds, runs and questions hold of one server's room. Each waits in one line until its part fits.
//!
//! Work waits only for work that can end without it, and goes ahead once there is none. What a run does
//! ahead of need takes only spare room, and gives it up in a shortage.

use std::sync::Arc;
use std::time::Duration;

use tokio::sync::{Mutex, watch};

use super::room_bytes;
use crate::Server;

/// Work up to this size passes the line, while that takes no more than [`SLACK_BYTES`] beyond the room.
const SMALL_BYTES: u64 = 16 << 20;
/// It comes out of what a server keeps for itself.
const SLACK_BYTES: u64 = 32 << 20;
/// Those who could give memory up look at different times, so that few more do than must.
const SHORTAGE_LOOK: Duration = Duration::from_millis(50);
const SPARE_LOOK: Duration = Duration::from_millis(10);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum User {
    /// A run's leader, for as long as the attempt lasts.
    Leader,
    /// A run's models on one of its workers, likewise.
    Models,
    /// A server's part of a run's task.
    Task,
    /// A slab of a relay. Tasks give way to it, so it cannot wait for them.
    Sweep,
    /// A build or a question.
    Other,
}

impl User {
    /// Those who can end while it waits.
    fn awaited(self) -> &'static [Self] {
        match self {
            Self::Leader => &[Self::Leader, Self::Models, Self::Task, Self::Sweep, Self::Other],
            Self::Models | Self::Task | Self::Other => &[Self::Task, Self::Sweep, Self::Other],
            Self::Sweep => &[Self::Other],
        }
    }
}

/// By [`User`].
type Held = [u64; 5];

#[derive(Default)]
struct Ledger {
    held_bytes: watch::Sender<Held>,
    /// Keeps work in order, so that a large piece is not passed for ever.
    line: Mutex<()>,
    /// Leaders wait for whole runs, whose tasks must not queue behind them.
    leaders: Mutex<()>,
}

/// Gives its memory back when it is dropped.
pub(crate) struct Reservation {
    held_bytes: watch::Sender<Held>,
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
    async fn reserve(&self, user: User, bytes: u64, room_bytes: u64) -> Reservation {
        let is_small = bytes <= SMALL_BYTES;
        let take = |held: &mut Held, is_first: bool| {
            let fits =
                held.iter().sum::<u64>() + bytes <= room_bytes + SLACK_BYTES * u64::from(is_small);
            let is_alone = || user.awaited().iter().all(|&other| held[other as usize] == 0);
            let may_go = bytes == 0 || fits && (is_small || is_first) || is_first && is_alone();
            held[user as usize] += if may_go { bytes } else { 0 };
            may_go
        };
        if !self.held_bytes.send_if_modified(|held| take(held, false)) {
            let _turn = match user {
                User::Sweep => None,
                User::Leader => Some(self.leaders.lock().await),
                _ => Some(self.line.lock().await),
            };
            let mut changes = self.held_bytes.subscribe();
            while !self.held_bytes.send_if_modified(|held| take(held, true)) {
                changes.changed().await.expect("the ledger has the sender");
            }
        }
        Reservation { held_bytes: self.held_bytes.clone(), user, bytes }
    }

    /// It does not count as waiting, and takes nothing that a build or a question waits for.
    async fn reserve_spare(&self, bytes: u64, room_bytes: u64) -> Reservation {
        let (user, bytes) = (User::Sweep, if bytes > SMALL_BYTES { bytes } else { 0 });
        let take = |held: &mut Held| {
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
        let user = User::Other;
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

/// Resolves once work is waiting in line for memory, or more is taken than there is.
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
        let (slab, _fitting) = (reserve(User::Sweep, 400).await, reserve(User::Other, 100).await);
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
        let _task = ledger.reserve(User::Sweep, 200 << 20, room_bytes).await;
        assert!(is_short().await);
        drop(next);
        assert!(!is_short().await);
    }

    #[tokio::test]
    async fn work_that_cannot_wait_keeps_later_work_waiting() {
        let ledger = Ledger::default();
        let reserve = |user, mib: u64| Box::pin(ledger.reserve(user, mib << 20, 800 << 20));
        let (_run, rebuild) = (reserve(User::Task, 200).await, ledger.overdraw(700 << 20));
        let mut question = reserve(User::Other, 100);
        assert!((&mut question).now_or_never().is_none());
        drop(rebuild);
        assert!(question.now_or_never().is_some());
    }

    #[tokio::test]
    async fn work_waits_in_order_until_it_fits() {
        let ledger = Ledger::default();
        let reserve = |user, mib: u64| Box::pin(ledger.reserve(user, mib << 20, 800 << 20));
        let first = reserve(User::Task, 500).await;
        let (mut build, mut task) = (reserve(User::Other, 790), reserve(User::Task, 200));
        assert!((&mut build).now_or_never().is_none() && (&mut task).now_or_never().is_none());
        assert!(reserve(User::Other, 16).now_or_never().is_some());
        drop(first);
        let build = build.await;
        assert!((&mut task).now_or_never().is_none());
        drop(build);
        let (task, mut next) = (task.await, reserve(User::Task, 700));
        assert!((&mut next).now_or_never().is_none());
        drop(task);
        drop(next.await);
        assert_eq!(*ledger.held_bytes.borrow(), [0; 5]);
    }

    #[tokio::test]
    async fn small_work_adds_up() {
        let ledger = Ledger::default();
        let small = || ledger.reserve(User::Other, 16 << 20, 160 << 20).now_or_never();
        assert_eq!(Vec::from_iter(std::iter::from_fn(small).take(100)).len(), 12);
    }

    #[tokio::test]
    async fn no_work_waits_for_a_run_that_waits_for_it() {
        let ledger = Ledger::default();
        let reserve = |user, mib: u64| Box::pin(ledger.reserve(user, mib << 20, 800 << 20));
        let (_leader, mut next) = (reserve(User::Leader, 700).await, reserve(User::Leader, 700));
        assert!((&mut next).now_or_never().is_none());
        let all = [User::Models, User::Task, User::Sweep].map(|it| reserve(it, 200).now_or_never());
        assert!(all.iter().all(Option::is_some));
    }
}
