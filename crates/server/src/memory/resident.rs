//! Makes room for what the ledger has granted, going by what the process really holds.
//!
//! Caches, kept buffers and the allocator's spare pages are in no reservation. So they go whenever
//! they would take the server near its `--memory`: as work begins, and for as long as any goes on.
//! They also go once the server has had no work for a while.

use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::time::Duration;

use parking_lot::Mutex;

use super::{held_bytes, resident_bytes};
use crate::Server;

const LOOK_EVERY: Duration = Duration::from_millis(25);
/// This part of `--memory` is left for what work takes between two looks.
const MARGIN_PART: u64 = 8;

/// A server that has had no work for one such period gives its spare pages back.
const IDLE_PERIOD: Duration = Duration::from_secs(15);
/// After so many, what questions have cached goes too.
const CACHED_FOR_PERIODS: u32 = 20;

/// How many periods have begun since work last took memory.
#[derive(Default)]
struct Idle(AtomicU32);

#[derive(Default)]
struct IsWatched(Mutex<bool>);

/// Takes the steps in turn, until what is resident is within the limit.
fn shed(limit_bytes: u64, resident_bytes: impl Fn() -> u64, steps: &[&dyn Fn()]) {
    steps.iter().take_while(|_| resident_bytes() > limit_bytes).for_each(|step| step());
}

fn trim(server: &Server) {
    let trim = server.config.trim_heap;
    // A thread's own pages are freed only by that thread.
    server.compute.trim(trim);
    crate::reshaped::trim(server, trim);
    trim();
}

fn make_room_for(server: &Server, bytes: u64) {
    let (memory_bytes, trim) = (server.config.memory_bytes, || trim(server));
    let limit_bytes = (memory_bytes - memory_bytes / MARGIN_PART).saturating_sub(bytes);
    let (windows, programs) =
        (|| crate::query::drop_cache(server), || crate::run::drop_kept(server));
    shed(limit_bytes, resident_bytes, &[&trim, &windows, &trim, &programs, &trim]);
}

/// For a reservation of so many bytes, which has just been granted.
pub(crate) fn make_room(server: &Arc<Server>, bytes: u64) {
    server.state::<Idle>().0.store(0, Relaxed);
    if bytes == 0 {
        return;
    }
    make_room_for(server, bytes);
    let (own, is_watched) = (server.clone(), server.state::<IsWatched>());
    if std::mem::replace(&mut *is_watched.0.lock(), true) {
        return;
    }
    server.spawn(async move {
        loop {
            tokio::time::sleep(LOOK_EVERY).await;
            make_room_for(&own, 0);
            let mut is_watched = is_watched.0.lock();
            *is_watched = held_bytes(&own) > 0;
            if !*is_watched {
                return;
            }
        }
    });
}

pub(crate) async fn give_back_when_idle(server: Arc<Server>) {
    let idle = server.state::<Idle>();
    loop {
        tokio::time::sleep(IDLE_PERIOD).await;
        if held_bytes(&server) > 0 {
            idle.0.store(0, Relaxed);
        }
        let periods = idle.0.fetch_add(1, Relaxed);
        if periods == CACHED_FOR_PERIODS {
            crate::query::drop_cache(&server);
        }
        if periods > 0 {
            trim(&server);
        }
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use super::*;

    #[test]
    fn only_as_much_goes_as_must() {
        let left = |limit_bytes| {
            let resident = Cell::new(1000);
            let free = || resident.set(resident.get() - 200);
            shed(limit_bytes, || resident.get(), &[&free, &free, &free]);
            resident.get()
        };
        assert_eq!([1000, 999, 700, 0].map(left), [1000, 800, 600, 400]);
    }
}
