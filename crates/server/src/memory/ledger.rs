//! What builds, runs and questions hold of one server's room. Each waits in one fair line until its part fits.
//!
//! Work waits only for work that can end without it, and goes ahead once there is none. What a run does
//! ahead of need takes only spare room, and gives it up in a shortage.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use ripplecast_net::claim;
use ripplecast_schedule::{Claim, Line, Place, Shares, Urgency};
use tokio::sync::watch;
use tokio::time::Instant;

use super::room_bytes;
use crate::Server;

/// Work up to this size passes the line, while that takes no more than [`SLACK_BYTES`] beyond the room.
const SMALL_BYTES: u64 = 16 << 20;
/// It comes out of what a server keeps for itself.
const SLACK_BYTES: u64 = 32 << 20;
/// Memory cannot stretch. So a size of work that holds some leaves this part of the room to the others.
const HEADROOM_PART: u64 = 16;
/// Those who could give memory up look at different times, so that few more do than must.
const SHORTAGE_LOOK: Duration = Duration::from_millis(50);
const SPARE_LOOK: Duration = Duration::from_millis(10);
/// Once a background build has waited this long, looks go one at a time, so that it gets its turn between two.
const BACKGROUND_PATIENCE: Duration = Duration::from_secs(10);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum User {
    /// A run's leader, for as long as the attempt lasts.
    Leader,
    /// A run's models on one of its workers, likewise.
    Models,
    /// A server's part of a run's task.
    Task,
    /// Work that takes only what is spare, and so waits in no line.
    Sweep,
    /// A build or a question.
    Other,
    /// What a call keeps while it waits for questions, which so cannot wait for it.
    Holding,
}

impl User {
    /// Those who can end while it waits.
    fn awaited(self) -> &'static [Self] {
        match self {
            Self::Leader => &[Self::Leader, Self::Models, Self::Task, Self::Sweep, Self::Other],
            Self::Models | Self::Task | Self::Other | Self::Holding => {
                &[Self::Task, Self::Sweep, Self::Other]
            }
            Self::Sweep => &[Self::Other],
        }
    }
}

/// What a piece of work asks for. It gets all at once, so it never waits while it holds a part.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Need {
    pub bytes: u64,
    pub edits: Option<Edits>,
}

/// What reading a changed graph takes.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Edits {
    /// The recorded graph's key.
    pub graph: u64,
    /// For making edits. All readers of one trace take turns in it, so it counts once.
    pub shared_bytes: u64,
    /// Of edits that must stay in the cache for this reader.
    pub kept_bytes: u64,
}

impl From<u64> for Need {
    fn from(bytes: u64) -> Self {
        Self { bytes, edits: None }
    }
}

impl Need {
    fn own_bytes(self) -> u64 {
        self.bytes + self.edits.map_or(0, |edits| edits.kept_bytes)
    }

    /// If no other work shares any of it.
    pub fn all_bytes(self) -> u64 {
        self.own_bytes() + self.edits.map_or(0, |edits| edits.shared_bytes)
    }

    /// With no more edits kept than fit into the room beside the rest. A shortage may drop the others.
    pub fn keeping_within(mut self, room_bytes: u64) -> Self {
        let excess_bytes = self.all_bytes().saturating_sub(room_bytes);
        if let Some(edits) = &mut self.edits {
            edits.kept_bytes = edits.kept_bytes.saturating_sub(excess_bytes);
        }
        self
    }
}

#[derive(Default)]
struct Book {
    /// How many readers hold each graph's [`Edits::shared_bytes`].
    shared: BTreeMap<(u64, u64), usize>,
    /// All [`Edits::kept_bytes`], which are part of `held_bytes`.
    kept_bytes: u64,
    /// By [`User`].
    held_bytes: [u64; 6],
    /// Of tasks, builds and questions. What a run holds while its tasks wait does not count against them.
    shares: Shares,
    /// What tasks hold only so that lost tiles can be made in it.
    lent_bytes: u64,
    /// With the time at which each began to wait.
    line: Line<Instant>,
    /// Leaders wait for whole runs, whose tasks must not queue behind them.
    leaders: (Line<Instant>, Shares),
}

impl Book {
    fn total_bytes(&self) -> u64 {
        self.held_bytes.iter().chain(self.shared.keys().map(|(_, bytes)| bytes)).sum()
    }

    /// What it would add to the total.
    fn more_bytes(&self, need: Need) -> u64 {
        let is_held = |edits: Edits| self.shared.contains_key(&(edits.graph, edits.shared_bytes));
        if need.edits.is_some_and(is_held) { need.own_bytes() } else { need.all_bytes() }
    }

    /// Whether work waits in line that spare work of this claim must make way for. A look at a running job
    /// makes none for a build that nobody has asked for. Other spare work may itself be waiting for that.
    fn is_pressed(&self, claim: Claim) -> bool {
        let may_wait = (claim.urgency() == Urgency::Watching).then_some(Urgency::Background);
        self.line.urgency() > may_wait
    }

    /// Whether spare work of this claim may begin. Looks that overlap could keep a build waiting for ever.
    fn admits_spare(&self, claim: Claim) -> bool {
        let is_overdue = self.line.oldest().any(|since| since.elapsed() > BACKGROUND_PATIENCE);
        let must_take_turns = is_overdue && self.held_bytes[User::Sweep as usize] > 0;
        !self.is_pressed(claim) && !must_take_turns
    }

    fn line(&mut self, user: User) -> Option<(&mut Line<Instant>, &mut Shares)> {
        match user {
            User::Sweep => None,
            User::Leader => Some((&mut self.leaders.0, &mut self.leaders.1)),
            User::Models | User::Task | User::Other | User::Holding => {
                Some((&mut self.line, &mut self.shares))
            }
        }
    }

    fn shares(&mut self, user: User) -> Option<&mut Shares> {
        self.line(user)
            .filter(|_| !matches!(user, User::Models | User::Holding))
            .map(|(_, shares)| shares)
    }

    fn may_take(&mut self, user: User, place: Option<Place>, need: Need, room_bytes: u64) -> bool {
        let bytes = self.more_bytes(need);
        let total_bytes = self.total_bytes() + bytes;
        if bytes == 0 || bytes <= SMALL_BYTES && total_bytes <= room_bytes + SLACK_BYTES {
            return true;
        }
        let is_alone = self.shared.is_empty()
            && user.awaited().iter().all(|&other| self.held_bytes[other as usize] == 0);
        let Some(((line, shares), own)) = self.line(user).zip(place) else {
            return is_alone || total_bytes <= room_bytes;
        };
        let headroom_bytes =
            if shares.held(own.claim).1 > 0 { room_bytes / HEADROOM_PART } else { 0 };
        let fits = total_bytes + headroom_bytes <= room_bytes;
        match line.first(shares).filter(|&first| first != own) {
            None => fits || is_alone,
            Some(first) => {
                fits && shares.may_pass((own.claim, bytes), (first.claim, first.amount), room_bytes)
            }
        }
    }
}

#[derive(Clone, Default)]
struct Ledger(watch::Sender<Book>);

/// Gives its memory back when it is dropped, and until it has any, its place in the line.
pub(crate) struct Reservation {
    ledger: Ledger,
    user: User,
    claim: Claim,
    bytes: u64,
    lent_bytes: u64,
    edits: Option<Edits>,
    place: Option<Place>,
}

impl Reservation {
    fn set(&mut self, book: &mut Book, bytes: u64) {
        let held_bytes = &mut book.held_bytes[self.user as usize];
        *held_bytes = *held_bytes - self.bytes + bytes;
        if let Some(shares) = book.shares(self.user) {
            shares.give_back(self.claim, self.bytes);
            shares.take(self.claim, bytes);
        }
        if let Some(((line, _), place)) = book.line(self.user).zip(self.place.take()) {
            line.remove(place);
        }
        book.lent_bytes -= std::mem::take(&mut self.lent_bytes);
        self.bytes = bytes;
    }

    fn grant(&mut self, book: &mut Book, need: Need) {
        self.set(book, need.own_bytes());
        self.edits = need.edits;
        if let Some(Edits { graph, shared_bytes, kept_bytes }) = need.edits {
            *book.shared.entry((graph, shared_bytes)).or_default() += 1;
            book.kept_bytes += kept_bytes;
        }
    }

    /// Lets lost tiles be made in all but so much of it.
    pub fn lend_beyond(&mut self, bytes: u64) {
        assert_eq!(self.lent_bytes, 0);
        self.lent_bytes =
            self.bytes.saturating_sub(bytes + self.edits.map_or(0, |it| it.kept_bytes));
        self.ledger.0.send_modify(|book| book.lent_bytes += self.lent_bytes);
    }

    /// Holds so much from now on, if the book `allows` it.
    fn set_if(&mut self, bytes: u64, allows: impl FnOnce(&mut Book) -> bool) -> bool {
        let Ledger(book) = self.ledger.clone();
        book.send_if_modified(|book| allows(book).then(|| self.set(book, bytes)).is_some())
    }

    pub fn bytes(&self) -> u64 {
        self.bytes
    }

    pub fn shrink_to(&mut self, bytes: u64) {
        self.set_if(bytes.min(self.bytes), |_| true);
    }
}

impl Drop for Reservation {
    fn drop(&mut self) {
        let edits = self.edits.take();
        self.set_if(0, |book| {
            if let Some(Edits { graph, shared_bytes, kept_bytes }) = edits {
                let readers = book.shared.remove(&(graph, shared_bytes)).expect("it was granted");
                book.shared.extend((readers > 1).then_some(((graph, shared_bytes), readers - 1)));
                book.kept_bytes -= kept_bytes;
            }
            true
        });
    }
}

impl Ledger {
    fn nothing(&self, user: User) -> Reservation {
        Reservation {
            ledger: self.clone(),
            user,
            claim: claim::current(),
            bytes: 0,
            lent_bytes: 0,
            edits: None,
            place: None,
        }
    }

    async fn reserve(&self, user: User, need: impl Into<Need>, room_bytes: u64) -> Reservation {
        let (mut own, need, mut is_granted) = (self.nothing(user), need.into(), false);
        let take = |own: &mut Reservation, book: &mut Book| {
            book.may_take(user, own.place, need, room_bytes)
                .then(|| own.grant(book, need))
                .is_some()
        };
        self.0.send_modify(|book| {
            let (claim, bytes) = (own.claim, need.all_bytes());
            own.place = book.line(user).map(|(line, _)| line.push(claim, bytes, Instant::now()));
            is_granted = take(&mut own, book);
        });
        if !is_granted {
            let mut changes = self.0.subscribe();
            while !self.0.send_if_modified(|book| take(&mut own, book)) {
                changes.changed().await.expect("the ledger has the sender");
            }
        }
        own
    }

    /// It does not count as waiting, and takes nothing that a build or a question waits for.
    async fn reserve_spare(&self, bytes: u64, room_bytes: u64) -> Reservation {
        let mut own = self.nothing(User::Sweep);
        let claim = own.claim;
        let is_spare =
            |book: &mut Book| book.total_bytes() + bytes <= room_bytes && book.admits_spare(claim);
        while bytes > SMALL_BYTES && !own.set_if(bytes, is_spare) {
            tokio::time::sleep(SPARE_LOOK).await;
        }
        own
    }

    async fn shortage(&self, room_bytes: u64) {
        loop {
            tokio::time::sleep(SHORTAGE_LOOK).await;
            let book = self.0.borrow();
            if book.total_bytes() > room_bytes || book.is_pressed(claim::current()) {
                return;
            }
        }
    }

    fn reserve_if_free(&self, bytes: u64, room_bytes: u64) -> Option<Reservation> {
        let mut own = self.nothing(User::Other);
        let fits = |book: &mut Book| {
            book.total_bytes() - book.lent_bytes + bytes <= room_bytes + SLACK_BYTES
        };
        own.set_if(bytes, fits).then_some(own)
    }

    fn overdraw(&self, user: User, need: impl Into<Need>) -> Reservation {
        let mut own = self.nothing(user);
        self.0.send_modify(|book| own.grant(book, need.into()));
        own
    }
}

/// Waits until the server has this much free. Caches go if memory gets short.
pub(crate) async fn reserve(
    server: &Arc<Server>,
    user: User,
    need: impl Into<Need>,
) -> Reservation {
    let room_bytes = room_beside_stored_bytes(server);
    with_room(server, server.state::<Ledger>().reserve(user, need, room_bytes).await)
}

/// For lost tiles, which cannot wait, since those who hold the memory may be waiting for them.
pub(crate) fn reserve_if_free(server: &Arc<Server>, bytes: u64) -> Option<Reservation> {
    let room_bytes = room_bytes(server.config.memory_bytes);
    Some(with_room(server, server.state::<Ledger>().reserve_if_free(bytes, room_bytes)?))
}

/// For a quick question. Caches go, and later work waits for it.
pub(crate) fn reserve_now(server: &Arc<Server>, user: User, need: impl Into<Need>) -> Reservation {
    with_room(server, server.state::<Ledger>().overdraw(user, need))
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
    server.state::<Ledger>().0.borrow().total_bytes()
}

/// What all readers of changed graphs have reserved for the edits that they have in use.
pub(crate) fn kept_edit_bytes(server: &Server) -> u64 {
    server.state::<Ledger>().0.borrow().kept_bytes
}

pub(crate) fn free_bytes(server: &Server) -> u64 {
    room_beside_stored_bytes(server).saturating_sub(held_bytes(server))
}

/// What the catalogue and the indexes leave of the room. One piece of work may take more, if it runs alone.
fn room_beside_stored_bytes(server: &Server) -> u64 {
    let index_bytes = server.store.standing_memory_bytes() + server.store.loaded_memory_bytes();
    let room_bytes = room_bytes(server.config.memory_bytes);
    room_bytes - (server.control.catalogue().memory_bytes() + index_bytes).min(room_bytes / 4 * 3)
}

/// Resolves once work is waiting in line for memory, or more is taken than there is.
pub(crate) async fn shortage(server: &Server) {
    server.state::<Ledger>().shortage(room_bytes(server.config.memory_bytes)).await;
}

/// Whether [`reserve_spare`] would give so much at once.
pub(crate) fn has_spare(server: &Server, bytes: u64) -> bool {
    let is_admitted = server.state::<Ledger>().0.borrow().admits_spare(claim::current());
    is_admitted && bytes <= free_bytes(server)
}

/// Whether any work is waiting for memory.
pub(crate) fn is_wanted(server: &Server) -> bool {
    server.state::<Ledger>().0.receiver_count() > 0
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

    #[tokio::test(start_paused = true)]
    async fn a_look_makes_way_for_what_was_asked_for_and_not_for_a_background_build() {
        for (waiter, makes_way) in [(Claim::BACKGROUND, false), (Claim::of("ana"), true)] {
            let (ledger, room_bytes, soon) = (Ledger::default(), 800 << 20, 2 * SHORTAGE_LOOK);
            let look = |mib: u64| {
                let look =
                    claim::scope(Claim::WATCHING, ledger.reserve_spare(mib << 20, room_bytes));
                tokio::time::timeout(soon, look)
            };
            let first = look(500).await.unwrap();
            let build = ledger.reserve(User::Other, 400 << 20, room_bytes);
            let mut build = Box::pin(claim::scope(waiter, build));
            assert!((&mut build).now_or_never().is_none());
            let shortage = claim::scope(Claim::WATCHING, ledger.shortage(room_bytes));
            assert_eq!(tokio::time::timeout(soon, shortage).await.is_ok(), makes_way);
            assert_eq!(look(100).await.is_err(), makes_way);
            drop(first);
            build.await;
        }
    }

    #[tokio::test(start_paused = true)]
    async fn looks_that_overlap_without_end_let_a_background_build_in() {
        let (ledger, room_bytes) = (Ledger::default(), 800 << 20);
        let keep_looking = async |start_ms| {
            tokio::time::sleep(Duration::from_millis(start_ms)).await;
            loop {
                let look = ledger.reserve_spare(300 << 20, room_bytes);
                let memory = claim::scope(Claim::WATCHING, look).await;
                tokio::time::sleep(Duration::from_secs(2)).await;
                drop(memory);
                tokio::time::sleep(SPARE_LOOK).await;
            }
        };
        let build = async {
            tokio::time::sleep(Duration::from_secs(3)).await;
            let build = ledger.reserve(User::Other, 600 << 20, room_bytes);
            tokio::time::timeout(2 * BACKGROUND_PATIENCE, claim::scope(Claim::BACKGROUND, build))
                .await
        };
        tokio::select! {
            built = build => assert!(built.is_ok(), "the build still waits"),
            _ = futures::future::join(keep_looking(0), keep_looking(1000)) => unreachable!(),
        }
    }

    #[tokio::test]
    async fn work_that_cannot_wait_keeps_later_work_waiting() {
        let ledger = Ledger::default();
        let reserve = |user, mib: u64| Box::pin(ledger.reserve(user, mib << 20, 800 << 20));
        let (_run, rebuild) =
            (reserve(User::Task, 200).await, ledger.overdraw(User::Other, 700 << 20));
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
        assert_eq!(ledger.0.borrow().held_bytes, [0; 6]);
    }

    #[tokio::test]
    async fn a_holding_counts_but_its_own_question_does_not_wait_for_it() {
        let ledger = Ledger::default();
        let reserve = |user, mib: u64| ledger.reserve(user, mib << 20, 800 << 20).now_or_never();
        let held = [reserve(User::Holding, 700), reserve(User::Other, 200)];
        assert!(held.iter().all(Option::is_some) && reserve(User::Other, 200).is_none());
    }

    #[tokio::test]
    async fn readers_of_one_trace_hold_the_room_for_its_edits_once() {
        let ledger = Ledger::default();
        let reserve = |graph, mib: u64| {
            let edits = Edits { graph, shared_bytes: 500 << 20, kept_bytes: mib << 19 };
            let need = Need { bytes: mib << 19, edits: Some(edits) };
            ledger.reserve(User::Other, need, 800 << 20).now_or_never()
        };
        let (first, second) = (reserve(1, 100).unwrap(), reserve(1, 100).unwrap());
        assert_eq!(ledger.0.borrow().total_bytes(), 700 << 20);
        assert!(reserve(1, 200).is_none() && reserve(2, 0).is_none());
        let edit = reserve(1, 0).unwrap();
        drop((first, second));
        assert!(reserve(2, 0).is_none());
        drop(edit);
        let book = ledger.0.borrow();
        assert_eq!((book.total_bytes(), book.kept_bytes), (0, 0));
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
