//! The chain of waits from a victim back to the origin, with each rank in it once.
//!
//! Ranks that are already late go on waiting briefly for each other. Of a rank's waits the chain
//! keeps the one that brought the delay to it: the wave's first, or else the critical path's.

use ripplecast_tile::WindowId;
use ripplecast_trace::{Nanos, RankId};
use rustc_hash::FxHashMap;

use super::finding::Finding;
use super::target::Target;
use super::wave::Wave;
use crate::answer::{ChainEntry, WaitKind, Why};
use crate::path::{Anchor, Leg, Path, Piece};
use crate::{Result, Run};

/// Adds a finding's chain and, if it is the origin, its reach.
pub(super) fn trace(run: &Run, why: &mut Why, target: &Target, finding: &Finding) -> Result<()> {
    let (mut victim, mut hops, mut first_hop) = (None, None, None);
    if let Some(place) = target.wait {
        let view = run.view(place.window)?;
        let call = view.call(place)?;
        let held = finding.held.iter().find(|held| held.place == place && target.is_whole_call);
        victim = Some(held.map_or_else(
            || Piece::of(&call, call.awaited().as_ref()),
            |held| finding.hop_to(held),
        ));
    }
    if !finding.removal.is_empty() && !finding.is_undecided() {
        let wave = Wave::follow(run, target, finding)?;
        if victim.is_none() {
            victim = wave.victim()?;
        }
        hops = victim.map_or(Ok(None), |victim| wave.hops_from(victim))?;
        if hops.is_none() {
            first_hop = wave.first_hop()?.filter(|_| target.wait.is_none());
        }
        if why.reach.insert(wave.reach()).ranks_hit == 0 && victim.is_none() {
            hops = Some(Vec::new());
        }
    }
    let on_path = &finding.on_path;
    let last = if finding.is_undecided() { on_path } else { &finding.piece };
    let around = |leg: &&Leg| leg.span_ns.end >= on_path.end_ns;
    let leg = target.legs.iter().find(around).map(|leg| leg.anchor);
    for anchor in victim.map(|victim| Anchor::Wait(victim.place)).into_iter().chain(leg) {
        if hops.is_none() {
            hops = hops_to(run, anchor, on_path)?;
            if let (Some([]), Anchor::Cut(window), true) =
                (hops.as_deref(), anchor, on_path.is(last) && !finding.is_undecided())
            {
                hops = hops_from_cut(run, window, on_path)?;
            }
            if let Some(hops) = hops.as_mut().filter(|_| !on_path.is(last)) {
                hops.push(finding.hop_to(on_path));
            }
        }
    }
    let hops = hops.filter(|hops| !hops.is_empty()).unwrap_or_else(|| Vec::from_iter(first_hop));
    let of_companion = match (&hops[..], first_hop) {
        ([only], Some(hop))
            if only.is(&hop) && hop.hop.is_some_and(|it| it.cause != last.rank()) =>
        {
            work_before(run, &hop, last)?
        }
        _ => None,
    };
    let last = &of_companion.map_or_else(|| last_before(run, &hops, last), Ok)?;
    if !finding.is_undecided() || !hops.is_empty() {
        why.chain = chain(run, &hops, last, !finding.is_undecided());
    }
    Ok(())
}

/// An origin of several pieces may have delayed others before its largest began. The chain then ends at
/// the piece of that region which came before the first release.
fn last_before(run: &Run, hops: &[Piece], largest: &Piece) -> Result<Piece> {
    let from_it =
        hops.iter().filter(|piece| piece.hop.is_some_and(|hop| hop.cause == largest.rank()));
    let Some(first) =
        from_it.min_by_key(|piece| piece.start_ns).filter(|it| it.start_ns < largest.start_ns)
    else {
        return Ok(*largest);
    };
    let (mut last, view) = (None, run.view(first.place.window)?);
    for call in view.calls(largest.rank())?.take_while(|call| call.before_ns <= first.start_ns) {
        let pieces = [Piece::gap_before(&call), view.own_part(&call).0].into_iter();
        let done = pieces.filter(|piece| piece.end_ns <= first.start_ns && piece.length_ns() > 0);
        last = last
            .into_iter()
            .chain(done)
            .max_by_key(|piece| (piece.column() == largest.column(), piece.end_ns));
    }
    Ok(if last.is_some() { last } else { work_before(run, first, largest)? }.unwrap_or(*largest))
}

/// What the rank that released a wait did last: in the origin's region, if it has not waited since.
fn work_before(run: &Run, wait: &Piece, origin: &Piece) -> Result<Option<Piece>> {
    let anchor = if wait.start_ns > wait.entered_ns {
        Anchor::Wait(wait.place)
    } else {
        Anchor::End(wait.place)
    };
    let (mut path, mut last) = (Path::new(run, anchor)?, None);
    let cause = path.back_to(0)?.and_then(|own| own.hop).map(|hop| hop.cause);
    while let Some(piece) = path.back_to(0)?.filter(|it| Some(it.rank()) == cause) {
        if piece.column() == origin.column() {
            return Ok(Some(piece));
        }
        last = last.or(Some(piece));
    }
    Ok(last)
}

/// The chain of a wait that has no origin ends at the rank that held it up longest.
pub(super) fn trace_without_origin(run: &Run, why: &mut Why, pieces: &[Piece], victim: RankId) {
    let on_path = |rank: &RankId| pieces.iter().skip(1).any(|piece| piece.rank() == *rank);
    let blamed = why.causes.iter().map(|cause| cause.rank).find(on_path);
    let held = pieces.iter().enumerate().skip(1).filter(|(_, piece)| match blamed {
        Some(rank) => piece.rank() == rank,
        None => piece.rank() != victim,
    });
    if let Some((index, last)) = held.max_by_key(|(_, piece)| piece.length_ns()) {
        let hops: Vec<_> =
            pieces[..index].iter().filter(|piece| piece.hop.is_some()).copied().collect();
        why.chain = chain(run, &hops, last, false);
    }
}

/// The path to a cut ends on the rank that came last, and so lacks the others' waits for it.
fn hops_from_cut(run: &Run, window: WindowId, origin: &Piece) -> Result<Option<Vec<Piece>>> {
    let (view, next) =
        (run.view(window)?, RankId((origin.rank().0 + 1) % run.summary.plan.ranks()));
    let wait = view.calls(next)?.last().filter(|call| call.waited_ns() > 0);
    wait.map_or(Ok(None), |call| hops_to(run, Anchor::Wait(call.place), origin))
}

/// The hops from `anchor` back to `origin`, or `None` if the path misses it.
fn hops_to(run: &Run, anchor: Anchor, origin: &Piece) -> Result<Option<Vec<Piece>>> {
    let (mut path, mut hops) = (Path::new(run, anchor)?, Vec::new());
    while let Some(piece) = path.back_to(origin.start_ns)? {
        if piece.is(origin) {
            return Ok(Some(hops));
        }
        hops.extend(piece.hop.map(|_| piece));
    }
    Ok(None)
}

/// `hops` are latest first. The first is the victim's, and is always kept.
fn chain(run: &Run, hops: &[Piece], origin: &Piece, is_origin: bool) -> Vec<ChainEntry> {
    let earliest: FxHashMap<RankId, usize> =
        hops.iter().enumerate().map(|(index, piece)| (piece.rank(), index)).collect();
    let (mut chain, mut released_ns, mut next) = (Vec::new(), None, 0);
    while let Some((piece, hop)) = hops.get(next).and_then(|piece| Some((piece, piece.hop?))) {
        let (kind, until_ns) = match piece.start_ns < piece.entered_ns {
            true => (WaitKind::Transfer, piece.end_ns),
            // Only the times say who passed a collective on, and estimated clocks may point to the wrong call.
            false
                if hop.kind == WaitKind::CollectiveRelay
                    && run.summary.plan.clocks_are_estimated =>
            {
                (WaitKind::Unlinked, piece.start_ns)
            }
            false => (hop.kind, piece.start_ns),
        };
        chain.push(ChainEntry {
            waited_ns: Nanos(until_ns - piece.entered_ns),
            wait: Some(kind),
            ..entry(run, piece, released_ns)
        });
        released_ns = Some(Nanos(piece.start_ns));
        match earliest.get(&hop.cause) {
            Some(&index) if hop.cause != origin.rank() => next = index.max(next + 1),
            _ => break,
        }
    }
    chain.push(ChainEntry { is_origin, ..entry(run, origin, released_ns) });
    chain
}

fn entry(run: &Run, piece: &Piece, released_ns: Option<Nanos>) -> ChainEntry {
    let summary = &run.summary;
    ChainEntry {
        rank: piece.rank(),
        node: summary.plan.node_of(piece.rank()).id,
        step: summary.plan.step_of(piece.phase),
        op: if piece.gap { "compute".to_owned() } else { piece.op.word().to_owned() },
        region: summary.region_name(piece.region).to_owned(),
        event: piece.event,
        start_ns: Nanos(if piece.hop.is_some() { piece.entered_ns } else { piece.own_start_ns() }),
        end_ns: Nanos(piece.end_ns),
        waited_ns: Nanos::ZERO,
        wait: None,
        released_ns,
        is_origin: false,
    }
}
