//! A semaphore whose permits go to users and sizes of work in equal [`Shares`].

use std::sync::Arc;

use parking_lot::Mutex;
use ripplecast_schedule::{Capacity, Claim, Line, Place, Shares};
use tokio::sync::oneshot;

use crate::claim;

type Start = Box<dyn FnOnce(Permit) + Send>;

/// Cheap to clone.
#[derive(Clone)]
pub struct FairQueue {
    capacity: Capacity,
    state: Arc<Mutex<(Line<Start>, Shares)>>,
}

/// Gives its amount back when it is dropped.
pub struct Permit(FairQueue, Place);

impl Permit {
    pub fn claim(&self) -> Claim {
        self.1.claim
    }

    pub fn shrink_to(&mut self, amount: u64) {
        let spare = self.1.amount.saturating_sub(amount.max(1));
        self.1.amount -= spare;
        self.0.change(|_, shares| shares.give_back(self.1.claim, spare));
    }
}

impl std::fmt::Debug for Permit {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        self.1.fmt(f)
    }
}

impl Drop for Permit {
    fn drop(&mut self) {
        self.0.change(|_, shares| shares.give_back(self.1.claim, self.1.amount));
    }
}

/// Leaves the line when it is dropped.
struct Waiting<'a>(&'a FairQueue, Place);

impl Drop for Waiting<'_> {
    fn drop(&mut self) {
        self.0.change(|line, _| line.remove(self.1));
    }
}

impl FairQueue {
    pub fn new(capacity: u64) -> Self {
        Self::with(Capacity::of(capacity.max(1)))
    }

    pub fn with(capacity: Capacity) -> Self {
        Self { capacity, state: Arc::default() }
    }

    pub fn held(&self) -> u64 {
        self.state.lock().1.total()
    }

    /// Also starts what may start then. That happens outside the lock, since it may drop its permit.
    fn change<T>(&self, change: impl FnOnce(&mut Line<Start>, &mut Shares) -> T) -> T {
        let mut state = self.state.lock();
        let (line, shares) = &mut *state;
        let outcome = change(line, shares);
        let due = Vec::from_iter(std::iter::from_fn(|| line.poll_start(shares, self.capacity)));
        drop(state);
        due.into_iter().for_each(|(place, start)| start(Permit(self.clone(), place)));
        outcome
    }

    /// Calls `start` in the current claim's turn, on whichever thread ends the wait. More than the
    /// capacity counts as all of it, or as half of what it stretches to if that is more.
    pub fn enqueue(&self, amount: u64, start: impl FnOnce(Permit) + Send + 'static) -> Place {
        let amount = amount.clamp(1, self.capacity.usual.max(self.capacity.stretched / 2));
        self.change(|line, _| line.push(claim::current(), amount, Box::new(start)))
    }

    pub async fn acquire(&self, amount: u64) -> Permit {
        let (sender, permit) = oneshot::channel();
        let _waiting = Waiting(self, self.enqueue(amount, |permit| _ = sender.send(permit)));
        permit.await.expect("only its waiter takes it out of the line")
    }

    pub fn has_waiting(&self) -> bool {
        !self.state.lock().0.is_empty()
    }

    /// How many wait with the current claim, and how many with its size.
    pub fn waiting(&self) -> (usize, usize) {
        self.state.lock().0.count(claim::current())
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    #[test]
    fn a_waiter_that_leaves_before_or_after_its_turn_holds_nothing() {
        let queue = FairQueue::new(2);
        let first = queue.acquire(1).now_or_never().unwrap();
        let [mut wide, mut unheard, mut last] = [5, 1, 1].map(|it| Box::pin(queue.acquire(it)));
        for waiter in [&mut wide, &mut unheard, &mut last] {
            assert!(waiter.now_or_never().is_none());
        }
        drop(wide);
        drop(unheard);
        drop((first, last.now_or_never().unwrap()));
        assert!(!queue.has_waiting());
        assert_eq!(queue.state.lock().1.total(), 0);
    }
}
