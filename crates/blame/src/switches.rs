//! Names the switch or link behind a diagnosis's slower messages, given the cluster's topology.

use std::ops::Range;

use itertools::Itertools;
use ripplecast_trace::{Fabric, SlowPart, Step, TimedPath, Topology};
use ripplecast_wire::{Diagnosis, Finding, FindingKind};

use crate::{Result, Run};

/// Without a finding, a part is named only if its messages take so many times as long as others, and so much more.
/// Longer paths are a little slower in any network.
const TIMES_AS_LONG: i64 = 4;
const LEAST_ADDED_NS: i64 = 20_000;

impl Run {
    /// Gives the findings about the network their switches. A part that is slow without a finding gets a note, and so
    /// does a topology that cannot be read or does not fit the job.
    pub fn name_switches(
        &self,
        diagnosis: &mut Diagnosis,
        topology: std::result::Result<&Topology, &String>,
    ) -> Result<()> {
        let plan = &self.summary.plan;
        let hosts = Vec::from_iter(plan.nodes.iter().map(|node| &*node.host));
        let fabric = match topology.map_err(String::clone).and_then(|all| all.fabric(&hosts)) {
            Ok(fabric) => fabric,
            Err(cause) => {
                diagnosis.notes.push(format!("No switch was looked at: {cause}. `ripplecast restep --topology` gives a copy of the trace another file."));
                return Ok(());
            }
        };
        let windows_of = |group: u32, [first, last]: [u32; 2]| {
            let phases = plan.groups[group as usize].phases_of(Step(first), Step(last));
            phases.map(|phases| self.summary.windows_of(&phases))
        };
        let whole = 0..plan.windows.len() as u32;
        let mut is_named = false;
        // The job's ordinary communication has neither steps nor a region.
        let is_a_loss = |it: &&mut Finding| {
            it.kind == FindingKind::Communication && (!it.steps.is_empty() || it.region.is_some())
        };
        for finding in diagnosis.findings.iter_mut().filter(is_a_loss) {
            let longest = finding.steps.iter().max_by_key(|[first, last]| last - first);
            let windows = longest.and_then(|&steps| windows_of(finding.group, steps));
            if let Some(part) = self.slow_part(windows.unwrap_or(whole.clone()), &fabric)? {
                finding.text = format!("{}; {}", finding.text, part.in_words());
                finding.switch = Some(part.switch().into());
                (finding.link_to, is_named) = (part.link_to().map(Into::into), true);
            }
        }
        if !is_named {
            let judged = diagnosis.steps.and_then(|steps| windows_of(0, steps)).unwrap_or(whole);
            let is_far_slower = |it: &SlowPart| {
                it.added_ns >= LEAST_ADDED_NS.max((TIMES_AS_LONG - 1) * it.usual_ns)
            };
            if let Some(part) = self.slow_part(judged, &fabric)?.filter(is_far_slower) {
                diagnosis
                    .notes
                    .push(format!("Beside like messages on other paths, {}.", part.in_words()));
            }
        }
        Ok(())
    }

    /// A message's usual time is the least that any took which had as many bytes or more.
    fn slow_part(&self, windows: Range<u32>, fabric: &Fabric) -> Result<Option<SlowPart>> {
        let (plan, flights) = (&self.summary.plan, self.flights_by_nodes(windows)?);
        let paths = flights.iter().filter_map(|it| it.timed_path(2 * plan.clock_slack_ns));
        let mut paths: Vec<TimedPath> =
            paths.sorted_by_key(|it| (!it.bytes, it.at_most_ns)).collect();
        let mut least_ns = i64::MAX;
        for path in &mut paths {
            least_ns = least_ns.min(path.at_most_ns);
            path.usual_ns = least_ns;
        }
        Ok(fabric.slow_part(&paths))
    }
}
