//! Decides which of a rank's threads its one line of time follows.
//!
//! A thread that polls is waiting, but the rank is not if another thread is getting on with its
//! work. The main thread is the one that started MPI. Another becomes a *helper*, for good, once the
//! main thread has made a call beside it. One that has MPI to itself, as the manager of
//! `mpi4py.futures` does, never becomes one.

use rustc_hash::FxHashMap;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Role {
    /// Its waits are the rank's.
    Leading,
    /// Another thread has taken over since its last call.
    Overtaken,
    Helper,
}

pub struct Threads {
    pub main: u32,
    /// The last thread, helpers apart, to make a call that was not an empty poll.
    leader: u32,
    /// The calls of that kind so far, and the number of the main thread's last.
    calls: u64,
    main_call: u64,
    /// What `calls` was when each other thread was first seen.
    first_seen: FxHashMap<u32, u64>,
}

impl Threads {
    pub fn new(main: u32) -> Self {
        Self { main, leader: main, calls: 0, main_call: 0, first_seen: FxHashMap::default() }
    }

    pub fn leader(&self) -> u32 {
        self.leader
    }

    pub fn has_called(&self, thread: u32) -> bool {
        thread == self.main || self.first_seen.contains_key(&thread)
    }

    /// Notes a call, which is `idle` if it is a poll that found nothing.
    #[inline]
    pub fn call(&mut self, thread: u32, idle: bool) -> Role {
        let first_seen = match thread == self.main {
            true => None,
            false => Some(*self.first_seen.entry(thread).or_insert(self.calls)),
        };
        if first_seen.is_some_and(|seen| seen < self.main_call) {
            return Role::Helper;
        }
        if idle && thread != self.leader && first_seen != Some(self.calls) {
            return Role::Overtaken;
        }
        if !idle {
            self.calls += 1;
            self.leader = thread;
            self.main_call = if thread == self.main { self.calls } else { self.main_call };
        }
        Role::Leading
    }
}

#[test]
fn polls_count_only_while_no_other_thread_does_the_work() {
    use Role::*;
    let roles = |calls: &[(u32, bool)]| {
        let mut threads = Threads::new(1);
        calls.iter().map(|&(thread, idle)| threads.call(thread, idle)).collect::<Vec<_>>()
    };
    let (poll, call) = (true, false);
    // A manager that has MPI to itself.
    assert_eq!(roles(&[(1, call), (2, poll), (2, call), (2, poll)]), [Leading; 4]);
    // A listener beside the main thread, whose own polls count whatever the listener hears.
    let beside = roles(&[(2, poll), (1, call), (2, poll), (2, call), (2, poll), (1, poll)]);
    assert_eq!(beside, [Leading, Leading, Helper, Helper, Helper, Leading]);
    // The main thread only listens, and another works.
    let reversed = roles(&[(2, call), (1, poll), (2, poll), (1, poll)]);
    assert_eq!(reversed, [Leading, Overtaken, Leading, Overtaken]);
}
