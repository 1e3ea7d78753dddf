//! Four servers with homes whose thirds have copies on the three others.

use std::collections::BTreeSet;
use std::ops::Range;
use std::time::{Duration, Instant};

use ripplecast_schedule::{Action, Scheduler, Sizes, Spread, Window, WorkerGroup};
use ripplecast_trace::ServerId;

fn scheduler(home: u32, least: u64) -> Scheduler {
    let group = |at: u32| {
        let start = |third| (at + 3 - third) % 4 * home + third * home / 3;
        WorkerGroup {
            servers: vec![ServerId(at.into())],
            home: at * home..(at + 1) * home,
            copies: (0..3).map(|third| start(third)..start(third) + home / 3).collect(),
            slots: 2,
        }
    };
    let windows = vec![Window { events: 1, starts_segment: true }; 4 * home as usize];
    let sizes = Sizes { least, most: 100, longest_segment: 100 };
    Scheduler::new(&windows, &[], sizes, (0..4).map(group).collect())
}

/// A task, its group and its windows.
type Started = (u32, usize, Range<u32>);

/// The tasks that start, and those that are cancelled.
fn actions(scheduler: &mut Scheduler, now: Instant) -> (Vec<Started>, Vec<u32>) {
    let (mut started, mut cancelled) = (Vec::new(), Vec::new());
    while let Some(action) = scheduler.poll_action(now) {
        match action {
            Action::Start(task) => {
                let Spread::Group(group) = task.spread else { panic!("{task:?}") };
                started.push((task.id, group, task.windows));
            }
            Action::Cancel(id) => cancelled.push(id),
        }
    }
    (started, cancelled)
}

/// Task 0 straggles, and tasks 4 to 6 back it up.
fn backed_up() -> (Scheduler, Instant) {
    let (mut scheduler, begun) = (scheduler(6, 8), Instant::now());
    let homes = vec![(0, 0, 0..6), (1, 1, 6..12), (2, 2, 12..18), (3, 3, 18..24)];
    assert_eq!(actions(&mut scheduler, begun), (homes, vec![]));
    (1..4).for_each(|id| assert!(scheduler.handle_success(begun + Duration::from_millis(10), id)));
    let now = begun + Duration::from_millis(100);
    let parts = vec![(4, 1, 0..2), (5, 2, 2..4), (6, 3, 4..6)];
    assert_eq!(actions(&mut scheduler, now), (parts, vec![]));
    (scheduler, now)
}

#[test]
fn a_straggler_that_ends_first_cancels_all_its_backups() {
    let (mut scheduler, now) = backed_up();
    assert!(scheduler.handle_success(now, 0));
    assert_eq!(actions(&mut scheduler, now), (vec![], vec![4, 5, 6]));
    assert!(scheduler.is_finished() && !scheduler.handle_success(now, 4));
}

#[test]
fn the_part_of_a_failed_backup_is_done_again_only_once_the_straggler_has_lost() {
    let (mut scheduler, now) = backed_up();
    scheduler.handle_failure(now, 5);
    assert_eq!(actions(&mut scheduler, now), (vec![], vec![5]));
    assert!(scheduler.handle_success(now, 4));
    assert_eq!(actions(&mut scheduler, now), (vec![(7, 0, 2..4)], vec![0]));
    assert!(!scheduler.handle_success(now, 0));
    assert!(scheduler.handle_success(now, 6) && !scheduler.is_finished());
    assert!(scheduler.handle_success(now, 7) && scheduler.is_finished());
}

#[test]
fn a_slow_servers_windows_are_taken_before_the_others_have_ended_their_own() {
    let (mut scheduler, now) = (scheduler(30, 1), Instant::now());
    let mut order = Vec::new();
    while order.len() < 30 {
        for (id, group, windows) in actions(&mut scheduler, now).0 {
            if group > 0 && scheduler.handle_success(now, id) && group == 1 {
                order.extend(windows);
            }
        }
    }
    let first_copy = order.iter().position(|window| (0..10).contains(window)).unwrap();
    assert!(first_copy < 10, "{order:?}");
}

/// The tick at which all is done, if each server works through its tasks in order.
fn last_tick(home: u32, window_ticks: [u64; 4]) -> u64 {
    let (mut scheduler, begun) = (scheduler(home, 1), Instant::now());
    let (mut ends, mut free_at, mut tick) = (BTreeSet::new(), [0; 4], 0);
    while !scheduler.is_finished() {
        for (id, group, windows) in actions(&mut scheduler, begun + Duration::from_micros(tick)).0 {
            free_at[group] = free_at[group].max(tick) + window_ticks[group] * windows.len() as u64;
            ends.insert((free_at[group], id));
        }
        let (end, id) = ends.pop_first().expect("windows are left that nobody takes");
        tick = end;
        assert!(scheduler.handle_success(begun + Duration::from_micros(tick), id));
    }
    tick
}

#[test]
fn servers_of_unlike_speed_end_within_a_slow_window_of_the_best() {
    for window_ticks in [[10, 10, 10, 10], [30, 10, 10, 10], [30, 30, 10, 10], [10, 25, 14, 35]] {
        for home in [9, 30, 90] {
            let speed: f64 = window_ticks.iter().map(|&ticks| 1. / ticks as f64).sum();
            let best = (f64::from(4 * home) / speed).ceil() as u64;
            let (took, slowest) =
                (last_tick(home, window_ticks), window_ticks.iter().max().unwrap());
            assert!(took <= best + slowest, "{window_ticks:?} and {home}: {took} against {best}");
        }
    }
}
