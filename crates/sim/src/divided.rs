//! What a `--trim` of whole pieces does to those that the end of a window divides.
//!
//! A tile shows only its own part of such a piece. So the parts are joined before anything is
//! simulated, and are then cut as they would be in one window.

use std::cell::Cell;
use std::collections::BTreeMap;
use std::ops::Range;

use ripplecast_tile::program::Class;
use ripplecast_tile::{Lengths, Phase, ShardId, Tile, WindowId};

use crate::effects::HALF;
use crate::model::{Rule, Rules};
use crate::priced::Pricing;
use crate::scenario::changes::{Change, Times};
use crate::scenario::edits::{self, EventPiece};
use crate::work::{self, ReadTiles};
use crate::{Model, SimError};

/// By tile: gaps and bodies as [`edits::part_ns`] numbers them, with their new lengths.
pub(crate) type Divided = BTreeMap<(WindowId, ShardId), Vec<(usize, i64)>>;

/// As much of a selected piece as has been read.
struct Fragment {
    place: (Phase, Class),
    parts: Vec<((WindowId, usize), i64)>,
}

/// The selected work at the ends of one track of a tile.
enum Track {
    Empty,
    /// One piece reaches both ends.
    Filled(Fragment),
    /// The pieces that reach its start and its end.
    Ends([Option<Fragment>; 2]),
}

/// One trim in one shard.
struct Trimming<'a> {
    model: &'a Model,
    rules: &'a Rules,
    index: usize,
    /// All that comes before it, if it goes by predicted times.
    earlier: Option<Rules>,
    shard: ShardId,
    read: ReadTiles<'a>,
    /// The window after the last one that was scaled, and the [fractions](Self::fractions) at its start.
    fractions: Cell<Option<(u32, Vec<i64>)>>,
}

/// The cuts of the trim at `index` in all of a shard's divided pieces that reach into some windows.
/// The rules that apply before it must have been measured there.
pub(crate) fn measure(
    (model, read): (&Model, ReadTiles<'_>),
    (rules, index): (&Rules, usize),
    (shard, windows): (ShardId, Range<u32>),
) -> Result<Divided, SimError> {
    let Rule { change: Change::Trim { over_ns, to_ns, .. }, times, .. } = rules.rules[index] else {
        unreachable!("only a trim cuts pieces")
    };
    let earlier = (times == Times::Predicted).then(|| {
        let is_earlier =
            |&(at, own): &(usize, &Rule)| at < index || !own.edits() || own.times != times;
        let earlier = rules.rules.iter().enumerate().filter(is_earlier).map(|it| it.1.clone());
        let cuts = rules.cuts[..rules.removing_cuts()].to_vec();
        Rules { rules: earlier.collect(), cuts, ..rules.clone() }
    });
    let mut divided = Divided::new();
    let fractions = Cell::default();
    Trimming { model, rules, index, earlier, shard, read, fractions }.join(
        windows,
        |mut parts| {
            parts.sort_unstable();
            let is_divided = parts.iter().any(|((window, _), _)| *window != parts[0].0.0);
            if is_divided && parts.iter().map(|part| part.1).sum::<i64>() > over_ns {
                edits::shorten_parts(&mut parts, to_ns);
                for ((window, part), ns) in parts {
                    divided.entry((window, shard)).or_default().push((part, ns));
                }
            }
        },
    )?;
    Ok(divided)
}

impl Trimming<'_> {
    /// Hands over the parts of each piece that reaches an end of one of the windows.
    fn join(
        &self,
        windows: Range<u32>,
        mut take: impl FnMut(Vec<((WindowId, usize), i64)>),
    ) -> Result<(), SimError> {
        let plan = self.model.plan();
        // For each track, its first piece and its latest. `None` stands for all that divides pieces.
        let tracks = plan.shards[self.shard.index()].ranks.len();
        let mut all = Vec::from_iter((0..tracks).map(|_| Vec::<Option<Fragment>>::new()));
        for window in windows.clone() {
            for (own, track) in all.iter_mut().zip(self.tracks(WindowId(window))?) {
                let fragments = match track {
                    Track::Empty => Vec::new(),
                    Track::Filled(only) => vec![Some(only)],
                    Track::Ends([first, last]) => vec![first, None, last],
                };
                for next in fragments {
                    match (own.last_mut(), next) {
                        (Some(Some(last)), Some(next)) if last.place == next.place => {
                            last.parts.extend(next.parts);
                        }
                        (_, next) => {
                            own.drain(own.len().min(1)..).flatten().for_each(|it| take(it.parts));
                            own.push(next);
                        }
                    }
                }
            }
        }
        let is_open = |&before: &u32| !plan.windows[before as usize].cut;
        let firsts = all.iter_mut().map(|own| own.first_mut()?.as_mut());
        self.follow(firsts.collect(), (0..windows.start).rev().take_while(is_open), true)?;
        let later = (windows.end..plan.windows.len() as u32).take_while(|at| is_open(&(at - 1)));
        let lasts = all.iter_mut().map(|own| own.last_mut()?.as_mut());
        self.follow(lasts.collect(), later, false)?;
        all.into_iter().flatten().flatten().for_each(|piece| take(piece.parts));
        Ok(())
    }

    /// Follows each track's piece through some windows, for as long as any goes on.
    fn follow(
        &self,
        mut pieces: Vec<Option<&mut Fragment>>,
        mut windows: impl Iterator<Item = u32>,
        is_backward: bool,
    ) -> Result<(), SimError> {
        while pieces.iter().any(Option::is_some)
            && let Some(window) = windows.next()
        {
            for (open, track) in pieces.iter_mut().zip(self.tracks(WindowId(window))?) {
                let (next, goes_on) = match track {
                    Track::Empty => continue,
                    Track::Filled(only) => (Some(only), true),
                    Track::Ends([first, last]) => (if is_backward { last } else { first }, false),
                };
                if let Some((piece, next)) = open.take().zip(next)
                    && piece.place == next.place
                {
                    piece.parts.extend(next.parts);
                    *open = goes_on.then_some(piece);
                }
            }
        }
        Ok(())
    }

    /// As the trim meets them.
    fn lengths(&self, window: WindowId, tile: &Tile) -> Result<Lengths, SimError> {
        let Self { model, rules, index, shard, .. } = *self;
        let Some(earlier) = &self.earlier else {
            let place = (&**model.plan(), (window, shard), tile);
            return Ok(edits::recorded((rules, index), place, &mut edits::Owed::new()));
        };
        let mut fractions = self.fractions(earlier, window)?;
        let lengths = Pricing::new(model, earlier, (window, shard), tile, &mut fractions).lengths;
        self.fractions.set(Some((window.0 + 1, fractions)));
        Ok(lengths)
    }

    /// What scaling has left over of a nanosecond since each track's last wait, when a window begins.
    fn fractions(&self, rules: &Rules, window: WindowId) -> Result<Vec<i64>, SimError> {
        if let Some((_, known)) = self.fractions.take().filter(|known| known.0 == window.0) {
            return Ok(known);
        }
        let (Self { model, shard, read, .. }, plan) = (self, self.model.plan());
        let tracks = plan.shards[shard.index()].ranks.len();
        let (mut first, mut has_waited) = (window.0, vec![false; tracks]);
        while first > 0 && !plan.windows[first as usize - 1].cut && has_waited.contains(&false) {
            first -= 1;
            let tile = work::detail(*read, WindowId(first), *shard)?;
            for (has_waited, (_, mut entries)) in has_waited.iter_mut().zip(tile.track_spans()) {
                *has_waited |= entries.any(|entry| tile.action_of(entry).edges > 0);
            }
        }
        let mut fractions = vec![HALF; tracks];
        for at in (first..window.0).map(WindowId) {
            let tile = work::detail(*read, at, *shard)?;
            Pricing::new(model, rules, (at, *shard), &tile, &mut fractions);
        }
        Ok(fractions)
    }

    fn tracks(&self, window: WindowId) -> Result<Vec<Track>, SimError> {
        let (plan, rule) = (self.model.plan(), &self.rules.rules[self.index]);
        let ranks = &plan.shards[self.shard.index()].ranks;
        let is_selected = |(phase, class): (Phase, Class)| {
            matches!(rule.change, Change::Trim { of, .. } if of.in_pieces().is_some_and(|it| it.has(class.kind)))
                && rule.selection.has_region(class.region)
                && rule.selection.has_any_phase(phase, phase)
        };
        let tile = work::detail(self.read, window, self.shard)?;
        let (mut lengths, mut tracks) = (self.lengths(window, &tile)?, Vec::new());
        let are_plain = |entries: Range<usize>| {
            entries.map(|at| tile.action_of(at)).all(|it| !edits::sends_or_waits(it))
        };
        // A tile gives the first event of each region an empty gap, which divides nothing.
        let is_real = |EventPiece { parts, ns, .. }: &EventPiece| {
            *ns > 0 || parts.end > (parts.start | 1) || tile.gap.get_ns(parts.start / 2) > 0
        };
        for ((spans, entries), &rank) in tile.track_spans().zip(ranks) {
            let (mut pieces, mut end) = (Vec::new(), entries.start);
            for span in spans.iter().filter(|_| rule.selection.has_rank(rank)) {
                let own = end..end + span.entries as usize;
                end = own.end;
                let own = edits::pieces_between(&tile, own, &lengths, edits::sends_or_waits)
                    .into_iter()
                    .filter(is_real);
                pieces.extend(own.map(|piece| ((span.phase, piece.class), piece.parts)));
            }
            let first =
                pieces.first().filter(|it| are_plain(entries.start..it.1.start.div_ceil(2)));
            let last = pieces.last().filter(|it| are_plain(it.1.end / 2..entries.end));
            let ends = [first, last].map(|piece| {
                let (place, parts) = piece.filter(|it| is_selected(it.0))?.clone();
                let parts = parts.map(|at| ((window, at), *edits::part_ns(&mut lengths, at)));
                Some(Fragment { place, parts: parts.collect() })
            });
            tracks.push(match ends {
                _ if pieces.is_empty() && are_plain(entries) => Track::Empty,
                [Some(only), Some(_)] if pieces.len() == 1 => Track::Filled(only),
                ends => Track::Ends(ends),
            });
        }
        Ok(tracks)
    }
}
