//! Clears a rank in two passes over its cells, with means in place of medians and no search for spells.
//!
//! Most ranks of a large job are calm. Every bar here is lower than that of [`Series`](super::Series),
//! and holds on both sides of the mean, which a frequent fault moves. So whatever is in doubt goes on there.

use ripplecast_sim::Activity;

use super::Load;
use super::epoch::{Cell, Epoch, Track};
use super::peers::Role;
use crate::stats::ByRegion;
use crate::thresholds::{DEVIATIONS, ERRORS, FEWEST, SAME_ROLE, SCREEN, SPIKE, USUAL_PARTS};

/// One region of a rank, over its steps.
#[derive(Clone, Copy, Default)]
struct Sums {
    ns: f32,
    base: f32,
    cells: usize,
    /// The most that a longest piece's measure is, as a share of that piece.
    quickest: f32,
}

/// The rank's load, if nothing in its work of an activity comes near a bar.
pub(super) fn calm(epoch: &Epoch, track: &Track, role: &Role, activity: Activity) -> Option<Load> {
    let (steps, all, least_ns) = (epoch.step_rows(), track.of(activity), SCREEN * epoch.least_ns);
    let (noise, is_compute) = (&role.noise[activity as usize], activity == Activity::Compute);
    let first = all.partition_point(|own| own.row < steps.start);
    let cells = &all[first..all.partition_point(|own| own.row < steps.end)];
    let rows = || cells.chunk_by(|a, b| a.row == b.row);
    let is_slight = |row: &[Cell]| row.iter().map(|own| own.ns).sum::<f32>() < least_ns / 2.;
    if !is_compute && rows().all(is_slight) {
        return Some(Load::default());
    }
    let base = |cell: &Cell| match is_compute {
        true => role.levels.get(&(cell.row, cell.region)).map(|own| [own.ns, own.longest_ns]),
        false => Some([cell.pieces as f32, 1.]),
    };
    let is_like_peers =
        |own: &Cell| own.ns < least_ns / 8. || base(own).is_some_and(|base| own.ns < 2. * base[0]);
    if is_compute && !all[..first].iter().chain(&all[first + cells.len()..]).all(is_like_peers) {
        return None;
    }
    let (mut regions, mut bases) = (ByRegion::<Sums>::default(), Vec::with_capacity(cells.len()));
    for cell in cells {
        let (base, own) = (base(cell)?, regions.entry(cell.region));
        let quickest = own.quickest.max(base[1] / cell.longest_ns.max(1.));
        *own =
            Sums { ns: own.ns + cell.ns, base: own.base + base[0], cells: own.cells + 1, quickest };
        bases.push(base);
    }
    let is_other = |own: &Sums| own.ns > 2. * own.base || own.cells < FEWEST && own.ns > least_ns;
    if is_compute && regions.iter().any(|own| is_other(&own.1)) {
        return None;
    }
    // For each row: its expectation, and what it took beyond that.
    let (mut found, mut bases) = (Vec::<[f32; 2]>::with_capacity(steps.len()), bases.into_iter());
    for row in rows() {
        let mut sums = [0.; 2];
        for (cell, base) in row.iter().zip(&mut bases) {
            let own = *regions.entry(cell.region);
            let (expected_ns, longest_ns) = (base[0] * own.ns / own.base, base[1] / own.quickest);
            let off_ns = (cell.ns - expected_ns).abs();
            let is_beyond = |scatter: &f32| off_ns > SCREEN * ERRORS * scatter * expected_ns;
            if cell.longest_ns > (SCREEN * SPIKE * longest_ns).max(longest_ns + least_ns)
                || 2. * off_ns > least_ns && noise.regions.get(&cell.region).is_some_and(is_beyond)
            {
                return None;
            }
            sums = [sums[0] + expected_ns, sums[1] + cell.ns - expected_ns];
        }
        found.push(sums);
    }
    let (count, usual_ns) = (found.len() as f32, found.iter().map(|own| own[0]).sum::<f32>());
    let is_plain = |&[expected_ns, off_ns]: &[f32; 2]| {
        8. * count * expected_ns > usual_ns
            && off_ns.abs()
                <= (SCREEN * DEVIATIONS * noise.scatter * expected_ns).max(least_ns / 2.)
    };
    let is_even = found.iter().all(|own| 4. * own[1].abs() < least_ns)
        || !may_have_spells(&found, noise.flutter, noise.least_share(activity));
    let is_in_step = found.len() >= FEWEST && count >= SAME_ROLE * role.rows as f32;
    (is_in_step && is_even && found.iter().all(is_plain)).then(|| {
        let error = match found.len() >= USUAL_PARTS * FEWEST {
            true => found.iter().map(|own| own[1] * own[1]).sum::<f32>().sqrt() / usual_ns,
            false => 1.5 * noise.scatter / count.sqrt(),
        };
        let share = usual_ns / regions.iter().map(|own| own.1.base).sum::<f32>();
        Load { share, error, usual_ns, ..Load::new(track, found.len()) }
    })
}

/// Whether any 2, 4, 8 or more rows on end are off their expectation, by more than chance and by a
/// good part of `least`, a share. One such run covers half of any spell, or of what is left beside it.
fn may_have_spells(rows: &[[f32; 2]], deviation: f32, least: f32) -> bool {
    let mut sums = Vec::from_iter(rows.iter().map(|own| own[1] / own[0]));
    (0..rows.len().max(1).ilog2()).map(|power| 1 << power).any(|half| {
        (0..sums.len() - half).for_each(|at| sums[at] += sums[at + half]);
        sums.truncate(sums.len() - half);
        let count = 2. * half as f32;
        let chance = DEVIATIONS * deviation * (count * (1. - count / rows.len() as f32)).sqrt();
        let bar = (SCREEN * chance).max(count * least / 4.);
        sums.iter().any(|own| own.abs() > bar)
    })
}
