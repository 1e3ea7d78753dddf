//! Decides which of a rank's threads its one line of time follows.
//!
//! A thread that waits or polls is waiting, but the rank is not if another thread is getting on
//! with its work. The main thread is the one that started MPI. Another stays a helper, or in
//! the background, once it has become so. One that has MPI to itself, as the manager of
//! `mpi4py.futures` does, never becomes either.

use ripplecast_trace::Nanos;
use rustc_hash::FxHashMap;

use crate::rank::Call;
use crate::wire::{Usage, verb};

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Role {
    /// Its waits and polls are the rank's.
    Leading,
    /// The same, for a call during which another thread has shown that it is in the background.
    Reclaiming,
    /// It polls, and another thread has taken over since its last call.
    Overtaken,
    /// The main thread has made a call beside it, and may be waiting for its calls.
    Helper,
    /// The main thread went on to another step while this one waited, so it does not wait for it.
    Background,
}

struct Thread {
    /// What `Threads::calls` was at its first call.
    first_seen: u64,
    /// When its current run of empty polls began.
    polling_since: Option<Nanos>,
    only_sends: bool,
    /// Whether it has been seen to sleep for most of the time between its calls.
    naps: bool,
    background: bool,
}

pub struct Threads {
    pub main: u32,
    /// The last leading thread to make a call that was not an empty poll.
    pub leader: u32,
    /// How long leaders have slept.
    pub asleep_ns: u64,
    /// The calls of that kind so far, and the number of the main thread's last.
    calls: u64,
    main_call: u64,
    /// When the main thread's last two collectives began. A step mark counts as two.
    landmarks: [Nanos; 2],
    /// When the main thread's current run of empty polls began.
    polling_since: Option<Nanos>,
    /// The last other thread to make a call, and when that began.
    latest: Option<(u32, Nanos)>,
    others: FxHashMap<u32, Thread>,
}

impl Threads {
    pub fn new(main: u32) -> Self {
        let (landmarks, others) = ([Nanos::ZERO; 2], FxHashMap::default());
        Self {
            main,
            leader: main,
            asleep_ns: 0,
            calls: 0,
            main_call: 0,
            landmarks,
            polling_since: None,
            latest: None,
            others,
        }
    }

    pub fn has_called(&self, thread: u32) -> bool {
        thread == self.main || self.others.contains_key(&thread)
    }

    /// The threads besides the main one that have made calls.
    pub fn others(&self) -> impl Iterator<Item = u32> {
        self.others.keys().copied()
    }

    pub fn note_usage(&mut self, id: u32, usage: Usage) {
        if id == self.leader && usage.sleeps > 0 {
            let asleep_ns = usage.off_cpu_ns().saturating_sub(usage.queued_ns);
            self.asleep_ns = self.asleep_ns.saturating_add(asleep_ns);
        }
        if let Some(thread) = self.others.get_mut(&id) {
            thread.naps |= usage.sleeps > 0 && usage.cpu_ns < usage.wall_ns / 4;
        }
    }

    pub fn begin_step(&mut self, at: Nanos) {
        self.landmarks = [at; 2];
    }

    #[inline]
    pub fn call(&mut self, id: u32, call: &Call) -> Role {
        let (idle, mut is_new) = (call.is_empty_poll(), false);
        let mut role = Role::Leading;
        if id != self.main {
            let first_seen = self.calls;
            let new = Thread {
                first_seen,
                polling_since: None,
                only_sends: true,
                naps: false,
                background: false,
            };
            let thread = self.others.entry(id).or_insert(new);
            let waiting_since = thread.polling_since.unwrap_or(call.start);
            thread.polling_since = idle.then_some(waiting_since);
            thread.only_sends &= call.verb == verb::SEND;
            self.latest = Some((id, call.start));
            if thread.first_seen < self.main_call {
                thread.background |= waiting_since < self.landmarks[0];
                return if thread.background { Role::Background } else { Role::Helper };
            }
            is_new = thread.first_seen == self.calls;
        } else {
            let collective = call.verb == verb::COLLECTIVE;
            if collective {
                self.landmarks = [self.landmarks[1], call.start];
            }
            let waiting_since = self.polling_since.unwrap_or(call.start);
            self.polling_since = idle.then_some(waiting_since);
            // One that never waits shows itself by sending while the rank as a whole does: the
            // main thread is in a collective, or waits otherwise while this one has no work either.
            if let Some((id, _)) = self.latest.take().filter(|&(_, start)| start > waiting_since)
                && self.others.values().all(|thread| thread.only_sends || thread.background)
                && let Some(thread) = self.others.get_mut(&id).filter(|it| !it.background)
                && (collective || thread.naps)
            {
                (thread.background, role) = (true, Role::Reclaiming);
            }
        }
        if idle && role == Role::Leading {
            return if id == self.leader || is_new { Role::Leading } else { Role::Overtaken };
        }
        self.calls += 1;
        self.leader = id;
        self.main_call = if id == self.main { self.calls } else { self.main_call };
        role
    }
}

#[cfg(test)]
mod tests {
    use Role::*;
    use verb::{COLLECTIVE, RECV, SEND, TEST as POLL};

    use super::*;

    /// Each call is a thread, a verb and a start, and they are in the order of their ends.
    fn roles(calls: &[(u32, u8, i64)]) -> Vec<Role> {
        let mut threads = Threads::new(1);
        let role = |&(thread, verb, start)| {
            let (start, end) = (Nanos(start), Nanos(100));
            threads.call(thread, &Call { verb, mode: 0, start, end, handle: 0, parts: &[] })
        };
        calls.iter().map(role).collect()
    }

    #[test]
    fn polls_count_only_while_no_other_thread_does_the_work() {
        let manager = roles(&[(1, SEND, 1), (2, POLL, 2), (2, RECV, 3), (2, POLL, 4)]);
        assert_eq!(manager, [Leading; 4]);
        let beside = roles(&[(2, POLL, 1), (1, SEND, 2), (2, POLL, 3), (2, RECV, 4), (1, POLL, 5)]);
        assert_eq!(beside, [Leading, Leading, Helper, Helper, Leading]);
        let reversed = roles(&[(2, SEND, 1), (1, POLL, 2), (2, POLL, 3), (1, POLL, 4)]);
        assert_eq!(reversed, [Leading, Overtaken, Leading, Overtaken]);
    }

    #[test]
    fn a_thread_is_in_the_background_once_the_main_one_has_gone_on_without_it() {
        let last = |calls: &[_]| roles(calls).pop().unwrap();
        let (first, sum) = ((2, RECV, 1), |start| (1, COLLECTIVE, start));
        assert_eq!(last(&[first, sum(3), (2, RECV, 2), sum(5), (2, RECV, 4)]), Helper);
        assert_eq!(last(&[first, sum(3), sum(4), (2, RECV, 2), (2, RECV, 5)]), Background);
        assert_eq!(last(&[(2, POLL, 1), sum(3), sum(4), (2, POLL, 5)]), Background);
        assert_eq!(last(&[(2, SEND, 1), sum(2), (2, SEND, 3)]), Helper);
        assert_eq!(roles(&[(2, SEND, 3), sum(2), (2, SEND, 4)]), [Leading, Reclaiming, Background]);
    }
}
