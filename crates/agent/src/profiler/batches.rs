//! Turns what was sampled into [`Samples`], within a budget for the trace's size and one for the agent's time.

use std::sync::Arc;

use ripplecast_trace::Nanos;
use ripplecast_trace::inside::{Activity, Code, SampledPlace, Samples};
use rustc_hash::FxHashMap;

use super::classify::Found;
use crate::loaded;
use crate::process::{now, thread_cpu_time};
use crate::sampler::Frame;
use crate::stacks::clip_names;
use crate::symbols::Lines;

const CLOSE_EVERY: Nanos = Nanos(900_000_000);
/// A rank keeps so many samples, and one more for every so many events. Beyond that it keeps fewer, each of
/// which then stands for up to so many periods.
const FREE_SAMPLES: u64 = 400;
const EVENTS_A_SAMPLE: u64 = 24;
const MOST_PERIODS: i64 = 8;
/// Samples wait for their lines while reading those has taken over this part of the job's time.
const READING_PARTS: i64 = 400;
/// At the job's end, lines are read for so long. The remaining samples get only their function.
const LAST_READING: Nanos = Nanos(200_000_000);
/// With so many addresses known, new ones get only their function too.
const MOST_ADDRESSES: usize = 1 << 15;

pub struct Batches {
    /// That of the ticks.
    pub least_period: Nanos,
    /// That of the open batch.
    period: Nanos,
    /// By activity, the time that no sample stands for yet.
    credit: FxHashMap<Activity, Nanos>,
    open: Vec<(Nanos, Found)>,
    kept: u64,
    began: Nanos,
    closed: Nanos,
    reading: Nanos,
    names: Names,
}

impl Batches {
    pub fn new(period: Nanos, began: Nanos) -> Self {
        let (credit, open, kept, reading, names) = Default::default();
        Self {
            least_period: period,
            period,
            credit,
            open,
            kept,
            began,
            closed: began,
            reading,
            names,
        }
    }

    /// Keeps as many samples of it as its `weight` is worth.
    pub fn add(&mut self, at: Nanos, weight: Nanos, found: Found) {
        let credit = self.credit.entry(found.activity).or_insert(Nanos(self.period.0 / 2));
        credit.0 += weight.0;
        self.open.extend(std::iter::repeat_n((at, found), (credit.0 / self.period.0) as usize));
        credit.0 %= self.period.0;
    }

    /// The open batch, if it is due. The rank has had so many `events`.
    pub fn close(&mut self, at: Nanos, events: u64, is_last: bool) -> Option<Samples> {
        let is_due = at - self.closed >= CLOSE_EVERY
            && self.reading.0 * READING_PARTS <= (at - self.began).0;
        if self.open.is_empty() || !is_due && !is_last {
            return None;
        }
        let (mut open, before) = (std::mem::take(&mut self.open), thread_cpu_time());
        let period_us = (self.period.0 / 1000) as u32;
        let mut samples = Samples { period_us, ..self.names.next_batch() };
        // By address, so that each source file is read once.
        open.sort_by_key(|(_, found)| found.frame.as_ref().map(|frame| frame.function));
        let mut numbered = Vec::from_iter(open.into_iter().map(|(time, found)| {
            let wants_line = !is_last || now() - at < LAST_READING;
            (time, self.names.place(found, wants_line, &mut samples))
        }));
        numbered.sort_unstable();
        samples.origin = numbered[0].0;
        let mut last_us = 0;
        for &(time, place) in &numbered {
            let time_us = (time - samples.origin).0 / 1000;
            let gap_us = time_us - std::mem::replace(&mut last_us, time_us);
            samples.gaps_us.push(gap_us.try_into().unwrap_or(u32::MAX));
            samples.place_numbers.push(place);
        }
        (self.closed, self.reading) = (at, self.reading + (thread_cpu_time() - before));
        self.kept += numbered.len() as u64;
        let is_over = self.kept > FREE_SAMPLES + events / EVENTS_A_SAMPLE;
        let (least_ns, wanted_ns) =
            (self.least_period.0, if is_over { 2 * self.period.0 } else { self.period.0 / 2 });
        self.period = Nanos(wanted_ns.clamp(least_ns, MOST_PERIODS * least_ns));
        Some(samples)
    }
}

/// The rank's numbers for its code and its places.
#[derive(Default)]
struct Names {
    /// The code and the line of each address that has been sampled.
    addresses: FxHashMap<Frame, (u32, u32)>,
    have_lines: FxHashMap<Arc<str>, bool>,
    code: FxHashMap<Code, u32>,
    places: FxHashMap<SampledPlace, u32>,
}

impl Names {
    fn next_batch(&self) -> Samples {
        let (first_code, first_place) = (self.code.len() as u32, self.places.len() as u32);
        Samples { first_code, first_place, ..Samples::default() }
    }

    fn code(&mut self, code: Code, batch: &mut Samples) -> u32 {
        let next = self.code.len() as u32;
        *self.code.entry(code).or_insert_with_key(|code| (batch.code.push(code.clone()), next).1)
    }

    fn line(&mut self, frame: Frame, wants_line: bool, batch: &mut Samples) -> (u32, u32) {
        if let Some(&known) = self.addresses.get(&frame) {
            return known;
        }
        let mut lines = Lines::shared();
        let has_line = wants_line
            && self.addresses.len() < MOST_ADDRESSES
            && *self
                .have_lines
                .entry(frame.file.clone())
                .or_insert_with(|| loaded::reading(|| lines.has_any(&frame.file)).unwrap_or(false));
        let frame = if has_line { frame } else { Frame { address: frame.entry + 1, ..frame } };
        if let Some(&known) = self.addresses.get(&frame) {
            return known;
        }
        let site = loaded::reading(|| match has_line {
            true => {
                // What a system's header has inlined belongs to the line that uses it.
                let mut sites = lines.frames(&frame.file, frame.address);
                let is_own =
                    |file: &String| !file.starts_with("/usr/") && !file.contains("/include/c++/");
                let own = sites.iter().position(|site| site.file.as_ref().is_some_and(is_own));
                sites.swap_remove(own.unwrap_or(sites.len() - 1))
            }
            false => lines.function(&frame.file, frame.address),
        });
        drop(lines);
        let Some(mut site) = site else { return (self.code(Code::default(), batch), 0) };
        clip_names(&mut site);
        let line = site.line.unwrap_or(0);
        let known = (self.code(site.into(), batch), line);
        *self.addresses.entry(frame).or_insert(known)
    }

    /// Adds to the batch what is new about the place.
    fn place(
        &mut self,
        Found { frame, activity }: Found,
        wants_line: bool,
        batch: &mut Samples,
    ) -> u32 {
        let (code, line) = match frame {
            Some(frame) => self.line(frame, wants_line, batch),
            None => (self.code(Code::default(), batch), 0),
        };
        let (place, next) = (SampledPlace { code, line, activity }, self.places.len() as u32);
        *self.places.entry(place).or_insert_with(|| (batch.places.push(place), next).1)
    }
}

#[test]
fn a_rank_with_few_events_keeps_fewer_samples_that_stand_for_as_much_time() {
    const PERIOD: Nanos = Nanos(10_000_000);
    for (events_a_tick, kept) in [(100, 10_000..=10_000), (0, 1500..=1900)] {
        let (mut batches, mut all) = (Batches::new(PERIOD, Nanos(0)), Vec::new());
        for tick in 1..=10_000 {
            let at = Nanos(tick * PERIOD.0);
            batches.add(at, PERIOD, Found::nowhere(Activity::Compute));
            all.extend(batches.close(at, events_a_tick * tick as u64, tick == 10_000));
        }
        let count = all.iter().map(|it| it.gaps_us.len()).sum::<usize>();
        let time_us = all.iter().map(|it| it.gaps_us.len() as u32 * it.period_us).sum::<u32>();
        assert!(
            kept.contains(&count) && time_us.abs_diff(100_000_000) < 8_000_000,
            "{count} {time_us}"
        );
        assert_eq!(all.iter().map(|it| it.places.len()).sum::<usize>(), 1);
    }
}
