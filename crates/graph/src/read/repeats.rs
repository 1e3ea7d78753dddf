//! Copies what a loop's earlier rounds did, instead of following its requests again.
//!
//! A rank *rests* where it has no request open. From there, the same shapes open and close the same
//! halves, whatever came before.

use super::Batch;

/// A shorter match is not worth finding its end.
const FEWEST_EVENTS: usize = 16;

/// How long the batch's columns were at a rest.
#[derive(Clone, Copy, Debug)]
struct Rest {
    events: u32,
    halves: u32,
    closes: u32,
}

#[derive(Debug, Default)]
pub(super) struct Repeats {
    rests: Vec<Rest>,
    /// By shape, the rest that it followed when it last began something new.
    after: Vec<u32>,
}

fn common_length(a: &[u32], b: &[u32]) -> usize {
    let blocks = a.as_chunks::<8>().0.iter().zip(b.as_chunks::<8>().0);
    let whole = 8 * blocks.take_while(|(a, b)| a == b).count();
    whole + a[whole..].iter().zip(&b[whole..]).take_while(|(a, b)| a == b).count()
}

impl Repeats {
    pub fn begin_batch(&mut self, shapes: usize) {
        self.rests.clear();
        self.after.clear();
        self.after.resize(shapes, u32::MAX);
    }

    /// Takes a rest before the batch's next event. Says whether it has gone on to a later one.
    #[inline]
    pub fn copy(&mut self, shapes: &[u32], batch: &mut Batch) -> bool {
        let [events, halves, closes] =
            [batch.kind.len(), batch.halves.len(), batch.closes.len()].map(|count| count as u32);
        self.rests.push(Rest { events, halves, closes });
        let (read, next) = shapes.split_at(events as usize);
        let after = &mut self.after[next[0] as usize];
        if let Some(rests @ &[from, ..]) = self.rests.get(*after as usize..) {
            let before = &read[from.events as usize..];
            let length = common_length(before, next);
            if length >= FEWEST_EVENTS.min(before.len()) {
                let last = from.events + length as u32;
                let to = rests[rests.partition_point(|rest| rest.events <= last) - 1];
                if to.events > from.events {
                    Self::append(from, to, batch);
                    return true;
                }
            }
        }
        *after = self.rests.len() as u32 - 1;
        false
    }

    fn append(from: Rest, to: Rest, batch: &mut Batch) {
        let (later_by, closes) = (batch.halves.len() as u32 - from.halves, batch.closes.len());
        batch.kind.extend_from_within(from.events as usize..to.events as usize);
        batch.halves.extend_from_within(from.halves as usize..to.halves as usize);
        batch.closes.extend_from_within(from.closes as usize..to.closes as usize);
        batch.closes[closes..].iter_mut().for_each(|ordinal| *ordinal += later_by);
    }
}
