//! A [`Timetable`], as it is sent and looked up.

use std::ops::Range;

use bytes::Bytes;
use ripplecast_trace::Nanos;
use serde::{Deserialize, Serialize};

use super::deadlines::Piece;

/// When some windows between two cuts end, for nearly every time at which they can start.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Timetable {
    pub windows: Range<u32>,
    /// About the share of starts that it lacks.
    pub unknown: f32,
    /// By variant: the period, and the deadlines of the start. Each piece is given by how it differs from the last.
    variants: Vec<(i64, Bytes)>,
}

const BEFORE_ALL: Piece = Piece { from_ns: 0, to_ns: 0, first_ns: 0, rises: false };

impl Timetable {
    pub(super) fn new(windows: Range<u32>) -> Self {
        Self { windows, unknown: 0., variants: Vec::new() }
    }

    /// One that lacks every start.
    pub fn unknown(windows: Range<u32>) -> Self {
        Self { unknown: 1., ..Self::new(windows) }
    }

    /// Takes those of the next variant.
    pub(super) fn push(&mut self, period_ns: i64, deadlines: &[Piece]) {
        let (mut bytes, mut last, mut known_ns) = (Vec::new(), &BEFORE_ALL, 0);
        for own @ Piece { from_ns, to_ns, first_ns, rises } in deadlines {
            let size = ((to_ns - from_ns) as u64) << 1 | u64::from(*rises);
            let fields = (from_ns - last.to_ns, size, first_ns - last.at(last.to_ns));
            bytes = postcard::to_extend(&fields, bytes).expect("numbers serialise");
            (last, known_ns) = (own, known_ns + to_ns - from_ns);
        }
        self.unknown = (self.unknown + (period_ns - known_ns) as f32 / period_ns as f32).min(1.);
        self.variants.push((period_ns, bytes.into()));
    }

    /// About what it takes in memory.
    pub fn bytes(&self) -> usize {
        size_of::<Self>()
            + self.variants.iter().map(|own| size_of_val(own) + own.1.len()).sum::<usize>()
    }

    /// The time of the last cut in each variant, given that of the first.
    pub fn ends(&self, starts: &[Nanos]) -> Option<Vec<Nanos>> {
        (self.variants.len() == starts.len()).then_some(())?;
        let each = self.variants.iter().zip(starts);
        each.map(|((period_ns, bytes), start)| end_ns(*period_ns, bytes, start.0).map(Nanos))
            .collect()
    }
}

fn pieces(mut bytes: &[u8]) -> impl Iterator<Item = Piece> {
    let next = move |last: &Piece| {
        let ((gap_ns, size, rise_ns), rest) =
            postcard::take_from_bytes::<(i64, u64, i64)>(bytes).ok()?;
        let (from_ns, first_ns) = (last.to_ns + gap_ns, last.at(last.to_ns) + rise_ns);
        bytes = rest;
        Some(Piece { from_ns, to_ns: from_ns + (size >> 1) as i64, first_ns, rises: size & 1 == 1 })
    };
    std::iter::successors(Some(BEFORE_ALL), next).skip(1)
}

/// The first end whose deadline a start meets.
fn end_ns(period_ns: i64, bytes: &[u8], start_ns: i64) -> Option<i64> {
    let first = pieces(bytes).next()?;
    let laps_ns = (start_ns - first.first_ns - 1).div_euclid(period_ns) * period_ns;
    let (start_ns, mut known_ns) = (start_ns - laps_ns, first.from_ns);
    let [from_ns, to_ns, first_ns] =
        [first.from_ns, first.to_ns, first.first_ns].map(|ns| ns + period_ns);
    for own in pieces(bytes).chain([Piece { from_ns, to_ns, first_ns, ..first }]) {
        if own.last_ns() >= start_ns {
            let into_ns = (start_ns - own.first_ns).max(0);
            return (into_ns > 0 || own.from_ns == known_ns)
                .then_some(laps_ns + own.from_ns + into_ns);
        }
        known_ns = own.to_ns;
    }
    None
}
