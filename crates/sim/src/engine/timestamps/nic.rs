//! The NIC that a node's ranks share, under model costs.
//!
//! Sends book it in the order in which they were recorded, each for the first free stretch from its
//! predicted start on. So a send that is late holds up none that are not, and a send depends only on
//! those recorded before it, wherever windows end.

use ripplecast_tile::{Inputs, Program};
use ripplecast_trace::Nanos;
use rustc_hash::FxHashMap;

use super::agenda::{Agenda, Item};
use super::tile::Tracked;
use crate::engine::SimError;
use crate::engine::accounts::Ledger;
use crate::engine::awake::recorded_tile;
use crate::engine::state::{Calendar, ShardState};
use crate::engine::tile_run::{Events, Setting};
use crate::model::Rules;
use crate::outline::MAX_BOOKINGS;

const FEW_BOOKINGS: usize = 8;
const UNKNOWN: i64 = i64::MIN;
const NO_SEND: (u32, u32) = (u32::MAX, 0);

#[derive(Clone, Copy, Debug)]
struct Send {
    /// Its recorded time, whether it may wait for another at that instant, and through how many ties.
    /// Then its rank and its slot in the tile.
    order: (i64, (bool, u32), u32, u32),
    place: u32,
    /// In the program.
    slot: u32,
    length_ns: i64,
    /// When its call started, once that is known.
    start_ns: i64,
}

#[derive(Debug, Default)]
struct Nic {
    node: u32,
    /// The place of its first rank.
    place: u32,
    /// Ascending, and apart from each other.
    bookings: Vec<[i64; 2]>,
    /// How many of the first of those no longer count.
    forgotten: usize,
    /// The end of the last that it forgot, and how many sends began before that.
    forgotten_ns: Option<i64>,
    unqueued_sends: u64,
    /// In their order, and the next of them to book it.
    sends: Vec<Send>,
    next: usize,
}

impl Nic {
    fn book(&mut self, mut start_ns: i64, length_ns: i64) -> i64 {
        let (bookings, forgotten) = (&mut self.bookings, self.forgotten);
        self.unqueued_sends += u64::from(Some(start_ns) < self.forgotten_ns);
        // Most sends come after all that are booked, or nearly.
        let later = bookings[forgotten..]
            .iter()
            .rev()
            .take(FEW_BOOKINGS)
            .take_while(|it| it[1] > start_ns)
            .count();
        let mut at = match later {
            FEW_BOOKINGS => {
                forgotten + bookings[forgotten..].partition_point(|it| it[1] <= start_ns)
            }
            _ => bookings.len() - later,
        };
        while let Some(&[_, end_ns]) =
            bookings.get(at).filter(|next| next[0] < start_ns + length_ns.max(1))
        {
            (start_ns, at) = (end_ns, at + 1);
        }
        if length_ns > 0 {
            let end_ns = start_ns + length_ns;
            let follows = at > forgotten && bookings[at - 1][1] == start_ns;
            match (follows, bookings.get(at).is_some_and(|next| next[0] == end_ns)) {
                (true, true) => bookings[at - 1][1] = bookings.remove(at)[1],
                (true, false) => bookings[at - 1][1] = end_ns,
                (false, true) => bookings[at][0] = start_ns,
                (false, false) => bookings.insert(at, [start_ns, end_ns]),
            }
        }
        self.forgotten = forgotten.max(bookings.len().saturating_sub(MAX_BOOKINGS));
        if self.forgotten > forgotten {
            self.forgotten_ns = self.forgotten_ns.max(Some(bookings[self.forgotten - 1][1]));
        }
        if self.forgotten >= MAX_BOOKINGS {
            bookings.drain(..std::mem::take(&mut self.forgotten));
        }
        start_ns
    }
}

#[derive(Debug, Default)]
pub(super) struct Nics {
    nics: Vec<Nic>,
    nic_of: FxHashMap<u32, u32>,
    /// For each place, the NIC of each track.
    track_nics: Vec<Vec<u32>>,
    /// NICs whose next send is known.
    changed: Vec<u32>,
}

impl Nics {
    /// Finds a tile's sends, and their recorded times by replaying it.
    pub fn add_tile(
        &mut self,
        setting: Setting<'_>,
        place: u32,
        (events, calendars): (&Events, Vec<Calendar>),
        (program, inputs): (Program, Inputs),
        ledger: &mut Ledger,
    ) -> Result<(), SimError> {
        let (plan, detail) = (setting.model.plan(), &events.detail);
        let ranks = &plan.shards[setting.shard.index()].ranks;
        let mut nic_of = |node| {
            *self.nic_of.entry(node).or_insert_with(|| {
                self.nics.push(Nic { node, place, ..Nic::default() });
                self.nics.len() as u32 - 1
            })
        };
        let nics: Vec<_> = ranks.iter().map(|rank| nic_of(plan.rank_node[rank.index()])).collect();
        let calendars: Vec<_> = calendars.into_iter().map(|own| (nic_of(own.0), own)).collect();
        for (nic, (_, forgotten_ns, bookings)) in calendars {
            let nic = &mut self.nics[nic as usize];
            (nic.forgotten_ns, nic.bookings) = (forgotten_ns, bookings);
        }

        self.track_nics.push(nics.clone());
        if events.pricing.nic_ns.is_empty() {
            return Ok(());
        }
        let setting = Setting { rules: &Rules::none(plan), counts_waiting: false, ..setting };
        let mut recorded = recorded_tile(setting, program, &inputs)?;
        while recorded.level().is_some() {
            recorded.step(setting, ledger);
        }
        let tile = &detail.tile;
        let time_ns = |slot: u32| recorded.run.memory.time(detail.program_slot(slot)).0;
        let (mut slot, mut edges, mut lengths) =
            (tile.carried, tile.edge_slot.iter(), events.pricing.nic_ns.iter());
        for ((_, entries), (rank, &nic)) in tile.track_spans().zip(ranks.iter().zip(&nics)) {
            let mut last_cause_ns = i64::MIN;
            for action in entries.map(|entry| tile.action_of(entry)) {
                if action.takes_nic() {
                    let length_ns = lengths.next().filter(|_| action.posts);
                    let length_ns =
                        *length_ns.ok_or(SimError::Inconsistent("a send has no slot"))?;
                    let own = detail.program_slot(slot);
                    let ties = (last_cause_ns == time_ns(slot), action.ties);
                    let order = (time_ns(slot), ties, rank.0, slot);
                    self.nics[nic as usize].sends.push(Send {
                        order,
                        place,
                        slot: own,
                        length_ns,
                        start_ns: UNKNOWN,
                    });
                }
                slot += u32::from(action.posts);
                let causes = edges.by_ref().take(action.edges as usize);
                last_cause_ns = causes.map(|&slot| time_ns(slot)).fold(last_cause_ns, i64::max);
            }
        }
        Ok(())
    }

    /// Puts the sends in order, once every tile has been added.
    pub fn order(&mut self, tiles: &mut [Tracked]) {
        for (nic, Nic { sends, .. }) in (0..).zip(&mut self.nics) {
            sends.sort_unstable_by_key(|send| send.order.0);
            let ties = sends.chunk_by_mut(|a, b| a.order.0 == b.order.0);
            ties.for_each(|tied| tied.sort_unstable_by_key(|send| send.order));
            for (index, send) in (0..).zip(&*sends) {
                let tile = &mut tiles[send.place as usize];
                if tile.sends.is_empty() {
                    tile.sends = vec![NO_SEND; tile.wiring().first_inlet_slot() as usize];
                }
                tile.sends[send.slot as usize] = (nic, index);
            }
        }
    }

    /// If a slot that has just been posted is a send's, empties it until the NIC is booked.
    #[inline(always)]
    pub fn take(&mut self, tile: &mut Tracked, slot: u32) -> bool {
        let (index, at) = tile.sends.get(slot as usize).copied().unwrap_or(NO_SEND);
        let Some(nic) = self.nics.get_mut(index as usize) else { return false };
        nic.sends[at as usize].start_ns = tile.run.memory.time(slot).0;
        tile.run.memory.empty(slot..slot + 1);
        if at as usize == nic.next {
            self.changed.push(index);
        }
        true
    }

    /// Books every send whose turn has come, and fills its slot.
    #[inline(always)]
    pub fn serve(&mut self, tiles: &mut [Tracked], agenda: &mut Agenda) {
        while let Some(index) = self.changed.pop() {
            let nic = &mut self.nics[index as usize];
            while let Some(&Send { place, slot, length_ns, start_ns, .. }) = nic.sends.get(nic.next)
                && start_ns != UNKNOWN
            {
                let tile = &mut tiles[place as usize];
                tile.run.memory.set_time(slot, Nanos(nic.book(start_ns, length_ns)));
                if tile.is_heard(slot) {
                    agenda.push(place, Item::Filled(slot));
                }
                nic.next += 1;
            }
        }
    }

    /// For a send that is not booked yet: its start, if that is known, and the place and slot of the
    /// send whose start its NIC is waiting for.
    pub fn blocker(&self, tile: &Tracked, slot: u32) -> Option<(Option<i64>, (u32, u32))> {
        let &(nic, at) = tile.sends.get(slot as usize)?;
        let nic = self.nics.get(nic as usize)?;
        let (send, next) = (&nic.sends[at as usize], &nic.sends[nic.next]);
        Some((Some(send.start_ns).filter(|&ns| ns != UNKNOWN), (next.place, next.slot)))
    }

    pub fn unqueued_sends(&self) -> u64 {
        self.nics.iter().map(|nic| nic.unqueued_sends).sum()
    }

    /// Hands each NIC's bookings on to the next window, without those that no rank can still meet.
    pub fn keep(self, states: &mut [ShardState]) {
        let mut earliest_ns = vec![i64::MAX; self.nics.len()];
        for (state, nics) in states.iter().zip(&self.track_nics) {
            for (clock, &nic) in state.clocks.iter().zip(nics) {
                earliest_ns[nic as usize] = earliest_ns[nic as usize].min(clock.0);
            }
        }
        for (mut nic, earliest_ns) in self.nics.into_iter().zip(earliest_ns) {
            nic.bookings.drain(..nic.forgotten);
            nic.bookings.retain(|&[_, end_ns]| end_ns > earliest_ns);
            states[nic.place as usize].nics.push((nic.node, nic.forgotten_ns, nic.bookings));
        }
    }
}
