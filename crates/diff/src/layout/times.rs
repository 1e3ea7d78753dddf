//! What a component spends in each region and step, and the same for another number of steps.

use itertools::Itertools;

use super::ranks::Ranks;
use crate::summary::{Kind, Series};

/// Times within this ratio show no trend.
const AS_LONG: f64 = 1.05;

/// The kinds of time that scale apart.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Time {
    Compute,
    Calls,
    Files,
}

impl Time {
    pub const ALL: [Self; 3] = [Self::Compute, Self::Calls, Self::Files];

    /// The one whose flag scales a kind.
    pub fn of(kind: Kind) -> Option<Self> {
        match kind {
            Kind::Compute | Kind::OffCpu => Some(Self::Compute),
            Kind::Calls | Kind::Transfers => Some(Self::Calls),
            Kind::Files => Some(Self::Files),
            Kind::Polling | Kind::Tracer => None,
        }
    }

    pub fn flag(self) -> &'static str {
        match self {
            Self::Compute => "slow-compute",
            Self::Calls => "slow-comm",
            Self::Files => "slow-io",
        }
    }

    /// The power of the number of ranks that it would go by in a perfect program.
    pub fn ideal(self) -> f64 {
        if self == Self::Calls { 0. } else { -1. }
    }
}

/// One kind of time in one region, without delays.
#[derive(Clone, Debug)]
struct Spent {
    time: Time,
    region: String,
    ns: f64,
    /// The places of its steps, each with its share. Empty if it lies evenly.
    shares: Vec<(u32, f32)>,
}

/// The compute and the file calls of the rank that has most of each, and the mean rank's other calls.
#[derive(Clone, Debug)]
pub(super) struct Times {
    all: Vec<Spent>,
    steps: usize,
}

/// How a rank's time in a series lies over the steps with some numbers.
fn shares(series: &Series, rank: u32, numbers: &[u32]) -> Vec<(u32, f32)> {
    let placed = series
        .steps
        .iter()
        .filter_map(|step| Some((numbers.binary_search(&step.step).ok()?, step.ns as f64)));
    let mut each = Vec::from_iter(placed);
    // A rank without peers is the median, which then has its delays.
    if series
        .of(rank)
        .is_some_and(|own| (own.steady_ns + own.delay_ns) as f64 == series.visits().ns)
    {
        for delay in series.departures.iter().filter(|own| own.rank == rank && own.ns > 0) {
            let places = delay.places(numbers);
            let first = each.partition_point(|step| step.0 < places.start);
            for step in each[first..].iter_mut().take_while(|step| step.0 < places.end) {
                step.1 = (step.1 - delay.step_ns()).max(0.);
            }
        }
    }
    let all_ns: f64 = each.iter().map(|step| step.1).sum();
    each.retain(|step| step.1 > 0.);
    each.into_iter().map(|(place, ns)| (place as u32, (ns / all_ns) as f32)).collect()
}

impl Times {
    /// Of the `members`, which have so many steps. Without `numbers`, their time lies evenly over those.
    pub fn new(ranks: &Ranks, members: &[u32], (numbers, steps): (&[u32], usize)) -> Self {
        let (series, mut all) = (&ranks.summary.series, Vec::new());
        let mut add = |time, rank, (at, ns): (usize, f64)| {
            let (region, shares) = (series[at].region.clone(), shares(&series[at], rank, numbers));
            all.push(Spent { time, region, ns, shares });
        };
        for (time, kind) in [(Time::Compute, Kind::Compute), (Time::Files, Kind::Files)] {
            let busiest = members.iter().max_by_key(|&&rank| ranks.total_ns(rank, kind) as i64);
            let busiest = *busiest.expect("a component has ranks");
            ranks.of_kind(busiest, kind).for_each(|own| add(time, busiest, own));
        }
        let calls = members.iter().flat_map(|&rank| ranks.times(rank));
        let calls = calls.filter(|&(at, _)| series[at].kind.is_call()).into_grouping_map().sum();
        for (at, ns) in calls.into_iter().sorted_by_key(|sum| sum.0) {
            add(Time::Calls, members[0], (at, ns / members.len() as f64));
        }
        Self { all, steps: steps.max(1) }
    }

    /// One kind of its time over that of `first`, in the steps of that. None if they are about as long.
    pub fn ratio_to(&self, first: &Self, time: Time) -> Option<f64> {
        let [own_ns, first_ns] = [self, first].map(|own| own.by_step(time, |_| true));
        let [start_ns, later_ns] = in_steps_of(&first_ns, &own_ns);
        let ratio = match first_ns.len() {
            1 => start_ns? / first_ns[0],
            _ => later_ns? / first_ns[1..].iter().sum::<f64>(),
        };
        (ratio.is_normal() && ratio.max(1. / ratio) > AS_LONG).then_some(ratio)
    }

    /// One kind of time in the regions for which `has` holds.
    pub fn by_step(&self, time: Time, has: impl Fn(&str) -> bool) -> Vec<f64> {
        let (mut steps_ns, mut even_ns) = (vec![0.; self.steps], 0.);
        for spent in self.all.iter().filter(|spent| spent.time == time && has(&spent.region)) {
            even_ns += if spent.shares.is_empty() { spent.ns } else { 0. };
            for &(place, share) in &spent.shares {
                steps_ns[place as usize] += spent.ns * f64::from(share);
            }
        }
        steps_ns.into_iter().map(|ns| ns + even_ns / self.steps as f64).collect()
    }
}

/// What a recording with the times `own` would take in the first step of `first`, and in all its others.
///
/// A step that it lacks goes as the one that both have which is most like that. The first step is like no other,
/// and nor is the shorter one's last, which may write results. None if the steps that both have show nothing of it.
pub(super) fn in_steps_of(first: &[f64], own: &[f64]) -> [Option<f64>; 2] {
    let fewer = first.len().min(own.len());
    let end = fewer - usize::from(first.len() != own.len() && fewer > 2);
    let both = first.iter().zip(own).take(end).skip(usize::from(end > 1));
    let both = Vec::from_iter(both.sorted_by(|a, b| a.0.total_cmp(b.0)));
    let like = |&ns: &f64| {
        let above = both.partition_point(|step| *step.0 < ns);
        let near = both[above.saturating_sub(1)..both.len().min(above + 1)].iter();
        let near = near.filter(|step| ns == 0. || *step.0 > 0.);
        let &(&first_ns, &own_ns) = near.min_by_key(|step| (step.0 - ns).abs() as i64)?;
        Some(if first_ns > 0. { ns * own_ns / first_ns } else { own_ns })
    };
    let lacking_ns: Option<f64> = first[end..].iter().map(like).sum();
    [Some(own[0]), lacking_ns.map(|ns| ns + own[1..end].iter().sum::<f64>())]
}

#[cfg(test)]
mod tests {
    use super::in_steps_of;

    #[test]
    fn a_short_recording_counts_its_first_step_once_and_its_output_as_often_as_the_long_one() {
        let long = [300., 10., 10., 50., 10., 10., 50., 10., 10., 50., 10., 90.];
        assert_eq!(in_steps_of(&long, &[300., 5., 5., 50., 80.]), [Some(300.), Some(275.)]);
        assert_eq!(in_steps_of(&[0., 0., 0., 0., 9.], &[0., 0., 0.]), [Some(0.), None]);
    }
}
