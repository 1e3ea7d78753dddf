//! Follows what a rank keeps open from window to window, so that slices can repeat it.

use ripplecast_trace::Op;

use super::pattern::{Kind, Part};
use super::times::{Head, Lingering, OpenHalf};
use super::{Draft, Tables};

/// More open halves than this are not repeated in every slice. A longer warm-up finds them.
const MAX_LINGERING: usize = 256;

/// What was open when the last window ended.
#[derive(Default)]
pub(super) struct Open {
    /// Ascending by ordinal.
    halves: Vec<OpenHalf>,
    /// The kind and the start of the call that the rank was in, and the ordinals that it closes.
    call: Option<(Kind, i64)>,
    closes: Vec<u32>,
    is_closed: Vec<bool>,
}

impl Open {
    pub fn clear(&mut self) {
        self.halves.clear();
        self.closes.clear();
        self.call = None;
    }

    /// Takes the part that was just drafted. If the window ends inside a call, `inside_until_ns` is its end.
    pub fn follow(
        &mut self,
        rank: u32,
        (head, part): (&Head, &Part),
        inside_until_ns: Option<i64>,
        tables: &Tables,
        draft: &mut Draft,
    ) {
        let was_at_rest = self.halves.is_empty() && self.call.is_none();
        if was_at_rest && inside_until_ns.is_none() && part.halves == part.closes {
            return;
        }
        let last = |column: &[u32], count: u32| column.len() - count as usize;
        let (pattern, times) = (&draft.pattern, &draft.times);
        let (first_call, first_half) =
            (last(&pattern.kind, part.calls), last(&pattern.side, part.halves));
        let closes = pattern.close[last(&pattern.close, part.closes)..].iter();
        self.closes.extend(closes.map(|close| close.wrapping_add(head.first_ordinal)));
        self.call = inside_until_ns.and_then(|end_ns| match pattern.kind[first_call..].last() {
            Some(&kind) => Some((tables.kind(kind), end_ns - times.lengths.took_ns.last()?)),
            None => self.call,
        });
        let finished = self.closes.len() - self.call.map_or(0, |(kind, _)| kind.closes as usize);
        self.is_closed.clear();
        self.is_closed.resize(part.halves as usize, false);
        let mut older = Vec::new();
        for ordinal in self.closes.drain(..finished) {
            match ordinal.checked_sub(head.first_ordinal) {
                Some(index) => self.is_closed[index as usize] = true,
                None => older.push(ordinal),
            }
        }
        if !older.is_empty() {
            older.sort_unstable();
            self.halves.retain(|half| older.binary_search(&half.ordinal).is_err());
        }
        let spanning = self.call.filter(|_| part.calls == 0);
        let lingers = spanning.is_some() || (1..=MAX_LINGERING).contains(&self.halves.len());
        let lingering = lingers.then(|| Lingering {
            rank,
            halves: self.halves.clone(),
            call: spanning.map(|(kind, start_ns)| (kind, start_ns, self.closes.clone())),
        });

        let (mut start_ns, mut worked_in, mut half) = (head.previous_end_ns, part.worked_in, 0);
        let until = self.is_closed.iter().rposition(|is_closed| !is_closed).map_or(0, |at| at + 1);
        for call in first_call..pattern.kind.len() {
            if half >= until {
                break;
            }
            let Kind { op, region, opens, .. } = tables.kind(pattern.kind[call]);
            start_ns += times.lengths.gap_ns[call];
            worked_in = if op == Op::Compute { Some(region) } else { worked_in };
            for index in (half..half + opens as usize).filter(|&index| !self.is_closed[index]) {
                let (side, number) = (
                    tables.side(pattern.side[first_half + index]),
                    times.numbers[first_half + index],
                );
                let (ordinal, origin) =
                    (head.first_ordinal + index as u32, worked_in.unwrap_or(region));
                if !side.label.detached {
                    self.halves.push(OpenHalf { side, number, ordinal, start_ns, origin });
                }
            }
            (start_ns, half) = (start_ns + times.lengths.took_ns[call], half + opens as usize);
        }
        draft.times.lingering.extend(lingering);
    }
}
