//! Encodes a window in two halves: a template from its structure, and then its times.
//!
//! Scheduling, contracting and compressing all go into the template. Another window of the same
//! structure needs only its times, and gets the bytes that it would have had by itself.

use std::sync::{Arc, Mutex, PoisonError};

use bytes::Bytes;
use rayon::prelude::*;
use ripplecast_trace::{Nanos, with_newer_instructions};
use rustc_hash::FxHashSet;

use crate::codec::{Part, begin_program};
use crate::contract::contract;
use crate::schedule::{Schedule, schedule};
use crate::slots::{Filled, Slots};
use crate::times::{Order, Pieces, Values};
use crate::tracks::Tracks;
use crate::{Arrival, Durations, Recorded, Tile, TileError, detail, inputs};

/// All that differs between tiles of one structure. The same gaps must be empty.
#[derive(Debug)]
pub struct TileTimes<'a, T> {
    /// The gaps, the residuals and the edges' costs.
    pub lengths_ns: [&'a [T]; 3],
    /// For each span.
    pub phases: &'a [i64],
    /// For each track: its first event, and the end of its previous entry.
    pub first_events: &'a [i64],
    pub began: &'a [Nanos],
    /// From [`Filled::slots`].
    pub slots: &'a [Arrival],
}

/// The structure of one window's tiles, encoded.
#[derive(Debug)]
pub struct WindowTemplate {
    slots: Slots,
    pub tiles: Vec<TileTemplate>,
}

#[derive(Debug)]
pub struct TileTemplate {
    /// The bytes before the program's times.
    pub(crate) head: Vec<u8>,
    pub(crate) plan: Arc<Plan>,
    pub(crate) inputs: inputs::Template,
    detail: detail::Template,
}

/// How a tile's lengths become its times. It names no rank or slot, so the shards of a grid share it.
#[derive(Debug, PartialEq, Eq, Hash)]
pub(crate) struct Plan {
    pub pieces: Pieces,
    pub order: Order,
    /// The values of the waits.
    pub waits: Vec<i64>,
    pub links: usize,
    pub edge_link: Vec<u32>,
}

/// Encodes all the tiles of one window, given by shard, on rayon's current pool.
/// Gives their template too if it `is_wanted`.
pub fn encode_window(
    mut tiles: Vec<(Tile, Recorded)>,
    ends_at_cut: bool,
    is_wanted: bool,
) -> Result<(Vec<Bytes>, Option<WindowTemplate>), TileError> {
    let (schedules, slots) = schedule(&tiles, ends_at_cut)?;
    let recorded: Vec<_> = tiles.iter_mut().map(|(_, own)| std::mem::take(own)).collect();
    let (filled, plans) = (slots.fill(&recorded), Mutex::default());
    let encode = |(shard, ((tile, _), schedule)): (usize, ((Tile, _), Schedule))| {
        let (own, joins) = (filled.slots(shard), slots.brings_join(shard));
        let phases: Vec<_> = tile.spans.iter().map(|span| span.phase.0.into()).collect();
        let template = TileTemplate::new(&tile, (&own, joins), &schedule, ends_at_cut);
        let first_events: Vec<_> = tile.tracks.iter().map(|it| it.first_event as i64).collect();
        let (phases, first_events, slots) = (&phases[..], &first_events[..], &own[..]);
        let (columns, began) =
            ([&tile.gap, &tile.residual, &tile.edge_cost], &recorded[shard].began);
        let bytes = if columns.iter().all(|column| column.is_short()) {
            let lengths_ns = columns.map(Durations::short_ns);
            template.encode(TileTimes { lengths_ns, phases, first_events, began, slots })
        } else {
            let long_ns = columns.map(Durations::to_ns);
            let lengths_ns = long_ns.each_ref().map(Vec::as_slice);
            template.encode(TileTimes { lengths_ns, phases, first_events, began, slots })
        };
        (bytes, is_wanted.then(|| template.kept(&plans)))
    };
    let (bytes, kept): (_, Vec<_>) =
        tiles.into_par_iter().zip(schedules).enumerate().map(encode).unzip();
    let kept: Option<Vec<_>> = kept.into_iter().collect();
    Ok((bytes, kept.map(|tiles| WindowTemplate { slots, tiles })))
}

impl WindowTemplate {
    /// Takes each shard's own slots.
    pub fn fill<'a>(&'a self, own: &'a [Recorded]) -> Filled<'a> {
        self.slots.fill(own)
    }

    /// About the memory that it holds.
    pub fn bytes(&self) -> usize {
        self.slots.bytes() + self.tiles.iter().map(TileTemplate::bytes).sum::<usize>()
    }
}

impl TileTemplate {
    pub(crate) fn bytes(&self) -> usize {
        let Plan { pieces, order, waits, edge_link, .. } = &*self.plan;
        let plan = pieces.bytes() + order.bytes() + 8 * waits.len() + 4 * edge_link.len();
        let own = self.head.len() + self.inputs.bytes() + self.detail.bytes();
        own + plan / Arc::strong_count(&self.plan)
    }

    pub(crate) fn new(
        tile: &Tile,
        (slots, brings_join): (&[Arrival], impl Iterator<Item = bool>),
        schedule: &Schedule,
        ends_at_cut: bool,
    ) -> Self {
        let mut tracks = Tracks::of(tile, &slots[tile.carried as usize..], schedule, ends_at_cut);
        let (wiring, slot_of, order) = with_newer_instructions(
            #[inline(always)]
            || contract(tile, &tracks, schedule),
        );
        let mut inputs: Vec<_> = (0..tile.carried).map(|slot| (slot, false)).collect();
        inputs.resize((tile.first_join_slot() - tile.posts) as usize, (0, false));
        for (slot, is_join) in (tile.first_inlet_slot()..).zip(brings_join) {
            inputs[(slot_of[slot as usize] - tile.posts) as usize] = (slot, is_join);
        }
        let waits = std::mem::take(&mut tracks.waits);
        let (pieces, edge_link) = (Pieces::of(tile, &tracks.flags), tile.edge_link.clone());
        Self {
            head: begin_program(&wiring, tile),
            inputs: inputs::Template::new(&inputs, slots),
            detail: detail::Template::new(tile, &tracks.flags, &pieces),
            plan: Arc::new(Plan { pieces, order, waits, links: tile.links.len(), edge_link }),
        }
    }

    /// Frees what it does not need, and its plan if an equal one is among `plans`.
    pub(crate) fn kept(mut self, plans: &Mutex<FxHashSet<Arc<Plan>>>) -> Self {
        if let Some(Plan { pieces, order, waits, .. }) = Arc::get_mut(&mut self.plan) {
            pieces.shrink();
            order.shrink();
            waits.shrink_to_fit();
        }
        let mut plans = plans.lock().unwrap_or_else(PoisonError::into_inner);
        match plans.get(&self.plan) {
            Some(plan) => self.plan = plan.clone(),
            None => _ = plans.insert(self.plan.clone()),
        }
        self
    }

    /// As in the [`Tile`].
    pub fn edge_link(&self) -> &[u32] {
        &self.plan.edge_link
    }

    pub fn encode<T: Copy + Into<i64>>(&self, times: TileTimes<T>) -> Bytes {
        let TileTimes { lengths_ns: [gap_ns, residual_ns, cost_ns], phases, first_events, .. } =
            times;
        let Plan { pieces, order, waits, links, edge_link } = &*self.plan;
        let sums_ns = pieces.sums_ns(gap_ns, residual_ns);
        let mut bytes = Vec::with_capacity(self.head.len() + 4 * sums_ns.len() + 256);
        bytes.extend_from_slice(&self.head);
        let edges = (*links, &edge_link[..], cost_ns);
        order.write(
            Values { first_events, phases, pieces: (pieces, &sums_ns), waits, edges },
            &mut bytes,
        );
        Part::Program.close(&mut bytes);
        self.inputs.encode(times.began, times.slots, &mut bytes);
        Part::Inputs.close(&mut bytes);
        self.detail.encode(pieces, &sums_ns, &mut bytes);
        Part::Detail.close(&mut bytes);
        Bytes::copy_from_slice(&bytes)
    }
}
