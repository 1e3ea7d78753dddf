//! How work shares anything scarce: the cluster's slots, and a server's cores, places and memory.
//!
//! Two rules decide, everywhere.
//!
//! 1. **Order.** Next comes the user who holds least, and among equals the size of work that holds
//!    least. Those take turns, and one user's work of one size goes in the order in which it came.
//! 2. **Stretching.** Work that has begun cannot be interrupted. So a user or a size with less than
//!    an equal share starts beside it, beyond the usual capacity, and the others shrink as they end.
//!
//! Sizes keep a quick request from waiting behind long ones, also its own user's or those of hundreds
//! of users. They get equal shares and no priority, so quick work cannot starve long work either.
//! Only [`Urgency`] is a priority.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

/// Work up to this time of one core has size 0. Each further size is four times as long.
const SMALLEST_NS: u64 = 16_000_000;

/// Whose work something is, and how large the whole request is that it belongs to.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Claim {
    /// A hash of the name. Two users with one hash only share their turns.
    user: u32,
    size: u8,
}

/// What is done to each event.
#[derive(Clone, Copy, Debug)]
pub enum Cost {
    Run,
    Question,
    Build,
    /// To each byte of a batch. Clients fill their batches, so a small one stands for a small upload.
    Upload,
    /// To each chunk.
    Seal,
}

/// Which work has a core first, from the least urgent to the most.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Urgency {
    Background,
    Watching,
    Asked,
}

impl Claim {
    /// What nobody has asked for, such as the builds of a centre's jobs, counts as one user's work.
    pub const BACKGROUND: Self = Self { user: 0, size: 0 };
    /// So does following all watched jobs.
    pub const WATCHING: Self = Self { user: 1, size: 0 };

    pub fn of(user: &str) -> Self {
        let step = |hash: u32, byte| (hash ^ u32::from(byte)).wrapping_mul(0x0100_0193);
        Self { user: user.bytes().fold(0x811c_9dc5, step).max(Self::WATCHING.user + 1), size: 0 }
    }

    pub fn urgency(self) -> Urgency {
        match (Self { size: 0, ..self }) {
            Self::BACKGROUND => Urgency::Background,
            Self::WATCHING => Urgency::Watching,
            _ => Urgency::Asked,
        }
    }

    #[must_use]
    pub fn sized(self, cost: Cost, events: u64) -> Self {
        // Only the order of magnitude matters.
        let event_ns = match cost {
            Cost::Run => 2,
            Cost::Question => 16,
            Cost::Build | Cost::Upload => 128,
            Cost::Seal => 8192,
        };
        let multiple = events.saturating_mul(event_ns) / SMALLEST_NS;
        Self { size: multiple.checked_ilog(4).map_or(0, |log| log as u8 + 1), ..self }
    }

    /// Whether it takes under about 64 ms of one core.
    pub fn is_quick(self) -> bool {
        self.size <= 1
    }

    pub fn size(self) -> u8 {
        self.size
    }
}

#[derive(Clone, Copy, Debug)]
pub struct Capacity {
    pub usual: u64,
    /// With what starts beside the work under way. A size that holds nothing may start one more.
    pub stretched: u64,
}

impl Capacity {
    /// A second user or size gets its half at once.
    pub fn of(usual: u64) -> Self {
        Self { usual, stretched: usual + usual.div_ceil(2) }
    }
}

/// What each user and each size holds of one resource.
#[derive(Debug, Default)]
pub struct Shares {
    users: BTreeMap<u32, u64>,
    sizes: BTreeMap<u8, u64>,
}

fn subtract<K: Ord>(held: &mut BTreeMap<K, u64>, key: K, amount: u64) {
    let left = held.remove(&key).unwrap_or(0).checked_sub(amount).expect("it was taken");
    held.extend((left > 0).then_some((key, left)));
}

impl Shares {
    pub fn take(&mut self, claim: Claim, amount: u64) {
        if amount > 0 {
            for held in [
                self.users.entry(claim.user).or_default(),
                self.sizes.entry(claim.size).or_default(),
            ] {
                *held = held.saturating_add(amount);
            }
        }
    }

    pub fn give_back(&mut self, claim: Claim, amount: u64) {
        subtract(&mut self.users, claim.user, amount);
        subtract(&mut self.sizes, claim.size, amount);
    }

    pub fn total(&self) -> u64 {
        self.sizes.values().sum()
    }

    /// What its user holds, and what its size does. The least goes first.
    pub fn held(&self, claim: Claim) -> (u64, u64) {
        (*self.users.get(&claim.user).unwrap_or(&0), *self.sizes.get(&claim.size).unwrap_or(&0))
    }

    /// Whether work may start that is the first in line, or else the first of its size.
    pub fn admits(&self, claim: Claim, amount: u64, capacity: Capacity, is_first: bool) -> bool {
        let ((of_user, of_size), total) = (self.held(claim), self.total() + amount);
        let is_owed = |held, among| held == 0 || held + amount <= capacity.usual / among as u64;
        let may_stretch =
            is_owed(of_size, self.sizes.len()) || is_first && is_owed(of_user, self.users.len());
        of_size == 0
            || is_first && total <= capacity.usual
            || may_stretch && total <= capacity.stretched
    }

    /// Whether all that is held is held by less urgent work, which may get little of a core to finish on.
    fn are_all_behind(&self, claim: Claim) -> bool {
        let most_urgent = self.users.last_key_value().map(|(&user, _)| Claim { user, size: 0 });
        most_urgent.is_some_and(|other| other.urgency() < claim.urgency())
    }

    /// For a `room` that cannot stretch: whether work may go ahead of the `first`, which does not fit
    /// yet. It must be smaller, and all that is smaller must leave enough for the first.
    pub fn may_pass(&self, (claim, amount): (Claim, u64), first: (Claim, u64), room: u64) -> bool {
        let smaller = self.sizes.range(..first.0.size).map(|(_, &held)| held);
        claim.size < first.0.size
            && smaller.chain([amount]).fold(first.1, u64::saturating_add) <= room
    }
}

/// A place in a [`Line`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Place {
    pub claim: Claim,
    pub amount: u64,
    ticket: u64,
}

/// The work of one claim that waits.
#[derive(Debug)]
struct Flow<T> {
    /// The ticket at which it began to wait or last had a turn.
    since: u64,
    waiting: BTreeMap<u64, (u64, T)>,
}

/// The work that waits for one resource.
#[derive(Debug)]
pub struct Line<T> {
    flows: BTreeMap<Claim, Flow<T>>,
    tickets: u64,
}

impl<T> Default for Line<T> {
    fn default() -> Self {
        Self { flows: BTreeMap::new(), tickets: 0 }
    }
}

impl<T> Line<T> {
    pub fn push(&mut self, claim: Claim, amount: u64, work: T) -> Place {
        self.tickets += 1;
        let new = || Flow { since: self.tickets, waiting: BTreeMap::new() };
        self.flows.entry(claim).or_insert_with(new).waiting.insert(self.tickets, (amount, work));
        Place { claim, amount, ticket: self.tickets }
    }

    /// The rest of its claim's work goes behind that of the others.
    pub fn remove(&mut self, place: Place) -> Option<T> {
        let flow = self.flows.get_mut(&place.claim)?;
        let (_, work) = flow.waiting.remove(&place.ticket)?;
        self.tickets += 1;
        flow.since = self.tickets;
        if flow.waiting.is_empty() {
            self.flows.remove(&place.claim);
        }
        Some(work)
    }

    pub fn is_empty(&self) -> bool {
        self.flows.is_empty()
    }

    /// That of the most urgent work that waits.
    pub fn urgency(&self) -> Option<Urgency> {
        self.flows.keys().map(|claim| claim.urgency()).max()
    }

    /// The piece of each claim that has waited longest.
    pub fn oldest(&self) -> impl Iterator<Item = &T> {
        self.flows.values().filter_map(|flow| flow.waiting.values().next()).map(|(_, work)| work)
    }

    /// How many pieces wait with this claim, and how many with its size.
    pub fn count(&self, claim: Claim) -> (usize, usize) {
        let alike = self.flows.iter().filter(|(other, _)| other.size == claim.size);
        let own = self.flows.get(&claim).map_or(0, |flow| flow.waiting.len());
        (own, alike.map(|(_, flow)| flow.waiting.len()).sum())
    }

    /// The oldest piece of each claim, in the order of their turns.
    fn heads(&self, shares: &Shares) -> Vec<Place> {
        let head = |(&claim, flow): (&Claim, &Flow<T>)| {
            let (&ticket, &(amount, _)) = flow.waiting.first_key_value().expect("none is empty");
            Place { claim, amount, ticket }
        };
        let mut heads = Vec::from_iter(self.flows.iter().map(head));
        heads.sort_by_cached_key(|it| (shares.held(it.claim), self.flows[&it.claim].since));
        heads
    }

    pub fn first(&self, shares: &Shares) -> Option<Place> {
        self.heads(shares).first().copied()
    }

    /// The next piece that may start, which then holds its amount.
    pub fn poll_start(&mut self, shares: &mut Shares, capacity: Capacity) -> Option<(Place, T)> {
        let mut sizes = BTreeSet::new();
        let firsts = self.heads(shares).into_iter().filter(|it| sizes.insert(it.claim.size));
        let may_start = |(at, it): &(usize, Place)| {
            shares.admits(it.claim, it.amount, capacity, *at == 0)
                || shares.are_all_behind(it.claim)
        };
        let (_, place) = firsts.enumerate().find(may_start)?;
        shares.take(place.claim, place.amount);
        Some((place, self.remove(place)?))
    }
}

#[cfg(test)]
mod tests {
    use std::collections::VecDeque;

    use super::*;

    /// Work ends in the order in which it began.
    struct Cores(Line<()>, Shares, Capacity, VecDeque<Place>);

    fn claim(user: u32, size: u8) -> Claim {
        Claim { user, size }
    }

    impl Cores {
        fn new(count: u64) -> Self {
            Self(Line::default(), Shares::default(), Capacity::of(count), VecDeque::new())
        }

        fn start(&mut self) {
            while let Some((place, ())) = self.0.poll_start(&mut self.1, self.2) {
                self.3.push_back(place);
            }
        }

        /// Says how many pieces of this claim are then going.
        fn ask(&mut self, claim: Claim, pieces: usize, amount: u64) -> usize {
            for _ in 0..pieces {
                self.0.push(claim, amount, ());
                self.start();
            }
            self.3.iter().filter(|it| it.claim == claim).count()
        }

        fn end_one(&mut self) -> Place {
            let place = self.3.pop_front().unwrap();
            self.1.give_back(place.claim, place.amount);
            self.start();
            place
        }
    }

    #[test]
    fn a_lone_user_has_all_and_a_second_gets_half_at_once() {
        let mut cores = Cores::new(8);
        assert_eq!(cores.ask(claim(2, 3), 100, 1), 8);
        assert_eq!(cores.ask(claim(3, 3), 100, 1), 4);
        (0..40).for_each(|_| _ = cores.end_one());
        assert_eq!([2, 3].map(|user| cores.1.held(claim(user, 3)).0), [4, 4]);
    }

    #[test]
    fn quick_work_starts_at_once_behind_its_own_user_and_behind_hundreds() {
        let mut cores = Cores::new(1);
        (0..200).for_each(|user| _ = cores.ask(claim(user, 2 + user as u8 % 3), 3, 1));
        assert_eq!(cores.ask(claim(0, 0), 1, 1), 1);
        assert_eq!(cores.1.total(), 4);
    }

    #[test]
    fn work_that_was_asked_for_starts_at_once_where_only_less_urgent_work_is_going() {
        let mut cores = Cores::new(1);
        (2..6).for_each(|size| _ = cores.ask(claim(Claim::BACKGROUND.user, size), 3, 1));
        assert_eq!(cores.ask(claim(7, 4), 2, 1), 1);
        assert_eq!(cores.ask(claim(Claim::WATCHING.user, 4), 1, 1), 0);
    }

    #[test]
    fn no_work_waits_for_ever_and_the_excess_is_bounded() {
        for seed in 0..200 {
            let (mut rng, mut cores) = (fastrand::Rng::with_seed(seed), Cores::new(8));
            for _ in 0..50 {
                cores.ask(claim(rng.u32(..20), rng.u8(..3)), 1, rng.u64(1..=3));
            }
            let wide = claim(20, rng.u8(..4));
            cores.ask(wide, 1, 8);
            let others = std::iter::repeat_with(|| {
                let ended = cores.end_one();
                cores.ask(ended.claim, 1, ended.amount);
                assert!(cores.1.total() <= 12 + 3 * 3 + 8, "seed {seed}");
                ended.claim
            });
            assert!(others.take(200).any(|ended| ended == wide), "seed {seed}");
        }
    }
}
