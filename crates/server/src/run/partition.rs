//! The thread that drives one partition: it feeds it tiles and frames, and posts what comes out.
//!
//! A server may have more of these than cores. Each holds one of the server's turns while it works
//! and gives it up while it waits, so that users share the cores.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use crossbeam_channel::Receiver;
use futures::TryFutureExt;
use futures::future::try_join_all;
use ripplecast_api::{ApiError, Effort};
use ripplecast_net::{FairQueue, Permit, claim};
use ripplecast_sim::{
    Baseline, Checkpoint, Frame, Keeps, Means, Output, Partition, Poll, RARITY, Read, SimError,
    Tally, Timetable,
};
use ripplecast_tile::{Part, WindowId};
use ripplecast_trace::Nanos;
use tokio::runtime::Handle;
use tokio_util::task::AbortOnDropHandle;

use super::manners::Manners;
use super::member::{Post, Shared};
use super::messages::Failure;
use super::planner::PACE_STEP;
use super::{failure, kept, record, stopping};

/// A thread lets others have its turn this often, so that runs share the cores.
const TURN: Duration = Duration::from_millis(50);
/// No partition waits for one that is alone, and two such that alternate both end late.
const LONE_TURN: Duration = Duration::from_millis(250);
/// A round trip outlasts many small windows, so tiles of so many are asked for ahead, as long as
/// they have no more events than this between them, or fewer with detail. The next always is.
const AHEAD_WINDOWS: usize = 32;
const AHEAD_EVENTS: u64 = 4_000_000;

pub(super) enum Mail {
    Frame(Frame),
    /// A frame from another server. The network's threads leave the decoding to this one.
    Encoded(Bytes),
    Stop,
}

type Tiles = Result<Vec<Bytes>, ApiError>;
type Ahead = BTreeMap<WindowId, AbortOnDropHandle<Tiles>>;

pub(super) struct Driver<'a> {
    pub shared: &'a Shared,
    pub post: &'a Post,
    pub index: u32,
    pub inbox: Receiver<Mail>,
    pub runtime: Handle,
    pub turns: &'a FairQueue,
}

/// A stopwatch that books each lap to one kind of time.
struct Laps(Instant);

impl Laps {
    fn book(&mut self, to: &mut Nanos) {
        let now = Instant::now();
        *to += Nanos((now - std::mem::replace(&mut self.0, now)).as_nanos() as i64);
    }
}

impl Driver<'_> {
    /// With the `recorded` run's tally and baseline, it simulates only what differs from that.
    pub fn run(
        &self,
        start: Option<&Checkpoint>,
        recorded: Option<(Tally, Baseline)>,
    ) -> Result<(Output, Effort), Failure> {
        let Shared { assignment, model, task, server, graph, unpacked } = self.shared;
        let (mut effort, mut laps) = (Effort::default(), Laps(Instant::now()));
        let (mut manners, is_alone) = (Manners::new(), task.partitions() == 1);
        if is_alone && !assignment.terms.is_small {
            manners.step_back();
        }
        let mut turn = Some((self.take_turn(), Instant::now()));
        laps.book(&mut effort.queued_ns);
        let mut partition = match recorded {
            _ if let Some(shapes) = assignment.shapes.clone() => {
                let means = match (recorded, unpacked) {
                    (Some((tally, baseline)), _) => Means::Difference(tally, baseline),
                    (None, Some(own)) => Means::Sweep(own.slab.clone()),
                    (None, None) => Means::Engine,
                };
                ripplecast_sim::trial(
                    model,
                    (task.windows.clone(), start),
                    (means, task.keeps),
                    shapes,
                )?
            }
            Some(recorded) => {
                ripplecast_sim::difference(model, (task.windows.clone(), start), recorded, RARITY)?
            }
            None if task.keeps == Keeps::Timetables => {
                let cores = server.control.catalogue().workers().map(|member| member.cores).sum();
                ripplecast_sim::timetables(model, task.windows.clone(), cores)?
            }
            None => ripplecast_sim::partition(model, task, self.index, start)?,
        };
        let mut workspace = kept::take_workspace(server, graph, (task, self.index));
        partition.swap_workspace(&mut workspace);
        let (mut ahead, longest_turn) = (BTreeMap::new(), if is_alone { LONE_TURN } else { TURN });
        loop {
            if turn.as_ref().is_none_or(|(_, since)| since.elapsed() > longest_turn) {
                drop(turn.take());
                manners.step_back_if_busy(&effort);
                turn = Some((self.take_turn(), Instant::now()));
                laps.book(&mut effort.queued_ns);
            }
            self.inbox.try_iter().try_for_each(|mail| take(&mut *partition, mail))?;
            let poll = partition.advance()?;
            self.send(&mut *partition, false, &mut effort)?;
            while let Some((window, state)) = partition.poll_checkpoint() {
                if assignment.is_timeline {
                    // A checkpoint only saves a query time, so a full disk is no reason to stop.
                    let key = assignment.id.checkpoint_key(window, self.index);
                    server
                        .store
                        .cache()
                        .put(assignment.terms.owner, key, &record::encode(&state))
                        .ok();
                }
            }
            laps.book(&mut effort.work_ns);
            match poll {
                Poll::Worked => {}
                Poll::Needs(reads) => {
                    let tiles = match self.local_tiles(&reads, &ahead) {
                        Some(tiles) => tiles,
                        None => {
                            turn = None;
                            self.fetch(reads, &mut ahead)?
                        }
                    };
                    effort.tile_bytes += tiles.iter().map(|tile| tile.len() as u64).sum::<u64>();
                    laps.book(&mut effort.reading_ns);
                    partition.handle_tiles(tiles)?;
                }
                Poll::Idle if is_alone => {
                    return Err(failure(SimError::Inconsistent("the graph has a cycle")).into());
                }
                Poll::Idle => {
                    // Data that is about to come would make a null needless.
                    if !manners.spin(|| !self.inbox.is_empty()) {
                        self.send(&mut *partition, true, &mut effort)?;
                        turn = None;
                        let mail = self.inbox.recv_timeout(assignment.timeout);
                        take(&mut *partition, mail.or(Err(unheard()))?)?;
                    }
                    laps.book(&mut effort.waiting_ns);
                }
                Poll::Done => {
                    unpacked.iter().for_each(|own| own.settle());
                    partition.swap_workspace(&mut workspace);
                    kept::keep_workspace(server, graph, (task, self.index), workspace);
                    let output = match assignment.has_totals {
                        true => partition.finish(),
                        false => partition.finish_without_totals(),
                    };
                    effort.frames += u64::from(unpacked.is_some() && output.end.is_some());
                    laps.book(&mut effort.work_ns);
                    return Ok((output, effort));
                }
            }
        }
    }

    fn take_turn(&self) -> Permit {
        stopping::wait(&self.runtime, self.turns.acquire(1))
    }

    fn send(
        &self,
        partition: &mut dyn Partition,
        nulls: bool,
        effort: &mut Effort,
    ) -> Result<(), Failure> {
        for (to, frame) in partition.poll_frames(nulls) {
            effort.frames += 1;
            effort.frame_bytes += self.post.send(to, frame)?;
        }
        Ok(())
    }

    fn local_tiles(&self, reads: &[Read], ahead: &Ahead) -> Option<Vec<Bytes>> {
        let Shared { server, graph, model, .. } = self.shared;
        let local = |read: &Read| {
            let end = model.end_without_detail(read);
            (!ahead.contains_key(&read.window)).then(|| kept::tiles(server, graph, read, end))?
        };
        Some(reads.iter().map(local).collect::<Option<Vec<_>>>()?.concat())
    }

    /// Gets tiles from other servers. If it knows which it needs of the next windows, it asks for
    /// those meanwhile.
    fn fetch(&self, reads: Vec<Read>, ahead: &mut Ahead) -> Tiles {
        let Shared { server, graph, task, model, assignment, .. } = self.shared;
        let window = reads[0].window;
        let ask = |reads: Vec<Read>| {
            let (server, graph) = (Arc::clone(server), Arc::clone(graph));
            let all = async move {
                try_join_all(reads.iter().map(|read| graph.fetch_or_yield(&server, read))).await
            };
            AbortOnDropHandle::new(
                self.runtime.spawn(claim::inherit(all).map_ok(|parts| parts.concat())),
            )
        };
        let tiles = ahead.remove(&window).unwrap_or_else(|| ask(reads));
        let has_sleepers = !assignment.recorded.is_empty()
            || task.keeps == Keeps::Timetables && Timetable::is_local(model);
        let (most, mut events) = (if has_sleepers { 0 } else { AHEAD_WINDOWS }, 0);
        for next in (window.0 + 1..task.windows.end).take(most).map(WindowId) {
            let reads = task.reads(model, next, self.index);
            let weight =
                if reads.iter().all(|it| it.part == Part::Program) { 1 } else { PACE_STEP };
            events += weight * graph.plan.windows[next.index()].events;
            if events > AHEAD_EVENTS && next.0 > window.0 + 1 {
                break;
            }
            ahead.entry(next).or_insert_with(|| ask(reads));
        }
        stopping::wait(&self.runtime, tiles).map_err(ApiError::unavailable)?
    }
}

fn take(partition: &mut dyn Partition, mail: Mail) -> Result<(), Failure> {
    match mail {
        Mail::Frame(frame) => Ok(partition.handle_frame(frame).map_err(failure)?),
        Mail::Encoded(bytes) => take(partition, Mail::Frame(record::decode(&bytes)?)),
        Mail::Stop => Err(stopping::given_up().into()),
    }
}

fn unheard() -> ApiError {
    ApiError::unavailable("a partition heard nothing from its peers")
}
