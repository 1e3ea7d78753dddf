//! Names slow switches and links: the one behind a `diff`, and those that hurt many jobs.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::sync::Arc;

use itertools::Itertools;
use ripplecast_trace::{Nanos, SlowPart, TimedPath, Topology};
use ripplecast_wire::{Diagnosis, Diff, DiffCause, HurtJob, Network, SwitchHarm};
use serde::{Deserialize, Serialize};

use crate::flights::Flights;
use crate::nodes::WORST_JOBS;
use crate::{NEW, OLD, SIDES, TraceSummary};

/// For each run, the part that its messages are slower through than in the other.
#[derive(Debug, Default)]
pub struct SlowerParts([Option<SlowPart>; 2]);

/// A run's topology, with its hosts.
pub type Cabling = Option<(Arc<Topology>, Vec<String>)>;

impl TraceSummary {
    pub fn cabling(&self, topology: Option<Arc<Topology>>) -> Cabling {
        Some((topology?, self.nodes.iter().map(|it| it.1.clone()).collect()))
    }
}

impl SlowerParts {
    pub fn new(networks: &[Network; 2], cablings: &[Cabling; 2]) -> Self {
        Self(SIDES.map(|side| {
            let (topology, hosts) = cablings[side].as_ref()?;
            let paths: Vec<TimedPath> =
                Flights::new([&networks[side], &networks[1 - side]]).timed_paths().collect();
            topology
                .fabric(&Vec::from_iter(hosts.iter().map(String::as_str)))
                .ok()?
                .slow_part(&paths)
        }))
    }

    /// Gives the findings about messages their switches.
    pub fn name_in(&self, diff: &mut Diff) {
        let is_of_messages = |cause| matches!(cause, DiffCause::Links | DiffCause::Transfers);
        for finding in diff.findings.iter_mut().filter(|it| is_of_messages(it.cause)) {
            let (side, trace) =
                if finding.gain_ns.0 < 0 { (OLD, &diff.old.trace) } else { (NEW, &diff.new.trace) };
            if let Some(part) = &self.0[side] {
                finding.text = format!("{}; in {trace}, {}", finding.text, part.in_words());
                (finding.switch, finding.link_to) =
                    (Some(part.switch().into()), part.link_to().map(Into::into));
            }
        }
    }
}

/// What one switch or link cost a job. It is a [stored](crate::stored) layout.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct SwitchHurt<'a> {
    switch: &'a str,
    link_to: Option<&'a str>,
    lost_ns: i64,
}

pub(crate) fn hurts(diagnosis: &Diagnosis) -> Vec<SwitchHurt<'_>> {
    let each = diagnosis.findings.iter().filter(|it| it.gain_ns.0 > 0).filter_map(|it| {
        Some(SwitchHurt {
            switch: it.switch.as_deref()?,
            link_to: it.link_to.as_deref(),
            lost_ns: it.gain_ns.0,
        })
    });
    each.collect()
}

/// Takes each hurt with the number of its job, and its trace.
pub(crate) fn harms(hurts: &[(u32, &str, SwitchHurt)]) -> Vec<SwitchHarm> {
    let mut all = BTreeMap::<_, BTreeMap<u32, HurtJob>>::new();
    for &(job, trace, SwitchHurt { switch, link_to, lost_ns }) in hurts {
        let jobs = all.entry((switch, link_to)).or_default();
        jobs.entry(job)
            .or_insert_with(|| HurtJob { trace: trace.into(), lost_ns: Nanos::ZERO })
            .lost_ns += Nanos(lost_ns);
    }
    let harms = all.into_iter().map(|((switch, link_to), jobs)| SwitchHarm {
        switch: switch.into(),
        link_to: link_to.map(Into::into),
        jobs_hurt: jobs.len() as u32,
        lost_ns: Nanos(jobs.values().fold(0, |ns, it| it.lost_ns.0.saturating_add(ns))),
        worst_jobs: jobs
            .into_values()
            .sorted_by_key(|it| Reverse(it.lost_ns))
            .take(WORST_JOBS)
            .collect(),
    });
    harms.sorted_by_key(|it| Reverse(it.lost_ns)).collect()
}
