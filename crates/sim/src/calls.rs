//! The MPI calls of a tile that have edges or are long, with their times and those of their causes, a bundle at a time.
//!
//! A recorded tile needs no other and no single events for that: its program is replayed from its recorded inputs. Under
//! a scenario they come from a window in detail, one at a time.

use std::cmp::Reverse;
use std::sync::Arc;

use bytes::Bytes;
use itertools::izip;
use ripplecast_memo::Bounded;
use ripplecast_tile::edges::EdgeReader;
use ripplecast_tile::packed::{PADDING, Pack};
use ripplecast_tile::program::{Code, Instruction, LANES, Mask, Preamble, lanes_of};
use ripplecast_tile::{
    Action, Decoder, Divisions, Inputs, Link, Phase, PieceIndex, Program, RegionId, ShardId,
    Structure, Wiring, WorkKind,
};
use ripplecast_trace::RankId;

use crate::engine::{at_sources, entries};
use crate::loss::TimeKind;
use crate::vector::{Lanes, Vector, Vectorised, in_lanes, unpack};
use crate::{InstructionSet, ShardDetail, SimError};

/// A shorter call without edges has only the library's overhead.
const LONG_CALL_NS: i64 = 10_000;
const INDICES_BYTES: usize = 48 << 20;

/// One edge of the calls in some lanes. The other lanes hold anything.
#[derive(Clone, Copy, Default)]
#[repr(align(64))]
pub struct Cause {
    /// When the call at its other end began, and on which rank.
    pub time_ns: [i64; LANES],
    pub rank: [i32; LANES],
    pub link: [i32; LANES],
    pub mask: Mask,
}

/// A call in each of some lanes of a bundle. The other lanes hold anything.
pub struct Calls<'a> {
    pub bundle: usize,
    pub mask: Mask,
    pub region: RegionId,
    pub phases: &'a [i32; LANES],
    pub actions: &'a [i32; LANES],
    /// Without causes, only their difference is known.
    pub start_ns: &'a [i64; LANES],
    pub end_ns: &'a [i64; LANES],
    /// Under noise: no call would have gone on for longer after its causes without that.
    pub quiet_ns: Option<i64>,
    /// Each lane's are in its call's order.
    pub causes: &'a [Cause],
}

/// Takes each rank's calls in their order.
pub trait CallSink {
    /// Takes what the numbers of the tile's links and actions stand for.
    fn begin(&mut self, links: &[Link], actions: &[Action]);
    /// It is compiled for the processor's vectors as far as it is `#[inline(always)]`.
    fn add(&mut self, calls: &Calls<'_>);
}

fn is_call(kind: WorkKind) -> bool {
    TimeKind::of(kind) == TimeKind::Calls
}

/// A polling loop that has no edge only waited.
fn is_long(action: &Action, ns: i64) -> bool {
    ns > LONG_CALL_NS && action.events == 1
}

impl ShardDetail {
    pub fn calls(&self, sink: &mut impl CallSink) {
        let Self { tile, start, end, slots, edge_cost, quiet, .. } = self;
        let (mut causes, mut next_edge) = (Vec::new(), 0);
        sink.begin(&tile.links, &tile.actions);
        for (track, (spans, entries)) in tile.track_spans().enumerate() {
            let phases =
                spans.iter().flat_map(|it| std::iter::repeat_n(it.phase, it.entries as usize));
            for (Phase(phase), entry) in phases.zip(entries) {
                let (action, mask) = (tile.action_of(entry), 1 << (track % LANES));
                let edges = next_edge..next_edge + action.edges as usize;
                next_edge = edges.end;
                if edges.is_empty() && !is_long(action, (end[entry] - start[entry]).0)
                    || !is_call(WorkKind::of(action.op))
                {
                    continue;
                }
                causes.clear();
                causes.extend(edges.filter(|&edge| edge_cost[edge].0 >= 0).map(|edge| {
                    let (cause, link) =
                        (slots[tile.edge_slot[edge] as usize], tile.edge_link[edge]);
                    let [rank, link] = [cause.rank.0, link].map(|it| [it as i32; LANES]);
                    Cause { time_ns: [cause.time.0; LANES], rank, link, mask }
                }));
                let calls = Calls {
                    bundle: track / LANES,
                    mask,
                    region: action.region,
                    phases: &[phase as i32; LANES],
                    actions: &[tile.action[entry] as i32; LANES],
                    start_ns: &[start[entry].0; LANES],
                    end_ns: &[end[entry].0; LANES],
                    quiet_ns: quiet.as_ref().map(|quiet| quiet.body_ns[entry]),
                    causes: &causes,
                };
                in_lanes(
                    #[inline(always)]
                    || sink.add(&calls),
                );
            }
        }
    }
}

/// Reads the calls of recorded tiles. It keeps what the tiles of a loop have in common.
#[derive(Default)]
pub struct RecordedCalls(Bounded<blake3::Hash, Arc<PieceIndex>, INDICES_BYTES>);

impl RecordedCalls {
    /// Takes a whole tile, the decoder that has had the shard's earlier ones, and its ranks.
    pub fn read(
        &self,
        (decoder, tile): (&mut Decoder, &Bytes),
        ranks: &[RankId],
        sink: &mut impl CallSink,
    ) -> Result<(), SimError> {
        let (program, inputs) = decoder.inputs(ShardId(0), tile)?;
        let [wiring, actions] = Structure::stored(tile)?;
        let key = blake3::Hasher::new().update(wiring).update(actions).finalize();
        let index = match self.0.peek(&key) {
            Some(known) => known,
            None => {
                let new = Arc::new(PieceIndex::read(&program.wiring, tile)?);
                self.0.insert(&key, new.clone(), new.bytes());
                new
            }
        };
        let links = program.wiring.links.decode()?;
        sink.begin(&links, &index.actions);
        let pieces = Pieces { index: &index, tile, divisions: None };
        InstructionSet::default().run(Replay {
            program: &program,
            inputs: &inputs,
            ranks,
            pieces,
            sink,
        })
    }
}

/// Tells the events of a tile's pieces apart.
struct Pieces<'a> {
    index: &'a PieceIndex,
    tile: &'a Bytes,
    /// Once any are needed.
    divisions: Option<Divisions>,
}

impl Pieces<'_> {
    /// Appends the action and the length of each event in a piece.
    #[inline(never)]
    fn events(
        &mut self,
        (head, ns): (i32, i64),
        out: &mut Vec<(u32, i64)>,
    ) -> Result<(), SimError> {
        if head >= 0 {
            out.push((head as u32, ns));
            return Ok(());
        }
        let divisions = match &mut self.divisions {
            Some(known) => known,
            none => none.insert(self.index.divisions(self.tile)?),
        };
        out.extend(self.index.events((head, ns), divisions));
        Ok(())
    }
}

#[derive(Clone, Default)]
struct Bundle {
    clock: Lanes,
    phases: Lanes<i32>,
    /// The number of each lane's next piece, and its rank.
    pieces: Lanes<i32>,
    ranks: Lanes<i32>,
}

struct Replay<'a, S> {
    program: &'a Program,
    inputs: &'a Inputs,
    ranks: &'a [RankId],
    pieces: Pieces<'a>,
    sink: &'a mut S,
}

const DAMAGED: SimError = SimError::Inconsistent("a tile's times are damaged");

/// The time in each slot, and whose that is. Each table has a row more than its entries.
struct Slots {
    times_ns: Vec<i64>,
    ranks: Vec<i32>,
}

impl Slots {
    fn new(wiring: &Wiring, inputs: &Inputs) -> Self {
        let count = wiring.slots() as usize + 2 * LANES;
        let mut all = Self { times_ns: vec![0; count], ranks: vec![0; count] };
        let given = (0..wiring.carried).chain(wiring.first_inlet_slot()..);
        for (slot, arrival) in given.map(|slot| slot as usize).zip(&inputs.slots) {
            (all.times_ns[slot], all.ranks[slot]) = (arrival.time.0, arrival.rank.0 as i32);
        }
        all
    }

    fn join(&mut self, slot: usize, inputs: &[u32]) {
        let value =
            |&at: &u32| (self.times_ns[at as usize], Reverse(self.ranks[at as usize] as u32));
        let (time_ns, Reverse(rank)) = inputs.iter().map(value).max().unwrap_or_default();
        (self.times_ns[slot], self.ranks[slot]) = (time_ns, rank as i32);
    }
}

impl<S: CallSink> Replay<'_, S> {
    /// Hands over the long calls in a piece of work, but for the first event of each lane that has waited.
    #[inline(never)]
    fn long_calls(
        &mut self,
        (at, bundle, region): (usize, &Bundle, RegionId),
        (mask, has_waited): (Mask, bool),
        piece_ns: &Lanes,
    ) -> Result<(), SimError> {
        let (index, mut events) = (self.pieces.index, Vec::new());
        for lane in lanes_of(mask) {
            let head = index.heads.get(bundle.pieces.0[lane] as usize).ok_or(DAMAGED)?;
            events.clear();
            self.pieces.events((*head, piece_ns.0[lane]), &mut events)?;
            let own = events.iter().skip(has_waited.into());
            for &(action, ns) in own.filter(|&&(at, ns)| is_long(&index.actions[at as usize], ns)) {
                let calls = Calls {
                    bundle: at,
                    mask: 1 << lane,
                    region,
                    phases: &bundle.phases.0,
                    actions: &[action as i32; LANES],
                    start_ns: &[0; LANES],
                    end_ns: &[ns; LANES],
                    quiet_ns: None,
                    causes: &[],
                };
                in_lanes(
                    #[inline(always)]
                    || self.sink.add(&calls),
                );
            }
        }
        Ok(())
    }
}

impl<S: CallSink> Vectorised for Replay<'_, S> {
    type Output = Result<(), SimError>;

    #[inline(always)]
    fn run<V: Vector<Word = i64>>(mut self) -> Self::Output {
        let (wiring, index) = (&*self.program.wiring, self.pieces.index);
        let Preamble { mut link_cost_ns, rest: mut times, .. } = self.program.preamble();
        link_cost_ns.resize(link_cost_ns.len() + 2 * LANES, 0);
        (self.ranks.len() == wiring.tracks as usize).then_some(()).ok_or(DAMAGED)?;
        let each = izip!(
            self.inputs.began.chunks(LANES),
            index.firsts.chunks(LANES),
            self.ranks.chunks(LANES)
        );
        let mut bundles = Vec::from_iter(each.map(|(began, firsts, ranks)| {
            Pack::take(&mut times, ranks.len() as u32);
            Bundle {
                clock: Lanes::of_first(began, |time| time.0),
                phases: Lanes::default(),
                pieces: Lanes::of_first(firsts, |&first| first.into()),
                ranks: Lanes::of_first(ranks, |rank| rank.0.into()),
            }
        }));
        let mut edges = EdgeReader { stream: &wiring.edge_stream, lowest: 0 };
        let (mut slots, posts_end) =
            (Slots::new(wiring, self.inputs), wiring.first_inlet_slot() as usize);
        let (mut post, mut join) = (wiring.carried as usize, wiring.first_join_slot() as usize);
        let (mut at, mut inputs, mut events) = (0, &wiring.join_slot[..], Vec::new());
        // From a wait to the piece of work that follows it: when it began, and its edges.
        let (mut waited, mut causes) = (None::<Lanes>, Vec::new());
        for &Instruction { code, mask, operand, .. } in &wiring.instructions {
            if code == Code::Row {
                at = operand as usize;
                continue;
            } else if code == Code::Join {
                slots.join(join, inputs.split_off(..operand as usize).ok_or(DAMAGED)?);
                join += 1;
                continue;
            }
            let bundle = &mut bundles[at];
            let clock = V::load(&bundle.clock, Mask::MAX);
            match code {
                Code::Enter => {
                    unpack::<V::Narrow>(&mut times, mask).store(&mut bundle.phases, mask)
                }
                Code::Post => {
                    let own = post.min(posts_end)..posts_end;
                    clock.compress(&mut slots.times_ns[own.clone()], mask);
                    V::Narrow::load(&bundle.ranks, mask).compress(&mut slots.ranks[own], mask);
                    post += mask.count_ones() as usize;
                }
                // The call at a cut goes on to wait for its own edge, which comes from that cut.
                Code::Cut => {
                    Pack::take(&mut times, mask.count_ones());
                    edges.take(mask);
                }
                Code::Wait => {
                    Pack::take(&mut times, mask.count_ones());
                    waited = Some(bundle.clock);
                    causes.clear();
                }
                Code::Edge => {
                    let (sources, links) = edges.take(mask);
                    let time = at_sources::<V>(&slots.times_ns, sources, mask);
                    let link_ns = entries::<V>(&link_cost_ns, links, mask);
                    let cost_ns = (link_ns - unpack::<V>(&mut times, mask)).max(V::splat(0));
                    clock.max(time + cost_ns).store(&mut bundle.clock, mask);
                    causes.push(Cause {
                        time_ns: time.lanes().0,
                        rank: at_sources::<V::Narrow>(&slots.ranks, sources, mask).lanes().0,
                        link: V::Narrow::unpack(links, mask).lanes().0,
                        mask,
                    });
                }
                _ => {
                    let (piece_ns, class) =
                        (unpack::<V>(&mut times, mask), wiring.classes[operand as usize]);
                    let (pieces, start_ns) =
                        (V::Narrow::load(&bundle.pieces, Mask::MAX), waited.take());
                    let mut long = V::splat(LONG_CALL_NS).less(piece_ns, mask);
                    if let Some(start_ns) = start_ns.filter(|_| is_call(class.kind)) {
                        let heads = V::Narrow::look_up_few(&index.heads, pieces, mask);
                        let (mut actions, mut own_ns) = (heads.lanes(), piece_ns.lanes());
                        let divided = heads.less(V::Narrow::splat(0), mask);
                        for lane in lanes_of(divided) {
                            events.clear();
                            self.pieces.events((actions.0[lane], own_ns.0[lane]), &mut events)?;
                            (actions.0[lane], own_ns.0[lane]) = (events[0].0 as i32, events[0].1);
                        }
                        self.sink.add(&Calls {
                            bundle: at,
                            mask,
                            region: class.region,
                            phases: &bundle.phases.0,
                            actions: &actions.0,
                            start_ns: &start_ns.0,
                            end_ns: &(clock + V::load(&own_ns, mask)).lanes().0,
                            quiet_ns: None,
                            causes: &causes,
                        });
                        long &= divided;
                    }
                    if long != 0 && is_call(class.kind) {
                        let lanes = (long, start_ns.is_some());
                        self.long_calls((at, bundle, class.region), lanes, &piece_ns.lanes())?;
                    }
                    (clock + piece_ns).store(&mut bundle.clock, mask);
                    (pieces + V::Narrow::splat(1)).store(&mut bundle.pieces, mask);
                }
            }
        }
        (*times == PADDING).then_some(()).ok_or(DAMAGED)
    }
}
