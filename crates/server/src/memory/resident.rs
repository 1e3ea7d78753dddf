//! Makes room for what the ledger has granted, going by what the process really holds.
//!
//! Caches, kept buffers and the allocator's spare pages are in no reservation. So they go whenever
//! they would take the server near its `--memory`: as work begins, and for as long as any goes on.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;

use super::{held_bytes, resident_bytes};
use crate::Server;

const LOOK_EVERY: Duration = Duration::from_millis(25);
/// This part of `--memory` is left for what work takes between two looks.
const MARGIN_PART: u64 = 8;

#[derive(Default)]
struct IsWatched(Mutex<bool>);

/// Takes the steps in turn, until what is resident is within the limit.
fn shed(limit_bytes: u64, resident_bytes: impl Fn() -> u64, steps: &[&dyn Fn()]) {
    steps.iter().take_while(|_| resident_bytes() > limit_bytes).for_each(|step| step());
}

fn make_room_for(server: &Server, bytes: u64) {
    let (memory_bytes, trim) = (server.config.memory_bytes, server.config.trim_heap);
    let limit_bytes = (memory_bytes - memory_bytes / MARGIN_PART).saturating_sub(bytes);
    let (windows, programs) =
        (|| crate::query::drop_cache(server), || crate::run::drop_kept(server));
    shed(limit_bytes, resident_bytes, &[&trim, &windows, &trim, &programs, &trim]);
}

/// For a reservation of so many bytes, which has just been granted.
pub(super) fn make_room(server: &Arc<Server>, bytes: u64) {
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
