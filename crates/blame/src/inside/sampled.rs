//! Splits compute blocks' times among the places at which their samples found the rank.
//!
//! The blocks' times are exact, and samples only say how to divide them. A long block goes by its own samples.
//! The short blocks of a region go together by all of theirs, those on the critical path apart from the others.

use std::collections::BTreeMap;
use std::ops::{Range, RangeInclusive};
use std::sync::Arc;

use ripplecast_trace::inside::{Activity, Code, Inside, ThreadTotals};
use ripplecast_trace::{ChunkBody, DecodeError, Nanos, Op, RankId, RegionKey};
use rustc_hash::FxHashMap;

use super::Recording;
use crate::{BlameError, Result};

/// A block is long from so many periods of sampling. A blocked rank's samples come in clumps, so the shares
/// of shorter blocks would be too low for it.
const LONG_PERIODS: i64 = 32;
/// By chance, samples may fall short of their time by so many standard deviations.
const CHANCE: i64 = 3;

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Place {
    pub code: Arc<Code>,
    pub activity: Activity,
    pub line: u32,
}

/// Some blocks' time, and the periods and the number of the samples that are to divide it.
#[derive(Debug, Default)]
struct Pool {
    ns: i64,
    periods_ns: i64,
    samples: u64,
}

impl Pool {
    fn add(&mut self, ns: i64, periods_ns: i64, samples: u64) {
        (self.ns, self.periods_ns) = (self.ns + ns, self.periods_ns + periods_ns);
        self.samples += samples;
    }

    fn sampled_ns(&self) -> i64 {
        sampled_part(self.ns, self.periods_ns, self.samples)
    }
}

/// The blocks of one region that are on the critical path, or those that are not.
#[derive(Debug)]
pub struct Blocks<P = Place> {
    pub ns: i64,
    pub samples: u64,
    long: Pool,
    short: Pool,
    /// By place: its time in long blocks, and the periods of its samples in short ones.
    places_ns: BTreeMap<P, [i64; 2]>,
}

impl<P> Default for Blocks<P> {
    fn default() -> Self {
        let (long, short, places_ns) = Default::default();
        Self { ns: 0, samples: 0, long, short, places_ns }
    }
}

fn part_of(ns: i64, part: i64, whole: i64) -> i64 {
    (i128::from(ns) * i128::from(part) / i128::from(whole.max(1))) as i64
}

/// How much of a time so many samples stand for: all of it, unless they are too few for that to be chance.
fn sampled_part(ns: i64, periods_ns: i64, samples: u64) -> i64 {
    let by_chance_ns = CHANCE as f64 * periods_ns as f64 / (samples.max(1) as f64).sqrt();
    if ns <= periods_ns + by_chance_ns as i64 { ns } else { periods_ns }
}

impl Blocks<u32> {
    fn add(&mut self, length_ns: i64, samples: &[Sample]) {
        (self.ns, self.samples) = (self.ns + length_ns, self.samples + samples.len() as u64);
        let is_long = samples.first().is_some_and(|it| length_ns >= LONG_PERIODS * it.period_ns);
        let periods_ns = samples.iter().map(|it| it.period_ns).sum::<i64>();
        let sampled_ns = sampled_part(length_ns, periods_ns, samples.len() as u64);
        match is_long {
            true => self.long.add(sampled_ns, periods_ns, samples.len() as u64),
            false => self.short.add(length_ns, periods_ns, samples.len() as u64),
        }
        for sample in samples {
            let [long_ns, short_ns] = self.places_ns.entry(sample.place).or_default();
            match is_long {
                true => *long_ns += part_of(sampled_ns, sample.period_ns, periods_ns),
                false => *short_ns += sample.period_ns,
            }
        }
    }
}

impl Blocks {
    fn merge<P>(&mut self, other: Blocks<P>, place_of: impl Fn(P) -> Place) {
        (self.ns, self.samples) = (self.ns + other.ns, self.samples + other.samples);
        for (own, pool) in [(&mut self.long, other.long), (&mut self.short, other.short)] {
            own.add(pool.ns, pool.periods_ns, pool.samples);
        }
        for (place, [long_ns, short_ns]) in other.places_ns {
            let sums_ns = self.places_ns.entry(place_of(place)).or_default();
            *sums_ns = [sums_ns[0] + long_ns, sums_ns[1] + short_ns];
        }
    }

    /// Each place's time. They add up to `ns` less what is unsampled.
    pub fn times_ns(&self) -> impl Iterator<Item = (&Place, i64)> {
        let Self { long, short, .. } = self;
        self.places_ns.iter().map(|(place, &[long_ns, short_ns])| {
            let of_long_ns = part_of(long.sampled_ns(), long_ns, long.ns);
            (place, of_long_ns + part_of(short.sampled_ns(), short_ns, short.periods_ns))
        })
    }
}

/// What some ranks' samples say.
#[derive(Debug, Default)]
pub struct Sampled {
    /// By region, and by whether they are on the critical path.
    pub blocks: BTreeMap<(RegionKey, bool), Blocks>,
    pub threads: Vec<(RankId, ThreadTotals)>,
}

struct Sample {
    at: Nanos,
    period_ns: i64,
    place: u32,
}

fn damaged(rank: RankId) -> impl Fn(DecodeError) -> BlameError {
    move |error| BlameError::Invalid(format!("on rank {rank}, {error}"))
}

impl Sampled {
    /// Of a rank's `events`. The `critical` ones ascend.
    pub fn of_rank(
        recording: &dyn Recording,
        rank: RankId,
        (events, mut critical): (Range<u64>, &[RangeInclusive<u64>]),
    ) -> Result<Self> {
        let (mut code, mut places) = (FxHashMap::default(), FxHashMap::default());
        let (mut samples, mut threads) = (Vec::new(), None);
        recording.each_chunk(rank, &mut |bytes| {
            let inside = Inside::in_chunk(bytes).map_err(damaged(rank))?;
            threads = inside.threads.or(threads.take());
            for batch in inside.samples {
                let period_ns = 1000 * i64::from(batch.period_us.min(10_000_000));
                samples.extend(batch.each().map(|(at, place)| Sample { at, period_ns, place }));
                code.extend(
                    (batch.first_code..=u32::MAX).zip(batch.code.into_iter().map(Arc::new)),
                );
                places.extend((batch.first_place..=u32::MAX).zip(batch.places));
            }
            Ok(())
        })?;
        samples.sort_by_key(|sample| sample.at);
        let (mut ahead, mut body) = (&samples[..], ChunkBody::default());
        let mut sums = FxHashMap::<_, Blocks<u32>>::default();
        recording.each_chunk(rank, &mut |bytes| {
            body.decode_from(bytes).map_err(damaged(rank))?;
            let numbered = (body.first_event..).zip(body.events());
            for (number, block) in
                numbered.filter(|it| it.1.op == Op::Compute && events.contains(&it.0))
            {
                let before = |time| move |sample: &&Sample| sample.at < time;
                ahead = &ahead[ahead.iter().take_while(before(block.start)).count()..];
                let own = &ahead[..ahead.iter().take_while(before(block.end)).count()];
                critical = &critical[critical.iter().take_while(|it| *it.end() < number).count()..];
                let is_critical = critical.first().is_some_and(|it| it.contains(&number));
                sums.entry((block.region, is_critical))
                    .or_default()
                    .add((block.end - block.start).0, own);
            }
            Ok(())
        })?;
        // A spool that was kept within a limit may have dropped the chunk with a name.
        let place_of = |number: u32| {
            let place = places.get(&number);
            Place {
                code: place.and_then(|it| code.get(&it.code)).cloned().unwrap_or_default(),
                activity: place.map_or(Activity::Compute, |it| it.activity),
                line: place.map_or(0, |it| it.line),
            }
        };
        let mut all =
            Self { threads: Vec::from_iter(threads.map(|it| (rank, it))), ..Self::default() };
        for (key, mut own) in sums {
            // Other ranks' samples say nothing of one that has none.
            own.short.ns *= i64::from(!samples.is_empty());
            all.blocks.entry(key).or_default().merge(own, place_of);
        }
        Ok(all)
    }

    /// Keeps the threads of only the `most` ranks that waited longest for a core.
    pub fn merged(mut self, other: Self, most: usize) -> Self {
        for (key, own) in other.blocks {
            self.blocks.entry(key).or_default().merge(own, |place| place);
        }
        self.threads.extend(other.threads);
        let queued_ms =
            |it: &ThreadTotals| it.each.iter().map(|it| i64::from(it.queued_ms)).sum::<i64>();
        self.threads.sort_by_cached_key(|(rank, totals)| (-queued_ms(totals), *rank));
        self.threads.truncate(most);
        self
    }
}

#[test]
fn samples_are_not_stretched_beyond_chance() {
    const MS: i64 = 1_000_000;
    let sampled_ms = |blocks: usize, length_ms: i64, samples: usize| {
        let samples = Vec::from_iter((0..samples).map(|_| Sample {
            at: Nanos(0),
            period_ns: 10 * MS,
            place: 0,
        }));
        let (mut own, mut all) = (Blocks::<u32>::default(), Blocks::default());
        (0..blocks).for_each(|_| own.add(length_ms * MS, &samples));
        all.merge(own, |line| Place { code: Arc::default(), activity: Activity::Compute, line });
        all.times_ns().map(|(_, ns)| ns / MS).sum::<i64>()
    };
    assert_eq!([sampled_ms(1, 30, 2), sampled_ms(10, 105, 10)], [30, 1050]);
    assert_eq!([sampled_ms(1, 2000, 60), sampled_ms(100, 30, 1)], [600, 1000]);
}

#[test]
fn samples_that_come_in_clumps_keep_their_share() {
    const MS: i64 = 1_000_000;
    let (mut own, mut all) = (Blocks::<u32>::default(), Blocks::default());
    // Each block works for 20 ms and sleeps for 20, and a look meets every other sleep.
    for places in [&[0, 0][..], &[0, 0, 1, 1, 1, 1]].repeat(50) {
        let sample = |&place| Sample { at: Nanos(0), period_ns: 10 * MS, place };
        own.add(40 * MS, &Vec::from_iter(places.iter().map(sample)));
    }
    all.merge(own, |line| Place { code: Arc::default(), activity: Activity::Compute, line });
    assert_eq!(Vec::from_iter(all.times_ns().map(|(_, ns)| ns / MS)), [2000, 2000]);
}
