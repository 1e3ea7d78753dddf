//! Fetches a builder's slices ahead of its matching, a *span* of windows at a time.
//!
//! A span takes one call to every slicer, and waits for the slowest. Among hundreds of slicers it
//! therefore has many windows, and the calls for the next span begin as those for this one end.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use ripplecast_graph::{BLOCK_WINDOWS, BuildError, Recipe};
use tokio::sync::{Semaphore, oneshot};

use super::gather::Sliced;
use super::ranks::abandoned;
use crate::Server;
use crate::memory::{self, Reservation};

/// The windows of a short span. A stretch's own memory has room for two of those.
pub(super) const SPAN_WINDOWS: u32 = BLOCK_WINDOWS / 2;
/// What a call should bring, so that its round trips and its patterns are a small part of its cost.
const CALL_BYTES: u64 = 640 << 10;
/// Until a span has shown more.
const USUAL_EVENT_BYTES: u64 = 3;
/// A long span takes at most this part of a server's memory.
const MEMORY_PART: u64 = 8;
const LONG_SPANS_AHEAD: usize = 2;
/// Of slicers that are called directly in a large cluster, so many are asked at a time.
const CALLS_AT_ONCE: usize = 16;

/// Some windows' slices by group, or the promise of them.
struct Span<T> {
    windows: Range<u32>,
    slices: T,
    /// Of a long span.
    memory: Option<Reservation>,
}

type Coming = oneshot::Receiver<Result<Vec<Bytes>, BuildError>>;

pub(super) struct Prefetch {
    sliced: Sliced,
    slicers: u64,
    /// About what one window's slices take.
    window_bytes: u64,
    /// Where the task ends, and where the builder's later tasks probably do.
    task_end: u32,
    until: u32,
    /// The turns of its calls, if they go past all proxies.
    turns: Option<Arc<Semaphore>>,
    held: Option<Span<Vec<Bytes>>>,
    coming: VecDeque<Span<Coming>>,
}

impl Prefetch {
    pub fn new(sliced: Sliced, recipe: &Recipe) -> Self {
        let window_bytes = (recipe.window_events() * USUAL_EVENT_BYTES).max(1);
        let (task_end, until, turns, held, coming) = Default::default();
        Self {
            slicers: sliced.slicers().len() as u64,
            sliced,
            window_bytes,
            task_end,
            until,
            turns,
            held,
            coming,
        }
    }

    /// Begins a task.
    pub fn expect(&mut self, task_end: u32, until: u32, is_direct: bool) {
        (self.task_end, self.until) = (task_end, until.max(task_end));
        if is_direct {
            self.turns.get_or_insert_with(|| Arc::new(Semaphore::new(CALLS_AT_ONCE)));
        }
    }

    /// By group, the blocks with the window that was sought last.
    pub fn held(&self) -> &[Bytes] {
        self.held.as_ref().map_or(&[], |span| &span.slices)
    }

    pub async fn seek(&mut self, server: &Arc<Server>, window: u32) -> Result<(), BuildError> {
        self.held.take_if(|span| !span.windows.contains(&window));
        if self.held.is_none() {
            while self.coming.pop_front_if(|span| !span.windows.contains(&window)).is_some() {}
            if self.coming.is_empty() {
                // A warm-up of a window or two is not worth a round of calls.
                let is_brief = self.task_end - window <= SPAN_WINDOWS + 2;
                let end = if is_brief { self.task_end } else { self.short_span(window).end };
                self.fetch(server, window..end, None);
            }
            self.fetch_long_spans(server);
            let Span { windows, slices, memory } = self.coming.pop_front().expect("one is coming");
            let slices = slices.await.map_err(|_| abandoned())??;
            let bytes: u64 = slices.iter().map(|block| block.len() as u64).sum();
            self.window_bytes = self.window_bytes.max(bytes / windows.len() as u64);
            self.held = Some(Span { windows, slices, memory });
        }
        self.fetch_long_spans(server);
        if self.coming.is_empty() && self.fetched_end() < self.until {
            self.fetch(server, self.short_span(self.fetched_end()), None);
        }
        Ok(())
    }

    fn fetched_end(&self) -> u32 {
        let held = self.held.as_ref().map(|span| span.windows.end);
        self.coming.back().map(|span| span.windows.end).or(held).expect("a window was sought")
    }

    fn short_span(&self, first: u32) -> Range<u32> {
        first..(first + 1).next_multiple_of(SPAN_WINDOWS).min(self.until)
    }

    /// As far as they are worth having and the memory is free.
    fn fetch_long_spans(&mut self, server: &Arc<Server>) {
        // As a slicer, this server holds as much again of others' spans until they are sent.
        let window_bytes = 2 * self.window_bytes;
        let worth = CALL_BYTES * self.slicers / self.window_bytes;
        let most = worth.min(server.config.memory_bytes / MEMORY_PART / window_bytes) as u32;
        while self.turns.is_some()
            && self.coming.iter().filter(|span| span.memory.is_some()).count() < LONG_SPANS_AHEAD
            && let Some(windows) = long_span(self.fetched_end()..self.until, most)
            && let Some(memory) =
                memory::reserve_if_free(server, windows.len() as u64 * window_bytes)
        {
            self.fetch(server, windows, Some(memory));
        }
    }

    fn fetch(&mut self, server: &Arc<Server>, windows: Range<u32>, memory: Option<Reservation>) {
        tracing::debug!(?windows, is_long = memory.is_some(), "fetching slices");
        let (mut sender, slices) = oneshot::channel();
        let (asker, sliced, turns) = (server.clone(), self.sliced.clone(), self.turns.clone());
        self.coming.push_back(Span { windows: windows.clone(), slices, memory });
        server.spawn(async move {
            let slices = tokio::select! {
                slices = sliced.gather(&asker, windows, turns.as_deref()) => slices,
                () = sender.closed() => return,
            };
            sender.send(slices).ok();
        });
    }
}

/// The first of the fewest equal spans of at `most` windows that cover those `left`, unless it would be short.
fn long_span(left: Range<u32>, most: u32) -> Option<Range<u32>> {
    let count = left.len() as u32;
    let length = count.div_ceil(count.div_ceil(most.max(1)).max(1));
    (length > SPAN_WINDOWS).then_some(left.start..left.start + length)
}

#[test]
fn long_spans_are_equal_and_never_longer_than_allowed() {
    assert_eq!(long_span(5..30, 13), Some(5..18));
    assert_eq!(long_span(18..30, 13), Some(18..30));
    assert_eq!(long_span(5..32, 13), Some(5..14));
    assert_eq!([long_span(5..9, 13), long_span(5..30, 0), long_span(9..9, 13)], [None, None, None]);
}
