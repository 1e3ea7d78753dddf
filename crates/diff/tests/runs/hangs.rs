//! `nodes` charges a host with the jobs that hung on it.

use ripplecast_diff::{HostTally, JobHosts, TraceSummary};
use ripplecast_judge::Scale;
use ripplecast_trace::RankId;
use ripplecast_wire::{Finding, FindingKind};
use serde_json::json;

use crate::{Recorded, record};

#[test]
fn a_hang_is_charged_to_its_host_unless_it_is_a_deadlock() {
    let Recorded { run, summary } = record(1, Scale::SIMULATED, &[]);
    let (plan, mut diagnosis) = (&run.summary.plan, run.diagnose().unwrap());
    let summary = TraceSummary::decode(&summary).unwrap();
    let node_of = |rank| (plan.node_of(rank).id, plan.node_of(rank).host.clone());
    diagnosis.findings = vec![Finding::of_ranks(FindingKind::Hang, vec![RankId(5)], node_of)];
    for (is_deadlock, harm) in [(false, (1, 9_000)), (true, (0, 0))] {
        let hang = json!({
            "text": "", "is_deadlock": is_deadlock, "for_ns": 9_000, "ranks": [5], "waiting": 15,
            "places": [], "chain": [], "links": 0,
        });
        diagnosis.hang = serde_json::from_value(hang).unwrap();
        let mut tally = HostTally::default();
        tally.add("job", JobHosts::new(&summary, &diagnosis));
        let worst = &tally.finish().nodes[0];
        assert_eq!((worst.jobs_hurt, worst.lost_ns.0), harm);
    }
}
