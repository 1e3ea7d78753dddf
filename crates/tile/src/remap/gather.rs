//! Writes a new program's times from the packs of its source, by its [picks](super::picks).
//!
//! A pack that stays as it is gets copied, so the work goes by what has changed.

use std::ops::Range;

use bytes::Bytes;
use ripplecast_trace::with_newer_instructions;

use super::MISFIT;
use super::lengths::{Fraction, Share};
use super::picks::{Base, EXTRAS, Pick, Picks, REST, Rounded, Term};
use crate::codec::frame;
use crate::detail::unfolded;
use crate::packed::{self, PADDING, Pack, Short, are_short, push_all, take_all};
use crate::packer::{BATCH, Batch, push_batch};
use crate::program::{Code, LANES, Mask, Preamble};
use crate::{Lengths, Part, Tile, TileError};

/// What a window gives the picks.
pub(super) struct Given<'a> {
    /// The first is that of its own window.
    pub sources: &'a [Bytes],
    pub preamble: Preamble<'a>,
    pub phases: Vec<i64>,
    /// For each track, how many of its events an earlier source has.
    pub earlier_events: &'a [u64],
    pub links: usize,
    pub reading: usize,
}

/// What one reading takes of a value.
#[derive(Clone, Copy)]
enum Factor {
    Nothing,
    All,
    /// With its sign.
    Other(Fraction, i64),
}

/// The values that terms name.
struct Values<'a> {
    packs: &'a [u8],
    stream: &'a [u8],
    /// Where each pack begins in the stream, and the last ends.
    bounds: Vec<u32>,
    /// The extras, and for those that are rounded what they leave.
    extras: [Vec<i64>; 2],
    /// By share.
    factors: Vec<Factor>,
}

/// Takes a pack of so many values. The other lanes get any.
#[inline(always)]
fn unpack(stream: &mut &[u8], count: u8, lanes: &mut [i64; LANES]) {
    match Short::take(stream, !Mask::MAX.unbounded_shl(count.into())) {
        Some(Short { base, width: 0, .. }) => lanes.fill(base.into()),
        Some(pack) => {
            let value = |at: u32| i64::from(pack.base) + i64::from(pack.offset(at));
            match count {
                ..=4 => (0..4).for_each(|at| lanes[at as usize] = value(at)),
                // Writing all lanes is quicker than counting them.
                _ => (0..).zip(lanes).for_each(|(at, own)| *own = value(at)),
            }
        }
        None => {
            let pack = Pack::take(stream, count.into());
            (0..count.into()).zip(lanes).for_each(|(at, own)| *own = pack.get(at));
        }
    }
}

impl<'a> Values<'a> {
    #[inline(always)]
    fn new(picks: &'a Picks, stream: &'a [u8], given: Given) -> Result<Self, TileError> {
        let (mut rest, mut bounds) = (stream, vec![0; picks.source_packs.len() + 1]);
        for (end, &count) in bounds[1..].iter_mut().zip(&picks.source_packs) {
            Pack::take(&mut rest, count.into());
            *end = (stream.len() - rest.len()) as u32;
        }
        if rest != PADDING {
            return Err(MISFIT);
        }
        let factor = |&(share, is_taken_away): &(Share, bool)| match share.in_reading(given.reading)
        {
            Fraction::NOTHING => Factor::Nothing,
            Fraction::ALL if !is_taken_away => Factor::All,
            fraction => Factor::Other(fraction, if is_taken_away { -1 } else { 1 }),
        };
        let (factors, mut extras) = (picks.shares.iter().map(factor).collect(), given.phases);
        let earlier = given.sources[1..].iter().map(|it| Ok(Lengths::of(&Tile::decode(it)?)));
        let earlier = earlier.collect::<Result<Vec<_>, TileError>>()?;
        for &(source, index, kind) in &picks.earlier {
            let Lengths { gap_ns, residual_ns, cost_ns } = &earlier[source - 1];
            extras.push(*[gap_ns, residual_ns, cost_ns][kind].get(index as usize).ok_or(MISFIT)?);
        }
        let extras = [extras.clone(), extras];
        let mut all = Self { packs: &picks.source_packs, stream, bounds, extras, factors };
        if !picks.rounded.is_empty() {
            all.add_rounded(picks, Part::Detail.own(&given.sources[0])?)?;
        }
        Ok(all)
    }

    #[inline(always)]
    fn add_rounded(&mut self, picks: &Picks, mut detail: &[u8]) -> Result<(), TileError> {
        frame(&mut detail)?;
        let mut listed = vec![0; picks.lists.iter().sum::<u32>() as usize + LANES];
        let mut next = 0;
        for &count in &picks.lists {
            for done in (0..count as usize).step_by(LANES) {
                let count = LANES.min(count as usize - done);
                let lanes = listed[next..].first_chunk_mut().expect("there is room");
                unpack(&mut detail, count as u8, lanes);
                next += count;
            }
        }
        if detail != PADDING {
            return Err(MISFIT);
        }
        self.extras.iter_mut().for_each(|it| it.reserve_exact(picks.rounded.len()));
        let (mut pack, mut lanes) = (usize::MAX, [0; LANES]);
        for &Rounded { piece, listed: first, parts, own: [from, to], millionths } in &picks.rounded
        {
            if std::mem::replace(&mut pack, piece as usize / LANES) != pack {
                self.unpack(pack, &mut lanes);
            }
            let (whole_ns, fraction) = (lanes[piece as usize % LANES], Fraction::of(millionths));
            let later = &listed[first as usize..][..parts as usize - 1];
            let mean_ns = whole_ns / i64::from(parts);
            let sum_ns = |some: &[i64]| {
                some.iter().fold(0i64, |sum, &it| sum.wrapping_add(unfolded(it, mean_ns)))
            };
            let (mut all_ns, mut share_ns) = (0i64, 0i64);
            let mut add = |ns: i64| {
                all_ns = all_ns.wrapping_add(ns);
                share_ns = share_ns.wrapping_add(fraction.of_ns(ns));
            };
            if from == 0 {
                add(whole_ns.wrapping_sub(sum_ns(later)));
            }
            for &folded in &later[from.max(1) as usize - 1..to as usize - 1] {
                add(unfolded(folded, mean_ns));
            }
            self.extras[0].push(share_ns);
            self.extras[1].push(all_ns.wrapping_sub(share_ns));
        }
        Ok(())
    }

    #[inline(always)]
    fn unpack(&self, pack: usize, lanes: &mut [i64; LANES]) {
        unpack(&mut &self.stream[self.bounds[pack] as usize..], self.packs[pack], lanes);
    }

    /// Where the source's pack lies, if some terms are no more than that.
    #[inline(always)]
    fn same_pack(&self, terms: &[Term], lanes: u8) -> Option<Range<usize>> {
        let factor = |term: &Term| self.factors[usize::from(term.share)];
        let mut counted = terms.iter().filter(|it| !matches!(factor(it), Factor::Nothing));
        let term = counted.next()?;
        let pack = term.from as usize / LANES;
        let is_same = term.lanes == lanes
            && self.packs.get(pack) == Some(&lanes)
            && matches!(factor(term), Factor::All)
            && counted.next().is_none();
        is_same.then(|| self.bounds[pack] as usize..self.bounds[pack + 1] as usize)
    }

    #[inline(always)]
    fn sums(&self, terms: &[Term]) -> [i64; LANES] {
        let (mut sums, mut pack, mut unpacked) = ([0i64; LANES], usize::MAX, [0; LANES]);
        for &Term { from, share, to, lanes } in terms {
            let factor = self.factors[usize::from(share)];
            let values = match factor {
                Factor::Nothing => continue,
                _ if from >= EXTRAS => {
                    &self.extras[usize::from(from & REST != 0)][(from % REST) as usize..]
                }
                _ => {
                    if std::mem::replace(&mut pack, from as usize / LANES) != pack {
                        self.unpack(pack, &mut unpacked);
                    }
                    &unpacked[from as usize % LANES..]
                }
            };
            let each = sums[to.into()..].iter_mut().zip(values).take(lanes.into());
            match factor {
                Factor::Other(fraction, sign) => each.for_each(|(sum, &ns)| {
                    *sum = sum.wrapping_add(fraction.of_ns(ns).wrapping_mul(sign))
                }),
                _ => each.for_each(|(sum, &ns)| *sum = sum.wrapping_add(ns)),
            }
        }
        sums
    }
}

/// Appends packs. It gathers those that are copied in a row, and those that are new.
struct Writer<'a> {
    source: &'a [u8],
    uncopied: Range<usize>,
    batch: Batch,
    values: usize,
    counts: Vec<u8>,
    bytes: Vec<u8>,
}

impl<'a> Writer<'a> {
    fn new(source: &'a [u8]) -> Self {
        let (counts, bytes) = (Vec::with_capacity(BATCH), Vec::with_capacity(2 * source.len()));
        Self { source, uncopied: 0..0, batch: [0; _], values: 0, counts, bytes }
    }

    #[inline(always)]
    fn flush(&mut self) -> &mut Vec<u8> {
        if !self.uncopied.is_empty() {
            self.bytes.extend_from_slice(&self.source[std::mem::take(&mut self.uncopied)]);
        } else if !self.counts.is_empty() {
            push_batch(&self.batch, &self.counts, &mut self.bytes);
            self.counts.clear();
            self.values = 0;
        }
        &mut self.bytes
    }

    #[inline(always)]
    fn copy(&mut self, pack: Range<usize>) {
        if self.uncopied.is_empty() || self.uncopied.end != pack.start {
            self.flush();
            self.uncopied.start = pack.start;
        }
        self.uncopied.end = pack.end;
    }

    /// The lanes beyond `count` must be empty.
    #[inline(always)]
    fn push(&mut self, lanes: &[i64; LANES], count: u8) {
        if !are_short(lanes) {
            return packed::push(&lanes[..count.into()], self.flush());
        } else if !self.uncopied.is_empty() || self.counts.len() == BATCH {
            self.flush();
        }
        self.batch[self.values..][..LANES].copy_from_slice(&lanes.map(|it| it as u32));
        self.values += usize::from(count);
        self.counts.push(count);
    }
}

impl Picks {
    /// Each pack with its terms.
    #[inline(always)]
    fn each(&self) -> impl Iterator<Item = (Pick, &[Term])> {
        let mut terms = &self.terms[..];
        self.packs.iter().map(move |&pick| {
            let own;
            (own, terms) =
                terms.split_at(if pick.code == Code::Wait { 0 } else { pick.count as usize });
            (pick, own)
        })
    }

    /// Gives no less than the dearest cost of each link. Unless the edges' terms are what each costs less than that,
    /// it also gives each edge's cost, in the order of the packs.
    #[inline(always)]
    fn costs_ns(
        &self,
        values: &Values,
        source_ns: &[i64],
        (links, reading): (usize, usize),
    ) -> (Vec<i64>, Option<Vec<i64>>) {
        let bases_ns = Vec::from_iter(self.bases.iter().map(|base| {
            source_ns.get(base.source_link as usize).unwrap_or(&0) + base.more_ns[reading]
        }));
        let (mut dearest_ns, bases) = (vec![0; links], self.bases.iter().zip(&bases_ns));
        bases.clone().for_each(|(base, &ns)| dearest_ns[base.link as usize] = ns);
        let adds = |(share, factor): (&(Share, bool), &Factor)| {
            share.1 && !matches!(factor, Factor::Nothing)
        };
        let is_kept = |(base, &ns): (&Base, &i64)| {
            base.more_ns[reading] >= 0 && dearest_ns[base.link as usize] == ns
        };
        if !self.shares.iter().zip(&values.factors).any(adds) && { bases }.all(is_kept) {
            return (dearest_ns, None);
        }
        dearest_ns.fill(0);
        let (mut costs_ns, mut bases) =
            (Vec::with_capacity(self.edge_base.len()), &self.edge_base[..]);
        for (pick, terms) in self.each().filter(|it| it.0.code == Code::Edge) {
            let own = bases.split_off(..pick.lanes.into()).expect("each lane has its base");
            for (&base, less_ns) in own.iter().zip(values.sums(terms)) {
                let ns = (bases_ns[base as usize] - less_ns).max(0);
                let dearest_ns = &mut dearest_ns[self.bases[base as usize].link as usize];
                if ns > *dearest_ns {
                    std::hint::cold_path();
                    *dearest_ns = ns;
                }
                costs_ns.push(ns);
            }
        }
        (dearest_ns, Some(costs_ns))
    }

    /// Appends the program's times. Its longest piece is no shorter than the source's.
    pub fn write(&self, given: Given, out: &mut Vec<u8>) -> Result<(), TileError> {
        with_newer_instructions(
            #[inline(always)]
            || self.write_times(given, out),
        )
    }

    #[inline(always)]
    fn write_times(&self, mut given: Given, out: &mut Vec<u8>) -> Result<(), TileError> {
        let Preamble { mut longest_ns, rest: mut stream, .. } = given.preamble;
        let source_ns = std::mem::take(&mut given.preamble.link_cost_ns);
        let mut first_events = take_all(&mut stream, given.earlier_events.len());
        first_events.iter_mut().zip(given.earlier_events).for_each(|(own, &it)| *own -= it as i64);
        let setting = (given.links, given.reading);
        let values = Values::new(self, stream, given)?;
        let (dearest_ns, costs_ns) = self.costs_ns(&values, &source_ns, setting);
        let mut edges = costs_ns.as_ref().map(|all| all.iter().zip(&self.edge_base));
        let (mut writer, mut waits) = (Writer::new(stream), &self.waits[..]);
        for (Pick { code, lanes, count }, terms) in self.each() {
            if code == Code::Wait {
                let own = waits.split_off(..count as usize).expect("each wait has its bytes");
                writer.flush().extend_from_slice(own);
            } else if let Some(edges) = edges.as_mut().filter(|_| code == Code::Edge) {
                let mut less_ns = [0; LANES];
                for (less_ns, (ns, &base)) in less_ns[..lanes.into()].iter_mut().zip(edges) {
                    *less_ns = dearest_ns[self.bases[base as usize].link as usize] - ns;
                }
                writer.push(&less_ns, lanes);
            } else if let Some(pack) = values.same_pack(terms, lanes) {
                writer.copy(pack);
            } else {
                let sums = values.sums(terms);
                if code == Code::Work {
                    longest_ns = sums.into_iter().fold(longest_ns, i64::max);
                }
                writer.push(&sums, lanes);
            }
        }
        [&[longest_ns], &dearest_ns[..], &first_events].iter().for_each(|it| push_all(it, out));
        out.extend_from_slice(writer.flush());
        out.extend(PADDING);
        Ok(())
    }
}
