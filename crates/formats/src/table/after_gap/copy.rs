//! Writes a rank's events after a gap as a rank of its own, with the names that earlier chunks had.

use ripplecast_trace::inside::{Inside, Samples};
use ripplecast_trace::{
    CallPath, CallSite, ChunkBody, ChunkSink, Event, Measure, RankId, RankWriter, RegionKey,
};
use rustc_hash::{FxHashMap, FxHashSet};

use super::{Events, RankPart, RankSource};
use crate::ImportError;
use crate::table::excerpt::Filter;

const AFTER_GAP: &str = "defect: ranks that begin after a gap in their recording";
const LEFT_OUT: &str = "defect: messages and collectives whose other side came before the trace";
const NAMELESS: &str = "name lost";

/// The call paths that have been spelt out, by their events' numbers in the recording.
#[derive(Default)]
struct Paths {
    frames: FxHashMap<u64, Vec<CallSite>>,
    /// The event of the copy that spells each out.
    spelt_at: FxHashMap<u64, u64>,
}

impl Paths {
    fn learn(&mut self, path: &CallPath, event: u64) {
        if let CallPath::Frames(frames) = path
            && !frames.is_empty()
        {
            self.frames.insert(event, frames.clone());
        }
    }

    /// The path of `event`, for its `copy`.
    fn renumbered(&mut self, path: &CallPath, event: u64, copy: u64) -> CallPath {
        let origin = if let CallPath::SameAs(origin) = *path { origin } else { event };
        if let Some(frames) = self.frames.remove(&origin) {
            self.spelt_at.insert(origin, copy);
            return CallPath::Frames(frames);
        }
        self.spelt_at.get(&origin).map_or(CallPath::Frames(Vec::new()), |&at| CallPath::SameAs(at))
    }
}

fn learn([listed, sampled]: [&mut Paths; 2], body: &ChunkBody) {
    let number = |index: &u32| body.first_event + u64::from(*index);
    body.notes.paths.iter().for_each(|(index, path)| listed.learn(path, number(index)));
    for (index, measure) in &body.notes.measures {
        if let Measure::Sampled(path) = measure {
            sampled.learn(path, number(index));
        }
    }
}

impl<S: RankSource> RankPart<'_, S> {
    pub(super) fn copy(
        mut self,
        rank: RankId,
        (mut events, mut filter): (Events, Filter),
        sink: &dyn ChunkSink,
    ) -> Result<(), ImportError> {
        let (mut names, [mut listed, mut sampled]) =
            (self.source.names().clone(), <[Paths; 2]>::default());
        let mut earlier = Vec::new();
        for number in 0..self.chunks.start {
            if let Some(body) = self.source.chunk(number)? {
                names.inherit(&body.notes);
                learn([&mut listed, &mut sampled], &body);
                let samples = body.notes.inside.into_iter().flat_map(|inside| inside.samples);
                earlier.extend(samples.filter(|it| !it.places.is_empty()).map(|names| Samples {
                    gaps_us: Vec::new(),
                    place_numbers: Vec::new(),
                    ..names
                }));
            }
        }
        let mut writer = RankWriter::new(rank, self.outline.host.as_deref().unwrap_or(NAMELESS));
        let mut regions = FxHashSet::from_iter(names.regions.iter().map(|it| writer.region(it)));
        regions.insert(RegionKey::NONE);
        self.outline.clock.iter().for_each(|&sample| writer.clock_sample(sample));
        names.counters.iter().for_each(|(name, amount)| writer.count(name, *amount));
        writer.count(AFTER_GAP, 1);
        writer.note_inside(Inside { samples: earlier, ..Inside::default() });
        while let Some(body) = self.next_chunk()? {
            learn([&mut listed, &mut sampled], &body);
            regions.extend(body.notes.regions.iter().map(|path| writer.region(path)));
            for (index, event) in body.events().enumerate() {
                let Some(parts) = events.take(&event, self.outline) else { continue };
                if let left_out @ 1.. = filter.apply(parts) {
                    writer.count(LEFT_OUT, left_out);
                }
                let (number, copy) = (body.first_event + index as u64, writer.open_events().end);
                if let Some(path) = body.listed_path(index) {
                    writer.list_path(copy, listed.renumbered(path, number, copy));
                }
                for measure in body.measures(index) {
                    writer.measure(match measure {
                        Measure::Sampled(path) => {
                            Measure::Sampled(sampled.renumbered(path, number, copy))
                        }
                        other => other.clone(),
                    });
                }
                let is_named = regions.contains(&event.region);
                let region = if is_named { event.region } else { writer.region(NAMELESS) };
                writer.push(Event { parts, region, ..event }, sink)?;
            }
            let mut notes = body.notes;
            notes.inside.take().into_iter().for_each(|inside| {
                writer.note_inside(Inside { start: None, ..*inside });
            });
            if events.start.is_some() {
                let passed = std::mem::take(&mut notes);
                notes.inherit(&passed);
                notes.counters.retain(|it| !names.counters.contains(it));
            }
            notes.counters.iter().for_each(|(name, amount)| writer.count(name, *amount));
            notes.report.into_iter().for_each(|report| writer.report(*report));
            writer.flush(sink)?;
        }
        Ok(if self.is_whole { writer.finish(sink) } else { writer.flush(sink) }?)
    }
}
