//! What a rank does for all, such as output, is its work and no stall.
//!
//! The loss table keeps such time as delays in a run that has it seldom, and as steady time in one that has
//! it more often. Both become steady time here, so that like is compared with like.

use itertools::Itertools;
use ripplecast_sim::loss::thresholds::FEWEST;

use crate::SIDES;
use crate::stats::median;
use crate::summary::{Aside, Kind, RankTime, Series, StepTime, TraceSummary};
use crate::thresholds::MAIN_SHARE;

fn may_be_work(series: &Series) -> bool {
    matches!(series.kind, Kind::Compute | Kind::Files)
}

/// Takes for work the delays in steps in which no peer entered their region.
pub fn take_lone_visits(run: &mut TraceSummary) {
    for series in run.series.iter_mut().filter(|series| may_be_work(series)) {
        let Series { ranks, steps, departures, .. } = series;
        let is_visited = |step: u32| steps.binary_search_by_key(&step, |visit| visit.step).is_ok();
        let lone = departures.extract_if(.., |delay| delay.ns > 0 && !is_visited(delay.step));
        let lone = lone.collect_vec();
        let other_pieces = steps.iter().map(|visit| visit.pieces).sum::<u64>();
        let mut visits = Vec::new();
        for delays in lone.chunk_by(|delay, next| delay.rank == next.rank) {
            let Ok(at) = ranks.binary_search_by_key(&delays[0].rank, |time| time.rank) else {
                continue;
            };
            let (time, ns) = (&mut ranks[at], delays.iter().map(|delay| delay.ns).sum::<i64>());
            let variance = (time.delay_error_ns as f64).powi(2)
                - delays.iter().map(|delay| delay.ns as f64 * delay.step_ns()).sum::<f64>();
            (time.steady_ns, time.delay_ns) = (time.steady_ns + ns, (time.delay_ns - ns).max(0));
            time.stretch_ns = time.stretch_ns.min(time.delay_ns);
            time.delay_error_ns = (variance.max(0.).sqrt() as i64).min(time.delay_ns);
            let count = delays.iter().map(|delay| u64::from(delay.steps)).sum::<u64>();
            let pieces = (time.pieces.saturating_sub(other_pieces) / count).max(1);
            for delay in delays {
                let steps = delay.step..delay.step + delay.steps;
                visits.extend(steps.map(|step| (step, (delay.step_ns(), pieces as f64))));
            }
        }
        steps.extend(visits.into_iter().into_group_map().into_iter().map(|(step, ranks)| {
            let ns = median(ranks.iter().map(|rank| rank.0)) as i64;
            let pieces = median(ranks.iter().map(|rank| rank.1)) as u64;
            StepTime { step, ns, pieces, longest_ns: ns / pieces as i64 }
        }));
        steps.sort_by_key(|visit| visit.step);
    }
}

fn fold(time: &mut RankTime) {
    let RankTime { rank, pieces, steady_ns, steady_error_ns, delay_ns, outside, aside, .. } = *time;
    let aside = Aside {
        steady_ns: aside.steady_ns + aside.delay_ns - aside.left_out_ns,
        delay_ns: 0,
        left_out_ns: 0,
        ..aside
    };
    let steady_ns = steady_ns + delay_ns;
    *time = RankTime {
        rank,
        pieces,
        steady_ns,
        steady_error_ns,
        outside,
        aside,
        ..RankTime::default()
    };
}

/// Takes for work a rank's recurring delays that the other run has as its level, and those that it has in both runs
/// whenever it enters a rare region.
pub fn take_recurring_delays(runs: &mut [TraceSummary; 2]) {
    let counts = runs.each_ref().map(TraceSummary::step_count);
    let [old, new] = runs.each_mut().map(|run| run.series.iter_mut().filter(|it| may_be_work(it)));
    let both = old.merge_join_by(new, |a, b| (&a.region, a.kind).cmp(&(&b.region, b.kind)));
    for both in both.filter_map(|pair| pair.both()).map(<[_; 2]>::from) {
        let visits = both.each_ref().map(|series| series.visits());
        if visits.iter().any(|visits| visits.steps == 0.) {
            continue;
        }
        let is_rare = SIDES.into_iter().any(|side| visits[side].steps < counts[side] - 0.5);
        let most_visits = both.each_ref().map(|series| MAIN_SHARE * series.steps.len() as f64);
        let [old, new] = both.map(|series| series.ranks.iter_mut());
        let ranks = old.merge_join_by(new, |a, b| a.rank.cmp(&b.rank));
        for times in ranks.filter_map(|pair| pair.both()).map(<[_; 2]>::from) {
            let in_a_visit = |side: usize, ns: f64| ns / visits[side].steps;
            let delays_ns = SIDES.map(|side| in_a_visit(side, times[side].delay_ns as f64));
            let levels_ns =
                SIDES.map(|side| in_a_visit(side, times[side].steady_ns as f64 - visits[side].ns));
            let delayed = usize::from(delays_ns[1] > delays_ns[0]);
            let is_level_in_other = times[delayed].delay_count()
                >= most_visits[delayed].min(FEWEST as f64)
                && 2. * levels_ns[1 - delayed].min(levels_ns[1 - delayed] - levels_ns[delayed])
                    > delays_ns[delayed] - delays_ns[1 - delayed];
            let is_always_delayed = |side: usize| times[side].delay_count() >= most_visits[side];
            if is_level_in_other || is_rare && SIDES.into_iter().all(is_always_delayed) {
                times.into_iter().for_each(fold);
            }
        }
    }
}
