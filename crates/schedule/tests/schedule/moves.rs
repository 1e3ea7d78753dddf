//! Tasks that are costly to move.

use std::time::{Duration, Instant};

use ripplecast_schedule::{Action, Scheduler, Sizes, Window, WorkerGroup};
use ripplecast_trace::ServerId;

/// When an idle group takes a task of one that has two left and never ends its first.
fn taken_after(cost: Duration) -> Duration {
    let group = |(id, home)| WorkerGroup {
        servers: vec![ServerId(id)],
        home,
        copies: Vec::new(),
        slots: 1,
    };
    let mut scheduler = Scheduler::new(
        &[(); 4].map(|()| Window { events: 1, starts_segment: true }),
        &[],
        Sizes { least: 1, most: 1, longest_segment: u64::MAX },
        [(1, 0..1), (2, 1..4)].map(group).into(),
    );
    scheduler.handle_cost_of_moves(cost);
    let began = Instant::now();
    let Some(Action::Start(first)) = scheduler.poll_action(began) else { panic!("none starts") };
    assert_eq!(first.windows, 0..1);
    while scheduler.poll_action(began).is_some() {}
    let idle = began + Duration::from_millis(100);
    scheduler.handle_success(idle, first.id);
    let mut now = idle;
    while scheduler.poll_action(now).is_none() {
        now = scheduler.poll_timeout().expect("it looks again");
    }
    now - began
}

#[test]
fn an_idle_group_waits_for_as_long_as_a_move_costs() {
    assert_eq!(taken_after(Duration::ZERO), Duration::from_millis(100));
    assert_eq!(taken_after(Duration::from_secs(2)), Duration::from_secs(2));
}
