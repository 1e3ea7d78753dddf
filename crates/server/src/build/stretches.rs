//! Builds windows: while one is matched, the next ones' slices come in and the last one's tiles go out.
//!
//! A seat's next task usually begins where its last one ended. So the stretch is parked for a moment
//! with its state, its templates and its memory, and goes on without a warm-up. A task that begins
//! elsewhere still gets the templates and the memory.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use futures::stream::{FuturesUnordered, StreamExt, TryStreamExt};
use parking_lot::Mutex;
use ripplecast_graph::{BuildError, Making, Stretch, StretchReport, StretchSpec, WindowTiles};
use ripplecast_net::Permit;
use ripplecast_tile::LinkCosts;
use ripplecast_trace::ServerId;
use serde::{Deserialize, Serialize};
use tokio::time::Instant;

use super::gather::{self, Sliced};
use super::prefetch::Prefetch;
use super::rest::Rest;
use super::{Placement, delivery, room};
use crate::Server;
use crate::memory::{self, Reservation, User};

const PARKED_FOR: Duration = Duration::from_secs(1);
/// With two windows on their way, a slow link is not idle during each one's round trip.
const DELIVERIES_AT_ONCE: usize = 2;

/// A task of matching.
#[derive(Serialize, Deserialize)]
pub(super) struct Windows {
    pub spec: StretchSpec,
    /// At least the rows of its windows.
    pub placement: Placement,
    pub seat: u32,
    /// Where the seat's tasks are expected to end.
    pub until: u32,
    /// Bins of slices that no task needs any more.
    pub spent_bins: Vec<u32>,
    pub rest: Rest,
}

/// The outcome of such a task.
#[derive(Serialize, Deserialize)]
pub(super) struct Matched {
    pub report: StretchReport,
    /// The servers that have the only copy of any of its windows.
    pub keepers: BTreeSet<ServerId>,
}

/// By seat, with the window at which each has ended.
#[derive(Default)]
pub(super) struct Parked(Mutex<BTreeMap<u32, (u32, Builder)>>);

pub(super) async fn run(
    server: &Arc<Server>,
    parked: &Arc<Parked>,
    (sliced, network): (&Sliced, LinkCosts),
    Windows { spec, placement, seat, until, rest, .. }: Windows,
) -> Result<Matched, BuildError> {
    let (end, earlier) = (spec.windows.end, parked.0.lock().remove(&seat));
    let recipe = sliced.basis.recipe(server).await?;
    let mut builder = match earlier {
        Some((_, mut builder)) => {
            server.compute(move || (builder.stretch.take_on(spec), builder).1).await
        }
        None => {
            let bytes = room::stretch_bytes(server, &recipe);
            let of_builds = room::reserve(server, bytes).await?;
            let held = (memory::reserve(server, User::Other, bytes).await, Some(of_builds));
            Builder::new(server, sliced, (network, rest.first_making(), spec), held).await?
        }
    };
    builder.slices.expect(end, until, gather::goes_direct(server, &recipe));
    let keepers = Mutex::new(BTreeSet::new());
    let deliver = |made| async {
        match rest {
            Rest::Now => delivery::deliver(server, sliced.basis, &placement, made).await?,
            Rest::Later => {
                let keeper = delivery::deliver_once(server, sliced.basis, &placement, made).await?;
                keepers.lock().extend(keeper);
            }
        }
        Ok(())
    };
    let (builder, report) = builder.run(server, deliver).await?;
    if end < until || builder.stretch.has_useful_templates() {
        parked.0.lock().insert(seat, (end, builder));
        let parked = Arc::downgrade(parked);
        server.spawn(async move {
            tokio::time::sleep(PARKED_FOR).await;
            let Some(parked) = parked.upgrade() else { return };
            parked.0.lock().retain(|&other, (at, _)| (other, *at) != (seat, end));
        });
    } else {
        server.compute.spawn(|| drop(builder));
    }
    Ok(Matched { report, keepers: keepers.into_inner() })
}

/// A stretch, with all that it holds.
pub(super) struct Builder {
    stretch: Stretch,
    slices: Prefetch,
    /// What is enough for any of its windows.
    most_bytes: u64,
    _memory: (Reservation, Option<Permit>),
}

impl Builder {
    pub async fn new(
        server: &Arc<Server>,
        sliced: &Sliced,
        (network, making, spec): (LinkCosts, Making, StretchSpec),
        _memory: (Reservation, Option<Permit>),
    ) -> Result<Self, BuildError> {
        let recipe = sliced.basis.recipe(server).await?;
        let (mut slices, end) = (Prefetch::new(sliced.clone(), &recipe), spec.windows.end);
        // All servers make their ends at about the same time, as in a build.
        let is_direct = making == Making::Ends && gather::goes_direct(server, &recipe);
        slices.expect(end, end, is_direct);
        let most_bytes = recipe.most_window_bytes();
        let stretch = server.compute(move || Stretch::new(recipe, network, making, spec)).await;
        Ok(Self { stretch, slices, most_bytes, _memory })
    }

    /// Hands each window's tiles to `deliver`.
    pub async fn run<F>(
        mut self,
        server: &Arc<Server>,
        deliver: impl Fn(WindowTiles) -> F,
    ) -> Result<(Self, StretchReport), BuildError>
    where
        F: Future<Output = Result<(), BuildError>>,
    {
        let (mut made, mut deliveries) = (None, FuturesUnordered::new());
        loop {
            deliveries.extend(made.take().map(&deliver));
            let Some(window) = self.stretch.next_window() else {
                deliveries.try_collect::<()>().await?;
                let report = self.stretch.finish();
                return Ok((self, report));
            };
            let advance = async move {
                if room::check(server, self.stretch.needed_bytes()).is_err() {
                    return Err(room::shortage(server, self.most_bytes));
                }
                let began = Instant::now();
                self.slices.seek(server, window).await?;
                let slices_ms = began.elapsed().as_millis() as u64;
                // The work goes on if this is dropped, and so must its hold on the memory.
                let work = move || self.stretch.advance(self.slices.held()).map(|it| (self, it));
                let made = server.compute(work).await;
                let work_ms = began.elapsed().as_millis() as u64 - slices_ms;
                tracing::debug!(window, slices_ms, work_ms, "a window is matched");
                made
            };
            let mut advance = std::pin::pin!(advance);
            (self, made) = loop {
                tokio::select! {
                    biased;
                    Some(delivered) = deliveries.next() => delivered?,
                    advanced = &mut advance => break advanced?,
                }
            };
            while deliveries.len() >= DELIVERIES_AT_ONCE {
                deliveries.try_next().await?;
            }
        }
    }
}
