//! Runs a stretch: fetches slices, and builds each window while the one before is sent on.

use std::sync::Arc;

use ripplecast_control::Fence;
use ripplecast_graph::{
    BLOCK_WINDOWS, BuildError, Stretch, StretchReport, StretchSpec, WindowTiles,
};
use ripplecast_net::Request;
use ripplecast_tile::Network;
use ripplecast_trace::ServerId;
use serde::{Deserialize, Serialize};

use super::slices::{Sliced, bins_within};
use super::{Placement, progress, ranks, room, tiles};
use crate::Server;
use crate::memory::{self, User};

#[derive(Serialize, Deserialize)]
pub(super) struct RunStretch {
    pub fence: Fence,
    pub sliced: Sliced,
    pub network: Network,
    pub spec: StretchSpec,
    /// At least the rows of the stretch.
    pub placement: Placement,
}

impl Request for RunStretch {
    const NAME: &'static str = "build.stretch";
    type Reply = Result<StretchReport, BuildError>;
}

pub(super) async fn run(
    server: Arc<Server>,
    leader: ServerId,
    request: RunStretch,
) -> Result<StretchReport, BuildError> {
    let RunStretch { fence, sliced, network, spec, placement } = request;
    let (recipe, windows) = (sliced.basis.recipe(&server).await?, spec.windows.clone());
    // The next stretch warms up on the last windows of this one, and a second try may be followed by a third.
    let kept_from = match spec.is_first_try() {
        true => StretchSpec::new(&recipe, windows.end..windows.end).warm_up_from,
        false => windows.start,
    };
    let used_up = |window: u32| bins_within(&recipe, windows.start..window.min(kept_from)).end;
    let deliver = |made: WindowTiles| {
        let bins = used_up(made.window)..used_up(made.window + 1);
        if !bins.is_empty() {
            sliced.forget(&server, bins);
        }
        progress::advance(&server, leader, fence);
        tiles::deliver(&server, sliced.basis, &placement, made)
    };
    // A rebuild reserves nothing, since whoever waits for it may hold the memory.
    let build = async {
        let _held = memory::reserve(&server, User::Other, recipe.window_bytes()).await;
        drive(&server, &sliced, network, spec, deliver).await
    };
    ranks::while_current(&server, fence, build).await
}

/// Hands each window's tiles to `deliver`.
pub(super) async fn drive<F>(
    server: &Arc<Server>,
    sliced: &Sliced,
    network: Network,
    spec: StretchSpec,
    deliver: impl Fn(WindowTiles) -> F,
) -> Result<StretchReport, BuildError>
where
    F: Future<Output = Result<(), BuildError>>,
{
    let recipe = sliced.basis.recipe(server).await?;
    let room = Arc::new(room::reserve(server, recipe.window_bytes()).await?);
    let mut stretch = server.compute(move || Stretch::new(recipe, network, spec)).await;
    let (mut made, mut held) = (None, None);
    loop {
        let delivery = made.take().map(&deliver);
        let delivery =
            async { if let Some(delivery) = delivery { delivery.await } else { Ok(()) } };
        let Some(window) = stretch.next_window() else {
            delivery.await?;
            return Ok(server.compute(move || stretch.finish()).await);
        };
        let (block, room) = (window / BLOCK_WINDOWS, room.clone());
        let known = held.take().filter(|&(known, _)| known == block);
        let advance = async move {
            let blocks = match known {
                Some((_, blocks)) => blocks,
                None => sliced.gather(server, block).await?,
            };
            // The work goes on if this is dropped, and so must its hold on the memory.
            let work = server.compute(move || {
                let _room = room;
                stretch.advance(&blocks).map(|made| (stretch, made, Some((block, blocks))))
            });
            work.await
        };
        ((stretch, made, held), ()) = tokio::try_join!(advance, delivery)?;
    }
}
