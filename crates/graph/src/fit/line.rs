//! Fits L and G to the flights of messages of several sizes.
//!
//! Both are fitted only if two sizes differ by more than their scatter. One size tells one of them,
//! given the other's default.

use ripplecast_tile::LogGps;

use super::{ENOUGH, misfit};
use crate::table::{Keyed, Table};

/// A message that takes longer to start arriving was waiting for something else.
const MAX_LATENCY_NS: f64 = 1e8;
/// A megabyte a second.
const MAX_PER_BYTE_NS: f64 = 1000.;

/// The time from a post until it took effect.
#[derive(Clone, Copy, Debug)]
pub(super) struct Point {
    pub crossings: i64,
    pub bytes: u64,
    pub flight_ns: f64,
}

impl Point {
    /// Equal for points that cross the wire as often, and are within half an octave in size.
    pub fn class(&self) -> (u32, i64) {
        (u128::from(self.bytes.max(1)).pow(2).ilog2(), self.crossings)
    }
}

impl Keyed for (u32, i64) {
    fn key(&self) -> u64 {
        u64::from(self.0) ^ (self.1 as u64) << 8
    }
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) struct Line {
    pub overhead_ns: f64,
    /// Below zero if a message can arrive before the call that sends it has returned.
    pub latency_ns: f64,
    pub per_byte_ns: f64,
    pub fits_latency: bool,
    pub fits_per_byte: bool,
}

/// Messages of about one size.
struct Class {
    /// The one at their lower quartile.
    usual: Point,
    scatter_ns: f64,
    weight: f64,
}

impl Line {
    pub fn of(path: &LogGps) -> Self {
        Self {
            overhead_ns: path.overhead_ns as f64,
            latency_ns: path.latency_ns as f64,
            per_byte_ns: path.per_byte_fs as f64 / 1e6,
            fits_latency: false,
            fits_per_byte: false,
        }
    }

    pub fn applied_to(&self, path: LogGps) -> LogGps {
        let overhead_ns = (self.overhead_ns + self.latency_ns.min(0.)).round() as i64;
        LogGps {
            latency_ns: self.latency_ns.max(0.).round() as i64,
            overhead_ns,
            gap_ns: path.gap_ns.min(overhead_ns),
            per_byte_fs: (self.per_byte_ns * 1e6).round() as i64,
            ..path
        }
    }

    pub fn transfer_ns(&self, bytes: u64) -> f64 {
        bytes.saturating_sub(1) as f64 * self.per_byte_ns
    }

    pub fn cost_ns(&self, point: &Point) -> f64 {
        self.cost_of_ns(point.crossings as f64, point.bytes.saturating_sub(1) as f64)
    }

    /// The same for so many crossings, and so many bytes after the first.
    #[inline(always)]
    pub fn cost_of_ns(&self, crossings: f64, charged: f64) -> f64 {
        self.overhead_ns + crossings * self.latency_ns + charged * self.per_byte_ns
    }

    pub fn mean_error(&self, points: &[Point]) -> f64 {
        let errors = points.iter().map(|point| misfit(self.cost_ns(point), point.flight_ns));
        errors.sum::<f64>() / points.len().max(1) as f64
    }

    /// The best line for `points`. This one serves to compare the sizes within a class.
    pub fn refit(&self, points: &[Point], default: Self) -> Self {
        let classes = self.classes(points);
        let error = |line: &Self| -> f64 {
            let of = |it: &Class| misfit(line.cost_ns(&it.usual), it.usual.flight_ns);
            classes.iter().map(|class| class.weight * of(class)).sum()
        };
        let best = |lines: Vec<Self>| {
            let rated =
                lines.into_iter().filter(Self::is_possible).map(|line| (error(&line), line));
            rated.min_by(|a, b| a.0.total_cmp(&b.0)).map(|(_, line)| line)
        };
        let pairs = classes.iter().flat_map(|a| classes.iter().map(move |b| (a, b)));
        let both =
            best(pairs.filter_map(|(small, large)| default.through_both(small, large)).collect());
        let one = best(classes.iter().map(|class| default.through(&class.usual)).collect());
        match (both, one) {
            // Two odd classes must not overrule all the others.
            (Some(both), Some(one)) if error(&both) > 2. * error(&one) + 1e-6 => one,
            _ => both.or(one).unwrap_or(default),
        }
    }

    fn is_possible(&self) -> bool {
        (-self.overhead_ns..=MAX_LATENCY_NS).contains(&self.latency_ns)
            && (0.0..=MAX_PER_BYTE_NS).contains(&self.per_byte_ns)
    }

    fn classes(&self, points: &[Point]) -> Vec<Class> {
        // An excess, in bits that are in its order, above the index of its point.
        let (mut names, mut classes) = (Table::default(), Vec::<Vec<u128>>::new());
        let flip = |bits: u64| bits ^ ((bits as i64 >> 63) as u64 >> 1);
        for (index, point) in (0..).zip(points) {
            let excess = flip((point.flight_ns - self.cost_ns(point)).to_bits()) ^ 1 << 63;
            let class = names.number(point.class()) as usize;
            if class == classes.len() {
                classes.push(Vec::new());
            }
            classes[class].push(u128::from(excess) << 64 | index);
        }
        let mut classes: Vec<_> =
            names.items.into_iter().zip(classes).filter(|it| it.1.len() >= ENOUGH).collect();
        classes.sort_unstable_by_key(|&(class, _)| class);
        let excess_ns = |member: u128| f64::from_bits(flip((member >> 64) as u64 ^ 1 << 63));
        let class = |(_, mut members): (_, Vec<u128>)| {
            let count = members.len();
            let (lower, &mut quartile, _) = members.select_nth_unstable(count / 4);
            let scatter_ns =
                excess_ns(quartile) - excess_ns(*lower.select_nth_unstable(count / 20).1);
            let usual = quartile as u64 as usize;
            Class { usual: points[usual], scatter_ns, weight: (count as f64).sqrt() }
        };
        classes.into_iter().map(class).collect()
    }

    fn through_both(self, small: &Class, large: &Class) -> Option<Self> {
        let (a, b) = (small.usual, large.usual);
        let terms = |point: Point| {
            let bytes = point.bytes.saturating_sub(1) as f64;
            (point.crossings as f64, bytes, point.flight_ns - self.overhead_ns)
        };
        let ((ka, na, ta), (kb, nb, tb)) = (terms(a), terms(b));
        let determinant = ka * nb - kb * na;
        let latency_ns = (ta * nb - tb * na) / determinant;
        let per_byte_ns = (ka * tb - kb * ta) / determinant;
        let line =
            Self { latency_ns, per_byte_ns, fits_latency: true, fits_per_byte: true, ..self };
        let sizes_differ = nb >= 1.5 * na + 256. && determinant.abs() >= 0.3 * ka * nb;
        let shows_bytes = (nb - na) * per_byte_ns > small.scatter_ns + large.scatter_ns;
        let shows_latency = a.flight_ns - line.transfer_ns(a.bytes) > small.scatter_ns;
        (sizes_differ && shows_bytes && shows_latency).then_some(line)
    }

    /// Fits the parameter that would be most of this message's cost, and keeps the other as far as
    /// the flight leaves room for it.
    fn through(self, point: &Point) -> Self {
        let (crossings, transfer_ns) = (point.crossings as f64, self.transfer_ns(point.bytes));
        let (fixed_ns, flight_ns) = (self.cost_ns(point) - transfer_ns, point.flight_ns);
        let fits_per_byte = transfer_ns > fixed_ns;
        let kept_ns = fixed_ns.min(transfer_ns).min(flight_ns / 2.);
        let fixed_ns = if fits_per_byte { kept_ns } else { flight_ns - kept_ns };
        let per_byte_ns = match point.bytes {
            0 | 1 => self.per_byte_ns,
            bytes => (flight_ns - fixed_ns) / (bytes - 1) as f64,
        };
        let latency_ns = (fixed_ns - self.overhead_ns) / crossings;
        Self { latency_ns, per_byte_ns, fits_latency: !fits_per_byte, fits_per_byte, ..self }
    }
}
