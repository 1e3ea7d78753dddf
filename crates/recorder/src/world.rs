//! Notices that a profiling tool gives the program another communicator for `MPI_COMM_WORLD`.
//!
//! Calls are recorded above the tool, so their peers are places in that communicator. A tool that
//! passes a call on with another may have that for its own use. So it is then asked for the program's
//! rank and size, and the world is the communicator that it asks MPI about. If it knows them by
//! heart, it is the first that it passes on with that rank and size.

use std::cell::Cell;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Mutex, OnceLock, PoisonError};

use crate::communicators::world_ranks;
use crate::mpi::{Handle, Mpi, Query};
use crate::session;
use crate::wire::record;

/// A rank, and the size of its communicator.
type Place = [i32; 2];

/// What the tool tells the program, and the same once the members of that world are known.
static TOLD: OnceLock<Place> = OnceLock::new();
static FOUND: OnceLock<Place> = OnceLock::new();
/// With their members. They are taken in while they are sure to exist.
static CANDIDATES: Mutex<Vec<(Place, Vec<u64>)>> = Mutex::new(Vec::new());
static HAS_CANDIDATES: AtomicBool = AtomicBool::new(false);

thread_local! {
    /// The argument of this thread's last question for a rank or a size.
    static ASKED: Cell<Option<usize>> = const { Cell::new(None) };
}

#[inline]
pub fn is_asked_about(comm: usize) {
    ASKED.set(Some(comm));
}

unsafe fn ask(queries: [Query; 2], comm: Handle) -> Place {
    queries.map(|query| unsafe { query.number(comm) })
}

/// This rank and the size of `comm`, as the program knows them.
pub unsafe fn place_in(mpi: &Mpi, comm: Handle) -> Place {
    match FOUND.get() {
        Some(&place) if comm == mpi.world => place,
        _ => unsafe { ask([mpi.comm_rank, mpi.comm_size], comm) },
    }
}

/// Within one of the program's calls on the world, a call is about to be made on `comm`.
#[inline(never)]
pub unsafe fn passes_on(mpi: &Mpi, comm: Handle) {
    if FOUND.get().is_some() || [mpi.world, mpi.no_comm].contains(&comm) {
        return;
    }
    let place = unsafe { place_in(mpi, comm) };
    if TOLD.get().is_none_or(|&told| told == place) {
        let members = unsafe { world_ranks(mpi, mpi.comm_group, comm) };
        let mut candidates = CANDIDATES.lock().unwrap_or_else(PoisonError::into_inner);
        candidates.push((place, members));
        HAS_CANDIDATES.store(true, Relaxed);
    }
}

/// For when the program's call has returned, since the tool may hold a lock until then.
#[inline]
pub unsafe fn settle(mpi: &Mpi) {
    if HAS_CANDIDATES.load(Relaxed) {
        unsafe { choose(mpi) };
    }
}

#[cold]
unsafe fn choose(mpi: &Mpi) {
    let Some(queries) = mpi.tools_place else { return };
    let found = |told, members: &[u64]| {
        FOUND.get_or_init(|| {
            session::write(record::WORLD, 0, &[&[mpi.world], members].concat());
            told
        });
    };
    let told = *TOLD.get_or_init(|| unsafe {
        let [(rank, first), (size, second)] = queries.map(|query| {
            ASKED.set(None);
            (query.number(mpi.world), ASKED.take().map(|comm| mpi.handle(comm)))
        });
        // Either may be MPI's own function, which is asked about the real world.
        let asked = [first, second].into_iter().flatten().filter(|&comm| comm != mpi.no_comm);
        let asked = asked.filter(|&comm| place_in(mpi, comm) == [rank, size]);
        if let Some(comm) = asked.max_by_key(|&comm| comm != mpi.world) {
            found([rank, size], &world_ranks(mpi, mpi.comm_group, comm));
        }
        [rank, size]
    });
    let mut candidates = CANDIDATES.lock().unwrap_or_else(PoisonError::into_inner);
    if let Some((_, members)) = candidates.drain(..).find(|&(place, _)| place == told) {
        found(told, &members);
    }
    HAS_CANDIDATES.store(false, Relaxed);
}
