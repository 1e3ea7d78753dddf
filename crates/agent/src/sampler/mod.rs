//! Finds where a rank is during a long compute block, without its knowing.
//!
//! No signal is sent and no thread is stopped. The kernel tells where a blocked thread is, and copies
//! a running one's registers at a timer's interrupt. Where a host allows neither, there are no samples.

mod capture;
mod code;
mod modules;
mod unwind;

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;
use std::sync::mpsc::{Receiver, SyncSender, channel, sync_channel};

use ripplecast_trace::Nanos;

use self::capture::Target;
pub use self::capture::{Blocked, State};
pub use self::modules::{Mapping, Modules};
pub use self::unwind::{Frame, Unwinder};
use crate::libraries::Library;
use crate::loaded;
use crate::process::now;
use crate::symbols::Symbols;

/// Samples are this far apart, or a share of the time that the block has lasted.
const LEAST_GAP: Nanos = Nanos(35_000_000);
const GAPS_IN_BLOCK: i64 = 16;
const FEWEST_SAMPLES: usize = 3;
const MOST_KEPT: usize = 1024;
/// A call is sampled once it has lasted so long, and then whenever its age has doubled.
const LONG_CALL: Nanos = Nanos(500_000_000);

pub struct Sampler {
    wake: SyncSender<()>,
    arriving: Receiver<Sample>,
    samples: VecDeque<Sample>,
    /// When the current block was first seen, and when its next sample is due.
    block: Option<(Nanos, Nanos)>,
    /// When a call was last sampled, and when the thread was last seen to be in none.
    call_sampled: Nanos,
    outside_calls: Nanos,
}

struct Sample {
    at: Nanos,
    /// Outermost first.
    frames: Vec<Frame>,
    /// When it was begun, if it has the whole stack and that has no frame of the recorder's.
    outside_calls: Option<Nanos>,
}

impl Sampler {
    pub const SHORTEST_BLOCK: Nanos = Nanos(LEAST_GAP.0 * FEWEST_SAMPLES as i64);

    pub fn start(process: u32, thread: u32) -> Self {
        let ((wake, woken), (taken, arriving)) = (sync_channel(1), channel());
        // Reading another process's memory and files may block.
        crate::expendable::spawn(move || {
            let (mut tools, mut symbols) = (None, Symbols::default());
            // By file. One that cannot be read may be the recorder.
            let mut are_recorders = BTreeMap::new();
            for () in woken {
                let (target, unwinder) = tools
                    .get_or_insert_with(|| (Target::open(process, thread), Unwinder::new(process)));
                let began = now();
                if let Some(state) = target.capture() {
                    unwinder.modules.review(Vec::new());
                    let (at, (frames, is_whole)) = (now(), unwinder.unwind(&state));
                    let is_recorders = |Frame { file, .. }: &Frame| {
                        let read = || {
                            Some(
                                Library::of(loaded::path_of(file), Some(symbols.elf(file)?))
                                    == Some(Library::Recorder),
                            )
                        };
                        *are_recorders
                            .entry(file.clone())
                            .or_insert_with(|| loaded::reading(read).flatten().unwrap_or(true))
                    };
                    let outside_calls =
                        (is_whole && !frames.iter().any(is_recorders)).then_some(began);
                    let _ = taken.send(Sample { at, frames, outside_calls });
                }
            }
        });
        let [call_sampled, outside_calls] = [Nanos::ZERO; 2];
        Self { wake, arriving, samples: VecDeque::new(), block: None, call_sampled, outside_calls }
    }

    /// Whether the thread has jumped out of the call that its slot has shown `since` then, as from an error
    /// handler. The library itself learns that only at the thread's next call.
    pub fn has_left_call(&mut self, now: Nanos, since: Nanos) -> bool {
        if now - self.call_sampled.max(since) >= LONG_CALL.max(self.call_sampled - since) {
            self.call_sampled = now;
            let _ = self.wake.try_send(());
        }
        self.outside_calls >= since + LONG_CALL
    }

    /// `is_in_block` says that the rank has been outside MPI ever since the last look.
    pub fn look(&mut self, now: Nanos, is_in_block: bool) {
        self.samples.extend(self.arriving.try_iter());
        self.outside_calls =
            self.samples.back().and_then(|it| it.outside_calls).unwrap_or(self.outside_calls);
        self.samples.drain(..self.samples.len().saturating_sub(MOST_KEPT));
        self.block = is_in_block.then(|| self.block.unwrap_or((now, now + Nanos(1))));
        if let Some((began, due)) = self.block.as_mut().filter(|(_, due)| now >= *due) {
            *due = now + LEAST_GAP.max(Nanos((now - *began).0 / GAPS_IN_BLOCK));
            let _ = self.wake.try_send(());
        }
    }

    /// The frames that the rank had for most of a span, innermost first.
    pub fn usual_stack(&self, span: Range<Nanos>) -> Vec<Frame> {
        let (mut last, mut weighed) = (span.start, Vec::new());
        for sample in self.samples.iter().filter(|sample| span.contains(&sample.at)) {
            weighed.push((
                &sample.frames[..],
                (sample.at - std::mem::replace(&mut last, sample.at)).0,
            ));
        }
        if weighed.len() < FEWEST_SAMPLES { Vec::new() } else { majority(weighed) }
    }
}

/// Goes inwards for as long as over half of the weight is in one function, and takes its commonest address.
fn majority(mut stacks: Vec<(&[Frame], i64)>) -> Vec<Frame> {
    let (total, mut path) = (stacks.iter().map(|it| it.1).sum::<i64>(), Vec::new());
    for depth in 0.. {
        let heaviest = |stacks: &[(&[Frame], i64)], key: fn(&Frame) -> u64| {
            let mut sums = BTreeMap::<_, (Frame, i64)>::new();
            for (frame, weight) in stacks.iter().filter_map(|it| Some((it.0.get(depth)?, it.1))) {
                sums.entry((key(frame), frame.file.clone())).or_insert((frame.clone(), 0)).1 +=
                    weight;
            }
            sums.into_values().max_by_key(|sum| sum.1)
        };
        let Some((most, _)) = heaviest(&stacks, |it| it.function).filter(|it| 2 * it.1 > total)
        else {
            break;
        };
        stacks.retain(|it| {
            it.0.get(depth)
                .is_some_and(|frame| frame.function == most.function && frame.file == most.file)
        });
        path.extend(heaviest(&stacks, |it| it.address).map(|it| it.0));
    }
    path.reverse();
    path
}

#[test]
fn the_usual_stack_goes_only_as_deep_as_most_samples_agree() {
    let stack = |addresses: &[u64]| {
        Vec::from_iter(addresses.iter().map(|&address| Frame {
            file: "a".into(),
            function: address / 10,
            entry: 0,
            address,
        }))
    };
    let all = [stack(&[11, 21, 31]), stack(&[11, 22, 41]), stack(&[11, 22]), stack(&[12, 51])];
    assert_eq!(majority(all.iter().map(|frames| (&frames[..], 1)).collect()), stack(&[22, 11]));
    assert_eq!(
        majority(all.iter().map(Vec::as_slice).zip([1, 1, 1, 4]).collect()),
        stack(&[51, 12])
    );
}
