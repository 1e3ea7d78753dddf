//! Books the cells of a row that lie above their expectation.

use ripplecast_sim::{Activity, Shortening};

use super::{Row, Series};
use crate::excess::{Overrun, spread};
use crate::thresholds::{DEVIATIONS, ERRORS, OWN_WORK_SHARE, SPIKE};

impl Series<'_> {
    pub(super) fn add_overruns(
        &self,
        (row, usual_ns): (&Row, f32),
        is_slow: bool,
        found: &mut Vec<Overrun>,
    ) {
        let (least_ns, is_step) =
            (self.epoch.least_ns, self.epoch.step_rows().contains(&row.number));
        // A light step scatters by a larger share than the usual one.
        let expected_ns = row.expected_ns.max((row.expected_ns * usual_ns).sqrt());
        let row_ns = row.ns - row.expected_ns;
        let bar_ns = least_ns.max(DEVIATIONS * self.scatter * expected_ns);
        let (is_over, mut entries) = (is_step && row_ns > bar_ns, Vec::new());
        // What start-up does alone is a bottleneck, also where it lies in the first step.
        let is_start_up = |at: usize| {
            row.number == 1
                && self.epoch.phases_of(0..=0).start() == self.epoch.phases.start()
                && self.expected[at].ns <= OWN_WORK_SHARE * self.cells[at].ns
                && self.usual_longest_ns(self.cells[at].region) == 0.
        };
        for at in row.cells.clone() {
            let (cell, own) = (&self.cells[at], &self.expected[at]);
            let (excess_ns, spike_ns) = (cell.ns - own.ns, cell.longest_ns - own.longest_ns);
            if excess_ns.max(spike_ns) <= least_ns / 8. {
                continue;
            }
            let is_plain = match is_step {
                true => !is_start_up(at),
                false => {
                    self.activity == Activity::Compute
                        && self.usual_longest_ns(cell.region) > own.longest_ns / SPIKE
                        && own.ns > 0.
                }
            };
            let is_beyond = |scatter: &f32| {
                excess_ns > least_ns.max(ERRORS * scatter * own.ns * expected_ns / row.expected_ns)
            };
            let stands_out = cell.longest_ns > SPIKE * own.longest_ns && spike_ns > least_ns
                || is_step && self.noise.regions.get(&cell.region).is_some_and(is_beyond);
            if !is_plain
                || !(is_over && excess_ns > row_ns / 64.
                    || stands_out
                    || is_slow && self.is_spiky(at))
            {
                continue;
            }
            let (by, excess_ns) =
                if cell.pieces == 1 || spike_ns > 0.75 * excess_ns || self.is_spiky(at) {
                    let [mean_ns, longest_ns] = [own.ns / cell.pieces as f32, own.longest_ns];
                    let to_ns = if cell.pieces == 1 {
                        mean_ns
                    } else {
                        (cell.longest_ns - excess_ns).min(longest_ns).max(mean_ns)
                    };
                    // Other pieces may have grown too, by less.
                    let (usual_ns, room_ns) =
                        (longest_ns.max(to_ns), cell.longest_ns - longest_ns.max(to_ns));
                    let margin_ns =
                        if cell.pieces == 1 { room_ns } else { usual_ns.max(room_ns / 4.) };
                    let over_ns = usual_ns + room_ns.min(margin_ns).max(0.) / 2.;
                    (Shortening::Trim { over_ns, to_ns }, excess_ns.max(spike_ns))
                } else {
                    (Shortening::Scale(own.ns / cell.ns), excess_ns)
                };
            let of = (self.track.rank, self.activity);
            entries.push(Overrun::new(self.epoch, of, cell, by, excess_ns));
        }
        if is_over && self.activity == Activity::Compute {
            let cells = row.cells.clone().filter(|&at| !is_start_up(at));
            let cells = cells.map(|at| (&self.cells[at], self.expected[at].ns));
            spread::gather((self.epoch, self.track.rank), (cells, bar_ns), &mut entries);
        }
        found.append(&mut entries);
    }
}
