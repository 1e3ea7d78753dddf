//! Some calls of one chunk, in columns. What they have in common is listed once.

use std::ops::Range;

use ripplecast_trace::{Nanos, Op, RegionKey, Step};
use serde::{Deserialize, Serialize};

use super::{Doubt, Route, Vain};
use crate::table::{Keyed, Table, op_key};

#[derive(Clone, Copy, Debug)]
pub(crate) struct Half {
    /// An index into [`Batch::routes`].
    pub route: u32,
    /// Its place on its channel.
    pub number: u32,
    /// No call waits for it: its request is cancelled, freed or never ended.
    pub detached: bool,
    /// A matched probe whose message is received later. It takes that receive's place.
    pub(super) claimed: bool,
    /// A receive that the rank let go of, perhaps after trying to cancel it.
    pub(super) freed: bool,
    /// It changes nothing, and will be taken out of its batch.
    pub(super) is_vain: bool,
}

impl Half {
    #[inline(always)]
    pub(super) fn new(route: u32) -> Self {
        Self { route, number: 0, detached: false, claimed: false, freed: false, is_vain: false }
    }
}

/// All of a call but its times and its step.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Kind {
    pub op: Op,
    pub region: RegionKey,
    pub events: u32,
    pub opens: u32,
    pub closes: u32,
    /// How long its parts say that the rank was not running.
    pub off_cpu_us: u32,
    /// Whether any half that it closes is not a send.
    pub receives: bool,
    pub doubt: Doubt,
    pub vain: Vain,
}

impl Keyed for Kind {
    #[inline]
    fn key(&self) -> u64 {
        self.region.0
            ^ op_key(self.op)
            ^ u64::from(self.closes) << 4
            ^ u64::from(self.opens) << 16
            ^ u64::from(self.events ^ self.off_cpu_us) << 28
            ^ self.doubt.device.map_or(0, |work| work.busy_ns)
            ^ self.doubt.idle_ns.unwrap_or(0) as u64
            ^ self.doubt.file.and_then(|file| file.since_test_ns).unwrap_or(0) as u64
    }
}

/// An event, or a polling loop.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Call {
    pub start_ns: i64,
    pub end_ns: i64,
    pub step: Step,
    pub kind: Kind,
}

/// The calls' halves and closes follow each other in order.
#[derive(Debug, Default)]
pub(crate) struct Batch {
    /// For each call, an index into `kinds`.
    pub kind: Vec<u32>,
    pub start: Vec<Nanos>,
    pub end: Vec<Nanos>,
    pub step: Vec<Step>,
    pub halves: Vec<Half>,
    /// Ordinals, which count all the halves of the rank.
    pub closes: Vec<u32>,
    /// These two only grow, until a batch begins a chunk.
    pub kinds: Table<Kind>,
    pub routes: Vec<Route>,
    pub first_ordinal: u32,
    pub begins_chunk: bool,
    /// Whether any half is vain.
    pub(super) has_vain: bool,
}

impl Batch {
    #[inline]
    pub fn call(&self, index: usize) -> Call {
        let (start_ns, end_ns, step) = (self.start[index].0, self.end[index].0, self.step[index]);
        Call { start_ns, end_ns, step, kind: self.kinds.items[self.kind[index] as usize] }
    }

    /// Divides some calls into the runs that have one step each.
    pub fn steps(&self, mut calls: Range<usize>) -> impl Iterator<Item = (Step, Range<usize>)> {
        std::iter::from_fn(move || {
            let (rest, first) = (&self.step[calls.clone()], calls.start);
            let step = *rest.first()?;
            // A step's calls stand together, but calls outside the steps lie on both sides of them.
            calls.start += match step {
                Step::NONE => rest.iter().take_while(|&&other| other == step).count(),
                _ if rest.last() == Some(&step) => rest.len(),
                _ => {
                    // Most steps are short, and a search of all the rest would leave the cache.
                    let mut reach = 16;
                    while rest.get(reach) == Some(&step) {
                        reach *= 2;
                    }
                    rest[..reach.min(rest.len())].partition_point(|&other| other == step)
                }
            };
            Some((step, first..calls.start))
        })
    }

    pub(super) fn push(&mut self, call: &Call) {
        self.kind.push(self.kinds.number(call.kind));
        self.start.push(Nanos(call.start_ns));
        self.end.push(Nanos(call.end_ns));
        self.step.push(call.step);
    }

    pub(super) fn push_front(&mut self, call: &Call) {
        self.kind.insert(0, self.kinds.number(call.kind));
        self.start.insert(0, Nanos(call.start_ns));
        self.end.insert(0, Nanos(call.end_ns));
        self.step.insert(0, call.step);
    }

    /// Takes the last call, which must have no halves.
    pub(super) fn pop(&mut self) -> Call {
        let call = self.call(self.kind.len() - 1);
        _ = (self.kind.pop(), self.start.pop(), self.end.pop(), self.step.pop());
        call
    }

    /// Leaves room for as many. What it gives has nothing but the calls' columns.
    pub(super) fn take_calls(&mut self) -> Self {
        fn take<T>(column: &mut Vec<T>) -> Vec<T> {
            std::mem::replace(column, Vec::with_capacity(column.len()))
        }
        let (kind, step) = (take(&mut self.kind), take(&mut self.step));
        Self {
            kind,
            step,
            start: take(&mut self.start),
            end: take(&mut self.end),
            ..Self::default()
        }
    }

    pub(super) fn copy_calls(&mut self, from: &Self, calls: Range<usize>) {
        self.kind.extend_from_slice(&from.kind[calls.clone()]);
        self.start.extend_from_slice(&from.start[calls.clone()]);
        self.end.extend_from_slice(&from.end[calls.clone()]);
        self.step.extend_from_slice(&from.step[calls]);
    }

    pub(super) fn clear_calls(&mut self) {
        self.kind.clear();
        self.start.clear();
        self.end.clear();
        self.step.clear();
    }
}
