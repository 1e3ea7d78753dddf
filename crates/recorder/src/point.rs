//! Point-to-point calls, and the calls that start, complete and free requests.
//!
//! Traffic with `MPI_PROC_NULL` gets no part. Numbers are positions in MPI's C signatures.

use crate::call::Call;
use crate::ended::{self, Ended};
use crate::file_requests;
use crate::mpi::Handle;
use crate::session::POLL_GAP_NS;
use crate::table::Family;
use crate::wire::{ANY, mode, part, verb};

/// Which of its requests a wait or test completes.
#[derive(Clone, Copy, PartialEq)]
pub enum Which {
    One,
    /// `MPI_Request_get_status`, which takes its request by value and leaves it allocated. Its
    /// relatives for several requests are like tests.
    Peeked,
    All,
    Any,
    Some,
}

impl Call<'_> {
    /// The tag is the argument after the peer.
    #[inline(always)]
    unsafe fn posted(&mut self, kind: u8, count: usize, peer: usize, comm: usize) {
        let (peer, tag) = (self.int(peer), self.int(peer + 1));
        if peer != self.mpi.proc_null {
            let peer = if peer == self.mpi.any_source { ANY } else { peer };
            self.part(kind, self.handle(comm), peer, tag, unsafe { self.bytes(count, count + 1) });
        }
    }

    /// Returns whether there was a message.
    #[inline(always)]
    unsafe fn matched(&mut self, kind: u8, comm: usize, status: usize) -> bool {
        let status = unsafe { self.mpi.status_at(self.arguments[status], 0) };
        if status.source >= 0 {
            self.part(kind, self.handle(comm), status.source, status.tag, status.bytes);
        }
        status.source >= 0
    }

    /// The request at `index` has ended, with that `status` among those at the position `statuses`.
    #[inline(always)]
    unsafe fn done(&mut self, index: usize, statuses: usize, status: usize) {
        let Some(&request) = self.scratch.requests.get(index) else { return };
        if request != self.mpi.no_request && unsafe { self.is_news(request, index) } {
            let status = unsafe { self.mpi.status_at(self.arguments[statuses], status) };
            file_requests::end(request);
            let kind = if status.cancelled { part::DONE_CANCELLED } else { part::DONE };
            self.part(kind, request, status.source, status.tag, status.bytes);
        }
    }

    /// Whether the agent has yet to hear of that end. Waits outside a loop of polls are not worth asking.
    #[inline(always)]
    unsafe fn is_news(&self, request: Handle, index: usize) -> bool {
        let Family::Complete(which, test) = self.family else { return true };
        if !test && !self.follows_poll {
            ended::forget(request);
            return true;
        }
        let array = usize::from(which != Which::One);
        if self.entry.name.starts_with("MPI_Request_get_status") {
            ended::note(request, Ended::Peeked)
        } else if unsafe { self.handle_at(array, index) } == request {
            ended::note(request, Ended::Inactive)
        } else {
            ended::forget(request);
            true
        }
    }

    /// Runs a call that ends in (communicator, status or request), after `sent` adds its send.
    #[inline(always)]
    unsafe fn receive(&mut self, verb: u8, at: [usize; 3], sent: impl FnOnce(&mut Self)) {
        let [count, peer, comm] = at;
        let blocking = self.entry.mode == mode::BLOCKING;
        if blocking {
            self.want_statuses(comm + 1, 1);
        }
        unsafe {
            if self.run() {
                sent(self);
                if !blocking {
                    self.posted(part::RECV, count, peer, comm);
                } else if self.int(peer) != self.mpi.proc_null {
                    self.matched(part::RECV, comm, comm + 1);
                }
            }
            self.emit_with_request(verb, comm + 1);
        }
    }
}

#[inline(always)]
pub unsafe fn send(call: &mut Call, kind: u8) {
    unsafe {
        if call.run() {
            call.posted(kind, 1, 3, 5);
        }
        call.emit_with_request(verb::SEND, 6);
    }
}

#[inline(always)]
pub unsafe fn recv(call: &mut Call) {
    let is_posted_again = call.scratch.vain.has_cancelled && call.entry.mode == mode::IMMEDIATE;
    call.expect_vain(is_posted_again);
    unsafe { call.receive(verb::RECV, [1, 3, 5], |_| ()) };
    if is_posted_again {
        let request = unsafe { call.handle_at(6, 0) };
        call.scratch.vain.note_post(request);
    }
}

pub unsafe fn sendrecv(call: &mut Call, replace: bool) {
    let at = if replace { [1, 5, 7] } else { [6, 8, 10] };
    unsafe { call.receive(verb::SENDRECV, at, |call| call.posted(part::SEND, 1, 3, at[2])) }
}

pub unsafe fn probe(call: &mut Call, flag: bool, message: bool) {
    let status = 3 + usize::from(flag) + usize::from(message);
    call.want_statuses(status, 1);
    let question = (call.handle(2), call.int(0), call.int(1));
    let finds_again = !message && call.scratch.vain.finds_again(question);
    call.expect_vain(finds_again);
    unsafe {
        let found = call.run()
            && (!flag || call.int_at(3, 0) != 0)
            && call.int(0) != call.mpi.proc_null
            && call.matched(part::PROBE, 2, status);
        if !message && found != finds_again {
            call.scratch.vain.note_answer(question, found);
            call.is_vain = true;
        }
        match found && message {
            true => call.emit(verb::PROBE, mode::MESSAGE, call.handle_at(status - 1, 0)),
            false => call.emit(verb::PROBE, mode::BLOCKING, 0),
        }
    }
}

pub unsafe fn probed_recv(call: &mut Call) {
    unsafe {
        let message = call.handle_at(3, 0);
        if call.run() {
            call.part(part::PROBED_RECV, message, ANY, ANY, 0);
        }
        call.emit_with_request(verb::RECV, 4);
    }
}

/// Copies the handles, since MPI overwrites those that it frees. Returns their position.
#[inline(always)]
unsafe fn save_requests(call: &mut Call, many: bool) -> usize {
    let (position, count) = if many { (1, call.int(0).max(0) as usize) } else { (0, 1) };
    call.scratch.requests.clear();
    for index in 0..count {
        let request = unsafe { call.handle_at(position, index) };
        call.scratch.requests.push(request);
    }
    position
}

#[inline(always)]
pub unsafe fn complete(call: &mut Call, which: Which, test: bool) {
    let flagged = usize::from(test);
    let statuses = match which {
        Which::One | Which::Peeked => 1 + flagged,
        Which::All => 2 + flagged,
        Which::Any => 3 + flagged,
        Which::Some => 4,
    };
    let (mut verb, left_ns) = (if test { verb::TEST } else { verb::WAIT }, call.scratch.left_ns);
    unsafe {
        let mut array = 0;
        if which == Which::Peeked {
            let request = call.handle(0);
            call.scratch.requests.clear();
            call.scratch.requests.push(request);
        } else {
            array = save_requests(call, which != Which::One);
        }
        let count = call.scratch.requests.len();
        call.want_statuses(statuses, if which == Which::Any { 1 } else { count });
        let is_over =
            |&request: &Handle| request == call.mpi.no_request || ended::is_inactive(request);
        // A wait for nothing is a part of the loop of polls that it is in.
        let is_idle = !test && call.follows_poll && call.scratch.requests.iter().all(is_over);
        if is_idle {
            call.family = Family::Complete(which, true);
        }
        let vain = &call.scratch.vain;
        call.expect_vain(
            !is_idle && vain.are_cancelled(&call.scratch.requests, call.mpi.no_request),
        );
        if !call.run() {
            // Those that ended in an error are gone as well, and their handles will be used again.
            for index in (0..count).filter(|_| which != Which::Peeked) {
                if call.scratch.requests.get(index) != Some(&call.handle_at(array, index)) {
                    call.done(index, statuses, if which == Which::All { index } else { 0 });
                }
            }
        } else if which == Which::Some {
            for status in 0..call.int_at(2, 0).max(0) as usize {
                call.done(call.int_at(3, status) as usize, statuses, status);
            }
        } else if !test || call.int_at(statuses - 1, 0) != 0 {
            match which {
                Which::Any => call.done(call.int_at(2, 0) as usize, statuses, 0),
                _ => {
                    for index in 0..count {
                        call.done(index, statuses, index)
                    }
                }
            }
        }
        if is_idle && call.start_ns.wrapping_sub(left_ns) < POLL_GAP_NS {
            verb = verb::TEST;
        }
    }
    let has_failed = test && call.scratch.parts.is_empty();
    let is_of_files =
        has_failed && file_requests::are_all(&call.scratch.requests, call.mpi.no_request);
    let mode = if is_of_files { mode::OF_FILES } else { mode::BLOCKING };
    call.emit(verb, mode, 0);
}

pub unsafe fn request(call: &mut Call, kind: u8, many: bool) {
    unsafe {
        let array = save_requests(call, many);
        call.scratch.requests.iter().copied().for_each(ended::forget);
        call.expect_vain(
            call.scratch.vain.are_cancelled(&call.scratch.requests, call.mpi.no_request),
        );
        if call.is_vain {
            call.scratch.requests.iter().for_each(|&request| call.scratch.vain.note_post(request));
        }
        // Before the call, after which another thread may be given the same handle.
        if kind == part::FREE {
            file_requests::end(call.scratch.requests[0]);
            call.part(kind, call.scratch.requests[0], ANY, ANY, 0);
            return call.emit_then_run(verb::LOCAL);
        }
        if call.run() {
            for index in 0..call.scratch.requests.len() {
                let mut request = call.scratch.requests[index];
                // Open MPI makes a new request if the old one's message has not left yet.
                if call.handle_at(array, index) != request {
                    let old = std::mem::replace(&mut request, call.handle_at(array, index));
                    call.part(part::REPLACED, request, ANY, ANY, old);
                }
                call.part(kind, request, ANY, ANY, 0);
            }
        }
    }
    call.emit(verb::START, mode::BLOCKING, 0);
}

/// A program may free the request and never learn whether the cancel came in time, so this asks.
pub unsafe fn cancel(call: &mut Call) {
    unsafe {
        let request = call.handle_at(0, 0);
        call.expect_vain(true);
        if call.run() {
            let outcome = call.mpi.outcome(request);
            if !outcome.as_ref().is_some_and(|status| status.cancelled) {
                call.expect_vain(false);
            }
            match outcome {
                Some(status) if status.cancelled => {
                    call.scratch.vain.note_cancel(request);
                    call.part(part::CANCEL, request, ANY, ANY, 0);
                    call.part(part::DONE_CANCELLED, request, ANY, ANY, 0);
                }
                Some(it) => call.part(part::CANCEL, request, it.source, it.tag, it.bytes),
                None => call.part(part::CANCEL, request, ANY, ANY, 0),
            }
        }
    }
    call.emit(verb::LOCAL, mode::BLOCKING, 0);
}
