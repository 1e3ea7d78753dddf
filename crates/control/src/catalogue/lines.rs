//! The jobs in the orders that admission needs, so that no commit has to go through the whole queue.
//!
//! It follows from the jobs and the traces, and is neither stored nor sent. It is brought up to date by
//! their differences from those that it last saw.

use std::sync::Arc;

use imbl::ordmap::DiffItem;
use imbl::{OrdMap, OrdSet};
use ripplecast_common::{RunId, TraceId};
use ripplecast_schedule::Claim;

use super::{Catalogue, Job, JobId, Trace};

#[derive(Clone, Debug, Default)]
pub(super) struct Lines {
    jobs: OrdMap<JobId, Arc<Job>>,
    traces: OrdMap<TraceId, Arc<Trace>>,
    places: OrdMap<(TraceId, JobId), Place>,
    /// Those that have been admitted, or are parked.
    pub going: OrdSet<JobId>,
    /// The others of each claim, by their tickets.
    pub waiting: OrdMap<Claim, OrdSet<(u64, JobId)>>,
    /// How many traces of each owner, and of all, wait for their build or its as-recorded run.
    new_traces: OrdMap<Option<String>, u64>,
}

/// Two catalogues are equal whether or not theirs have been made yet.
impl PartialEq for Lines {
    fn eq(&self, _: &Self) -> bool {
        true
    }
}

impl Eq for Lines {}

#[derive(Clone, Debug)]
struct Place {
    job: Arc<Job>,
    claim: Claim,
    is_of_new_trace: bool,
}

impl Lines {
    pub fn new_traces(&self, owner: Option<&str>) -> u64 {
        self.new_traces.get(&owner.map(String::from)).copied().unwrap_or(0)
    }

    fn add(&mut self, place: Place) {
        let Job { id, trace, ticket, admitted, .. } = *place.job;
        if admitted || place.job.is_parked() {
            self.going.insert(id);
        } else {
            self.waiting.entry(place.claim).or_default().insert((ticket, id));
            self.count(&place, 1);
        }
        self.places.insert((trace, id), place);
    }

    fn remove(&mut self, key @ (_, id): (TraceId, JobId)) {
        let Some(place) = self.places.remove(&key) else { return };
        if self.going.remove(&id).is_none() {
            let line = &mut self.waiting[&place.claim];
            line.remove(&(place.job.ticket, id));
            if line.is_empty() {
                self.waiting.remove(&place.claim);
            }
            self.count(&place, -1);
        }
    }

    fn count(&mut self, place: &Place, sign: i64) {
        for owner in
            [None, Some(place.job.owner.clone())].into_iter().filter(|_| place.is_of_new_trace)
        {
            match self.new_traces.remove(&owner).unwrap_or(0).strict_add_signed(sign) {
                0 => {}
                count => _ = self.new_traces.insert(owner, count),
            }
        }
    }
}

fn changed<'a, K, V>(item: DiffItem<'a, 'a, K, V>) -> &'a V {
    let (DiffItem::Add(_, it) | DiffItem::Remove(_, it) | DiffItem::Update { new: (_, it), .. }) =
        item;
    it
}

impl Catalogue {
    pub(super) fn update_lines(&mut self) {
        let mut lines = std::mem::take(&mut self.lines);
        if self.jobs.is_empty() {
            return;
        }
        let mut stale =
            Vec::from_iter(lines.jobs.diff(&self.jobs).map(changed).map(|it| (it.trace, it.id)));
        if !lines.jobs.is_empty() {
            for trace in lines.traces.diff(&self.traces).map(changed) {
                let all =
                    (trace.id, JobId::Build(trace.id))..=(trace.id, JobId::Run(RunId(u64::MAX)));
                stale.extend(lines.places.range(all).map(|(key, _)| key));
            }
        }
        for key in stale {
            lines.remove(key);
            if let Some(job) = self.jobs.get(&key.1) {
                let trace = &self.traces[&job.trace];
                let is_of_new_trace = self.pending_job(trace) == Some(job.id)
                    && trace.generation() == 0
                    && !trace.is_temporary();
                lines.add(Place { job: job.clone(), claim: self.claim(job), is_of_new_trace });
            }
        }
        self.lines =
            Lines { jobs: self.jobs.clone(), traces: OrdMap::clone(&self.traces), ..lines };
    }

    /// The jobs that have been admitted or are parked. No other has a leader.
    pub fn jobs_going(&self) -> impl Iterator<Item = &Arc<Job>> {
        let is_listed = self.lines.jobs.ptr_eq(&self.jobs);
        let listed =
            self.lines.going.iter().take_while(move |_| is_listed).map(|id| &self.jobs[id]);
        let found = self.jobs.values().take_while(move |_| !is_listed);
        listed.chain(found.filter(|job| job.admitted || job.is_parked()))
    }
}
