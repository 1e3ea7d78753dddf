//! The calls that change nothing, though they succeed, so that a loop of polls goes on through them.
//!
//! They are a probe that finds a message again, and a receive that is cancelled and posted again. A
//! thread learns of them in the loop's first turn, and forgets them at its next call that does something.

use crate::mpi::Handle;

/// A loop with more probes or cancels than this in each turn is not recognised.
const MOST_KEPT: usize = 256;

/// A probe's communicator, and its source and tag as it gave them.
pub type Question = (Handle, i32, i32);

pub struct Vain {
    /// The lists count only while these are set, so that forgetting is one store.
    has_found: bool,
    pub has_cancelled: bool,
    found: Vec<Question>,
    cancelled: Vec<Handle>,
}

fn keep<T>(item: T, list: &mut Vec<T>, is_current: &mut bool) {
    if !std::mem::replace(is_current, true) || list.len() == MOST_KEPT {
        list.clear();
    }
    list.push(item);
}

impl Vain {
    pub const fn new() -> Self {
        Self { has_found: false, has_cancelled: false, found: Vec::new(), cancelled: Vec::new() }
    }

    #[inline(always)]
    pub fn forget(&mut self) {
        (self.has_found, self.has_cancelled) = (false, false);
    }

    #[inline]
    pub fn finds_again(&self, question: Question) -> bool {
        self.has_found && self.found.contains(&question)
    }

    pub fn note_answer(&mut self, question: Question, is_found: bool) {
        self.found.retain(|&known| known != question);
        if is_found {
            keep(question, &mut self.found, &mut self.has_found);
        }
    }

    pub fn note_cancel(&mut self, request: Handle) {
        self.note_post(request);
        keep(request, &mut self.cancelled, &mut self.has_cancelled);
    }

    pub fn note_post(&mut self, request: Handle) {
        self.cancelled.retain(|&known| known != request);
    }

    /// Whether all `requests` but the `null` ones have been cancelled.
    #[inline(always)]
    pub fn are_cancelled(&self, requests: &[Handle], null: Handle) -> bool {
        self.has_cancelled
            && requests.iter().all(|request| *request == null || self.cancelled.contains(request))
    }
}
