//! Detours that repeat, and the closed form that takes any number of them out of some work.

use serde::Serialize;

use super::leap::Lane;
use crate::scenario::{ScenarioError, refuse};
use crate::span::{EDGE_NS, WORK_NS};

#[derive(Debug, PartialEq, Eq, Serialize)]
pub(crate) struct Cycle {
    /// For each detour: when in the period it ends, its length, and from its start to the next one's.
    pub(super) ends_ns: Vec<i64>,
    pub lengths_ns: Vec<i64>,
    pub(super) strides_ns: Vec<i64>,
    /// When in the period each starts, and how much of the time until then is free.
    starts_ns: Vec<i64>,
    frees_ns: Vec<i64>,
    pub period_ns: i64,
    pub(super) busy_ns: i64,
    /// Work that goes on for longer than this is worth a leap.
    pub(super) leap_ns: i64,
    pub(super) is_narrow: bool,
    pub(super) stacks: bool,
}

/// Work meets no more detours than `first_ns`, and `each_ns` more for every whole `every_ns` of it.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Charges {
    pub first_ns: i64,
    pub each_ns: i64,
    pub every_ns: i64,
}

/// A function's value, and how it goes on for so many arguments: as it is, or rising as they do.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Ramp {
    pub ns: i64,
    pub rises: bool,
    pub run_ns: i64,
}

impl Cycle {
    pub(super) fn new(detours: &[(i64, i64)], period_ns: i64) -> Result<Self, ScenarioError> {
        let end_ns = detours.last().map_or(0, |(at, ns)| at + ns);
        if end_ns > period_ns || !(1_000..1 << 56).contains(&period_ns) {
            return refuse("the period must hold the detours, and be at least 1us");
        }
        let (mut frees_ns, mut busy_ns) = (Vec::with_capacity(detours.len()), 0);
        for (at, ns) in detours {
            frees_ns.push(at - busy_ns);
            busy_ns += ns;
        }
        if busy_ns * 10 > period_ns * 9 {
            return refuse("the detours take over 90% of the time");
        }
        let next_ns = detours.iter().skip(1).map(|&(at, _)| at).chain([detours[0].0 + period_ns]);
        let strides_ns = Vec::from_iter(next_ns.zip(detours).map(|(next, (at, _))| next - at));
        Ok(Self {
            is_narrow: detours.iter().all(|&(_, ns)| ns < EDGE_NS)
                && strides_ns.iter().all(|&ns| ns < WORK_NS),
            ends_ns: detours.iter().map(|(at, ns)| at + ns).collect(),
            lengths_ns: detours.iter().map(|&(_, ns)| ns).collect(),
            starts_ns: detours.iter().map(|&(at, _)| at).collect(),
            leap_ns: (period_ns / detours.len() as i64)
                .saturating_mul(super::LEAP_DETOURS)
                .min(WORK_NS),
            strides_ns,
            frees_ns,
            period_ns,
            busy_ns,
            stacks: false,
        })
    }

    pub(super) fn size_bytes(&self) -> usize {
        let Self { ends_ns, lengths_ns, strides_ns, starts_ns, frees_ns, .. } = self;
        let lists = [ends_ns, lengths_ns, strides_ns, starts_ns, frees_ns];
        size_of::<Self>() + lists.map(Vec::capacity).iter().sum::<usize>() * size_of::<i64>()
    }

    /// With this part of each detour, for a [stack](super::stack).
    pub(super) fn stacked(&self, part: f64) -> Self {
        let shorter = |(&at, &ns): (&i64, &i64)| (at, ns.min((ns as f64 * part) as i64));
        let detours = Vec::from_iter(self.starts_ns.iter().zip(&self.lengths_ns).map(shorter));
        Self { stacks: true, ..Self::new(&detours, self.period_ns).expect("longer ones fitted") }
    }

    #[inline(always)]
    pub fn offset_ns(&self, phase: u32) -> i64 {
        ((i128::from(phase) * i128::from(self.period_ns)) >> 32) as i64
    }

    /// When in the period the first detour starts.
    pub fn first_start_ns(&self) -> i64 {
        self.starts_ns[0]
    }

    /// What [`finish`](super::finish) gives for one rank and no other source, from time zero on.
    #[inline]
    pub fn finish_ns(&self, phase: u32, now_ns: i64, work_ns: i64) -> i64 {
        let into_ns = (now_ns + self.offset_ns(phase)) % self.period_ns;
        let next = self.ends_ns.partition_point(|&end_ns| end_ns <= into_ns);
        let free_ns = match self.starts_ns.get(next) {
            Some(&at_ns) if at_ns < into_ns && work_ns == 0 => {
                return now_ns + self.ends_ns[next] - into_ns;
            }
            _ if work_ns == 0 => return now_ns,
            Some(&at_ns) => self.frees_ns[next] - (at_ns - into_ns).max(0),
            None => into_ns - self.busy_ns,
        };
        let (last_ns, lap_ns) = (free_ns + work_ns - 1, self.period_ns - self.busy_ns);
        let (laps, last_ns) = (last_ns / lap_ns, last_ns % lap_ns);
        let passed = self.frees_ns.partition_point(|&ns| ns <= last_ns).checked_sub(1);
        let busy_ns = passed.map_or(0, |last| self.ends_ns[last] - self.frees_ns[last]);
        now_ns - into_ns + laps * self.period_ns + last_ns + busy_ns + 1
    }

    /// How much time is free of a rank's detours until then, counted from the start of a period.
    #[inline(always)]
    pub fn free_until(&self, phase: u32, time_ns: i64) -> Ramp {
        self.locate(time_ns + self.offset_ns(phase)).0
    }

    /// The same at phase zero, and how much of a detour is over by then.
    #[inline(always)]
    fn locate(&self, time_ns: i64) -> (Ramp, i64) {
        let (laps, into_ns) =
            (time_ns.div_euclid(self.period_ns), time_ns.rem_euclid(self.period_ns));
        let next = self.ends_ns.partition_point(|&end_ns| end_ns <= into_ns);
        let (laps, into_ns, next) = match next < self.ends_ns.len() {
            true => (laps, into_ns, next),
            false => (laps + 1, into_ns - self.period_ns, 0),
        };
        let ahead_ns = self.starts_ns[next] - into_ns;
        let ns = laps * (self.period_ns - self.busy_ns) + self.frees_ns[next] - ahead_ns.max(0);
        let run_ns = if ahead_ns > 0 { ahead_ns } else { self.ends_ns[next] - into_ns };
        (Ramp { ns, rises: ahead_ns > 0, run_ns }, (-ahead_ns).max(0))
    }

    /// The latest time from which [`finish`](super::finish) gives `end_ns` or less, for one rank and no other source.
    #[inline(always)]
    pub fn latest_start(&self, phase: u32, end_ns: i64, work_ns: i64) -> Ramp {
        let (offset_ns, lap_ns) = (self.offset_ns(phase), self.period_ns - self.busy_ns);
        let (free, over_ns) = self.locate(end_ns + offset_ns);
        if work_ns == 0 {
            return Ramp { ns: end_ns - over_ns, ..free };
        }
        let (laps, free_ns) =
            ((free.ns - work_ns).div_euclid(lap_ns), (free.ns - work_ns).rem_euclid(lap_ns));
        let next = self.frees_ns.partition_point(|&ns| ns <= free_ns);
        let (next_ns, busy_ns) = match self.frees_ns.get(next) {
            Some(&ns) => (ns, self.starts_ns[next] - ns),
            None => (lap_ns + self.frees_ns[0], self.busy_ns),
        };
        let run_ns = if free.rises { free.run_ns.min(next_ns - free_ns) } else { free.run_ns };
        Ramp { ns: laps * self.period_ns + free_ns + busy_ns - offset_ns, run_ns, ..free }
    }

    /// The least that some work takes, wherever it begins.
    pub fn least_ns(&self, work_ns: i64) -> i64 {
        work_ns + (work_ns - 1).max(0) / (self.period_ns - self.busy_ns) * self.busy_ns
    }

    pub fn charges(&self) -> Charges {
        let (lap_ns, count) = (self.period_ns - self.busy_ns, self.lengths_ns.len());
        let every_ns = (lap_ns / count as i64).max(1);
        let each_ns = (self.busy_ns as u128 * every_ns as u128).div_ceil(lap_ns as u128) as i64;
        // The most by which any run of detours is ahead of that rate. A whole lap is not.
        let (mut ahead_ns, mut most_ns) = (0, 0);
        for (&ns, &stride_ns) in
            self.lengths_ns.iter().zip(&self.strides_ns).cycle().take(2 * count)
        {
            most_ns = most_ns.max(ahead_ns + ns);
            let due_ns = i128::from(stride_ns - ns) * i128::from(each_ns) / i128::from(every_ns);
            ahead_ns = (ahead_ns + ns - due_ns as i64).max(0);
        }
        // Only even gaps need no charge for a part of `every_ns`.
        Charges { first_ns: most_ns + if count == 1 { 0 } else { each_ns }, each_ns, every_ns }
    }

    /// Takes all the detours that are due but the last, from the one at `place` on. Gives the last's place.
    pub(super) fn leap(&self, lane: &mut Lane, place: usize) -> usize {
        if lane.now_ns > lane.start_ns {
            return place;
        }
        // The last detour, as laps and a place, that is less than `ns` further along `marks`.
        let last_within = |marks: &[i64], lap_ns: i64, ns: i64| {
            let reach_ns = marks[place] - marks[0] + ns.min(super::NEVER_NS) - 1;
            let into_ns = marks[0] + reach_ns % lap_ns;
            (reach_ns / lap_ns, marks.partition_point(|&mark| mark <= into_ns) - 1)
        };
        let lap_free_ns = self.period_ns - self.busy_ns;
        let by_work = last_within(&self.frees_ns, lap_free_ns, lane.end_ns - lane.start_ns);
        let by_time = last_within(
            &self.starts_ns,
            self.period_ns,
            lane.until_ns.saturating_sub(lane.start_ns),
        );
        let (laps, last) = by_work.min(by_time);
        let passed_ns = laps * self.period_ns + self.starts_ns[last] - self.starts_ns[place];
        let free_ns = laps * lap_free_ns + self.frees_ns[last] - self.frees_ns[place];
        lane.start_ns += passed_ns;
        lane.end_ns += passed_ns - free_ns;
        last
    }
}
