//! What a server keeps from one task for the next: programs that it has read, and buffers.
//!
//! Both go when they have not been used for a while, or when other work needs the memory. Programs
//! have a fixed share of it, and one that is in use is not pushed out by another, since runs read
//! theirs in a circle.

use std::ops::Range;
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use bytes::Bytes;
use parking_lot::Mutex;
use ripplecast_sim::{Read, Scratch, Task, Workspace};
use ripplecast_tile::{End, Part, WindowId};
use rustc_hash::FxHashMap;

use crate::build::Graph;
use crate::{Server, memory};

/// An engineer's next run comes minutes after the last, and the system may have dropped the files.
const PROGRAMS_KEPT_FOR: Duration = Duration::from_secs(300);
/// After this long a workspace goes, and programs make room for others.
const UNUSED_AFTER: Duration = Duration::from_secs(20);
const SWEEP_EVERY: Duration = Duration::from_secs(5);
/// Programs take at most this part of `--memory`.
const PROGRAMS_PART: u64 = 8;

/// A graph's address, which no other can have while a [`Weak`] holds it.
type GraphKey = usize;
type ReadKey = (GraphKey, WindowId, Range<u32>, Option<End>);

struct Programs {
    tiles: Vec<Bytes>,
    bytes: u64,
    used: Instant,
    _graph: Weak<Graph>,
}

#[derive(Default)]
struct Shelf {
    programs: FxHashMap<ReadKey, Programs>,
    bytes: u64,
    /// The graph and the partitions' bounds that the workspaces have grown to fit.
    shape: (GraphKey, Vec<u32>),
    /// Each with its partition.
    workspaces: Vec<(u32, Instant, Workspace)>,
    /// For sweeps, of one graph.
    scratch: Option<(Weak<Graph>, Instant, Arc<Scratch>)>,
    is_swept: bool,
}

#[derive(Default)]
struct Kept(Mutex<Shelf>);

impl Shelf {
    fn drop_unused(&mut self, programs_after: Duration, workspaces_after: Duration) {
        let now = Instant::now();
        self.programs.retain(|_, own| now - own.used < programs_after);
        self.bytes = self.programs.values().map(|own| own.bytes).sum();
        self.workspaces.retain(|&(_, used, _)| now - used < workspaces_after);
        self.scratch.take_if(|(_, used, _)| now - *used >= workspaces_after);
    }

    /// Whether they are on the shelf afterwards.
    fn offer(&mut self, key: ReadKey, programs: Programs, limit_bytes: u64) -> bool {
        if self.bytes + programs.bytes > limit_bytes {
            self.drop_unused(UNUSED_AFTER, UNUSED_AFTER);
        }
        if self.bytes + programs.bytes <= limit_bytes && !self.programs.contains_key(&key) {
            self.bytes += programs.bytes;
            self.programs.insert(key.clone(), programs);
        }
        self.programs.contains_key(&key)
    }
}

pub(crate) fn drop_kept(server: &Server) {
    crate::reshaped::drop_edits(server);
    server.state::<Kept>().0.lock().drop_unused(Duration::ZERO, Duration::ZERO);
}

/// Changes the shelf, and sees to it that what is on it goes in time.
fn keep(server: &Server, change: impl FnOnce(&mut Shelf)) {
    let kept = server.state::<Kept>();
    let mut shelf = kept.0.lock();
    change(&mut shelf);
    if std::mem::replace(&mut shelf.is_swept, true) {
        return;
    }
    let kept = kept.clone();
    server.spawn(async move {
        loop {
            tokio::time::sleep(SWEEP_EVERY).await;
            let mut shelf = kept.0.lock();
            shelf.drop_unused(PROGRAMS_KEPT_FOR, UNUSED_AFTER);
            shelf.is_swept = !(shelf.programs.is_empty()
                && shelf.workspaces.is_empty()
                && shelf.scratch.is_none());
            if !shelf.is_swept {
                return;
            }
        }
    });
}

/// Encoded tiles, if this server has them all, or of those only an `end`'s programs and inputs. It may read the disk.
pub(crate) fn tiles(
    server: &Server,
    graph: &Arc<Graph>,
    read: &Read,
    end: Option<End>,
) -> Option<Vec<Bytes>> {
    let stored = || match end {
        Some(end) => graph.local_end(server, read, end),
        None => graph.local(server, read),
    };
    // An embedded server lasts for one command, which seldom reads anything twice.
    // A changed graph's programs are soon made again from the recorded ones, which all runs share.
    let is_small = read.part == Part::Program || end.is_some();
    if !is_small || server.config.embedded || graph.derived.is_some() {
        return stored();
    }
    let key = (Arc::as_ptr(graph).addr(), read.window, read.shards.clone(), end);
    if let Some(own) = server.state::<Kept>().0.lock().programs.get_mut(&key) {
        own.used = Instant::now();
        return Some(own.tiles.clone());
    }
    let tiles = stored()?;
    let bytes = tiles.iter().map(|tile| (tile.len() + size_of::<Bytes>()) as u64).sum();
    let (used, _graph) = (Instant::now(), Arc::downgrade(graph));
    let programs = Programs { tiles: tiles.clone(), bytes, used, _graph };
    let limit_bytes = limit_bytes(server);
    keep(server, |shelf| _ = shelf.offer(key, programs, limit_bytes));
    Some(tiles)
}

/// What earlier slabs of the graph have left.
pub(super) fn scratch(server: &Server, graph: &Arc<Graph>) -> Arc<Scratch> {
    let mut own = Arc::default();
    keep(server, |shelf| {
        if let Some((_, _, kept)) = shelf.scratch.take_if(|it| it.0.as_ptr() == Arc::as_ptr(graph))
        {
            own = kept;
        }
        shelf.scratch = Some((Arc::downgrade(graph), Instant::now(), Arc::clone(&own)));
    });
    own
}

/// What programs may take, and the buffers of slabs too.
pub(super) fn limit_bytes(server: &Server) -> u64 {
    (server.config.memory_bytes / PROGRAMS_PART).min(memory::free_bytes(server))
}

/// The workspace that the same partition of such a task left, or an empty one.
pub(super) fn take_workspace(
    server: &Server,
    graph: &Arc<Graph>,
    (task, index): (&Task, u32),
) -> Workspace {
    let kept = server.state::<Kept>();
    let mut shelf = kept.0.lock();
    if (shelf.shape.0, &shelf.shape.1) != (Arc::as_ptr(graph).addr(), &task.bounds) {
        shelf.shape = (Arc::as_ptr(graph).addr(), task.bounds.clone());
        shelf.workspaces.clear();
    }
    let found = shelf.workspaces.iter().rposition(|own| own.0 == index);
    found.map(|at| shelf.workspaces.remove(at).2).unwrap_or_default()
}

pub(super) fn keep_workspace(
    server: &Server,
    graph: &Arc<Graph>,
    (task, index): (&Task, u32),
    workspace: Workspace,
) {
    keep(server, |shelf| {
        let fits = (shelf.shape.0, &shelf.shape.1) == (Arc::as_ptr(graph).addr(), &task.bounds);
        if fits && shelf.workspaces.len() <= server.config.threads {
            shelf.workspaces.push((index, Instant::now(), workspace));
        }
    });
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn programs_stay_within_their_share_and_only_unused_ones_make_room() {
        let (mut shelf, now) = (Shelf::default(), Instant::now());
        let mut offer = |window, used| {
            let programs = Programs { tiles: Vec::new(), bytes: 40, used, _graph: Weak::new() };
            (shelf.offer((0, WindowId(window), 0..1, None), programs, 100), shelf.bytes)
        };
        let later = now + 100 * UNUSED_AFTER;
        assert_eq!([offer(0, now - UNUSED_AFTER), offer(1, later)], [(true, 40), (true, 80)]);
        assert_eq!([offer(2, later), offer(3, later)], [(true, 80), (false, 80)]);
        assert_eq!(offer(1, later), (true, 80));
    }
}
