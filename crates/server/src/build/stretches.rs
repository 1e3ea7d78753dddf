//! Runs a stretch: fetches each window's slices while the one before is built and sent on.

use std::sync::Arc;

use ripplecast_control::Fence;
use ripplecast_graph::{BuildError, Stretch, StretchReport, StretchSpec, WindowTiles};
use ripplecast_net::Request;
use ripplecast_trace::ServerId;
use serde::{Deserialize, Serialize};

use super::slices::Sliced;
use super::{Placement, progress, ranks, room, tiles};
use crate::Server;

#[derive(Serialize, Deserialize)]
pub(super) struct RunStretch {
    pub fence: Fence,
    pub sliced: Sliced,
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
    let RunStretch { fence, sliced, spec, placement } = request;
    let deliver = |made| {
        progress::advance(&server, leader, fence);
        tiles::deliver(&server, sliced.basis, &placement, made)
    };
    ranks::while_current(&server, fence, drive(&server, &sliced, spec, deliver)).await
}

/// Hands each window's tiles to `deliver`.
pub(super) async fn drive<F>(
    server: &Arc<Server>,
    sliced: &Sliced,
    spec: StretchSpec,
    deliver: impl Fn(WindowTiles) -> F,
) -> Result<StretchReport, BuildError>
where
    F: Future<Output = Result<(), BuildError>>,
{
    let recipe = sliced.basis.recipe(server).await?;
    let room = Arc::new(room::reserve(server, recipe.window_bytes()).await?);
    let input = spec.input();
    let gather = |window| {
        let slices = input.contains(&window).then(|| sliced.clone().gather(server.clone(), window));
        async { if let Some(slices) = slices { slices.await } else { Ok(Vec::new()) } }
    };
    let start = async { Ok(server.compute(|| Stretch::new(recipe, spec)).await) };
    let (mut stretch, mut slices) = tokio::try_join!(start, gather(input.start))?;
    let mut made = None;
    loop {
        let delivery = made.take().map(&deliver);
        let delivery =
            async { if let Some(delivery) = delivery { delivery.await } else { Ok(()) } };
        let Some(window) = stretch.next_window() else {
            delivery.await?;
            return Ok(server.compute(|| stretch.finish()).await);
        };
        // The work goes on if this is dropped, and so must its hold on the memory.
        let room = room.clone();
        let advance = server.compute(move || {
            let _room = room;
            stretch.advance(&slices).map(|made| (stretch, made))
        });
        ((stretch, made), slices, ()) = tokio::try_join!(advance, gather(window + 1), delivery)?;
    }
}
